//! Refusing at the gateway, before labs drown.
//!
//! Nobody knows the mesh's capacity, which changes with every deposit and every fault. What a
//! gateway can see is its own batches slowing down. On a full mesh their time is proportional to the
//! spectra in flight (Little's law), so it limits those, and steers the limit by that time. While
//! batches are quick there is no limit at all.
//!
//! A few slow labs are no reason to refuse: their leaves shed for them. Shedding keeps batches quick
//! even when most labs are overloaded, so the limit is also steered by the share of labs that are.

use std::time::{Duration, Instant};

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use crate::limit::{HEADROOM, Limit, Observation};
use crate::tuning::ms;

/// A verdict on the latency needs this many batches, and this much time.
const EPOCH_BATCHES: usize = 7;
const EPOCH: Duration = ms(100);
/// A burst passes by itself.
const ENGAGE_AFTER: Duration = ms(700);
/// A limit that has refused nobody for this long is dropped.
const RELEASE_AFTER: Duration = ms(3000);
/// A limit aims at this share of overloaded labs, and engages at the second.
const OVERLOADED_AIM: f64 = 0.3;
const OVERLOADED_BUSY: f64 = 0.45;
/// The refused share is an average over about so many batches.
const RECENT_BATCHES: f64 = 32.0;
/// A limit engages at a latency this far beyond its aim.
const HYSTERESIS: Duration = ms(55);
/// While one researcher crowds the others, the aim is lower still. This gateway then holds the
/// mesh's queues short enough that no other gateway has cause to refuse anybody.
const SPARING: Duration = ms(25);
const SPARING_SHARE: f64 = 0.1;
/// A researcher crowds the others with this share of all that is in flight, once there are
/// this many batches.
const CROWDING_SHARE: f64 = 0.7;
const CROWDING_BATCHES: usize = 20;
/// A researcher's own spectra count this many times more against the limit. The heaviest meet it
/// first, and what they leave unused is room for everybody else.
const OWN_WEIGHT: usize = 2;
/// So many batches are always let in: their latency is how a limit learns to rise again.
const LEAST_BATCHES: usize = 4;
/// Bounds memory, however quick the answers.
const MAX_SPECTRA: usize = 400_000;
const MAX_BATCHES: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionError {
    /// This researcher has more than a fair share in flight.
    Greedy,
    Busy,
}

/// An admitted batch.
#[derive(Debug)]
pub struct Permit {
    researcher: CompactString,
    spectra: usize,
}

/// What one batch showed of the mesh's load.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LatencySample {
    /// How long half of the labs took.
    pub taken: Duration,
    /// The share of the labs that shed it, ran out of time, or read it late.
    pub overloaded_share: f64,
}

pub struct Admission {
    spectra: usize,
    batches: usize,
    by_researcher: FxHashMap<CompactString, usize>,
    limit: Option<Limit>,
    last_refusal: Instant,
    refused_share: f64,
    slow_since: Option<Instant>,
    epoch_start: Instant,
    /// How long each batch of this epoch took.
    times: Vec<Duration>,
    /// Their sum.
    overloaded_shares: f64,
    latest_latency: LatencySample,
}

impl Admission {
    pub fn new(now: Instant) -> Admission {
        Admission {
            spectra: 0,
            batches: 0,
            by_researcher: FxHashMap::default(),
            limit: None,
            last_refusal: now,
            refused_share: 0.0,
            slow_since: None,
            epoch_start: now,
            times: Vec::new(),
            overloaded_shares: 0.0,
            latest_latency: LatencySample::default(),
        }
    }

    /// The batch's size plays no part, so that it need not be read to be refused, and so that large
    /// batches are not starved by small ones.
    pub fn check(&mut self, researcher: &str, now: Instant) -> Result<(), AdmissionError> {
        let own = self.by_researcher.get(researcher).copied().unwrap_or(0);
        let limit = self
            .limit
            .as_ref()
            .map_or(MAX_SPECTRA, |limit| MAX_SPECTRA.min(limit.spectra as usize));
        let has_room = self.demand(own) < limit as f64 && self.batches < MAX_BATCHES;
        if has_room || self.batches < LEAST_BATCHES {
            return Ok(());
        }
        self.last_refusal = now;
        self.refused_share += (1.0 - self.refused_share) / RECENT_BATCHES;
        Err(if own > 0 && self.spectra < limit {
            AdmissionError::Greedy
        } else {
            AdmissionError::Busy
        })
    }

