//! Each method of a proof system as a call, and each reply back as its result.

use bytes::Bytes;
use coppice_proof::{
    BatchId, Cancelled, CheckError, Declaration, Digest, Gpu, GuestProgram, LeafInput, Manifest,
    Profile, Proof, ProofId, ProofSystem, ProveError, RollupName, Sample, SpanTask, State,
    SystemName, Task, Transactions, Tree,
};

use crate::backend::ForRollup;
use crate::remote::{Remote, nonsense};
use crate::supervisor::Supervisor;
use crate::wire::{self, call, reply};
use crate::{Backend, Process};

/// The payload of a reply of the kind that the call asks for.
macro_rules! expect {
    ($kind:ident, $reply:expr) => {
        match $reply {
            reply::Kind::$kind(payload) => payload,
            _ => return Err(nonsense("it is of the wrong kind").into()),
        }
    };
}

/// A blanket implementation would be simpler, but the trait is another crate's.
macro_rules! proof_system {
    ($remote:ty { $($extra:item)* }) => {
        impl ProofSystem for $remote {
            fn name(&self) -> SystemName {
                self.pinned().0
            }

            fn identity(&self) -> Digest {
                self.pinned().1.identity
            }

            fn seal_bytes(&self) -> u32 {
                self.pinned().1.seal_bytes
            }

            fn is_remote(&self) -> bool {
                true
            }

            fn validate(&self, profile: &Profile) -> Result<(), CheckError> {
                expect!(Done, self.enquire(call::Kind::Validate(profile.into()))?);
                Ok(())
            }

            fn validate_start(&self, profile: &Profile, start: State) -> Result<(), CheckError> {
                let profile = wire::Profile { start: Some(start.0.into()), ..profile.into() };
                expect!(Done, self.enquire(call::Kind::Validate(profile))?);
                Ok(())
            }

            fn declare(&self, profile: &Profile) -> Result<Option<Declaration>, CheckError> {
                let profile = wire::Profile { wants_declaration: true, ..profile.into() };
                match self.enquire(call::Kind::Validate(profile))? {
                    reply::Kind::Done(_) => Ok(None),
                    reply => expect!(Declaration, reply).try_into().map(Some).map_err(nonsense),
                }
            }

            fn describe(
                &self,
                profile: &Profile,
                tree: Tree,
                start: State,
                transactions: &Transactions,
            ) -> Result<Manifest, CheckError> {
                let call = call::Kind::Describe(batch(profile, tree, start, transactions));
                let manifest = Manifest::try_from(expect!(Manifest, self.enquire(call)?));
                let manifest = manifest.map_err(nonsense)?;
                check_shape(&manifest, tree, start, transactions)?;
                Ok(manifest.with_input_digests(transactions))
            }

            /// The process that gets the call knows, and rejects a plan if need be.
            fn takes_plans(&self) -> bool {
                true
            }

            fn program_key(
                &self,
                program: &GuestProgram,
                cancelled: Cancelled<'_>,
            ) -> Result<Bytes, ProveError> {
                let call = call::Kind::ProgramKey(program.bytes().clone());
                Ok(expect!(Key, self.ask(call, cancelled)?))
            }

            fn sample(&self, leaves: u16) -> Result<Option<Sample>, CheckError> {
                match self.enquire(call::Kind::Sample(leaves.into()))? {
                    reply::Kind::Done(_) => Ok(None),
                    reply => Sample::try_from(expect!(Sample, reply)).map(Some).map_err(nonsense),
                }
            }

            fn execute_leaf(
                &self,
                task: &Task,
                input: &LeafInput,
                cancelled: Cancelled<'_>,
            ) -> Result<(), ProveError> {
                let call = call::Kind::ExecuteLeaf(wire::ProveLeaf::new(task, input));
                expect!(Done, self.ask(call, cancelled)?);
                Ok(())
            }

            fn prove_leaf(
                &self,
                task: &Task,
                input: &LeafInput,
                cancelled: Cancelled<'_>,
            ) -> Result<Bytes, ProveError> {
                let call = call::Kind::ProveLeaf(wire::ProveLeaf::new(task, input));
                Ok(expect!(Proof, self.ask(call, cancelled)?))
            }

            fn merge(
                &self,
                task: &Task,
                children: &[Proof; 2],
                cancelled: Cancelled<'_>,
            ) -> Result<Bytes, ProveError> {
                let [left, right] = children.each_ref().map(|child| Some(child.into()));
                let call = call::Kind::Merge(wire::Merge { task: Some(task.into()), left, right });
                Ok(expect!(Proof, self.ask(call, cancelled)?))
            }

            fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
                self.check_span(&task.clone().into(), proof)
            }

            fn check_span(&self, span: &SpanTask, proof: &[u8]) -> Result<ProofId, CheckError> {
                let (task, bytes) = (Some((&span.top).into()), Bytes::copy_from_slice(proof));
                let inner = span.inner.iter().map(Into::into).collect();
                let call = call::Kind::Check(wire::Proof { task, bytes, inner });
                let id = expect!(ProofId, self.enquire(call)?);
                wire::fixed("proof_id", &id).map(ProofId).map_err(nonsense)
            }

            fn check_final(
                &self,
                profile: &Profile,
                tree: Tree,
                id: BatchId,
                start: State,
                transactions: &Transactions,
                proof: &[u8],
            ) -> Result<State, CheckError> {
                let call = call::Kind::CheckFinal(wire::CheckFinal {
                    batch: Some(batch(profile, tree, start, &transactions.without_plan())),
                    rollup: id.rollup.to_string(),
                    sequence: id.sequence.0,
                    epoch: id.epoch.0,
                    proof: Bytes::copy_from_slice(proof),
                });
                let end = expect!(State, self.enquire(call)?);
                wire::fixed("state", &end).map(State).map_err(nonsense)
            }

            $($extra)*
        }
    };
}

