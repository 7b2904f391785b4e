//! The requests of one frame that are alike, searched together and answered together.

mod claiming;
mod giving_way;
mod joining;
mod lookup;
mod queries;
mod sightings;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use context::ContextTable;
use index::{Bar, DiskIndex, IndexQuery, Scope, Searcher, Snapshot};
use parking_lot::Mutex;
use search::{
    Hits, InboundLimit, MixedHits, Reason, Reply, Request, Retirements, Up, Work, relative_cost,
};
use spectra::{HitRef, Month, SearchOptions, is_public_usi};

use self::queries::{JobQueries, JobQuery, entry_count};
use super::cancellation::Cancellations;
use super::capacity_report::Effort;
use super::long_replies::LongReplies;
use super::overruns::{CpuStopwatch, allowance};
use crate::memory::{Claim, SearchMemory};
use crate::niceness;

/// The way up. Each unfinished job holds a reference, so their count says whether any is left.
pub type Replies = Arc<dyn Fn(Vec<Reply>) + Send + Sync>;
/// The way up for all else.
pub type Notices = Arc<dyn Fn(&[Up]) + Send + Sync>;

/// What the jobs of one frame share.
#[derive(Clone)]
pub struct JobContext {
    pub snapshot: Arc<Snapshot>,
    /// The snapshot says which deposits it must have.
    pub unidentified: Arc<DiskIndex>,
    /// A pin says how many of them to leave out.
    pub retired: Retirements,
    pub contexts: Arc<ContextTable>,
    /// Each deposit's date, from the first on.
    pub months: Arc<Vec<Option<Month>>>,
    pub replies: Replies,
    pub notices: Notices,
    pub long_replies: Arc<LongReplies>,
    pub memory: SearchMemory,
    pub effort: Arc<Effort>,
    /// How long the frame waited before it was read.
    pub queue_delay: Duration,
}

/// The query entries of a part, with the default options. Fewer would starve the index's kernel,
/// which keeps many in flight.
const PART_ENTRIES: f64 = 512.0;
/// Room is made for so many hits of each query entry.
const USUAL_HITS: usize = 4;
/// No ordinary reply with texts of a usual length is longer.
const ORDINARY_REPLY_BYTES: usize = 1 << 20;

/// Why a part was not searched. It is as if it had not been begun.
#[derive(Debug, PartialEq)]
pub enum Unfinished {
    OutOfTime,
    /// An ordinary job has used far more processor time than its options call for.
    Overran,
}

/// Invariant: all requests have one target, and the same pin, options and filter.
pub struct SearchJob {
    requests: Arc<Vec<Request>>,
    /// For each request, when the leaf has no more use for a reply.
    expiries: Vec<Instant>,
    entry_count: usize,
    /// They are parsed when the first part is searched. Until then, more requests may join.
    queries: OnceLock<JobQueries>,
    context: JobContext,
    pub arrival: Instant,
    progress: Mutex<Progress>,
    /// Only a costly job has this, and such a job has one request.
    cancelled: Option<Arc<AtomicBool>>,
    /// Other jobs have taken over its requests.
    is_replaced: AtomicBool,
    gives_way: AtomicBool,
}

#[derive(Default)]
struct Progress {
    entries_done: usize,
    /// The hits of each finished part.
    found: Vec<MixedHits>,
    /// Or else their sightings.
    tallies: Vec<sightings::Tally>,
    /// Why a part has none.
    failure: Option<Reason>,
    /// The requests of which an entry was not searched in time.
    too_late: BTreeSet<u32>,
    /// Only a costly job that was queued has this.
    memory: Option<Claim>,
    found_bytes: usize,
    /// Its hits have outgrown the memory, and were dropped.
    is_refused: bool,
}

impl Progress {
    /// Returns false if the hits of one more part find no room.
    fn keep(&mut self, found: MixedHits) -> bool {
        self.found_bytes += found.memory_bytes();
        self.found.push(found);
        self.memory.as_mut().is_none_or(|claim| claim.resize(claim.bytes().max(self.found_bytes)))
    }
}

impl SearchJob {
    pub fn new(
        requests: Vec<Request>,
        context: JobContext,
        cancellations: &mut Cancellations,
    ) -> SearchJob {
        let cancelled =
            requests[0].params.is_costly().then(|| cancellations.register(requests[0].id));
        SearchJob::arrived_at(Instant::now(), requests, context, cancelled)
    }

    fn arrived_at(
        arrival: Instant,
        requests: Vec<Request>,
        context: JobContext,
        cancelled: Option<Arc<AtomicBool>>,
    ) -> SearchJob {
        let expiry = |request: &Request| arrival + Duration::from_millis(request.budget_ms.into());
        SearchJob {
            expiries: requests.iter().map(expiry).collect(),
            entry_count: entry_count(&requests),
            requests: Arc::new(requests),
            queries: OnceLock::new(),
            context,
            arrival,
            progress: Mutex::default(),
            cancelled,
            is_replaced: AtomicBool::new(false),
            gives_way: AtomicBool::new(false),
        }
    }

