//! The port on which a command serves its probes and metrics.

use std::io::ErrorKind;
use std::net::SocketAddr;

use tokio::net::TcpListener;

use crate::failure::{Exit, Failure, Outcome};

/// Listens at `address`. If its port is taken, so many `spare_ports` after it are tried in turn.
pub(crate) async fn listen(mut address: SocketAddr, spare_ports: u16) -> Outcome<TcpListener> {
    let last_port = address.port().saturating_add(spare_ports);
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => {
                tracing::info!(address = %listener.local_addr().unwrap_or(address), "serving metrics");
                return Ok(listener);
            }
            Err(error) if error.kind() == ErrorKind::AddrInUse && address.port() < last_port => {
                address.set_port(address.port() + 1);
            }
            Err(error) => {
                let advice =
                    format!("cannot serve metrics on {address}: {error}; choose another port");
                return Err(Failure::new(Exit::Failed, "cannot_listen", advice));
            }
        }
    }
}
