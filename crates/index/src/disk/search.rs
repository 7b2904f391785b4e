//! Every unidentified spectrum that reaches a score, from as few pages as that floor allows.
//!
//! The query's peaks are looked up in rounds, those with the most weight for their pages first. By Cauchy and Schwarz, the peaks
//! that are left can add at most the product of their norm and the spectrum's. So after the first
//! round only a few rows can still match, and a group that has none is read no further.
//!
//! Among many copies of one spectrum every row keeps all its pairs. Those are bounded by
//! [`Tuning::disk_search_pairs`](crate::Tuning): rows that find no room are *put off*, and begin again
//! when the others have been scored.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use spectra::score::{self, Match};
use spectra::{FragmentTolerance, Query, SearchOptions};

use super::DiskIndex;
use super::file::{Group, MOST_ROWS, PAGE_ROWS, PAGE_WORDS, Page, PageFile};
use super::group::{Peak, Row, postings};
use crate::stored::{Place, place_of};
use crate::window::Windows;
use crate::{DepositKey, Error, Result};

/// After each round, the peaks that are left have at most this share of the squared norm that a
/// match must pair. See `journal/unidentified-spectra.md`.
const LEFT_AFTER_ROUND: [f64; 3] = [0.35, 0.15, 0.0];
/// The reads of so many groups are under way together.
const GROUPS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskSearchError {
    #[error("the search was told to stop")]
    Stopped,
    #[error("some unidentified spectra must be indexed again from the deposit log")]
    Lacking,
}

impl From<Error> for DiskSearchError {
    fn from(_: Error) -> DiskSearchError {
        DiskSearchError::Lacking
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskMatch {
    pub deposit: u32,
    pub index: u32,
    pub found: Match,
}

/// What the search of one query took.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskEffort {
    pub pages_read: usize,
    /// The most pairs of peaks that it had room for at once.
    pub most_pairs: usize,
}

/// The files that hold some deposits. It keeps them readable even after a merge has replaced them.
/// The largest comes first.
pub struct DiskScope {
    files: Vec<ScopedFile>,
    room: usize,
}

struct ScopedFile {
    file: Arc<PageFile>,
    /// For each of its deposits, the number if that is to be searched.
    numbers: Vec<Option<u32>>,
}

impl DiskIndex {
    /// Fails unless it has all these deposits, which come with their numbers. It does not block.
    pub fn scope(
        &self,
        deposits: impl Iterator<Item = (DepositKey, u32)>,
    ) -> std::result::Result<DiskScope, DiskSearchError> {
        let (mut wanted, mut files) = (HashMap::<_, _>::from_iter(deposits), Vec::new());
        for file in self.sound_files() {
            let numbers = Vec::from_iter(file.keys().map(|key| wanted.remove(&key)));
            if numbers.iter().any(Option::is_some) {
                files.push(ScopedFile { file, numbers });
            }
        }
        files.sort_by_key(|it| Reverse(it.file.groups.len()));
        let scope = DiskScope { files, room: self.folder.tuning.disk_search_pairs };
        wanted.is_empty().then_some(scope).ok_or(DiskSearchError::Lacking)
    }
}

/// A peak of the query, and the positions that it may pair with.
struct Sought {
    weight: u32,
    positions: RangeInclusive<u64>,
}

/// A peak of a row that may pair with one of the query.
#[derive(Clone, Copy)]
struct Pair {
    row: u16,
    query_weight: u8,
    /// Its place among the group's postings, which tells two equal peaks apart.
    posting: u32,
    peak: Peak,
}

/// The search of one group.
struct Probe<'a> {
    within: &'a ScopedFile,
    group: Group,
    /// A bit for each row that may still match.
    open: Vec<u64>,
    pairs: Vec<Pair>,
    /// After the first round: those rows, rising.
    rows: Vec<(u16, Row)>,
}

impl DiskScope {
    /// Emits each spectrum that scores at least the options' floor, once and in no order. It blocks.
    pub fn all_matches(
        &self,
        options: &SearchOptions,
        query: &Query,
        keep_going: &mut dyn FnMut() -> bool,
        mut emit: impl FnMut(DiskMatch),
    ) -> std::result::Result<DiskEffort, DiskSearchError> {
        if self.files.is_empty() || query.peaks.is_empty() {
            return Ok(DiskEffort::default());
        }
        let windows = self.windows(options, query);
        let mut groups =
            self.files.iter().flat_map(|file| Probe::all_in(file, &windows)).peekable();
        let Some(first) = groups.peek() else { return Ok(DiskEffort::default()) };
        let mut search = Search::new(options, query, &windows, first, self.room);
        loop {
            let mut probes = std::mem::take(&mut search.put_off);
            if probes.is_empty() {
                probes.extend(groups.by_ref().take(GROUPS_AT_ONCE));
            }
            if probes.is_empty() {
                return Ok(search.effort);
            }
            search.narrow(&mut probes, keep_going)?;
            probes.iter().for_each(|probe| search.score(probe, &mut emit));
        }
    }

