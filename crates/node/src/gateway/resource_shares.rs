//! What one researcher may take of a gateway: memory, threads, and room for large searches.
//!
//! The coordinator protects the mesh from too many ordinary batches, and learns how many that is. The
//! limits here are fixed, because what they bound does its harm before anything could be learnt.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use api::{Problem, Refusal};
use parking_lot::Mutex;
use search::{Batch, Work};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;

use super::fair_share::{Claim, FairShare, Shortage};
use super::pacing::Pacing;

/// For bodies, for the hits of batches under way, and for answers that have not been read.
const MEMORY_BYTES: usize = 384 << 20;
const MEMORY_BYTES_FOR_ONE: usize = 128 << 20;
/// In full batches of the widest kind. Our clients begin with eight at once.
const COSTLY_BATCHES: usize = 16;
const COSTLY_BATCHES_FOR_ONE: usize = 8;
/// The least that a costly batch counts for is one such part of a full one.
const PARTS_OF_A_BATCH: usize = 32;
/// Reading a larger body would hold up the other batches on its thread.
const LARGE_BODY_BYTES: usize = 2 << 20;
/// A body can take several times its size once it is parsed, so larger ones take turns.
const HUGE_BODY_BYTES: usize = 8 << 20;
/// So many are parsed at once, each for another researcher.
const HUGE_BODIES: usize = 2;
/// For one of those turns. A body's deadline is not known before it is parsed, so this is half the usual one.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

pub struct ResourceShares {
    pub memory: FairShare,
    pub(super) pacing: Pacing,
    costly: FairShare,
    /// An entry for each researcher who has ever searched here.
    turns: Mutex<HashMap<Arc<str>, Arc<Turns>>>,
    parsing_threads_for_one: usize,
    parsing_huge: Semaphore,
    leisure: Semaphore,
}

/// One researcher's. Only with one of these may a request wait for a turn that all share.
struct Turns {
    parsing: Semaphore,
    huge: tokio::sync::Mutex<()>,
    leisure: tokio::sync::Mutex<()>,
}

impl ResourceShares {
    pub fn new(threads: usize) -> ResourceShares {
        let parts = |batches| batches * PARTS_OF_A_BATCH;
        ResourceShares {
            memory: FairShare::new(MEMORY_BYTES, MEMORY_BYTES_FOR_ONE),
            pacing: Pacing::default(),
            costly: FairShare::new(parts(COSTLY_BATCHES), parts(COSTLY_BATCHES_FOR_ONE)),
            turns: Mutex::default(),
            parsing_threads_for_one: threads.div_ceil(2),
            parsing_huge: Semaphore::new(HUGE_BODIES),
            leisure: Semaphore::new(1),
        }
    }

    /// Room for a batch that is costly.
    pub fn admit_costly(
        &self,
        researcher: &Arc<str>,
        batch: &Batch,
        taken_back: &CancellationToken,
    ) -> Result<Claim, Problem> {
        let search_cost = search::batch_cost(&batch.params.options, batch.packed.len());
        let cost = match batch.params.work {
            Work::Lookup(_) | Work::Sequences(_) | Work::FilterMarks => search::LOOKUP_COST,
            Work::Sightings(_) => search_cost.max(search::LOOKUP_COST),
            Work::Search | Work::LeaseRefresh => search_cost,
        };
        let parts = cost * PARTS_OF_A_BATCH as f64;
        let mut claim = self.costly.claim(researcher, taken_back);
        match claim.resize((parts.ceil() as usize).max(1)) {
            Ok(()) => Ok(claim),
            Err(Shortage::Own) if batch.params.work.is_lookup() => Err(Problem::too_many_requests(
                "you have as many look-ups and costly searches under way as one researcher may; \
                 send fewer at once",
            )),
            Err(Shortage::Shared) if batch.params.work.is_lookup() => {
                Err(Problem::unavailable("this gateway has no room for another look-up; try again")
                    .because(Refusal::GatewayFull))
            }
            Err(Shortage::Own) => Err(Problem::too_many_requests(
                "you have as many costly searches under way as one researcher may; send fewer at \
                 once (--parallel), or use a narrower precursor tolerance and a k of at most 20",
            )),
            Err(Shortage::Shared) => Err(Problem::unavailable(
                "this gateway has no room for another costly search; try again, or use a narrower \
                 precursor tolerance and a k of at most 20",
            )
            .because(Refusal::GatewayFull)),
        }
    }

    pub fn costly_batches_in_flight(&self) -> f64 {
        self.costly.held() as f64 / PARTS_OF_A_BATCH as f64
    }

