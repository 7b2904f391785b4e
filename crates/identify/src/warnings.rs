//! Signs that a run does not fit the settings that it was searched with.

use std::borrow::Borrow;
use std::collections::BTreeSet;

use api::{Assessment, QValues, Verdict};
use formats::{Acquisition, CONFIDENT_MARGIN, DIA_ADVICE};
use spectra::{PrecursorTolerance, SearchOptions};

use crate::precursor;

/// A median of fewer errors says little.
const FEWEST_ERRORS: usize = 10;
/// The share of the precursor tolerance by which the median error may be off centre.
const CENTRED_SHARE: f64 = 0.3;
/// With no decoy at all, the estimate is one wrong match, which says nothing of so few.
const FEWEST_FOR_A_RATE: usize = 20;
/// About this share of confident matches are near-isomers, whatever the q-values say.
pub(crate) const LEAST_ERROR: f64 = 0.005;

/// It follows a count of spectra.
pub const ION_TRAP_ADVICE: &str = "were measured in an ion trap, which is too coarse for this \
    fragment tolerance. Search them with --fragment-da 0.5.";

/// The last of [`file_warnings`], for when nothing else explains a run without a match.
pub const PERHAPS_AN_ION_TRAP: &str = "No match is confident. The file does not say how its fragments \
    were measured; if it was in an ion trap, pass --fragment-da 0.5.";

/// Whole sentences about one file, each naming what to change. The verdicts are the final ones.
pub fn file_warnings(
    spectra: impl IntoIterator<Item = (Acquisition, impl Borrow<Assessment>)>,
    options: &SearchOptions,
) -> Vec<String> {
    let (mut run, mut errors, mut withheld) = (Vec::new(), Vec::new(), 0);
    for (acquisition, assessment) in spectra {
        let Assessment { verdict, target, .. } = assessment.borrow();
        run.push((acquisition, *verdict));
        let is_clear = target.as_ref().is_some_and(|it| it.margin >= CONFIDENT_MARGIN);
        withheld += usize::from(is_clear && *verdict == Verdict::Weak);
        let confident = target.as_ref().filter(|_| *verdict == Verdict::Confident);
        errors.extend(confident.map(|target| target.mass_error_ppm));
    }
    let measured = |how: fn(&Acquisition) -> bool| run.iter().filter(|each| how(&each.0)).count();
    let judged = |verdict| run.iter().filter(|each| each.1 == verdict).count();
    let is_coarse = precursor::is_coarse(options.fragment);
    let (in_trap, not_in_trap) =
        (measured(|how| how.ion_trap == Some(true)), measured(|how| how.ion_trap == Some(false)));
    let counted = [
        (if is_coarse { 0 } else { in_trap }, ION_TRAP_ADVICE),
        (
            if is_coarse { not_in_trap } else { 0 },
            "have high-resolution fragments. --fragment-da 0.02 tells their peptides apart better.",
        ),
        (
            measured(|how| how.profile == Some(true)),
            "are profile scans, in which one ion takes many of the 50 peaks that are scored. \
             Convert the run with msconvert --filter \"peakPicking vendor\".",
        ),
        (measured(Acquisition::is_dia), &format!("{DIA_ADVICE}.")),
        (
            judged(Verdict::MassMismatch),
            "resemble a peptide of another mass, and are not identified. They may be modified forms \
             of it: see `mass_error_ppm` in the rows whose verdict is `mass_mismatch`.",
        ),
        (
            run.iter().filter(|it| it.1 == Verdict::UnknownCharge && !it.0.is_dia()).count(),
            "have hits but no known charge, so they have no decoy and cannot be identified. \
             Convert the run with msconvert --filter chargeStatePredictor.",
        ),
        (
            withheld,
            "have a match that would be confident alone, but is `weak` here. The file's decoys show \
             that chance gives such margins among so many spectra.",
        ),
    ];
    let mut warnings: Vec<_> = (counted.iter().filter(|(count, _)| *count > 0))
        .map(|(count, problem)| format!("{count} of {} spectra {problem}", run.len()))
        .collect();
    warnings.extend(off_centre(errors, options.precursor));

    if judged(Verdict::Confident) + withheld == 0 && in_trap + not_in_trap == 0 && !is_coarse {
        warnings.push(PERHAPS_AN_ION_TRAP.to_owned());
    }
    warnings
}

/// Whether the way it was measured keeps a spectrum from a confident match under these `options`.
pub fn is_unfit(how: &Acquisition, verdict: Verdict, options: &SearchOptions) -> bool {
    how.ion_trap == Some(true) && !precursor::is_coarse(options.fragment)
        || how.profile == Some(true)
        || how.is_dia()
        || verdict == Verdict::UnknownCharge
}

/// Whole sentences about the error rate of a run whose spectra have these `q_values`.
pub fn rate_warnings(q_values: &[QValues], fdr: f64) -> Vec<String> {
    let of_confident = q_values.iter().filter(|it| it.confident).map(|it| it.q_value);
    let (confident, error) = (of_confident.clone().count(), of_confident.reduce(f64::max));
    let mut warnings = Vec::new();
    let error = error.filter(|&error| error > fdr);
    if error.is_some() && confident < FEWEST_FOR_A_RATE {
        warnings.push(format!(
            "The confident matches, {confident} in all, are too few for an error rate. Treat a match \
             that is not identified as a candidate, and confirm it."
        ));
    } else if let Some(error) = error {
        warnings.push(format!(
            "Of the {confident} confident matches, the decoys estimate that {:.1}% are wrong, which \
             is more than --fdr {fdr}. In a run with few true matches the real share can be twice \
             as high. Treat a match that is not identified as a candidate, and confirm it.",
            error * 100.0
        ));
    }
    if fdr < LEAST_ERROR {
        warnings.push(format!(
            "--fdr {fdr} is lower than the decoys can assure. Expect about {LEAST_ERROR} of the \
             identified spectra to be near-isomers, such as two residues in the other order."
        ));
    }
    warnings
}

/// For the `labs` of which a hit [names no peptide](crate::names_no_peptide).
pub fn nameless_warning(labs: BTreeSet<String>) -> Option<String> {
    let labs = Vec::from_iter(labs).join(", ");
    (!labs.is_empty()).then(|| {
        format!(
            "Hits that name no peptide were ignored at {labs}. They can hide true matches there, \
             so ask for those deposits to be withdrawn."
        )
    })
}

/// `errors` are those of the confident matches.
fn off_centre(mut errors: Vec<f64>, tolerance: PrecursorTolerance) -> Option<String> {
    let PrecursorTolerance::Ppm(ppm) = tolerance else { return None };
    errors.sort_by(f64::total_cmp);
    let median = *errors.get(errors.len() / 2)?;
    (errors.len() >= FEWEST_ERRORS && median.abs() > CENTRED_SHARE * ppm).then(|| {
        format!(
            "The precursor mass error is off centre: its median is {median:+.1} ppm, with a \
             tolerance of {ppm} ppm. Recalibrate the run, or pass --precursor-ppm {}, which guarded \
             labs answer only if they trust you.",
            (ppm + median.abs()).ceil()
        )
    })
}
