//! What can be wrong with a backend.

use std::fs;
use std::path::Path;

/// One way in which the [`Example`](super::Example) misbehaves on request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Flaw {
    /// It has other verifying keys.
    Impostor,
    /// It prints on standard output.
    Chatty,
    /// It exits when asked to check.
    CrashesChecking,
    /// It never answers a check.
    HangsChecking,
    /// It exits when asked to prove.
    CrashesProving,
    /// It runs out of memory on any leaf with [`POISON`] in its transactions.
    OutOfMemory,
    /// It rejects any leaf with [`POISON`] in its transactions, as if its statement were false.
    RejectsPoison,
    /// It exits on any leaf with [`POISON`] in its transactions.
    CrashesOnPoison,
    /// It answers every merge with `failed`, and still proves leaves.
    FailsMerging,
    /// It works on any leaf with [`POISON`] in its transactions until that is cancelled.
    NeverFinishes,
    /// Its proofs are bad.
    Garbles,
    /// Its proof is bad for any leaf with [`POISON`] in its transactions.
    GarblesPoison,
    /// It uses a core for ever once a job is cancelled, and never answers.
    IgnoresCancel,
    /// It answers a cancel, and uses a core for ever.
    FeignsCancel,
    /// It exits on [`POISON`], and when asked to describe a [`DEADLY_TRANSACTION`].
    DiesOfPoison,
    /// It never answers on [`POISON`], as a proof or as a profile's settings.
    HangsOnPoison,
    /// It makes [`POISON`], and finds nothing wrong with that.
    Poisoner,
    /// It panics on a short proof.
    Panics,
    /// Every proof passes.
    Credulous,
    /// A proof passes for any prover.
    IgnoresProver,
    /// A merge passes whatever its children.
    IgnoresChildren,
    /// It says that its root's proof is final, but no merge shows that its children were valid.
    FeignsRecursion,
    /// No two of its manifests are alike.
    Fickle,
    /// It knows only the trees of release 0.1.0. That is allowed.
    FullTreesOnly,
    /// It declares proofs of 1 MiB, and checks of 62.5 ms.
    DeclaresLongProofs,
    /// It declares proofs of one byte.
    DeclaresShortProofs,
}

pub(super) const POISON: &[u8] = b"poison";
pub(super) const DEADLY_TRANSACTION: &[u8] = b"kill the checker";

impl Flaw {
    /// The flaw that `file` names just now, if it exists and names one.
    pub(super) fn named_in(file: &Path) -> Option<Self> {
        fs::read_to_string(file).ok()?.trim().parse().ok()
    }
}
