//! What a lab's curators see: deposits, their list, who searched, and the node's health.

use std::sync::Arc;

use api::{Departure, DepositList, DepositReceipt, DepositRecord, Problem, SearchLog, Withdrawal};
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get};
use axum::{Json, Router};
use directory::{MAX_DEPOSIT_NAME, RecordedDeposit};
use serde::Deserialize;

use super::commit::Saved;
use super::error::DepositError;
use super::parse::DepositRequest;
use super::upload;
use crate::access::endpoint;
use crate::store::DepositStore;

pub fn router(store: Arc<DepositStore>) -> Router {
    Router::new()
        .route("/v1/deposits", get(list_deposits).post(deposit))
        .route("/v1/deposits/{number}", delete(withdraw))
        .route("/v1/membership", delete(leave))
        .route("/v1/searches", get(list_searches))
        .route("/v1/policy", get(endpoint::show).patch(endpoint::change))
        .with_state(store.clone())
        .merge(net::http::status_router(store.endpoint.clone(), store))
        .method_not_allowed_fallback(async || {
            Problem::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "this path takes another method; see `spectramesh openapi`",
            )
        })
        .fallback(async || {
            Problem::not_found(
                "a lab serves /v1/deposits, /v1/searches, /v1/policy, /healthz and /metrics",
            )
        })
}

/// Names each curator by the hash of their token.
pub fn curator_of(store: Arc<DepositStore>) -> impl Fn(&HeaderMap) -> Option<Arc<str>> {
    move |headers| {
        let hash = blake3::Hash::from(directory::token_hash(net::http::bearer_token(headers)?));
        store.curators.contains(&hash).then(|| hash.to_hex().as_str().into())
    }
}

pub(crate) fn authorize(store: &DepositStore, headers: &HeaderMap) -> Result<(), Problem> {
    let token = net::http::bearer_token(headers).ok_or_else(|| {
        Problem::unauthorized("send a curator's token: Authorization: Bearer TOKEN")
    })?;
    // Comparing hashes of the token takes a time that tells nothing about the token.
    if store.curators.contains(&directory::token_hash(token).into()) {
        return Ok(());
    }
    let detail = format!("this is not a curator's token for {}; ask its operator", store.lab);
    Err(Problem::unauthorized(detail))
}

