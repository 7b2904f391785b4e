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

use crate::tuning::ms;

/// A verdict on the pace needs this many batches, and this much time.
const EPOCH_BATCHES: usize = 7;
const EPOCH: Duration = ms(100);
/// A burst passes by itself.
const ENGAGE_AFTER: Duration = ms(700);
/// A limit that has refused nobody for this long is dropped.
const RELEASE_AFTER: Duration = ms(3000);
/// The limit takes about this long to follow the pace, which lags by a batch's time.
const RESPONSE_SECONDS: f64 = 0.9;
/// Batches end at their cut-off however long the queues are, so beyond this slowness the pace no
/// longer says how far out the limit is. It is halved, and left until that has had time to tell.
const FAR_TOO_SLOW: f64 = 1.3;
const TELLS_AFTER: Duration = ms(1300);
/// Below this slowness the queues are empty. A limit that has never found the mesh's capacity from
/// below may be far too low then, and rises faster. One that has must not: it would overshoot, be
/// halved, and swing for ever.
const FAR_TOO_QUICK: f64 = 0.92;
/// A higher limit can add no more load than is being refused. So the less that is, the faster a
/// limit may rise: this is its gain times the refused share.
const RISE: f64 = 0.5;
const MAX_GAIN: f64 = 8.0;
/// A limit aims at this share of overloaded labs, and engages at the second.
const OVERLOADED_AIM: f64 = 0.3;
const OVERLOADED_BUSY: f64 = 0.45;
/// The refused share is an average over about so many batches.
const RECENT_BATCHES: f64 = 32.0;
/// An engaged limit aims this far below the pace that engaged it.
const HYSTERESIS: Duration = ms(55);
/// While one researcher crowds the others, the aim is lower still. This gateway then holds the
/// mesh's queues short enough that no other gateway has cause to refuse anybody.
const SPARING: Duration = ms(25);
/// A researcher crowds the others with this share of all that is in flight, once there are
/// this many batches.
const CROWDING_SHARE: f64 = 0.7;
const CROWDING_BATCHES: usize = 20;
/// A researcher's own spectra count this many times more against the limit. The heaviest meet it
/// first, and what they leave unused is room for everybody else.
const OWN_WEIGHT: usize = 2;
/// A limit stays within this multiple of what is asked of it.
const HEADROOM: f64 = 1.5;
/// So many batches are always let in: their pace is how a limit learns to rise again.
const LEAST_BATCHES: usize = 4;
/// Typical batches a second added to every limit, which evens out the shares of gateways.
const CREEP: f64 = 1.0;
/// Bounds memory, however quick the answers.
const MAX_SPECTRA: usize = 400_000;
const MAX_BATCHES: usize = 20_000;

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
}

/// What one batch showed of the mesh's load.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// How long four fifths of the labs took.
    pub taken: Duration,
    /// The share of the labs that shed it, ran out of time, or read it late.
    pub overloaded_share: f64,
}

/// How far a limit has come in its search for the mesh's capacity.
#[derive(Clone, Copy, PartialEq)]
enum Course {
    Falling,
    Rising,
    Found,
}

pub struct Admission {
    spectra: usize,
    batches: usize,
    by_researcher: FxHashMap<CompactString, usize>,
    limit: Option<f64>,
    course: Course,
    last_refusal: Instant,
    refused_share: f64,
    slow_since: Option<Instant>,
    /// Until then, slow batches are those from before the last cut.
    settles: Instant,
    epoch_start: Instant,
    /// How long each batch of this epoch took.
    times: Vec<Duration>,
    /// Their sum.
    overloaded_shares: f64,
}

impl Admission {
    pub fn new(now: Instant) -> Admission {
        Admission {
            spectra: 0,
            batches: 0,
            by_researcher: FxHashMap::default(),
            limit: None,
            course: Course::Falling,
            last_refusal: now,
            refused_share: 0.0,
            slow_since: None,
            settles: now,
            epoch_start: now,
            times: Vec::new(),
            overloaded_shares: 0.0,
        }
    }

    /// The batch's size plays no part, so that it need not be read to be refused, and so that large
    /// batches are not starved by small ones.
    pub fn check(&mut self, researcher: &str, now: Instant) -> Result<(), Refusal> {
        let own = self.by_researcher.get(researcher).copied().unwrap_or(0);
        let limit = self.limit.map_or(MAX_SPECTRA, |limit| MAX_SPECTRA.min(limit as usize));
        let has_room = self.demand(own) < limit as f64 && self.batches < MAX_BATCHES;
        if has_room || self.batches < LEAST_BATCHES {
            return Ok(());
        }
        self.last_refusal = now;
        self.refused_share += (1.0 - self.refused_share) / RECENT_BATCHES;
        Err(if own > 0 && self.spectra < limit { Refusal::Greedy } else { Refusal::Busy })
    }

