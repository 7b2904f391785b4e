//! The spectra that researchers ask about.

use std::ops::Range;

use spectra::Spectrum;

use crate::peptide::Peptide;
use crate::proteome::{COMMON_SHARE, Proteome};
use crate::random::{Random, mix};
use crate::scan::{Scan, Setup};
use crate::{MassSlice, QueryMix};

/// A fifth of the precursor range, 350 to 1,400 m/z.
const CROWDED_BAND: Range<f64> = 500.0..710.0;
const CROWDED_SHARE: f64 = 0.8;
const HOT_PEPTIDES: u64 = 100;

/// Random access to a stream of raw query spectra.
#[derive(Clone, Debug)]
pub struct QuerySource {
    world: u64,
    seed: u64,
    mix: QueryMix,
    slice: Option<MassSlice>,
}

impl QuerySource {
    pub(crate) fn new(world: u64, query_mix: QueryMix) -> Self {
        Self { world, seed: mix(mix(world, 20), query_mix.stream), mix: query_mix, slice: None }
    }

    /// Only queries inside `slice`. The share of unheld peptides stays; none is crowded or hot.
    pub fn within(self, slice: &MassSlice) -> Self {
        Self { slice: Some(slice.clone()), ..self }
    }

    pub fn spectrum(&self, n: u64) -> Spectrum {
        self.scan(n).spectrum()
    }

    /// The peptide that [`Self::spectrum`] really came from.
    pub fn peptide(&self, n: u64) -> String {
        self.scan(n).peptide.proforma()
    }

    /// The precursor m/z and charge of [`Self::spectrum`], at a hundredth of its cost.
    pub fn precursor(&self, n: u64) -> (f64, u8) {
        let scan = self.scan(n);
        (scan.precursor_mz, scan.peptide.charge)
    }

    /// How many spectra of the query's precursor a lab of this size has, if it studies that organism.
    /// `None` stands for a peptide that no lab holds. The stream must be neither sliced nor crowded.
    pub fn replicates(&self, n: u64, lab_size: u64) -> Option<f64> {
        assert!(self.slice.is_none() && !self.mix.crowded);
        let mut random = Random::new(mix(self.seed, n));
        // What `scan` draws before the peptide.
        let _ = (random.bits(), random.chance(CROWDED_SHARE));
        let (proteome, rank) = self.draw_rank(&mut random);
        let share = match proteome.seed() {
            seed if seed == Proteome::unheld(self.world).seed() => return None,
            seed if seed == Proteome::common(self.world).seed() => COMMON_SHARE,
            _ => (1.0 - COMMON_SHARE) / 2.0,
        };
        Some(share * proteome.chance_of(rank) * lab_size as f64)
    }

    fn scan(&self, n: u64) -> Scan {
        let mut random = Random::new(mix(self.seed, n));
        // No query is measured under a set-up that a lab has used.
        let setup = Setup(random.bits());
        if let Some(slice) = &self.slice {
            return self.scan_within(slice, setup, &mut random);
        }
        let in_band = random.chance(CROWDED_SHARE);
        loop {
            let scan = Scan::new(self.draw(&mut random), setup, &mut random);
            if !self.mix.crowded || CROWDED_BAND.contains(&scan.precursor_mz) == in_band {
                return scan;
            }
        }
    }

    fn scan_within(&self, slice: &MassSlice, setup: Setup, random: &mut Random) -> Scan {
        let is_unheld = random.chance(self.mix.unheld_share);
        loop {
            let proteome = match is_unheld {
                true => Proteome::unheld(self.world),
                false => Proteome::held(self.world, random),
            };
            let scan = Scan::new(proteome.draw(random), setup, random);
            if slice.holds_query(&scan) {
                return scan;
            }
        }
    }

    fn draw(&self, random: &mut Random) -> Peptide {
        let (proteome, rank) = self.draw_rank(random);
        proteome.peptide(rank)
    }

    fn draw_rank(&self, random: &mut Random) -> (Proteome, u64) {
        let kind = random.unit();
        let proteome = if kind < self.mix.unheld_share {
            Proteome::unheld(self.world)
        } else if kind < self.mix.unheld_share + self.mix.hot_share {
            return (Proteome::common(self.world), random.below(HOT_PEPTIDES));
        } else {
            Proteome::held(self.world, random)
        };
        (proteome, proteome.draw_rank(random))
    }
}
