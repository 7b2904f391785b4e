//! One lane's exact score, from the peaks of it that the query's runs hold.
//!
//! The score takes pairs greedily, each peak at most once. But most query peaks have their library
//! peaks to themselves, and simply take the heaviest. Only the pairs of the others are sorted.

use super::pairs::{Pairs, Tag, room_for};
use super::plan::Plan;
use super::query_runs::{PADDED_PEAKS, QueryRuns};
use super::vectors::{VECTOR, Vectors, first, parts_of};
use crate::sheet::axis::LAST_POSITION;
use crate::sheet::posting::{Length, Posting, SLOTS};
use crate::sheet::record::Record;
use crate::sheet::{LANES, Sheet, ones};

/// Holds one group at a time.
pub(super) struct GroupScorer {
    /// The postings of its pairs, each with its run in place of the slot. It only grows.
    postings: Vec<u32>,
    count: usize,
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
    pub record: &'a Record<'a>,
    pub number: usize,
    pub squared_norm: u32,
}

impl Default for GroupScorer {
    fn default() -> GroupScorer {
        let (postings, count, rivals) = Default::default();
        GroupScorer { postings, count, contested: [Peak::default(); _], rivals }
    }
}

impl GroupScorer {
    #[inline(always)]
    pub fn load(&mut self, vectors: impl Vectors, pairs: &Pairs, group: usize) {
        let (slot, mut count) = ((group % SLOTS) as u32, 0);
        let (own, all, tags) =
            (room_for(&mut self.postings, pairs.len() + VECTOR), pairs.postings(), pairs.tags());
        for (nth, some) in pairs.padded().0.chunks(4).enumerate() {
            let mut found = 0;
            for (part, postings) in some.iter().enumerate() {
                found |= u64::from((vectors.load(postings) & Posting::SLOT).equal(slot))
                    << (VECTOR * part);
            }
            for place in
                ones(found).map(|place| 64 * nth + place).take_while(|&place| place < all.len())
            {
                (own[count], count) =
                    ((all[place] - slot) | Tag::of(&tags[place]).run() as u32, count + 1);
            }
        }
        self.count = count;
    }

    /// The dot product and the number of matched peaks.
    #[inline(always)]
    pub fn score(
        &mut self,
        vectors: impl Vectors,
        Lane { sheet, record, number: lane, squared_norm }: Lane<'_>,
        (query, plan): (&QueryRuns, &Plan),
    ) -> (u32, u8) {
        let (mut heaviest, mut contested, mut dot, mut matched) = ([0u8; PADDED_PEAKS], 0, 0, 0);
        let mut add = |(position, weight): (u32, u8), run: usize| {
            let peak = usize::from(query.peaks[run]) % PADDED_PEAKS;
            if query.overlapping >> peak & 1 == 0 {
                let is_near = position.wrapping_sub(query.lowest[peak]) <= query.spans[peak];
                let before = heaviest[peak];
                heaviest[peak] = before.max(weight & u8::from(is_near).wrapping_neg());
                dot += u32::from(heaviest[peak] - before) * u32::from(query.weights[peak]);
                matched += u32::from((before == 0) & (heaviest[peak] > 0));
            } else {
                self.contested[contested % PADDED_PEAKS] = Peak { position, weight };
                contested += usize::from(weight > 0);
            }
        };
        let (peaks, column_of, ions) =
            (record.lane(lane), record.columns(), &sheet.entry().dense_ions);
        for ion in ones(record.head.dense_ions & plan.dense_ions) {
            add(peaks.peak(record.dense_column(ion), ions[ion]), plan.dense_tag(ion).run());
        }
        let padded = &self.postings[..self.count.next_multiple_of(VECTOR)];
        for (part, postings) in parts_of(padded).iter().enumerate() {
            const KIND_AND_LANE: u32 =
                (LANES as u32 - 1) << Posting::NUMBER_SHIFT | Posting::IS_COLUMN;
            let (all, words) = (first(self.count - VECTOR * part), vectors.load(postings));
            let read = |place: usize| {
                let (posting, run) = (
                    Posting(postings[place % VECTOR]),
                    postings[place % VECTOR] as usize % Tag::RUNS,
                );
                (posting, posting.position_from(query.firsts[run]), run)
            };
            let columns = all & !(words & Posting::IS_COLUMN).equal(0);
            for (posting, position, run) in ones(columns.into()).map(read) {
                add(peaks.peak(column_of(posting), position), run);
            }
            let singles =
                all & (words & KIND_AND_LANE).equal((lane as u32) << Posting::NUMBER_SHIFT);
            for (posting, position, run) in ones(singles.into()).map(read) {
                add((position, Length::of(squared_norm).weight(posting.value())), run);
            }
        }

        if contested == 0 {
            return (dot, matched as u8);
        }
        let contested = &self.contested[..contested.min(PADDED_PEAKS)];
        let (more_dot, more_matched) = settle(vectors, contested, query, &mut self.rivals);
        (dot + more_dot, (matched + more_matched) as u8)
    }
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
        for (part, (lowest, spans)) in
            parts_of(&query.lowest).iter().zip(parts_of(&query.spans)).enumerate()
        {
            let some =
                (vectors.splat(position) - vectors.load(lowest)).at_most(vectors.load(spans));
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
