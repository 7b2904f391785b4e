//! `POST /v1/search`, from the first byte to the last.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use api::{MAX_SEARCH_BODY_BYTES, Problem};
use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use net::http::{Arrival, Expiry};
use search::{Pack, Selection, Terms};
use tokio::time::timeout;

use super::deadline::Deadline;
use super::{BODY_BUDGET, Gateway, answer, roll_call, selection};
use crate::bearer;

/// No deadline is longer, so a body that takes longer could never be answered.
const BODY_TIMEOUT: Duration = Duration::from_millis(api::MAX_DEADLINE_MS);
/// Reading a larger body would hold up the other batches on its thread.
const LARGE_BODY_BYTES: usize = 2 << 20;

static TOO_LATE_JSON: LazyLock<String> =
    LazyLock::new(|| serde_json::to_string(&too_late()).expect("a problem is plain data"));

/// A request, with its spectra prepared and packed.
struct Search {
    ids: Vec<String>,
    pack: Pack,
    options: spectra::SearchOptions,
    selection: Selection,
    deadline: Duration,
}

pub(super) async fn search(
    State(gateway): State<Arc<Gateway>>,
    Extension(Arrival(arrival)): Extension<Arrival>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    match answer(&gateway, arrival, &headers, body).await {
        Ok((json, last_start)) => {
            gateway.answered.fetch_add(1, Relaxed);
            let expiry = Expiry { at: last_start, problem: &TOO_LATE_JSON };
            ([(header::CONTENT_TYPE, "application/json")], Extension(expiry), json).into_response()
        }
        Err(problem) => {
            gateway.refused.fetch_add(problem.is_transient().into(), Relaxed);
            problem.into_response()
        }
    }
}

/// The answer, and the last moment at which to begin writing it.
async fn answer(
    gateway: &Gateway,
    arrival: Instant,
    headers: &HeaderMap,
    body: Body,
) -> Result<(Vec<u8>, Instant), Problem> {
    let researcher = authenticate(gateway, headers)?;
    let Search { ids, pack, options, selection, deadline } =
        read(gateway, &researcher, body).await?;
    let deadline = Deadline { arrival, length: deadline };
    let cut_off = deadline.cut_off(pack.len() * usize::from(options.k));
    refuse_after(deadline.last_start(0))?;

    let batch = {
        let knowledge = gateway.knowledge.read();
        let vouch = !knowledge.is_fresh();
        selection::check(&selection, &knowledge.view)?;
        let (researcher, batch) = ((*researcher).into(), rand::random());
        let terms = Terms { options, researcher, batch, vouch, ..Terms::default() };
        knowledge.view.route(terms, pack, &selection)
    };
    let is_stale = batch.terms.vouch;
    let answer = gateway.switchboard.tell(|desk, now| desk.submit(batch, cut_off, now))?;
    let answer = answer.await.map_err(|_| Problem::unavailable("the gateway is stopping"))?;
    roll_call::follow_up(gateway, &answer);

    let json = answer::to_json(&answer, &ids, is_stale);
    let last_start = deadline.last_start(json.len());
    refuse_after(last_start)?;
    Ok((json, last_start))
}

fn refuse_after(moment: Instant) -> Result<(), Problem> {
    if Instant::now() < moment { Ok(()) } else { Err(too_late()) }
}

fn too_late() -> Problem {
    Problem::unavailable(
        "the deadline passed before the answer was ready; try again, or raise deadline_ms",
    )
}

pub(super) fn authenticate(gateway: &Gateway, headers: &HeaderMap) -> Result<Arc<str>, Problem> {
    let token = bearer::token(headers)
        .ok_or_else(|| Problem::unauthorized("send the header `Authorization: Bearer TOKEN`"))?;
    let knowledge = gateway.knowledge.read();
    if !knowledge.is_ready() {
        return Err(Problem::unavailable(
            "this gateway has not yet heard from the directory; try again, or use another gateway",
        ));
    }
    knowledge.researcher(token).ok_or_else(|| {
        Problem::unauthorized("this is not a researcher's token; ask the mesh's administrator")
    })
}

async fn read(gateway: &Gateway, researcher: &str, body: Body) -> Result<Search, Problem> {
    let too_large = || {
        Problem::too_large(format!(
            "a request may take {MAX_SEARCH_BODY_BYTES} bytes; send fewer spectra in each batch"
        ))
    };
    let announced = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    if announced > MAX_SEARCH_BODY_BYTES {
        return Err(too_large());
    }
    // Memory is claimed as bytes come, so a client cannot hold much by promising much.
    let mut bytes = Vec::with_capacity(announced.min(LARGE_BODY_BYTES));
    let mut claims = Vec::new();
    let receive = async {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await {
            let chunk =
                chunk.map_err(|_| Problem::bad_request("the body was cut off; resend it"))?;
            if bytes.len() + chunk.len() > MAX_SEARCH_BODY_BYTES {
                return Err(too_large());
            }
            // A few huge bodies that never end must not shut out the ordinary ones.
            let is_crowding = bytes.len() > LARGE_BODY_BYTES
                && gateway.body_budget.available_permits() < BODY_BUDGET / 2;
            let claim = gateway.body_budget.try_acquire_many(chunk.len() as u32).ok();
            let claim = (claim.filter(|_| !is_crowding))
                .ok_or_else(|| Problem::unavailable("too many requests are arriving; try again"))?;
            match claims.first_mut() {
                None => claims.push(claim),
                Some(first) => first.merge(claim),
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(())
    };
    timeout(BODY_TIMEOUT, receive)
        .await
        .map_err(|_| Problem::unavailable("the request took too long to arrive; resend it"))??;
    gateway.switchboard.tell(|desk, now| desk.check(researcher, now))?;
    if bytes.len() > LARGE_BODY_BYTES {
        tokio::task::block_in_place(|| prepare(&bytes))
    } else {
        prepare(&bytes)
    }
}

fn prepare(body: &[u8]) -> Result<Search, Problem> {
    let mut request = api::parse_search(body)?;
    let (options, pack) = (request.options()?, Pack::new(&request.queries()?));
    let (deadline, selection) = (request.deadline(), selection::take(&mut request));
    let ids = request.spectra.into_iter().map(|spectrum| spectrum.id).collect();
    Ok(Search { ids, pack, options, selection, deadline })
}
