//! A majority's decision to begin again from one backup, and to give up all that came after it.
//!
//! A restore uses Raft's terms and indexes again, so no log shows which history it is of. Each
//! rollback therefore starts a *generation*. **A disk enters it only if its log ends no later than
//! the backup's**, and nodes of two generations exchange nothing but proofs.
//!
//! Its serial comes from the wall clock, because a counter would be restored with the machines.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use coppice_market::{Era, Proposal, Quorum};
use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use crate::{Anchor, GenesisFile, Key, Malformed, Purpose, Rollback, Signature};

const PURPOSE: Purpose = Purpose("Coppice generation v1\n");
const HEADER: &str = "\
# A rollback of a Coppice network: its signers begin again from the backup below, and give up all
# that was acknowledged after it. `coppice coordinator rollback` signs and installs it.
";

/// How far one coordinator's data goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backup {
    /// Whose data it is.
    pub holder: Address,
    /// The serial of its generation, or 0 for the network's first.
    pub generation: u64,
    /// The term of its last entry.
    pub term: u64,
    /// The leader that made that entry.
    pub leader: u64,
    /// The place of that entry in the log.
    pub index: u64,
    /// Some node may have to run an earlier release in order to take up this log.
    pub needs_earlier_release: bool,
}

impl Backup {
    /// Whether it has something that `other` lacks. A later generation counts for more than any log.
    pub fn is_newer_than(&self, other: &Backup) -> bool {
        let end = |it: &Backup| (it.generation, it.term, it.leader, it.index);
        end(self) > end(other)
    }
}

/// Signed offline. It is final once a majority of the backup's members has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    backup: Backup,
    signatures: BTreeMap<Address, Bytes>,
    rollback: Rollback,
    /// Ends at the backup's era.
    anchor: Anchor,
}

impl Generation {
    /// An unsigned one that goes on from `backup`, whose era is the last of `anchor`. Its serial is
    /// the time in milliseconds, unless the clock is behind a serial that is `used` already.
    pub fn new(backup: Backup, anchor: Anchor, used: u64, unix_seconds: u64) -> Generation {
        let used = used.max(backup.generation).max(anchor.latest().serial);
        let strides = unix_seconds.max(used / Proposal::ROLLBACK_STRIDE + 2);
        let rollback = Rollback::new(&anchor, strides.saturating_mul(Proposal::ROLLBACK_STRIDE));
        Generation { backup, signatures: BTreeMap::new(), rollback, anchor }
    }

    /// Greater than that of any earlier generation. Its first change of members takes it too.
    pub fn serial(&self) -> u64 {
        self.rollback.next_serial()
    }

    /// What its signers sign.
    pub fn id(&self) -> Digest {
        Digest::of_value("generation", &(self.serial(), &self.backup, &self.anchor))
    }

    /// The data from which it goes on.
    pub fn backup(&self) -> &Backup {
        &self.backup
    }

    /// The members with which it begins.
    pub fn members(&self) -> &Proposal {
        self.rollback.kept()
    }

    /// The changes of members that it gives up.
    pub fn rollback(&self) -> &Rollback {
        &self.rollback
    }

    /// Adds the signatures of `key`.
    pub fn sign(&mut self, key: &Key) {
        let signature = key.sign(PURPOSE, self.anchor.network(), self.id().as_bytes());
        self.signatures.insert(key.address(), Bytes::copy_from_slice(&signature.0));
        self.rollback.sign(key);
    }

    /// Those of `candidates` who have signed.
    pub fn signers_among(&self, mut candidates: BTreeSet<Address>) -> BTreeSet<Address> {
        let id = self.id();
        let signer = |member: &Address| {
            let signature = Signature(self.signatures.get(member)?[..].try_into().ok()?);
            signature.recover(PURPOSE, self.anchor.network(), id.as_bytes()).ok()
        };
        candidates.retain(|it| signer(it) == Some(*it));
        candidates
    }

    fn has_majority_of(&self, era: &Proposal) -> bool {
        let signers = self.signers_among(era.addresses());
        Quorum::of([era.addresses()]).is_met(|member| signers.contains(&member))
    }

    /// Whether a majority of its members has signed.
    pub fn is_agreed(&self) -> bool {
        self.has_majority_of(self.members()) && self.rollback.is_agreed()
    }

    /// Whether a `disk` from before this generation may enter it: all that it has committed is in
    /// the backup. Nor may it need an earlier release unless the backup does, since that could not
    /// pass the [fence](Self::fence).
    pub fn keeps(&self, disk: &Backup) -> bool {
        disk.generation == self.backup.generation
            && !disk.is_newer_than(&self.backup)
            && (self.backup.needs_earlier_release || !disk.needs_earlier_release)
    }

    /// What its nodes put before their messages, so that no other generation hears them. Earlier
    /// releases know of none, so a generation that may run those has none.
    pub fn fence(&self) -> Option<Digest> {
        (!self.backup.needs_earlier_release).then(|| self.id())
    }

    /// Whether the holder of `anchor` can see that its members are, were, or follow its own.
    pub fn is_related_to(&self, anchor: &Anchor) -> bool {
        self.rollback.fits(anchor) || anchor.is_start_of(&self.anchor.membership())
    }

    /// What a node's `saved` anchor is to be in this generation.
    pub fn anchor_after(&self, saved: &Anchor) -> Anchor {
        if saved.latest().serial >= self.serial() { saved } else { &self.anchor }.clone()
    }

    /// Whether a node that is shown this by `sender` enters it unasked. Removed keys can sign a
    /// rollback to the era in which they were a majority, so that takes the word of those whom the
    /// node trusts: itself, a majority of its `anchor`, or a member if the anchor has the generation.
    pub fn binds(&self, own: Address, anchor: &Anchor, sender: Address) -> bool {
        let (chain, serial) = (anchor.membership(), self.serial());
        let is_anchored = || {
            let mut changes = chain.eras.iter().flat_map(Era::agreements).chain(chain.agreements());
            changes.any(|it| it.proposal.serial == serial) && !chain.was_rolled_back_after(serial)
        };
        match anchor.latest().serial < serial {
            true => {
                self.has_majority_of(anchor.latest())
                    || !self.signers_among([own].into()).is_empty()
            }
            false => anchor.has_vote(sender) && is_anchored() && self.rollback.fits(anchor),
        }
    }

    /// Checks that its members are proved, back to the founders, and that the backup is a member's.
    pub fn check(&self, genesis: &GenesisFile) -> Result<(), Malformed> {
        self.anchor.check(genesis)?;
        let is_sound = self.rollback.fits(&self.anchor)
            && self.anchor.latest() == self.members()
            && self.members().includes(self.backup.holder);
        is_sound.then_some(()).ok_or_else(|| Malformed::new("its parts do not belong together"))
    }

    /// The text of its file.
    pub fn to_toml(&self) -> String {
        format!("{HEADER}\n{}", toml::to_string(self).expect("a generation has a TOML form"))
    }

    /// Reads its file, and [checks](Self::check) it. Every signature in it must hold, so damage shows.
    pub fn from_toml(text: &str, genesis: &GenesisFile) -> Result<Generation, Malformed> {
        let read: Self = toml::from_str(text).map_err(|error| Malformed::new(error.message()))?;
        read.check(genesis)?;
        let signers = read.signers_among(read.members().addresses());
        match !signers.is_empty() && signers.iter().eq(read.signatures.keys()) {
            true => Ok(read),
            false => Err(Malformed::new("a signature in it is wrong")),
        }
    }
}
