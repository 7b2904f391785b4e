//! One measurement of a peptide: its ions, its company, and what the detector makes of them.

use spectra::Spectrum;

use crate::fragments::{Conditions, Ion, fragment, haze};
use crate::peptide::Peptide;
use crate::random::{Random, exp, interpolate, mix};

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
const FRAGMENT_ERROR: f64 = 1.7e-6;
const PRECURSOR_ERROR: f64 = 2e-6;

/// An instrument, a method and a kind of sample. Under one set-up a peptide elutes with the same
/// company and breaks the same way, so its replicates are closer than those of two labs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Setup(pub u64);

/// A peptide that an instrument has selected. Its peaks cost far more than its precursor.
pub(crate) struct Scan {
    pub peptide: Peptide,
    pub precursor_mz: f64,
    setup: Setup,
    seed: u64,
}

impl Scan {
    pub fn new(peptide: Peptide, setup: Setup, random: &mut Random) -> Self {
        let measured = peptide.mz() * (1.0 + PRECURSOR_ERROR * f64::from(random.normal()));
        Self { peptide, precursor_mz: in_steps(measured, 1e5), setup, seed: random.bits() }
    }

    pub fn spectrum(&self) -> Spectrum {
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
        let mut ions = Vec::with_capacity(640);
        fragment(&self.peptide, &conditions, 0.0, &mut ions);
        self.add_company(&conditions, &mut elution, &mut scan, &mut ions);

        // Few ions make a noisy count.
        let noise = 0.17 + 0.25 * (0.2 - signal).max(0.0);
        for ion in &mut ions {
            ion.strength += noise * scan.normal();
        }
        ions.retain(|ion| (LOWEST_MZ..HIGHEST_MZ).contains(&ion.mz));
        self.add_noise(peaks, signal, &mut scan, &mut ions);
        if ions.len() > peaks {
            ions.select_nth_unstable_by_key(peaks, rank_by_strength);
            ions.truncate(peaks);
        }
        self.record(&ions, signal, &mut scan)
    }

    /// Adds what else was in the isolation window: another peptide, a haze, and contaminants.
    fn add_company(
        &self,
        conditions: &Conditions,
        elution: &mut Random,
        scan: &mut Random,
        ions: &mut Vec<Ion>,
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
                ions.push(Ion { mz, strength: level + 1.1 * random.normal() });
            }
        }
    }

    /// Adds peaks near the limit of detection, which differ in every scan.
    fn add_noise(&self, peaks: usize, signal: f32, scan: &mut Random, ions: &mut Vec<Ion>) {
        let limit = -2.9 - 0.6 * signal;
        let wanted = (4 + peaks / 5).max(peaks.saturating_sub(ions.len()));
        for _ in 0..wanted {
            ions.push(Ion { mz: self.organic_mz(scan), strength: limit + 0.35 * scan.normal() });
        }
    }

    /// A random m/z with the mass defect of peptide matter, more often low than high.
    fn organic_mz(&self, random: &mut Random) -> f64 {
        let (top, share) = (self.peptide.mass.min(1300.0), random.unit());
        let nominal = f64::from((105.0 + (top - 105.0) * share * (0.55 + 0.45 * share)) as i32);
        nominal * 1.000_53 + (0.022 + nominal * 3e-5) * f64::from(random.normal())
    }

    /// Turns ions into peaks in order of m/z, with the digits that a converter would write.
    fn record(&self, ions: &[Ion], signal: f32, scan: &mut Random) -> Spectrum {
        let mut ordered: Vec<u64> = ions
            .iter()
            .map(|ion| u64::from((ion.mz * 1e6) as u32) << 32 | u64::from(ion.strength.to_bits()))
            .collect();
        ordered.sort_unstable();

        let scale = 11.0 + 0.8 * f64::from(signal);
        let mut mz = Vec::with_capacity(ions.len());
        let mut intensity: Vec<f64> = Vec::with_capacity(ions.len());
        let mut previous = 0.0;
        for packed in ordered {
            let exact = f64::from((packed >> 32) as u32) * 1e-6;
            let height = exp(scale + f64::from(f32::from_bits(packed as u32)));
            match intensity.last_mut() {
                Some(last) if exact - previous < RESOLUTION => {
                    *last = in_steps(*last + height, 10.0)
                }
                _ => {
                    let error = FRAGMENT_ERROR * f64::from(scan.normal());
                    mz.push(in_steps(exact * (1.0 + error), 1e5));
                    intensity.push(in_steps(height, 10.0));
                    previous = exact;
                }
            }
        }
        // The error can carry a heavy peak past a close neighbour.
        for peak in 1..mz.len() {
            mz[peak] = mz[peak].max(mz[peak - 1]);
        }
        Spectrum {
            precursor_mz: self.precursor_mz,
            charge: Some(self.peptide.charge),
            mz,
            intensity,
        }
    }
}

/// Strongest first, and without ties, so that no sorting algorithm's habits reach the result.
fn rank_by_strength(ion: &Ion) -> u64 {
    let weakness = (64.0 - ion.strength).to_bits();
    u64::from(weakness) << 32 | u64::from((ion.mz.to_bits() >> 24) as u32)
}

/// Rounds a positive number to the nearest `1 / per_unit`.
fn in_steps(value: f64, per_unit: f64) -> f64 {
    (value * per_unit + 0.5) as i64 as f64 / per_unit
}
