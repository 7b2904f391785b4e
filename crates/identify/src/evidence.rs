//! Which of a spectrum's hits has the most evidence, and by what margin.
//!
//! A cosine says that two spectra are alike, and trusts the library's label. Counting the label's
//! ions in the query checks the label too, and discounts a high cosine that rests on a few peaks.

use api::{Hit, PeptideMatch};
use formats::Composition;
use spectra::{Peaks, SearchOptions};

use crate::prepared::PreparedSpectrum;
use crate::{ions, peptide_key};

/// More ions than these add no evidence.
const ENOUGH_IONS: u32 = 12;
/// The share of the best rival's evidence that counts against a match.
const RIVAL_WEIGHT: f64 = 0.75;
pub(crate) const ISOTOPE_STEP: f64 = 1.00335;

struct WeighedHit<'a> {
    rank: usize,
    hit: &'a Hit,
    composition: Option<Composition>,
    ions: u32,
    evidence: f64,
}

/// On a tie, the hit that was ranked first.
pub(crate) fn best_match(
    query: &PreparedSpectrum,
    hits: &[Hit],
    options: &SearchOptions,
) -> Option<PeptideMatch> {
    let peaks = &query.query.peaks;
    let named = hits.iter().zip(1..).filter(|(hit, _)| !ions::names_no_peptide(&hit.peptide));
    let mut weighed: Vec<_> = named.map(|(hit, rank)| weigh(hit, rank, peaks, options)).collect();
    weighed.sort_by(|a, b| b.evidence.total_cmp(&a.evidence));
    let WeighedHit { rank, hit, composition, ions, evidence } = weighed.first()?;
    let key = peptide_key(&hit.peptide);
    let rival = weighed.iter().find(|other| peptide_key(&other.hit.peptide) != key);

    let calculated = composition.as_ref().and_then(|parts| ions::precursor_mz(parts, hit.charge));
    let calculated_mz = calculated.unwrap_or(hit.precursor_mz);
    let error_at = |isotope: i8| {
        query.precursor_mz
            - f64::from(isotope) * ISOTOPE_STEP / f64::from(hit.charge)
            - calculated_mz
    };
    let isotope_error = (options.isotope_errors.iter().copied())
        .min_by(|&a, &b| error_at(a).abs().total_cmp(&error_at(b).abs()))
        .unwrap_or(0);
    Some(PeptideMatch {
        rank: *rank,
        peptide: hit.peptide.clone(),
        charge: hit.charge,
        score: hit.score,
        matched_peaks: hit.matched_peaks,
        matched_ions: *ions,
        evidence: *evidence,
        margin: to_millionths(evidence - RIVAL_WEIGHT * rival.map_or(0.0, |rival| rival.evidence)),
        calculated_mz,
        isotope_error,
        mass_error_ppm: error_at(isotope_error) / calculated_mz * 1e6,
    })
}

fn weigh<'a>(hit: &'a Hit, rank: usize, peaks: &Peaks, options: &SearchOptions) -> WeighedHit<'a> {
    let composition = ions::composition_of(&hit.peptide);
    let ions = composition.as_ref().map_or(0, |parts| {
        let bonds =
            ions::found_at_each_bond(parts, hit.charge, peaks.positions(), options.fragment);
        bonds.into_iter().sum()
    });
    let share_of_ions = f64::from(ions.min(ENOUGH_IONS)) / f64::from(ENOUGH_IONS);
    WeighedHit { rank, hit, composition, ions, evidence: to_millionths(hit.score * share_of_ions) }
}

/// Six decimals survive any client's JSON, so q-values do not depend on who asks for them.
pub(crate) fn to_millionths(value: f64) -> f64 {
    spectra::round(value * 1e6) / 1e6
}
