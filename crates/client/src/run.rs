//! Searching a whole run: several batches in flight, their answers in order.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{QuerySpectrum, SearchAnswer, SearchRequest, SpectrumResult};
use futures::{Stream, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::union::unite;
use crate::{Error, Gateways};

/// At 40 bytes of JSON a peak, a batch stays well within what a gateway accepts.
const MAX_BATCH_PEAKS: usize = 250_000;
/// Batches in memory at once: in flight, waiting for a lab, or answered ahead of an earlier one.
const MAX_OPEN_BATCHES: usize = 128;
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
/// While labs stay missing, one batch asks this often on behalf of all that wait.
const SCOUTING: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct RunPlan {
    /// A request without spectra, whose options every batch gets.
    pub options: SearchRequest,
    /// How many batches are in flight at once.
    pub parallel: usize,
    /// For how long to ask again about a batch whose answer lacks a lab. A lab that was excluded
    /// is not waited for, and one that declined or is suspended ends all waiting.
    pub complete_within: Option<Duration>,
}

/// Spectra from one file that are searched together.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// Which of the run's files, from 0.
    pub file: usize,
    /// Each spectrum's place among the file's MS2 spectra, from 0.
    pub places: Vec<u32>,
    pub spectra: Vec<QuerySpectrum>,
    /// How much of the run's files had been read when the batch was closed.
    pub bytes_read: u64,
}

impl Batch {
    pub fn is_full(&self, most_spectra: usize) -> bool {
        let peaks: usize = self.spectra.iter().map(|spectrum| spectrum.mz.len()).sum();
        self.spectra.len() >= most_spectra || peaks >= MAX_BATCH_PEAKS
    }
}

#[derive(Clone, Debug)]
pub struct AnsweredBatch {
    pub batch: Batch,
    pub answer: SearchAnswer,
}

impl AnsweredBatch {
    /// Each spectrum with its place in the file and its hits.
    pub fn results(&self) -> impl Iterator<Item = (u32, &QuerySpectrum, &SpectrumResult)> {
        let queries = self.batch.places.iter().zip(&self.batch.spectra);
        queries.zip(&self.answer.results).map(|((place, query), result)| (*place, query, result))
    }
}

impl Gateways {
    /// The answers, in the order of `batches`, which are taken only as fast as they are asked about.
    pub fn search_run(
        &self,
        batches: impl Stream<Item = Batch>,
        plan: &RunPlan,
    ) -> impl Stream<Item = Result<AnsweredBatch, Error>> {
        let run = Arc::new(Run {
            gateways: self.clone(),
            plan: plan.clone(),
            turns: Arc::new(Semaphore::new(plan.parallel.max(1))),
            lately_missing: Mutex::new((Instant::now(), BTreeSet::new())),
            gave_up: AtomicBool::new(false),
        });
        #[allow(
            clippy::async_yields_async,
            reason = "`buffered` awaits the tasks, several at once"
        )]
        let started = batches.then(move |batch| {
            let run = run.clone();
            async move {
                let turn = run.turn().await;
                AbortOnDropHandle::new(tokio::spawn(run.answer(batch, turn)))
            }
        });
        started.buffered(MAX_OPEN_BATCHES).map(|joined| joined.expect("a search does not panic"))
    }
}

struct Run {
    gateways: Gateways,
    plan: RunPlan,
    /// One for each request in flight. A batch that waits for a lab holds none, so all batches
    /// sit out a stall together, and not one after another.
    turns: Arc<Semaphore>,
    /// The labs that the latest answer missed, and when a batch was last answered or sent to scout.
    lately_missing: Mutex<(Instant, BTreeSet<String>)>,
    /// Once one batch has given up the run cannot be complete, so the others stop asking too.
    gave_up: AtomicBool,
}

impl Run {
    async fn turn(&self) -> OwnedSemaphorePermit {
        self.turns.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    async fn ask(&self, request: &SearchRequest) -> Result<SearchAnswer, Error> {
        let answer = self.gateways.search(request).await?;
        let missing = answer.coverage.missing.keys().cloned().collect();
        *self.lately_missing.lock().unwrap() = (Instant::now(), missing);
        Ok(answer)
    }

    /// Whether a lab that `answer` lacks seems to be back, or it is time for someone to find out.
    fn is_worth_asking_again(&self, answer: &SearchAnswer) -> bool {
        let (heard_at, missing) = &mut *self.lately_missing.lock().unwrap();
        let is_time_to_scout = heard_at.elapsed() >= SCOUTING;
        if is_time_to_scout {
            *heard_at = Instant::now();
        }
        is_time_to_scout || answer.coverage.missing.keys().any(|lab| !missing.contains(lab))
    }

    async fn answer(
        self: Arc<Self>,
        mut batch: Batch,
        turn: OwnedSemaphorePermit,
    ) -> Result<AnsweredBatch, Error> {
        let spectra = std::mem::take(&mut batch.spectra);
        let request = SearchRequest { spectra, ..self.plan.options.clone() };
        let mut answer = self.ask(&request).await?;
        drop(turn);
        if let Some(limit) = self.plan.complete_within {
            answer = self.complete(answer, &request, Instant::now() + limit).await;
        }
        Ok(AnsweredBatch { batch: Batch { spectra: request.spectra, ..batch }, answer })
    }

    /// Asks again until the answers together cover every lab.
    async fn complete(
        &self,
        mut answer: SearchAnswer,
        request: &SearchRequest,
        end: Instant,
    ) -> SearchAnswer {
        let is_in_vain = || self.gave_up.load(Ordering::Relaxed);
        let mut pause = SHORTEST_PAUSE;
        while !answer.coverage.has_all_wanted() && !is_in_vain() {
            if answer.coverage.is_final() {
                self.gave_up.store(true, Ordering::Relaxed);
                break;
            }
            let awaited = answer.coverage.wanted_but_missing().next().map(|(lab, _)| lab);
            self.gateways
                .tell(&format!("waiting for {}", awaited.map_or("the directory", String::as_str)));
            tokio::time::sleep_until(end.min(Instant::now() + pause)).await;
            if Instant::now() < end && !self.is_worth_asking_again(&answer) {
                continue;
            }
            pause = (pause * 2).min(LONGEST_PAUSE);
            let _turn = self.turn().await;
            if is_in_vain() {
                break;
            }
            // A failure here loses nothing: the answer in hand says that it is partial.
            let last_moment = end.max(Instant::now()) + request.deadline();
            if let Ok(Ok(later)) = timeout_at(last_moment, self.ask(request)).await {
                answer = unite(answer, later, request);
            }
            if !answer.coverage.has_all_wanted() && Instant::now() >= end {
                self.gave_up.store(true, Ordering::Relaxed);
            }
        }
        answer
    }
}
