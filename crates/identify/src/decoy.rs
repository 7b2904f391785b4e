//! A decoy is made from the query, so that no lab has to store one.
//!
//! It looks like the spectrum of a peptide with one more C4H6 group in its middle. Moving the
//! precursor alone would break the pairs of complementary b and y ions, which wrong peptides of the
//! right mass do match, and so would understate the error.

use api::QuerySpectrum;
use spectra::Spectrum;

use crate::ions::PROTON;

/// The mass of C4H6. Peptides' formulas differ by it, so a decoy finds as many candidates as its
/// query. No two residues do, so it does not find a relative of the query's peptide.
pub const DECOY_SHIFT: f64 = 54.04695;
/// Preparation drops these peaks from the query, and could no longer find them in the decoy.
pub(crate) const PRECURSOR_REGION: f64 = 1.5;

/// `None` for a spectrum of unknown charge, whose mass is unknown too.
pub fn decoy_of(query: &QuerySpectrum) -> Option<QuerySpectrum> {
    let charge = query.charge.filter(|&charge| charge > 0)? as f64;
    let precursor_mz = query.precursor_mz + DECOY_SHIFT / charge;
    Spectrum { precursor_mz, ..Spectrum::default() }.validate().ok()?;

    let half = (query.precursor_mz - PROTON) * charge / 2.0 + PROTON;
    let (mz, intensity) = (query.mz.iter().zip(&query.intensity))
        .filter(|(mz, _)| (*mz - query.precursor_mz).abs() > PRECURSOR_REGION)
        .map(|(&mz, &intensity)| (if mz > half { mz + DECOY_SHIFT } else { mz }, intensity))
        .unzip();
    Some(QuerySpectrum {
        id: "decoy".to_owned(),
        precursor_mz,
        charge: query.charge,
        mz,
        intensity,
    })
}

/// The batch to search: the spectra, and then the decoys of those that have one.
pub fn with_decoys(mut spectra: Vec<QuerySpectrum>) -> Vec<QuerySpectrum> {
    let decoys: Vec<_> = spectra.iter().filter_map(decoy_of).collect();
    spectra.extend(decoys);
    spectra
}
