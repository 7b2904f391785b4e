//! One lane's exact score, from the peaks of it that the query's runs hold.
//!
//! The score takes pairs greedily, each peak at most once. But most query peaks have their library
//! peaks to themselves, and simply take the heaviest. Only the pairs of the others are sorted.

use super::pairs::{Pairs, Tag, room_for, vector_at};
use super::plan::Plan;
use super::query_bins::{PADDED_PEAKS, QueryBins};
use super::shortlist::Shortlist;
use super::vectors::{PLACES, VECTOR, Vectors, parts_of};
use crate::sheet::bins::{BIN_STEP, LAST_POSITION};
use crate::sheet::column::PeakColumn;
use crate::sheet::posting::{Length, Posting};
use crate::sheet::{Sheet, ones};

/// Holds one group at a time.
pub(super) struct GroupScorer {
    /// The places among the shortlist's pairs of its columns, and of one lane's singles.
    columns: Places,
    singles: Places,
    /// A lane's peaks that several query peaks may compete for. Only damage, or a query that is out
    /// of order, can make them more than fit.
    contested: [Peak; PADDED_PEAKS],
    rivals: Vec<u64>,
}

#[derive(Default)]
struct Places {
    /// It only grows.
    all: Vec<u32>,
    count: usize,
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
        self.columns.find(vectors, &shortlist.columns, group, None);
    }

    /// The dot product and the number of matched peaks.
    #[inline(always)]
    pub fn score(
        &mut self,
        vectors: impl Vectors,
        Lane { sheet, group, number: lane, squared_norm }: Lane<'_>,
        (query, plan, shortlist): (&QueryBins, &Plan, &Shortlist),
    ) -> (u32, u8) {
        let (mut heaviest, mut contested) = ([0u8; PADDED_PEAKS], 0);
        let mut add = |has_peak: bool, bin: u32, (offset, weight): (u32, u8), tag: &Tag| {
            let position = bin.wrapping_mul(BIN_STEP).wrapping_add(offset);
            let peak = usize::from(query.peaks[tag.run()]) % PADDED_PEAKS;
            let is_contested = query.overlapping >> peak & 1 == 1;
            let is_near = (query.lowest[peak] <= position) & (position <= query.highest[peak]);
            heaviest[peak] =
                heaviest[peak].max(weight * u8::from(has_peak & is_near & !is_contested));
            self.contested[contested % PADDED_PEAKS] = Peak { position, weight };
            contested += usize::from(has_peak & is_contested);
        };
        let head = &sheet.heads()[group];
        for dense_bin in ones(head.dense_bins & plan.dense_bins) {
            let peak = sheet.dense_peak(head, dense_bin, lane);
            add(peak.1 > 0, sheet.entry().dense_bins[dense_bin], peak, plan.dense_tag(dense_bin));
        }
        let (postings, tags) = (shortlist.columns.postings(), shortlist.columns.tags());
        let starts = shortlist.column_starts();
        for place in self.columns.iter() {
            let (column, tag) =
                (PeakColumn(sheet.read(starts[place] as usize)), Tag::of(&tags[place]));
            let bin = Posting(postings[place]).bin_from(query.first_bins[tag.run()]);
            add(column.lanes() >> lane & 1 == 1, bin, column.peak(lane), tag);
        }
        self.singles.find(vectors, &shortlist.singles, group, Some(lane));
        let (lines, length) = (sheet.lines(), Length::of(squared_norm));
        for place in self.singles.iter() {
            let (posting, tag) = shortlist.singles.get(place);
            // The walk has read this line.
            let line = &lines[tag.line()];
            let slot = vectors.load(&line.0).equal(posting.0).trailing_zeros();
            let peak = (line.offset_of_single(slot), length.weight(posting.value()));
            add(true, posting.bin_from(query.first_bins[tag.run()]), peak, tag);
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

impl Places {
    #[inline(always)]
    fn find(&mut self, vectors: impl Vectors, pairs: &Pairs, group: usize, lane: Option<usize>) {
        let (mut places, mut count) = (vectors.load(&PLACES), 0);
        let wanted = Posting::new(0, 0, group as u32, lane.unwrap_or(0) as u32).0;
        let all_bits = Posting::new(0, 0, u32::MAX, lane.map_or(0, |_| Posting::LANE)).0;
        let all = room_for(&mut self.all, pairs.len() + 2 * VECTOR);
        for postings in pairs.padded().0 {
            let own = (vectors.load(postings) & all_bits).equal(wanted);
            places.compress(own, vector_at(all, count));
            (places, count) = (places + VECTOR as u32, count + own.count_ones());
        }
        // The last vector may have gone beyond the pairs.
        self.count = count as usize;
        while all[..self.count].last().is_some_and(|&place| place as usize >= pairs.len()) {
            self.count -= 1;
        }
    }

    #[inline(always)]
    fn iter(&self) -> impl Iterator<Item = usize> {
        self.all[..self.count].iter().map(|&place| place as usize)
    }
}

/// The dot product and the number of matched peaks, by the score's whole rule.
#[inline(always)]
fn settle(
    vectors: impl Vectors,
    contested: &[Peak],
    query: &QueryBins,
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
