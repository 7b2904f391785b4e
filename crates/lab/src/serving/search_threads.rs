//! Which thread searches a job.
//!
//! A job starts where it arrives, since waking a thread costs as much as most jobs of a thin lab.
//! What is left after a few milliseconds goes to other threads, and the longer it waits, to the
//! more. So nothing is guessed about the size of the lab or the speed of its machine.
//!
//! Costly jobs have threads of their own, of a lower priority, and so can never make an ordinary
//! one wait.

use std::sync::Arc;
use std::time::Duration;

use index::Searcher;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::search_job::SearchJob;
use super::worker_pool::{SearchCost, WorkerPool};

/// The arriving thread begins no further part of a job after this much CPU time,
const INLINE_CPU: Duration = Duration::from_millis(5);
/// and gives up a single part after this long. It has the lab's sockets to serve too.
const LONGEST_INLINE_PART: Duration = Duration::from_millis(40);
/// A costly job is not worth a thread if it cannot have more candidates than this.
const TRIVIAL_CANDIDATES: u64 = 16_000;

pub struct SearchThreads {
    searcher: Mutex<Searcher>,
    ordinary: Arc<WorkerPool>,
    costly: Arc<WorkerPool>,
}

impl SearchThreads {
    pub fn new(threads: usize) -> SearchThreads {
        SearchThreads {
            searcher: Mutex::default(),
            ordinary: WorkerPool::new(SearchCost::Ordinary, threads.max(1)),
            costly: WorkerPool::new(SearchCost::Costly, threads.div_ceil(4).max(1)),
        }
    }

    /// Searches the job or queues it. Either way, it sends its own replies.
    pub fn search(&self, job: SearchJob) {
        let (pool, starts_here) = if job.is_costly() {
            (&self.costly, job.most_candidates() <= TRIVIAL_CANDIDATES)
        } else {
            // A short job, such as a first wave's, does not wait behind long ones.
            (&self.ordinary, job.is_short() || !self.ordinary.is_busy())
        };
        let rest = if starts_here { self.start(&job) } else { Some(0) };
        if let Some(first) = rest {
            pool.add(job, first);
        }
    }

    /// Searches on this thread for a while, and returns the first entry that is left, if any.
    fn start(&self, job: &SearchJob) -> Option<usize> {
        // Reading that clock is a system call, and most jobs of a thin lab have one part.
        let started = if job.is_short() { Duration::ZERO } else { thread_cpu_time() };
        let (mut searcher, mut next) = (self.searcher.lock(), 0);
        loop {
            let part = job.part_from(next);
            if job.search(&mut searcher, part.clone(), Some(LONGEST_INLINE_PART)).is_err() {
                return Some(next);
            }
            next = part.end;
            if next == job.entry_count() {
                return None;
            }
            if thread_cpu_time() - started >= INLINE_CPU {
                return Some(next);
            }
        }
    }
}

/// By the wall clock, every thin lab of a busy machine would start threads, and grow by a tenth.
fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
