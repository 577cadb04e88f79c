//! The part of a leaf's program that is the same for every rollup.

use crate::{Claim, Transition, framing, leaf_commitment};

/// Runs `transition` on the [framed](framing) `transactions`, and returns what that proves.
///
/// `task` is the prover's input. Its commitment and its end state are ignored and computed here.
/// Its other fields are copied, and the checker compares them with the real task.
pub fn leaf_claim(
    task: Claim,
    transactions: &[u8],
    witness: &[u8],
    transition: impl Transition,
) -> Claim {
    let list = framing::decode(transactions).expect("the transactions are not a list");
    let commitment = leaf_commitment(transactions);
    let after = if list.is_empty() { task.before } else { transition(task.before, &list, witness) };
    Claim { level: 0, children: Default::default(), transactions: commitment, after, ..task }
}

/// The whole of a guest's `main`. Its inputs are a claim, the transactions and the witness.
#[cfg(target_os = "zkvm")]
pub fn run(transition: impl Transition) {
    use coppice_merge::vm;

    let task = vm::read_claim();
    let (transactions, witness) = (vm::read(), vm::read());
    vm::publish(&leaf_claim(task, &transactions, &witness, transition).output());
}
