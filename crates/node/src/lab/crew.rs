//! Which thread searches a round.
//!
//! Cheap rounds are searched where they arrive, since waking a thread would cost as much. Others
//! are cut into parts for the lab's cores. Costly ones have threads of their own, of a lower
//! priority, and so can never make an ordinary one wait.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use index::Searcher;
use parking_lot::{Condvar, Mutex};
use search::Reason;

use super::round::Round;

const CHEAP_ROUND: Duration = Duration::from_millis(8);
/// The guess of a round's cost may be far out, and the arriving thread must stay responsive.
const CHEAP_ROUND_PATIENCE: Duration = Duration::from_millis(40);
/// On a busy machine each thread gets an equal share, so a burst's backlog gathers at the largest
/// labs. A lab whose frames have waited this long therefore takes a few more threads,
const BEHIND: Duration = Duration::from_millis(45);
const CATCHING_UP_THREADS: usize = 3;
/// unless its rounds are too small to share.
const WORTH_SHARING: Duration = Duration::from_millis(1);
const COSTLY_PROBE: Duration = Duration::from_millis(2);
/// A costly search of a small lab is not worth a thread if it takes less than this.
const TRIVIAL_ROUND: Duration = Duration::from_micros(500);
/// This leaves costly threads a tenth of a core that an ordinary thread wants too.
const COSTLY_NICENESS: i32 = 10;
const PART: Duration = Duration::from_millis(3);
/// A round that would wait longer could not be answered in time.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
const MAX_QUEUED_ROUNDS: usize = 1024;
/// An idle thread ends after this long, and gives its memory back.
const IDLE_THREAD: Duration = Duration::from_secs(10);

pub struct Crew {
    searcher: Mutex<Searcher>,
    catching_up: Arc<Shift>,
    ordinary: Arc<Shift>,
    costly: Arc<Shift>,
}

impl Crew {
    pub fn new(threads: usize) -> Crew {
        Crew {
            searcher: Mutex::default(),
            catching_up: Shift::new(threads.clamp(1, CATCHING_UP_THREADS), Order::OldestFirst),
            ordinary: Shift::new(threads.max(1), Order::OldestFirst),
            costly: Shift::new(threads.div_ceil(4).max(1), Order::InTurns),
        }
    }

    /// `lag` is how long the round's frame waited before it was read.
    pub fn search(&self, round: Round, lag: Duration) {
        let (probes, cost) = (round.probe_count(), round.cost_per_probe());
        let total = cost * probes as u32;
        let is_behind =
            (lag >= BEHIND || self.catching_up.has_jobs()) && self.catching_up.max_threads > 1;
        let shift = if round.is_costly() && total > TRIVIAL_ROUND {
            &self.costly
        } else if total > CHEAP_ROUND {
            if cost < COSTLY_PROBE { &self.ordinary } else { &self.costly }
        } else if is_behind && total >= WORTH_SHARING {
            &self.catching_up
        } else if round
            .search(&mut self.searcher.lock(), 0..probes, Some(CHEAP_ROUND_PATIENCE))
            .is_ok()
        {
            return;
        } else if round.is_costly() {
            &self.costly
        } else {
            &self.ordinary
        };
        let part = (PART.as_nanos() / cost.as_nanos()).max(1) as usize;
        shift.add(Job { round: Arc::new(round), left: 0..probes, part });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Order {
    OldestFirst,
    /// A part of each round in turn, so that one long search does not hold up a shorter one.
    InTurns,
}

/// A queue, and threads that exist only while it has had work lately.
struct Shift {
    max_threads: usize,
    order: Order,
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    threads: usize,
}

struct Job {
    round: Arc<Round>,
    left: Range<usize>,
    part: usize,
}

impl Shift {
    fn new(max_threads: usize, order: Order) -> Arc<Shift> {
        Arc::new(Shift { max_threads, order, queue: Mutex::default(), has_work: Condvar::new() })
    }

    fn has_jobs(&self) -> bool {
        !self.queue.lock().jobs.is_empty()
    }

    fn add(self: &Arc<Self>, job: Job) {
        let mut queue = self.queue.lock();
        let is_behind = self.order == Order::OldestFirst
            && queue.jobs.front().is_some_and(|job| job.round.arrival.elapsed() > LONGEST_WAIT);
        if is_behind || queue.jobs.len() >= MAX_QUEUED_ROUNDS {
            return job.round.refuse(Reason::Overloaded);
        }
        queue.jobs.push_back(job);
        self.call_one_more(&mut queue);
    }

    fn call_one_more(self: &Arc<Self>, queue: &mut Queue) {
        if self.has_work.notify_one() || queue.threads == self.max_threads {
            return;
        }
        let shift = self.clone();
        match std::thread::Builder::new().name("search".into()).spawn(move || shift.work()) {
            Ok(_) => queue.threads += 1,
            Err(error) => tracing::warn!(%error, "cannot start a search thread"),
        }
    }

    fn work(self: Arc<Self>) {
        // Linux gives each thread a priority of its own. Elsewhere this would slow the whole lab.
        if cfg!(target_os = "linux") && self.order == Order::InTurns {
            let _ = rustix::process::nice(COSTLY_NICENESS);
        }
        let mut searcher = Searcher::default();
        while let Some((round, part)) = self.next_part() {
            round.search(&mut searcher, part, None).expect("only patience runs out");
        }
    }

    fn next_part(self: &Arc<Self>) -> Option<(Arc<Round>, Range<usize>)> {
        let mut queue = self.queue.lock();
        let mut job = loop {
            if self.order == Order::InTurns {
                queue.jobs.retain(|job| !job.round.is_cancelled());
            }
            if let Some(job) = queue.jobs.pop_front() {
                break job;
            }
            if self.has_work.wait_for(&mut queue, IDLE_THREAD).timed_out() && queue.jobs.is_empty()
            {
                queue.threads -= 1;
                return None;
            }
        };
        let part = job.left.start..job.left.end.min(job.left.start + job.part);
        job.left.start = part.end;
        let round = job.round.clone();
        match self.order {
            _ if job.left.is_empty() => {}
            Order::OldestFirst => queue.jobs.push_front(job),
            Order::InTurns => queue.jobs.push_back(job),
        }
        if !queue.jobs.is_empty() {
            self.call_one_more(&mut queue);
        }
        Some((round, part))
    }
}
