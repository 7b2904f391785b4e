//! The requests of one frame that are alike, searched together and answered together.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use index::{IndexQuery, Scope, Searcher, Snapshot, Stopped};
use parking_lot::Mutex;
use search::{Hits, Outcome, Reason, Reply, Request, Retirements, Work, relative_cost};
use spectra::{HitRef, SearchOptions};

use super::cancellation::Cancellations;

/// The way up. Each unfinished job holds a reference, so their count says whether any is left.
pub type Replies = Arc<dyn Fn(Vec<Reply>) + Send + Sync>;

/// What the jobs of one frame share.
#[derive(Clone)]
pub struct JobContext {
    pub snapshot: Arc<Snapshot>,
    /// A pin says how many of them to leave out.
    pub retired: Retirements,
    pub replies: Replies,
    /// How long the frame waited before it was read.
    pub queue_delay: Duration,
}

/// The query entries of a part, with the default options. Fewer would starve the index's kernel,
/// which keeps many in flight.
const PART_ENTRIES: f64 = 512.0;
/// Room is made for so many hits of each query entry, without thresholds and with them.
const FIRST_WAVE_HITS: usize = 8;
const USUAL_HITS: usize = 2;

/// Invariant: all requests have one target, the same pin and the same options.
pub struct SearchJob {
    requests: Vec<Request>,
    /// For each request, when the leaf has no more use for a reply.
    expiries: Vec<Instant>,
    /// For sheets, in order of charge and precursor, so that neighbours read the same memory. A scan
    /// gains nothing by that, and reads a frame more quickly from end to end.
    entries: Vec<JobQuery>,
    context: JobContext,
    pub arrival: Instant,
    progress: Mutex<Progress>,
    /// Only a costly job has this, and such a job has one request.
    cancelled: Option<Arc<AtomicBool>>,
}

/// Where to find one of the job's queries.
#[derive(Clone, Copy)]
struct JobQuery {
    /// The place of its request in the job, and its own place in that request.
    owner: u32,
    place: u8,
}

struct Progress {
    entries_done: usize,
    /// For each request: its hits so far, or why it will not be finished.
    results: Vec<Result<Hits, Reason>>,
}

impl SearchJob {
    pub fn new(
        requests: Vec<Request>,
        context: JobContext,
        cancellations: &mut Cancellations,
    ) -> SearchJob {
        let arrival = Instant::now();
        let cancelled =
            requests[0].params.is_costly().then(|| cancellations.register(requests[0].id));
        let mut entries = Vec::with_capacity(requests.iter().map(|one| one.entries.len()).sum());
        for (request, owner) in requests.iter().zip(0..) {
            let places = 0..request.entries.len();
            entries.extend(places.map(|place| JobQuery { owner, place: place as u8 }));
        }
        if context.snapshot.has_sheets() {
            entries.sort_by_cached_key(|entry| entry.precursor(&requests));
        }
        let expiry = |request: &Request| arrival + Duration::from_millis(request.budget_ms.into());
        let results = vec![Ok(Hits::default()); requests.len()];
        SearchJob {
            expiries: requests.iter().map(expiry).collect(),
            requests,
            entries,
            context,
            arrival,
            progress: Mutex::new(Progress { entries_done: 0, results }),
            cancelled,
        }
    }

    pub fn is_costly(&self) -> bool {
        self.cancelled.is_some()
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }

