//! Listening, accepting, and moving a socket to other threads.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use futures::{Stream, stream};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;

/// When a server dies, thousands of its provers knock at once.
const LISTEN_BACKLOG: u32 = 8_192;
/// How long to leave the listener alone when the process is out of files or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A listener that is watched by `runtime`. The address `[::]` means every family that the host has.
pub fn listen(address: SocketAddr, runtime: &Handle) -> io::Result<TcpListener> {
    let _inside = runtime.enter();
    let (socket, address) = match address.is_ipv6().then(dual_stack_socket) {
        None => (TcpSocket::new_v4()?, address),
        Some(Err(error)) if address.ip().is_unspecified() && lacks_ipv6(&error) => {
            (TcpSocket::new_v4()?, (Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        Some(socket) => (socket?, address),
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// A socket that takes IPv4 too, whatever the host's `net.ipv6.bindv6only` says.
fn dual_stack_socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v6()?;
    SockRef::from(&socket).set_only_v6(false)?;
    Ok(socket)
}

fn lacks_ipv6(error: &io::Error) -> bool {
    error.raw_os_error() == Some(nix::libc::EAFNOSUPPORT)
}

/// The connections that come to `listener`, and where from.
pub fn arrivals(listener: TcpListener) -> impl Stream<Item = (TcpStream, IpAddr)> {
    stream::unfold(listener, |listener| async {
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let _ = coppice_protocol::tcp::tune(&socket);
                    return Some(((socket, from.ip().to_canonical()), listener));
                }
                Err(error) => tracing::warn!(%error, "could not accept a connection"),
            }
            sleep(ACCEPT_PAUSE).await;
        }
    })
}

/// A socket is watched by the runtime on which it was made, whichever runs the task that reads it.
pub fn move_socket(socket: &mut TcpStream, runtime: &Handle) -> io::Result<()> {
    let _inside = runtime.enter();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}
