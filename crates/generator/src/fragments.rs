//! The ions that collision makes of a peptide.
//!
//! Strengths are natural logarithms, with a typical y ion at 0. The constants were fitted by hand
//! to the figures in [`crate::calibration`].

use multiversion::multiversion;

use crate::ions::Ions;
use crate::peptide::{LONGEST, LYSINE, PROTON, Peptide, RESIDUES, Residue, WATER, random_residue};
use crate::random::{Random, mix};

pub(crate) const AMMONIA: f64 = 17.026_549_101;
pub(crate) const CARBON_MONOXIDE: f64 = 27.994_914_620;
pub(crate) const NEUTRON: f64 = 1.003_354_835;

/// Low-mass ions that nearly every isolation window lets in, from its many faint peptides.
const COMMON_IONS: [(f64, f32); 11] = [
    (101.0709, -3.2), // immonium Q
    (102.0550, -3.0), // immonium E
    (110.0713, -2.8), // immonium H
    (120.0808, -2.9), // immonium F
    (129.1022, -1.8), // K
    (130.0863, -3.3), // y1 K less ammonia
    (136.0757, -2.1), // immonium Y
    (147.1128, -2.5), // y1 K
    (158.0924, -3.6), // y1 R less ammonia
    (159.0917, -3.4), // immonium W
    (175.1190, -2.3), // y1 R
];

/// How one instrument, method and sample bend a peptide's spectrum.
pub(crate) struct Conditions {
    /// Collision energy, in deviations from the usual: more favours small fragments.
    pub energy: f32,
    /// Added to isotope peaks: a wider isolation window lets more of them in.
    pub isolation: f32,
    /// Seeds each ion's own departure from the peptide's pattern.
    pub seed: u64,
}

/// Collects ions, giving each a strength that is part the peptide's and part the conditions'.
struct Collision<'a> {
    ions: &'a mut Ions,
    conditions: &'a Conditions,
    pattern: Normals<'a>,
    departure: Normals<'a>,
    level: f32,
}

/// The most normal numbers that a peptide of so many residues draws from one stream.
const fn most_draws(residues: usize) -> usize {
    (11 * residues + 32).next_multiple_of(16)
}

/// A stream's next normal numbers, which are far quicker to make many at a time.
struct Normals<'a>(std::slice::Iter<'a, f32>);

impl<'a> Normals<'a> {
    #[inline(always)]
    fn new(seed: u64, buffer: &'a mut [f32]) -> Normals<'a> {
        Random::new(seed).with_normals(buffer, |_, normal| normal);
        Normals(buffer.iter())
    }

    #[inline(always)]
    fn normal(&mut self) -> f32 {
        *self.0.next().expect("enough were drawn")
    }
}

impl Collision<'_> {
    /// Adds an ion of strength `mean`, give or take `spread`, and returns what it came to.
    #[inline(always)]
    fn add(&mut self, mz: f64, mean: f32, spread: f32) -> f32 {
        let strength = mean + spread * self.pattern.normal() + 0.35 * self.departure.normal();
        let tilt = self.conditions.energy * (450.0 - mz.min(1200.0) as f32) * 0.0008;
        self.ions.push(mz, self.level + strength + tilt);
        strength
    }

    /// Adds a backbone ion with its isotope peak and its neutral losses.
    #[inline(always)]
    fn add_family(&mut self, mass: f64, charge: f64, mean: f32, losses: f32) -> f32 {
        let (mz, step) = (mass / charge + PROTON, 1.0 / charge);
        let strength = self.add(mz, mean, 0.35);
        let heavy = -0.15 - 900.0 / (mass as f32 + 150.0) + self.conditions.isolation;
        let parent = *self.ions.strengths().last().expect("it was just added");
        self.ions.push(mz + NEUTRON * step, parent + heavy);
        self.add(mz - WATER * step, strength + losses, 1.1);
        self.add(mz - AMMONIA * step, strength + losses - 0.5, 1.1);
        strength
    }

