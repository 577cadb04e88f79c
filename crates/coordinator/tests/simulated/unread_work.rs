//! What waits for a machine that does not read it counts against the memory of its connection.

use std::time::Duration;

use coppice_coordinator::{Limits, serve_connections};
use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, Work};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{Hello, Key, Wire, WorkReport, proto};
use futures::channel::mpsc;
use futures::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::time::{sleep, timeout};
use tonic::transport::Endpoint;
use tower::service_fn;

use crate::line::Door;
use crate::stage::{Stage, transactions};

const BATCHES: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Habit {
    ReadsAll,
    OnlyWarms,
    HangsUpOnInputs,
    ReadsNothing,
}

/// Whether a machine with this `habit` keeps its work stream while it is offered tight batches.
async fn stays_connected(habit: Habit) -> bool {
    let stage = Stage::new(1, 0, |_| {}).await;
    let (door, incoming) = mpsc::unbounded();
    let limits = Limits { regular_memory: 256 << 10, ..Limits::default() };
    tokio::spawn(serve_connections(stage.nodes[0].clone(), incoming, limits));
    let connect =
        service_fn(move |_| std::future::ready(Door(door.clone()).knock().map(TokioIo::new)));
    let node = Endpoint::from_static("http://node").initial_stream_window_size(1 << 10);
    let mut stub = CoordinatorClient::new(node.connect_with_connector_lazy(connect));

    let hello = stage.sign(&stage.hire("prover", 1_024).await, Hello::default());
    let reports =
        stream::iter([WorkReport::Hello(hello.clone()).to_wire()]).chain(stream::pending());
    let mut updates = stub.work(reports).await.unwrap().into_inner();
    updates.next().await.unwrap().unwrap();
    let hello: proto::SignedRequest = hello.to_wire();
    match habit {
        Habit::HangsUpOnInputs => drop(stub.watch_inputs(hello).await.unwrap()),
        Habit::OnlyWarms => {
            let ballast = proto::Ballast { hello: Some(hello), ..Default::default() };
            drop(stub.warm(stream::iter([ballast])).await.unwrap());
        }
        Habit::ReadsAll | Habit::ReadsNothing => {}
    }
    let offering = Duration::from_secs(BATCHES + 2);
    let reader = tokio::spawn(async move {
        if habit == Habit::ReadsNothing {
            sleep(offering).await;
        }
        while let Some(Ok(_)) = updates.next().await {}
    });
    submit_tight_batches(&stage).await;
    timeout(offering, reader).await.is_err()
}

async fn submit_tight_batches(stage: &Stage) {
    let (operator, name) = (Key::from_seed(b"swift"), "swift".parse().unwrap());
    let registration = Registration {
        name,
        profile: StandInSettings::new(Work(1), Work(1)).profile(Depth::new(8).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(20),
        backlog_limit: 10,
        thrifty: false,
    };
    stage.open_account(&operator, Instruction::Register(registration)).await;
    for number in 0..BATCHES {
        let batch = BatchId::new(name, Sequence(number));
        stage.submit_as(batch, &operator, transactions().bytes().clone()).await.unwrap();
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_reads_its_notices_holds_no_memory_though_it_has_warmed_its_line() {
    assert!(stays_connected(Habit::ReadsAll).await);
    assert!(stays_connected(Habit::OnlyWarms).await);
}

#[tokio::test(start_paused = true)]
async fn inputs_that_nobody_takes_count_against_the_work_stream_s_connection() {
    assert!(!stays_connected(Habit::HangsUpOnInputs).await);
}

#[tokio::test(start_paused = true)]
async fn so_do_notices_that_nobody_reads() {
    assert!(!stays_connected(Habit::ReadsNothing).await);
}
