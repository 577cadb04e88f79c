//! Strangers ask for long answers and read none. A node makes only as many as it has memory for.

use std::time::Duration;

use coppice_coordinator::{Limits, serve_connections};
use coppice_market::{Amount, Instruction, Order, Span};
use coppice_proof::{Address, BatchId, Position, Sequence};
use coppice_protocol::{Key, LedgerQuery, WatchQuery, Wire, proto};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::join_all;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::sleep;

use crate::stage::{Stage, batch_of, first_batch};

/// Less than passes between two sweeps.
const A_MOMENT: Duration = Duration::from_millis(200);
/// A leaf that is too long for the cache, so that each read of it shows on the disk.
const LEAF_BYTES: u64 = 9 << 20;

/// A node's public port, with a client that speaks it by hand.
pub(crate) struct Port(UnboundedSender<DuplexStream>);

impl Port {
    pub(crate) fn open(stage: &Stage, stranger_memory: u64) -> Port {
        let (port, arrivals) = unbounded();
        let limits = Limits { stranger_memory, ..Limits::default() };
        tokio::spawn(serve_connections(stage.nodes[0].clone(), arrivals, limits));
        Port(port)
    }

    pub(crate) async fn say(&self, words: &[u8]) -> DuplexStream {
        let (mut near, far) = duplex(16 << 10);
        self.0.unbounded_send(far).unwrap();
        near.write_all(words).await.unwrap();
        near
    }
}

/// HTTP/2's preface, and four calls.
pub(crate) fn calls(method: &str, query: &impl Message) -> Vec<u8> {
    let preface = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, 0, 0, &[])];
    preface
        .into_iter()
        .chain([1, 3, 5, 7].map(|stream| call(stream, method, query)))
        .flatten()
        .collect()
}

pub(crate) fn call(stream: u32, method: &str, query: &impl Message) -> Vec<u8> {
    let path = format!("/coppice.v1.Coordinator/{method}");
    let fields = [":method", "POST", ":scheme", "http", ":path", &path];
    let mut head = Vec::new();
    for field in fields.chunks(2).chain([&["content-type", "application/grpc"][..]]) {
        head.push(0);
        field.iter().for_each(|word| head.extend([&[word.len() as u8], word.as_bytes()].concat()));
    }
    let length = (query.encoded_len() as u32).to_be_bytes();
    let body = [&[0], &length[..], &query.encode_to_vec()].concat();
    [frame(1, 4, stream, &head), frame(0, 1, stream, &body)].concat()
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

async fn stage_with_a_long_leaf() -> Stage {
    let stage = Stage::new(1, 0, |_| {}).await;
    stage.submit(&stage.operator, batch_of(LEAF_BYTES, 7)).await.unwrap();
    stage
}

#[tokio::test(start_paused = true)]
async fn inputs_are_read_only_as_far_as_there_is_memory_for_them() {
    let job: proto::JobId = first_batch().job(Position::leaf(0)).to_wire();
    let json = b"GET /v1/jobs/kestrel/0/0/0/inputs HTTP/1.1\r\nhost: node\r\n\r\n".to_vec();
    for words in [calls("GetInputs", &job), json] {
        let (stage, memory) = (stage_with_a_long_leaf().await, 64 << 20);
        let bytes_read = || stage.disks[0].with(|disk| disk.bytes_read);
        let (port, before) = (Port::open(&stage, memory), bytes_read());
        let _lines = join_all([(); 10].map(|()| port.say(&words))).await;
        sleep(A_MOMENT).await;
        let read = bytes_read() - before;
        assert!((LEAF_BYTES..memory).contains(&read), "{read} bytes were read");
    }
}

#[tokio::test(start_paused = true)]
async fn those_who_do_not_read_make_way_for_one_who_does() {
    let stage = stage_with_a_long_leaf().await;
    let job: proto::JobId = first_batch().job(Position::leaf(0)).to_wire();
    let port = Port::open(&stage, 64 << 20);
    let _deaf = port.say(&calls("GetInputs", &job)).await;
    sleep(A_MOMENT).await;
    let request = b"GET /v1/jobs/kestrel/0/0/0/inputs HTTP/1.0\r\n\r\n";
    let mut answer = Vec::new();
    port.say(request).await.read_to_end(&mut answer).await.unwrap();
    assert!(answer.len() as u64 > 2 * LEAF_BYTES, "{}", String::from_utf8_lossy(&answer));
}

#[tokio::test(start_paused = true)]
async fn pages_are_made_only_as_far_as_there_is_memory_for_them() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let payer = Key::from_seed(b"payer");
    let transfer = || Instruction::Transfer { to: Address([9; 20]), amount: Amount(1) };
    stage.open_account(&payer, transfer()).await;
    for nonce in 2..100 {
        let order = stage.sign(&payer, Order { nonce, id: None, instruction: transfer() });
        stage.nodes[0].writes.send(order).await.unwrap();
    }
    let query = LedgerQuery { account: Some(payer.address()), ..LedgerQuery::default() };
    let table_reads = || stage.disks[0].with(|disk| disk.table_reads);
    let before = table_reads();
    let page: proto::LedgerPage = stage.nodes[0].reads.ledger(query).await.unwrap().to_wire();
    let (reads_per_page, page_bytes) = (table_reads() - before, page.encoded_len() as u64);

    let (query, memory): (proto::LedgerQuery, _) = (query.to_wire(), 2 << 20);
    for method in ["GetLedger", "FollowLedger"] {
        let (port, before, words) =
            (Port::open(&stage, memory), table_reads(), calls(method, &query));
        let _lines = join_all([(); 300].map(|()| port.say(&words))).await;
        sleep(A_MOMENT).await;
        let pages = (table_reads() - before) / reads_per_page;
        assert!(
            (page_bytes..memory).contains(&(pages * page_bytes)),
            "{method} made {pages} pages"
        );
    }
}

/// Recent events are in memory, so nothing else slows a reader who asks for them again and again.
#[tokio::test(start_paused = true)]
async fn a_long_page_of_recent_events_waits_for_its_turn() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let mut registration =
        stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration;
    let rollup = "always-late".parse().unwrap();
    (registration.name, registration.window, registration.backlog_limit) = (rollup, Span(1), 10);
    let operator = Key::from_seed(b"hasty");
    stage.open_account(&operator, Instruction::Register(registration)).await;
    for batch in (0..10).map(|number| BatchId::new(rollup, Sequence(number))) {
        stage.submit_as(batch, &operator, batch_of(100, 7)).await.unwrap();
    }
    sleep(Duration::from_secs(2)).await;
    for (cursor, count, waits) in [(0, 20, true), (18, 2, false)] {
        let query = WatchQuery { rollup, cursor };
        let mut reader = stage.nodes[0].reads.watch_rollup(query).await.unwrap();
        let (events, turn) = reader.next_page(async || ()).await.unwrap();
        assert_eq!((events.len(), turn.is_some()), (count, waits));
    }
}
