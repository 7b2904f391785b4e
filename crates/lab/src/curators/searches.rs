//! `GET /v1/searches`: who has searched the lab.

use std::sync::Arc;

use api::{Problem, SearchLog};
use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;

use super::context::{CuratorApi, parameters};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    days: Option<u32>,
}

pub async fn list(
    State(api): State<Arc<CuratorApi>>,
    query: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    api.authorize(&headers)?;
    let days = parameters(query)?.days.unwrap_or(7);
    // It can come to a million rows, so even its JSON is kept off the async thread.
    let _turn = api.parsers.acquire().await;
    let (lab, searches, access) = (api.lab.clone(), api.searches.clone(), api.access.clone());
    let answer = move |_: &_| {
        let mut searchers = searches.read(days).map_err(|error| {
            Problem::unavailable(format!("the node cannot read its log of searches: {error}"))
        })?;
        access.fill_in_todays_use(&mut searchers);
        let daily_budget = access.with(|access| access.budgets.limit);
        Ok(Json(SearchLog { lab, daily_budget, searchers }).into_response())
    };
    api.driver.storage().blocking(answer).await
}
