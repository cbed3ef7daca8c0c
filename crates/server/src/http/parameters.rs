//! Refuses query parameters that a route does not know.
//!
//! Whoever asks for `/v1/accounts/X?height=2` must not take the answer for that height's. What a route knows is read
//! from the API's description, so a new route cannot forget to refuse.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tidewater_api::{Code, Problem};
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use super::failure::Reply;

/// Pairs of a route and the name of one of its query parameters.
pub(super) struct Known(HashSet<(String, String)>);

impl Known {
    pub(super) fn new(description: &OpenApi) -> Self {
        let pairs = description.paths.paths.iter().flat_map(|(route, item)| {
            let parameters = item.get.iter().chain(&item.post).flat_map(|it| &it.parameters).flatten();
            parameters.filter_map(|parameter| match parameter {
                RefOr::T(it) if it.parameter_in == ParameterIn::Query => {
                    Some((route.clone(), it.name.clone()))
                }
                _ => None,
            })
        });
        Self(pairs.collect())
    }
}

pub(super) async fn refuse_unknown(
    State(known): State<Arc<Known>>,
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Reply<Response> {
    let mut pairs = given.into_iter().map(|(name, _)| (route.as_str().to_owned(), name));
    match pairs.find(|pair| !known.0.contains(pair)) {
        Some((route, name)) => {
            let detail = format!("{route} has no query parameter `{name}`; see /openapi.json");
            Err(Problem::new(Code::Malformed, detail).into())
        }
        None => Ok(next.run(request).await),
    }
}
