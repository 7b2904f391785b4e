//! One lane's exact score, from the peaks of it that the query's runs hold.
//!
//! The score takes pairs greedily, each peak at most once. A run belongs to the heaviest query peak that
//! is near, which is its library peaks' first choice. So each query peak simply takes the heaviest of its
//! own. Pairs must be sorted only if a library peak that is left over may have a second choice.

use super::chosen_pairs::{Chains, ChosenPairs};
use super::pairs::{PADDED_PEAKS, Tag};
use super::plan::Plan;
use super::query_runs::QueryRuns;
use super::vectors::{VECTOR, Vectors, parts_of};
use crate::sheet::axis::LAST_POSITION;
use crate::sheet::posting::Length;
use crate::sheet::record::Record;
use crate::sheet::{Sheet, ones};

#[derive(Clone, Copy, Default)]
struct Peak {
    position: u32,
    weight: u8,
}

/// The spectrum to score, and all that leads to its peaks.
#[derive(Clone, Copy)]
pub(super) struct Lane<'a> {
    pub round: (&'a QueryRuns, &'a Plan, &'a ChosenPairs),
    pub sheet: Sheet<'a>,
    pub record: &'a Record<'a>,
    pub chains: Chains,
    pub number: usize,
    pub squared_norm: u32,
}

impl Lane<'_> {
    /// The dot product and the number of matched peaks. `rivals` is any memory.
    #[inline(always)]
    pub fn score(&self, vectors: impl Vectors, rivals: &mut Vec<u64>) -> (u32, u8) {
        let (query, mut heaviest) = (self.round.0, [0u8; PADDED_PEAKS]);
        let (mut dot, mut left_over) = (0, 0);
        self.visit_peaks(
            #[inline(always)]
            |(position, weight), tag| {
                let peak = tag.peak();
                let is_near = position.wrapping_sub(query.lowest[peak]) <= query.spans[peak];
                let (weight, before) = (u32::from(weight), u32::from(heaviest[peak]));
                let now = before.max(std::hint::select_unpredictable(is_near, weight, 0));
                heaviest[peak] = now as u8;
                dot += (now - before) * query.weights[peak];
                left_over |= (weight + before - now) & query.overlaps[peak];
            },
        );
        let matched = heaviest.iter().fold(0, |count, &weight| count + weight.min(1));
        if left_over != 0 {
            std::hint::cold_path();
            let mut matched = matched;
            for peak in ones(query.overlapping) {
                matched -= heaviest[peak].min(1);
                dot -= u32::from(heaviest[peak]) * query.weights[peak];
            }
            let (more_dot, more_matched) = vectors.enable(
                #[inline(always)]
                || self.score_overlapping(vectors, rivals),
            );
            return (dot + more_dot, matched + more_matched);
        }
        (dot, matched)
    }

    #[inline(always)]
    fn score_overlapping(&self, vectors: impl Vectors, rivals: &mut Vec<u64>) -> (u32, u8) {
        let (query, mut count) = (self.round.0, 0);
        // Only damage, or a query that is out of order, can make them more than fit.
        let mut contested = [Peak::default(); PADDED_PEAKS];
        self.visit_peaks(
            #[inline(always)]
            |(position, weight), tag| {
                contested[count % PADDED_PEAKS] = Peak { position, weight };
                count += usize::from(weight > 0) & (query.overlapping >> tag.peak()) as usize;
            },
        );
        settle(vectors, &contested[..count.min(PADDED_PEAKS)], query, rivals)
    }

    /// Visits the position and the weight of each peak that a run holds, and of some that weigh nothing.
    #[inline(always)]
    fn visit_peaks(&self, mut visit: impl FnMut((u32, u8), &Tag)) {
        let &Lane { round: (query, plan, chosen), sheet, record, chains, number, .. } = self;
        let (peaks, length) = (record.lane(number), Length::of(self.squared_norm));
        for ion in ones(record.head.dense_ions & plan.dense_ions) {
            let position = sheet.entry().dense_ions[ion];
            visit(peaks.peak(record.dense_column(ion), position), &plan.dense_tags()[ion]);
        }
        let column_of = record.columns();
        for (posting, tag) in chosen.follow(chains.columns) {
            visit(peaks.peak(column_of(posting), query.position_of(posting, tag)), tag);
        }
        for (posting, tag) in chosen.follow(chains.singles) {
            let value =
                std::hint::select_unpredictable(posting.lane() == number, posting.value(), 0);
            visit((query.position_of(posting, tag), length.weight(value)), tag);
        }
    }
}

/// The dot product and the number of matched peaks, by the score's whole rule.
#[inline(always)]
fn settle(
    vectors: impl Vectors,
    contested: &[Peak],
    query: &QueryRuns,
    rivals: &mut Vec<u64>,
) -> (u32, u8) {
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
            let product = u32::from(one.weight) * query.weights[peak];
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
    (dot, query_taken.count_ones() as u8)
}
