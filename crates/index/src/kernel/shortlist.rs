//! The groups that a round looks into, each with the postings that the query matched.
//!
//! With a good threshold one round takes every group that passes. With a weak one most would pass,
//! so the first round takes only the best few peptides, and the threshold that they give spares
//! the next round most of the others.

use std::cmp::Reverse;
use std::ops::Range;

use spectra::{Distinct, SearchOptions};

use super::backlog::Backlog;
use super::bounds::{BOUND_UNIT, Match, Matches, Run};
use super::plan::Plan;
use super::stretch::{Stretch, both};
use super::{Search, Vectors};
use crate::compact::posting::{Column, Line, Posting};
use crate::compact::{GROUPS, GroupSet, Label, ones};
use crate::prefetch::LINE;

/// A posting of a chosen group, and the lookup that matched it.
#[derive(Clone, Copy, Default)]
pub(super) struct Pair {
    pub posting: Posting,
    /// `column << 8 | lookup`
    rest: u32,
}

impl Pair {
    #[inline(always)]
    pub fn lookup(self) -> usize {
        usize::from(self.rest as u8)
    }

    /// Where its column starts, or 0 for a single.
    #[inline(always)]
    pub fn column(self) -> u32 {
        self.rest >> 8
    }
}

pub(super) struct Chosen {
    pub bound: u16,
    pub stretch: u8,
    pub group: u8,
    pairs: Range<u32>,
}

#[derive(Default)]
pub(super) struct Shortlist {
    /// The highest bound first.
    groups: Vec<Chosen>,
    /// It only grows.
    pairs: Vec<Pair>,
    /// How many peptides the next round should take.
    quota: u32,
    /// Whether this round left out groups that passed the threshold.
    pub has_left_some: bool,
}

/// One block's matches on their way to being pairs. Both lists only grow.
#[derive(Default)]
pub(super) struct Sorting {
    kept: Vec<Match>,
    pairs: Vec<Pair>,
}

impl Shortlist {
    pub fn start(&mut self, options: &SearchOptions) {
        self.quota = u32::from(options.k) * 3 / 2 + 1;
    }

    #[inline(always)]
    pub fn groups(&self) -> &[Chosen] {
        &self.groups
    }

    #[inline(always)]
    pub fn pairs_of(&self, chosen: &Chosen) -> &[Pair] {
        &self.pairs[chosen.pairs.start as usize..chosen.pairs.end as usize]
    }

