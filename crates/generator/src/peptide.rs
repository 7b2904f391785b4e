//! Tryptic peptides with real residue masses, so that masses cluster as they do in nature.

use crate::random::{Random, interpolate};

pub(crate) const PROTON: f64 = 1.007_276_467;
pub(crate) const WATER: f64 = 18.010_564_684;

pub(crate) struct Residue {
    pub name: &'static str,
    pub mass: f64,
    /// Occurrences in 1,024 inner residues. Lysine and arginine are there as missed cleavages.
    frequency: usize,
    /// How readily the bond before this residue breaks, and the bond after it, as logarithms.
    pub breaks_before: f32,
    pub breaks_after: f32,
    /// The logarithm of its immonium ion's strength.
    pub immonium: f32,
}

const fn residue(name: &'static str, mass: f64, frequency: usize, tendencies: [f32; 3]) -> Residue {
    let [breaks_before, breaks_after, immonium] = tendencies;
    Residue { name, mass, frequency, breaks_before, breaks_after, immonium }
}

const NONE: f32 = -9.0;
pub(crate) const LYSINE: u8 = 0;
pub(crate) const ARGININE: u8 = 1;
pub(crate) const RESIDUES: [Residue; 21] = [
    residue("K", 128.094_963_014, 14, [0.0, 0.1, -2.6]),
    residue("R", 156.101_111_024, 9, [-0.2, -0.3, NONE]),
    residue("A", 71.037_113_785, 88, [-0.1, 0.2, NONE]),
    residue("C[Carbamidomethyl]", 160.030_648_200, 14, [0.2, -0.1, -0.6]),
    residue("D", 115.026_943_024, 66, [-0.1, 0.0, NONE]),
    residue("E", 129.042_593_088, 88, [-0.2, 0.1, -1.5]),
    residue("F", 147.068_413_913, 40, [0.1, 0.1, 0.7]),
    residue("G", 57.021_463_721, 78, [0.5, -0.8, NONE]),
    residue("H", 137.058_911_858, 24, [0.3, 0.3, 0.6]),
    residue("I", 113.084_063_977, 57, [-0.3, 0.6, NONE]),
    residue("L", 113.084_063_977, 108, [-0.3, 0.5, NONE]),
    residue("M", 131.040_484_914, 15, [0.0, 0.2, -0.9]),
    residue("M[Oxidation]", 147.035_399_533, 5, [0.0, 0.0, NONE]),
    residue("N", 114.042_927_441, 44, [0.1, -0.4, NONE]),
    residue("P", 97.052_763_850, 62, [1.4, -1.6, NONE]),
    residue("Q", 128.058_577_505, 54, [-0.2, 0.2, -1.4]),
    residue("S", 87.032_028_404, 80, [0.4, -0.4, NONE]),
    residue("T", 101.047_678_468, 62, [0.2, -0.1, NONE]),
    residue("V", 99.068_413_913, 76, [-0.3, 0.6, NONE]),
    residue("W", 186.079_312_951, 9, [0.1, 0.2, 0.2]),
    residue("Y", 163.063_328_533, 31, [0.1, 0.1, 0.8]),
];

/// Each residue as often as it occurs, so that ten random bits draw one.
const BY_FREQUENCY: [u8; 1024] = {
    let mut table = [0; 1024];
    let (mut code, mut filled) = (0, 0);
    while code < RESIDUES.len() {
        let end = filled + RESIDUES[code].frequency;
        while filled < end {
            table[filled] = code as u8;
            filled += 1;
        }
        code += 1;
    }
    assert!(filled == 1024);
    table
};

pub(crate) fn random_residue(random: &mut Random) -> u8 {
    BY_FREQUENCY[(random.bits() >> 54) as usize]
}

/// Quantiles of precursor m/z over whole gradients.
const PRECURSOR_MZ: [(f64, f64); 9] = [
    (0.0, 350.0),
    (0.01, 365.0),
    (0.05, 408.0),
    (0.25, 506.0),
    (0.5, 613.0),
    (0.75, 738.0),
    (0.95, 966.0),
    (0.99, 1145.0),
    (1.0, 1400.0),
];
/// The share of peptides whose charge is at most 1, 2, 3 and 4.
const CHARGE_AT_MOST: [f64; 4] = [0.003, 0.712, 0.954, 0.991];
const SHORTEST: usize = 6;
pub(crate) const LONGEST: usize = 48;

/// A peptide at one charge.
#[derive(Clone)]
pub(crate) struct Peptide {
    /// Codes into [`RESIDUES`], from the C terminus, which is the order of the y ions.
    codes: [u8; LONGEST],
    length: usize,
    pub mass: f64,
    pub charge: u8,
    /// Seeds the ion intensities that belong to the peptide, whoever measures it.
    pub pattern: u64,
}

impl Peptide {
    pub fn new(seed: u64) -> Self {
        let mut random = Random::new(seed);
        let draw = random.unit();
        let charge = 1 + CHARGE_AT_MOST.iter().filter(|&&share| share <= draw).count() as u8;
        let mz = interpolate(&PRECURSOR_MZ, random.unit());
        Self::near(mz, charge, random.bits())
    }

    /// A random peptide whose m/z is within about half a residue of `mz`.
    pub fn near(mz: f64, charge: u8, seed: u64) -> Self {
        let mut random = Random::new(seed);
        let mut codes = [0; LONGEST];
        codes[0] = if random.chance(0.54) { LYSINE } else { ARGININE };
        let mut mass = WATER + RESIDUES[usize::from(codes[0])].mass;
        let enough = (mz - PROTON) * f64::from(charge) - 57.0;
        let mut length = 1;
        while (mass < enough || length < SHORTEST) && length < LONGEST {
            codes[length] = random_residue(&mut random);
            mass += RESIDUES[usize::from(codes[length])].mass;
            length += 1;
        }
        Self { codes, length, mass, charge, pattern: random.bits() }
    }

    /// The same residues with two neighbours exchanged: the hardest wrong match there is.
    pub fn with_two_swapped(mut self, random: &mut Random) -> Self {
        let first = 1 + random.below(self.length as u64 - 2) as usize;
        self.codes.swap(first, first + 1);
        self
    }

    /// The same peptide at its next most likely charge, if an instrument would select that.
    pub fn at_another_charge(mut self) -> Option<Self> {
        self.charge = if self.charge == 2 { 3 } else { 2 };
        self.pattern = self.pattern.rotate_left(32);
        (380.0..1200.0).contains(&self.mz()).then_some(self)
    }

    pub fn mz(&self) -> f64 {
        self.mass / f64::from(self.charge) + PROTON
    }

    pub fn codes_from_c_terminus(&self) -> &[u8] {
        &self.codes[..self.length]
    }

    pub fn proforma(&self) -> String {
        let mut text = String::with_capacity(self.length + 8);
        let codes = self.codes_from_c_terminus().iter().rev();
        text.extend(codes.map(|&code| RESIDUES[usize::from(code)].name));
        text
    }
}
