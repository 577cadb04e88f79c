//! The gRPC reads again, as JSON under `/v1`.
//!
//! There is no second schema and no second implementation. A URL is made into the method's request,
//! the connection's own gRPC service answers it, and [`json`] spells out whatever comes back. So a
//! new read needs only a line in [`READS`].

mod call;
mod events;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::ACCESS_CONTROL_EXPOSE_HEADERS;
use axum::http::header::{ACCESS_CONTROL_ALLOW_HEADERS, X_CONTENT_TYPE_OPTIONS};
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, CONTENT_DISPOSITION};
use axum::middleware::{Next, from_fn, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use coppice_protocol::proto::FinalProof;
use coppice_protocol::{era_header, json};
use prost_reflect::MethodDescriptor;

use self::Form::{Events, Messages, Object, ProofFile};
use self::call::Call;
use self::events::Cursor;
use super::failure::{Failure, json_line};
use crate::server::service::Service;

/// The path, the method and the form of each read. A name in braces is a field of the method's
/// request, and any other field may be given in the query string.
#[rustfmt::skip]
const READS: &[(&str, &str, Form)] = &[
    ("/v1/network", "GetNetwork", Object),
    ("/v1/node", "GetNodeStatus", Object),
    ("/v1/cluster", "GetCluster", Object),
    ("/v1/market", "GetMarket", Object),
    ("/v1/membership", "GetMembership", Object),
    ("/v1/rules", "GetRules", Object),
    ("/v1/accounts/{address}", "GetAccount", Object),
    ("/v1/bridge", "GetBridge", Object),
    ("/v1/bridge/holdings/{address}", "GetHolding", Object),
    ("/v1/bridge/sheet", "GetPendingSheet", Object),
    ("/v1/bridge/sheet/parts/{link}", "GetSheetPart", Object),
    ("/v1/provers", "ListProvers", Object),
    ("/v1/provers/{address}", "GetProver", Object),
    ("/v1/provers/{address}/report", "GetProverReport", Object),
    ("/v1/provers/{address}/machines/{machine}", "GetMachine", Object),
    ("/v1/provers/{address}/machines/{machine}/report", "GetMachineReport", Object),
    ("/v1/ledger", "GetLedger", Object),
    ("/v1/ledger/recent", "ListEntries", Object),
    ("/v1/ledger/events", "FollowLedger", Events(Cursor { items: "entries", id: "serial", from: "from" })),
    ("/v1/rollups", "ListRollups", Object),
    ("/v1/rollups/{name}", "GetRollup", Object),
    ("/v1/rollups/{rollup}/events", "WatchRollup", Events(Cursor { items: "events", id: "cursor", from: "cursor" })),
    ("/v1/rollups/{rollup}/quote", "GetQuote", Object),
    ("/v1/rollups/{rollup}/programs/{digest}", "GetProgram", Object),
    ("/v1/at-risk", "ListBatchesAtRisk", Object),
    ("/v1/batches/{rollup}", "ListBatches", Object),
    ("/v1/batches/{rollup}/{sequence}", "GetBatch", Object),
    ("/v1/batches/{rollup}/{sequence}/profile", "GetBatchProfile", Object),
    ("/v1/batches/{rollup}/{sequence}/times", "GetBatchTimes", Object),
    ("/v1/batches/{rollup}/{sequence}/tree", "WatchTree", Messages),
    ("/v1/batches/{rollup}/{sequence}/finality", "WatchFinality", Messages),
    ("/v1/batches/{rollup}/{sequence}/proof", "GetFinalProof", ProofFile),
    ("/v1/jobs/{rollup}/{sequence}/{level}/{index}", "ListAttempts", Object),
    ("/v1/jobs/{rollup}/{sequence}/{level}/{index}/inputs", "GetInputs", Object),
    ("/v1/slashes", "ListSlashes", Object),
    ("/v1/slashes/{rollup}/{sequence}/{level}/{index}/{attempt}", "GetSlash", Object),
];

/// How a method's answer is given.
#[derive(Clone, Copy)]
enum Form {
    Object,
    Events(Cursor),
    /// An event for each message of a stream that has no cursor.
    Messages,
    ProofFile,
}

pub(super) fn routes() -> Router {
    let index: BTreeMap<_, _> = READS.iter().map(|(path, method, _)| (*path, *method)).collect();
    let mut routes = Router::new().route("/v1", get(Json(index)).options(preflight));
    for &(path, name, form) in READS {
        let method = json::method(name).expect("every read is a method of the schema");
        routes = routes.route(path, get(move |call| answer(method, form, call)).options(preflight));
    }
    routes.route_layer(from_fn(name_era)).route_layer(map_response(label))
}

async fn answer(method: MethodDescriptor, form: Form, call: Call) -> Result<Response, Failure> {
    Ok(match form {
        Object => json_line(call.spell(&method).await?),
        Events(cursor) => events::follow(&method, cursor, call).await?,
        Messages => events::relay(&method, call, events::whole).await?,
        ProofFile => {
            let disposition = format!("attachment; filename=\"{}.proof\"", call.file_name());
            let proof = call.ask(&method).await?.transcode_to::<FinalProof>();
            let proof = proof.expect("the method gives a final proof").bytes;
            ([(CONTENT_DISPOSITION, disposition)], proof).into_response()
        }
    })
}

async fn name_era(service: Extension<Arc<Service>>, request: Request, next: Next) -> Response {
    service.name_era(next.run(request).await)
}

/// A browser asks before it lets another site's page send a header such as `Last-Event-ID`.
async fn preflight() -> impl IntoResponse {
    (StatusCode::NO_CONTENT, [(ACCESS_CONTROL_ALLOW_HEADERS, "*")])
}

/// Everything here is public, so any page may read it. A cache would make a read stale.
async fn label(response: Response) -> impl IntoResponse {
    let labels = [
        (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (ACCESS_CONTROL_EXPOSE_HEADERS, era_header::NAME),
        (CACHE_CONTROL, "no-store"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (labels, response)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_method_that_only_reads_has_a_path_and_the_documents_give_it() {
        let writes = [
            "Send",
            "SubmitBatch",
            "UploadBlob",
            "Work",
            "WatchInputs",
            "Warm",
            "Deliver",
            "ShowPromotion",
        ];
        for method in json::service().methods() {
            let has_path = READS.iter().any(|(_, name, _)| *name == method.name());
            assert_ne!(has_path, writes.contains(&method.name()), "{}", method.name());
        }
        let documents = include_str!("../../../../../../docs/api/http.md");
        for (path, ..) in READS {
            assert!(documents.contains(&format!("`{path}`")), "docs/api/http.md lacks {path}");
        }
    }
}
