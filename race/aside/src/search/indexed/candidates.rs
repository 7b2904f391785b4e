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
use crate::prefetch::{self, LINE};
use crate::sheet::record::Record;
use crate::sheet::{Damaged, GroupHeader, GroupLabel, LANES, Sheet, ones};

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
    pub fn best_lane(&self, vectors: impl Vectors) -> usize {
        self.reaching(vectors, self.highest).trailing_zeros() as usize % LANES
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

/// `its highest bound | the place of the candidate that has it | the others' highest | its last place`.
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
    pub fn highest_of_others(self) -> u16 {
        (self.0 >> 16) as u16
    }

    /// Those of a peptide's contest.
    #[inline(always)]
    pub fn places(self, all: &[Candidate]) -> Range<usize> {
        let last = usize::from(self.0 as u16);
        let before = all[..last].iter().rposition(|one| one.first_group != all[last].first_group);
        before.map_or(0, |before| before + 1)..last + 1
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
        prefetch_queue: &mut PrefetchQueue,
    ) -> Result<(), Damaged> {
        let (mut count, mut queue) = (0, prefetch_queue.front::<3>());
        for place in 0..self.count {
            queue.ask();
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
        let (mut peptide, mut best, mut second) = (u32::MAX, 0, 0);
        for (candidate, place) in self.all[..self.count].iter().zip(0..) {
            let is_new = (options.distinct == Distinct::Spectrum)
                | (peptide != u32::from(candidate.first_group));
            (best, second) = std::hint::select_unpredictable(is_new, (0, 0), (best, second));
            let own = u64::from(candidate.highest) << 16 | place;
            (best, second) = (best.max(own), second.max(best.min(own)));
            (peptide, count) = (candidate.first_group.into(), count + usize::from(is_new));
            contests[count - 1] = Contest(best << 32 | second & !0xffff | place);
        }
        contests[..count].sort_unstable_by_key(|contest| !contest.0);
        self.contest_count = count;
    }

    /// Asks for what the favourites of the first `most` contests are likely to need.
    #[inline(always)]
    pub fn prefetch(
        &self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        most: usize,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (sheet, heads) = (range.sheet, range.sheet.heads());
        let (mut queue, mut pages) = prefetch_queue.back_and_pages(
            sheet.bytes(),
            2 * VECTOR * self.contest_count,
            self.contest_count,
        );
        for contest in &self.contests[..self.contest_count.min(most)] {
            let favourite = &self.all[contest.favourite()];
            let record = sheet.record(&heads[usize::from(favourite.group)]);
            let lanes = favourite.reaching(vectors, favourite.highest - if crate::x(512) { favourite.highest / 4 } else { favourite.highest / 16 });
            let (label, places) = (usual_label(&record), vectors.load(&PLACES));
            let [first, last] = [lanes.trailing_zeros(), u16::BITS - lanes.leading_zeros()]
                .map(|lane| (record.offsets_of(lane as usize) / 8 / LINE) as u32);
            queue.push_first(places + first, (first..label.start.min(last + 1)).len().min(VECTOR));
            pages.push_one(label.end - 1, true);
            queue.push_first(places + label.start, label.len());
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
            let (mut queue, mut pages) = prefetch_queue.back_and_pages(sheet.bytes(), 0, 0);
            pages.push_one(label.end - 1, true);
            queue.push_first(vectors.load(&PLACES) + label.start, label.len());
        }
    }
}

/// For a lane that was not foreseen. Its label and its offsets then take one trip to memory, and not three.
#[inline(always)]
pub(super) fn prefetch_now(sheet: &Sheet<'_>, head: &GroupHeader, lane: usize) {
    let (record, start) = (sheet.record(head), prefetch::address_of(sheet.bytes()));
    (0..4).for_each(|line| prefetch::line(start + record.label() + LINE * line));
    prefetch::whole(record.lane(lane).usual_offsets());
}

/// The lines of a record's label, if that has the usual length.
#[inline(always)]
fn usual_label(record: &Record<'_>) -> Range<u32> {
    let end = record.label() + GroupLabel::usual_bytes(record.head.lanes());
    (record.label() / LINE) as u32..end.div_ceil(LINE) as u32
}
