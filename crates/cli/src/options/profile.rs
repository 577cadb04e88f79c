//! How a rollup's batches are proved. Registering states it, and verifying states it again.

use coppice_market::Span;
use coppice_proof::{Depth, Profile, Settings, StandIn, StandInSettings, SystemName, Tree, Work};

use super::parse_span;
use crate::shell;

#[derive(clap::Args)]
#[command(next_help_heading = "Proofs")]
pub(crate) struct ProfileOptions {
    /// The proof system: the stand-in, or a backend that the genesis file lists
    #[arg(long, value_name = "NAME", default_value = StandIn::NAME)]
    system: SystemName,
    /// A backend's own settings, in hexadecimal [default: none]
    #[arg(long, value_name = "HEX", requires = "system", value_parser = parse_settings)]
    settings: Option<Settings>,
    /// Levels of merges above the leaves, from 0 to 10; depth 8 has 256 leaves
    #[arg(long, value_name = "N", default_value = "8")]
    depth: Depth,
    /// What one of the stand-in's leaves takes on the reference prover
    #[arg(long, value_name = "TIME", default_value = "6s", value_parser = parse_span)]
    leaf_work: Span,
    /// What one of its merges takes
    #[arg(long, value_name = "TIME", default_value = "3s", value_parser = parse_span)]
    merge_work: Span,
    /// Pad each of its proofs to this size
    #[arg(long, value_name = "BYTES", default_value_t = 0)]
    proof_bytes: u32,
    /// Add this many hashes to the check of each of its proofs
    #[arg(long, value_name = "N", default_value_t = 0)]
    check_hashes: u64,
}

impl ProfileOptions {
    pub(crate) fn profile(&self) -> Profile {
        if self.system.as_str() != StandIn::NAME {
            let settings = self.settings.clone().unwrap_or_default();
            return Profile { system: self.system, depth: self.depth, settings };
        }
        let settings = StandInSettings {
            leaf_work: Work(self.leaf_work.0),
            merge_work: Work(self.merge_work.0),
            proof_bytes: self.proof_bytes,
            check_hashes: self.check_hashes,
        };
        settings.profile(self.depth)
    }

    /// The flags that spell `profile` and `tree`.
    pub(crate) fn flags(profile: &Profile, tree: Tree) -> String {
        let mut flags = match tree == profile.depth.tree() {
            true => format!("--depth {}", profile.depth),
            false => format!("--leaves {}", tree.leaves()),
        };
        let Ok(settings) = StandInSettings::of(profile) else {
            flags += &format!(" --system {}", shell::quote(profile.system));
            if profile.settings != Settings::default() {
                flags += &format!(" --settings {:?}", profile.settings);
            }
            return flags;
        };
        let StandInSettings { leaf_work, merge_work, proof_bytes, check_hashes } = settings;
        flags += &format!(" --leaf-work {}ms --merge-work {}ms", leaf_work.0, merge_work.0);
        if proof_bytes > 0 || check_hashes > 0 {
            flags += &format!(" --proof-bytes {proof_bytes} --check-hashes {check_hashes}");
        }
        flags
    }
}

pub(crate) fn parse_settings(text: &str) -> Result<Settings, String> {
    let bytes = hex::decode(text.strip_prefix("0x").unwrap_or(text));
    Settings::new(&bytes.map_err(|error| error.to_string())?).map_err(|error| error.to_string())
}
