//! Searches, sent open loop to every gateway, whatever state it is in.

use std::time::Duration;

use api::{Coverage, Distinct, QuerySpectrum, SearchAnswer, SearchRequest, Status};
use generator::{QueryMix, QuerySource, World};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::stage::{Gateway, Stage};
use crate::checker::{Outcome, Promise, SentSearch};
use crate::http::Reply;

/// Long enough to see an answer come late, after all but the longest pauses.
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_UNDER_WAY: usize = 1024;

/// Until the stage is closed.
pub async fn search(stage: &Stage, seed: u64, batches_per_s: f64) {
    let queries = World::new(seed).queries(QueryMix::default());
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut scheduled, mut next_query) = (stage.now(), 0);
    let batches = std::iter::from_fn(|| {
        let gap = -(1.0 - random.random::<f64>()).ln() / batches_per_s;
        scheduled += Duration::from_secs_f64(gap);
        let gateway = stage.gateways.choose(&mut random)?;
        let request = draw_request(stage, &queries, &mut next_query, &mut random);
        (!stage.is_closed()).then_some((scheduled, (gateway, request, scheduled)))
    });
    let send = async |(gateway, request, scheduled)| {
        send(stage, gateway, request, scheduled).await;
    };
    stage.clock.open_loop(futures::stream::iter(batches), Some(MAX_UNDER_WAY), send).await;
}

/// Reads a gateway's counters twice a second, since they start again from zero when it is killed.
pub async fn count_guesses(stage: &Stage, gateway: &Gateway) {
    let mut before = [0; 2];
    while !stage.is_closed() {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let Some(metrics) = stage.mesh.metrics(&gateway.name).await else { continue };
        let counts = ["batches_guessed_total", "batches_repaired_total"]
            .map(|series| metrics.get(series).map_or(0, |&count| count as u64));
        for ((sum, count), before) in stage.history().guesses.iter_mut().zip(counts).zip(before) {
            *sum += count.checked_sub(before).unwrap_or(count);
        }
        before = counts;
    }
}

/// The labs are small, so most requests have wide windows or a small k: only then do candidates
/// outnumber hits, and thresholds and ceilings decide anything.
fn draw_request(
    stage: &Stage,
    queries: &QuerySource,
    next_query: &mut u64,
    random: &mut ChaCha8Rng,
) -> SearchRequest {
    let size = if random.random_bool(0.02) { 100 } else { random.random_range(1..=12) };
    let mut draw_spectrum = |id: usize| {
        *next_query += 1;
        let (is_copy, share, place) =
            (random.random_bool(0.25), random.random::<f64>(), random.random::<u32>());
        // A copy of a recently sent spectrum tops its list, so its deposit's absence would show.
        let files = &stage.history().files;
        let recent = &files[files.len().saturating_sub(200)..];
        let spectrum = match recent.get((share * recent.len() as f64) as usize) {
            Some(file) if is_copy => file.content.entry(place % file.content.spectra()).spectrum,
            _ => queries.spectrum(*next_query),
        };
        QuerySpectrum::new(id.to_string(), spectrum)
    };
    SearchRequest {
        spectra: (0..size).map(&mut draw_spectrum).collect(),
        k: [1, 3, 10].choose(random).copied(),
        distinct: random.random_bool(0.2).then_some(Distinct::Spectrum),
        precursor_da: random.random_bool(0.5).then_some(0.6),
        isotope_errors: random.random_bool(0.1).then(|| vec![0, 1]),
        min_score: random.random_bool(0.2).then_some(0.5),
        ..SearchRequest::default()
    }
}

/// Records the exchange, and returns the coverage of an answer that is complete.
pub async fn send(
    stage: &Stage,
    gateway: &Gateway,
    request: SearchRequest,
    scheduled: Duration,
) -> Option<Coverage> {
    let body = serde_json::to_vec(&request).expect("a request is plain data");
    let sent = stage.now();
    let token = &stage.mesh.file.researchers[0].token;
    let reply = gateway.client.post("/v1/search", token, body.into(), TIMEOUT).await;
    let finished = stage.now();
    let waited = finished - sent;
    let took = reply.as_ref().map_or(waited, |(_, took)| *took);
    let outcome = match reply.map(|(reply, _)| reply) {
        Ok(Reply { status: 200, body, .. }) => {
            match serde_json::from_slice::<SearchAnswer>(&body) {
                Ok(answer) => Outcome::Answer(answer),
                Err(error) => {
                    let detail = format!("{} wrote an unreadable answer: {error}", gateway.name);
                    stage.history().violations.push(Promise::Exact.broken(detail));
                    Outcome::Nothing(error.to_string())
                }
            }
        }
        Ok(Reply { status, retry_after, .. }) => Outcome::Refusal { status, retry_after },
        Err(error) => Outcome::Nothing(error.to_string()),
    };
    let lateness = (waited > request.deadline()).then(|| "complete".to_owned());
    if let Some(lack) = lack_of(&outcome).or(lateness) {
        let (took, waited) = (took.as_millis(), waited.as_millis());
        stage.note(format_args!("{} in {took} ms, read after {waited}: {lack}", gateway.name));
    }
    let complete = match &outcome {
        Outcome::Answer(answer) if answer.status == Status::Complete => {
            Some(answer.coverage.clone())
        }
        _ => None,
    };
    // The verdict knows better, once every fault is on record.
    let search =
        SentSearch { request, scheduled, sent, finished, took, gateway_working: true, outcome };
    stage.history().searches.push((gateway.name.clone(), search));
    complete
}

fn lack_of(outcome: &Outcome) -> Option<String> {
    match outcome {
        Outcome::Answer(answer) if answer.status == Status::Complete => None,
        Outcome::Answer(answer) => Some(format!("missing {:?}", answer.coverage.missing)),
        Outcome::Refusal { status, .. } => Some(format!("refused with {status}")),
        Outcome::Nothing(reason) => Some(reason.clone()),
    }
}
