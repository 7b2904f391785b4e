//! From bounds to hits, scoring as few spectra as possible.
//!
//! Only a group's *leader*, the replicate with the highest bound, is a candidate. Once it has been
//! scored, the next replicate follows only if its bound reaches both that score and the threshold.
//!
//! Invariant: a spectrum is passed over only when its bound is strictly below the threshold or
//! below the score of another spectrum of its peptide, so ties are always settled by rank.

use spectra::Distinct;
use spectra::score::Match;

use super::Search;
use super::bounds::{Bounds, VECTOR, bound_of, group_around, next_in, ones, slot_of};
use super::lookups::Lookups;
use super::plan::Plan;
use super::stretch::{MAX_SWEPT_ROWS, Stretch};
use crate::fragments::{FragmentIndex, SlotSet};
use crate::matcher::{Matcher, SIFT_ROWS, Sifted};
use crate::prefetch::{self, Backlog};
use crate::ranking::Ranking;
use crate::row::Row;
use crate::segment::BLOCK_ROWS;

const EVERY_SLOT: SlotSet = [u64::MAX; _];
/// The candidates that are fetched together once k hits are held.
const LATER_BATCH: usize = 6;
const MAX_SORTED: usize = 48;

#[derive(Clone, Copy)]
struct Candidate {
    /// In millionths.
    ceiling: u32,
    /// The best score in its group so far.
    bar: u32,
    /// Its stretch's place in the leg.
    stretch: u16,
    row: u16,
    /// The slots that it leads. None, if its stretch was swept.
    group: [u16; 2],
}

/// What is known of one stretch's slots.
#[derive(Default)]
struct Sheet {
    plan: Plan,
    bounds: Bounds,
    /// The vectors of bounds that reached the threshold when they were made.
    live_vectors: u64,
    /// The first slots of the groups that have had a leader.
    nominated: SlotSet,
}

#[derive(Default)]
pub(super) struct Shortlist {
    /// How many hits are ranked.
    held: usize,
    /// In millionths. It never falls.
    threshold: u32,
    sheets: Vec<Sheet>,
    /// Groups whose bounds are all below this have had no leader yet.
    nominated_from: u32,
    waiting: Vec<Candidate>,
    batch: Vec<(Candidate, Match)>,
}

impl Shortlist {
    pub fn start(&mut self, threshold: u32) {
        self.held = 0;
        self.waiting.clear();
        self.threshold = threshold.max(1);
    }

    /// Reads the directories, and queues all that [`Self::bound`] will read.
    pub fn plan(
        &mut self,
        search: &Search<'_>,
        leg: &[Stretch],
        lookups: &Lookups,
        backlog: &mut Backlog,
    ) {
        if self.sheets.len() < leg.len() {
            self.sheets.resize_with(leg.len(), Sheet::default);
        }
        for (stretch, sheet) in leg.iter().zip(&mut self.sheets) {
            if let Some(index) = stretch.index(search) {
                search.cpu.make_plan(&mut sheet.plan, index, lookups, backlog);
            } else {
                // The hardware takes over in a long sweep.
                let rows = &stretch.block(search).rows()[stretch.rows.clone()];
                backlog.push_page_tables(rows);
                backlog.push(&rows[..rows.len().min(2 * MAX_SWEPT_ROWS)]);
            }
        }
    }

    /// Bounds every row of the leg, and asks for the slots of those that reach the threshold.
    pub fn bound(
        &mut self,
        search: &Search<'_>,
        leg: &[Stretch],
        lookups: &Lookups,
        matcher: &Matcher,
        backlog: &mut Backlog,
    ) {
        let least = lookups.least_sum(self.threshold);
        for ((stretch, sheet), place) in leg.iter().zip(&mut self.sheets).zip(0..) {
            sheet.live_vectors = 0;
            let Some(index) = stretch.index(search) else {
                let rows = &stretch.block(search).rows()[stretch.rows.clone()];
                sweep(rows, matcher, self.threshold, backlog, |row, ceiling| {
                    let (row, group) = ((stretch.rows.start + row) as u16, [0; 2]);
                    self.waiting.push(Candidate { ceiling, bar: 0, stretch: place, row, group });
                });
                continue;
            };
            sheet.live_vectors = search.cpu.accumulate(
                index,
                (lookups, &sheet.plan),
                least,
                &mut sheet.bounds,
                backlog,
            );
            if sheet.live_vectors != 0 {
                backlog.push_scattered(&index.head.group_starts);
                // Two vectors' rows share a line.
                for vector in ones(sheet.live_vectors & 0x5555_5555_5555_5555) {
                    backlog.push_scattered_start(&index.head.rows[vector * VECTOR]);
                }
            }
        }
    }

