//! Makes `docs/api/vectors.json` with the real code, and fails if the file says otherwise.
//!
//! A difference breaks every client in another language. If it is meant, change `docs/api/` and the
//! Python, and run this with `COPPICE_WRITE_VECTORS=1`.

use std::fs;

use anyhow::Result;
use bytes::Bytes;
use coppice_market::*;
use coppice_proof::*;
use coppice_protocol::json::{self, Spelt};
use coppice_protocol::log::{Accusation, Attestation, Finding, NodeSigned, accusers};
use coppice_protocol::tls::Certificate;
use coppice_protocol::{Action, Key, NetworkId, SignedRequest, SlashReport, Wire, proto};
use prost::Message;
use prost_reflect::DynamicMessage;
use serde_json::{Value, json};
use sha3::{Digest as _, Keccak256};

use crate::program::ROOT;

const NETWORK: NetworkId = NetworkId(Digest([0x11; 32]));
const START: State = State(Digest([0x22; 32]));
const HASHES_PER_SECOND: u64 = 1_000;
const TRANSACTIONS: [&str; 3] = ["alice pays bob", "", "bob pays carol"];

fn key() -> Key {
    Key::from_secret(&[0x33; 32]).expect("a valid key")
}

fn hex(bytes: impl AsRef<[u8]>) -> String {
    format!("0x{}", hex::encode(bytes))
}

/// An encoded message of the type called `name`, as it is and as the JSON reads would spell it.
fn shown(name: &str, protobuf: &[u8]) -> Value {
    let kind = json::service().parent_pool().get_message_by_name(&format!("coppice.v1.{name}"));
    let message = DynamicMessage::decode(kind.expect("a type in the schema"), protobuf);
    json!({ "protobuf": hex(protobuf), "json": Spelt(&message.expect("we encoded it")) })
}

fn encode<W: Message>(value: &(impl Wire<W> + Clone)) -> Vec<u8> {
    value.clone().to_wire().encode_to_vec()
}

fn sign(action: impl Into<Action>) -> SignedRequest {
    SignedRequest::new(&key(), NETWORK, key().address(), action)
}

fn request(action: Action) -> Value {
    steps(&sign(action))
}

/// An abandon that names its batch's data, and expires.
fn expiring(batch: BatchId, data: &Transactions) -> Value {
    let BatchId { rollup, sequence: from, epoch } = batch;
    let abandon = Abandon { rollup, from, epoch, data: Some(data.digest()) };
    let expires_at = Some(LeaseTime(64_000));
    steps(&SignedRequest::expiring(&key(), NETWORK, key().address(), abandon, expires_at))
}

fn steps(signed: &SignedRequest) -> Value {
    let message = [b"Coppice request v1\n", &NETWORK.0.0[..], &signed.payload].concat();
    let prefix = format!("\x19Ethereum Signed Message:\n{}", message.len());
    json!({
        "payload": shown("Request", &signed.payload),
        "message": hex(&message),
        "hash": hex(Keccak256::digest([prefix.as_bytes(), &message].concat())),
        "signed": shown("SignedRequest", &signed.encode()),
    })
}

/// A batch of two leaves and their merge, and the merge's task.
fn batch(id: BatchId, data: &Transactions) -> Result<(Value, Task)> {
    let config = StandInConfig { hashes_per_second: HASHES_PER_SECOND, ..Default::default() };
    let (system, prover) = (StandIn::new(config), key().address());
    let settings = StandInSettings::new(Work(2_000), Work(100));
    let profile = StandInSettings { proof_bytes: 400, ..settings }.profile(Depth::try_from(1)?);
    let manifest = system.describe(&profile, profile.depth.tree(), START, data)?;

    let (mut jobs, mut proofs) = (Vec::new(), Vec::new());
    let mut prove = |statement, children, work: Work| -> Result<(Task, ProofId)> {
        let task = Task { profile: profile.clone(), statement, children, prover };
        let proof = system.solve(&task, &|| false)?;
        let id = system.check(&task, &proof)?;
        let target = u64::MAX / (work.0 * HASHES_PER_SECOND / 1_000).max(128) * 64;
        jobs.push(json!({
            "task": shown("Task", &encode::<proto::Task>(&task)),
            "canonical_task": hex(postcard::to_stdvec(&task)?),
            "target": target.to_string(),
            "seed": Digest::of_value("stand-in seed", &(&task, target)),
            "proof": hex(&proof),
            "id": id,
        }));
        proofs.push(proof);
        Ok((task, id))
    };
    let (left, left_id) = prove(manifest.leaf_statement(id, 0), None, settings.leaf_work)?;
    let (right, right_id) = prove(manifest.leaf_statement(id, 1), None, settings.leaf_work)?;
    let merged = Statement::merge(&left.statement, &right.statement)?;
    let (root, _) = prove(merged, Some([left_id, right_id]), settings.merge_work)?;

    let proof = system.assemble(profile.depth.tree(), &proofs)?;
    let batch = json!({
        "transactions": TRANSACTIONS.map(hex),
        "data": hex(data.bytes()),
        "digest": data.digest(),
        "hashes_per_second": HASHES_PER_SECOND,
        "start": START,
        "jobs": jobs,
        "final_proof": hex(&proof),
        "end": system.check_final(&profile, profile.depth.tree(), id, START, data, &proof)?,
    });
    Ok((batch, root))
}