    /// The places of the query's candidates. A spectrum of unknown charge takes the query's.
    fn windows(&self, options: &SearchOptions, query: &Query) -> Vec<RangeInclusive<Place>> {
        let occurs =
            |charge: &u8| self.files.iter().any(|it| it.file.charges[*charge as usize] != 0);
        let (charges, windows) =
            (Vec::from_iter((1..=255).filter(occurs)), &mut Windows::default());
        let places = |charge, keys: RangeInclusive<u32>| {
            place_of(charge, *keys.start())..=place_of(charge, *keys.end())
        };
        let mut without_charge = options.clone();
        without_charge.isotope_errors.retain(|error| *error == 0 || query.charge != 0);
        let unknown = windows.of(&without_charge, query.key, query.charge.max(1), &[]);
        let mut all = Vec::from_iter(unknown.map(|(_, keys)| places(0, keys)));
        let known = windows.of(options, query.key, query.charge, &charges);
        all.extend(known.map(|(charge, keys)| places(charge, keys)));
        all
    }
}

impl<'a> Probe<'a> {
    /// One for each group that has a page of rows in the `windows`.
    fn all_in(
        within: &'a ScopedFile,
        windows: &'a [RangeInclusive<Place>],
    ) -> impl Iterator<Item = Probe<'a>> {
        let file = &*within.file;
        let has_charge = |window: &&RangeInclusive<Place>| {
            file.charges[usize::from((window.start() >> 32) as u8)] != 0
        };
        let groups_of = |window: &RangeInclusive<Place>| {
            let first = file.groups.partition_point(|it| it.last_place < *window.start());
            let starts_in_time = |it: &Group| file.starts[it.first_page as usize] <= *window.end();
            first..file.groups.partition_point(starts_in_time)
        };
        let mut groups = Vec::from_iter(windows.iter().filter(has_charge).flat_map(groups_of));
        groups.sort_unstable();
        groups.dedup();
        groups.into_iter().map(move |nth| {
            let group = file.groups[nth];
            let (all, mut open) = (group.row_pages(), vec![0; MOST_ROWS / 64]);
            for window in windows.iter().filter(|it| *it.start() <= group.last_place) {
                let pages = file.pages_with(all.clone(), window);
                let [first, end] = [pages.start, pages.end].map(|it| (it - all.start) * PAGE_ROWS);
                // Whole words will do, since each row's own place is looked at later.
                open[first / 64..end.min(MOST_ROWS).div_ceil(64)].fill(u64::MAX);
            }
            Probe { within, group, open, pairs: Vec::new(), rows: Vec::new() }
        })
    }

    /// The same open rows, before the first round.
    fn afresh(&self) -> Probe<'a> {
        Probe { open: self.open.clone(), pairs: Vec::new(), rows: Vec::new(), ..*self }
    }

    /// Gives up the later half of its paired rows, and all behind them, unless only one has pairs.
    fn split_off(&mut self) -> Option<Probe<'a>> {
        let rows = || self.pairs.iter().map(|pair| pair.row);
        let (first, last) = (rows().min()?, rows().max()?);
        let last_kept = (first < last).then_some(first.midpoint(last))?;
        let (mut later, word) = (self.afresh(), usize::from(last_kept) / 64);
        self.open[word] &= u64::MAX >> (63 - last_kept % 64);
        self.open[word + 1..].fill(0);
        later.open.iter_mut().zip(&self.open).for_each(|(later, kept)| *later &= !kept);
        self.pairs.retain(|pair| pair.row <= last_kept);
        Some(later)
    }

    fn pages_of(&self, peak: &Sought) -> Range<usize> {
        self.within.file.pages_with(self.group.posting_pages(), &peak.positions)
    }

    fn page_of_row(&self, row: u16) -> usize {
        self.group.row_pages().start + usize::from(row) / PAGE_ROWS
    }

    /// Each of the `rows` with its pairs, which must be sorted.
    fn paired_rows(&self) -> impl Iterator<Item = (u16, Row, &[Pair])> {
        self.pairs.chunk_by(|a, b| a.row == b.row).filter_map(|pairs| {
            let nth = self.rows.binary_search_by_key(&pairs[0].row, |it| it.0).ok()?;
            Some((pairs[0].row, self.rows[nth].1, pairs))
        })
    }
}

