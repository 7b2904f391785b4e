//! What a leaf can tell about a lab's hits from the query alone, without the lab's peaks.
//!
//! Every hit of every lab passes through here, so the usual case takes a few comparisons. No check
//! may fail an honest lab: `journal/lying-labs.md` says which were left out for that reason.

use spectra::{HitRef, MAX_PEAKS, PackedQuery, SearchOptions, precursor_key, score};

use crate::{Hits, MAX_PROBES, Pack};

/// Whether a search of `pack` could have found `hits`. Their probes' numbers must be in the pack.
pub(super) fn could_be_found(hits: &Hits, pack: &Pack, options: &SearchOptions) -> bool {
    let mut counts = [0u16; MAX_PROBES];
    // A lab sends a probe's hits together.
    let mut latest: Option<(u8, PackedQuery)> = None;
    hits.iter().all(|(number, hit)| {
        let query = match latest {
            Some((known, query)) if known == number => query,
            _ => latest.insert((number, pack.probe(number.into()).query)).1,
        };
        let count = &mut counts[usize::from(number)];
        *count += 1;
        *count <= options.k
            && is_candidate(hit, query, options)
            && has_peaks_for_its_score(hit, query)
            && looks_like_a_peptide(hit.peptide)
    })
}

fn is_candidate(hit: HitRef, query: PackedQuery, options: &SearchOptions) -> bool {
    let key = precursor_key(hit.precursor_mz);
    hit.precursor_mz > 0.0
        && hit.charge > 0
        && [0, hit.charge].contains(&query.charge())
        && options.windows(query.key(), hit.charge).any(|window| window.contains(&key))
}

/// By Cauchy-Schwarz, m matched peaks score at most the share of the query's norm that its m
/// strongest peaks have.
fn has_peaks_for_its_score(hit: HitRef, query: PackedQuery) -> bool {
    let (matched, peaks) = (usize::from(hit.matched_peaks), query.peak_count());
    // The score was rounded, perhaps upward.
    let score = f64::from(hit.score.saturating_sub(1)) / f64::from(score::PERFECT);
    if !(1..=peaks).contains(&matched) {
        return false;
    }
    // The strongest peaks have at least their even share, which settles most hits.
    if score * score * peaks as f64 <= matched as f64 {
        return true;
    }
    let mut weights = [0; MAX_PEAKS];
    let weights = &mut weights[..peaks];
    weights.copy_from_slice(query.weights());
    let squares = |some: &[u8]| some.iter().map(|&weight| u32::from(weight).pow(2)).sum::<u32>();
    weights.select_nth_unstable(peaks - matched);
    score * score * f64::from(squares(weights)) <= f64::from(squares(&weights[peaks - matched..]))
}

/// Canonical ProForma begins with a residue or a modification, and has no control character.
fn looks_like_a_peptide(text: &[u8]) -> bool {
    // A pass with no early exit takes many bytes at a time.
    let has_control = text.iter().fold(false, |found, byte| found | byte.is_ascii_control());
    matches!(text, [b'A'..=b'Z' | b'[', ..]) && !has_control
}
