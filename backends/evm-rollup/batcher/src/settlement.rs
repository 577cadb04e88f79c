//! Deploys and calls `contracts/Settlement.sol`. What is left to do is read from the chain, so
//! [`settle`] can be stopped and run again.

use std::mem;

use alloy_primitives::{B256, hex};
use alloy_sol_types::{SolConstructor, sol};
use anyhow::{Result, ensure};
use coppice_ethereum::{Block, Chain, Error, Poster, Transaction, lacking};
use coppice_guest::{Claim, Keys, leaf_commitment};
use coppice_proof::Address;

use crate::{ProvedBatch, WrappedProof};

const BYTECODE: &str = include_str!("../../contracts/Settlement.hex");

sol! {
    /// The calls of the contract.
    contract Settlement {
        struct Keys { bytes32 vm; bytes32 leaf; bytes32 merge; }
        struct Batch {
            uint64 sequence;
            uint64 epoch;
            bytes32[] leaves;
            bytes32 stateAfter;
            bytes32[2] children;
            address prover;
        }
        event Settled(uint64 indexed sequence, bytes32 claim, bytes32[] leaves, bytes32 state);

        constructor(
            address verifier, Keys keys, string name, string system, bytes settings, uint64 next, bytes32 state
        );
        function sequencer() returns (address);
        function progress() returns (uint64 next, bytes32 state);
        function state() returns (bytes32);
        function isPublished(bytes32 leaf) returns (bool);
        function publish(bytes data);
        function settle(Batch batch, bytes proof);
    }
}

/// Deploys the `verifier`, and a contract at the start of the `first` batch. The sender is its sequencer.
pub async fn deploy(poster: &mut Poster, verifier: &[u8], first: &ProvedBatch) -> Result<Address> {
    let Claim { keys: Keys { vm, leaf, merge }, before, .. } = first.claim()?;
    let verifier = poster.create(&hex::encode(verifier), &[]).await?;
    let arguments = Settlement::constructorCall {
        verifier: verifier.0.into(),
        keys: Settlement::Keys { vm: vm.into(), leaf: leaf.into(), merge: merge.into() },
        name: first.rollup.clone(),
        system: first.system.clone(),
        settings: first.settings.clone(),
        next: first.sequence,
        state: before.into(),
    };
    Ok(poster.create(BYTECODE, &arguments.abi_encode()).await?)
}

/// Settles those of the `batches` that the contract has not passed, and returns its finalized state.
/// It fails if the contract has passed over one of them.
pub async fn settle(
    poster: &mut Poster,
    contract: Address,
    batches: Vec<(ProvedBatch, WrappedProof)>,
) -> Result<B256> {
    let (chain, mut steps) = (&poster.chain().clone(), Vec::new());
    for (batch, WrappedProof { proof, test_parameters }) in batches {
        ensure!(
            !test_parameters || chain.id() == Chain::LOCAL_ID,
            "{batch} was wrapped with test parameters, which are only for a local chain"
        );
        let claim = batch.claim()?;
        let call = Settlement::settleCall { batch: batch.for_contract()?, proof };
        steps.push(Step { batch, claim, call });
    }
    steps.sort_by_key(|step| step.batch.sequence);
    for [earlier, later] in steps.array_windows() {
        ensure!(
            earlier.claim.after == later.claim.before,
            "{} does not start where {} ends; name each batch, but none that a rewind has orphaned",
            later.batch,
            earlier.batch
        );
    }
    let sequencer =
        chain.read(contract, Settlement::sequencerCall {}, chain.latest().await?).await?;
    ensure!(sequencer == poster.sender().0, "only {sequencer} settles with this contract");
    // While anvil mines, a read at its latest block can show the next one's state. So the state that is
    // returned must itself show the work done. `the_commands_settle_batches_once_and_in_order` meets this.
    loop {
        let finalized = poster.finish(|at| wanted(chain, contract, &steps, at)).await?;
        let settled = chain.read(contract, Settlement::progressCall {}, finalized).await?;
        if steps.iter().all(|step| step.batch.sequence < settled.next) {
            poster.persist(|| check_settled(chain, contract, &steps, &settled, finalized)).await?;
            return Ok(settled.state);
        }
    }
}

/// The contract's `progress` shows only its last batch, and it takes any higher number. So only its logs
/// tell an earlier batch that it has settled from one that it has passed over.
async fn check_settled(
    chain: &Chain,
    contract: Address,
    steps: &[Step],
    progress: &Settlement::progressReturn,
    at: Block,
) -> Result<(), Error> {
    let mut events = chain.events::<Settlement::Settled>(contract, Vec::new(), 0..=at.number);
    // The number after a batch that is known to be settled, and the state after that batch.
    let (mut known, mut are_logs_checked) = ((progress.next, progress.state), false);
    for Step { batch, claim, .. } in steps.iter().rev() {
        while known.0 > batch.sequence + 1 {
            let Some((event, _)) = events.earlier().await? else { break };
            known = (event.sequence + 1, event.state);
            if !mem::replace(&mut are_logs_checked, true) && known.0 != progress.next {
                return Err(lacking("the contract's last settlement"));
            }
        }
        if known != (batch.sequence + 1, claim.after.into()) {
            let cause = match known.0 > batch.sequence + 1 {
                true => "It starts with a later batch, unless the Ethereum node lacks its logs",
                false => "It has settled another in its place, and never undoes that",
            };
            return Err(Error::Refused(format!("the contract has not settled {batch}. {cause}")));
        }
    }
    Ok(())
}

struct Step {
    batch: ProvedBatch,
    claim: Claim,
    call: Settlement::settleCall,
}

/// The next transaction after block `at`.
async fn wanted(
    chain: &Chain,
    contract: Address,
    steps: &[Step],
    at: Block,
) -> Result<Option<Transaction>, Error> {
    let Settlement::progressReturn { next, state } =
        chain.read(contract, Settlement::progressCall {}, at).await?;
    let Some(Step { batch, claim, call }) = steps.iter().find(|it| it.batch.sequence >= next)
    else {
        return Ok(None);
    };
    // The contract would refuse it too, but only after its data has been paid for.
    if state != claim.before {
        return Err(Error::Refused(format!(
            "{batch} does not start at the settled state, {state}"
        )));
    }
    for (&leaf, data) in call.batch.leaves.iter().zip(&batch.leaves) {
        if !chain.read(contract, Settlement::isPublishedCall { leaf }, at).await? {
            let publish = Settlement::publishCall { data: data.clone() };
            return Ok(Some(Transaction::call(contract, &publish)));
        }
    }
    Ok(Some(Transaction::call(contract, call)))
}

impl ProvedBatch {
    /// The argument of `settle`.
    pub fn for_contract(&self) -> Result<Settlement::Batch> {
        let Claim { after, children, prover, .. } = self.claim()?;
        Ok(Settlement::Batch {
            sequence: self.sequence,
            epoch: self.epoch,
            leaves: self.leaves.iter().map(|data| leaf_commitment(data).into()).collect(),
            stateAfter: after.into(),
            children: children.map(B256::from),
            prover: prover.into(),
        })
    }
}
