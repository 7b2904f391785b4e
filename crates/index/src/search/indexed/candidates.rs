//! The groups of a round in which some lane may be a hit, and the order in which to score them.
//!
//! Of a peptide's many groups only the best spectrum counts. So they form one *contest*, which begins
//! with their highest bound. Its score then rules out nearly all the others, whose labels are never read.

use std::ops::Range;

use spectra::{Distinct, SearchOptions};

use super::admission::Admission;
use super::lists::room_for;
use super::prefetch_queue::PrefetchQueue;
use super::sheet_range::SheetRange;
use super::vectors::{PLACES, ShortVectors, Shorts, VECTOR, Vectors};
use crate::prefetch::LINE;
use crate::sheet::record::Record;
use crate::sheet::{Damaged, GroupLabel, LANES, ones};

#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
pub(super) struct Candidate {
    /// For each lane. One that is scored, or ruled out, has 0.
    pub bounds: Shorts,
    pub highest: u16,
    pub group: u16,
    /// Its place among the round's groups.
    pub nth: u16,
    pub first_group: u16,
}

impl Candidate {
    /// The set of the lanes whose bound is at least `least`.
    #[inline(always)]
    pub fn reaching(&self, vectors: impl Vectors, least: u16) -> u16 {
        vectors.shorts().load(&self.bounds).at_least(least)
    }

    #[inline(always)]
    pub fn remove(&mut self, vectors: impl Vectors, lane: usize) {
        const ALL_BUT_MIDDLE: &[u16; 2 * LANES] = &{
            let mut all = [u16::MAX; _];
            all[LANES] = 0;
            all
        };
        let others = ALL_BUT_MIDDLE[LANES - lane..].first_chunk().expect("it is a lane");
        let bounds = vectors.shorts().load(&self.bounds).min(vectors.shorts().load(others));
        (self.bounds, self.highest) = (bounds.shorts(), bounds.highest());
    }
}

/// `its highest bound | the place of the candidate that has it | its first place | its last`.
#[derive(Clone, Copy, Default)]
pub(super) struct Contest(u64);

impl Contest {
    #[inline(always)]
    pub fn highest(self) -> u16 {
        (self.0 >> 48) as u16
    }

    #[inline(always)]
    pub fn favourite(self) -> usize {
        usize::from((self.0 >> 32) as u16)
    }

    #[inline(always)]
    pub fn places(self) -> Range<usize> {
        usize::from((self.0 >> 16) as u16)..usize::from(self.0 as u16) + 1
    }
}

/// Both lists only grow.
#[derive(Default)]
pub(super) struct Candidates {
    /// In order of group.
    all: Vec<Candidate>,
    count: usize,
    /// The highest bound first.
    contests: Vec<Contest>,
    contest_count: usize,
}

impl Candidates {
    #[inline(always)]
    pub fn room(&mut self, most: usize) -> &mut [Candidate] {
        room_for(&mut self.all, most)
    }

    /// The first so many of [`Self::room`] are the round's candidates.
    #[inline(always)]
    pub fn keep(&mut self, count: usize) {
        self.count = count;
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline(always)]
    pub fn contests(&mut self) -> (&[Contest], &mut [Candidate]) {
        (&self.contests[..self.contest_count], &mut self.all[..self.count])
    }

    /// Keeps only the lanes that are admitted, and whose bound is at least `least`.
    #[inline(always)]
    pub fn admit(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        least: u16,
        admission: &mut Admission<'_>,
    ) -> Result<(), Damaged> {
        let mut count = 0;
        for place in 0..self.count {
            let (candidate, mut bounds, mut highest) = (self.all[place], Shorts::default(), 0);
            let label = range.sheet.label(candidate.group.into())?;
            for lane in ones(candidate.reaching(vectors, least).into()) {
                if admission.admits(range, &label, lane)? {
                    bounds[lane] = candidate.bounds[lane];
                    highest = highest.max(bounds[lane]);
                }
            }
            self.all[count] = Candidate { bounds, highest, ..candidate };
            count += usize::from(highest > 0);
        }
        self.count = count;
        Ok(())
    }

    #[inline(always)]
    pub fn form_contests(&mut self, options: &SearchOptions) {
        let (contests, mut count) = (room_for(&mut self.contests, self.count), 0);
        let (mut peptide, mut best, mut first) = (u32::MAX, 0, 0);
        for (candidate, place) in self.all[..self.count].iter().zip(0..) {
            let is_new = (options.distinct == Distinct::Spectrum)
                | (peptide != u32::from(candidate.first_group));
            (best, first) = std::hint::select_unpredictable(is_new, (0, place), (best, first));
            best = best.max(u64::from(candidate.highest) << 16 | place);
            (peptide, count) = (candidate.first_group.into(), count + usize::from(is_new));
            contests[count - 1] = Contest(best << 32 | first << 16 | place);
        }
        contests[..count].sort_unstable_by_key(|contest| !contest.0);
        self.contest_count = count;
    }

    /// Asks for the labels and the offsets of the lanes with which the first `most` contests begin.
    #[inline(always)]
    pub fn prefetch(
        &self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        most: usize,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (sheet, heads) = (range.sheet, range.sheet.heads());
        let mut queue = prefetch_queue.back(sheet.bytes(), VECTOR * self.contest_count);
        for contest in self.contests[..self.contest_count].iter().take(most) {
            let favourite = &self.all[contest.favourite()];
            let record = sheet.record(&heads[usize::from(favourite.group)]);
            let lane = favourite.reaching(vectors, favourite.highest).trailing_zeros() as usize;
            let ([first, last], label) = (
                [lane, lane + 1].map(|lane| (record.offsets_of(lane) / 8 / LINE) as u32),
                usual_label(&record),
            );
            queue.push_one(first, first < label.start);
            queue.push_one(last, (first < last) & (last < label.start));
            queue.push_first(vectors.load(&PLACES) + label.start, label.len());
        }
    }

    #[inline(always)]
    pub fn prefetch_all_labels(
        &self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (sheet, heads) = (range.sheet, range.sheet.heads());
        for candidate in &self.all[..self.count] {
            let label = usual_label(&sheet.record(&heads[usize::from(candidate.group)]));
            prefetch_queue.touch(sheet.bytes(), LINE * label.start as usize);
            prefetch_queue.push_run(vectors, sheet.bytes(), label.start as usize, label.len());
        }
    }
}

/// The lines of a record's label, if that has the usual length.
#[inline(always)]
fn usual_label(record: &Record<'_>) -> Range<u32> {
    let end = record.label() + GroupLabel::usual_bytes(record.head.lanes());
    (record.label() / LINE) as u32..end.div_ceil(LINE) as u32
}