    /// Finds the first leaders. Without a good threshold nearly every group would have one, so a
    /// sample of one slot in each group gives a bound that some k groups are known to reach.
    pub fn nominate(&mut self, search: &Search<'_>, leg: &[Stretch], lookups: &Lookups) {
        let mut samples = [0; VECTOR];
        for (stretch, sheet) in leg.iter().zip(&mut self.sheets) {
            if let Some(index) = stretch.index(search).filter(|_| sheet.live_vectors != 0) {
                let (window, sampled) =
                    ((index.head, stretch.rows.clone()), group_starts(search, index));
                let Sheet { bounds, live_vectors, nominated, .. } = sheet;
                search.cpu.confine(bounds, *live_vectors, window, sampled, &mut samples);
                *nominated = SlotSet::default();
            }
        }
        let k = usize::from(search.options.k);
        let is_kth = |&sample: &u32| samples.iter().filter(|&&other| other >= sample).count() >= k;
        let guess = samples.into_iter().filter(is_kth).max().unwrap_or(0);
        self.nominate_from(search, leg, lookups, guess);
    }

    fn nominate_from(
        &mut self,
        search: &Search<'_>,
        leg: &[Stretch],
        lookups: &Lookups,
        from: u32,
    ) {
        let least = from.max(bound_of(lookups.least_sum(self.threshold), 0));
        self.nominated_from = least;
        for ((stretch, sheet), place) in leg.iter().zip(&mut self.sheets).zip(0..) {
            let Some(index) = stretch.index(search).filter(|_| sheet.live_vectors != 0) else {
                continue;
            };
            let passing = search.cpu.passing(&sheet.bounds, sheet.live_vectors, least);
            let mut slot = next_in(&passing, 0);
            while slot < BLOCK_ROWS {
                let group = group_around(slot, group_starts(search, index));
                let (word, bit) = (&mut sheet.nominated[group.start / 64], 1 << (group.start % 64));
                if *word & bit == 0 {
                    *word |= bit;
                    let bound = search.cpu.highest(&sheet.bounds, slot..group.end);
                    sheet.bounds.0[slot_of(bound)] = 0;
                    self.waiting.push(Candidate {
                        ceiling: lookups.ceiling_of(bound),
                        bar: 0,
                        stretch: place,
                        row: index.head.rows[slot_of(bound)],
                        group: [group.start as u16, group.end as u16],
                    });
                }
                slot = next_in(&passing, group.end);
            }
        }
    }

    /// Takes the most promising candidates and asks for their rows. False if the leg has none left.
    pub fn next_batch(
        &mut self,
        search: &Search<'_>,
        leg: &[Stretch],
        lookups: &Lookups,
        backlog: &mut Backlog,
    ) -> bool {
        self.waiting.retain(|candidate| candidate.ceiling >= self.threshold);
        if self.waiting.is_empty() {
            if self.nominated_from > bound_of(lookups.least_sum(self.threshold), 0) {
                self.nominate_from(search, leg, lookups, 0);
            }
            if self.waiting.is_empty() {
                return false;
            }
        }
        let lacking = usize::from(search.options.k).saturating_sub(self.held);
        let wanted = if lacking > 0 { lacking } else { LATER_BATCH.max(self.waiting.len() / 32) };
        let kept = self.waiting.len().saturating_sub(wanted);
        if self.waiting.len() > MAX_SORTED && kept > 0 {
            self.waiting.select_nth_unstable_by_key(kept, |candidate| candidate.ceiling);
        } else {
            // Then hits come nearly in order, and ranking them moves few.
            self.waiting.sort_unstable_by_key(|candidate| candidate.ceiling);
        }
        self.batch.clear();
        for candidate in self.waiting.drain(kept..).rev() {
            let (block, row) = (leg[usize::from(candidate.stretch)].block(search), candidate.row);
            backlog.push_scattered(&block.rows()[usize::from(row)]);
            backlog.push_scattered(&block.labels()[usize::from(row)]);
            self.batch.push((candidate, Match::default()));
        }
        true
    }

