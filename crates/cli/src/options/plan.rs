//! The file in which an operator states a batch's plan, and the witnesses that it names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use coppice_proof::{Blob, MAX_WITNESS_BYTES, Plan, State, Transactions, Tree};
use serde::Deserialize;

use crate::failure::{Failure, Outcome};
use crate::files;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PlanFile {
    leaves: Vec<Leaf>,
    /// The witnesses by name, if they came with the plan. No file is read then.
    #[serde(skip)]
    in_memory: Option<BTreeMap<String, Bytes>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Leaf {
    /// If it is absent, the leaf takes an even share.
    transactions: Option<u32>,
    after: Option<State>,
    #[serde(default)]
    budget: u64,
    /// In the file, it is relative to the file's folder.
    witness: Option<PathBuf>,
}

impl PlanFile {
    pub(crate) fn read(path: &Path) -> Outcome<Self> {
        let unreadable =
            |error| Failure::bad_input("bad_plan", format!("{}: {error}", path.display()));
        let mut file = Self::parse(&files::read_text(path)?).map_err(unreadable)?;
        for witness in file.leaves.iter_mut().filter_map(|leaf| leaf.witness.as_mut()) {
            *witness = path.parent().unwrap_or(Path::new("")).join(&witness);
        }
        Ok(file)
    }

    /// A plan whose leaves name these `witnesses`, and no files.
    pub(crate) fn with_witnesses(json: &[u8], witnesses: BTreeMap<String, Bytes>) -> Outcome<Self> {
        let text = str::from_utf8(json).map_err(|error| Failure::bad_input("bad_plan", error))?;
        let plan = Self::parse(text).map_err(|error| Failure::bad_input("bad_plan", error))?;
        Ok(Self { in_memory: Some(witnesses), ..plan })
    }

    fn parse(text: &str) -> serde_json::Result<Self> {
        serde_json::from_str(files::without_bom(text))
    }

    fn load(&self, witness: &Path) -> Outcome<Bytes> {
        let Some(witnesses) = &self.in_memory else {
            return Ok(files::read_at_most(witness, MAX_WITNESS_BYTES)?.into());
        };
        let name = witness.to_string_lossy();
        let missing = || Failure::bad_input("bad_plan", format!("no part is named {name:?}"));
        witnesses.get(&*name).cloned().ok_or_else(missing)
    }

    pub(crate) fn tree(&self) -> Option<Tree> {
        Tree::new(self.leaves.len().try_into().ok()?)
    }

    /// `transactions` under this plan. Each witness is read and hashed, and not kept in memory.
    pub(crate) fn apply(&self, transactions: &Transactions) -> Outcome<Transactions> {
        let name = |leaf: &Leaf| {
            let bytes = leaf.witness.as_deref().map(|it| self.load(it));
            Ok(bytes.transpose()?.map(|bytes| Blob::of(&bytes)))
        };
        let witnesses: Vec<_> = self.leaves.iter().map(name).collect::<Outcome<_>>()?;
        let mut plan = Plan::even(transactions.count(), witnesses);
        for (planned, stated) in plan.leaves.iter_mut().zip(&self.leaves) {
            planned.transactions = stated.transactions.unwrap_or(planned.transactions);
            (planned.after, planned.budget) = (stated.after, stated.budget);
        }
        transactions.with_plan(plan).map_err(|error| Failure::bad_input("bad_plan", error))
    }

    /// One leaf's witness. A file that has gone or changed since [`PlanFile::apply`] fails its upload.
    pub(crate) fn witness(&self, leaf: u16) -> Bytes {
        let path = self.leaves[usize::from(leaf)].witness.as_deref();
        path.and_then(|it| self.load(it).ok()).unwrap_or_default()
    }
}