#[inline]
fn is_set(bits: &[u64], row: u16) -> bool {
    bits[usize::from(row) / 64] >> (row % 64) & 1 == 1
}

struct Search<'a> {
    query: &'a Query,
    tolerance: FragmentTolerance,
    floor: u32,
    windows: &'a [RangeInclusive<Place>],
    /// The query's peaks by rounds, each with the squared norm of those that are left after it.
    rounds: Vec<(Vec<Sought>, u32)>,
    /// A match pairs peaks of the query that have at least this squared norm.
    least_paired: f64,
    pages: Vec<Page>,
    effort: DiskEffort,
    /// One group may have so many pairs, and those before it in a round as many together.
    room: usize,
    put_off: Vec<Probe<'a>>,
    /// For each row of a group, in the first round. It is all zero in between.
    paired: Vec<u32>,
}

impl<'a> Search<'a> {
    /// The `typical` group shows which peaks are common among the candidates.
    fn new(
        options: &SearchOptions,
        query: &'a Query,
        windows: &'a [RangeInclusive<Place>],
        typical: &Probe<'_>,
        room: usize,
    ) -> Search<'a> {
        let (tolerance, floor) = (options.fragment, options.floor.max(1));
        let mut left = query.peaks.squared_norm();
        // One millionth less allows for the rounding of a score.
        let least_paired = (f64::from(floor - 1) / 1e6).powi(2) * f64::from(left);
        let mut peaks = Vec::from_iter(query.peaks.iter().map(|(position, weight)| {
            let (at, reach) = (u64::from(position), u64::from(tolerance.reach(position)));
            Sought { weight: weight.into(), positions: at.saturating_sub(reach)..=at + reach }
        }));
        let pages = |peak: &Sought| typical.pages_of(peak).len().max(1) as u32;
        peaks.sort_by_cached_key(|peak| Reverse(peak.weight.pow(2) / pages(peak)));
        let (mut peaks, mut rounds) = (peaks.into_iter(), Vec::new());
        for share in LEFT_AFTER_ROUND {
            let mut sought = Vec::new();
            while f64::from(left) > share * least_paired
                && let Some(peak) = peaks.next()
            {
                left -= peak.weight.pow(2);
                sought.push(peak);
            }
            rounds.extend((!sought.is_empty()).then_some((sought, left)));
        }
        let (pages, effort, put_off) = Default::default();
        let paired = vec![0; MOST_ROWS];
        Search {
            query,
            tolerance,
            floor,
            windows,
            rounds,
            least_paired,
            pages,
            effort,
            room,
            put_off,
            paired,
        }
    }

    /// Leaves the rows that may match, with all their pairs.
    fn narrow(
        &mut self,
        probes: &mut Vec<Probe<'a>>,
        keep_going: &mut dyn FnMut() -> bool,
    ) -> std::result::Result<(), DiskSearchError> {
        for round in 0..self.rounds.len() {
            let left = self.rounds[round].1;
            for probe in probes.iter() {
                let expect = |peak| probe.within.file.expect(&probe.pages_of(peak));
                self.rounds[round].0.iter().for_each(expect);
            }
            let (mut done, mut held) = (0, 0);
            while let Some(probe) = probes.get_mut(done).filter(|_| held < self.room) {
                if !keep_going() {
                    return Err(DiskSearchError::Stopped);
                }
                self.read_pairs(probe, round)?;
                if round == 0 {
                    self.keep_well_paired(probe, left);
                }
                probe.pairs.sort_unstable_by_key(|pair| (pair.row, pair.posting));
                probe.pairs.shrink_to_fit();
                (done, held) = (done + 1, held + probe.pairs.len());
            }
            let all = probes.iter().map(|probe| probe.pairs.capacity()).sum();
            self.effort.most_pairs = self.effort.most_pairs.max(all);
            self.put_off.extend(probes.drain(done..).map(|probe| probe.afresh()));
            if round == 0 {
                self.read_rows(probes)?;
            }
            probes.iter_mut().for_each(|probe| self.keep_promising(probe, left));
            probes.retain(|probe| !probe.rows.is_empty());
        }
        Ok(())
    }

    fn read_pairs(&mut self, probe: &mut Probe<'a>, round: usize) -> Result<()> {
        let (file, first_page) = (&*probe.within.file, probe.group.first_page as usize);
        for sought in &self.rounds[round].0 {
            let (numbers, query_weight) = (probe.pages_of(sought), sought.weight as u8);
            let (low, high) = (*sought.positions.start(), *sought.positions.end());
            self.effort.pages_read += numbers.len();
            for (page, number) in file.read(numbers.clone(), &mut self.pages)?.iter().zip(numbers) {
                let first = (number - first_page) * PAGE_WORDS;
                for (peak, row, place) in postings(page, file.starts[number], low) {
                    let posting = (first + place) as u32;
                    let position = u64::from(peak.position());
                    if position > high {
                        break;
                    } else if position >= low && is_set(&probe.open, row) {
                        probe.pairs.push(Pair { row, query_weight, posting, peak });
                    }
                }
                while probe.pairs.len() > self.room
                    && let Some(later) = probe.split_off()
                {
                    self.put_off.push(later);
                }
            }
        }
        Ok(())
    }

    /// A score is at most the share of the query's norm that is paired, whatever the row is. So
    /// most rows need not be read.
    fn keep_well_paired(&mut self, probe: &mut Probe<'_>, left: u32) {
        let rows = Vec::from_iter(probe.pairs.iter().map(|pair| usize::from(pair.row)));
        for (pair, &row) in probe.pairs.iter().zip(&rows) {
            self.paired[row] = self.paired[row].saturating_add(u32::from(pair.query_weight).pow(2));
        }
        let least = self.least_paired - f64::from(left);
        probe.pairs.retain(|pair| {
            f64::from(self.paired[usize::from(pair.row)]) >= least
                && u32::from(pair.row) < probe.group.rows
        });
        rows.into_iter().for_each(|row| self.paired[row] = 0);
    }

    /// Those that have a pair, and are candidates within the scope.
    fn read_rows(&mut self, probes: &mut [Probe<'_>]) -> Result<()> {
        let by_page = |a: &Pair, b: &Pair| a.row as usize / PAGE_ROWS == b.row as usize / PAGE_ROWS;
        for probe in probes.iter() {
            for page in probe.pairs.chunk_by(by_page).map(|it| probe.page_of_row(it[0].row)) {
                probe.within.file.expect(&(page..page + 1));
            }
        }
        for probe in probes {
            let ScopedFile { file, numbers } = probe.within;
            for pairs in probe.pairs.chunk_by(by_page) {
                let page = probe.page_of_row(pairs[0].row);
                let rows = Row::all_of(&file.read(page..page + 1, &mut self.pages)?[0]);
                self.effort.pages_read += 1;
                for nth in pairs.chunk_by(|a, b| a.row == b.row).map(|pairs| pairs[0].row) {
                    let row = rows[usize::from(nth) % PAGE_ROWS];
                    if numbers.get(row.member as usize).is_some_and(Option::is_some)
                        && self.windows.iter().any(|window| window.contains(&row.place()))
                    {
                        probe.rows.push((nth, row));
                    }
                }
            }
        }
        Ok(())
    }

    /// Keeps the rows that would reach the floor if all their pairs counted, and the query's peaks
    /// that are `left` fitted perfectly.
    fn keep_promising(&self, probe: &mut Probe<'_>, left: u32) {
        let query_norm = self.query.peaks.squared_norm();
        let promising = probe.paired_rows().filter(|(_, row, pairs)| {
            let product = |it: &Pair| f64::from(it.query_weight) * f64::from(it.peak.weight());
            let rest = (f64::from(left) * f64::from(row.squared_norm())).sqrt().ceil();
            let most = pairs.iter().map(product).sum::<f64>() + rest;
            score::millionths(most as u32, query_norm, row.squared_norm()) >= self.floor
        });
        probe.rows = promising.map(|(nth, row, _)| (nth, row)).collect();
        probe.open.fill(0);
        for &(row, _) in &probe.rows {
            probe.open[usize::from(row) / 64] |= 1 << (row % 64);
        }
        probe.pairs.retain(|pair| is_set(&probe.open, pair.row));
    }

    /// The peaks that pair with nothing count only in the norm, which the row has.
    fn score(&self, probe: &Probe<'_>, emit: &mut impl FnMut(DiskMatch)) {
        let query = &self.query.peaks;
        for (_, row, pairs) in probe.paired_rows() {
            let peaks = pairs.chunk_by(|a, b| a.posting == b.posting).map(|same| same[0].peak);
            let peaks = peaks.map(|peak| (peak.position(), peak.weight())).collect();
            let found = score::cosine_with_norm(query, &peaks, row.squared_norm(), self.tolerance);
            if let Some(deposit) = probe.within.numbers[row.member as usize]
                && found.millionths >= self.floor
            {
                emit(DiskMatch { deposit, index: row.index, found });
            }
        }
    }
}