    /// How long the job has waited, on its way and here.
    pub fn age(&self) -> Duration {
        self.context.queue_delay + self.arrival.elapsed()
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    /// The entries to search in one go. The dearer the options, the fewer.
    pub fn part_from(&self, first: usize) -> Range<usize> {
        let length = (PART_ENTRIES / relative_cost(self.options())).ceil() as usize;
        first..self.entries.len().min(first + length)
    }

    /// Whether it has only one part.
    pub fn is_short(&self) -> bool {
        self.part_from(0).end == self.entries.len()
    }

    /// The pairs of an entry and a spectrum that the widest search would score.
    pub fn most_candidates(&self) -> u64 {
        self.entries.len() as u64 * self.context.snapshot.spectra()
    }

    fn options(&self) -> &SearchOptions {
        &self.requests[0].params.options
    }

    /// Searches some of the query entries, and sends the replies if they were the last. If
    /// `time_limit` runs out first, it is as if nothing had been done.
    pub fn search(
        &self,
        searcher: &mut Searcher,
        part: Range<usize>,
        time_limit: Option<Duration>,
    ) -> Result<(), Stopped> {
        let started = Instant::now();
        let (mut owners, mut entries) =
            (Vec::with_capacity(part.len()), Vec::with_capacity(part.len()));
        let mut last_expiry = started;
        for &JobQuery { owner, place } in &self.entries[part.clone()] {
            let expiry = self.expiries[owner as usize];
            if started < expiry {
                let entry = self.requests[owner as usize].entries.pack().entry(place.into());
                last_expiry = last_expiry.max(expiry);
                owners.push((owner as usize, entry.number));
                entries.push(IndexQuery { query: entry.query, threshold: entry.threshold });
            }
        }

        let stop_at =
            time_limit.map_or(last_expiry, |time_limit| last_expiry.min(started + time_limit));
        let pin = self.requests[0].targets[0].pin;
        let without = &self.context.retired.first_ascending(pin.retired as usize);
        let scope = Scope { after: pin.after, through: pin.deposits, without };
        if let Work::Lookup(peptide) = &self.requests[0].params.work {
            let keep_going = || Instant::now() < stop_at && !self.is_cancelled();
            match self.context.snapshot.count_peptide(peptide.as_bytes(), scope, keep_going) {
                Ok(spectra) => self.reply_with_count(spectra),
                Err(stopped) if stop_at < last_expiry => return Err(stopped),
                Err(_) => self.refuse(Reason::Deadline),
            }
            return Ok(());
        }
        let mut found = vec![Hits::default(); self.requests.len()];
        let outcome = searcher.search(
            &self.context.snapshot,
            scope,
            self.options(),
            &entries,
            &mut || Instant::now() < stop_at && !self.is_cancelled(),
            |entry, hit| {
                let (owner, number) = owners[entry];
                let (request, hits) = (&self.requests[owner], &mut found[owner]);
                if hits.is_empty() {
                    let each = if request.is_first_wave { FIRST_WAVE_HITS } else { USUAL_HITS };
                    *hits = Hits::with_capacity(each * request.entries.len().min(part.len()));
                }
                hits.push(number, HitRef { lab: request.targets[0].ordinal, ..hit });
            },
        );
        if outcome.is_err() && stop_at < last_expiry {
            return outcome;
        }

        let mut progress = self.progress.lock();
        for &JobQuery { owner, .. } in &self.entries[part.clone()] {
            if outcome.is_err() || self.expiries[owner as usize] <= started {
                progress.results[owner as usize] = Err(Reason::Deadline);
            }
        }
        for (result, found) in progress.results.iter_mut().zip(found) {
            if let Ok(hits) = result {
                hits.append(found);
            }
        }
        progress.entries_done += part.len();
        if progress.entries_done == self.entries.len() {
            self.reply(std::mem::take(&mut progress.results));
        }
        Ok(())
    }

    pub fn refuse(&self, reason: Reason) {
        self.reply(vec![Err(reason); self.requests.len()]);
    }

    fn reply_with_count(&self, spectra: u64) {
        let (id, ordinal) = (self.requests[0].id, self.requests[0].targets[0].ordinal);
        let outcomes = [(ordinal, Outcome::Covered)].into();
        let counts = Vec::from_iter((spectra > 0).then_some((ordinal, spectra)));
        let reply = Reply { id, outcomes, counts, ..Reply::default() };
        (self.context.replies)(vec![reply]);
    }

    fn reply(&self, results: Vec<Result<Hits, Reason>>) {
        let replies = self.requests.iter().zip(results).map(|(request, result)| match result {
            Ok(hits) => {
                let outcomes = [(request.targets[0].ordinal, Outcome::Covered)].into();
                Reply { id: request.id, outcomes, hits, ..Reply::default() }
            }
            Err(reason) => Reply::refusing(request, reason),
        });
        (self.context.replies)(replies.collect());
    }
}

impl JobQuery {
    fn precursor(&self, requests: &[Request]) -> u64 {
        let query = requests[self.owner as usize].entries.pack().entry(self.place.into()).query;
        u64::from(query.charge()) << 32 | u64::from(query.key())
    }
}

#[cfg(test)]
mod tests;
