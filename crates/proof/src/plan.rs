//! An operator's plan: what each leaf of a batch takes, and where it ends.
//!
//! Coordinators never run a guest program, so they cannot find a leaf's end state. The operator
//! states it. Coordinators still hash the transactions and chain the states, and so a false
//! statement can never be proved.

use crate::{Blob, Digest, MAX_WITNESS_BYTES, State, Tree};

/// The most leaves of any tree.
const MOST_LEAVES: usize = Tree::MAX.leaves() as usize;
/// One leaf's record: see [`Plan::encode`].
const RECORD_BYTES: usize = 4 + 8 + Blob::ENCODED_BYTES + 1 + size_of::<State>();
const NO_WITNESS: Blob = Blob { digest: Digest::ZERO, size: 0 };

/// The leaves of one batch, from the left. See [`Transactions::with_plan`](crate::Transactions::with_plan).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Plan {
    /// There are as many as the batch's tree has.
    pub leaves: Vec<PlannedLeaf>,
}

/// What an operator states about one leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PlannedLeaf {
    /// How many of the batch's transactions it takes, after those of the leaves to its left.
    pub transactions: u32,
    /// The state after them. Only a proof system that runs the batch itself allows none.
    pub after: Option<State>,
    /// The hard limit on its execution, in the proof system's own unit. It sets the leaf's work.
    pub budget: u64,
    /// Further input for its prover, which the proof does not commit to. It is public.
    pub witness: Option<Blob>,
}

impl Plan {
    /// A leaf for each of `witnesses`, with even shares of so many `transactions`, and with no end
    /// states or budgets. This is the plan for the stand-in.
    pub fn even(transactions: u32, witnesses: impl IntoIterator<Item = Option<Blob>>) -> Plan {
        let witnesses: Vec<_> = witnesses.into_iter().collect();
        let leaves = even_shares(transactions, witnesses.len()).zip(witnesses);
        let leaf =
            |(transactions, witness)| PlannedLeaf { transactions, after: None, budget: 0, witness };
        Plan { leaves: leaves.map(leaf).collect() }
    }

    /// For each leaf, with big-endian integers: the count of transactions (4 bytes), the budget (8),
    /// the witness's digest (32) and size (8), whether an end state is stated (1), and that state
    /// (32). What is absent is all zeroes.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::with_capacity(self.leaves.len() * RECORD_BYTES);
        for PlannedLeaf { transactions, after, budget, witness } in &self.leaves {
            encoded.extend(transactions.to_be_bytes());
            encoded.extend(budget.to_be_bytes());
            encoded.extend(witness.filter(|it| it.size > 0).unwrap_or(NO_WITNESS).encode());
            encoded.push(after.is_some().into());
            encoded.extend(after.map_or(Digest::ZERO, |state| state.0).0);
        }
        encoded
    }

    /// Reads the plan of a batch of so many `transactions`. A plan has only one encoding.
    /// The error is the requirement that the plan does not meet.
    pub(crate) fn decode(encoded: &[u8], transactions: u32) -> Result<Plan, &'static str> {
        if !(1..=MOST_LEAVES * RECORD_BYTES).contains(&encoded.len()) {
            return Err("have 1 to 1,024 leaves");
        }
        let plan = Plan { leaves: encoded.chunks(RECORD_BYTES).map_while(decode_leaf).collect() };
        if plan.encode() != encoded {
            return Err("be encoded canonically");
        }
        let planned: u64 = plan.leaves.iter().map(|leaf| u64::from(leaf.transactions)).sum();
        if planned != u64::from(transactions) {
            return Err("share out exactly the batch's transactions");
        }
        let mut witnesses = plan.leaves.iter().filter_map(|leaf| leaf.witness);
        if witnesses.any(|witness| witness.size > MAX_WITNESS_BYTES.into()) {
            return Err("have no witness of more than 64 MiB");
        }
        Ok(plan)
    }
}

fn decode_leaf(record: &[u8]) -> Option<PlannedLeaf> {
    let (transactions, rest) = record.split_first_chunk()?;
    let (budget, rest) = rest.split_first_chunk()?;
    let (witness, rest) = Blob::decode(rest)?;
    let (is_stated, after) = rest.split_first()?;
    Some(PlannedLeaf {
        transactions: u32::from_be_bytes(*transactions),
        after: (*is_stated == 1).then_some(State(after.try_into().ok()?)),
        budget: u64::from_be_bytes(*budget),
        witness: (witness.size > 0).then_some(witness),
    })
}