    /// Ends an ordinary job, and returns those that start it again: a costly one for each request
    /// of a researcher who `is_costly`, and ordinary ones for the rest, `apart` or together.
    /// Only the first call returns any.
    pub fn replace(&self, is_costly: impl Fn(&str) -> bool, apart: bool) -> Vec<SearchJob> {
        if self.is_replaced.swap(true, Relaxed) {
            return Vec::new();
        }
        let (costly, rest): (Vec<_>, Vec<_>) =
            self.requests.iter().cloned().partition(|it| is_costly(&it.params.researcher));
        if !costly.is_empty() {
            (self.context.replies)(costly.iter().map(|it| Reply::set_aside(it.id)).collect());
        }
        let job = |requests: &[Request], cancelled| {
            SearchJob::arrived_at(self.arrival, requests.to_vec(), self.context.clone(), cancelled)
        };
        let ordinary = rest.chunks(if apart { 1 } else { usize::MAX }).map(|some| job(some, None));
        ordinary.chain(costly.chunks(1).map(|one| job(one, Some(Arc::default())))).collect()
    }

    /// That of its first request, which for a costly job is the only one.
    pub fn researcher(&self) -> &str {
        &self.requests[0].params.researcher
    }

    pub fn researchers(&self) -> impl Iterator<Item = &str> {
        self.requests.iter().map(|request| &*request.params.researcher)
    }

    pub fn is_costly(&self) -> bool {
        self.cancelled.is_some()
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.as_deref().unwrap_or(&self.is_replaced).load(Relaxed)
    }

    /// How long the job has waited, on its way and here.
    pub fn age(&self) -> Duration {
        self.context.queue_delay + self.arrival.elapsed()
    }

    pub fn entry_count(&self) -> usize {
        self.entry_count
    }

    /// The entries to search in one go. The dearer the options, the fewer.
    pub fn part_from(&self, first: usize) -> Range<usize> {
        first..self.entry_count.min(first + self.part_entries())
    }

    pub fn parts_from(&self, first: usize) -> usize {
        (self.entry_count - first).div_ceil(self.part_entries())
    }

    fn part_entries(&self) -> usize {
        (PART_ENTRIES / relative_cost(self.options())).ceil() as usize
    }

    fn queries(&self) -> &[JobQuery<'_>] {
        let parse = || JobQueries::of(self.requests.clone(), self.context.snapshot.has_sheets());
        self.queries.get_or_init(parse).all()
    }

    /// Whether it has only one part.
    pub fn is_short(&self) -> bool {
        self.part_from(0).end == self.entry_count
    }

    /// The pairs of an entry and a spectrum that the widest search would score.
    pub fn most_candidates(&self) -> u64 {
        self.entry_count as u64 * self.context.snapshot.spectra()
    }

    pub fn is_of_sightings(&self) -> bool {
        matches!(self.requests[0].params.work, Work::Sightings(_))
    }

    pub fn may_wait_for_disk(&self) -> bool {
        let snapshot = &self.context.snapshot;
        snapshot.is_outgrown() || self.is_of_sightings() && snapshot.unidentified() > 0
    }

    fn options(&self) -> &SearchOptions {
        &self.requests[0].params.options
    }