/// A span of the recursive stand-in, on the other terms of `offer`. Its third leaf moves up.
fn span(offer: &Assignment, data: &Transactions) -> Result<Value> {
    let config = StandInConfig { hashes_per_second: HASHES_PER_SECOND, ..Default::default() };
    let (system, tree) = (StandIn::new(config).recursive(), Tree::try_from(3)?);
    let settings = StandInSettings::new(Work(2_000), Work(100));
    let profile = StandInSettings { proof_bytes: 400, ..settings }.recursive_profile(tree.depth());
    let (batch, manifest) = (offer.lease.job.batch, system.describe(&profile, tree, START, data)?);

    let (mut terms, mut proved) = (SpanTerms { slots: 2, jobs: Vec::new() }, Vec::new());
    for position in tree.positions() {
        let of = |child| tree.slot(child).and_then(|at| proved.get(at)).expect("it comes first");
        let children: Option<[&(Proof, ProofId); 2]> = tree.children(position).map(|it| it.map(of));
        let statement = match children {
            None => manifest.leaf_statement(batch, position.index),
            Some([left, right]) => {
                Statement::merge(&left.0.task.statement, &right.0.task.statement)?
            }
        };
        let task =
            Task { profile: profile.clone(), statement, children: None, prover: offer.prover() };
        let input = position.is_leaf().then(|| &data.bytes()[manifest.input_range(position.index)]);
        let (input_bytes, input_digest) = input.map(|it| (it.len() as u64, Digest::of(it))).unzip();
        let work = manifest.work(position);
        terms.jobs.push(SpanJob { task: task.clone(), work, input_bytes, input_digest });

        let task = Task { children: children.map(|pair| pair.map(|it| it.1)), ..task };
        let carried = Vec::from_iter(children.iter().flatten().map(|it| &it.0.bytes[..]));
        let bytes = system.solve_over(&task, &carried, &|| false)?;
        let id = system.check(&task, &bytes)?;
        proved.push((Proof { task, bytes }, id));
    }
    let (top, _) = proved.last().expect("a tree has a root");
    let offer = Assignment {
        lease: LeaseId { job: top.task.statement.job, attempt: 0 },
        task: Task { children: None, ..top.task.clone() },
        work: Work(4_100),
        input_bytes: terms.row().map(|job| job.input_bytes).sum(),
        input_digest: Some(SpanTerms::input_digest(terms.row().flat_map(|job| job.input_digest))),
        span: Some(terms),
        ..offer.clone()
    };
    let delivery = Claim::from(&offer).deliver(Blob::of(&top.bytes));
    let job = |(Proof { task, bytes }, id): &(Proof, ProofId)| json!({ "task": shown("Task", &encode::<proto::Task>(task)), "proof": hex(bytes), "id": id });
    Ok(json!({
        "assignment": shown("Assignment", &encode::<proto::Assignment>(&offer)),
        "terms": offer.terms(),
        "jobs": Vec::from_iter(proved.iter().map(job)),
        "delivery": request(Delivery { children: top.task.children, ..delivery }.into()),
        "end": system.check_final(&profile, tree, batch, START, data, &top.bytes)?,
    }))
}

/// Oak and ash accuse the prover. Elm has attested to something else.
fn slash(offer: &Assignment) -> Value {
    let forgery = Bytes::from("trust me");
    let (proof, task) = (Blob::of(&forgery), offer.task.clone());
    let delivery = sign(Claim::from(offer).deliver(proof));
    let finding = Finding::Proof(ProofFinding { task: task.digest(), valid: None });
    let subject = finding.subject(Digest::of(&delivery.payload));
    let attest = |(name, subject): (&str, Digest)| {
        let key = Key::from_seed(name.as_bytes());
        let attestation = Attestation {
            coordinator: key.address(),
            boot: BootId(7),
            expires_at: LeaseTime(1_800_000_060_000),
            subjects: vec![(Digest::ZERO, LeaseTime(5_000)), (subject, LeaseTime(6_000))],
        };
        NodeSigned::new(&key, NETWORK, attestation)
    };
    let attestations = [("oak", subject), ("elm", Digest::ZERO), ("ash", subject)].map(attest);
    let findings = vec![(delivery.clone(), finding)];
    let slash = Slash {
        lease: offer.lease,
        prover: task.prover,
        amount: Amount(50_000),
        time: Timestamp(1_800_000_000_000),
        corrected_time: None,
        evidence: Evidence::Forgery {
            delivery: delivery.encode(),
            task: task.into(),
            inner: Vec::new(),
            proof,
        },
    };
    let verdicts = Accusation::new(findings, attestations.into()).encode();
    let report = SlashReport { slash, proof: Some(forgery), verdicts: Some(verdicts) };
    json!({
        "report": shown("SlashReport", &encode::<proto::SlashReport>(&report)),
        "subject": subject,
        "accusers": accusers(&report, NETWORK),
    })
}

