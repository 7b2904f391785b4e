//! `POST /v1/identify` and `POST /v1/q-values`: the `identify` crate, for clients that cannot link it.
//!
//! An identification is an ordinary search of the spectra and their decoys, so it has the same
//! admission, budgets, coverage and deadline.

use std::sync::Arc;
use std::time::Duration;

use api::{MAX_IDENTIFY_SPECTRA, Problem, QValuesAnswer, QValuesRequest, Winner};
use axum::extract::{Request, State};
use axum::response::Response;
use identify::PreparedBatch;

use super::batch_search::{self, Search, Searched};
use super::deadline::Deadline;
use super::resource_shares::out_of_memory;
use super::{Gateway, answer, caller};

/// The search ends this much sooner, or a tenth of the deadline, so that its hits can be weighed.
const WEIGHING: Duration = Duration::from_millis(50);
/// The q-values of so many take no longer than parsing a large batch.
const FEW_WINNERS: usize = 50_000;
/// More than the largest body holds, if its winners name their fields.
const MAX_WINNERS: usize = 900_000;

pub(super) async fn identify(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let body = caller.admit(gateway, body).await?;
        let (search, prepared, length) = caller.read(gateway, body, prepare_with_decoys).await?;
        let (options, deadline) = (search.options.clone(), caller.deadline(length));
        let for_search = Deadline { length: length - WEIGHING.min(length / 10), ..deadline };
        let Searched { answer, ids, view } =
            batch_search::search(gateway, &mut caller, search, for_search).await?;
        // Up to half of them are decoys.
        caller.size.items = caller.size.items.div_ceil(2);
        let assess = || {
            let answer = answer::to_api(&answer, ids, view);
            Ok(to_json(&identify::assess_prepared(&prepared, answer, &options)))
        };
        // The hits are few, so this is like parsing a small body.
        let json = gateway.shares.parse(&caller.researcher, 0, assess).await?;
        caller.reply_by(deadline, json)
    });
    gateway.batches.count(answering.await)
}

/// The search of the spectra and their decoys, what is needed to assess it, and its deadline.
/// No raw spectrum outlives this, so any body that a search accepts fits in memory here too.
fn prepare_with_decoys(body: &[u8]) -> Result<(Search, PreparedBatch, Duration), Problem> {
    let mut request = api::parse_search(body)?;
    let options = identify::search_options(&mut request)?;
    let spectra = request.spectra.len();
    if spectra > MAX_IDENTIFY_SPECTRA {
        return Err(Problem::too_large(format!(
            "the batch has {spectra} spectra, and each gets a decoy; split it into batches of at \
             most {MAX_IDENTIFY_SPECTRA}"
        )));
    }
    let (mut queries, deadline) = (request.queries()?, request.deadline());
    let prepared = PreparedBatch::new(&request.spectra);
    queries.extend(prepared.decoys().cloned());
    let mut search = Search::of(request, options, &queries);
    search.ids.resize(queries.len(), String::new());
    Ok((search, prepared, deadline))
}

pub(super) async fn q_values(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let (winners, fdr) = caller.read(gateway, body, read_winners).await?;
        let bytes = caller.memory.amount() + size_of_val(&winners[..]);
        caller.memory.resize(bytes).map_err(out_of_memory)?;
        let count = || Ok(to_json(&QValuesAnswer { results: identify::q_values(&winners, fdr) }));
        let json = match winners.len() {
            ..=FEW_WINNERS => gateway.shares.parse(&caller.researcher, bytes, count).await?,
            _ => gateway.shares.at_leisure(&caller.researcher, count).await?,
        };
        caller.reply(json)
    });
    answering.await
}

/// The winners, and the false discovery rate.
fn read_winners(body: &[u8]) -> Result<(Vec<Winner>, f64), Problem> {
    let QValuesRequest { winners, fdr } = serde_json::from_slice(body).map_err(|error| {
        Problem::bad_request(format!(
            "the body is not a list of winners: {:.500}",
            error.to_string()
        ))
    })?;
    let fdr = fdr.unwrap_or(api::DEFAULT_FDR);
    if !(fdr > 0.0 && fdr < 1.0) {
        return Err(Problem::bad_request("fdr must lie between 0 and 1; 0.01 is 1%"));
    }
    if winners.len() > MAX_WINNERS {
        return Err(Problem::too_large(format!(
            "a request may have {MAX_WINNERS} winners; send those of one file at a time"
        )));
    }
    Ok((winners, fdr))
}

fn to_json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}