    /// Takes the next round's groups out of the leg, and asks for their columns.
    #[inline(always)]
    pub fn choose(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_, '_>,
        leg: &mut [Stretch<'_>],
        (plan, matches): (&Plan, &Matches),
        threshold: u32,
    ) {
        let least = (threshold / BOUND_UNIT).clamp(1, u16::MAX.into()) as u16;
        let distinct = search.options.distinct;
        let cut = vectors.enable(
            #[inline(always)]
            || self.find_cut(vectors, leg, distinct, least),
        );
        (self.has_left_some, self.quota) = (cut > least, self.quota.saturating_mul(4));
        self.groups.clear();
        for runs in matches.runs.chunk_by(|one, next| one.stretch == next.stretch) {
            let (stretch, sorting) = (&mut leg[runs[0].stretch], &mut search.scratch.sorting);
            let backlog = &mut *search.backlog;
            vectors.enable(
                #[inline(always)]
                || {
                    let chosen = both(stretch.groups, vectors.at_least(&stretch.bounds, cut));
                    if chosen != [0; _] {
                        stretch.keep([!chosen[0], !chosen[1], !chosen[2], !chosen[3]]);
                        let count = sorting.gather(
                            vectors,
                            stretch,
                            &chosen,
                            (plan, matches, runs),
                            backlog,
                        );
                        self.add(
                            stretch,
                            runs[0].stretch,
                            chosen,
                            &sorting.pairs[..count],
                            backlog,
                        );
                    }
                },
            );
        }
        self.groups.sort_unstable_by_key(|chosen| Reverse(chosen.bound));
    }

    /// A bound that about a quota of peptides reach, or `least` if not many more reach that.
    #[inline(always)]
    fn find_cut(
        &self,
        vectors: impl Vectors,
        leg: &[Stretch<'_>],
        distinct: Distinct,
        least: u16,
    ) -> u16 {
        let (mut low, mut high) = (least, u16::MAX);
        let mut reaching_low = count_reaching(vectors, leg, distinct, least);
        if reaching_low / 2 <= self.quota {
            return least;
        }
        while reaching_low > self.quota + self.quota / 4 && high - low > 1 {
            // Most bounds are small.
            let middle = low + (high - low).div_ceil(3);
            match count_reaching(vectors, leg, distinct, middle) {
                reaching if reaching >= self.quota => (low, reaching_low) = (middle, reaching),
                _ => high = middle,
            }
        }
        low
    }

    /// Adds one block's chosen groups, and sorts their pairs by group.
    #[inline(always)]
    fn add(
        &mut self,
        stretch: &Stretch<'_>,
        place: usize,
        chosen: GroupSet,
        pairs: &[Pair],
        backlog: &mut Backlog,
    ) {
        let mut cursors = [0u32; GROUPS];
        pairs.iter().for_each(|pair| cursors[usize::from(pair.posting.group)] += 1);
        let mut end = self.groups.last().map_or(0, |last| last.pairs.end);
        for (part, bits) in chosen.into_iter().enumerate() {
            for group in ones(bits).map(|bit| 64 * part + bit) {
                let start = end;
                end += std::mem::replace(&mut cursors[group], start);
                let (bound, pairs) = (stretch.bounds[group], start..end);
                self.groups.push(Chosen { bound, stretch: place as u8, group: group as u8, pairs });
                backlog.push(&stretch.block.head().labels[group..][..2]);
            }
        }
        self.pairs.resize(self.pairs.len().max(end as usize), Pair::default());
        for &pair in pairs {
            let cursor = &mut cursors[usize::from(pair.posting.group)];
            // It is out of bounds only if the block changed after the walk.
            if let Some(sorted) = self.pairs.get_mut(*cursor as usize) {
                *sorted = pair;
            }
            *cursor += 1;
        }
    }

    pub fn ask_for_labels(&self, leg: &[Stretch<'_>], backlog: &mut Backlog) {
        for chosen in &self.groups {
            let block = leg[usize::from(chosen.stretch)].block;
            let bytes = block.label_bytes(chosen.group).unwrap_or_default();
            backlog.push_span::<4>(bytes.as_ptr().addr(), bytes.len().max(Label::READ_BYTES));
        }
    }
}

#[inline(always)]
fn count_reaching(
    vectors: impl Vectors,
    leg: &[Stretch<'_>],
    distinct: Distinct,
    bound: u16,
) -> u32 {
    let mut count = 0;
    for stretch in leg.iter().filter(|stretch| stretch.groups != [0; _]) {
        let mut reaching = both(stretch.groups, vectors.at_least(&stretch.bounds, bound));
        if distinct == Distinct::Peptide {
            reaching = both(reaching, stretch.block.head().first_groups);
        }
        count += reaching.iter().map(|bits| bits.count_ones()).sum::<u32>();
    }
    count
}

impl Sorting {
    /// Turns the matches of the `chosen` groups into pairs, and returns how many they are.
    #[inline(always)]
    fn gather(
        &mut self,
        vectors: impl Vectors,
        stretch: &Stretch<'_>,
        chosen: &GroupSet,
        (plan, matches, runs): (&Plan, &Matches, &[Run]),
        backlog: &mut Backlog,
    ) -> usize {
        let (lines, block) = (stretch.block.lines(), stretch.block.bytes.as_ptr().addr());
        let mut count = 0;
        for run in runs {
            let kept = self.keep(vectors, matches, run, chosen, backlog);
            self.pairs.resize(self.pairs.len().max(count + kept), Pair::default());
            let (visits, pairs) =
                (&plan.visits[run.first_visit..], &mut self.pairs[count..][..kept]);
            backlog.push_with(
                2 * kept,
                #[inline(always)]
                |addresses| {
                    let (mut queued, mut last_line) = (0, 0);
                    for (pair, one) in pairs.iter_mut().zip(&self.kept) {
                        let visit = &visits[usize::from(one.visit)];
                        let line = &lines[visit.line()];
                        let posting =
                            bytemuck::cast_ref::<_, [Posting; Line::SLOTS]>(line)[one.slot()];
                        let is_column = !posting.is_single();
                        let column =
                            std::hint::select_unpredictable(is_column, line.column_of(posting), 0);
                        *pair = Pair { posting, rest: column << 8 | u32::from(visit.lookup()) };
                        let start = block + column as usize;
                        // The groups of one peptide often have their columns in the same line.
                        for line in [start / LINE, (start + Column::MAX_BYTES - 1) / LINE] {
                            addresses[queued] = line * LINE;
                            queued += usize::from(is_column & (line != last_line));
                            last_line = line;
                        }
                    }
                    queued
                },
            );
            count += kept;
        }
        count
    }

    #[inline(always)]
    fn keep(
        &mut self,
        vectors: impl Vectors,
        matches: &Matches,
        run: &Run,
        chosen: &GroupSet,
        backlog: &mut Backlog,
    ) -> usize {
        let (count, mut kept) = (run.matches.len(), 0);
        self.kept.resize(self.kept.len().max(count + Line::SLOTS), Match::default());
        let all = &matches.all[run.matches.start..].as_chunks().0[..count.div_ceil(Line::SLOTS)];
        backlog.ask_during(
            all,
            #[inline(always)]
            |nth, some| {
                let present = ((1u32 << (count - nth * Line::SLOTS).min(Line::SLOTS)) - 1) as u16;
                let room = self.kept[kept..].first_chunk_mut().expect("there is room for all");
                kept += vectors.keep_chosen(some, present, chosen, room);
            },
        );
        kept
    }
}
