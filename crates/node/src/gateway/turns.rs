//! Whose body a gateway parses next, and which requests it refuses when it is short of CPU.
//!
//! Parsing is most of a batch's work here, and comes first. So it gives way to all else: replies,
//! answers and refusals wait for one body at most, and what has been parsed is also finished. The only
//! queue that can then grow is the one for a turn, and nobody waits long in that.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use api::{Problem, Refusal};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

/// Reading a larger body would hold up the other batches on its thread.
const LARGE_BODY_BYTES: usize = 2 << 20;
/// A body can take several times its size once it is parsed, so only a few larger ones are at once.
const HUGE_BODY_BYTES: usize = 8 << 20;
const HUGE_BODIES: usize = 2;
/// For a body's turns together, however long its deadline.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A body that would wait for longer, at the pace of those before it, is refused at once.
const LONGEST_LIKELY_WAIT: Duration = Duration::from_millis(400);
/// The pace is a mean over about so many turns.
const TURNS_OF_A_PACE: u32 = 16;
/// A queue that has not been empty for that long is no burst, and a long one helps nobody. So many
/// requests for each place keep the threads busy.
const LONGEST_STANDING_QUEUE: usize = 8;

pub(super) struct Turns {
    /// An entry for each researcher who has ever searched here.
    own: Mutex<HashMap<Arc<str>, Arc<OwnTurns>>>,
    threads_for_one: usize,
    /// Bodies wait only behind those of their own size.
    ordinary: Queue,
    large: Queue,
    huge: Queue,
    /// For long answers, which take threads of their own.
    writing: Semaphore,
    leisure: Semaphore,
}

/// One researcher's. Only with one of these may a request wait for a turn that all share, so their
/// burst does not queue before others.
struct OwnTurns {
    parsing: Queue,
    huge: Queue,
    leisure: tokio::sync::Mutex<()>,
}

struct Queue {
    places: Semaphore,
    longest_standing: usize,
    waiting: Mutex<Waiting>,
}

struct Waiting {
    count: usize,
    /// Since when some have waited.
    since: Instant,
    /// A queue that runs empty by chance amid refusals must not pass for a new burst.
    last_refusal: Option<Instant>,
    /// The mean time from one waiter's turn to the next, and when the latest came.
    pace: Duration,
    last_turn: Instant,
}

impl Turns {
    pub fn new(threads: usize) -> Turns {
        Turns {
            own: Mutex::default(),
            threads_for_one: threads.div_ceil(2),
            ordinary: Queue::new(threads),
            large: Queue::new(threads),
            huge: Queue::new(HUGE_BODIES),
            writing: Semaphore::new(threads.div_ceil(2)),
            leisure: Semaphore::new(1),
        }
    }

    /// Refuses a request that would get no turn now, so that its body need not be kept.
    pub fn refuse_if_full(&self, researcher: &Arc<str>, bytes: usize) -> Result<(), Problem> {
        if self.own_turns(researcher).queue_for(bytes).refuses() {
            return Err(too_many_of_own());
        }
        if self.queue_for(bytes).refuses() { Err(short_of_cpu()) } else { Ok(()) }
    }

    /// Parses a body of so many `bytes` in its turn, or refuses it if that does not come soon, or by
    /// its `last_wait`.
    pub async fn parse<T>(
        &self,
        researcher: &Arc<str>,
        bytes: usize,
        last_wait: Option<std::time::Instant>,
        parse: impl FnOnce() -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let (own, soon) = (self.own_turns(researcher), Instant::now() + LONGEST_WAIT);
        let until = last_wait.map_or(soon, |last| soon.min(last.into()));
        let _own = own.queue_for(bytes).wait(until).await.ok_or_else(too_many_of_own)?;
        let _shared = self.queue_for(bytes).wait(until).await.ok_or_else(short_of_cpu)?;
        after_all_else(bytes, parse).await
    }

