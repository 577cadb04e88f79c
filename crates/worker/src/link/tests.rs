//! The tight lane, also beside workers that know nothing of it. Those are played by the calls of release 0.4.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use coppice_proof::Digest;
use parking_lot::Mutex;
use tokio::io::{DuplexStream, duplex};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::framing::Reader;
use super::rpc::{End, Server};
use super::*;
use crate::{Abstention, Transport};

const ROUND_TRIP: Duration = Duration::from_millis(150);

#[derive(Deserialize)]
enum OldPeerCall {
    Push,
    Get(#[expect(dead_code, reason = "it has no blobs")] Blob),
}

/// The longest attachment that has come over one connection.
#[derive(Clone, Default)]
struct OldPeer(Arc<Mutex<usize>>);

impl Server for OldPeer {
    const TIMEOUT: Duration = COORDINATOR_TIMEOUT;
    type Call = OldPeerCall;

    async fn answer(&self, call: OldPeerCall, attachment: Bytes) -> (Bytes, Bytes) {
        sleep(ROUND_TRIP).await;
        let mut longest = self.0.lock();
        *longest = attachment.len().max(*longest);
        (codec::encode(&matches!(call, OldPeerCall::Push)), Bytes::new())
    }
}

/// Every connection that has been made.
#[derive(Clone, Default)]
struct Connections(Arc<Mutex<Vec<OldPeer>>>);

impl Connections {
    fn longest_calls(&self) -> Vec<usize> {
        self.0.lock().iter().map(|it| *it.0.lock()).collect()
    }
}

impl Dial for Connections {
    type Stream = DuplexStream;

    const HAS_SLOW_START: bool = true;

    async fn dial(&self, _: &Source) -> io::Result<DuplexStream> {
        let ((near, mut far), peer) = (duplex(1 << 20), OldPeer::default());
        self.0.lock().push(peer.clone());
        say(&mut far, &()).await?;
        tokio::spawn(End::new().run(far, peer));
        Ok(near)
    }
}

fn source(member: u8, name: Option<&str>) -> Source {
    let worker = name.map(|it| it.parse().unwrap());
    Source { coordinator: Address([member; 20]), worker, address: String::new() }
}

#[tokio::test(start_paused = true)]
async fn tight_pushes_get_a_connection_of_their_own_which_is_warmed_once_that_is_wanted() {
    let (made, own, peer) =
        (Connections::default(), source(0, Some("oak")), source(1, Some("ash")));
    let peers = Peers::new((own.coordinator, own.worker), made.clone(), Handle::current());
    peers.set_peers(&[own, peer.clone(), source(1, None)]);
    sleep(20 * ROUND_TRIP).await;
    assert_eq!(made.longest_calls(), [0, 0]);

    peers.keep_warm();
    sleep(20 * ROUND_TRIP).await;
    assert_eq!(made.longest_calls(), [0, 0, 8 << 20], "an idle built-in worker gets none");
    assert!(peers.push(&peer, vec![0; 9 << 20].into(), Lane::Tight).await);
    assert_eq!(made.longest_calls(), [0, 0, 9 << 20]);
}

/// Gives one stream.
struct Once(Mutex<Option<DuplexStream>>);

impl Dial for Once {
    type Stream = DuplexStream;

    const HAS_SLOW_START: bool = true;

    async fn dial(&self, _: &Source) -> io::Result<DuplexStream> {
        self.0.lock().take().ok_or(io::ErrorKind::ConnectionRefused.into())
    }
}

#[tokio::test(start_paused = true)]
async fn no_heartbeat_to_a_peer_is_a_lone_packet() {
    let ((near, mut far), own) = (duplex(1 << 16), source(0, Some("oak")));
    let dialler = Once(Mutex::new(Some(near)));
    let peers = Peers::new((own.coordinator, own.worker), dialler, Handle::current());
    peers.set_peers(&[source(1, Some("ash"))]);
    say(&mut far, &()).await.unwrap();
    let (mut reader, silence) = (Reader::new(far), AtomicU32::new(0));
    let mut arrival = async || reader.next(&silence).await.map(|_| Instant::now()).unwrap();
    for _ in 0..5 {
        let (first, second) = (arrival().await, arrival().await);
        assert!(first < second && second < first + ROUND_TRIP / 10, "{:?}", second - first);
    }
}

#[derive(Deserialize)]
enum OldLane {
    Proofs,
    Bulk,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "they are only decoded")]
enum OldWhence {
    Attached(Blob),
    Pushed,
    Pulled(Vec<Source>, OldLane),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "they are only decoded")]
enum OldCall {
    Fetch(Blob, OldWhence),
    Store(Blob, OldWhence, LeaseTime),
    Check,
    Push(Blob, Source, OldLane),
}

/// It has no bytes, and ends its link over any call that it cannot decode.
struct OldWorker;

impl Server for OldWorker {
    const TIMEOUT: Duration = COORDINATOR_TIMEOUT;
    type Call = OldCall;

    async fn answer(&self, _: OldCall, _: Bytes) -> (Bytes, Bytes) {
        (codec::encode(&Err::<(), _>(Abstention::NoBytes)), Bytes::new())
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_of_release_0_4_keeps_its_link_through_a_tight_batch() {
    let ((mut near, far), network) = (duplex(1 << 16), NetworkId(Digest::ZERO));
    let status = WorkerStatus {
        name: "release 0.4.1".parse().unwrap(),
        address: None,
        is_draining: false,
        free_bytes: 0,
        spare_bytes: 0,
        disk_delay: Default::default(),
        disk_load: None,
        pull_delay: Default::default(),
        checks: Vec::new(),
        backends: Vec::new(),
    };
    say(&mut near, &Greeting { network, status }).await.unwrap();
    let (attached, worker) = tokio::sync::oneshot::channel();
    tokio::spawn(accept(far, network, "oak".parse().unwrap(), |worker| {
        _ = attached.send(worker);
        Ok(Arc::new(Uplink::default()) as _)
    }));
    hear::<Result<(), String>>(&mut near).await.unwrap().unwrap().unwrap();
    tokio::spawn(End::new().run(near, OldWorker));

    let (worker, blob) = (worker.await.ok().unwrap(), Blob::of(b"witness"));
    let (origin, lacks) = (|| Origin::Pulled(Vec::new(), Lane::Tight), Some(Abstention::NoBytes));
    worker.keep_warm().await;
    assert_eq!(worker.fetch(blob, origin()).await.err(), lacks);
    assert_eq!(worker.store(blob, origin(), LeaseTime(0)).await.err(), lacks);
    assert_eq!(worker.push(blob, source(1, None), Lane::Tight).await.err(), lacks);
}
