//! The groups that a round looks into, and their pairs.
//!
//! With a good threshold one round takes every group that passes. With a weak one most would pass,
//! so the first round takes only the best few peptides, and the threshold that they give spares
//! the next round most of the others.

use std::ops::Range;

use spectra::{Distinct, SearchOptions};

use super::block_range::{BlockRange, both};
use super::bounds::BOUND_UNIT;
use super::pairs::{Pairs, Tag, first};
use super::prefetch_queue::PrefetchQueue;
use super::vectors::{VECTOR, Vectors, Words};
use crate::compact::posting::{Column, Posting};
use crate::compact::{Label, ones};
use crate::prefetch::{self, LINE};

/// The groups that were chosen from one block range.
pub(super) struct Part {
    pub block_range: usize,
    pub groups: Range<usize>,
    /// Their pairs. The singles follow the columns.
    pub columns: Range<usize>,
    pub singles: Range<usize>,
}

#[derive(Default)]
pub(super) struct Shortlist {
    pub parts: Vec<Part>,
    pub groups: Vec<u8>,
    pub pairs: Pairs,
    /// How many peptides the next round should take.
    quota: u32,
    /// Whether this round left out groups that passed the threshold.
    pub has_left_some: bool,
}

impl Shortlist {
    pub fn start(&mut self, options: &SearchOptions) {
        self.quota = 2 * u32::from(options.k);
    }

    #[inline(always)]
    pub fn groups_of(&self, part: &Part) -> impl Iterator<Item = u8> {
        self.groups[part.groups.clone()].iter().copied()
    }

