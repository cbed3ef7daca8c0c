//! A browser's `EventSource` closes for good at any status but 200, and asks again when a stream ends.

use axum::http::header::{ACCEPT, CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::Response;
use tidewater_api::EVENT_STREAM;

pub(super) fn is_asking(request: &HeaderMap) -> bool {
    request.get(ACCEPT).and_then(|it| it.to_str().ok()).is_some_and(|types| types.contains(EVENT_STREAM))
}

/// Whether the route at `path` can send events.
pub(super) fn is_served_at(path: &str) -> bool {
    path.starts_with("/v1/watchlists/") && path.ends_with("/stream")
}

/// Turns a refusal that will pass into a stream with no events.
pub(super) fn keep_trying(response: Response) -> Response {
    if !response.headers().contains_key(RETRY_AFTER) {
        return response;
    }
    let (mut head, _) = response.into_parts();
    let status = std::mem::replace(&mut head.status, StatusCode::OK);
    head.headers.remove(CONTENT_LENGTH);
    head.headers.insert(CONTENT_TYPE, HeaderValue::from_static(EVENT_STREAM));
    // A blank line would end an event that has no id, and by the standard that clears the reader's `Last-Event-ID`.
    Response::from_parts(head, format!(": {status}\n").into())
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn a_passing_refusal_has_no_blank_line_that_would_clear_the_readers_place() {
        let answer = keep_trying((StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, "1")]).into_response());
        assert_eq!(to_bytes(answer.into_body(), usize::MAX).await.unwrap(), ": 503 Service Unavailable\n");
    }
}