    /// Parses a body in the researcher's turn, so that their burst does not queue before others.
    pub async fn parse<T>(
        &self,
        researcher: &Arc<str>,
        bytes: usize,
        parse: impl FnOnce() -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let own = self.turns_of(researcher);
        let _own_huge = if bytes > HUGE_BODY_BYTES { Some(own.huge.lock().await) } else { None };
        let turns = &own.parsing;
        let turn = turns.try_acquire();
        let _turn = if turn.is_ok() {
            turn.ok()
        } else {
            let turn = turns.acquire().await.ok();
            // Lets the thread look at its sockets between two bodies of a burst.
            tokio::task::yield_now().await;
            turn
        };
        if bytes <= LARGE_BODY_BYTES {
            return parse();
        }
        let _shared = if bytes > HUGE_BODY_BYTES { self.turn_for_huge().await? } else { None };
        tokio::task::block_in_place(parse)
    }

    async fn turn_for_huge(&self) -> Result<Option<SemaphorePermit<'_>>, Problem> {
        let turn = tokio::time::timeout(LONGEST_WAIT, self.parsing_huge.acquire()).await;
        turn.map(Result::ok).map_err(|_| {
            Problem::unavailable(
                "this gateway is busy with other very large requests; try again, or send smaller \
                 ones (--batch-size)",
            )
            .because(Refusal::GatewayFull)
        })
    }

    /// Does work that has no deadline, one request at a time and researchers by turns. It can take
    /// seconds, so it holds no turn that a search or a look-up needs.
    pub async fn at_leisure<T>(&self, researcher: &Arc<str>, work: impl FnOnce() -> T) -> T {
        let own = self.turns_of(researcher);
        let _turn = own.leisure.lock().await;
        let _alone = self.leisure.acquire().await.ok();
        tokio::task::block_in_place(work)
    }

    fn turns_of(&self, researcher: &Arc<str>) -> Arc<Turns> {
        let new = || {
            let parsing = Semaphore::new(self.parsing_threads_for_one);
            Arc::new(Turns { parsing, huge: ().into(), leisure: ().into() })
        };
        self.turns.lock().entry(researcher.clone()).or_insert_with(new).clone()
    }
}

pub fn out_of_memory(shortage: Shortage) -> Problem {
    match shortage {
        Shortage::Own => Problem::too_many_requests(
            "your unfinished requests and unread answers take as much memory as one researcher may; \
             send fewer batches at once (--parallel)",
        ),
        Shortage::Shared => Problem::unavailable("too many requests are under way; try again")
            .because(Refusal::GatewayFull),
    }
}

pub fn taken_back() -> Problem {
    Problem::too_many_requests(
        "the gateway is full, and gave this request's place to a researcher who had less under way; \
         send fewer batches at once (--parallel)",
    )
}

#[cfg(test)]
mod tests {
    use search::{BatchParams, PackedBatch, Selection, View};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_huge_body_passes_those_of_one_researcher_and_is_refused_behind_several() {
        let (shares, gate) =
            (Arc::new(ResourceShares::new(8)), Arc::new(std::sync::OnceLock::new()));
        let (begin, mut begun) = tokio::sync::mpsc::unbounded_channel();
        let mut passed = Vec::new();
        for greedy in ["ada", "bo"] {
            for _ in 0..3 {
                let (shares, gate, begin) = (shares.clone(), gate.clone(), begin.clone());
                let parse = move || Ok((begin.send(()), *gate.wait()));
                tokio::spawn(async move { shares.parse(&greedy.into(), 32 << 20, parse).await });
            }
            begun.recv().await;
            let other = "cy".into();
            let parsing = shares.parse(&other, 9 << 20, || Ok(()));
            let outcome = tokio::time::timeout(Duration::from_secs(20), parsing).await;
            passed.push(outcome.ok().map(|it| it.is_ok()));
        }
        gate.set(()).unwrap();
        assert_eq!(passed, [Some(true), Some(false)]);
    }

    #[test]
    fn one_researchers_lookups_are_limited_and_leave_room_for_anothers() {
        let params =
            BatchParams { work: Work::Lookup("PEPTIDEK".into()), ..BatchParams::default() };
        let batch = View::default().route(params, PackedBatch::for_lookup(), &Selection::default());
        assert!(batch.params.is_costly());
        let (shares, taken_back) = (ResourceShares::new(1), CancellationToken::new());
        let admit = |researcher: &str| shares.admit_costly(&researcher.into(), &batch, &taken_back);
        let under_way = Vec::from_iter((0..100).map_while(|_| admit("greedy").ok()));
        assert_eq!(under_way.len(), 16);
        assert!(admit("other").is_ok());
    }
}
