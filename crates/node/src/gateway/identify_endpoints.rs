//! `POST /v1/identify` and `POST /v1/q-values`: the `identify` crate, for clients that cannot link it.
//!
//! An identification is an ordinary search of the spectra and their decoys, so it has the same
//! admission, budgets, coverage and deadline.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::{IdentifyAnswer, MAX_IDENTIFY_SPECTRA, Problem, QValuesAnswer, QValuesRequest, Winner};
use axum::extract::{Request, State};
use axum::response::Response;
use identify::PreparedBatch;

use super::batch_search::{self, Search, Searched};
use super::deadline::{Deadline, refuse_after, too_late};
use super::resource_shares::ResourceShares;
use super::{Gateway, answer, caller};

/// The search ends this much sooner, or a tenth of the deadline, so that its hits can be weighed.
const WEIGHING: Duration = Duration::from_millis(50);
/// The weighing gives up its thread and its turn after so long.
const SLICE: Duration = Duration::from_millis(5);
/// The q-values of so many take no longer than parsing a large batch.
const FEW_WINNERS: usize = 50_000;
/// More than the largest body holds, if its winners name their fields.
const MAX_WINNERS: usize = 900_000;
/// What a winner's q-values take as JSON.
const RESULT_BYTES: usize = 48;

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
        // Its hits are held as values, which take no more than the copies of a search's JSON.
        caller.answer_room(deadline).take(answer::usual_bytes(&answer, &ids))?;
        let mut search = answer::to_api(&answer, ids, view);
        let work = identify::assess_one_by_one(&prepared, &mut search, &options);
        let end = deadline.last_start(0);
        let assessments = collect_by(end, &gateway.shares, &caller.researcher, work).await?;
        caller.reply_by(deadline, to_json(&IdentifyAnswer { search, assessments }))
    });
    gateway.batches.count(answering.await)
}

/// Does the `work` in slices, each in the researcher's turn, and gives up at `end`.
/// Labs choose the labels, and a long one takes milliseconds to weigh.
async fn collect_by<T>(
    end: Instant,
    shares: &ResourceShares,
    researcher: &Arc<str>,
    mut work: impl Iterator<Item = T>,
) -> Result<Vec<T>, Problem> {
    let mut done = Vec::new();
    let mut leaves_more = || {
        let pause = Instant::now() + SLICE;
        for item in work.by_ref() {
            done.push(item);
            refuse_after(end)?;
            if Instant::now() >= pause {
                return Ok(true);
            }
        }
        Ok(false)
    };
    let slices = async {
        let mut slice = || refuse_after(end).and_then(|()| leaves_more());
        while shares.turns.go_on(researcher, 0, &mut slice).await? {}
        Ok::<(), Problem>(())
    };
    tokio::time::timeout_at(end.into(), slices).await.map_err(|_| too_late())??;
    Ok(done)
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
        // The body has been dropped, and its claim stands for the winners' texts.
        let bytes = caller.memory.amount() + size_of_val(&winners[..]);
        caller.claim_more(winners.len() * (size_of::<Winner>() + RESULT_BYTES))?;
        let count = || Ok(to_json(&QValuesAnswer { results: identify::q_values(&winners, fdr) }));
        let json = match winners.len() {
            ..=FEW_WINNERS => {
                gateway.shares.turns.parse(&caller.researcher, bytes, None, count).await?
            }
            _ => gateway.shares.turns.at_leisure(&caller.researcher, count).await?,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_work_lets_others_finish_and_is_refused_at_its_end() {
        let (shares, researcher, now) = (ResourceShares::new(1), "ada".into(), Instant::now());
        let slow = |items| (0..items).inspect(|_| std::thread::sleep(SLICE));
        let within = |time, items| collect_by(now + time, &shares, &researcher, slow(items));
        let ample = Duration::from_secs(600);
        tokio::select! {
            biased;
            _ = within(ample, 1000) => panic!("it kept the thread"),
            short = within(ample, 3) => assert_eq!(short.unwrap(), [0, 1, 2]),
        }
        assert_eq!(within(SLICE * 20, 1000).await.unwrap_err().status, 503);
    }
}
