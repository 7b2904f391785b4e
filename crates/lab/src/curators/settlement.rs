//! `PUT /v1/deposits/{number}/digest/{digest}`: which of two files has a disputed number.

use std::sync::Arc;

use api::{Problem, SettledDeposit};
use axum::Json;
use axum::extract::{Path, State};
use axum::http::HeaderMap;

use super::context::CuratorApi;
use crate::machine::Request;

pub async fn settle(
    State(api): State<Arc<CuratorApi>>,
    Path((number, digits)): Path<(String, String)>,
    headers: HeaderMap,
) -> Result<Json<SettledDeposit>, Problem> {
    api.authorize(&headers)?;
    let wrong = || Problem::bad_request("give a deposit's number, and all 64 digits of a digest");
    let number = number.parse().map_err(|_| wrong())?;
    let keep = blake3::Hash::from_hex(digits).map_err(|_| wrong())?.into();
    let settling = api.driver.request(Request::Settle { number, keep });
    api.driver.storage().unless_hung(0, settling).await??;
    Ok(Json(SettledDeposit { lab: api.lab.clone(), deposit: number, digest: library::hex(&keep) }))
}
