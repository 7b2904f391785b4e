//! A spectrum against its decoy.

use api::{
    Assessment, Distinct, Hit, IdentifyAnswer, PeptideMatch, Problem, QuerySpectrum, SearchAnswer,
    SearchRequest, Verdict, Winner,
};
use formats::{CONFIDENT_MARGIN, DECOY_MARGIN_FACTOR, counted_margin};
use spectra::SearchOptions;

use crate::evidence::{best_match, to_millionths};
use crate::prepared::{PreparedBatch, PreparedPair, PreparedSpectrum};
use crate::{precursor, residue_order, variant};

/// Fills in the isotope errors, asks for named hits only, and refuses options that would hide a match's rivals.
pub fn search_options(request: &mut SearchRequest) -> Result<SearchOptions, Problem> {
    request.is_named_only = true;
    request.isotope_errors.get_or_insert_with(|| vec![0, 1, 2]);
    let (options, usual) = (request.options()?, SearchOptions::default());
    let distinct = request.distinct.unwrap_or(Distinct::Peptide);
    if (options.k, options.floor, distinct) != (usual.k, usual.floor, Distinct::Peptide) {
        return Err(Problem::bad_request(
            "a match is judged against the best 10 peptides; leave out k, distinct and min_score",
        ));
    }
    Ok(options)
}

/// `answer` is that to `with_decoys(spectra)`. The decoys' hits are taken out of it.
pub fn assess_batch(
    spectra: &[QuerySpectrum],
    answer: SearchAnswer,
    options: &SearchOptions,
) -> IdentifyAnswer {
    assess_prepared(&PreparedBatch::new(spectra), answer, options)
}

/// [`assess_batch`], for spectra that were prepared before their search.
pub fn assess_prepared(
    batch: &PreparedBatch,
    mut answer: SearchAnswer,
    options: &SearchOptions,
) -> IdentifyAnswer {
    let assessments = assess_one_by_one(batch, &mut answer, options).collect();
    IdentifyAnswer { search: answer, assessments }
}

/// [`assess_prepared`], for a caller that must be able to pause or stop between two spectra.
pub fn assess_one_by_one(
    PreparedBatch(pairs): &PreparedBatch,
    answer: &mut SearchAnswer,
    options: &SearchOptions,
) -> impl Iterator<Item = Assessment> + Send {
    let mut decoy_results = answer.results.split_off(pairs.len()).into_iter();
    pairs.iter().zip(&answer.results).map(move |(pair, result)| {
        let of_decoy = pair.decoy.as_ref().and_then(|_| decoy_results.next());
        compete(pair, &result.hits, of_decoy.as_ref().map(|it| &it.hits[..]), options)
    })
}

/// Each side is a spectrum with its hits. The one with more evidence wins, and a tie is the decoy's.
pub fn assess(
    (query, hits): (&QuerySpectrum, &[Hit]),
    decoy: Option<(&QuerySpectrum, &[Hit])>,
    options: &SearchOptions,
) -> Assessment {
    let (decoy, decoy_hits) = decoy.unzip();
    compete(&PreparedPair::new(query, decoy.cloned()), hits, decoy_hits, options)
}

fn compete(
    pair: &PreparedPair,
    hits: &[Hit],
    decoy_hits: Option<&[Hit]>,
    options: &SearchOptions,
) -> Assessment {
    let (query, rival) = (&pair.target, pair.decoy.as_ref().zip(decoy_hits));
    let has_decoy = rival.is_some();
    let target = best_match(query, hits, options);
    let decoy = rival.and_then(|(decoy, hits)| best_match(decoy, hits, options));
    let as_winner = |found: &PeptideMatch, decoy| Winner {
        peptide: found.peptide.clone(),
        margin: to_millionths(match decoy {
            true => found.margin * DECOY_MARGIN_FACTOR,
            false => counted_margin(found.margin, found.mass_error_ppm),
        }),
        decoy,
    };
    let beats_decoy = |target: &&PeptideMatch| {
        has_decoy && decoy.as_ref().is_none_or(|decoy| target.evidence > decoy.evidence)
    };
    let explains_precursor = |query: &PreparedSpectrum, hits: &[Hit], found: &PeptideMatch| {
        let (found, isotopes) = ((found, &hits[found.rank - 1]), &options.isotope_errors);
        precursor::is_explained(query.precursor_mz, found, options.fragment, isotopes)
    };
    let spectrum = (query.precursor_mz, &pair.trusted_peaks.positions[..], &query.query.peaks);
    // Both sides lose their place in the q-values for another mass, so neither is favoured. Only a
    // target loses it to a variant, which errs on the safe side.
    let (verdict, winner) = match (target.as_ref().filter(beats_decoy), decoy.as_ref().zip(rival)) {
        (Some(target), _) if !explains_precursor(query, hits, target) => {
            (Verdict::MassMismatch, None)
        }
        (Some(target), _) if variant::fits_better(spectrum, target, options.fragment) => {
            (Verdict::Variant, None)
        }
        (Some(target), _) => {
            let winner = as_winner(target, false);
            let is_clear = winner.margin >= CONFIDENT_MARGIN;
            (if is_clear { Verdict::Confident } else { Verdict::Weak }, Some(winner))
        }
        (None, Some((found, (query, hits)))) => {
            let winner = explains_precursor(query, hits, found).then(|| as_winner(found, true));
            (Verdict::DecoyWon, winner)
        }
        (None, None) => (Verdict::UnknownCharge, None),
    };
    let verdict = if target.is_some() { verdict } else { Verdict::NoHit };
    let unproven_order = target
        .as_ref()
        .and_then(|target| residue_order::unproven(&pair.trusted_peaks, target, options.fragment));
    Assessment { verdict, target, decoy, unproven_order, winner }
}
