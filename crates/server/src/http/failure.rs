//! Gives every error the one shape of RFC 9457.

use axum::Json;
use axum::body::to_bytes;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::response::{IntoResponse, Response};
use tidewater_api::{Code, PROBLEM_JSON, Problem};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};

use crate::backend::{self, explain};

const MAX_REASON_BYTES: usize = 1024;

pub(super) type Reply<T> = Result<T, Failure>;

pub(super) struct Failure(Problem);

impl<P: Into<Problem>> From<P> for Failure {
    /// Whatever will pass says when to try again.
    fn from(problem: P) -> Self {
        let problem = problem.into();
        match problem.code.is_transient() && problem.retry_after_ms.is_none() {
            true => Self(problem.retry_after(backend::RETRY_AFTER)),
            false => Self(problem),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let retry_after = self.0.retry_after_ms.map(|ms| [(RETRY_AFTER, ms.div_ceil(1000))]);
        (status, [(CONTENT_TYPE, PROBLEM_JSON)], retry_after, Json(self.0)).into_response()
    }
}

/// Rewrites the router's and the extractors' own errors, which are plain text or empty.
pub(super) async fn make_uniform(response: Response) -> Response {
    let is_problem = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == PROBLEM_JSON);
    let code = match response.status().as_u16() {
        _ if is_problem => return response,
        ..400 => return response,
        404 => Code::NotFound,
        405 => Code::MethodNotAllowed,
        413 => Code::TooLarge,
        400..500 => Code::Malformed,
        _ => Code::Other,
    };
    let problem = match to_bytes(response.into_body(), MAX_REASON_BYTES).await {
        Ok(reason) if !reason.is_empty() => explain(code, String::from_utf8_lossy(&reason)),
        _ => code.into(),
    };
    Failure(problem).into_response()
}

/// Says of every operation that any other answer is a [`Problem`].
pub(super) fn describe(description: &mut OpenApi) {
    let problem = ResponseBuilder::new()
        .description("A problem. Programs should act on its `code`.")
        .content(PROBLEM_JSON, Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for path in description.paths.paths.values_mut() {
        for operation in path.get.iter_mut().chain(&mut path.post) {
            operation.responses.responses.insert("default".into(), problem.clone().into());
        }
    }
}
