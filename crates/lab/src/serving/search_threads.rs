//! Which thread searches a job.
//!
//! A job starts where it arrives, since waking a thread costs as much as most jobs of a thin lab.
//! What is left after a few milliseconds goes to other threads, and the longer it waits, to the
//! more. So nothing is guessed about the size of the lab or the speed of its machine.
//!
//! Costly jobs have threads of their own, of a lower priority, and so can never make an ordinary
//! one wait. A job that [overruns](super::overruns) is moved there.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use index::Searcher;
use parking_lot::Mutex;

use super::overruns::{CpuStopwatch, Overruns};
use super::search_job::{SearchJob, Unfinished};
use super::worker_pool::{SearchCost, WorkerPool};
use crate::niceness::thread_cpu_time;

/// The arriving thread begins no further part of a job after this much CPU time,
const INLINE_CPU: Duration = Duration::from_millis(5);
/// and gives up a single part after this much. It has the lab's sockets to serve too. By the wall
/// clock, a lab that is short of CPU would throw away work that it then has to do again.
const LONGEST_INLINE_PART: Duration = Duration::from_millis(40);
/// A costly job is not worth a thread if it cannot have more candidates than this.
const TRIVIAL_CANDIDATES: u64 = 16_000;

pub struct SearchThreads {
    searcher: Mutex<Searcher>,
    ordinary: Arc<WorkerPool>,
    costly: Arc<WorkerPool>,
    overruns: Overruns,
}

impl SearchThreads {
    pub fn new(threads: usize) -> Arc<SearchThreads> {
        Arc::new_cyclic(|own: &Weak<SearchThreads>| {
            let pool = |cost, threads: usize| {
                let own = own.clone();
                WorkerPool::new(cost, threads.max(1), move |searcher, job, part| {
                    if let Some(own) = own.upgrade() {
                        own.search_part(searcher, job, part, None);
                    }
                })
            };
            SearchThreads {
                searcher: Mutex::default(),
                ordinary: pool(SearchCost::Ordinary, threads),
                costly: pool(SearchCost::Costly, threads.div_ceil(4)),
                overruns: Overruns::default(),
            }
        })
    }

    /// Searches the job or queues it. Either way, it sends its own replies.
    pub fn search(&self, job: SearchJob) {
        if job.is_costly() {
            self.place(job);
        } else if !self.moves_overrunners(&job) {
            self.ordinary.sort_out(job).into_iter().for_each(|job| self.place(job));
        }
    }

    fn place(&self, job: SearchJob) {
        let (pool, starts_here) = if job.is_costly() {
            (&self.costly, job.most_candidates() <= TRIVIAL_CANDIDATES)
        } else {
            // A short job, such as a first wave's, does not wait behind long ones.
            (&self.ordinary, !job.gives_way() && (job.is_short() || !self.ordinary.is_busy()))
        };
        // This thread has the lab's sockets to serve.
        let rest = if starts_here && !job.may_wait_for_disk() { self.start(&job) } else { Some(0) };
        if let Some(first) = rest {
            pool.add(job, first);
        }
    }

    /// Searches on this thread for a while, and returns the first entry that is left, if any.
    fn start(&self, job: &SearchJob) -> Option<usize> {
        // By the wall clock, every thin lab of a busy machine would start threads, and grow by a
        // tenth. This one takes a system call, and most jobs of a thin lab have one part.
        let started = if job.is_short() { Duration::ZERO } else { thread_cpu_time() };
        let (mut searcher, mut next) = (self.searcher.lock(), 0);
        loop {
            let part = job.part_from(next);
            match self.search_part(&mut searcher, job, part.clone(), Some(LONGEST_INLINE_PART)) {
                Some(Unfinished::OutOfTime) => return Some(next),
                Some(Unfinished::Overran) => return None,
                None => {}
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

    /// A job that has overrun is replaced by others, which are queued.
    fn search_part(
        &self,
        searcher: &mut Searcher,
        job: &SearchJob,
        part: Range<usize>,
        time_limit: Option<Duration>,
    ) -> Option<Unfinished> {
        if self.moves_overrunners(job) {
            return Some(Unfinished::Overran);
        }
        let cpu = CpuStopwatch::start(Instant::now());
        let unfinished = job.search(searcher, part, time_limit, &cpu).err();
        if !job.is_costly() {
            self.ordinary.charge(job, cpu.stop());
        }
        if unfinished == Some(Unfinished::Overran) && !job.is_cancelled() {
            // Among several researchers, the one to blame shows once each request is searched alone.
            if job.researchers().all(|researcher| researcher == job.researcher()) {
                self.overruns.note(job.researcher());
            }
            self.replace(job, true);
        }
        unfinished
    }

    /// Replaces an ordinary job that has a request of someone who has overrun lately.
    fn moves_overrunners(&self, job: &SearchJob) -> bool {
        let has_any = !job.is_costly()
            && !self.overruns.is_empty()
            && job.researchers().any(|it| self.overruns.is_recent(it));
        if has_any {
            self.replace(job, false);
        }
        has_any
    }

    fn replace(&self, job: &SearchJob, apart: bool) {
        for job in job.replace(|researcher| self.overruns.is_recent(researcher), apart) {
            if job.is_costly() { &self.costly } else { &self.ordinary }.add(job, 0);
        }
    }
}
