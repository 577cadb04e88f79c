//! Each leaf's witness. Submitting uploads them, and verifying a stand-in batch names them again.

use std::path::PathBuf;

use bytes::Bytes;
use coppice_proof::{Blob, MAX_WITNESS_BYTES, Profile, StandIn, Transactions};

use crate::failure::{Failure, Outcome};
use crate::{files, shell};

#[derive(clap::Args)]
pub(crate) struct WitnessOptions {
    /// A leaf's witness. Repeat it for each leaf from the left, with an empty file for one that has
    /// none. A backend's transactions name their witnesses. For the stand-in, the names go into the
    /// batch as one more transaction
    #[arg(long = "witness", value_name = "FILE")]
    witnesses: Vec<PathBuf>,
}

impl WitnessOptions {
    /// The witnesses, and the batch that `transactions` make with them under its own `profile`.
    pub(crate) fn read(
        &self,
        profile: &Profile,
        transactions: Transactions,
    ) -> Outcome<(Transactions, Vec<Bytes>)> {
        let (given, leaves) = (self.witnesses.len(), usize::from(profile.depth.leaves()));
        if given > leaves {
            let trouble = format!("there are {given} witnesses for {leaves} leaves; check --depth");
            return Err(Failure::bad_input("bad_witness", trouble));
        }
        let read = |path: &PathBuf| match files::read(path)? {
            bytes if bytes.len() as u64 <= MAX_WITNESS_BYTES => Ok(Bytes::from(bytes)),
            _ => {
                let trouble = format!("{} is over {MAX_WITNESS_BYTES} bytes", path.display());
                Err(Failure::bad_input("bad_witness", trouble))
            }
        };
        let witnesses = self.witnesses.iter().map(read).collect::<Outcome<Vec<_>>>()?;
        if !self.are_declared(profile) {
            return Ok((transactions, witnesses));
        }
        let name =
            |leaf| witnesses.get(leaf).filter(|it: &&Bytes| !it.is_empty()).map(|it| Blob::of(it));
        let declared = transactions.with_witnesses(&Vec::from_iter((0..leaves).map(name)));
        Ok((declared.map_err(|error| Failure::bad_input("too_large", error))?, witnesses))
    }

    /// The flags that verifying needs, each after a space.
    pub(crate) fn flags(&self, profile: &Profile) -> String {
        let needed = self.witnesses.iter().filter(|_| self.are_declared(profile));
        needed.map(|path| format!(" --witness {}", shell::quote(path.display()))).collect()
    }

    fn are_declared(&self, profile: &Profile) -> bool {
        !self.witnesses.is_empty() && profile.system.as_str() == StandIn::NAME
    }
}
