//! Searching a whole run: several batches in flight, their answers in order.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use api::{QuerySpectrum, SearchAnswer, SearchRequest, SpectrumResult, Status};
use futures::{Stream, StreamExt};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::union::unite;
use crate::{Error, Gateways};

/// At 40 bytes of JSON a peak, a batch stays well within what a gateway accepts.
const MAX_BATCH_PEAKS: usize = 250_000;

#[derive(Clone, Debug)]
pub struct RunPlan {
    /// A request without spectra, whose options every batch gets.
    pub options: SearchRequest,
    /// How many batches are in flight at once.
    pub parallel: usize,
    /// For how long to ask again about a batch whose answer is partial.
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
    /// The answers, in the order of `batches`, which are taken only as fast as they are answered.
    pub fn search_run(
        &self,
        batches: impl Stream<Item = Batch>,
        plan: &RunPlan,
    ) -> impl Stream<Item = Result<AnsweredBatch, Error>> {
        let gave_up = Arc::new(AtomicBool::new(false));
        let start = move |mut batch: Batch| {
            let (gateways, gave_up, limit) = (self.clone(), gave_up.clone(), plan.complete_within);
            let spectra = std::mem::take(&mut batch.spectra);
            let request = SearchRequest { spectra, ..plan.options.clone() };
            AbortOnDropHandle::new(tokio::spawn(async move {
                let mut answer = gateways.search(&request).await?;
                if let Some(limit) = limit {
                    answer = gateways.complete(answer, &request, limit, &gave_up).await;
                }
                Ok(AnsweredBatch { batch: Batch { spectra: request.spectra, ..batch }, answer })
            }))
        };
        let answers = batches.map(start).buffered(plan.parallel.max(1));
        answers.map(|joined| joined.expect("searching a batch does not panic"))
    }

    /// Asks again until the answers together cover every lab. Once one batch has given up, the
    /// run cannot be complete, so the others do not wait out the limit as well.
    async fn complete(
        &self,
        mut answer: SearchAnswer,
        request: &SearchRequest,
        limit: Duration,
        gave_up: &AtomicBool,
    ) -> SearchAnswer {
        let end = Instant::now() + limit;
        let mut pause = Duration::from_millis(250);
        while answer.status == Status::Partial && !gave_up.load(Ordering::Relaxed) {
            tokio::time::sleep_until(end.min(Instant::now() + pause)).await;
            pause = (pause * 2).min(Duration::from_secs(4));
            // A failure here loses nothing: the answer in hand says that it is partial.
            let again = tokio::time::timeout_at(end + request.deadline(), self.search(request));
            if let Ok(Ok(later)) = again.await {
                answer = unite(answer, later, request);
            }
            if answer.status == Status::Partial && Instant::now() >= end {
                gave_up.store(true, Ordering::Relaxed);
            }
        }
        answer
    }
}
