//! One coordinator or worker, on a runtime of its own so that it can be made to vanish.

use std::fmt::Display;
use std::net::{Ipv4Addr, SocketAddr};
use std::thread::{self, JoinHandle};

use coppice_coordinator::NodeError;
use tokio::net::TcpSocket;
use tokio::sync::oneshot;

/// A port that nobody else is given, even while its node is down.
pub(crate) struct Port(TcpSocket);

impl Port {
    /// A socket that is bound but never listens keeps the port, and lets a listener share it.
    pub(crate) fn reserve() -> Port {
        let socket = TcpSocket::new_v4().expect("a socket");
        socket.set_reuseaddr(true).expect("a reusable address");
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).expect("a free port");
        Port(socket)
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.0.local_addr().expect("the socket is bound")
    }
}

pub(crate) struct Host<E = NodeError> {
    stop: oneshot::Sender<()>,
    kill: oneshot::Sender<()>,
    thread: JoinHandle<Result<(), E>>,
}

impl<E: Display + Send + 'static> Host<E> {
    /// `run` is given the signal to stop.
    pub(crate) fn start<Run: Future<Output = Result<(), E>>>(
        run: impl FnOnce(oneshot::Receiver<()>) -> Run + Send + 'static,
    ) -> Self {
        let ((stop, stopped), (kill, killed)) = (oneshot::channel(), oneshot::channel());
        let thread = thread::spawn(move || {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.worker_threads(2).enable_all().build().expect("a runtime");
            let node = run(stopped);
            let result = runtime.block_on(async {
                tokio::select! {
                    biased;
                    _ = killed => Ok(()),
                    result = node => result,
                }
            });
            result.inspect_err(|error| tracing::error!(%error, "a server failed"))
        });
        Host { stop, kill, thread }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    /// Drops the node's every task and socket wherever it happens to be.
    pub(crate) fn kill(self) -> Result<(), E> {
        drop(self.kill);
        self.thread.join().expect("a server never panics")
    }

    /// Lets the node leave in good order.
    pub(crate) fn stop(self) -> Result<(), E> {
        drop(self.stop);
        self.thread.join().expect("a server never panics")
    }
}
