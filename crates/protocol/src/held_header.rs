//! The gRPC header by which a client tells a wait on its own line from a wait inside the network.
//!
//! It is advice. A false one can only make the client keep more or fewer bytes on their way, within its bounds.

use std::time::Duration;

use tonic::metadata::MetadataMap;

/// In a worker's answer to `UploadBlob`, the milliseconds from the upload's last byte to that answer.
const NAME: &str = "coppice-held";

/// Says in an answer's `headers` for how long its upload was `held`.
pub fn write(headers: &mut MetadataMap, held: Duration) {
    headers.insert(NAME, (held.as_millis() as u64).into());
}

/// What an answer's `headers` say, if anything.
pub fn read(headers: &MetadataMap) -> Option<Duration> {
    headers.get(NAME)?.to_str().ok()?.parse().ok().map(Duration::from_millis)
}