/// How many of so many `transactions` each of the `leaves` gets. The counts differ by one at most.
pub(crate) fn even_shares(transactions: u32, leaves: usize) -> impl Iterator<Item = u32> {
    let (count, leaves) = (u64::from(transactions), leaves as u64);
    (0..leaves).map(move |leaf| ((leaf + 1) * count / leaves - leaf * count / leaves) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InvalidTransactions;
    use crate::{Manifest, Transactions, Work};

    fn leaf(transactions: u32, after: u8, witness: &[u8]) -> PlannedLeaf {
        let witness = (!witness.is_empty()).then(|| Blob::of(witness));
        PlannedLeaf { transactions, after: Some(State(Digest([after; 32]))), budget: 9, witness }
    }

    fn planned(leaves: &[PlannedLeaf]) -> Result<Transactions, InvalidTransactions> {
        Transactions::new(["a", "bb", "ccc"])?.with_plan(Plan { leaves: leaves.to_vec() })
    }

    #[test]
    fn a_plan_travels_with_the_transactions_and_is_not_one_of_them() {
        let leaves = [leaf(1, 0, b"witness"), leaf(0, 1, b""), leaf(2, 2, b"")];
        let batch = Transactions::decode(planned(&leaves).unwrap().bytes().clone()).unwrap();
        assert_eq!(batch.plan().unwrap().leaves, leaves);
        assert_eq!(batch.iter().collect::<Vec<_>>(), [&b"a"[..], b"bb", b"ccc"]);
        assert_eq!(batch.without_plan(), Transactions::new(["a", "bb", "ccc"]).unwrap());
    }

    #[test]
    fn a_transaction_that_looks_like_a_plan_is_no_plan() {
        let batch = planned(&[leaf(3, 1, b"")]).unwrap();
        let trailer = &batch.bytes()[batch.without_plan().bytes().len()..];
        assert_eq!(Transactions::new([b"a", trailer]).unwrap().plan(), None);
    }

    #[test]
    fn a_plan_that_does_not_fit_is_refused() {
        let huge = Some(Blob { digest: Digest::ZERO, size: u64::from(MAX_WITNESS_BYTES) + 1 });
        let many = [vec![leaf(3, 1, b"")], vec![leaf(0, 1, b""); MOST_LEAVES]].concat();
        let overflowing = [leaf(u32::MAX, 1, b""), leaf(4, 1, b"")];
        let heavy = [PlannedLeaf { witness: huge, ..leaf(3, 1, b"") }];
        for leaves in [&[][..], &[leaf(2, 1, b"")], &overflowing, &heavy, &many] {
            assert!(matches!(planned(leaves), Err(InvalidTransactions::Plan(_))));
        }
        let whole = planned(&[leaf(3, 1, b"")]).unwrap().bytes().clone();
        assert!(Transactions::decode(whole.slice(..whole.len() - 1)).is_err());
    }

    #[test]
    fn a_manifest_takes_the_plans_end_states_and_hashes_the_transactions_itself() {
        let batch = planned(&[leaf(1, 1, b""), leaf(2, 2, b"")]).unwrap();
        let (start, work) = (State(Digest([7; 32])), |leaf: &PlannedLeaf| Work(leaf.budget));
        let manifest = Manifest::from_plan(start, &batch, Digest::of, work, Work(1)).unwrap();
        let [left, right] = [0, 1].map(|it| manifest.leaf_statement("demo/0".parse().unwrap(), it));
        assert_eq!((left.before, right.before), (start, State(Digest([1; 32]))));
        assert_eq!(right.transactions, Transactions::new(["bb", "ccc"]).unwrap().digest());
        assert!(manifest.follows_plan_of(&batch));
        assert!(!manifest.follows_plan_of(&planned(&[leaf(2, 1, b""), leaf(1, 2, b"")]).unwrap()));
        assert!(!manifest.follows_plan_of(&planned(&[leaf(1, 1, b""), leaf(2, 3, b"")]).unwrap()));
    }
}
