//! One coordinator or worker, on a runtime of its own so that it can be made to vanish.

use std::fmt::Display;
use std::net::{Ipv4Addr, SocketAddr};
use std::thread::{self, JoinHandle};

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

pub(crate) struct Host<Error> {
    stop: oneshot::Sender<()>,
    kill: oneshot::Sender<()>,
    thread: JoinHandle<Result<(), Error>>,
}

impl<Error: Display + Send + 'static> Host<Error> {
    /// Runs a `program`, which is given the signal to stop in good order.
    pub(crate) fn start<Running: Future<Output = Result<(), Error>>>(
        program: impl FnOnce(oneshot::Receiver<()>) -> Running + Send + 'static,
    ) -> Host<Error> {
        let ((stop, stopped), (kill, killed)) = (oneshot::channel(), oneshot::channel());
        let thread = thread::spawn(move || {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.worker_threads(2).enable_all().build().expect("a runtime");
            let node = program(stopped);
            let result = runtime.block_on(async {
                tokio::select! {
                    biased;
                    _ = killed => Ok(()),
                    result = node => result,
                }
            });
            result.inspect_err(|error| tracing::error!(%error, "a node failed"))
        });
        Host { stop, kill, thread }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    /// Drops the node's every task and socket wherever it happens to be.
    pub(crate) fn kill(self) -> Result<(), Error> {
        drop(self.kill);
        self.thread.join().expect("a node never panics")
    }

    /// Lets the node leave in good order.
    pub(crate) fn stop(self) -> Result<(), Error> {
        drop(self.stop);
        self.thread.join().expect("a node never panics")
    }
}
