//! How a rollup's batches are proved. Registering states it, and verifying states it again.

use std::path::{Path, PathBuf};

use coppice_market::Span;
use coppice_proof::{
    Depth, GuestProgram, MAX_PROGRAM_BYTES, Profile, Settings, StandIn, StandInSettings,
    SystemName, Tree, Work,
};

use super::{BackendOptions, parse_span};
use crate::failure::{Exit, Failure, Outcome};
use crate::{files, shell};

#[derive(clap::Args)]
#[command(next_help_heading = "Proofs")]
pub(crate) struct ProfileOptions {
    /// The proof system: recursive-stand-in, stand-in, or a backend that the network has [default:
    /// the first of the two stand-ins that the network takes]
    #[arg(long, value_name = "NAME")]
    system: Option<SystemName>,
    /// A backend's own settings, in hexadecimal. With --program they are the program's key
    /// [default: none, or the key that --backend finds]
    #[arg(long, value_name = "HEX", requires = "system", value_parser = parse_settings)]
    settings: Option<Settings>,
    /// The rollup's guest program, for a zkVM
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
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
    /// Whether no system was named. A profile from here then has the plain stand-in, and its
    /// settings suit the recursive one too.
    pub(crate) fn leaves_the_stand_in_open(&self) -> bool {
        self.system.is_none()
    }

    /// The profile to register, and the program that it names if that was given as a file.
    pub(crate) fn resolve(
        &self,
        backends: &BackendOptions,
    ) -> Outcome<(Profile, Option<GuestProgram>)> {
        let profile = self.stated();
        let Some(path) = &self.program else { return Ok((profile, None)) };
        let key = Some(&profile.settings).filter(|it| **it != Settings::default());
        let (program, settings) = read_program(path, profile.system, key, backends)?;
        Ok((Profile { settings, ..profile }, Some(program)))
    }

    /// The profile for checking a proof, and whether its key was derived from `--program`.
    ///
    /// A proof binds only the key, and a rollup can register one program with the key of another.
    /// So a stated key is never taken for the program's.
    pub(crate) fn resolve_for_check(&self, backends: &BackendOptions) -> Outcome<(Profile, bool)> {
        let profile = self.stated();
        let Some(path) = &self.program else { return Ok((profile, false)) };
        // The stand-in has no keys, and keeps its own settings.
        let own = profile.system.is_stand_in().then_some(&profile.settings);
        let (_, settings) = read_program(path, profile.system, own, backends)?;
        let stated = profile.settings.as_bytes();
        if !stated.is_empty() && stated != settings.own() && stated != settings.as_bytes() {
            let message = format!(
                "--settings has the key or the digest of another program than {}, whose settings \
                 are {settings:?}",
                path.display()
            );
            return Err(Failure::new(Exit::Failed, "wrong_program", message));
        }
        Ok((Profile { settings, ..profile }, own.is_none()))
    }

    fn stated(&self) -> Profile {
        let names_a_program = self.settings.as_ref().is_some_and(|it| it.program().is_some());
        let system = self.system.unwrap_or_else(StandIn::plain_name);
        if !system.is_stand_in() || names_a_program {
            let settings = self.settings.clone().unwrap_or_default();
            return Profile { system, depth: self.depth, settings };
        }
        let settings = StandInSettings {
            leaf_work: Work(self.leaf_work.0),
            merge_work: Work(self.merge_work.0),
            proof_bytes: self.proof_bytes,
            check_hashes: self.check_hashes,
        };
        settings.profile_for(system, self.depth)
    }

    /// The flags that spell `profile` and `tree`.
    pub(crate) fn flags(profile: &Profile, tree: Tree) -> String {
        let mut flags = match tree == profile.depth.tree() {
            true => format!("--depth {}", profile.depth),
            false => format!("--leaves {}", tree.leaves()),
        };
        let (Ok(settings), None) = (StandInSettings::of(profile), profile.settings.program())
        else {
            flags += &format!(" --system {}", shell::quote(profile.system));
            if profile.settings != Settings::default() {
                flags += &format!(" --settings {:?}", profile.settings);
            }
            return flags;
        };
        if profile.system == StandIn::recursive_name() {
            flags += &format!(" --system {}", profile.system);
        }
        let StandInSettings { leaf_work, merge_work, proof_bytes, check_hashes } = settings;
        flags += &format!(" --leaf-work {}ms --merge-work {}ms", leaf_work.0, merge_work.0);
        if proof_bytes > 0 || check_hashes > 0 {
            flags += &format!(" --proof-bytes {proof_bytes} --check-hashes {check_hashes}");
        }
        flags
    }
}

/// A guest program, and the settings that name it. Unless its `key` is given, the backend finds that.
pub(crate) fn read_program(
    path: &Path,
    system: SystemName,
    key: Option<&Settings>,
    backends: &BackendOptions,
) -> Outcome<(GuestProgram, Settings)> {
    let program = GuestProgram::new(files::read_at_most(path, MAX_PROGRAM_BYTES)?.into());
    let settings = match key {
        Some(key) => Settings::with_program(program.blob(), key.own()),
        None => Settings::with_program(program.blob(), &backends.program_key(system, &program)?),
    };
    Ok((program, settings.map_err(|error| Failure::bad_input("bad_program", error))?))
}

pub(crate) fn parse_settings(text: &str) -> Result<Settings, String> {
    let bytes = hex::decode(text.strip_prefix("0x").unwrap_or(text));
    Settings::new(&bytes.map_err(|error| error.to_string())?).map_err(|error| error.to_string())
}
