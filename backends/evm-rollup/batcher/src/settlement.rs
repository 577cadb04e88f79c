//! Deploys and calls `contracts/Settlement.sol`. What is left to do is read from the chain, so
//! [`settle`] can be stopped and run again.

use alloy_primitives::{B256, hex};
use alloy_sol_types::{SolConstructor, sol};
use anyhow::{Result, ensure};
use coppice_ethereum::{Block, Chain, Error, Poster, Transaction};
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
            return Ok(settled.state);
        }
    }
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
        return match steps.last().filter(|it| it.batch.sequence + 1 == next) {
            Some(Step { batch, claim, .. }) if state != claim.after => {
                Err(Error::Refused(format!("another batch is settled as {batch}")))
            }
            _ => Ok(None),
        };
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
