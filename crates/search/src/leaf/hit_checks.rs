//! What a leaf can tell about a lab's hits from the query alone, without the lab's peaks.
//!
//! Every hit of every lab passes through here, so the usual case takes a few comparisons. No check
//! may fail an honest lab: `journal/lying-labs.md` says which were left out for that reason.

use spectra::{HitRef, PackedQuery, SearchOptions, score};

use crate::{Hits, MAX_QUERY_ENTRIES, PackedBatch};

const WHOLE_NORM: u64 = u16::MAX as u64;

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
    /// The strongest peak's part of the squared norm, in [`WHOLE_NORM`]ths and rounded down.
    top_share: u16,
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
        let squares = query.weights().iter().map(|&weight| u32::from(u16::from(weight).pow(2)));
        let top = u64::from(query.weights().iter().copied().fold(0, u8::max)).pow(2);
        let top_share = (top * WHOLE_NORM / u64::from(squares.sum::<u32>().max(1))) as u16;
        Limits { window, charge, peaks: query.peak_count() as u8, top_share, sums: None }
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
        // The next strongest have at least their even share of the rest, which settles most hits.
        let (top, more, others) = (u64::from(self.top_share), matched as u64 - 1, peaks as u64 - 1);
        if is_within(top * others + (WHOLE_NORM - top) * more, WHOLE_NORM * others) {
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
    use spectra::Query;

    use super::*;

    proptest::proptest! {
        #[test]
        fn a_score_passes_just_if_the_strongest_peaks_could_give_it(
            mut weights in proptest::collection::vec(proptest::prop_oneof![26..=255u8, 26..27u8], 1..=50),
            matched in 0..50usize,
        ) {
            let peaks = (200_000..).zip(weights.iter().copied()).collect();
            let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
            let (options, matched) = (SearchOptions::default(), 1 + matched % weights.len());
            weights.sort_unstable_by(|one, other| other.cmp(one));
            let norm = |weights: &[u8]| weights.iter().map(|&it| f64::from(it).powi(2)).sum::<f64>();
            let highest = ((norm(&weights[..matched]) / norm(&weights)).sqrt() * 1e6).round() as u32;
            for score in [highest / 2, highest, score::PERFECT.min(highest + 2)] {
                let mut hits = Hits::default();
                let (lab, deposit, index, usi) = Default::default();
                let (peptide, charge, precursor_mz, matched_peaks) = (b"PEPK", 2, 500.0, matched as u8);
                hits.push(0, HitRef { score, lab, deposit, index, peptide, charge, precursor_mz, matched_peaks, usi });
                let passes = HitChecks::of(&packed, &options).could_be_found(&hits, &packed, &options);
                assert_eq!(passes, score <= highest);
            }
        }
    }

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
