//! Recognising the SDK of release 0.1, which does not say what it is.
//!
//! Its calls are, byte for byte, those of a later SDK that has yet to confirm an era. But it opens
//! HTTP/2 with windows that no later SDK has. A proxy that ends HTTP/2 hides that sign.

use std::sync::Arc;

use tokio::io::AsyncRead;
use tokio_util::io::InspectReader;

use super::HTTP2_PREFACE;
use crate::Visitor;

/// Its first frame: no push, 4 MiB for each stream, and 16 KiB for a frame and for headers.
const SETTINGS: &[u8] = b"\0\0\x18\x04\0\0\0\0\0\
    \0\x02\0\0\0\0\0\x04\0\x40\0\0\0\x05\0\0\x40\0\0\x06\0\0\x40\0";
/// The frame that widens the connection's window to 16 MiB.
const WINDOW_UPDATE: &[u8] = b"\0\0\x04\x08\0\0\0\0\0\0\xff\0\x01";
/// The acknowledgement of the server's settings, which may come between those two.
const ACKNOWLEDGEMENT: &[u8] = b"\0\0\0\x04\x01\0\0\0\0";

/// Passes `stream` on, and marks the `visitor` before its first call if it opens as that SDK does.
pub(super) fn watch<Stream: AsyncRead>(
    stream: Stream,
    visitor: Arc<Visitor>,
) -> InspectReader<Stream, impl FnMut(&[u8])> {
    let mut opening = Opening::new();
    InspectReader::new(stream, move |bytes: &[u8]| {
        if opening.is_completed_by(bytes) {
            visitor.first_sdk.get_or_init(Default::default);
        }
    })
}

/// The bytes that have yet to come, for each order of frames that the connection has matched so far.
struct Opening(Vec<Vec<u8>>);

impl Opening {
    fn new() -> Self {
        let with = |between| [HTTP2_PREFACE, SETTINGS, between, WINDOW_UPDATE].concat();
        Self(vec![with(&[]), with(ACKNOWLEDGEMENT)])
    }

    fn is_completed_by(&mut self, bytes: &[u8]) -> bool {
        let is_complete = self.0.iter().any(|rest| bytes.starts_with(rest));
        let rests = self.0.iter().filter_map(|rest| rest.strip_prefix(bytes));
        self.0 = rests.filter(|_| !is_complete).map(Vec::from).collect();
        is_complete
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_sdk_s_opening_is_recognised_however_it_is_cut() {
        let wider = b"\0\0\x04\x08\0\0\0\0\0\x01\xff\0\x01";
        for (frames, is_first) in [
            ([SETTINGS, WINDOW_UPDATE, ACKNOWLEDGEMENT], true),
            ([SETTINGS, ACKNOWLEDGEMENT, WINDOW_UPDATE], true),
            ([SETTINGS, wider, WINDOW_UPDATE], false),
        ] {
            let bytes = [HTTP2_PREFACE, &frames.concat()].concat();
            for size in 1..=bytes.len() {
                let mut opening = Opening::new();
                assert_eq!(bytes.chunks(size).any(|it| opening.is_completed_by(it)), is_first);
            }
        }
    }
}
