//! A queue of search jobs, and threads that exist only while it has had work lately.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use index::Searcher;
use parking_lot::{Condvar, Mutex};
use search::{Reason, ThreadCount, Turns};

use super::search_job::SearchJob;
use super::turns::send_to_the_back;
use crate::niceness;

/// A job that would wait longer could not be answered in time.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
const MAX_QUEUED_JOBS: usize = 1024;
const MAX_COSTLY_JOBS_OF_ONE_RESEARCHER: usize = MAX_QUEUED_JOBS / 2;
const COUNT_CORES_EVERY: Duration = Duration::from_secs(2);
/// An idle thread ends after this long, and gives its memory back.
const IDLE_THREAD: Duration = Duration::from_secs(10);

/// Which searches a pool takes.
#[derive(Clone, Copy, PartialEq)]
pub enum SearchCost {
    /// The oldest job goes first, unless it [gives way](Turns).
    Ordinary,
    /// Researchers take turns, and so do each one's jobs, a part at a time, but for sightings.
    /// One part can take many seconds, so there is one thread more than a single researcher may have.
    Costly,
}

type SearchPart = Box<dyn Fn(&mut Searcher, &SearchJob, Range<usize>) + Send + Sync>;

pub struct WorkerPool {
    /// Apart from the spare one for costly jobs.
    max_threads: usize,
    search_part: SearchPart,
    /// Tests put one here that fails.
    pub(super) new_thread: fn() -> thread::Builder,
    cost: SearchCost,
    queue: Mutex<Queue>,
    has_work: Condvar,
}

struct Queue {
    jobs: VecDeque<QueuedJob>,
    /// Only ordinary jobs are charged to these two.
    turns: Turns,
    thread_count: ThreadCount,
    threads: usize,
    /// The threads that are not waiting for work.
    awake: usize,
    cores: Option<(usize, Instant)>,
    /// A costly job is here once for each thread that searches it.
    running: Vec<Arc<SearchJob>>,
}

impl Queue {
    fn new(max_threads: usize) -> Queue {
        let (jobs, thread_count, threads, awake, cores, running) = Default::default();
        Queue { jobs, turns: Turns::new(max_threads), thread_count, threads, awake, cores, running }
    }

    /// Those that no thread has taken.
    fn parts(&self) -> usize {
        self.jobs.iter().map(|job| job.search_job.parts_from(job.next)).sum()
    }

    /// How long the oldest job has waited.
    fn age(&self) -> Duration {
        self.jobs.front().map_or(Duration::ZERO, |job| job.search_job.age())
    }

