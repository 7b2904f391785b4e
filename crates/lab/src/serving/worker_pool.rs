//! A queue of search jobs, and threads that exist only while it has had work lately.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use index::Searcher;
use parking_lot::{Condvar, Mutex};
use search::Reason;

use super::search_job::SearchJob;
use crate::niceness;

/// An ordinary job has one thread, which is cheapest, and twice as many each time that it has
/// waited this long.
const DOUBLE_THREADS_AFTER: Duration = Duration::from_millis(30);
/// A job that would wait longer could not be answered in time.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
const MAX_QUEUED_JOBS: usize = 1024;
const COUNT_CORES_EVERY: Duration = Duration::from_secs(2);
/// An idle thread ends after this long, and gives its memory back.
const IDLE_THREAD: Duration = Duration::from_secs(10);

/// Which searches a pool takes.
#[derive(Clone, Copy, PartialEq)]
pub enum SearchCost {
    /// The oldest job goes first.
    Ordinary,
    /// A part of each job goes in turn, so that one long search does not hold up a shorter one.
    Costly,
}

pub struct WorkerPool {
    max_threads: usize,
    cost: SearchCost,
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<QueuedJob>,
    threads: usize,
    /// The threads that are not waiting for work.
    awake: usize,
    cores: Option<(usize, Instant)>,
}

impl Queue {
    /// The cores that the lab may use now. More threads than that would finish nothing sooner, and
    /// would take a shared core from a lab that has fewer.
    fn cores(&mut self) -> usize {
        self.cores.take_if(|(_, counted)| counted.elapsed() > COUNT_CORES_EVERY);
        self.cores
            .get_or_insert_with(|| {
                (std::thread::available_parallelism().map_or(1, usize::from), Instant::now())
            })
            .0
    }
}

struct QueuedJob {
    search_job: Arc<SearchJob>,
    /// The first entry that no thread has taken.
    next: usize,
}

impl WorkerPool {
    pub fn new(cost: SearchCost, max_threads: usize) -> Arc<WorkerPool> {
        Arc::new(WorkerPool {
            max_threads,
            cost,
            queue: Mutex::default(),
            has_work: Condvar::new(),
        })
    }

    pub fn is_busy(&self) -> bool {
        self.queue.lock().awake > 0
    }

    /// Queues the job's entries from `first` on.
    pub fn add(self: &Arc<Self>, search_job: SearchJob, first: usize) {
        let mut queue = self.queue.lock();
        let is_late = |job: &QueuedJob| job.search_job.arrival.elapsed() > LONGEST_WAIT;
        let is_behind =
            self.cost == SearchCost::Ordinary && queue.jobs.front().is_some_and(is_late);
        if is_behind || queue.jobs.len() >= MAX_QUEUED_JOBS {
            return search_job.refuse(Reason::Overloaded);
        }
        queue.jobs.push_back(QueuedJob { search_job: Arc::new(search_job), next: first });
        self.call_one_more(&mut queue);
    }

    /// Wakes or starts a thread, if the queue needs one more.
    fn call_one_more(self: &Arc<Self>, queue: &mut Queue) {
        let Some(oldest) = queue.jobs.front() else { return };
        let doublings = oldest.search_job.age().div_duration_f64(DOUBLE_THREADS_AFTER).floor();
        let is_needed = self.cost == SearchCost::Costly || (queue.awake as f64) < doublings.exp2();
        if !is_needed || queue.awake >= queue.cores() {
            return;
        }
        if self.has_work.notify_one() {
            return queue.awake += 1;
        }
        if queue.threads == self.max_threads {
            return;
        }
        let pool = self.clone();
        match std::thread::Builder::new().name("search".into()).spawn(move || pool.work()) {
            Ok(_) => (queue.threads, queue.awake) = (queue.threads + 1, queue.awake + 1),
            Err(error) => tracing::warn!(%error, "cannot start a search thread"),
        }
    }

    fn work(self: Arc<Self>) {
        if self.cost == SearchCost::Costly {
            niceness::adopt();
        }
        let mut searcher = Searcher::default();
        while let Some((search_job, part)) = self.next_part() {
            search_job.search(&mut searcher, part, None).expect("it has no time limit");
        }
    }

    fn next_part(self: &Arc<Self>) -> Option<(Arc<SearchJob>, Range<usize>)> {
        let mut queue = self.queue.lock();
        let mut job = loop {
            if self.cost == SearchCost::Costly {
                queue.jobs.retain(|job| !job.search_job.is_cancelled());
            }
            if queue.awake <= queue.cores()
                && let Some(job) = queue.jobs.pop_front()
            {
                break job;
            }
            queue.awake -= 1;
            if self.has_work.wait_for(&mut queue, IDLE_THREAD).timed_out() {
                // A job may have come just as the wait ended, and found nobody to wake.
                if queue.jobs.is_empty() || queue.awake > 0 {
                    queue.threads -= 1;
                    return None;
                }
                queue.awake += 1;
            }
        };
        let search_job = job.search_job.clone();
        let part = search_job.part_from(job.next);
        job.next = part.end;
        match self.cost {
            _ if part.end == search_job.entry_count() => {}
            SearchCost::Ordinary => queue.jobs.push_front(job),
            SearchCost::Costly => queue.jobs.push_back(job),
        }
        self.call_one_more(&mut queue);
        Some((search_job, part))
    }
}