proof_system!(Process {
    fn takes_uneven_trees(&self) -> bool {
        self.greeting().takes_uneven_trees
    }

    fn checks_spans(&self) -> bool {
        self.greeting().checks_spans
    }

    fn outage(&self) -> Option<String> {
        self.death()
    }
});

proof_system!(ForRollup<'_> {});

proof_system!(Backend {
    fn describe_for(
        &self,
        rollup: RollupName,
        profile: &Profile,
        tree: Tree,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError> {
        ForRollup(self, rollup).describe_for(rollup, profile, tree, start, transactions)
    }

    fn outage(&self) -> Option<String> {
        let outages = self.supervisors().into_iter().map(Supervisor::outage);
        outages.reduce(|first, next| next.and(first))?
    }

    fn doubt(&self) {
        self.supervisors().into_iter().for_each(Supervisor::doubt);
    }

    fn restart(&self) {
        self.supervisors().into_iter().for_each(Supervisor::restart);
    }

    fn starts(&self) -> u64 {
        self.supervisors().into_iter().map(Supervisor::starts).sum()
    }

    fn wait_until_started(&self) {
        self.supervisors().into_iter().for_each(Supervisor::wait_until_started);
    }

    fn gpus(&self) -> &[Gpu] {
        self.own_gpus()
    }
});

fn batch(
    profile: &Profile,
    tree: Tree,
    start: State,
    transactions: &Transactions,
) -> wire::Describe {
    let leaves = if tree.is_uneven() { tree.leaves().into() } else { 0 };
    wire::Describe { leaves, ..wire::Describe::new(profile.into(), start, transactions) }
}

/// Coordinators index the batch by its manifest, so one that does not fit must go no further.
fn check_shape(
    manifest: &Manifest,
    tree: Tree,
    start: State,
    transactions: &Transactions,
) -> Result<(), CheckError> {
    let ends = || manifest.leaves.iter().map(|leaf| leaf.input_end as usize);
    let mut works = manifest.leaves.iter().map(|leaf| leaf.work).chain([manifest.merge_work]);
    let end = transactions.without_plan().bytes().len();
    let requirements = [
        (manifest.start == start, "start where the batch does"),
        (manifest.fits(tree), "have the tree's number of leaves and merges"),
        (manifest.transaction_count == transactions.count(), "count the batch's transactions"),
        (ends().is_sorted(), "have its leaves in order"),
        (ends().next_back() == Some(end), "end where the batch does"),
        (manifest.follows_plan_of(transactions), "follow the batch's plan"),
        (works.all(|work| work.0 > 0), "give each job some work"),
    ];
    match requirements.into_iter().find(|(is_met, _)| !is_met) {
        Some((_, requirement)) => Err(nonsense(format!("a manifest must {requirement}"))),
        None => Ok(()),
    }
}
