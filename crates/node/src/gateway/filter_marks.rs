//! `POST /v1/filter-marks`, by which a client learns that a context has been corrected during its run.

use std::sync::Arc;
use std::time::Duration;

use api::{FilterMark, FilterMarks, Problem};
use axum::extract::{Request, State};
use axum::response::Response;
use search::{Answer, Work};

use super::batch_search::{self, Search};
use super::{Gateway, caller};

pub(super) async fn answer(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let body = caller.admit(gateway, body).await?;
        let (search, length) = caller.read(gateway, body, read_body).await?;
        let deadline = caller.deadline(length);
        let searched = batch_search::search(gateway, &mut caller, search, deadline).await?;
        caller.reply_by(deadline, to_json(&searched.answer))
    });
    gateway.batches.count(answering.await)
}

fn read_body(body: &[u8]) -> Result<(Search, Duration), Problem> {
    let request = api::parse_search(body)?;
    request.options()?;
    if !request.spectra.is_empty() || request.context_filter()?.is_none_or(|it| it.keeps_all()) {
        return Err(Problem::bad_request("give a `where`, and an empty list of `spectra`"));
    }
    let deadline = request.deadline();
    Ok((Search::lookup(Work::FilterMarks, request), deadline))
}

fn to_json(answer: &Answer) -> Vec<u8> {
    let members = answer.roster.iter().zip(0..=u16::MAX);
    let labs = members.filter(|(_, rank)| !answer.missing.contains_key(rank)).map(|(lab, rank)| {
        let mark = format!("{:x}", answer.counts.get(&rank).map_or(0, |count| count.spectra));
        (lab.name.to_string(), FilterMark { deposits: lab.deposits, mark })
    });
    serde_json::to_vec(&FilterMarks { labs: labs.collect() }).expect("it is plain data")
}
