//! A lab's queue of jobs and its threads, as in the crate `lab`, with a time in place of each search.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use spectra::score;
use spectramesh_search::{Request, ThreadCount};

use crate::cpu::CORES;
use crate::lab::Search;
use crate::ms;

const PART_ENTRIES: usize = 512;
const MOST_JOINED_ENTRIES: usize = 25 * PART_ENTRIES;
const BUDGET_PER_GAP: u32 = 4;
const LONGEST_WAIT: Duration = ms(600);
/// The thread that reads a job searches it for about this long.
pub const INLINE_CPU: Duration = ms(5);
/// Costs are measured with jobs of this size, and with the threshold of so many labs.
const USUAL: (f64, f64) = (1600.0, 36.0);

pub struct Job {
    pub link: usize,
    pub search: Search,
    /// When it would have arrived if nothing had held it up.
    since: Instant,
    id: u64,
    entries: usize,
    taken: usize,
    done: usize,
}

#[derive(Clone, Copy)]
pub struct Part {
    job: u64,
    entries: usize,
    pub work: Duration,
    pub began: Instant,
}

pub struct SearchThreads {
    per_query: Duration,
    floor_of_labs: f64,
    jobs: VecDeque<Job>,
    last_id: u64,
    pub count: ThreadCount,
    pub awake: usize,
    pub queries: usize,
}

/// Fits the times that were measured with the thresholds and bars of 0 to 2,000 labs.
fn cost_with_threshold_of(labs: f64) -> f64 {
    0.81 + 1.17 / (1.0 + labs).powf(0.63)
}

impl SearchThreads {
    pub fn new(per_query: Duration, floor_of_labs: f64) -> SearchThreads {
        let (jobs, last_id, count, awake, queries) = Default::default();
        SearchThreads { per_query, floor_of_labs, jobs, last_id, count, awake, queries }
    }

    pub fn owes(&self, link: usize) -> bool {
        self.jobs.iter().any(|job| job.link == link)
    }

    /// Queues a job, and returns what the thread that has read it does of it. One that would wait too
    /// long is given back.
    pub fn add(
        &mut self,
        link: usize,
        search: Search,
        waited: Duration,
    ) -> Result<Option<Part>, Search> {
        let (now, entries) =
            (search.arrival, search.requests.iter().map(|it| it.entries.len()).sum());
        let starts_here = entries <= PART_ENTRIES || self.awake == 0;
        let first = self.jobs.iter().find(|job| job.taken < job.entries);
        if !starts_here && first.is_some_and(|job| now - job.search.arrival > LONGEST_WAIT) {
            return Err(search);
        }
        self.queries += entries;
        let last = self.jobs.back_mut().filter(|_| !starts_here);
        if let Some(last) = last.filter(|last| last.may_join(link, entries, now)) {
            let gap = (now - last.search.arrival).as_millis() as u32;
            let later = |it: Request| Request { budget_ms: it.budget_ms + gap, ..it };
            last.search.requests.extend(search.requests.into_iter().map(later));
            last.entries += entries;
            return Ok(None);
        }
        self.last_id += 1;
        let (since, id) = (now - waited, self.last_id);
        self.jobs.push_back(Job { link, search, since, id, entries, taken: 0, done: 0 });
        let parts = INLINE_CPU.div_duration_f64(self.per_query * PART_ENTRIES as u32).ceil();
        Ok(starts_here.then(|| self.take(self.jobs.len() - 1, parts as usize, now)))
    }

    pub fn wants_one_more(&self, now: Instant) -> bool {
        let wanted = |job: &Job| self.count.wanted(now - job.since, self.parts());
        let next = self.jobs.iter().find(|job| job.taken < job.entries);
        next.is_some_and(|job| self.awake < wanted(job).min(CORES))
    }

    pub fn next_part(&mut self, now: Instant) -> Option<Part> {
        let place = self.jobs.iter().position(|job| job.taken < job.entries)?;
        (self.awake <= self.count.most(self.parts())).then(|| self.take(place, 1, now))
    }

    fn parts(&self) -> usize {
        self.jobs.iter().map(|job| (job.entries - job.taken).div_ceil(PART_ENTRIES)).sum()
    }

    /// Returns the job if that was its last part.
    pub fn finish(&mut self, part: Part) -> Option<Job> {
        let place = self.jobs.iter().position(|job| job.id == part.job)?;
        self.jobs[place].done += part.entries;
        (self.jobs[place].done == self.jobs[place].entries).then(|| self.jobs.remove(place))?
    }

    /// Each doubling of a job saves a twentieth. What has expired is not searched.
    fn take(&mut self, place: usize, parts: usize, now: Instant) -> Part {
        let job = &mut self.jobs[place];
        let entries = (job.entries - job.taken).min(parts * PART_ENTRIES);
        job.taken += entries;
        let is_due = |it: &&Request| now < job.search.arrival + ms(it.budget_ms.into());
        let cost_of = |request: &Request| {
            let threshold = request.entries.pack().entry(0).threshold;
            let labs = f64::from(threshold) / f64::from(score::PERFECT - threshold);
            request.entries.len() as f64 * cost_with_threshold_of(labs.max(self.floor_of_labs))
        };
        let whole: f64 = job.search.requests.iter().filter(is_due).map(cost_of).sum();
        let size = job.entries.max(1) as f64;
        let by_size = 0.95f64.powf((size.max(200.0) / USUAL.0).log2());
        let queries = whole / cost_with_threshold_of(USUAL.1) * by_size * entries as f64 / size;
        Part { job: job.id, entries, work: self.per_query.mul_f64(queries), began: now }
    }
}

impl Job {
    fn may_join(&self, link: usize, entries: usize, now: Instant) -> bool {
        let Search { requests, arrival, .. } = &self.search;
        let needed = (now - *arrival) * (1 + BUDGET_PER_GAP);
        (self.link, self.taken) == (link, 0)
            && self.entries + entries <= MOST_JOINED_ENTRIES
            && requests.iter().all(|it| !it.is_first_wave && needed < ms(it.budget_ms.into()))
    }
}
