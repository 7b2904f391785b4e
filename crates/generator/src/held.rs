//! Every precursor that any lab can hold, by number.
//!
//! A mesh of 40 billion spectra has only 302 million different precursors, so an experiment can
//! list them all, and make the spectra of just those that matter to it.

use spectra::Spectrum;

use crate::peptide::{Peptide, RESIDUES};
use crate::proteome::{COMMON_SHARE, Proteome, RARE_ORGANISMS};
use crate::random::{Random, mix};
use crate::scan::{Scan, Setup};

#[derive(Clone, Copy, Debug)]
pub struct HeldPrecursors {
    world: u64,
    common: u64,
    per_organism: u64,
}

pub struct HeldPrecursor {
    peptide: Peptide,
    seed: u64,
    share: f64,
}

impl HeldPrecursors {
    pub(crate) fn new(world: u64) -> Self {
        let common = Proteome::common(world).precursors();
        Self { world, common, per_organism: Proteome::rare(world, 0).precursors() }
    }

    pub fn count(&self) -> u64 {
        self.common + RARE_ORGANISMS * self.per_organism
    }

    pub fn get(&self, number: u64) -> HeldPrecursor {
        let (proteome, rank, share) = match number.checked_sub(self.common) {
            None => (Proteome::common(self.world), number, COMMON_SHARE),
            Some(rare) => (
                Proteome::rare(self.world, rare / self.per_organism),
                rare % self.per_organism,
                (1.0 - COMMON_SHARE) / RARE_ORGANISMS as f64,
            ),
        };
        let (seed, share) = (mix(mix(self.world, 40), number), share * proteome.chance_of(rank));
        HeldPrecursor { peptide: proteome.peptide(rank), seed, share }
    }
}

impl HeldPrecursor {
    pub fn peptide(&self) -> String {
        self.peptide.proforma()
    }

    /// The exact m/z, and the charge.
    pub fn precursor(&self) -> (f64, u8) {
        (self.peptide.mz(), self.peptide.charge)
    }

    pub fn residue_masses_from_c_terminus(&self) -> impl Iterator<Item = f64> {
        self.peptide.codes_from_c_terminus().iter().map(|&code| RESIDUES[usize::from(code)].mass)
    }

    /// How many of a mesh's `spectra` are of this precursor: the mean, rounded at random.
    pub fn replicates(&self, spectra: u64) -> u64 {
        (self.share * spectra as f64 + Random::new(!self.seed).unit()) as u64
    }

    /// Each replicate is measured under a set-up of its own.
    pub fn spectrum(&self, replicate: u64) -> Spectrum {
        let mut random = Random::new(mix(self.seed, replicate));
        Scan::new(self.peptide.clone(), Setup(random.bits()), &mut random).spectrum()
    }
}
