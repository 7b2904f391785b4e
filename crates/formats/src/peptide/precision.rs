//! How exactly a run measured its precursors, which may tell a deamidation from an isotope peak.
//! `journal/bugs/K21-small-shifts-are-lost.md` has the measurements.

use spectra::Spectrum;

use super::ions::{Ions, Tolerance};
use super::precursor::ISOTOPE_STEP;
use super::rivals::{Rival, Suspect, error_but_for_isotopes};
use super::{Composition, PROTON, Peptide};
use crate::readers::Readers;

const FEWEST_MATCHES: usize = 20;
/// A heavy isotope peak is measured less exactly than the errors of the others suggest.
const LEAST_DEVIATION: f64 = 1e-6;
/// The logarithm of how much likelier the precursor must be for the other form.
const LEAST_LOG_ODDS: f64 = 3.0;
const MOST_DEVIATIONS: f64 = 4.0;
/// From the median deviation to the standard one of a normal distribution.
const MEDIAN_TO_STANDARD: f64 = 1.4826;

/// A match's precursor.
#[derive(Clone)]
pub(crate) struct Measured {
    /// As a share of the peptide's mass, and but for isotope steps.
    error: f64,
    is_monoisotopic: bool,
    suspects: Vec<Suspect>,
}

impl Measured {
    /// The precursor is heavier than the peptide's `mass` by `excess`. Without `peaks`, the ions have no say.
    pub fn new(
        peptide: &Composition,
        mass: f64,
        excess: f64,
        charge: u8,
        peaks: Option<[&[f64]; 2]>,
    ) -> Self {
        Self {
            error: error_but_for_isotopes(excess) / mass,
            is_monoisotopic: (excess / ISOTOPE_STEP).round() == 0.0,
            suspects: Rival::suspects(peptide, mass, excess, charge, peaks),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Precision {
    bias: f64,
    deviation: f64,
}

impl Precision {
    /// Of all runs together, whose biases reach 5 ppm.
    const USUAL: Self = Self { bias: 0.0, deviation: 4e-6 };

    /// The usual one, if the run has too few matches to show its own.
    pub fn of_run<'a>(matches: impl Iterator<Item = &'a Measured>) -> Self {
        let errors = Vec::from_iter(matches.filter(|it| it.is_monoisotopic).map(|it| it.error));
        let own = || {
            let bias = median(errors.clone()).filter(|_| errors.len() >= FEWEST_MATCHES)?;
            let deviation = median(errors.iter().map(|it| (it - bias).abs()).collect())?;
            Some(Self { bias, deviation: (MEDIAN_TO_STANDARD * deviation).max(LEAST_DEVIATION) })
        };
        own().unwrap_or(Self::USUAL)
    }

    /// A form that the precursor fits far better than the match, and that the ions favour too.
    pub fn rival_of(self, measured: &Measured, tolerance: Tolerance) -> Option<Rival> {
        let deviations = |error: f64| ((error - self.bias) / self.deviation).abs();
        let is_proved = |it: &&Suspect| {
            let (own, rivals) = (deviations(measured.error), deviations(it.error));
            rivals <= MOST_DEVIATIONS
                && (own * own - rivals * rivals) / 2.0 >= LEAST_LOG_ODDS
                && it.may_have_the_ions(tolerance)
        };
        measured.suspects.iter().find(is_proved).map(|it| it.rival)
    }
}

/// The form that a library's entry shows in place of its peptide. Its run is unknown.
pub(crate) fn rival_in_entry(peptide: &Peptide, spectrum: &Spectrum, charge: u8) -> Option<Rival> {
    let (parts, mass) = (Composition::of(peptide.proforma()).ok()?, peptide.known_mass());
    let excess = (spectrum.precursor_mz - PROTON) * f64::from(charge) - mass;
    let peaks = [&spectrum.mz[..], &spectrum.intensity];
    Rival::find(Readers::Current, &parts, mass, [excess; 2], charge, peaks).or_else(|| {
        let tolerance = Tolerance::of_run([Ions::count(&parts, mass, charge, peaks)].into_iter());
        Precision::USUAL
            .rival_of(&Measured::new(&parts, mass, excess, charge, Some(peaks)), tolerance)
    })
}

pub(crate) fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