    /// Scores the batch, and asks for the annotations of the hits. What is out of scope scores 0.
    pub fn score(
        &mut self,
        search: &Search<'_>,
        leg: &[Stretch],
        matcher: &Matcher,
        backlog: &mut Backlog,
    ) {
        for (candidate, found) in &mut self.batch {
            let stretch = &leg[usize::from(candidate.stretch)];
            let record = stretch.block(search).record(usize::from(candidate.row));
            if search.scope.holds(stretch.segment(search).deposit_of(record)) {
                *found = matcher.score(record.row);
            }
            if found.millionths >= self.threshold.max(candidate.bar) {
                let annotation = &record.annotations[record.label.annotation as usize..];
                backlog.push_scattered(&annotation[..annotation.len().min(32)]);
            }
        }
    }

    /// Ranks the batch's hits, and finds a new leader for each of its groups that needs one.
    pub fn rank<'a>(
        &mut self,
        search: &Search<'a>,
        leg: &[Stretch],
        lookups: &Lookups,
        best: &mut Ranking<'a>,
    ) {
        for &(candidate, found) in &self.batch {
            if found.millionths >= self.threshold.max(candidate.bar) {
                let stretch = &leg[usize::from(candidate.stretch)];
                let record = stretch.block(search).record(usize::from(candidate.row));
                let hit = record.hit(stretch.segment(search).deposit_of(record), found);
                self.threshold = self.threshold.max(best.offer(hit, search.options));
            }
        }
        self.held = best.len();
        for &(candidate, found) in &self.batch {
            let [start, end] = candidate.group.map(usize::from);
            if end - start < 2 {
                continue;
            }
            let (place, bar) =
                (usize::from(candidate.stretch), candidate.bar.max(found.millionths));
            let bounds = &mut self.sheets[place].bounds;
            let bound = search.cpu.highest(bounds, start..end);
            if bound >= bound_of(lookups.least_sum(self.threshold.max(bar)), 0) {
                bounds.0[slot_of(bound)] = 0;
                let index = leg[place].index(search).expect("a group comes from an index");
                let (ceiling, row) = (lookups.ceiling_of(bound), index.head.rows[slot_of(bound)]);
                self.waiting.push(Candidate { ceiling, bar, row, ..candidate });
            }
        }
    }
}

/// Calls `pass` with the place and the ceiling of each row that may reach `threshold`.
#[inline]
fn sweep(
    rows: &[Row],
    matcher: &Matcher,
    threshold: u32,
    backlog: &mut Backlog,
    mut pass: impl FnMut(usize, u32),
) {
    const PAIRS_AHEAD: usize = 3;
    let mut pairs = rows.chunks(2);
    pairs.by_ref().take(PAIRS_AHEAD).for_each(prefetch::all_near);
    for (run, rows) in rows.chunks(SIFT_ROWS).enumerate() {
        let meanwhile = || {
            backlog.ask(2 * size_of::<Row>() / 64 + 1);
            prefetch::all_near(pairs.next().unwrap_or_default());
        };
        let Sifted { ceilings, passed } = matcher.sift(rows, threshold, meanwhile);
        ones(passed.into()).for_each(|row| pass(run * SIFT_ROWS + row, ceilings[row]));
    }
}

/// When every spectrum counts, each is a group of its own.
fn group_starts<'a>(search: &Search<'_>, index: FragmentIndex<'a>) -> &'a SlotSet {
    match search.options.distinct {
        Distinct::Peptide => &index.head.group_starts,
        Distinct::Spectrum => &EVERY_SLOT,
    }
}
