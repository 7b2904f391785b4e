//! What a leaf can tell about a lab's hits from the query alone, without the lab's peaks.
//!
//! Every hit of every lab passes through here, so the usual case takes a few comparisons. No check
//! may fail an honest lab: `journal/lying-labs.md` says which were left out for that reason.

use std::ops::RangeInclusive;

use spectra::{HitRef, PackedQuery, SearchOptions, score};

use crate::{Hits, MAX_QUERY_ENTRIES, PackedBatch};

/// What has been worked out about one request's query entries, once for all the leaf's labs.
#[derive(Default)]
pub(super) struct HitChecks(Vec<Option<Limits>>);

struct Limits {
    /// The query's, or 0 if unknown.
    charge: u8,
    /// The keys of the first isotope error at that charge, where nearly all hits lie.
    window: Option<RangeInclusive<u32>>,
    peaks: usize,
    /// The sum of the squares of the one, two, three... highest weights. Empty until it is needed.
    strongest: Vec<u32>,
}

impl HitChecks {
    /// Whether a search of `packed` could have found `hits`. Their query entries must be in the
    /// packed batch.
    pub fn could_be_found(
        &mut self,
        hits: &Hits,
        packed: &PackedBatch,
        options: &SearchOptions,
    ) -> bool {
        self.0.resize_with(packed.len(), || None);
        let mut counts = [0u16; MAX_QUERY_ENTRIES];
        hits.iter().all(|(number, hit)| {
            let place = usize::from(number);
            let query = || packed.entry(place).query;
            let limits = self.0[place].get_or_insert_with(|| Limits::of(query(), options));
            counts[place] += 1;
            counts[place] <= options.k
                && limits.is_candidate(hit, query, options)
                && limits.has_peaks_for_its_score(hit, query)
                && looks_like_a_peptide(hit.peptide)
        })
    }
}

impl Limits {
    fn of(query: PackedQuery, options: &SearchOptions) -> Limits {
        let charge = query.charge();
        let window = (charge > 0).then(|| options.windows(query.key(), charge).next()).flatten();
        Limits { charge, window, peaks: query.peak_count(), strongest: Vec::new() }
    }

    fn is_candidate<'a>(
        &self,
        hit: HitRef,
        query: impl Fn() -> PackedQuery<'a>,
        options: &SearchOptions,
    ) -> bool {
        // For a positive m/z this is `precursor_key`, without its call to `floor`.
        let key = (hit.precursor_mz * 100_000.0 + 0.5) as u32;
        let holds_it = |window: &RangeInclusive<u32>| window.contains(&key);
        let is_in_any = || options.windows(query().key(), hit.charge).any(|it| holds_it(&it));
        hit.precursor_mz > 0.0
            && hit.charge > 0
            && (self.charge == hit.charge || self.charge == 0)
            && (self.window.as_ref().is_some_and(holds_it) || is_in_any())
    }

    /// By Cauchy-Schwarz, m matched peaks score at most the share of the query's norm that its m
    /// strongest peaks have.
    fn has_peaks_for_its_score<'a>(
        &mut self,
        hit: HitRef,
        query: impl Fn() -> PackedQuery<'a>,
    ) -> bool {
        let matched = usize::from(hit.matched_peaks);
        if !(1..=self.peaks).contains(&matched) {
            return false;
        }
        // The score was rounded, perhaps upward.
        let square = u64::from(hit.score.saturating_sub(1)).pow(2);
        let is_within = |part, whole| square * whole <= part * u64::from(score::PERFECT).pow(2);
        // The strongest peaks have at least their even share, which settles most hits.
        if is_within(matched as u64, self.peaks as u64) {
            return true;
        }
        if self.strongest.is_empty() {
            self.strongest.extend(query().weights().iter().map(|&weight| u32::from(weight).pow(2)));
            self.strongest.sort_unstable_by(|one, other| other.cmp(one));
            (1..self.peaks).for_each(|peak| self.strongest[peak] += self.strongest[peak - 1]);
        }
        is_within(self.strongest[matched - 1].into(), self.strongest[self.peaks - 1].into())
    }
}

/// Canonical ProForma begins with a residue or a modification, and has no control character.
fn looks_like_a_peptide(text: &[u8]) -> bool {
    // A pass with no early exit takes many bytes at a time.
    let has_control = text.iter().fold(false, |found, byte| found | byte.is_ascii_control());
    matches!(text, [b'A'..=b'Z' | b'[', ..]) && !has_control
}