/// The requests that name an epoch, and the same `offer` in epoch 12.
fn abandoning(offer: &Assignment) -> Result<Value> {
    let batch: BatchId = "kestrel/300@12".parse()?;
    let mut offer = offer.clone();
    (offer.lease.job.batch, offer.task.statement.job.batch) = (batch, batch);
    let rewind = Some(Rewind { after: Some(Sequence(290)), state: START });
    let actions: [Action; 2] = [
        Abandon { rollup: batch.rollup, from: batch.sequence, epoch: Epoch(11), data: None }.into(),
        Submission {
            batch,
            data: Blob::of(b"data"),
            sealed_at: Timestamp(1),
            rewind,
            start: None,
            tree: None,
            max_fee: None,
            label: None,
        }
        .into(),
    ];
    Ok(json!({
        "requests": actions.map(request),
        "assignment": shown("Assignment", &encode::<proto::Assignment>(&offer)),
        "canonical_task": hex(postcard::to_stdvec(&offer.task)?),
        "terms": offer.terms(),
    }))
}

fn vectors() -> Result<Value> {
    let (id, data) = ("kestrel/300".parse()?, Transactions::new(TRANSACTIONS)?);
    let (batch, task) = batch(id, &data)?;
    let offer = Assignment {
        lease: "kestrel/300/1.0/2".parse()?,
        task,
        work: Work(100),
        reward: Amount(200),
        bond: Amount(3_000),
        offered_at: LeaseTime(4_000),
        time_allowed: Span(10_300),
        expires_at: Some(LeaseTime(14_310)),
        machine: None,
        input_bytes: None,
        input_digest: None,
        span: None,
    };
    let sealed_at = Timestamp(1_800_000_000_000);
    let cause = FailureCause::OutOfMemory;
    let submission = Submission {
        batch: id,
        data: Blob::of(data.bytes()),
        sealed_at,
        rewind: None,
        start: None,
        tree: None,
        max_fee: None,
        label: None,
    };
    let actions: [Action; 6] = [
        Order { nonce: 0, id: None, instruction: Instruction::Faucet }.into(),
        Order { nonce: 1, id: None, instruction: Instruction::Stake(Amount(u64::MAX)) }.into(),
        submission.into(),
        Claim::from(&offer).into(),
        GiveBack { lease: offer.lease, terms: Some(offer.terms()), cause, objection: None }.into(),
        Order { nonce: 2, id: Some(0x0123_4567_89ab_cdef), instruction: Instruction::Faucet }
            .into(),
    ];
    let assignment = shown("Assignment", &encode::<proto::Assignment>(&offer));
    Ok(json!({
        "abandoning": abandoning(&offer)?,
        "expiring": expiring(id, &data),
        "expected_start": request(Submission { start: Some(START), ..submission }.into()),
        "labelled": request(Submission { label: Some("blocks 100-199".parse()?), ..submission }.into()),
        "network": NETWORK,
        "key": { "secret": hex(key().secret()), "address": key().address() },
        "requests": actions.map(request),
        "certificate": { "pem": Certificate::new(&key()).pem(), "holder": key().address() },
        "batch": batch,
        "offer": { "assignment": assignment, "terms": offer.terms() },
        "slash": slash(&offer),
        "span": span(&offer, &data)?,
    }))
}

#[test]
fn the_published_vectors_are_what_the_code_makes() -> Result<()> {
    let (path, made) = (format!("{ROOT}/docs/api/vectors.json"), vectors()?);
    if std::env::var_os("COPPICE_WRITE_VECTORS").is_some() {
        fs::write(&path, format!("{made:#}\n"))?;
    }
    let published: Value = serde_json::from_slice(&fs::read(path)?)?;
    for (part, made) in made.as_object().into_iter().flatten() {
        assert_eq!(&published[part], made, "`{part}` has changed; see the top of {}", file!());
    }
    Ok(())
}

/// Asserts that `now` has everything that `then` has. Objects may have gained keys, and lists items.
fn assert_extends(now: &Value, then: &Value, path: &str) {
    match then {
        Value::Object(fields) => fields
            .iter()
            .for_each(|(key, then)| assert_extends(&now[key], then, &format!("{path}.{key}"))),
        Value::Array(items) => (0..).zip(items).for_each(|(at, then): (usize, _)| {
            assert_extends(&now[at], then, &format!("{path}.{at}"))
        }),
        _ => assert_eq!(now, then, "{path} is hashed or signed, and must never change"),
    }
}

#[test]
fn every_vector_of_the_first_release_still_holds() -> Result<()> {
    assert_extends(
        &vectors()?,
        &serde_json::from_str(&coppice_golden::text("vectors.json"))?,
        "vectors",
    );
    Ok(())
}
