//! One measurement of a peptide: its ions, its company, and what the detector makes of them.

use multiversion::multiversion;
use spectra::Spectrum;

use crate::fragments::{Conditions, fragment, haze};
use crate::ions::Ions;
use crate::peptide::Peptide;
use crate::random::{Random, exp, floor, interpolate, mix};

/// Peaks in a raw spectrum, by how far above the usual its signal is, in deviations.
const RAW_PEAKS: [(f64, f64); 7] = [
    (-3.0, 9.0),
    (-1.645, 23.0),
    (-0.674, 68.0),
    (0.0, 118.0),
    (0.674, 196.0),
    (1.645, 334.0),
    (3.0, 520.0),
];
const LOWEST_MZ: f64 = 100.0;
const HIGHEST_MZ: f64 = 2000.0;
/// Ions closer than this make one peak.
const RESOLUTION: f64 = 0.004;
/// The deviations of a measured m/z, as fractions.
pub(crate) const FRAGMENT_ERROR: f64 = 1.7e-6;
const PRECURSOR_ERROR: f64 = 2e-6;

/// An instrument, a method and a kind of sample. Under one set-up a peptide elutes with the same
/// company and breaks the same way, so its replicates are closer than those of two labs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Setup(pub u64);

/// A peptide that an instrument has selected. Its peaks cost far more than its precursor.
pub(crate) struct Scan {
    pub peptide: Peptide,
    pub precursor_mz: f64,
    pub fragment_error: f64,
    setup: Setup,
    seed: u64,
}

impl Scan {
    pub fn new(peptide: Peptide, setup: Setup, random: &mut Random) -> Self {
        let measured = peptide.mz() * (1.0 + PRECURSOR_ERROR * f64::from(random.normal()));
        let (precursor_mz, fragment_error) = (in_steps(measured, 1e5), FRAGMENT_ERROR);
        Self { peptide, precursor_mz, fragment_error, setup, seed: random.bits() }
    }

    pub fn spectrum(&self) -> Spectrum {
        Ions::with_empty(|ions| self.measure(ions))
    }

    fn measure(&self, ions: &mut Ions) -> Spectrum {
        let mut setup = Random::new(self.setup.0);
        let mut elution = Random::new(mix(self.setup.0, self.peptide.pattern));
        let mut scan = Random::new(self.seed);

        // Popular or not, a peptide that ionises well does so for everyone.
        let response = Random::new(!self.peptide.pattern).normal();
        let signal = 0.55 * setup.normal() + 0.45 * response + 0.6 * elution.normal();
        let signal = signal + 0.36 * scan.normal();
        let peaks = interpolate(&RAW_PEAKS, f64::from(signal)) as usize;

        let conditions = Conditions {
            energy: setup.normal(),
            isolation: -0.3 + 0.6 * setup.normal(),
            seed: self.setup.0,
        };
        fragment(&self.peptide, &conditions, 0.0, ions);
        self.add_company(&conditions, &mut elution, &mut scan, ions);

        // Few ions make a noisy count.
        let noise = 0.17 + 0.25 * (0.2 - signal).max(0.0);
        let seen = detect(ions, noise, &mut scan);
        let added = (4 + peaks / 5).max(peaks.saturating_sub(seen));
        self.add_noise(added, signal, &mut scan, ions);
        let (mz, intensity) = record(ions, peaks, signal, self.fragment_error, &mut scan);
        Spectrum {
            precursor_mz: self.precursor_mz,
            charge: Some(self.peptide.charge),
            mz,
            intensity,
        }
    }

