//! What is said to a backend, and what it says back.

use coppice_backend::wire::{self, Call, Reply, call, reply};
use coppice_proof::{Manifest, Proof, ProofSystem, Transactions};

use crate::cluster::RECORDING;

pub(crate) fn messages(input: &[u8]) {
    if let Ok(Call { kind: Some(call::Kind::Check(proof)), .. }) = wire::read(&mut &*input)
        && let Ok(proof) = Proof::try_from(proof)
    {
        assert_eq!(wire::Proof::from(&proof).try_into(), Ok(proof));
    }
    match wire::read(&mut &*input) {
        Ok(Reply { kind: Some(reply::Kind::Manifest(manifest)), .. }) => {
            let Ok(manifest) = Manifest::try_from(manifest) else { return };
            assert_eq!(wire::Manifest::from(manifest.clone()).try_into(), Ok(manifest));
        }
        Ok(Reply { kind: Some(reply::Kind::Greeting(greeting)), .. }) => {
            let Ok(greeting) = coppice_backend::Greeting::try_from(greeting) else { return };
            assert!(!greeting.version.contains(char::is_control), "it could forge a log's lines");
        }
        _ => {}
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let (story, system) = (&RECORDING.story, RECORDING.stand_in());
    let root = story.proofs.last().expect("the root");
    let transactions = Transactions::decode(story.data.clone()).expect("a batch");
    let manifest = system.describe(
        &root.task.profile,
        root.task.profile.depth.tree(),
        root.task.statement.before,
        &transactions,
    );
    let greeting = wire::Greeting {
        checks_spans: false,
        takes_uneven_trees: true,
        protocol: wire::VERSION,
        name: system.name().to_string(),
        version: "1.0".into(),
        identity: system.identity().into(),
        seal_bytes: system.seal_bytes(),
        revision: wire::REVISION,
        takes_plans: system.takes_plans(),
    };
    let replies = [
        reply::Kind::Manifest(manifest.expect("it was proved").into()),
        reply::Kind::Greeting(greeting),
    ];
    let call = Call { id: 1, kind: Some(call::Kind::Check(root.into())) };
    let replies = replies.map(|kind| framed(&Reply { id: 1, kind: Some(kind) }));
    replies.into_iter().chain([framed(&call)]).collect()
}

fn framed(message: &impl prost::Message) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::write(&mut frame, message).expect("it is short");
    frame
}
