//! The batch in a request: its transactions alone, or a form with a plan and witnesses too.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE, TRANSFER_ENCODING};
use bytes::Bytes;
use coppice_client::{Client, Operator};
use coppice_proof::{MAX_WITNESS_BYTES, Transactions, Tree};
use futures::TryStreamExt;
use multer::{Constraints, Multipart, SizeLimit};
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::answer::malformed;
use crate::failure::{Exit, Failure, Outcome};
use crate::options::{
    FILE_BYTES_PER_BATCH_BYTE, Format, PlanFile, SMALL_FILE_BYTES, batch_size_limit,
};

/// A form is held in memory. This also bounds all the requests in hand, which have it in so many shares.
const MOST_FORM_BYTES: u64 = 4 << 30;
pub(super) const SHARES: u32 = Operator::BATCHES_AT_ONCE as u32;
const MOST_PLAN_BYTES: u64 = 1 << 20;
/// The transactions, the plan, and a witness for each leaf.
const MOST_PARTS: usize = 2 + Tree::MAX.leaves() as usize;
/// So that a caller that has stalled does not hold up the next.
const READ_TIMEOUT: Duration = Duration::from_mins(1);

pub(super) struct Contents {
    pub(super) transactions: Transactions,
    pub(super) plan: Option<PlanFile>,
}

/// How many of the [`SHARES`] a request takes. One that states no length may need them all.
pub(super) fn shares(request: &Request) -> u32 {
    let bytes = request.body().size_hint().upper().unwrap_or(u64::MAX).clamp(1, MOST_FORM_BYTES);
    bytes.div_ceil(MOST_FORM_BYTES / u64::from(SHARES)) as u32
}

/// A request whose stated length is over its limit is refused unread.
pub(super) async fn read(request: Request, format: Format, client: &Client) -> Outcome<Contents> {
    check_unencoded(request.headers())?;
    let stated = request.headers().get(CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or("");
    let media_type = stated.split_once(';').map_or(stated, |(kind, _)| kind).trim();
    let boundary = match multer::parse_boundary(stated) {
        Ok(boundary) => Some(boundary),
        _ if media_type.eq_ignore_ascii_case("application/octet-stream") => None,
        _ => {
            let advice = "give the Content-Type application/octet-stream, or for a batch with a \
                          plan multipart/form-data";
            return Err(Failure::bad_input("bad_content_type", advice));
        }
    };
    let body = request.into_body();
    let limit = match body.size_hint().upper() {
        Some(..=SMALL_FILE_BYTES) => u32::MAX.into(),
        size => batch_size_limit(client, true, size.unwrap_or(u64::MAX)).await?,
    };
    let most_file_bytes = limit * FILE_BYTES_PER_BATCH_BYTE;
    let parts = async {
        match boundary {
            None => Ok((whole(body, most_file_bytes).await?, None)),
            Some(boundary) => form(body, boundary, most_file_bytes).await,
        }
    };
    let stalled = |_| malformed(format!("the body did not come within {READ_TIMEOUT:?}"));
    let (file, plan) = timeout(READ_TIMEOUT, parts).await.map_err(stalled)??;
    let transactions = block_in_place(|| format.parse(&file))?;
    let size = transactions.bytes().len() as u64;
    if size > limit {
        check_size("the batch", size, batch_size_limit(client, true, size).await?)?;
    }
    Ok(Contents { transactions, plan })
}

/// Any bytes can be transactions, so compressed ones would be proved and paid for as they are.
fn check_unencoded(headers: &HeaderMap) -> Outcome {
    let mut transfers = headers.get_all(TRANSFER_ENCODING).iter();
    if headers.contains_key(CONTENT_ENCODING)
        || transfers.any(|it| !it.as_bytes().eq_ignore_ascii_case(b"chunked"))
    {
        let advice = "send the batch uncompressed, with no Content-Encoding";
        return Err(Failure::bad_input("bad_content_type", advice));
    }
    Ok(())
}

fn check_size(what: &str, size: u64, limit: u64) -> Outcome {
    let message = || format!("{what} is over its limit of {limit} bytes; split it");
    if size > limit { Err(Failure::new(Exit::Refused, "too_large", message())) } else { Ok(()) }
}

async fn whole(body: Body, limit: u64) -> Outcome<Bytes> {
    let stated = body.size_hint().lower();
    check_size("the request", stated, limit)?;
    let (mut all, mut chunks) = (Vec::with_capacity(stated as usize), body.into_data_stream());
    while let Some(chunk) = chunks.try_next().await.map_err(malformed)? {
        check_size("the request", (all.len() + chunk.len()) as u64, limit)?;
        all.extend_from_slice(&chunk);
    }
    Ok(all.into())
}

/// The parts `transactions` and `plan`. Every other is a witness, under the name that the plan gives it.
async fn form(body: Body, boundary: String, limit: u64) -> Outcome<(Bytes, Option<PlanFile>)> {
    check_size("the request", body.size_hint().lower(), MOST_FORM_BYTES)?;
    let limits = SizeLimit::new()
        .whole_stream(MOST_FORM_BYTES)
        .per_field(MAX_WITNESS_BYTES.into())
        .for_field("transactions", limit)
        .for_field("plan", MOST_PLAN_BYTES);
    let limits = Constraints::new().size_limit(limits);
    let mut form = Multipart::with_constraints(body.into_data_stream(), boundary, limits);
    let mut parts = BTreeMap::new();
    while let Some(part) = form.next_field().await.map_err(bad_form)? {
        check_unencoded(part.headers())?;
        let name = part.name().unwrap_or_default().to_owned();
        let is_repeat = parts.insert(name, part.bytes().await.map_err(bad_form)?).is_some();
        if is_repeat || parts.len() > MOST_PARTS {
            return Err(malformed(format!(
                "a form has up to {MOST_PARTS} parts, of different names"
            )));
        }
    }
    let (Some(file), Some(plan)) = (parts.remove("transactions"), parts.remove("plan")) else {
        return Err(malformed("a form needs the parts `transactions` and `plan`"));
    };
    Ok((file, Some(PlanFile::with_witnesses(&plan, parts)?)))
}

fn bad_form(error: multer::Error) -> Failure {
    match error {
        multer::Error::FieldSizeExceeded { .. } | multer::Error::StreamSizeExceeded { .. } => {
            Failure::new(Exit::Refused, "too_large", error)
        }
        _ => malformed(error),
    }
}
