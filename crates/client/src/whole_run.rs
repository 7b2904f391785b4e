//! Searching a whole run: the sockets, the threads and the clock for [`Run`], which decides.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::time::Duration;

use api::{Coverage, IdentifyAnswer, SearchAnswer};
use futures::stream::Fuse;
use futures::{Stream, StreamExt};
use spectra::SearchOptions;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::retries::AttemptError;
use crate::run::{Run, Step};
use crate::{AnsweredBatch, Batch, Error, Gateways, RunPlan};

/// A reader should go on by so many batches while the answers are being written.
pub const BATCHES_READ_AHEAD: usize = 16;
const PAUSE: Duration = Duration::from_millis(250);
const ASSESSED_AT_ONCE: usize = 8;

/// The threads that pack a run's batches, and read and assess their answers.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    let threads = std::thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, 4));
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

impl Gateways {
    /// The answers, in the order of `batches`, which are taken only as fast as they are asked about.
    /// A batch may come back in several parts.
    pub fn search_run<Batches: Stream<Item = Batch>>(
        &self,
        batches: Batches,
        plan: &RunPlan,
    ) -> impl Stream<Item = Result<AnsweredBatch, Error>> + use<Batches> {
        let driver = Driver {
            run: Run::new(plan, self.failover.nodes().clone()),
            gateways: self.clone(),
            batches: Box::pin(batches).fuse(),
            requests: JoinSet::new(),
        };
        futures::stream::try_unfold(driver, |mut driver| async move {
            Ok(driver.next_answer().await?.map(|answer| (answer, driver)))
        })
    }

    /// As [`Gateways::search_run`], for batches [with decoys](Batch::with_decoys). `options` are
    /// those of the plan.
    pub fn identify_run(
        &self,
        batches: impl Stream<Item = Batch>,
        plan: &RunPlan,
        options: &SearchOptions,
    ) -> impl Stream<Item = Result<(Batch, IdentifyAnswer), Error>> {
        // An error waits behind the batches before it, which a checkpoint can still keep.
        let assessing = self.search_run(batches, plan).map(|answered| {
            let options = options.clone();
            tokio::spawn(async move { Ok(answered?.assess(&options)) })
        });
        assessing.buffered(ASSESSED_AT_ONCE).map(|it| it.expect("assessing does not panic"))
    }

    /// The current coverage. If the plan wants a complete run, it waits for those of `labs` that
    /// may come back.
    pub async fn await_coverage_of(
        &self,
        labs: &BTreeSet<String>,
        plan: &RunPlan,
    ) -> Result<Coverage, Error> {
        let end = Instant::now() + plan.time_limit;
        loop {
            let now = self.current_coverage(plan.options.deadline_ms).await?;
            let mut silent = now.silent_about(labs).into_iter();
            match silent.find(|(_, reason)| reason != Coverage::DECLINED) {
                Some((lab, _)) if plan.requires_complete && Instant::now() < end => {
                    self.tell(&format!("waiting for {lab}"));
                }
                _ => return Ok(now),
            }
            sleep(PAUSE).await;
        }
    }
}

struct Driver<Batches> {
    run: Run,
    gateways: Gateways,
    batches: Fuse<Pin<Box<Batches>>>,
    /// Each ends with its ticket, its outcome and the time that it took.
    requests: JoinSet<(u64, Result<SearchAnswer, AttemptError>, Duration)>,
}

impl<Batches: Stream<Item = Batch>> Driver<Batches> {
    async fn next_answer(&mut self) -> Result<Option<AnsweredBatch>, Error> {
        let start = self.gateways.failover.start;
        loop {
            let wake = self.send_what_is_due(start.elapsed());
            if let Some(answer) = self.run.next_answer() {
                return Ok(Some(answer));
            }
            if self.batches.is_done() && self.run.is_idle() {
                self.gateways.failover.nodes().clone_from(self.run.gateways());
                return Ok(None);
            }
            tokio::select! {
                biased;
                batch = self.batches.next(), if self.run.has_room() && !self.batches.is_done() => {
                    batch.into_iter().for_each(|batch| self.run.add(batch));
                }
                Some(ended) = self.requests.join_next() => {
                    let (ticket, outcome, took) = ended.expect("a search does not panic");
                    if let Some(why_again) = self.run.note(ticket, outcome, took, start.elapsed())? {
                        self.gateways.tell(&why_again);
                    }
                }
                () = sleep_until(start + wake.unwrap_or_default()), if wake.is_some() => {}
            }
        }
    }

    /// Returns when the next request will be due.
    fn send_what_is_due(&mut self, now: Duration) -> Option<Duration> {
        loop {
            let (ticket, request) = match self.run.next_step(now) {
                Step::Send(ticket, request) => (ticket, request),
                Step::Wait(wake) => return wake,
            };
            let gateways = self.gateways.clone();
            self.requests.spawn(async move {
                let (body, sent) = (request.body(), Instant::now());
                (ticket, gateways.post_search(&request, body).await, sent.elapsed())
            });
        }
    }
}
