//! How exactly a run measured its precursors, which may tell a deamidation from an isotope peak.
//! `journal/bugs/K21-small-shifts-are-lost.md` has the measurements.

use crate::peptide::{Rival, Suspect, Tolerance};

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
pub(super) struct Measured {
    /// As a share of the peptide's mass, and but for isotope steps.
    pub error: f64,
    pub is_monoisotopic: bool,
    pub suspects: Vec<Suspect>,
}

#[derive(Clone, Copy)]
pub(super) struct Precision {
    bias: f64,
    deviation: f64,
}

impl Precision {
    pub fn of_run<'a>(matches: impl Iterator<Item = &'a Measured>) -> Option<Self> {
        let errors = Vec::from_iter(matches.filter(|it| it.is_monoisotopic).map(|it| it.error));
        let bias = median(errors.clone()).filter(|_| errors.len() >= FEWEST_MATCHES)?;
        let deviation = median(errors.iter().map(|it| (it - bias).abs()).collect())?;
        Some(Self { bias, deviation: (MEDIAN_TO_STANDARD * deviation).max(LEAST_DEVIATION) })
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

pub(super) fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
