//! `POST /v1/search` and `GET /v1/peptides`, from the first byte to the last.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use api::{LookupRequest, Problem};
use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use net::http::{Arrival, Charge, Disconnect, Expiry};
use search::{Answer, Batch, BatchParams, PackedBatch, Selection};
use tokio_util::sync::CancellationToken;

use super::costly::CostlyBatch;
use super::deadline::{Deadline, USUAL_HIT_BYTES};
use super::fair_share::Claim;
use super::quotas::{self, out_of_memory};
use super::{Gateway, answer, lease_refresh, request_body, selection};

/// What a lab takes in an answer's coverage.
const USUAL_LAB_BYTES: usize = 20;

static TOO_LATE_RESPONSE: LazyLock<Response<String>> = LazyLock::new(|| too_late().to_http());

/// A request as it came.
enum Question {
    Search(Body),
    Lookup(Result<Query<LookupRequest>, QueryRejection>),
}

/// A request, with its spectra prepared and packed.
struct Search {
    ids: Vec<String>,
    packed: PackedBatch,
    options: spectra::SearchOptions,
    selection: Selection,
    deadline: Duration,
    /// The canonical peptide, if it is a look-up.
    lookup: Option<String>,
}

/// Who sent a request, and what it holds.
struct Caller<'a> {
    researcher: Arc<str>,
    headers: &'a HeaderMap,
    memory: Claim,
    /// Cancelled when one of the request's claims goes to another researcher.
    taken_back: &'a CancellationToken,
}

pub(super) async fn search(
    State(gateway): State<Arc<Gateway>>,
    Extension(Arrival(arrival)): Extension<Arrival>,
    Extension(Disconnect(disconnect)): Extension<Disconnect>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    respond(&gateway, arrival, &disconnect, &headers, Question::Search(body)).await
}

pub(super) async fn lookup(
    State(gateway): State<Arc<Gateway>>,
    Extension(Arrival(arrival)): Extension<Arrival>,
    Extension(Disconnect(disconnect)): Extension<Disconnect>,
    headers: HeaderMap,
    query: Result<Query<LookupRequest>, QueryRejection>,
) -> Response {
    respond(&gateway, arrival, &disconnect, &headers, Question::Lookup(query)).await
}

async fn respond(
    gateway: &Arc<Gateway>,
    arrival: Instant,
    disconnect: &CancellationToken,
    headers: &HeaderMap,
    question: Question,
) -> Response {
    let outcome = async {
        let researcher = authenticate(gateway, headers)?;
        let taken_back = CancellationToken::new();
        let memory = gateway.quotas.memory.claim(&researcher, &taken_back);
        let mut caller = Caller { researcher, memory, taken_back: &taken_back, headers };
        let answering = answer(gateway, arrival, &mut caller, question);
        let (json, last_start) =
            taken_back.run_until_cancelled(answering).await.ok_or_else(quotas::taken_back)??;
        let mut memory = caller.memory;
        memory.resize(json.capacity()).map_err(out_of_memory)?;
        // Once an answer has been begun, only closing its connection frees it.
        memory.redirect(disconnect).map_err(out_of_memory)?;
        Ok::<_, Problem>((json, last_start, Charge(Arc::new(memory))))
    };
    match outcome.await {
        Ok((json, last_start, charge)) => {
            gateway.answered.fetch_add(1, Relaxed);
            let expiry = Expiry { at: last_start, refusal: &TOO_LATE_RESPONSE };
            (
                [(header::CONTENT_TYPE, "application/json")],
                Extension(expiry),
                Extension(charge),
                json,
            )
                .into_response()
        }
        Err(problem) => {
            gateway.refused.fetch_add(problem.is_transient().into(), Relaxed);
            problem.into_response()
        }
    }
}

