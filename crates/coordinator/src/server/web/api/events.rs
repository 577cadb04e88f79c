//! A stream of pages as server-sent events, one for each item.
//!
//! An event's id is the item's cursor, which means the same on every coordinator. So a reader that
//! sends back the last id that it saw, as browsers do by themselves, misses and repeats nothing.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use coppice_protocol::json::Spelt;
use coppice_protocol::{ApiError, Malformed};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost_reflect::{DynamicMessage, MethodDescriptor, Value};

use super::call::Call;
use crate::server::web::Failure;

const EVENT_STREAM: &str = "text/event-stream";
/// A comment, which shows that the coordinator is well and has no news.
const PULSE: &str = ":\n\n";

/// Where a method's messages keep their cursors, by the names of the fields.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    /// The list in each page.
    pub(super) items: &'static str,
    /// Each item's number.
    pub(super) id: &'static str,
    /// The number of the first item wanted, in the request.
    pub(super) from: &'static str,
}

pub(super) async fn follow(
    method: &MethodDescriptor,
    cursor: Cursor,
    mut call: Call,
) -> Result<Response, ApiError> {
    if let Some(last) = call.headers.get("last-event-id").filter(|last| !last.is_empty()) {
        let next = last.to_str().ok().and_then(|last| last.parse::<u64>().ok()?.checked_add(1));
        let next = next.ok_or_else(|| Malformed::new("Last-Event-ID is not an event's id"))?;
        call.fields.push((cursor.from.into(), next.to_string()));
    }
    relay(method, call, move |page| cursor.events(page)).await
}

/// One event, with no id, for a whole message.
pub(super) fn whole(message: &DynamicMessage) -> String {
    format!("data: {}\n\n", Spelt(message))
}

pub(super) async fn relay(
    method: &MethodDescriptor,
    call: Call,
    events: impl Fn(&DynamicMessage) -> String + Send + 'static,
) -> Result<Response, ApiError> {
    let is_event_source = call.headers.get(ACCEPT).is_some_and(|kind| kind == EVENT_STREAM);
    match call.open(method).await {
        Ok(pages) => Ok(respond(pages.map_ok(move |page| events(&page)).err_into())),
        // A browser gives up for good on any status but 200, yet comes back after a stream's end.
        Err(error) if error.retryable && is_event_source => Ok(respond(stream::iter([Err(error)]))),
        Err(error) => Err(error),
    }
}

fn respond(events: impl Stream<Item = Result<String, ApiError>> + Send + 'static) -> Response {
    let last_words = |error| format!("event: failure\ndata: {}\n\n", Failure(error).to_json());
    let text = events.map(move |events| Ok::<_, Infallible>(events.unwrap_or_else(last_words)));
    ([(CONTENT_TYPE, EVENT_STREAM)], Body::from_stream(text)).into_response()
}

impl Cursor {
    fn events(self, page: &DynamicMessage) -> String {
        let items = page.get_field_by_name(self.items);
        let items = items.as_deref().and_then(Value::as_list).expect("a page has a list");
        let event = |item: &DynamicMessage| {
            let id = item.get_field_by_name(self.id).and_then(|id| id.as_u64());
            format!("id: {}\ndata: {}\n\n", id.expect("an item has a number"), Spelt(item))
        };
        match items {
            [] => PULSE.into(),
            _ => items.iter().filter_map(Value::as_message).map(event).collect(),
        }
    }
}
