//! A whole network on this machine, to try Coppice against.

/// The first of a dev network's ports, unless it is told otherwise.
pub const DEFAULT_PORT: u16 = 7400;

/// Where a dev network that was started without flags serves its clients.
pub fn default_urls() -> Vec<String> {
    (DEFAULT_PORT..).take(5).map(|port| format!("http://127.0.0.1:{port}")).collect()
}