    pub fn admit(
        &mut self,
        researcher: &str,
        spectra: usize,
        now: Instant,
    ) -> Result<Ticket, Refusal> {
        self.check(researcher, now)?;
        self.refused_share -= self.refused_share / RECENT_BATCHES;
        let spectra = spectra.max(1);
        (self.spectra, self.batches) = (self.spectra + spectra, self.batches + 1);
        let own = self.by_researcher.entry(researcher.into()).or_default();
        *own += spectra;
        let own = *own;
        // A flood would show in the pace only a second later, when it has spoilt everyone's batches.
        // So whoever crowds the others is limited at once, and gets more while batches stay quick.
        if self.limit.is_none() && self.is_crowding(own) {
            (self.limit, self.last_refusal) = (Some(HEADROOM * self.demand(own)), now);
        }
        Ok(Ticket { researcher: researcher.into(), spectra })
    }

    /// `pace` is absent for a batch that says nothing about the mesh's queues. It comes with the
    /// time that a batch may take before the mesh counts as busy.
    pub fn finish(&mut self, ticket: Ticket, pace: Option<(Pace, Duration)>, now: Instant) {
        (self.spectra, self.batches) = (self.spectra - ticket.spectra, self.batches - 1);
        if let Some(own) = self.by_researcher.get_mut(&ticket.researcher) {
            *own -= ticket.spectra;
            if *own == 0 {
                self.by_researcher.remove(&ticket.researcher);
            }
        }
        if self.slow_since.is_none() && now - self.last_refusal > RELEASE_AFTER {
            (self.limit, self.course) = (None, Course::Falling);
        }
        let Some((pace, busy_from)) = pace else { return };
        self.times.push(pace.taken);
        self.overloaded_shares += pace.overloaded_share;
        if self.times.len() >= EPOCH_BATCHES && now - self.epoch_start >= EPOCH {
            self.end_epoch(busy_from, now);
        }
    }

    pub fn spectra_in_flight(&self) -> usize {
        self.spectra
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
        let started = std::mem::replace(&mut self.epoch_start, now);

        let heaviest = self.by_researcher.values().copied().max().unwrap_or(0);
        let (demand, is_crowded) = (self.demand(heaviest), self.is_crowding(heaviest));
        let busy_from = busy_from.saturating_sub(if is_crowded { SPARING } else { Duration::ZERO });
        let slowness = typical.div_duration_f64(busy_from.saturating_sub(HYSTERESIS).max(ms(1)));
        let slowness = slowness.max(1.0 + (overloaded - OVERLOADED_AIM) / 2.0);
        let is_slow = typical > busy_from || overloaded > OVERLOADED_BUSY;
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));

        let is_engaged = self.limit.is_some()
            || self.slow_since.is_some_and(|since| is_crowded || now - since >= ENGAGE_AFTER);
        if !is_engaged || slowness > 1.0 && now < self.settles {
            return;
        }
        let seconds = (now - started).as_secs_f64().min(RESPONSE_SECONDS);
        let typical_batch = self.spectra.max(1) as f64 / self.batches.max(1) as f64;
        self.course = match self.course {
            Course::Falling if slowness < 1.0 => Course::Rising,
            Course::Rising if slowness > 1.0 => Course::Found,
            course => course,
        };
        let is_seeking = self.course != Course::Found;
        let limit = match self.limit {
            // A limit that nobody meets must not grow, or it would be useless when needed.
            Some(_) if slowness <= 1.0 && self.last_refusal < started => return,
            Some(limit) if slowness < FAR_TOO_SLOW => {
                let gain = if is_seeking && slowness < FAR_TOO_QUICK { 2.0 } else { 0.7 };
                let gain = if slowness < 1.0 {
                    (RISE / self.refused_share).clamp(gain, MAX_GAIN)
                } else {
                    gain
                };
                let step = slowness.max(0.7).powf(gain * seconds / RESPONSE_SECONDS);
                limit.min(HEADROOM * demand) / step + CREEP * seconds * typical_batch
            }
            _ => {
                (self.last_refusal, self.settles) = (now, now + TELLS_AFTER);
                demand / if is_seeking && slowness >= FAR_TOO_SLOW { 2.0 } else { slowness }
            }
        };
        self.limit = Some(limit.max(LEAST_BATCHES as f64 * typical_batch));
    }
}