    pub fn admit(
        &mut self,
        researcher: &str,
        spectra: usize,
        now: Instant,
    ) -> Result<Permit, AdmissionError> {
        self.check(researcher, now)?;
        self.refused_share -= self.refused_share / RECENT_BATCHES;
        let spectra = spectra.max(1);
        (self.spectra, self.batches) = (self.spectra + spectra, self.batches + 1);
        let own = self.by_researcher.entry(researcher.into()).or_default();
        *own += spectra;
        let own = *own;
        // A flood would show in the latency only a second later, when it has spoilt everyone's
        // batches. So whoever crowds the others is limited at once, and gets more while batches
        // stay quick.
        if self.limit.is_none() && self.is_crowding(own) {
            (self.limit, self.last_refusal) =
                (Some(Limit::new(HEADROOM * self.demand(own), now)), now);
        }
        Ok(Permit { researcher: researcher.into(), spectra })
    }

    /// `latency` is absent for a batch that says nothing about the mesh's queues. It comes with the
    /// time that a batch may take before the mesh counts as busy.
    pub fn finish(
        &mut self,
        permit: Permit,
        latency: Option<(LatencySample, Duration)>,
        now: Instant,
    ) {
        (self.spectra, self.batches) = (self.spectra - permit.spectra, self.batches - 1);
        if let Some(own) = self.by_researcher.get_mut(&permit.researcher) {
            *own -= permit.spectra;
            if *own == 0 {
                self.by_researcher.remove(&permit.researcher);
            }
        }
        if self.slow_since.is_none() && now - self.last_refusal > RELEASE_AFTER {
            self.limit = None;
        }
        let Some((latency, busy_from)) = latency else { return };
        self.times.push(latency.taken);
        self.overloaded_shares += latency.overloaded_share;
        if self.times.len() >= EPOCH_BATCHES && now - self.epoch_start >= EPOCH {
            self.end_epoch(busy_from, now);
        }
    }

    pub fn spectra_in_flight(&self) -> usize {
        self.spectra
    }

    /// Absent while batches are quick.
    pub fn limit(&self) -> Option<usize> {
        self.limit.as_ref().map(|limit| limit.spectra as usize)
    }

    /// How long the last epoch's batches typically took, and how many of their labs were overloaded.
    pub fn latest_latency(&self) -> LatencySample {
        self.latest_latency
    }

    /// The limit at which a researcher with `own` spectra in flight is refused.
    fn demand(&self, own: usize) -> f64 {
        (self.spectra + OWN_WEIGHT * own) as f64
    }

    fn is_crowding(&self, own: usize) -> bool {
        self.batches >= CROWDING_BATCHES
            && own < self.spectra
            && own as f64 >= CROWDING_SHARE * self.spectra as f64
    }

    fn end_epoch(&mut self, busy_from: Duration, now: Instant) {
        // The median, which stalls and lost packets do not move.
        let middle = self.times.len() / 2;
        let typical = *self.times.select_nth_unstable(middle).1;
        let overloaded = std::mem::take(&mut self.overloaded_shares) / self.times.len() as f64;
        self.times.clear();
        self.latest_latency = LatencySample { taken: typical, overloaded_share: overloaded };
        let started = std::mem::replace(&mut self.epoch_start, now);

        let heaviest = self.by_researcher.values().copied().max().unwrap_or(0);
        let (demand, is_crowded) = (self.demand(heaviest), self.is_crowding(heaviest));
        let busy_from = busy_from.saturating_sub(if is_crowded { SPARING } else { Duration::ZERO });
        let aim = busy_from.max(ms(1));
        let overloaded = overloaded + if is_crowded { SPARING_SHARE } else { 0.0 };
        let strain = (typical.div_duration_f64(aim) - 1.0).max((overloaded - OVERLOADED_AIM) / 2.0);
        let is_slow = typical > aim + HYSTERESIS || overloaded > OVERLOADED_BUSY;
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));

        let must_engage =
            self.slow_since.is_some_and(|since| is_crowded || now - since >= ENGAGE_AFTER);
        if self.limit.is_none() && must_engage {
            (self.limit, self.last_refusal) = (Some(Limit::new(demand / (1.0 + strain), now)), now);
        }
        let Some(limit) = &mut self.limit else { return };
        let typical_batch = self.spectra.max(1) as f64 / self.batches.max(1) as f64;
        let seen = Observation {
            length: now - started,
            strain,
            demand,
            refused_share: (self.last_refusal >= started).then_some(self.refused_share),
            is_crowded,
            floor: LEAST_BATCHES as f64 * typical_batch,
        };
        limit.steer(&seen, now);
    }
}
