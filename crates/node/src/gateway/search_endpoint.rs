//! `POST /v1/search` and `GET /v1/peptides`.

use std::sync::Arc;
use std::time::Duration;

use api::{LookupRequest, Problem};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::response::Response;

use super::batch_search::{self, Search, Searched};
use super::{Gateway, answer, caller};

pub(super) async fn search(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let body = caller.admit(gateway, body).await?;
        let (search, length) = caller.read(gateway, body, prepare).await?;
        let deadline = caller.deadline(length);
        let Searched { answer, ids, view } =
            batch_search::search(gateway, &mut caller, search, deadline).await?;
        caller.reply_by(deadline, answer::to_json(&answer, &ids, view))
    });
    gateway.count_batch(answering.await)
}

pub(super) async fn lookup(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<LookupRequest>, QueryRejection>,
    request: Request,
) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let (peptide, warnings, length) =
            gateway.shares.parse(&caller.researcher, 0, || read_lookup(query)).await?;
        drop(caller.admit(gateway, body).await?);
        let search = Search::lookup(&peptide);
        let deadline = caller.deadline(length);
        let Searched { answer, view, .. } =
            batch_search::search(gateway, &mut caller, search, deadline).await?;
        caller.reply_by(deadline, answer::lookup_to_json(&answer, &peptide, warnings, view))
    });
    gateway.count_batch(answering.await)
}

/// The search, and its deadline.
fn prepare(body: &[u8]) -> Result<(Search, Duration), Problem> {
    let request = api::parse_search(body)?;
    let (options, queries, deadline) = (request.options()?, request.queries()?, request.deadline());
    Ok((Search::of(request, options, &queries), deadline))
}

/// The canonical peptide, the doubts about its spelling, and the deadline.
fn read_lookup(
    query: Result<Query<LookupRequest>, QueryRejection>,
) -> Result<(String, Vec<String>, Duration), Problem> {
    let Query(request) = query.map_err(|error| {
        Problem::bad_request(format!("{error}; ask as in /v1/peptides?peptide=LVNELTEFAK"))
    })?;
    let peptide = formats::Peptide::parse(&request.peptide)
        .map_err(|error| Problem::bad_request(format!("the peptide cannot be read: {error}")))?;
    let (deadline, doubts) = (request.deadline()?, peptide.doubts());
    Ok((peptide.into_proforma(), doubts, deadline))
}
