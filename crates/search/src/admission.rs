//! Refusing at the gateway, before labs drown.
//!
//! Nobody knows the mesh's capacity, which changes with every deposit and every fault. What a
//! gateway can see is its own batches slowing down. It then limits the spectra that it has in
//! flight: first those of its heaviest researchers, and if that does not help, everybody's.

use std::time::{Duration, Instant};

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use crate::tuning::ms;

/// A verdict on the pace needs this many batches, and this much time.
const EPOCH_BATCHES: usize = 9;
const EPOCH: Duration = ms(150);
/// No limit goes below two full batches.
const LEAST_LIMIT: f64 = 400.0;
/// Bounds memory, however quick the answers.
const MAX_SPECTRA: usize = 400_000;
const MAX_BATCHES: usize = 20_000;
/// A researcher is heavy with this share of all that is in flight.
const HEAVY_SHARE: f64 = 0.25;
/// How much slower than `busy` batches may get before light researchers are refused too.
const SPARING: Duration = ms(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// This researcher has more than a fair share in flight.
    Greedy,
    Busy,
}

/// An admitted batch.
#[derive(Debug)]
pub struct Ticket {
    researcher: CompactString,
    spectra: usize,
    admitted: Instant,
}

/// A limit on spectra in flight, which falls quickly while batches are slow and then creeps back.
struct Limit {
    spectra: f64,
    /// Batches admitted before the last cut say nothing about its effect.
    cut_at: Option<Instant>,
    /// Epochs in a row in which batches were slow.
    slow_epochs: u32,
}

impl Limit {
    const NONE: Limit = Limit { spectra: f64::INFINITY, cut_at: None, slow_epochs: 0 };

    /// `slowness` is the typical pace over its target.
    fn adjust(&mut self, slowness: f64, in_flight: usize, epoch: &Epoch, now: Instant) {
        if slowness <= 1.0 {
            self.slow_epochs = 0;
            let is_ample = self.spectra > 2.0 * in_flight as f64;
            // The more slack, the bolder; and a limit that nobody comes near is soon forgotten.
            self.spectra *= 1.0 + if is_ample { 0.1 } else { 0.005 + 0.1 * (1.0 - slowness) };
            return;
        }
        self.slow_epochs += 1;
        let is_news = self.cut_at.is_none_or(|cut_at| epoch.typical_admission > cut_at);
        // One slow epoch may be a burst, or a lost packet on a busy link.
        if self.slow_epochs >= 2 && is_news {
            let share = (0.97 / slowness).max(0.6);
            self.spectra = (self.spectra.min(in_flight as f64) * share).max(LEAST_LIMIT);
            self.cut_at = Some(now);
        }
    }
}

struct Epoch {
    typical_pace: Duration,
    typical_admission: Instant,
}

pub struct Admission {
    /// `None` turns the adaptive limits off.
    busy: Option<Duration>,
    spectra: usize,
    batches: usize,
    by_researcher: FxHashMap<CompactString, usize>,
    for_all: Limit,
    for_each: Limit,
    epoch_start: Instant,
    /// The pace of each batch that finished in this epoch, and when it was admitted.
    finished: Vec<(Duration, Instant)>,
}

impl Admission {
    pub fn new(busy_ms: u64, now: Instant) -> Admission {
        Admission {
            busy: (busy_ms > 0).then_some(ms(busy_ms)),
            spectra: 0,
            batches: 0,
            by_researcher: FxHashMap::default(),
            for_all: Limit::NONE,
            for_each: Limit::NONE,
            epoch_start: now,
            finished: Vec::new(),
        }
    }

    /// The batch's size plays no part, so that it need not be read to be refused, and so that large
    /// batches are not starved by small ones.
    pub fn check(&self, researcher: &str) -> Result<(), Refusal> {
        let own = self.by_researcher.get(researcher).copied().unwrap_or(0) as f64;
        if own >= self.for_each.spectra {
            return Err(Refusal::Greedy);
        }
        let is_full = self.spectra >= MAX_SPECTRA || self.batches >= MAX_BATCHES;
        if is_full || self.spectra as f64 >= self.for_all.spectra {
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    pub fn admit(
        &mut self,
        researcher: &str,
        spectra: usize,
        now: Instant,
    ) -> Result<Ticket, Refusal> {
        self.check(researcher)?;
        let spectra = spectra.max(1);
        (self.spectra, self.batches) = (self.spectra + spectra, self.batches + 1);
        *self.by_researcher.entry(researcher.into()).or_default() += spectra;
        Ok(Ticket { researcher: researcher.into(), spectra, admitted: now })
    }

    /// `pace` is absent for a batch that would be slow on an idle mesh too.
    pub fn finish(&mut self, ticket: Ticket, pace: Option<Duration>, now: Instant) {
        (self.spectra, self.batches) = (self.spectra - ticket.spectra, self.batches - 1);
        if let Some(own) = self.by_researcher.get_mut(&ticket.researcher) {
            *own -= ticket.spectra;
            if *own == 0 {
                self.by_researcher.remove(&ticket.researcher);
            }
        }
        let (Some(busy), Some(pace)) = (self.busy, pace) else { return };
        self.finished.push((pace, ticket.admitted));
        if self.finished.len() >= EPOCH_BATCHES && now - self.epoch_start >= EPOCH {
            self.end_epoch(busy, now);
        }
    }

    pub fn spectra_in_flight(&self) -> usize {
        self.spectra
    }

    fn end_epoch(&mut self, busy: Duration, now: Instant) {
        let middle = self.finished.len() / 2;
        let epoch = Epoch {
            typical_pace: self.finished.select_nth_unstable(middle).1.0,
            typical_admission: self.finished.select_nth_unstable_by_key(middle, |(_, at)| *at).1.1,
        };
        self.finished.clear();
        self.epoch_start = now;

        let slowness = |target: Duration| epoch.typical_pace.div_duration_f64(target);
        let heaviest = self.by_researcher.values().copied().max().unwrap_or(0);
        let is_heavy = heaviest as f64 > LEAST_LIMIT.max(HEAVY_SHARE * self.spectra as f64);
        if is_heavy || slowness(busy - SPARING.min(busy / 2)) <= 1.0 {
            self.for_each.adjust(slowness(busy - SPARING.min(busy / 2)), heaviest, &epoch, now);
        }
        if !is_heavy || slowness(busy) <= 1.0 {
            self.for_all.adjust(slowness(busy), self.spectra, &epoch, now);
        }
    }
}
