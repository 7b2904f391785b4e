//! The order in which overloaded labs give batches up, after DAGOR (Zhou et al., SoCC 2018).
//!
//! A gateway gives each batch one priority, which every leaf sees alike. So all slow labs shed the
//! same batches, and the other batches stay complete. A priority is random, and lower the more its
//! researcher has sent lately: whatever a lab sheds, each heavy researcher keeps the same amount.

use std::time::{Duration, Instant};

use compact_str::CompactString;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Batch, relative_cost};

/// A researcher who sends up to this many default spectra a second loses no priority.
const LIGHT_RATE: f64 = 500.0;
/// A batch for only some labs is of no use without them, and costs the others nothing. It ranks
/// higher by the inverse of their share of the mesh, which counts as no less than this.
const LEAST_LAB_SHARE: f64 = 1.0 / 16.0;
/// Rates are averages over about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// Priorities span this many halvings on either side of a light researcher's lowest.
const OCTAVES: f64 = 10.0;
/// Its multiples fill the range from 0 to 1 more evenly than random numbers do.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
const BINS: usize = 128;
const BIN_WIDTH: usize = (1 << 16) / BINS;

/// The lowest is shed first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority(pub u16);

/// A gateway's record of how much each researcher has sent lately.
pub(crate) struct Priorities {
    /// Default spectra a second, as of that moment.
    rates: FxHashMap<CompactString, (f64, Instant)>,
    next_pruning: Instant,
    draw: f64,
}

impl Priorities {
    pub fn new(now: Instant) -> Priorities {
        Priorities { rates: FxHashMap::default(), next_pruning: now, draw: 0.0 }
    }

    pub fn assign(&mut self, batch: &Batch, now: Instant) -> Priority {
        if self.next_pruning <= now {
            self.rates.retain(|_, (_, updated)| now - *updated < 10 * MEMORY);
            self.next_pruning = now + 10 * MEMORY;
        }
        let lab_share = batch.targets.len() as f64 / batch.roster.len().max(1) as f64;
        let work = batch.packed.len() as f64 * relative_cost(&batch.params.options);
        let (rate, updated) =
            self.rates.entry(batch.params.researcher.clone()).or_insert((0.0, now));
        let earlier_rate = *rate * decay(now - *updated);
        (*rate, *updated) = (earlier_rate + work / MEMORY.as_secs_f64(), now);

        self.draw = (self.draw + GOLDEN_RATIO).fract();
        let weight = (earlier_rate / LIGHT_RATE).max(1.0) * lab_share.max(LEAST_LAB_SHARE);
        let octaves = (self.draw * weight).log2();
        Priority(((OCTAVES - octaves) / (2.0 * OCTAVES) * f64::from(u16::MAX)) as u16)
    }
}

/// The work that has come to a leaf lately, by priority.
pub(crate) struct Demand {
    work: [f32; BINS],
    decayed: Option<Instant>,
}

impl Default for Demand {
    fn default() -> Demand {
        Demand { work: [0.0; BINS], decayed: None }
    }
}

impl Demand {
    /// Counts a request, and returns its percentile: the share of recent work that outranks it.
    pub fn add(&mut self, priority: Priority, work: f64, now: Instant) -> f64 {
        let elapsed = now - *self.decayed.get_or_insert(now);
        if elapsed >= MEMORY / 8 {
            let factor = decay(elapsed / 2) as f32;
            self.work.iter_mut().for_each(|work| *work *= factor);
            self.decayed = Some(now);
        }
        let (bin, within) =
            (usize::from(priority.0) / BIN_WIDTH, usize::from(priority.0) % BIN_WIDTH);
        let above = self.work[bin + 1..].iter().sum::<f32>()
            + self.work[bin] * (1.0 - within as f32 / BIN_WIDTH as f32);
        self.work[bin] += work as f32;
        f64::from(above / self.work.iter().sum::<f32>().max(1.0))
    }
}

fn decay(elapsed: Duration) -> f64 {
    (-elapsed.div_duration_f64(MEMORY)).exp()
}
