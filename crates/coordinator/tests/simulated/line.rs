//! A client's connections to the nodes, which can be slow or lead to a liar.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_client::{Client, Connection, Dial};
use coppice_coordinator::{Limits, Node, serve_connections};
use coppice_testbed::{Lie, Road};
use futures::{FutureExt, StreamExt, channel::mpsc};
use hyper_util::rt::TokioIo;
use tokio::io::{DuplexStream, duplex, split};
use tokio::sync::Mutex;
use tonic::transport::Endpoint;
use tower::service_fn;

use crate::slow_lines::{PACKET_BYTES, Queue, carry};
use crate::stage::{Stage, member};

pub(crate) const NODES: usize = 3;

/// Where a server takes its connections.
#[derive(Clone)]
pub(crate) struct Door(pub(crate) mpsc::UnboundedSender<DuplexStream>);

impl Door {
    fn of(node: &Arc<Node>) -> Door {
        let (door, incoming) = mpsc::unbounded();
        tokio::spawn(serve_connections(node.clone(), incoming, Limits::default()));
        Door(door)
    }

    pub(crate) fn behind(self, lie: Lie, road: Road) -> Door {
        let connect = service_fn(move |_| std::future::ready(self.knock().map(TokioIo::new)));
        let node = Endpoint::from_static("http://node").connect_with_connector_lazy(connect);
        let (door, incoming) = mpsc::unbounded();
        drop(lie.tell(road, node, incoming.map(Ok)).detach());
        Door(door)
    }

    pub(crate) fn knock(&self) -> io::Result<DuplexStream> {
        let (near, far) = duplex(PACKET_BYTES);
        self.0.unbounded_send(far).map(|()| near).map_err(io::Error::other)
    }
}

/// A client's way to the nodes. All their answers share it, and each byte takes `byte_time`.
pub(crate) struct Line {
    pub(crate) doors: Vec<Door>,
    byte_time: Arc<Mutex<Duration>>,
    /// The same for its calls.
    upward_byte_time: Arc<Mutex<Duration>>,
    /// Set if node 0 reads so slowly, while the line has room.
    slow_reader: Option<Arc<Mutex<Duration>>>,
    /// Set if the calls of all connections wait in one queue.
    upward_queue: Option<Arc<Queue>>,
}

impl Line {
    pub(crate) fn to(stage: &Stage, byte_time: Duration) -> Line {
        Line {
            doors: stage.nodes.iter().map(Door::of).collect(),
            byte_time: Arc::new(Mutex::new(byte_time)),
            upward_byte_time: Arc::default(),
            slow_reader: None,
            upward_queue: None,
        }
    }

    pub(crate) fn with_a_slow_reader(self, byte_time: Duration) -> Line {
        Line { slow_reader: Some(Arc::new(Mutex::new(byte_time))), ..self }
    }

    pub(crate) fn with_a_slow_way_up(self, byte_time: Duration) -> Line {
        Line { upward_byte_time: Arc::new(Mutex::new(byte_time)), ..self }
    }

    pub(crate) fn with_a_queue_on_the_way_up(self, queue: Queue) -> Line {
        Line { upward_queue: Some(Arc::new(queue)), ..self }
    }

    /// Nothing passes either way while its result is held.
    pub(crate) fn cutter(&self) -> impl Future<Output = impl Sized + use<>> + use<> {
        let (down, up) = (self.byte_time.clone(), self.upward_byte_time.clone());
        async { (down.lock_owned().await, up.lock_owned().await) }
    }

    /// These `nodes` refuse every connection.
    pub(crate) fn without(mut self, nodes: &[usize]) -> Line {
        nodes.iter().for_each(|node| self.doors[*node] = Door(mpsc::unbounded().0));
        self
    }

    /// Puts a liar in front of node 0.
    pub(crate) fn with_a_liar(mut self, lie: Lie, road: Road) -> Line {
        self.doors[0] = self.doors[0].clone().behind(lie, road);
        self
    }

    /// Puts one in front of every node, so that the lie is told wherever the client turns.
    pub(crate) fn with_liars(mut self, lie: Lie) -> Line {
        self.doors = self.doors.into_iter().map(|door| door.behind(lie, Road::Stream)).collect();
        self
    }

    /// Its home is node 0.
    pub(crate) fn client(self) -> Client {
        let urls = (0..NODES).map(|node| member(node).rpc_url);
        Client::builder(urls).trusting_one().dialer(Arc::new(self)).seed(0).build().unwrap()
    }

    /// The same, with its notes of confirmed eras in `folder`.
    pub(crate) fn client_of_all_with_notes(self, folder: &std::path::Path) -> Client {
        let builder = Client::builder((0..NODES).map(|node| member(node).rpc_url)).trusting_one();
        builder.anchors(folder.into()).dialer(Arc::new(self)).seed(0).build().unwrap()
    }

    /// The same, but it is given only node 0.
    pub(crate) fn client_with_notes(self, folder: &std::path::Path) -> Client {
        let builder = Client::builder([member(0).rpc_url]).trusting_one().anchors(folder.into());
        builder.dialer(Arc::new(self)).seed(0).build().unwrap()
    }
}

#[async_trait]
impl Dial for Line {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let node =
            (0..self.doors.len()).find(|&node| member(node).rpc_url.ends_with(address)).unwrap();
        let (answers, to_node) = split(self.doors[node].knock()?);
        let (near, far) = duplex(PACKET_BYTES);
        let (calls, to_client) = split(far);
        let slow_reader = self.slow_reader.as_ref().filter(|_| node == 0);
        let byte_time = slow_reader.unwrap_or(&self.upward_byte_time).clone();
        let up = match self.upward_queue.clone() {
            Some(queue) => queue.carry(calls, to_node).boxed(),
            None => carry(calls, to_node, byte_time).boxed(),
        };
        let down = carry(answers, to_client, self.byte_time.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = up => {}
                () = down => {}
            }
        });
        Ok(Box::new(near))
    }
}