fn parameters<T>(query: Result<Query<T>, QueryRejection>) -> Result<T, Problem> {
    query.map(|query| query.0).map_err(|rejection| Problem::bad_request(rejection.body_text()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DepositParameters {
    name: Option<String>,
    #[serde(default)]
    skip_invalid: bool,
}

async fn deposit(
    State(store): State<Arc<DepositStore>>,
    query: Result<Query<DepositParameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<DepositReceipt>), Problem> {
    upload::check_length(body.size_hint().lower())?;
    authorize(&store, &headers)?;
    let Saved { receipt, is_new } =
        save(store, parameters(query)?, &mut body.into_data_stream()).await?;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(receipt)))
}

async fn save(
    store: Arc<DepositStore>,
    DepositParameters { name, skip_invalid }: DepositParameters,
    body: &mut BodyDataStream,
) -> Result<Saved, Problem> {
    let name = name.unwrap_or_else(|| "unnamed".to_owned());
    if name.is_empty() || name.len() > MAX_DEPOSIT_NAME || name.contains(char::is_control) {
        let detail = format!("a name has 1 to {MAX_DEPOSIT_NAME} bytes and no control character");
        return Err(Problem::bad_request(detail));
    }
    let place = store
        .permits
        .uploads
        .clone()
        .try_acquire_owned()
        .map_err(|_| Problem::unavailable("the lab is busy with other deposits; try again"))?;
    store.admit().await?;
    let upload = upload::receive(&store, body).await?;
    let saving = to_the_end(async move {
        let saved = store.deposit(DepositRequest { name, skip_invalid, upload }).await;
        drop(place);
        saved.inspect_err(|refusal| {
            tracing::warn!(reason = refusal.for_the_log(), "refused a deposit")
        })
    });
    saving.await
}

async fn withdraw(
    State(store): State<Arc<DepositStore>>,
    Path(number): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Withdrawal>, Problem> {
    authorize(&store, &headers)?;
    let wrong = |_| Problem::bad_request("name the deposit by its number, as in /v1/deposits/3");
    let (deposit, lab) = (number.parse().map_err(wrong)?, store.lab.clone());
    to_the_end(store.withdraw(deposit)).await?;
    Ok(Json(Withdrawal { lab, deposit }))
}

async fn leave(
    State(store): State<Arc<DepositStore>>,
    headers: HeaderMap,
) -> Result<Json<Departure>, Problem> {
    authorize(&store, &headers)?;
    let lab = store.lab.clone();
    to_the_end(store.leave()).await?;
    Ok(Json(Departure { lab }))
}

/// In a task of its own, so that a client which hangs up cannot stop it between two steps.
async fn to_the_end<T: Send + 'static>(
    steps: impl Future<Output = Result<T, DepositError>> + Send + 'static,
) -> Result<T, Problem> {
    let stopping = |_| Problem::unavailable("the lab is stopping; try again");
    Ok(tokio::spawn(steps).await.map_err(stopping)??)
}

async fn list_deposits(
    State(store): State<Arc<DepositStore>>,
    headers: HeaderMap,
) -> Result<Json<DepositList>, Problem> {
    authorize(&store, &headers)?;
    // So that the next list shows a retirement, even at a lab that nobody searches.
    store.request_sync();
    store.refuse_if_left()?;
    let state = store.state();
    let ledger = &state.ledger;
    if !ledger.is_reconciled() {
        return Err(DepositError::NotReconciled.into());
    }
    // Whoever restores what one list names must have restored everything.
    let is_decided = |record: &RecordedDeposit| {
        store.library.holds(&record.digest) || ledger.lost().contains(&record.number)
    };
    if !ledger.unsearchable().iter().all(is_decided) {
        let looking = || "the node is looking for deposits that it lacks; try again".to_owned();
        return Err(Problem::unavailable(state.catch_up_problem().unwrap_or_else(looking)));
    }
    let describe = |record @ RecordedDeposit { number, digest, spectra, .. }: &RecordedDeposit| {
        let withdrawn = ledger.is_withdrawn(digest);
        let name = store.names.open(record).or_else(|| store.library.name_of(digest));
        let is_lost = ledger.lost().contains(number);
        DepositRecord {
            deposit: *number,
            name: name.filter(|_| !withdrawn).unwrap_or_default(),
            spectra: *spectra,
            digest: library::hex(digest),
            retired: ledger.is_retired(*number),
            withdrawn,
            restore: is_lost.then(|| store.library.damage_of(digest).to_string()),
        }
    };
    let deposits = ledger.records_after(0).map(describe).collect();
    let is_unchecked = |record: &&RecordedDeposit| store.library.is_unchecked(&record.digest);
    let unchecked = ledger.records_after(0).filter(is_unchecked).count() as u32;
    Ok(Json(DepositList { lab: store.lab.clone(), deposits, unchecked }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SearchLogParameters {
    days: Option<u32>,
}

async fn list_searches(
    State(store): State<Arc<DepositStore>>,
    query: Result<Query<SearchLogParameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    authorize(&store, &headers)?;
    let days = parameters(query)?.days.unwrap_or(7);
    let (lab, searches) = (store.lab.clone(), store.searches.clone());
    // It can come to a million rows, so even its JSON is kept off the async thread.
    let _turn = store.permits.parsing.acquire().await;
    let access = store.access.clone();
    let answer = move |_: &_| {
        let mut searchers = searches.read(days);
        access.fill_in_todays_use(&mut searchers);
        let daily_budget = access.with(|access| access.budgets.limit);
        Json(SearchLog { lab, daily_budget, searchers }).into_response()
    };
    Ok(store.blocking(answer).await)
}