    /// Does further work on so many `bytes` for a request that is under way, whose deadline alone ends
    /// the wait.
    pub async fn go_on<T>(
        &self,
        researcher: &Arc<str>,
        bytes: usize,
        work: impl FnOnce() -> T,
    ) -> T {
        let own = self.own_turns(researcher);
        let _own = own.queue_for(bytes).places.acquire().await.ok();
        let _shared =
            if bytes > LARGE_BODY_BYTES { self.writing.acquire().await.ok() } else { None };
        after_all_else(bytes, work).await
    }

    /// Does work that has no deadline, one request at a time and researchers by turns. It can take
    /// seconds, so it holds no turn that a search or a look-up needs.
    pub async fn at_leisure<T>(&self, researcher: &Arc<str>, work: impl FnOnce() -> T) -> T {
        let own = self.own_turns(researcher);
        let _turn = own.leisure.lock().await;
        let _alone = self.leisure.acquire().await.ok();
        tokio::task::block_in_place(work)
    }

    fn queue_for(&self, bytes: usize) -> &Queue {
        match bytes {
            ..=LARGE_BODY_BYTES => &self.ordinary,
            _ if bytes <= HUGE_BODY_BYTES => &self.large,
            _ => &self.huge,
        }
    }

    fn own_turns(&self, researcher: &Arc<str>) -> Arc<OwnTurns> {
        let new = || {
            let parsing = Queue::new(self.threads_for_one);
            Arc::new(OwnTurns { parsing, huge: Queue::new(1), leisure: ().into() })
        };
        self.own.lock().entry(researcher.clone()).or_insert_with(new).clone()
    }
}

async fn after_all_else<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    net::http::give_way().await;
    if bytes <= LARGE_BODY_BYTES { work() } else { tokio::task::block_in_place(work) }
}

impl OwnTurns {
    fn queue_for(&self, bytes: usize) -> &Queue {
        if bytes <= HUGE_BODY_BYTES { &self.parsing } else { &self.huge }
    }
}

impl Queue {
    fn new(places: usize) -> Queue {
        let now = Instant::now();
        Queue {
            places: Semaphore::new(places),
            longest_standing: places * LONGEST_STANDING_QUEUE,
            waiting: Mutex::new(Waiting {
                count: 0,
                since: now,
                last_refusal: None,
                pace: Duration::ZERO,
                last_turn: now,
            }),
        }
    }

    fn refuses(&self) -> bool {
        let (mut waiting, now) = (self.waiting.lock(), Instant::now());
        let is_standing = now - waiting.since > LONGEST_WAIT
            || waiting.last_refusal.is_some_and(|then| now - then < LONGEST_WAIT);
        let is_too_long = waiting.pace * waiting.count as u32 > LONGEST_LIKELY_WAIT;
        let is_full = (is_standing || is_too_long) && waiting.count >= self.longest_standing;
        if is_full {
            waiting.last_refusal = Some(now);
        }
        is_full
    }

    /// A place, unless the queue is full or none is free by then.
    async fn wait(&self, until: Instant) -> Option<SemaphorePermit<'_>> {
        if let Ok(place) = self.places.try_acquire() {
            return Some(place);
        }
        let _waiter = (!self.refuses()).then(|| Waiter::join(self))?;
        let place = timeout_at(until, self.places.acquire()).await.ok()?.ok()?;
        let (Waiting { since, pace, last_turn, .. }, now) =
            (&mut *self.waiting.lock(), Instant::now());
        let took = now - std::mem::replace(last_turn, now).max(*since);
        // One pause of the process must not pass for its pace.
        *pace =
            (*pace * (TURNS_OF_A_PACE - 1) + took.min(LONGEST_LIKELY_WAIT / 4)) / TURNS_OF_A_PACE;
        Some(place)
    }
}

/// Leaves the count even if its request is dropped.
struct Waiter<'a>(&'a Queue);

impl Waiter<'_> {
    fn join(queue: &Queue) -> Waiter<'_> {
        let Waiting { count, since, .. } = &mut *queue.waiting.lock();
        if *count == 0 {
            *since = Instant::now();
        }
        *count += 1;
        Waiter(queue)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().count -= 1;
    }
}

