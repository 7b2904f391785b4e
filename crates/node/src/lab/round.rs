//! The asks of one frame, searched together and answered together.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use index::{Probe, Scope, Searcher, Stopped};
use net::FrameSender;
use parking_lot::Mutex;
use search::{Ask, Hits, Outcome, Reason, Reply, Up, wire};
use spectra::{HitRef, PrecursorTolerance, SearchOptions};

use super::cancellation::Cancellations;
use super::custody::Holdings;
use crate::trunk::send_or_close;

/// The way up. Each unfinished round holds a reference, so their count says whether any is left.
pub type Replies = Arc<FrameSender>;

/// Invariant: all asks have one target, the same pin and the same options.
pub struct Round {
    asks: Vec<Ask>,
    /// Each probe, as the place of its ask and its place in that ask.
    probes: Vec<(u32, u8)>,
    holdings: Holdings,
    pub arrival: Instant,
    is_backed_up: bool,
    progress: Mutex<Progress>,
    replies: Replies,
    /// Only a costly round has this, and such a round has one ask.
    cancelled: Option<Arc<AtomicBool>>,
}

struct Progress {
    probes_left: usize,
    /// For each ask: its hits so far, or why it will not be finished.
    results: Vec<Result<Hits, Reason>>,
}

impl Round {
    pub fn new(
        asks: Vec<Ask>,
        holdings: Holdings,
        replies: Replies,
        is_backed_up: bool,
        cancellations: &mut Cancellations,
    ) -> Round {
        let cancelled =
            search::is_costly(&asks[0].terms.options).then(|| cancellations.register(asks[0].id));
        let probes: Vec<_> = (asks.iter().zip(0..))
            .flat_map(|(ask, number)| (0..ask.probes.len()).map(move |place| (number, place as u8)))
            .collect();
        let results = vec![Ok(Hits::default()); asks.len()];
        let progress = Mutex::new(Progress { probes_left: probes.len(), results });
        Round {
            asks,
            probes,
            holdings,
            arrival: Instant::now(),
            is_backed_up,
            progress,
            replies,
            cancelled,
        }
    }

    pub fn is_costly(&self) -> bool {
        self.cancelled.is_some()
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }

    pub fn probe_count(&self) -> usize {
        self.probes.len()
    }

    fn options(&self) -> &SearchOptions {
        &self.asks[0].terms.options
    }

    /// A rough guess, from the width of the windows and the size of the lab.
    pub fn cost_per_probe(&self) -> Duration {
        const TYPICAL_MZ: f64 = 600.0;
        /// The band in which a window's share of the spectra is about its share of the width.
        const CROWDED_BAND: f64 = 300.0;
        let options = self.options();
        let reach = match options.precursor {
            PrecursorTolerance::Ppm(ppm) => TYPICAL_MZ * ppm / 1e6,
            PrecursorTolerance::Da(da) => da,
        };
        let share = (2.0 * reach * options.isotope_errors.len() as f64 / CROWDED_BAND).min(1.0);
        let candidates = share * self.holdings.snapshot.spectra() as f64;
        // A thin lab's candidates are swept one by one; a large lab's go through an index.
        let nanos = if options.fragment.reach(600_000) <= 50 {
            500.0 + (60.0 * candidates).min(5000.0 + 12.0 * candidates)
        } else {
            500.0 + 150.0 * candidates
        };
        Duration::from_nanos(nanos as u64)
    }

    /// Searches some of the probes, and sends the replies if they were the last. If `patience`
    /// runs out first, it is as if nothing had been done.
    pub fn search(
        &self,
        searcher: &mut Searcher,
        part: Range<usize>,
        patience: Option<Duration>,
    ) -> Result<(), Stopped> {
        let started = Instant::now();
        let expiry = |ask: &Ask| self.arrival + Duration::from_millis(ask.budget_ms.into());
        let (mut owners, mut probes) =
            (Vec::with_capacity(part.len()), Vec::with_capacity(part.len()));
        let mut last_expiry = started;
        for &(owner, place) in &self.probes[part.clone()] {
            let ask = &self.asks[owner as usize];
            if started < expiry(ask) {
                let probe = ask.probes.pack().probe(place.into());
                last_expiry = last_expiry.max(expiry(ask));
                owners.push((owner as usize, probe.number));
                probes.push(Probe { query: probe.query, threshold: probe.threshold });
            }
        }

        let stop_at = patience.map_or(last_expiry, |patience| last_expiry.min(started + patience));
        let pin = self.asks[0].targets[0].pin;
        let without = &self.holdings.retired[..pin.retired as usize];
        let scope = Scope { after: pin.after, through: pin.deposits, without };
        let mut found = vec![Hits::default(); self.asks.len()];
        let outcome = searcher.search(
            &self.holdings.snapshot,
            scope,
            self.options(),
            &probes,
            &mut || Instant::now() < stop_at && !self.is_cancelled(),
            |probe, hit| {
                let (owner, number) = owners[probe];
                let (ask, hits) = (&self.asks[owner], &mut found[owner]);
                if hits.is_empty() {
                    *hits = Hits::with_capacity(2 * ask.probes.pack().len());
                }
                hits.push(number, HitRef { lab: ask.targets[0].rank, ..hit });
            },
        );
        if outcome.is_err() && stop_at < last_expiry {
            return outcome;
        }

        let mut progress = self.progress.lock();
        for &(owner, _) in &self.probes[part.clone()] {
            if outcome.is_err() || expiry(&self.asks[owner as usize]) <= started {
                progress.results[owner as usize] = Err(Reason::Deadline);
            }
        }
        for (result, found) in progress.results.iter_mut().zip(found) {
            if let Ok(hits) = result {
                hits.append(found);
            }
        }
        progress.probes_left -= part.len();
        if progress.probes_left == 0 {
            self.reply(std::mem::take(&mut progress.results));
        }
        Ok(())
    }

    pub fn refuse(&self, reason: Reason) {
        self.reply(vec![Err(reason); self.asks.len()]);
    }

    fn reply(&self, results: Vec<Result<Hits, Reason>>) {
        let replies = self.asks.iter().zip(results).map(|(ask, result)| match result {
            Ok(hits) => {
                let outcomes = [(ask.targets[0].rank, Outcome::Covered)].into();
                let backed_up = self.is_backed_up.into();
                Reply { id: ask.id, outcomes, hits, backed_up, ..Reply::default() }
            }
            Err(reason) => Reply::refusing(ask, reason),
        });
        for frame in wire::into_frames(replies.map(Up::Reply).collect()) {
            send_or_close(&self.replies, wire::encode_up(&frame));
        }
    }
}