    #[inline(always)]
    fn backbone(&mut self, peptide: &Peptide, residues: &[&Residue]) {
        let length = residues.len();
        let b_level = -1.15 + 0.5 * self.pattern.normal();
        let mut y_mass = WATER;
        for y in 1..length {
            let b = length - y;
            y_mass += residues[y - 1].mass;
            let b_mass = peptide.mass - y_mass;
            let bond = residues[y - 1].breaks_before + residues[y].breaks_after;
            let bond = 0.7 * bond + 0.35 * self.pattern.normal();

            let too_long = (y_mass as f32 - 900.0).max(0.0) * 0.0022;
            let shape = match (y, b) {
                (1, _) => -0.2 - 0.6 * bond,
                (_, 1) => -2.6,
                (2..=3, _) => -0.6,
                _ => -0.05,
            };
            let crowded = if peptide.charge > 2 { 1.8 } else { 1.0 };
            self.add_family(y_mass, 1.0, bond + shape - too_long * crowded, -2.7);
            if y_mass > 600.0 && (peptide.charge > 2 || b <= 3) {
                let doubly = if peptide.charge > 2 { -1.1 } else { -2.2 };
                self.add_family(y_mass, 2.0, 1.3 * bond + doubly, -2.2);
            }

            if b == 2 {
                let strength = self.add_family(b_mass, 1.0, 0.5 * bond + b_level + 1.5, -2.4);
                self.add(b_mass + PROTON - CARBON_MONOXIDE, strength - 0.1, 1.0);
            } else if (3..=10).contains(&b) {
                let mean = bond + b_level + 0.9 - 0.3 * b as f32;
                let strength = self.add_family(b_mass, 1.0, mean, -1.2);
                self.add(b_mass + PROTON - CARBON_MONOXIDE, strength - 2.0, 1.0);
            }
        }
    }

    /// Pieces from two breaks, which mostly start at a proline.
    #[inline(always)]
    fn internal(&mut self, residues: &[&Residue]) {
        for start in 2..residues.len() - 1 {
            let mean = -2.15 + 0.8 * residues[start].breaks_before;
            let pair = residues[start].mass + residues[start - 1].mass + PROTON;
            let strength = self.add(pair, mean + 0.6 * residues[start - 1].breaks_after, 0.8);
            self.add(pair - CARBON_MONOXIDE, strength - 0.4, 0.9);
            if start > 2 {
                self.add(pair + residues[start - 2].mass, mean - 0.5, 0.9);
            }
        }
    }

    #[inline(always)]
    fn single_residues(&mut self, peptide: &Peptide, residues: &[&Residue]) {
        for residue in residues.iter().filter(|residue| residue.immonium > -5.0) {
            self.add(residue.mass + PROTON - CARBON_MONOXIDE, residue.immonium - 0.45, 0.6);
        }
        if peptide.codes_from_c_terminus()[0] == LYSINE {
            self.add(129.1022, -0.4, 0.5);
            self.add(130.0863, -1.4, 0.5);
        }
    }
}

/// Adds the fragments of `peptide`, whose y ions have about the strength `level`.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512bw+avx512vl", "x86_64+avx2"))]
pub(crate) fn fragment(peptide: &Peptide, conditions: &Conditions, level: f32, ions: &mut Ions) {
    let codes = peptide.codes_from_c_terminus();
    let mut residues = [&RESIDUES[0]; LONGEST];
    for (slot, &code) in residues.iter_mut().zip(codes) {
        *slot = &RESIDUES[usize::from(code)];
    }
    let residues = &residues[..codes.len()];
    let mut draws = [0.0; 2 * most_draws(LONGEST)];
    let (pattern, departure) =
        draws[..2 * most_draws(codes.len())].split_at_mut(most_draws(codes.len()));
    let mut collision = Collision {
        ions,
        conditions,
        pattern: Normals::new(peptide.pattern, pattern),
        departure: Normals::new(mix(conditions.seed, peptide.pattern), departure),
        level,
    };
    collision.backbone(peptide, residues);
    collision.internal(residues);
    collision.single_residues(peptide, residues);
    collision.add(peptide.mz(), -1.5, 1.2);
}

/// Adds the haze of the many faint peptides that were isolated too: the ions that all tryptic
/// peptides share, and the b, a and y ions of random short sequences.
pub(crate) fn haze(random: &mut Random, level: f32, ions: &mut Ions) {
    for (mz, mean) in COMMON_IONS {
        ions.push(mz, level + mean + 1.4 * random.normal());
    }
    let mass_of = |random: &mut Random| RESIDUES[usize::from(random_residue(random))].mass;
    for _ in 0..6 {
        let b2 = mass_of(random) + mass_of(random) + PROTON;
        let y2 = RESIDUES[random.below(2) as usize].mass + mass_of(random) + WATER + PROTON;
        let (b3, y3) = (b2 + mass_of(random), y2 + mass_of(random));
        let pieces = [(b2, -2.7), (b2 - CARBON_MONOXIDE, -3.0), (y2, -3.4), (b3, -3.4), (y3, -3.6)];
        for (mz, mean) in pieces {
            ions.push(mz, level + mean + random.normal());
        }
    }
}
