//! Which peptides exist and how often each is measured.

use crate::peptide::Peptide;
use crate::random::{Random, exp, mix};

/// Organisms that only a few labs study. With two a lab, 2,000 labs put four on each.
pub(crate) const RARE_ORGANISMS: u64 = 1_000;
/// The share of spectra that come from the proteome that all labs study.
pub(crate) const COMMON_SHARE: f64 = 0.75;

/// An organism's precursors by rank. Rank r is measured in proportion to 1 / (r + plateau): Zipf's
/// law with Mandelbrot's plateau, without which a single peptide would be 7% of all spectra.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Proteome {
    seed: u64,
    plateau: f64,
    /// ln(1 + precursors / plateau).
    span: f64,
}

impl Proteome {
    /// 2.1 million precursors, as many as MassIVE-KB found in human samples.
    pub fn common(world: u64) -> Self {
        Self { seed: mix(world, 1), plateau: 1_000.0, span: 7.650 }
    }

    /// 300,000 precursors.
    pub fn rare(world: u64, organism: u64) -> Self {
        Self { seed: mix(mix(world, 2), organism), plateau: 500.0, span: 6.399 }
    }

    /// 100 million precursors that no lab holds.
    pub fn unheld(world: u64) -> Self {
        Self { seed: mix(world, 3), plateau: 10_000.0, span: 9.210 }
    }

    /// That of a spectrum of any lab.
    pub fn held(world: u64, random: &mut Random) -> Self {
        match random.chance(COMMON_SHARE) {
            true => Self::common(world),
            false => Self::rare(world, random.below(RARE_ORGANISMS)),
        }
    }

    /// It tells this proteome from all others.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    pub fn precursors(&self) -> u64 {
        (self.plateau * (exp(self.span) - 1.0)).ceil() as u64
    }

    /// That [`Self::draw`] gives this rank.
    pub fn chance_of(&self, rank: u64) -> f64 {
        1.0 / (self.span * (rank as f64 + 0.5 + self.plateau))
    }

    pub fn draw(&self, random: &mut Random) -> Peptide {
        self.peptide(self.draw_rank(random))
    }

    pub fn draw_rank(&self, random: &mut Random) -> u64 {
        (self.plateau * (exp(self.span * random.unit()) - 1.0)) as i64 as u64
    }

    /// Some precursors are relatives of a more popular one, as isoforms and charge states are.
    pub fn peptide(&self, rank: u64) -> Peptide {
        let seed = mix(self.seed, rank);
        let parent = || Peptide::new(mix(self.seed, rank / 2));
        match seed % 64 {
            0 => parent().with_two_swapped(&mut Random::new(seed)),
            1..=5 => parent().at_another_charge().unwrap_or_else(|| Peptide::new(seed)),
            _ => Peptide::new(seed),
        }
    }
}
