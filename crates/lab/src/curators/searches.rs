//! `GET /v1/searches` and `GET /v1/searches/names`: who has searched the lab.

use std::sync::Arc;

use api::{Problem, SearchLog, SeenNames};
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
    let curator = api.authorize(&headers)?;
    let days = parameters(query)?.days.unwrap_or(7);
    // It can come to a million rows, so even its JSON is kept off the async thread.
    let _turn = api.parsers.take(&curator, false).await;
    let (lab, searches, access) = (api.lab.clone(), api.searches.clone(), api.access.clone());
    let answer = move |_: &_| {
        let mut searchers = searches.read(days).map_err(unreadable)?;
        access.fill_in_todays_use(&mut searchers);
        let daily_budget = access.with(|access| access.budgets.limit);
        Ok(Json(SearchLog { lab, daily_budget, searchers }).into_response())
    };
    api.driver.storage().blocking(answer).await
}

pub async fn names(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<SeenNames>, Problem> {
    api.authorize(&headers)?;
    let searches = api.searches.clone();
    api.driver.storage().blocking(move |_| searches.names().map(Json).map_err(unreadable)).await
}

fn unreadable(error: std::io::Error) -> Problem {
    Problem::unavailable(format!("the node cannot read its log of searches: {error}"))
}