    /// The cores that the lab may use now. More threads than that would finish nothing sooner, and
    /// would take a shared core from a lab that has fewer.
    fn cores(&mut self) -> usize {
        self.cores.take_if(|(_, counted)| counted.elapsed() > COUNT_CORES_EVERY);
        self.cores
            .get_or_insert_with(|| {
                (thread::available_parallelism().map_or(1, usize::from), Instant::now())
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
    pub fn new(
        cost: SearchCost,
        max_threads: usize,
        search_part: impl Fn(&mut Searcher, &SearchJob, Range<usize>) + Send + Sync + 'static,
    ) -> Arc<WorkerPool> {
        Arc::new(WorkerPool {
            max_threads,
            search_part: Box::new(search_part),
            new_thread: thread::Builder::new,
            cost,
            queue: Mutex::new(Queue::new(max_threads)),
            has_work: Condvar::new(),
        })
    }

    pub fn is_busy(&self) -> bool {
        self.queue.lock().awake > 0
    }

    /// Splits off the requests of a new ordinary job that must give way, and tells the leaf of them.
    pub fn sort_out(&self, search_job: SearchJob) -> Vec<SearchJob> {
        let queue = self.queue.lock();
        let jobs = search_job.split(&queue.turns);
        jobs.iter().for_each(|job| job.give_way_if_due(&queue.turns, queue.age()));
        jobs
    }

    /// An ordinary job has `used` so much processor time, here or where it arrived.
    pub fn charge(&self, search_job: &SearchJob, used: Duration) {
        let queue = &mut *self.queue.lock();
        search_job.charge(&mut queue.turns, used);
        let age = queue.age();
        queue.jobs.iter().for_each(|job| job.search_job.give_way_if_due(&queue.turns, age));
    }

    /// Queues the job's entries from `first` on.
    pub fn add(self: &Arc<Self>, search_job: SearchJob, first: usize) {
        let mut queue = self.queue.lock();
        let is_late = |job: &QueuedJob| job.search_job.arrival.elapsed() > LONGEST_WAIT;
        let is_theirs = |job: &&QueuedJob| job.search_job.researcher() == search_job.researcher();
        let is_ahead = |job: &&QueuedJob| search_job.gives_way() || !job.search_job.gives_way();
        let is_behind = match self.cost {
            SearchCost::Ordinary => queue.jobs.iter().find(is_ahead).is_some_and(is_late),
            SearchCost::Costly => {
                queue.jobs.iter().filter(is_theirs).count() >= MAX_COSTLY_JOBS_OF_ONE_RESEARCHER
                    || !search_job.claim_memory()
            }
        };
        if is_behind || queue.jobs.iter().filter(is_ahead).count() >= MAX_QUEUED_JOBS {
            return search_job.refuse(Reason::Overloaded);
        }
        // Only the last, so that a request overtakes none that came before it.
        let waiting = queue.jobs.back_mut().filter(|job| job.next == 0 && first == 0);
        match waiting.and_then(|job| Arc::get_mut(&mut job.search_job)) {
            Some(waiting) if waiting.may_join(&search_job) => waiting.join(search_job),
            _ => queue.jobs.push_back(QueuedJob { search_job: Arc::new(search_job), next: first }),
        }
        self.call_one_more(&mut queue);
    }

    fn spare_threads(&self) -> usize {
        usize::from(self.cost == SearchCost::Costly)
    }

    /// The place of the job whose turn it is. Of costly ones, that is the first whose researcher may
    /// have another thread.
    fn next_job(&self, queue: &mut Queue) -> Option<usize> {
        if self.cost == SearchCost::Ordinary {
            let next = queue.turns.next(queue.jobs.iter().map(|job| job.search_job.gives_way()));
            return (!queue.jobs.is_empty()).then_some(next);
        }
        let most = self.max_threads.min(queue.cores());
        queue.jobs.iter().position(|job| {
            let theirs = |it: &&Arc<SearchJob>| it.researcher() == job.search_job.researcher();
            queue.running.iter().filter(theirs).count() < most
        })
    }

    /// Wakes or starts a thread, if the queue needs one more.
    fn call_one_more(self: &Arc<Self>, queue: &mut Queue) {
        let Some(next) = self.next_job(queue) else { return };
        let age = queue.jobs[next].search_job.age();
        let is_needed = self.cost == SearchCost::Costly
            || queue.awake < queue.thread_count.wanted(age, queue.parts());
        if !is_needed || queue.awake >= queue.cores() + self.spare_threads() {
            return;
        }
        if self.has_work.notify_one() {
            return queue.awake += 1;
        }
        if queue.threads == self.max_threads + self.spare_threads() {
            return;
        }
        let pool = self.clone();
        match (self.new_thread)().name("search".into()).spawn(move || pool.work()) {
            Ok(_) => (queue.threads, queue.awake) = (queue.threads + 1, queue.awake + 1),
            Err(error) => tracing::warn!(%error, "cannot start a search thread"),
        }
        // Nobody would take these, and their age would get every later job refused.
        if queue.threads == 0 {
            queue.jobs.drain(..).for_each(|job| job.search_job.refuse(Reason::Overloaded));
        }
    }

    fn work(self: Arc<Self>) {
        if self.cost == SearchCost::Costly {
            niceness::adopt();
            niceness::pace();
        }
        let mut searcher = Searcher::default();
        while let Some((search_job, part)) = self.next_part() {
            let (began, cpu_before) = (Instant::now(), niceness::thread_cpu_time());
            (self.search_part)(&mut searcher, &search_job, part);
            let (used, took) = (niceness::thread_cpu_time() - cpu_before, began.elapsed());
            let Queue { running, thread_count, .. } = &mut *self.queue.lock();
            if self.cost == SearchCost::Ordinary {
                thread_count.note_part(used, took);
            }
            if let Some(place) = running.iter().position(|job| Arc::ptr_eq(job, &search_job)) {
                running.swap_remove(place);
            }
        }
    }

    fn next_part(self: &Arc<Self>) -> Option<(Arc<SearchJob>, Range<usize>)> {
        let mut queue = self.queue.lock();
        let (place, mut job) = loop {
            queue.jobs.retain(|job| !job.search_job.is_cancelled());
            if queue.awake <= queue.cores() + self.spare_threads()
                && queue.awake <= queue.thread_count.most(queue.parts())
                && let Some(place) = self.next_job(&mut queue)
                && let Some(job) = queue.jobs.remove(place)
            {
                break (place, job);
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
            if self.cost == SearchCost::Costly {
                niceness::pace();
            }
        };
        let search_job = job.search_job.clone();
        let part = search_job.part_from(job.next);
        job.next = part.end;
        match self.cost {
            _ if part.end == search_job.entry_count() => {}
            // Many sightings of one size that took turns would all end late.
            SearchCost::Costly if !search_job.is_of_sightings() => queue.jobs.push_back(job),
            _ => queue.jobs.insert(place, job),
        }
        if self.cost == SearchCost::Costly {
            queue.running.push(search_job.clone());
            let researcher = search_job.researcher();
            send_to_the_back(&mut queue.jobs, |job| job.search_job.researcher() == researcher);
        }
        self.call_one_more(&mut queue);
        Some((search_job, part))
    }
}
