//! What a lab tells its aggregators of its spectra: the bins, and if it wishes a summary, from
//! which they can tell the highest score that the lab could give a query.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Bins, Peaks, Query, SearchOptions, bins, score};

const BUCKETS: u32 = 256;
/// The highest share of a spectrum's norm that a peak of level 1 and of level 2 may have. Level 0
/// means no peak, and level 3 any.
const LEVEL_LIMITS: [f64; 2] = [0.12, 0.22];
/// Past this many bins a ceiling would cost more than the search, and rule out nothing.
const MAX_BINS_READ: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub bins: Bins,
    pub summary: Option<Summary>,
}

impl Outline {
    pub fn new(with_summary: bool) -> Outline {
        Outline { bins: Bins::default(), summary: with_summary.then(Summary::default) }
    }

    /// Notes a library spectrum. `peaks` is called only if there is a summary.
    pub fn add(&mut self, key: u32, charge: u8, peaks: impl FnOnce() -> Peaks) {
        self.bins.insert(key, charge);
        if let Some(summary) = &mut self.summary {
            summary.envelopes.entry(bins::bin_of(key, charge)).or_default().add(&peaks());
        }
    }
}

/// For each precursor bin, one envelope over all its spectra.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    envelopes: BTreeMap<u32, Envelope>,
}

impl Summary {
    /// Makes this speak for `other`'s spectra too.
    pub fn union_with(&mut self, other: &Summary) {
        for (&bin, envelope) in other.envelopes.range(..bins::COUNT) {
            self.envelopes.entry(bin).or_default().union_with(envelope);
        }
    }

    /// No summarised spectrum scores above this for `query`.
    pub fn ceiling(&self, query: &Query, options: &SearchOptions) -> u32 {
        let (mut ceiling, mut bins_read) = (0, 0);
        bins::visit_window(options, query.key, query.charge, |bins| {
            for (_, envelope) in self.envelopes.range(bins) {
                bins_read += 1;
                if bins_read > MAX_BINS_READ {
                    ceiling = score::PERFECT;
                    return;
                }
                ceiling = ceiling.max(envelope.ceiling(&query.peaks, options));
            }
        });
        ceiling
    }
}

/// A level from 0 to 3 for each nominal fragment mass modulo 256: that of its strongest peak.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Envelope {
    low_bits: [u8; 32],
    high_bits: [u8; 32],
}

/// Peptide fragments cluster at multiples of 1.0005, so bucket edges lie between those.
fn nominal_mass(position: u32) -> u32 {
    (position + 500 - position / 2000) / 1000
}

impl Envelope {
    fn level(&self, nominal_mass: u32) -> u8 {
        let (byte, bit) = ((nominal_mass % BUCKETS / 8) as usize, nominal_mass % 8);
        (self.high_bits[byte] >> bit & 1) << 1 | self.low_bits[byte] >> bit & 1
    }

    fn raise(&mut self, nominal_mass: u32, level: u8) {
        let level = level.max(self.level(nominal_mass));
        let (byte, bit) = ((nominal_mass % BUCKETS / 8) as usize, nominal_mass % 8);
        self.low_bits[byte] = self.low_bits[byte] & !(1 << bit) | (level & 1) << bit;
        self.high_bits[byte] |= (level >> 1) << bit;
    }

    fn add(&mut self, peaks: &Peaks) {
        let norm = f64::from(peaks.squared_norm()).sqrt();
        for (position, weight) in peaks.iter() {
            let limits_passed =
                LEVEL_LIMITS.iter().filter(|&&limit| f64::from(weight) > limit * norm);
            self.raise(nominal_mass(position), 1 + limits_passed.count() as u8);
        }
    }

    fn union_with(&mut self, other: &Envelope) {
        for byte in 0..self.low_bits.len() {
            let (ours, theirs) = (self.high_bits[byte], other.high_bits[byte]);
            // A side's low bit counts unless the other side alone has the high bit.
            self.low_bits[byte] =
                self.low_bits[byte] & (ours | !theirs) | other.low_bits[byte] & (theirs | !ours);
            self.high_bits[byte] = ours | theirs;
        }
    }

    /// The lower of two bounds. By Cauchy-Schwarz, a set of query peaks adds at most its own norm
    /// to the score; and a query peak that can only meet weak peaks adds at most their limit.
    fn ceiling(&self, query: &Peaks, options: &SearchOptions) -> u32 {
        let (mut reachable_squares, mut strong_squares, mut weak_products) = (0.0, 0.0, 0.0);
        for (position, weight) in query.iter() {
            let reach = options.fragment.reach(position).min(BUCKETS * 1000);
            let masses =
                nominal_mass(position.saturating_sub(reach))..=nominal_mass(position + reach);
            let weight = f64::from(weight);
            match masses.map(|mass| self.level(mass)).max().unwrap_or(0) {
                0 => continue,
                3 => strong_squares += weight * weight,
                level => weak_products += weight * LEVEL_LIMITS[usize::from(level) - 1],
            }
            reachable_squares += weight * weight;
        }
        if reachable_squares == 0.0 {
            return 0;
        }
        let dot = f64::sqrt(reachable_squares).min(weak_products + f64::sqrt(strong_squares));
        let cosine = dot / f64::from(query.squared_norm()).sqrt();
        // The extra millionth covers rounding, here and in the score.
        ((cosine * 1e6).ceil() as u32 + 1).min(score::PERFECT)
    }
}