    /// Adds what else was in the isolation window: another peptide, a haze, and contaminants.
    fn add_company(
        &self,
        conditions: &Conditions,
        elution: &mut Random,
        scan: &mut Random,
        ions: &mut Ions,
    ) {
        let impurity = 0.75 * elution.normal() + 0.6 * scan.normal();
        let charge = if elution.chance(0.7) { 2 } else { 3 };
        let neighbour = Peptide::near(self.precursor_mz, charge, elution.bits());
        let level = -2.0 + impurity + 0.4 * elution.normal() + 0.8 * scan.normal();
        fragment(&neighbour, conditions, level, ions);
        haze(elution, 0.1 + 0.9 * impurity, ions);
        // Fragments that no simple rule explains: half are the peptide's, and half the sample's.
        let mut own = Random::new(self.peptide.pattern ^ 1);
        for _ in 0..16 {
            for (random, level) in [(&mut own, -2.25), (&mut *elution, -2.55 + 0.7 * impurity)] {
                let mz = self.organic_mz(random);
                ions.push(mz, level + 1.1 * random.normal());
            }
        }
    }

    /// Adds peaks near the limit of detection, which differ in every scan.
    fn add_noise(&self, wanted: usize, signal: f32, scan: &mut Random, ions: &mut Ions) {
        let limit = -2.9 - 0.6 * signal;
        for _ in 0..wanted {
            ions.push(self.organic_mz(scan), limit + 0.35 * scan.normal());
        }
    }

    /// A random m/z with the mass defect of peptide matter, more often low than high.
    fn organic_mz(&self, random: &mut Random) -> f64 {
        let (top, share) = (self.peptide.mass.min(1300.0), random.unit());
        let nominal = f64::from((105.0 + (top - 105.0) * share * (0.55 + 0.45 * share)) as i32);
        nominal * 1.000_53 + (0.022 + nominal * 3e-5) * f64::from(random.normal())
    }
}

/// Adds noise to each ion's strength, and counts those that the detector's range holds.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512bw+avx512vl", "x86_64+avx2"))]
fn detect(ions: &mut Ions, noise: f32, scan: &mut Random) -> usize {
    scan.with_normals(ions.strengths(), |strength, normal| strength + noise * normal);
    ions.hide_outside(LOWEST_MZ..HIGHEST_MZ)
}

/// Turns the strongest ions into peaks in order of m/z, with the digits that a converter would
/// write. Each loop that has no branch takes several peaks at a time.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512bw+avx512vl", "x86_64+avx2"))]
fn record(
    ions: &Ions,
    most: usize,
    signal: f32,
    error: f64,
    scan: &mut Random,
) -> (Vec<f64>, Vec<f64>) {
    let (ordered, scale) = (ions.strongest(most), 11.0 + 0.8 * f64::from(signal));
    let (mut mz, mut intensity) = (vec![0.0; ordered.len()], vec![0.0; ordered.len()]);
    for ((mz, height), &packed) in mz.iter_mut().zip(&mut intensity).zip(&ordered) {
        *mz = f64::from((packed >> 32) as i32) * 1e-6;
        *height = exp(scale + f64::from(f32::from_bits(packed as u32)));
    }

    let (mut peaks, mut previous) = (0, f64::MIN);
    for ion in 0..ordered.len() {
        if mz[ion] - previous < RESOLUTION {
            intensity[peaks - 1] = in_steps(intensity[peaks - 1], 10.0) + intensity[ion];
        } else {
            previous = mz[ion];
            (mz[peaks], intensity[peaks]) = (previous, intensity[ion]);
            peaks += 1;
        }
    }
    mz.truncate(peaks);
    intensity.truncate(peaks);

    scan.with_normals(&mut mz, |exact, normal| {
        in_steps(exact * (1.0 + error * f64::from(normal)), 1e5)
    });
    for height in &mut intensity {
        *height = in_steps(*height, 10.0);
    }
    // The error can carry a heavy peak past a close neighbour.
    if !mz.is_sorted() {
        for peak in 1..mz.len() {
            mz[peak] = mz[peak].max(mz[peak - 1]);
        }
    }
    (mz, intensity)
}

/// Rounds a positive number to the nearest `1 / per_unit`.
#[inline(always)]
fn in_steps(value: f64, per_unit: f64) -> f64 {
    floor(value * per_unit + 0.5) / per_unit
}
