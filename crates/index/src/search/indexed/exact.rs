//! One lane's exact score, from the peaks of it that the query's runs hold.
//!
//! The score takes pairs greedily, each peak at most once. But most query peaks have their library
//! peaks to themselves, and simply take the heaviest. Only the pairs of the others are sorted.

use super::pairs::{Pairs, Tag};
use super::plan::Plan;
use super::query_runs::{PADDED_PEAKS, QueryRuns};
use super::shortlist::Shortlist;
use super::vectors::{VECTOR, Vectors, parts_of};
use crate::sheet::axis::LAST_POSITION;
use crate::sheet::posting::{Length, Posting, SLOTS};
use crate::sheet::{LANES, Sheet, ones};

/// Holds one group at a time.
pub(super) struct GroupScorer {
    /// The pairs of its columns, and of one lane's singles.
    columns: Pairs,
    singles: Pairs,
    /// A lane's peaks that several query peaks may compete for. Only damage, or a query that is out
    /// of order, can make them more than fit.
    contested: [Peak; PADDED_PEAKS],
    rivals: Vec<u64>,
}

#[derive(Clone, Copy, Default)]
struct Peak {
    position: u32,
    weight: u8,
}

/// The spectrum to score.
#[derive(Clone, Copy)]
pub(super) struct Lane<'a> {
    pub sheet: Sheet<'a>,
    pub group: usize,
    pub number: usize,
    pub squared_norm: u32,
}

impl Default for GroupScorer {
    fn default() -> GroupScorer {
        let (columns, singles, rivals) = Default::default();
        GroupScorer { columns, singles, contested: [Peak::default(); _], rivals }
    }
}

impl GroupScorer {
    #[inline(always)]
    pub fn load(&mut self, vectors: impl Vectors, shortlist: &Shortlist, group: usize) {
        select(vectors, &shortlist.columns, Posting::SLOT, group % SLOTS, &mut self.columns);
    }

    /// The dot product and the number of matched peaks.
    #[inline(always)]
    pub fn score(
        &mut self,
        vectors: impl Vectors,
        Lane { sheet, group, number: lane, squared_norm }: Lane<'_>,
        (query, plan, shortlist): (&QueryRuns, &Plan, &Shortlist),
    ) -> (u32, u8) {
        let (mut heaviest, mut contested) = ([0u8; PADDED_PEAKS], 0);
        let mut add = |(position, weight): (u32, u8), tag: &Tag| {
            let peak = usize::from(query.peaks[tag.run()]) % PADDED_PEAKS;
            let is_contested = query.overlapping >> peak & 1 == 1;
            let is_near = (query.lowest[peak] <= position) & (position <= query.highest[peak]);
            heaviest[peak] = heaviest[peak].max(weight * u8::from(is_near & !is_contested));
            self.contested[contested % PADDED_PEAKS] = Peak { position, weight };
            contested += usize::from((weight > 0) & is_contested);
        };
        let record = sheet.record(&sheet.heads()[group]);
        for ion in ones(record.head.dense_ions & plan.dense_ions) {
            let column = record.dense_column(ion, sheet.entry().dense_ions[ion]);
            add(record.peak(column, lane), plan.dense_tag(ion));
        }
        for (&posting, tag) in self.columns.postings().iter().zip(self.columns.tags()) {
            let (posting, tag) = (Posting(posting), Tag::of(tag));
            let position = posting.position_from(query.firsts[tag.run()]);
            add(record.peak(record.column(posting.number(), position), lane), tag);
        }
        let bits = (LANES as u32 - 1) << Posting::NUMBER_SHIFT | Posting::SLOT;
        let wanted = (lane << Posting::NUMBER_SHIFT) | (group % SLOTS);
        select(vectors, &shortlist.singles, bits, wanted, &mut self.singles);
        let length = Length::of(squared_norm);
        for (&posting, tag) in self.singles.postings().iter().zip(self.singles.tags()) {
            let (posting, tag) = (Posting(posting), Tag::of(tag));
            let position = posting.position_from(query.firsts[tag.run()]);
            add((position, length.weight(posting.value())), tag);
        }

        let (mut dots, mut matched) = (vectors.splat(0), 0);
        for (library, query) in heaviest.as_chunks().0.iter().zip(query.weights.as_chunks().0) {
            dots = dots + vectors.widen(library).times(vectors.widen(query));
            matched += vectors.widen(library).at_least(1).count_ones();
        }
        let contested = &self.contested[..contested.min(PADDED_PEAKS)];
        let (more_dot, more_matched) = settle(vectors, contested, query, &mut self.rivals);
        (dots.words().iter().sum::<u32>() + more_dot, (matched + more_matched) as u8)
    }
}

/// Finds the pairs whose postings have what is `wanted` in these `bits`.
#[inline(always)]
fn select(vectors: impl Vectors, all: &Pairs, bits: u32, wanted: usize, found: &mut Pairs) {
    let ((postings, tags), mut writer) = (all.padded(), found.writer(all.len() + VECTOR));
    for (postings, tags) in postings.iter().zip(tags) {
        let postings = vectors.load(postings);
        writer.push(postings, vectors.load(tags), (postings & bits).equal(wanted as u32));
    }
    writer.finish();
}

/// The dot product and the number of matched peaks, by the score's whole rule.
#[inline(always)]
fn settle(
    vectors: impl Vectors,
    contested: &[Peak],
    query: &QueryRuns,
    rivals: &mut Vec<u64>,
) -> (u32, u32) {
    rivals.clear();
    for (place, one) in contested.iter().enumerate() {
        let (position, mut peaks) = (one.position & LAST_POSITION, 0);
        for (part, (lowest, highest)) in
            parts_of(&query.lowest).iter().zip(parts_of(&query.highest)).enumerate()
        {
            let some =
                vectors.load(lowest).at_most(position) & vectors.load(highest).at_least(position);
            peaks |= u64::from(some) << (VECTOR * part);
        }
        for peak in ones(peaks & query.all_peaks()) {
            let product = u32::from(one.weight) * u32::from(query.weights[peak]);
            // These order as the score takes pairs.
            let order = u64::from(!product) << 8 | peak as u64;
            rivals.push(order << 32 | u64::from(position) << 8 | place as u64);
        }
    }
    rivals.sort_unstable();
    let (mut query_taken, mut library_taken, mut dot) = (0u64, 0u64, 0);
    for &rival in &*rivals {
        let (peak, place) = (1 << (rival >> 32) as u8, 1 << rival as u8);
        let is_free = query_taken & peak | library_taken & place == 0;
        let taken = u64::from(is_free).wrapping_neg();
        (query_taken, library_taken) = (query_taken | peak & taken, library_taken | place & taken);
        dot += ((!rival & taken) >> 40) as u32;
    }
    (dot, query_taken.count_ones())
}