    /// Takes the next round's groups out of the block group, and asks for their columns. `all` has
    /// the whole block group's pairs.
    #[inline(always)]
    pub fn choose(
        &mut self,
        vectors: impl Vectors,
        block_group: &mut [BlockRange<'_>],
        (all, scratch): (&Pairs, &mut Pairs),
        (distinct, threshold): (Distinct, u32),
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let least = (threshold / BOUND_UNIT).clamp(1, u16::MAX.into()) as u16;
        let cut = self.find_cut(vectors, block_group, distinct, least);
        (self.has_left_some, self.quota) = (cut > least, self.quota.saturating_mul(4));
        self.parts.clear();
        self.groups.clear();
        self.pairs.clear();
        for (place, block_range) in block_group.iter_mut().enumerate() {
            let groups = both(block_range.groups, vectors.at_least(&block_range.bounds, cut));
            if groups == [0; _] {
                continue;
            }
            block_range.keep([!groups[0], !groups[1], !groups[2], !groups[3]]);
            prefetch_queue.ask::<24>();
            scratch.clear();
            scratch.extend_selected(
                vectors,
                all.vectors(block_range.pairs.clone()),
                #[inline(always)]
                |postings| vectors.of_groups(postings, &groups),
            );
            prefetch_queue.ask::<24>();
            let (start, chosen) = (self.pairs.len(), scratch.vectors(0..scratch.len()));
            self.pairs.extend_selected(
                vectors,
                chosen,
                #[inline(always)]
                |postings| !singles_of(vectors, postings),
            );
            let columns = start..self.pairs.len();
            self.pairs.extend_selected(
                vectors,
                chosen,
                #[inline(always)]
                |postings| singles_of(vectors, postings),
            );
            let singles = columns.end..self.pairs.len();
            let first_group = self.groups.len();
            for (word, bits) in groups.into_iter().enumerate() {
                self.groups.extend(ones(bits).map(|bit| (64 * word + bit) as u8));
            }
            let part = Part {
                block_range: place,
                groups: first_group..self.groups.len(),
                columns,
                singles,
            };
            self.prefetch_columns(vectors, block_range, &part, prefetch_queue);
            self.parts.push(part);
        }
    }

    /// A bound that about a quota of peptides reach, or `least` if not many more reach that.
    #[inline(always)]
    fn find_cut(
        &self,
        vectors: impl Vectors,
        block_group: &[BlockRange<'_>],
        distinct: Distinct,
        least: u16,
    ) -> u16 {
        let (mut low, mut high) = (least, u16::MAX);
        let mut reaching_low = count_reaching(vectors, block_group, distinct, least);
        if reaching_low / 2 <= self.quota {
            return least;
        }
        while reaching_low > self.quota + self.quota / 4 && high - low > 1 {
            // Most bounds are small.
            let middle = low + (high - low).div_ceil(3);
            match count_reaching(vectors, block_group, distinct, middle) {
                reaching if reaching >= self.quota => (low, reaching_low) = (middle, reaching),
                _ => high = middle,
            }
        }
        low
    }

    /// Asks too for the places of the groups' labels.
    #[inline(always)]
    fn prefetch_columns(
        &self,
        vectors: impl Vectors,
        block_range: &BlockRange<'_>,
        part: &Part,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let starts = &block_range.block.head().labels;
        self.groups_of(part).for_each(|group| prefetch_queue.push(&starts[group.into()..][..2]));
        let (pairs, columns) =
            (self.pairs.vectors(part.columns.clone()), block_range.block.columns().0);
        let mut left = part.columns.len();
        for (postings, tags) in pairs.postings.iter().zip(pairs.tags) {
            prefetch_queue.ask::<3>();
            let (mut first_lines, mut last_lines) = ([0; VECTOR], [0; VECTOR]);
            for nth in 0..VECTOR {
                let start = Tag(tags[nth]).column(Posting(postings[nth]));
                first_lines[nth] = start / LINE as u32;
                last_lines[nth] = (start + Column::MAX_BYTES as u32 - 1) / LINE as u32;
            }
            // The groups of one peptide often have their columns in the same lines.
            let mut lines_before = [u32::MAX; VECTOR];
            lines_before[1..].copy_from_slice(&last_lines[..VECTOR - 1]);
            let new_firsts = differing(vectors, &first_lines, &lines_before) & first(left);
            let new_lasts = differing(vectors, &last_lines, &lines_before) & first(left);
            let crosses = differing(vectors, &first_lines, &last_lines);
            for (lines, kept) in [(first_lines, new_firsts), (last_lines, new_lasts & crosses)] {
                let mut wanted = [0; VECTOR];
                vectors.compress(&lines, kept, &mut wanted);
                prefetch_queue.push_first_lines(columns, &wanted, kept.count_ones() as usize);
            }
            left = left.saturating_sub(VECTOR);
        }
    }

    #[inline(always)]
    pub fn prefetch_labels(
        &self,
        block_group: &[BlockRange<'_>],
        prefetch_queue: &mut PrefetchQueue,
    ) {
        for part in &self.parts {
            for group in self.groups_of(part) {
                let bytes =
                    block_group[part.block_range].block.label_bytes(group).unwrap_or_default();
                prefetch_queue.push_span::<4>(
                    prefetch::address_of(bytes),
                    bytes.len().max(Label::READ_BYTES),
                );
            }
        }
    }
}

#[inline(always)]
fn count_reaching(
    vectors: impl Vectors,
    block_group: &[BlockRange<'_>],
    distinct: Distinct,
    bound: u16,
) -> u32 {
    let mut count = 0;
    for block_range in block_group.iter().filter(|block_range| block_range.groups != [0; _]) {
        let mut reaching = both(block_range.groups, vectors.at_least(&block_range.bounds, bound));
        if distinct == Distinct::Peptide {
            reaching = both(reaching, block_range.block.head().first_groups);
        }
        count += reaching.iter().map(|bits| bits.count_ones()).sum::<u32>();
    }
    count
}

#[inline(always)]
fn singles_of(vectors: impl Vectors, postings: &Words) -> u16 {
    vectors.within(postings, u16::MAX, Posting::FIRST_SINGLE.0, !Posting::FIRST_SINGLE.0)
}

#[inline(always)]
fn differing(vectors: impl Vectors, one: &Words, other: &Words) -> u16 {
    let mut differences = *one;
    for (difference, other) in differences.iter_mut().zip(other) {
        *difference ^= other;
    }
    !vectors.within(&differences, u16::MAX, 0, 0)
}
