//! `POST /v1/search`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use api::Problem;
use axum::extract::{Request, State};
use axum::response::Response;

use super::batch_search::{self, Search, Searched};
use super::deadline::USUAL_HIT_BYTES;
use super::{Gateway, answer, caller};

/// So many show how long the hits of a full batch will be.
const MANY_HITS: usize = 500;

pub(super) async fn search(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let gateway = &gateway;
    let is_named_only = request.headers().contains_key(api::NAMED_ONLY);
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let body = caller.admit(gateway, body).await?;
        let (search, length) = caller.read(gateway, body, prepare).await?;
        let search = Search { is_named_only, ..search };
        let deadline = caller.deadline(length);
        let Searched { answer, ids, view } =
            batch_search::search(gateway, &mut caller, search, deadline).await?;
        if answer.hits.len() >= MANY_HITS {
            let usis: usize = answer.hits.iter().map(|(_, hit)| hit.usi.len()).sum();
            gateway.hit_bytes.store(USUAL_HIT_BYTES + usis / answer.hits.len(), Relaxed);
        }
        let json = answer::to_json(&answer, &ids, view, &mut caller.answer_room(deadline))?;
        caller.reply_by(deadline, json)
    });
    gateway.batches.count(answering.await)
}

/// The search, and its deadline.
fn prepare(body: &[u8]) -> Result<(Search, Duration), Problem> {
    let request = api::parse_search(body)?;
    let (options, queries, deadline) = (request.options()?, request.queries()?, request.deadline());
    Ok((Search::of(request, options, &queries), deadline))
}
