//! The explorer: the files of `explorer/`, built into the program.
//!
//! They are static, and read the same JSON as any other client. So they can be served whatever state
//! the node is in, and nothing that a user chose ever passes through here.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, ETAG, IF_NONE_MATCH, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use include_dir::{Dir, File, include_dir};
use xxhash_rust::xxh3::xxh3_64;

static FILES: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../explorer");

/// Nothing inline and nothing from elsewhere. With no trusted types, no script can parse markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

pub(super) fn routes() -> Router {
    let (mut routes, mut folders) = (Router::new(), vec![&FILES]);
    while let Some(folder) = folders.pop() {
        folders.extend(folder.dirs());
        for file in folder.files() {
            let (path, kind) = match file.path().extension().and_then(|it| it.to_str()) {
                Some("html") => ("/".into(), "text/html; charset=utf-8"),
                Some("js") => (path_of(file), "text/javascript; charset=utf-8"),
                Some("css") => (path_of(file), "text/css; charset=utf-8"),
                Some("svg") => (path_of(file), "image/svg+xml"),
                _ => continue,
            };
            routes = routes.route(&path, get(async move |headers| serve(file, kind, &headers)));
        }
    }
    routes
}

fn path_of(file: &File<'_>) -> String {
    format!("/explorer/{}", file.path().display())
}

/// A browser asks each time whether its copy is still good, so an upgrade shows at the next load.
fn serve(file: &'static File<'_>, kind: &str, request: &HeaderMap) -> Response {
    let tag = format!("\"{:016x}\"", xxh3_64(file.contents()));
    let labels = [
        (CONTENT_TYPE, kind),
        (ETAG, &tag),
        (CACHE_CONTROL, "no-cache"),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
    ];
    if request.get(IF_NONE_MATCH).is_some_and(|known| known == &tag) {
        return (StatusCode::NOT_MODIFIED, labels).into_response();
    }
    (labels, file.contents()).into_response()
}
