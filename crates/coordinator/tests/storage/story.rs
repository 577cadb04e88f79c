//! Events and bytes such as a market would produce.

use bytes::Bytes;
use coppice_market::{
    AcceptedProof, Admission, Amount, BatchChange, BatchRecord, Blob, Entry, Event, Evidence,
    Finality, LeaseId, Pot, ProvedBatch, Reason, RollupEvent, Slash, Timestamp,
};
use coppice_proof::{
    BatchId, Depth, Digest, JobId, Position, ProofSystem, Sequence, StandIn, StandInSettings,
    State, Statement, Task, Transactions, Work,
};

use crate::world::{World, address};

/// Bytes that differ with `seed`, and do not compress.
pub(crate) fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

/// The ledger's entry with this serial, which pays one of three accounts in turn.
pub(crate) fn payment(serial: u64) -> Entry {
    let to = Pot::Balance(address(serial as usize % 3));
    Entry {
        serial,
        time: Timestamp(0),
        corrected_time: None,
        from: Pot::Mint,
        to,
        amount: Amount(1),
        reason: Reason::Faucet,
    }
}

/// Commits these payments, two to a log entry, with an empty entry after each.
pub(crate) fn commit_payments(world: &mut World, serials: std::ops::Range<u64>) {
    for pair in Vec::from_iter(serials).chunks(2) {
        world.commit(pair.iter().map(|serial| Event::Entry(payment(*serial))).collect());
        world.commit(Vec::new());
    }
}

/// A batch of four leaves with all its proofs.
pub(crate) struct Batch {
    pub(crate) id: BatchId,
    pub(crate) transactions: Transactions,
    pub(crate) proofs: Vec<(Task, AcceptedProof, Bytes)>,
}

const START: State = State(Digest::ZERO);

impl Batch {
    pub(crate) fn prove(sequence: u64) -> Self {
        Self::prove_from(sequence, sequence)
    }

    /// Its transactions differ with `seed`.
    pub(crate) fn prove_from(sequence: u64, seed: u64) -> Self {
        let id = BatchId::new("kestrel".parse().expect("a name"), Sequence(sequence));
        let transactions = Transactions::new((0..40).map(|number| noise(seed * 40 + number, 150)));
        let transactions = transactions.expect("there are some");
        let settings =
            StandInSettings { proof_bytes: 20_000, ..StandInSettings::new(Work(1), Work(1)) };
        let (system, profile) =
            (StandIn::default(), settings.profile(Depth::new(2).expect("a depth")));
        let manifest = system
            .describe(&profile, profile.depth.tree(), START, &transactions)
            .expect("it is sound");
        let mut proofs: Vec<(Task, AcceptedProof, Bytes)> = Vec::new();
        for position in profile.depth.tree().positions() {
            let child =
                |child| &proofs[profile.depth.tree().slot(child).expect("it is in the tree")];
            let (statement, children) =
                match profile.depth.tree().children(position).map(|pair| pair.map(child)) {
                    None => (manifest.leaf_statement(id, position.index), None),
                    Some([left, right]) => (
                        Statement::merge(&left.0.statement, &right.0.statement)
                            .expect("they chain"),
                        Some([left.1.id, right.1.id]),
                    ),
                };
            let task = Task { profile: profile.clone(), statement, children, prover: address(9) };
            let bytes = system.solve(&task, &|| false).expect("nobody cancels it");
            let id = system.check(&task, &bytes).expect("it is honest");
            proofs.push((
                task,
                AcceptedProof { prover: address(9), id, blob: Blob::of(&bytes) },
                bytes,
            ));
        }
        Self { id, transactions, proofs }
    }

    /// Stores its data and proofs on some nodes.
    pub(crate) async fn vet(&self, world: &World, nodes: &[usize]) -> Vec<Blob> {
        let mut blobs = vec![world.vet(nodes, self.transactions.bytes()).await];
        for (_, _, bytes) in &self.proofs {
            blobs.push(world.vet(nodes, bytes).await);
        }
        blobs
    }

    pub(crate) fn finality(&self) -> Vec<Event> {
        let (root_task, root, _) = self.proofs.last().expect("there is a root");
        let (batch, data, time) = (self.id, Blob::of(self.transactions.bytes()), Timestamp(0));
        let proofs = self.proofs.iter().map(|(_, accepted, _)| *accepted).collect();
        let profile = root_task.profile.clone();
        let proved = ProvedBatch { batch, profile, data, proofs, final_proof: None };
        let (fee, end) = (Amount(0), root_task.statement.after);
        let record = BatchRecord {
            abandonment: None,
            failing: None,
            label: None,
            admission: Admission {
                rewind: None,
                depth: coppice_proof::Depth::DEFAULT,
                tree: coppice_proof::Depth::DEFAULT.tree(),
                batch,
                admitted_at: time,
                deadline: time,
                fee,
                handling_fee: fee,
                start: START,
                end,
            },
            data,
            transaction_count: self.transactions.count(),
            sealed_at: time,
            late: false,
            finality: Some(Finality { at: time, refund: fee, root: root.id }),
        };
        let event = RollupEvent {
            cursor: batch.sequence.0,
            time,
            change: BatchChange::Final,
            batch: record,
            objection: None,
        };
        vec![Event::Proved(Box::new(proved)), Event::Rollup(Box::new(event))]
    }

    /// A slash for delivering `proof` for its first leaf.
    pub(crate) fn forgery(&self, proof: Blob) -> Slash {
        let task = Box::new(self.proofs[0].0.clone());
        Slash {
            lease: LeaseId {
                job: JobId { batch: self.id, position: Position::leaf(0) },
                attempt: 0,
            },
            prover: address(9),
            amount: Amount(1),
            time: Timestamp(0),
            corrected_time: None,
            evidence: Evidence::Forgery { delivery: Bytes::new(), task, inner: Vec::new(), proof },
        }
    }

    /// Reads the final proof from a node, and checks it as its operator would.
    pub(crate) async fn check_on(&self, world: &World, node: usize) {
        let proof = world.node(node).final_proof(self.id).await.expect("the node can tell");
        let (proof, profile) = (proof.expect("the batch is final"), &self.proofs[0].0.profile);
        let checked = StandIn::default().check_final(
            profile,
            profile.depth.tree(),
            self.id,
            START,
            &self.transactions,
            &proof,
        );
        checked.expect("the proof is valid");
    }
}
