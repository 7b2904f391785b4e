//! `GET /v1/budget`, by which a client learns before a run whether its budgets will last.

use std::sync::Arc;

use api::{Budgets, SearchRequest};
use axum::extract::{Request, State};
use axum::response::Response;
use search::{Answer, Work};

use super::batch_search::{self, Search};
use super::{Gateway, caller};

pub(super) async fn answer(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        drop(caller.admit(gateway, body).await?);
        let options = SearchRequest::default();
        let (deadline, search) =
            (caller.deadline(options.deadline()), Search::lookup(Work::Budget, options));
        let searched = batch_search::search(gateway, &mut caller, search, deadline).await?;
        caller.reply_by(deadline, to_json(&searched.answer))
    });
    gateway.batches.count(answering.await)
}

fn to_json(answer: &Answer) -> Vec<u8> {
    let name = |rank: &u16| answer.roster[usize::from(*rank)].name.to_string();
    let left = answer.counts.iter().map(|(rank, it)| (name(rank), it.spectra.saturating_sub(1)));
    let missing = answer.missing.iter().map(|(rank, reason)| (name(rank), reason.to_string()));
    let budgets = Budgets { left: left.collect(), missing: missing.collect() };
    serde_json::to_vec(&budgets).expect("it is plain data")
}