fn too_many_of_own() -> Problem {
    Problem::too_many_requests(
        "your requests come faster than this gateway reads one researcher's; send fewer at once \
         (--parallel), or smaller ones (--batch-size)",
    )
}

fn short_of_cpu() -> Problem {
    Problem::unavailable(
        "this gateway gets more requests than it can read; try again, or use another gateway",
    )
    .because(Refusal::GatewayFull)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_huge_body_passes_those_of_one_researcher_and_is_refused_behind_several() {
        let (turns, gate) = (Arc::new(Turns::new(8)), Arc::new(std::sync::OnceLock::new()));
        let (begin, mut begun) = tokio::sync::mpsc::unbounded_channel();
        let mut passed = Vec::new();
        for greedy in ["ada", "bo"] {
            for _ in 0..3 {
                let (turns, gate, begin) = (turns.clone(), gate.clone(), begin.clone());
                let parse = move || Ok((begin.send(()), *gate.wait()));
                tokio::spawn(
                    async move { turns.parse(&greedy.into(), 32 << 20, None, parse).await },
                );
            }
            begun.recv().await;
            let other = "cy".into();
            let parsing = turns.parse(&other, 9 << 20, None, || Ok(()));
            let outcome = tokio::time::timeout(Duration::from_secs(20), parsing).await;
            passed.push(outcome.ok().map(|it| it.is_ok()));
        }
        gate.set(()).unwrap();
        assert_eq!(passed, [Some(true), Some(false)]);
    }

    #[tokio::test(start_paused = true)]
    async fn both_waits_of_a_body_have_one_limit_and_end_by_its_deadline() {
        let (turns, ada, ms) = (Turns::new(1), "ada".into(), Duration::from_millis);
        let (own, _shared) = (turns.own_turns(&ada), turns.ordinary.places.acquire().await);
        for (last_wait, waited) in [(None, LONGEST_WAIT), (Some(ms(450)), ms(450))] {
            let (began, place) = (Instant::now(), own.parsing.places.acquire().await);
            let free_own = async {
                tokio::time::sleep(ms(400)).await;
                drop(place);
            };
            let last_wait = last_wait.map(|after| (began + after).into_std());
            let (outcome, ()) = tokio::join!(turns.parse(&ada, 0, last_wait, || Ok(())), free_own);
            assert_eq!((outcome.unwrap_err().status, began.elapsed()), (503, waited));
        }
    }

    /// The wait of each request that comes after so many milliseconds, and whether it got a place,
    /// which it keeps for 10 ms.
    async fn waits(arrivals: impl Iterator<Item = u64>) -> Vec<(Duration, bool)> {
        let (queue, ms) = (Queue::new(1), Duration::from_millis);
        let request = async |after| {
            tokio::time::sleep(ms(after)).await;
            let (came, place) = (Instant::now(), queue.wait(Instant::now() + LONGEST_WAIT).await);
            let outcome = (came.elapsed(), place.is_some());
            tokio::time::sleep(ms(10)).await;
            outcome
        };
        futures::future::join_all(arrivals.map(request)).await
    }

    #[tokio::test(start_paused = true)]
    async fn bursts_wait_and_none_is_refused() {
        let bursts = (0..400).map(|request| request / 40 * 450);
        assert!(waits(bursts).await.iter().all(|(_, has_place)| *has_place));
    }

    #[tokio::test(start_paused = true)]
    async fn past_the_limit_every_place_is_used_and_the_rest_is_refused_at_once() {
        for every_ms in [8, 5, 2, 1] {
            let all = waits((0..5000).step_by(every_ms)).await;
            let slow = all.iter().filter(|(wait, has_place)| !has_place && !wait.is_zero()).count();
            assert!(
                slow * 100 <= all.iter().filter(|(_, has_place)| !has_place).count(),
                "{slow} at {every_ms}"
            );
            let later = &all[2000 / every_ms..];
            let longest_wait = |has_place| Duration::from_millis(if has_place { 90 } else { 0 });
            assert!(later.iter().all(|&(wait, has_place)| wait <= longest_wait(has_place)));
            assert!(later.iter().filter(|(_, has_place)| *has_place).count() >= 295);
        }
    }
}
