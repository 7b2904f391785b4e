//! `POST /v1/identify` and `POST /v1/q-values`: the `identify` crate, for clients that cannot link it.
//!
//! An identification is an ordinary search of the spectra and their decoys, and goes through that
//! endpoint, so it has the same admission, budgets, coverage and deadline.

use std::sync::Arc;
use std::time::Duration;

use api::{MAX_IDENTIFY_SPECTRA, Problem, QValuesAnswer, QValuesRequest, SearchRequest};
use axum::Extension;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use net::http::{Arrival, Charge, Disconnect, Expiry};
use spectra::SearchOptions;
use tokio_util::sync::CancellationToken;

use super::fair_share::Claim;
use super::quotas::{self, out_of_memory};
use super::search_endpoint::{self, authenticate};
use super::{Gateway, request_body};

/// The search ends this much sooner, or a tenth of the deadline, so that its hits can be weighed.
const WEIGHING: Duration = Duration::from_millis(50);
/// Each peak is two doubles.
const PEAK_BYTES: usize = 16;

pub(super) async fn identify(
    State(gateway): State<Arc<Gateway>>,
    Extension(Arrival(arrival)): Extension<Arrival>,
    disconnect: Extension<Disconnect>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let researcher = authenticate(&gateway, &headers)?;
    let taken_back = CancellationToken::new();
    let mut memory = gateway.quotas.memory.claim(&researcher, &taken_back);
    let answering = async {
        let bytes = request_body::receive(body, &mut memory).await?;
        let prepare = || with_decoys(&bytes, &mut memory);
        let (request, options, json) =
            gateway.quotas.parse(&researcher, bytes.len(), prepare).await?;
        drop(bytes);

        let weighing = WEIGHING.min(request.deadline() / 10);
        let earlier = Extension(Arrival(arrival.checked_sub(weighing).unwrap_or(arrival)));
        let (state, size) = (State(gateway.clone()), json.len());
        let searched =
            search_endpoint::search(state, earlier, disconnect, headers, json.into()).await;
        if !searched.status().is_success() {
            return Ok(searched);
        }

        // The search's claim on memory stays with the response, which is smaller than its own was.
        let (mut head, body) = searched.into_parts();
        let body = to_bytes(body, usize::MAX).await.expect("the answer is in memory");
        let assess = || {
            let answer = serde_json::from_slice(&body).expect("the gateway wrote this answer");
            to_json(&identify::assess_batch(&request.spectra, answer, &options))
        };
        let json = gateway.quotas.parse(&researcher, size, assess).await;
        if let Some(expiry) = head.extensions.get_mut::<Expiry>() {
            expiry.at += weighing;
        }
        Ok(Response::from_parts(head, json.into()))
    };
    taken_back.run_until_cancelled(answering).await.ok_or_else(quotas::taken_back)?
}

/// The request as it came, its options, and the body of the search that includes its decoys.
fn with_decoys(
    body: &[u8],
    memory: &mut Claim,
) -> Result<(SearchRequest, SearchOptions, Vec<u8>), Problem> {
    let mut request = api::parse_search(body)?;
    let options = identify::search_options(&mut request)?;
    let spectra = request.spectra.len();
    if spectra > MAX_IDENTIFY_SPECTRA {
        return Err(Problem::too_large(format!(
            "the batch has {spectra} spectra, and each gets a decoy; split it into batches of at \
             most {MAX_IDENTIFY_SPECTRA}"
        )));
    }
    request.queries()?;
    // A body of short numbers takes several times its size here: as peaks, as decoys, and as JSON.
    let peaks: usize = request.spectra.iter().map(|spectrum| spectrum.mz.len()).sum();
    memory.resize(2 * body.len() + 4 * PEAK_BYTES * peaks).map_err(out_of_memory)?;
    request.spectra = identify::with_decoys(request.spectra);
    let json = to_json(&request);
    request.spectra.truncate(spectra);
    memory.resize(json.capacity() + PEAK_BYTES * peaks).map_err(out_of_memory)?;
    Ok((request, options, json))
}

pub(super) async fn q_values(
    State(gateway): State<Arc<Gateway>>,
    Extension(Disconnect(disconnect)): Extension<Disconnect>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let researcher = authenticate(&gateway, &headers)?;
    let taken_back = CancellationToken::new();
    let mut memory = gateway.quotas.memory.claim(&researcher, &taken_back);
    let answering = async {
        let bytes = request_body::receive(body, &mut memory).await?;
        gateway.quotas.parse(&researcher, bytes.len(), || count_decoys(&bytes)).await
    };
    let json = taken_back.run_until_cancelled(answering).await.ok_or_else(quotas::taken_back)??;
    memory.resize(json.len()).map_err(out_of_memory)?;
    memory.redirect(&disconnect).map_err(out_of_memory)?;
    let charge = Extension(Charge(Arc::new(memory)));
    Ok(([(header::CONTENT_TYPE, "application/json")], charge, json).into_response())
}

fn count_decoys(body: &[u8]) -> Result<Vec<u8>, Problem> {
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
    Ok(to_json(&QValuesAnswer { results: identify::q_values(&winners, fdr) }))
}

fn to_json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}
