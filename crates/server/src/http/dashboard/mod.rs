//! The dashboard: a few static files, which use the same API as any client.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
/// Strangers choose validators' names. Should one ever be taken for markup, it can run nothing and load nothing.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/dashboard/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/dashboard/main.js", SCRIPT, include_str!("main.js")),
    ("/dashboard/api.js", SCRIPT, include_str!("api.js")),
    ("/dashboard/history.js", SCRIPT, include_str!("history.js")),
    ("/dashboard/slots.js", SCRIPT, include_str!("slots.js")),
    ("/dashboard/status.js", SCRIPT, include_str!("status.js")),
    ("/dashboard/intents.js", SCRIPT, include_str!("intents.js")),
    ("/dashboard/lookup.js", SCRIPT, include_str!("lookup.js")),
    ("/dashboard/members.js", SCRIPT, include_str!("members.js")),
    ("/dashboard/page.js", SCRIPT, include_str!("page.js")),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, text)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        router.route(path, get((headers, text)))
    })
}
