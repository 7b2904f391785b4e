//! Searching a whole run: several batches in flight, their answers in order.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use api::{Coverage, QuerySpectrum, SearchAnswer, SearchRequest, SpectrumResult};
use futures::{Stream, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::missing_labs::MissingLabs;
use crate::union::{supplements, unite};
use crate::{Error, Gateways};

/// At 40 bytes of JSON a peak, a batch stays well within what a gateway accepts.
const MAX_BATCH_PEAKS: usize = 250_000;
/// Batches in memory at once: in flight, waiting for a lab, or answered ahead of an earlier one.
const MAX_OPEN_BATCHES: usize = 128;
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct RunPlan {
    /// A request without spectra, whose options every batch gets.
    pub options: SearchRequest,
    /// How many batches are in flight at once.
    pub parallel: usize,
    /// For how long to ask again about a batch whose answer lacks a lab. A lab that was excluded
    /// is not waited for, and one that declined or is suspended ends all waiting. An overloaded lab
    /// is waited for until it has served no batch of the run for this long.
    pub complete_within: Option<Duration>,
}

/// Spectra from one file that are searched together.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// Which of the run's files, from 0.
    pub file: usize,
    /// Each spectrum's place among the file's MS2 spectra, from 0.
    pub places: Vec<u32>,
    /// What mzTab calls each spectrum, where the answers may be written as that.
    pub native_ids: Vec<String>,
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
            missing_labs: Mutex::new(MissingLabs::new()),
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

    /// The current coverage. If the plan wants a complete run, it waits for those of `labs` that
    /// may come back.
    pub async fn await_coverage_of(
        &self,
        labs: &BTreeSet<String>,
        plan: &RunPlan,
    ) -> Result<Coverage, Error> {
        let end = Instant::now() + plan.complete_within.unwrap_or_default();
        loop {
            let now = self.current_coverage(plan.options.deadline_ms).await?;
            let mut silent = now.silent_about(labs).into_iter();
            match silent.find(|(_, reason)| reason != Coverage::DECLINED) {
                Some((lab, _)) if Instant::now() < end => self.tell(&format!("waiting for {lab}")),
                _ => return Ok(now),
            }
            tokio::time::sleep(SHORTEST_PAUSE).await;
        }
    }
}

struct Run {
    gateways: Gateways,
    plan: RunPlan,
    /// One for each request in flight. A batch that waits for a lab holds none, so all batches
    /// sit out a stall together, and not one after another.
    turns: Arc<Semaphore>,
    missing_labs: Mutex<MissingLabs>,
    /// Once one batch has given up the run cannot be complete, so the others stop asking too.
    gave_up: AtomicBool,
}

impl Run {
    async fn turn(&self) -> OwnedSemaphorePermit {
        self.turns.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    async fn ask(&self, request: &SearchRequest) -> Result<SearchAnswer, Error> {
        let answer = self.gateways.search(request).await?;
        self.missing_labs().note(&answer.coverage);
        Ok(answer)
    }

    fn missing_labs(&self) -> MutexGuard<'_, MissingLabs> {
        self.missing_labs.lock().expect("keeping notes does not panic")
    }

    /// Asks only the labs that `earlier` lacks, unless the members have changed or are in doubt.
    async fn ask_again(
        &self,
        earlier: &Coverage,
        request: &SearchRequest,
    ) -> Result<SearchAnswer, Error> {
        if !earlier.stale_members {
            let labs = Some(earlier.wanted_but_missing().map(|(lab, _)| lab.clone()).collect());
            let later =
                self.ask(&SearchRequest { labs, exclude_labs: None, ..request.clone() }).await?;
            if supplements(earlier, &later.coverage) {
                return Ok(later);
            }
        }
        self.ask(request).await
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
            answer = self.complete(answer, &request, limit).await;
        }
        Ok(AnsweredBatch { batch: Batch { spectra: request.spectra, ..batch }, answer })
    }

    /// Asks again until the answers together cover every lab.
    async fn complete(
        &self,
        mut answer: SearchAnswer,
        request: &SearchRequest,
        limit: Duration,
    ) -> SearchAnswer {
        let is_in_vain = || self.gave_up.load(Ordering::Relaxed);
        let (mut pause, mut end) = (SHORTEST_PAUSE, Instant::now() + limit);
        while !answer.coverage.has_all_wanted() && !is_in_vain() {
            if answer.coverage.is_final() {
                self.gave_up.store(true, Ordering::Relaxed);
                break;
            }
            let awaited = answer.coverage.wanted_but_missing().next().map(|(lab, _)| lab);
            self.gateways
                .tell(&format!("waiting for {}", awaited.map_or("the directory", String::as_str)));
            tokio::time::sleep_until(end.min(Instant::now() + pause)).await;
            // An overloaded lab serves a share of what it is asked, so each try is a new chance.
            if answer.coverage.missing.values().any(|reason| reason == Coverage::OVERLOADED) {
                pause = SHORTEST_PAUSE;
            } else if Instant::now() >= end
                || self.missing_labs().is_worth_asking_again(&answer.coverage)
            {
                pause = (pause * 2).min(LONGEST_PAUSE);
            } else {
                continue;
            }
            let _turn = self.turn().await;
            if is_in_vain() {
                break;
            }
            // A failure here loses nothing: the answer in hand says that it is partial.
            let last_moment = end.max(Instant::now()) + request.deadline();
            if let Ok(Ok(later)) =
                timeout_at(last_moment, self.ask_again(&answer.coverage, request)).await
            {
                answer = unite(answer, later, request);
            }
            if let Some(progress) = self.missing_labs().last_progress(&answer.coverage) {
                end = end.max(progress + limit);
            }
            if !answer.coverage.has_all_wanted() && Instant::now() >= end {
                self.gave_up.store(true, Ordering::Relaxed);
            }
        }
        answer
    }
}
