//! What a leaf can tell about a lab's hits from the query alone, without the lab's peaks.
//!
//! Every hit of every lab passes through here, so the usual case takes a few comparisons. No check
//! may fail an honest lab: `journal/lying-labs.md` says which were left out for that reason.

use spectra::{HitRef, PackedQuery, SearchOptions, score};

use crate::{Hits, MAX_QUERY_ENTRIES, PackedBatch};

/// What has been worked out about one request's query entries, once for all the leaf's labs.
pub(super) struct HitChecks {
    limits: Vec<Limits>,
    /// For each entry that has needed them: the sums of the squares of its one, two, three...
    /// highest weights.
    strongest: Vec<u32>,
}

/// Small, since it has left the processor's cache by the time a reply comes.
struct Limits {
    /// The first and last key of the first isotope error, where nearly all hits lie.
    window: [u32; 2],
    /// The query's, or 0 if unknown.
    charge: u8,
    peaks: u8,
    /// Where its sums start in `strongest`.
    sums: Option<u16>,
}

impl HitChecks {
    pub fn of(packed: &PackedBatch, options: &SearchOptions) -> HitChecks {
        let limits = packed.iter().map(|entry| Limits::of(entry.query, options)).collect();
        HitChecks { limits, strongest: Vec::new() }
    }

    /// Whether a search of `packed` could have found `hits`. Their query entries must be in the
    /// packed batch.
    pub fn could_be_found(
        &mut self,
        hits: &Hits,
        packed: &PackedBatch,
        options: &SearchOptions,
    ) -> bool {
        // Here the waits for memory overlap. Below, each would hold up the walk.
        if 8 * hits.len() > self.limits.len() {
            std::hint::black_box(self.limits.iter().step_by(4).fold(0, |all, it| all | it.peaks));
        }
        let mut counts = [0u16; MAX_QUERY_ENTRIES];
        hits.iter().all(|(number, hit)| {
            let place = usize::from(number);
            let (limits, query) = (&mut self.limits[place], || packed.entry(place).query);
            counts[place] += 1;
            counts[place] <= options.k
                && limits.is_candidate(hit, query, options)
                && limits.has_peaks_for_its_score(hit, query, &mut self.strongest)
                && looks_like_a_peptide(hit.peptide)
        })
    }
}

impl Limits {
    fn of(query: PackedQuery, options: &SearchOptions) -> Limits {
        let charge = query.charge();
        let window = (charge > 0).then(|| options.windows(query.key(), charge).next()).flatten();
        let window = window.map_or([1, 0], |keys| [*keys.start(), *keys.end()]);
        Limits { window, charge, peaks: query.peak_count() as u8, sums: None }
    }

    fn is_candidate<'a>(
        &self,
        hit: HitRef,
        query: impl Fn() -> PackedQuery<'a>,
        options: &SearchOptions,
    ) -> bool {
        // For a positive m/z this is `precursor_key`, without its call to `floor`.
        let key = (hit.precursor_mz * 100_000.0 + 0.5) as u32;
        let is_in_any = || options.windows(query().key(), hit.charge).any(|it| it.contains(&key));
        hit.precursor_mz > 0.0
            && hit.charge > 0
            && (self.charge == hit.charge || self.charge == 0)
            && ((self.window[0]..=self.window[1]).contains(&key) || is_in_any())
    }

    /// By Cauchy-Schwarz, m matched peaks score at most the share of the query's norm that its m
    /// strongest peaks have.
    fn has_peaks_for_its_score<'a>(
        &mut self,
        hit: HitRef,
        query: impl Fn() -> PackedQuery<'a>,
        strongest: &mut Vec<u32>,
    ) -> bool {
        let (matched, peaks) = (usize::from(hit.matched_peaks), usize::from(self.peaks));
        if !(1..=peaks).contains(&matched) {
            return false;
        }
        // The score was rounded, perhaps upward.
        let square = u64::from(hit.score.saturating_sub(1)).pow(2);
        let is_within = |part, whole| square * whole <= part * u64::from(score::PERFECT).pow(2);
        // The strongest peaks have at least their even share, which settles most hits.
        if is_within(matched as u64, peaks as u64) {
            return true;
        }
        let start = *self.sums.get_or_insert_with(|| {
            let start = strongest.len();
            strongest.extend(query().weights().iter().map(|&weight| u32::from(weight).pow(2)));
            let sums = &mut strongest[start..];
            sums.sort_unstable_by(|one, other| other.cmp(one));
            (1..peaks).for_each(|peak| sums[peak] += sums[peak - 1]);
            start as u16
        });
        let sums = &strongest[start.into()..];
        is_within(sums[matched - 1].into(), sums[peaks - 1].into())
    }
}

/// Canonical ProForma begins with a residue or a modification, and has no control character.
fn looks_like_a_peptide(text: &[u8]) -> bool {
    matches!(text, [b'A'..=b'Z' | b'[', ..]) && !has_control(text)
}

fn has_control(text: &[u8]) -> bool {
    let any_in = |text: &[u8]| text.iter().fold(false, |any, byte| any | byte.is_ascii_control());
    if !(8..=32).contains(&text.len()) {
        return any_in(text);
    }
    // Four words that overlap cover it. The end of a loop over its length could not be foreseen.
    let word = |nth: usize| text[(8 * nth).min(text.len() - 8)..].as_chunks::<8>().0[0];
    any_in(std::array::from_fn::<_, 4, _>(word).as_flattened())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_control_character_is_found_at_any_place_in_a_text_of_any_length() {
        for length in 1..50 {
            assert!(!has_control(&vec![b'K'; length]));
            for (place, control) in (0..length).zip([0, b'\n', 0x1f, 0x7f].into_iter().cycle()) {
                let mut text = vec![b'K'; length];
                text[place] = control;
                assert!(has_control(&text), "{text:?}");
            }
        }
    }
}