    /// Searches some of the query entries, and sends the replies if they were the last. The
    /// `time_limit` is one of processor time, by `cpu`.
    pub fn search(
        &self,
        searcher: &mut Searcher,
        part: Range<usize>,
        time_limit: Option<Duration>,
        cpu: &CpuStopwatch,
    ) -> Result<(), Unfinished> {
        let started = Instant::now();
        let (mut owners, mut entries) =
            (Vec::with_capacity(part.len()), Vec::with_capacity(part.len()));
        let mut last_expiry = started;
        let queries = &self.queries()[part.clone()];
        let bars = queries.iter().flat_map(|it| it.entry.bars.iter());
        let all_bars = Vec::from_iter(bars.map(|(peptide, score)| Bar { peptide, score }));
        let mut later_bars = &all_bars[..];
        for &JobQuery { owner, entry } in queries {
            let bars;
            (bars, later_bars) = later_bars.split_at(entry.bars.iter().count());
            let expiry = self.expiries[owner as usize];
            if started < expiry {
                let request = &self.requests[owner as usize];
                last_expiry = last_expiry.max(expiry);
                owners.push((owner, request.targets[0].ordinal, entry.number));
                entries.push(IndexQuery { query: entry.query, threshold: entry.threshold, bars });
            }
        }

        let is_out_of_time = |now| time_limit.is_some_and(|limit| cpu.has_passed(limit, now));
        let may_go_on = |now| {
            niceness::give_way(now);
            now < last_expiry && !self.is_cancelled() && !is_out_of_time(now)
        };
        let pin = self.requests[0].targets[0].pin;
        let without = &self.context.retired.first_ascending(pin.retired as usize);
        let (filter, contexts) = (&self.requests[0].params.context, &self.context.contexts);
        let kept = filter.as_ref().and_then(|filter| contexts.kept_by(filter));
        let scope =
            Scope { after: pin.after, through: pin.deposits, without, only: kept.as_deref() };
        if scope.only.is_some_and(<[_]>::is_empty) {
            entries.clear();
        }
        if let Work::Sightings(own) = self.requests[0].params.work {
            let (numbers, keep_going) =
                (owners.iter().map(|it| it.2), || may_go_on(Instant::now()));
            let found = self.tally(searcher, (scope, own), &entries, numbers, &mut { keep_going });
            if found.is_err() && is_out_of_time(Instant::now()) {
                return Err(Unfinished::OutOfTime);
            }
            let has_left_out_none = owners.len() == part.len();
            self.keep_tallies(part, if has_left_out_none { found } else { Err(Reason::Deadline) });
            return Ok(());
        }
        if self.requests[0].params.work.is_lookup() {
            let keep_going = || may_go_on(Instant::now());
            // Without an entry, the lab is only to vouch or to decline.
            let count = (!part.is_empty()).then(|| self.count(scope, keep_going));
            match count.unwrap_or(Ok(Default::default())) {
                Ok(count) => self.reply_with_count(count),
                Err(_) if is_out_of_time(Instant::now()) => return Err(Unfinished::OutOfTime),
                Err(_) => self.refuse(Reason::Deadline),
            }
            return Ok(());
        }
        let mut found = MixedHits::with_capacity(USUAL_HITS * entries.len().next_power_of_two());
        let queries = entries.len() as f64 * relative_cost(self.options());
        let allowed = allowance(queries, self.context.snapshot.spectra());
        let mut has_overrun = false;
        let outcome = searcher.search(
            &self.context.snapshot,
            scope,
            self.options(),
            &entries,
            &mut || {
                let now = Instant::now();
                has_overrun |= !self.is_costly() && cpu.has_passed(allowed, now);
                !has_overrun && may_go_on(now)
            },
            |entry, hit| {
                let (owner, lab, number) = owners[entry];
                let context = filter.as_ref().map_or("", |_| contexts.get(hit.deposit).for_a_hit());
                let hits = found.of(owner as usize);
                let usi = if is_public_usi(hit.usi) { hit.usi } else { &[] };
                hits.push_with_context(number, HitRef { lab, usi, ..hit }, context.as_bytes());
            },
        );
        if has_overrun || self.is_replaced.load(Relaxed) {
            return Err(Unfinished::Overran);
        }
        if outcome.is_err() && is_out_of_time(Instant::now()) {
            return Err(Unfinished::OutOfTime);
        }
        if outcome.is_ok() && !self.is_costly() {
            self.context.effort.add(entries.len(), cpu.stop());
        }

        let mut progress = self.progress.lock();
        if progress.is_refused {
            return Ok(());
        }
        if !progress.keep(found) {
            *progress = Progress { is_refused: true, ..Progress::default() };
            self.cancelled.iter().for_each(|flag| flag.store(true, Relaxed));
            self.refuse(Reason::Overloaded);
            return Ok(());
        }
        for &JobQuery { owner, .. } in &self.queries()[part.clone()] {
            if outcome.is_err() || self.expiries[owner as usize] <= started {
                progress.too_late.insert(owner);
            }
        }
        progress.entries_done += part.len();
        if progress.entries_done == self.entry_count {
            let hits =
                MixedHits::sort_out(&std::mem::take(&mut progress.found), self.requests.len());
            let too_late = std::mem::take(&mut progress.too_late);
            drop(progress);
            self.reply(hits.into_iter().zip(0..).map(|(hits, owner)| {
                if too_late.contains(&owner) { Err(Reason::Deadline) } else { Ok(hits) }
            }));
        }
        Ok(())
    }

    pub fn refuse(&self, reason: Reason) {
        self.reply(std::iter::repeat(Err(reason)));
    }

    fn reply(&self, results: impl Iterator<Item = Result<Hits, Reason>>) {
        let mut short = Vec::with_capacity(self.requests.len());
        for ((request, &expires), result) in self.requests.iter().zip(&self.expiries).zip(results) {
            let reply = match result {
                Ok(hits) if InboundLimit::could_take(&hits) => {
                    Reply { hits, ..Reply::covering(request) }
                }
                Ok(_) => Reply::refusing(request, Reason::Overloaded),
                Err(reason) => Reply::refusing(request, reason),
            };
            let longest = if self.is_costly() { 0 } else { ORDINARY_REPLY_BYTES };
            if reply.hits.is_empty() || reply.hits.byte_count() <= longest {
                short.push(reply);
                continue;
            }
            short.extend((!self.is_costly()).then(|| Reply::set_aside(request.id)));
            self.reply_at_length(request, reply, expires);
        }
        if !short.is_empty() {
            (self.context.replies)(short);
        }
    }
}

#[cfg(test)]
mod tests;