/// The answer, and the last moment at which to begin writing it.
async fn answer(
    gateway: &Arc<Gateway>,
    arrival: Instant,
    caller: &mut Caller<'_>,
    question: Question,
) -> Result<(Vec<u8>, Instant), Problem> {
    let researcher = caller.researcher.clone();
    let Search { ids, packed, options, selection, deadline, lookup } = match question {
        Question::Search(body) => read(gateway, caller, body).await?,
        Question::Lookup(query) => prepare_lookup(query)?,
    };
    let deadline = Deadline { arrival, length: deadline };
    let cut_off = deadline.cut_off(packed.len() * usize::from(options.k));
    refuse_after(deadline.last_start(0))?;

    let batch = {
        let directory_cache = gateway.directory_cache.read();
        let require_lease = !directory_cache.is_fresh();
        selection::check(&selection, &directory_cache.view)?;
        let groups = directory_cache.groups_of(&researcher);
        let (researcher, batch) = ((*researcher).into(), rand::random());
        let params = BatchParams {
            options,
            researcher,
            groups,
            batch,
            require_lease,
            lookup: lookup.as_deref().map(Into::into),
            ..BatchParams::default()
        };
        directory_cache.view.route(params, packed, &selection)
    };
    // A researcher who narrows a search also chooses which lab wins it.
    let is_even_contest = selection == Selection::default();
    // It can be as large as the body, whose memory is about to be given back.
    drop(selection);
    let is_stale = batch.params.require_lease;
    caller.memory.resize(usual_answer_bytes(&batch, &ids)).map_err(out_of_memory)?;
    let answer = ask_labs(gateway, caller, batch, cut_off).await?;
    lease_refresh::follow_up(gateway, &answer);
    if is_even_contest {
        gateway.first_hits.note(&answer);
    }

    let json = match lookup {
        Some(peptide) => answer::lookup_to_json(&answer, &peptide, is_stale),
        None => answer::to_json(&answer, &ids, is_stale),
    };
    let last_start = deadline.last_start(json.len());
    refuse_after(last_start)?;
    Ok((json, last_start))
}

async fn read(gateway: &Gateway, caller: &mut Caller<'_>, body: Body) -> Result<Search, Problem> {
    let bytes = request_body::receive(body, &mut caller.memory).await?;
    let parse = || {
        gateway.driver.handle(|waiters, now| waiters.check(&caller.researcher, now))?;
        prepare(&bytes)
    };
    gateway.quotas.parse(&caller.researcher, bytes.len(), parse).await
}

fn usual_answer_bytes(batch: &Batch, ids: &[String]) -> usize {
    let hits = batch.packed.len() * usize::from(batch.params.options.k);
    let id_bytes: usize = ids.iter().map(String::len).sum();
    hits * USUAL_HIT_BYTES + id_bytes + batch.roster.len() * USUAL_LAB_BYTES
}

async fn ask_labs(
    gateway: &Arc<Gateway>,
    caller: &Caller<'_>,
    batch: Batch,
    cut_off: Instant,
) -> Result<Answer, Problem> {
    let admit = || gateway.quotas.admit_costly(&caller.researcher, &batch, caller.taken_back);
    let room = batch.params.is_costly().then(admit).transpose()?;
    let (id, answer) = gateway.driver.handle(|waiters, now| waiters.submit(batch, cut_off, now))?;
    let answer =
        async { answer.await.map_err(|_| Problem::unavailable("the gateway is stopping")) };
    match room {
        Some(room) => CostlyBatch::new(gateway, id, room).wait(answer, caller.headers).await,
        None => answer.await,
    }
}

fn refuse_after(moment: Instant) -> Result<(), Problem> {
    if Instant::now() < moment { Ok(()) } else { Err(too_late()) }
}

fn too_late() -> Problem {
    Problem::unavailable(
        "the deadline passed before the answer was ready; try again, or raise deadline_ms \
         (--deadline-ms)",
    )
}

pub(super) fn authenticate(gateway: &Gateway, headers: &HeaderMap) -> Result<Arc<str>, Problem> {
    let token = api::server::bearer_token(headers)
        .ok_or_else(|| Problem::unauthorized("send the header `Authorization: Bearer TOKEN`"))?;
    let directory_cache = gateway.directory_cache.read();
    if !directory_cache.is_ready() {
        return Err(Problem::unavailable(
            "this gateway has not yet heard from the directory; try again, or use another gateway",
        ));
    }
    directory_cache.researcher(token).ok_or_else(|| {
        Problem::unauthorized("this is not a researcher's token; ask the mesh's administrator")
    })
}

fn prepare(body: &[u8]) -> Result<Search, Problem> {
    let mut request = api::parse_search(body)?;
    let (options, packed) = (request.options()?, PackedBatch::new(&request.queries()?));
    let (deadline, selection) = (request.deadline(), selection::take(&mut request));
    let ids = request.spectra.into_iter().map(|spectrum| spectrum.id).collect();
    Ok(Search { ids, packed, options, selection, deadline, lookup: None })
}

fn prepare_lookup(query: Result<Query<LookupRequest>, QueryRejection>) -> Result<Search, Problem> {
    let Query(request) = query.map_err(|error| {
        Problem::bad_request(format!("{error}; ask as in /v1/peptides?peptide=LVNELTEFAK"))
    })?;
    let peptide = formats::Peptide::parse(&request.peptide)
        .map_err(|error| Problem::bad_request(format!("the peptide cannot be read: {error}")))?;
    Ok(Search {
        ids: Vec::new(),
        packed: PackedBatch::for_lookup(),
        options: spectra::SearchOptions::default(),
        selection: Selection::default(),
        deadline: request.deadline()?,
        lookup: Some(peptide.into_proforma()),
    })
}
