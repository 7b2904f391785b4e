//! Finding a [family](super::family)'s core among the columns that its groups already have.

use std::cmp::Reverse;

use bytemuck::{Zeroable, bytes_of, cast_slice};

use super::axis::BELOW;
use super::columns::{GroupPeaks, NewColumn};
use super::dense::DENSE_IONS;
use super::family::{BLOCK_GROUPS, Extent, Family, Header, MAX_ROWS, NIBBLES, RowLine};
use super::label::Member;
use super::layout::ALIGNMENT;
use super::levels::{Levels, balance, byte_of};
use super::list_writer::{ListWriter, PostingPlace};
use super::posting::Length;
use super::{LANES, WHOLE_SHARE, ones};

/// A peptide with fewer replicates has no core. Those from 192 on would add 3 bytes a spectrum, and save no time.
pub(super) const FEWEST_REPLICATES: usize = 384;
/// Of the lanes, so many in a hundred must have a row's ion.
const RAREST: usize = 25;
const MOST_IONS: usize = 48;
const _: () = assert!(MOST_IONS < MAX_ROWS);
/// A row takes the columns within so many positions of its middle, and within 5 ppm more.
const NEAR: u32 = 4;
const POSITIONS_PER_STEP: u32 = 200_000;

/// The groups of the last peptide so far. Its lists keep their memory.
#[derive(Default)]
pub(super) struct FamilyWriter {
    peptide: Vec<u8>,
    first_group: usize,
    groups: usize,
    replicates: usize,
    dense: Vec<(usize, FamilyColumn)>,
    posted: Vec<(PostingPlace, FamilyColumn)>,
}

#[derive(Clone, Copy)]
struct FamilyColumn {
    /// Counted from the family's first.
    group: usize,
    position: u32,
    /// The lowest and the highest position of its peaks.
    ends: [u32; 2],
    lanes: u16,
    shares: [u16; LANES],
}

#[derive(Default)]
struct Row {
    dense_ion: Option<usize>,
    postings: Vec<PostingPlace>,
    /// No two have a lane in common.
    columns: Vec<FamilyColumn>,
}

impl FamilyColumn {
    fn new(group: usize, column: &NewColumn, lengths: &[Length]) -> FamilyColumn {
        let NewColumn { position, lanes, weights, offsets, .. } = *column;
        let (mut ends, mut shares) = ([u32::MAX, 0], [0; LANES]);
        for lane in ones(lanes.into()) {
            let own = position + u32::from(offsets[lane]) - BELOW;
            ends = [ends[0].min(own), ends[1].max(own)];
            shares[lane] = lengths[lane].share(weights[lane]).min(WHOLE_SHARE) as u16;
        }
        FamilyColumn { group, position, ends, lanes, shares }
    }

    fn total(&self) -> u32 {
        self.shares.iter().copied().map(u32::from).sum()
    }
}

impl Row {
    fn total(&self) -> usize {
        self.columns.iter().map(|column| column.total() as usize).sum()
    }

    fn extent(&self) -> Extent {
        let ends = || self.columns.iter().flat_map(|column| column.ends);
        Extent::new(ends().fold(u32::MAX, u32::min), ends().fold(0, u32::max))
    }
}

impl FamilyWriter {
    /// Adds the sheet's next group. `postings` are those of its posted columns.
    pub fn add(
        &mut self,
        (group, peptide, members): (usize, &[u8], &[Member<'_>]),
        peaks: &GroupPeaks,
        postings: &[PostingPlace],
    ) {
        if self.groups == 0 {
            self.first_group = group;
            peptide.clone_into(&mut self.peptide);
        }
        let lengths = Vec::from_iter(members.iter().map(|one| Length::of(one.squared_norm)));
        let new = |column| FamilyColumn::new(group - self.first_group, column, &lengths);
        self.dense.extend(peaks.dense.iter().map(|(ion, column)| (*ion, new(column))));
        self.posted.extend(postings.iter().copied().zip(peaks.columns.iter().map(new)));
        (self.groups, self.replicates) = (self.groups + 1, self.replicates + members.len());
    }

    /// Appends the core to the `records` and marks its postings, if the groups are enough for one.
    pub fn finish(&mut self, lists: &mut ListWriter, records: &mut Vec<u8>) -> Option<Family> {
        let family = (self.replicates >= FEWEST_REPLICATES).then(|| {
            let rows = self.choose_rows();
            rows.iter().flat_map(|row| &row.postings).for_each(|&place| lists.mark_core(place));
            records.resize(records.len().next_multiple_of(ALIGNMENT), 0);
            let (first_group, groups) = (self.first_group as u16, self.groups as u16);
            let family = Family { first_group, groups, core: records.len() as u32 };
            self.write(&rows, records);
            family
        });
        (self.groups, self.replicates) = (0, 0);
        self.dense.clear();
        self.posted.clear();
        family
    }

    /// The common ions with the highest sums of shares, in order of position.
    fn choose_rows(&mut self) -> Vec<Row> {
        let dense_row = |ion| Row { dense_ion: Some(ion), ..Row::default() };
        let mut rows = Vec::from_iter((0..DENSE_IONS).map(dense_row));
        self.dense.iter().for_each(|&(ion, column)| rows[ion].columns.push(column));
        self.find_posted_rows(&mut rows);
        rows.retain(|row| self.is_common(row.columns.iter()));
        rows.sort_by_cached_key(|row| Reverse(row.total()));
        rows.truncate(MOST_IONS);
        rows.sort_by_key(|row| row.columns[0].position);
        rows
    }

    fn is_common<'a>(&self, columns: impl Iterator<Item = &'a FamilyColumn>) -> bool {
        let peaks: u32 = columns.map(|column| column.lanes.count_ones()).sum();
        100 * peaks as usize >= RAREST * self.replicates
    }

    /// Each row takes the columns around the position where the most are left.
    fn find_posted_rows(&mut self, rows: &mut Vec<Row>) {
        self.posted.sort_unstable_by_key(|(_, it)| (it.position, it.group));
        let posted = &self.posted;
        let mut middles = Vec::new();
        for alike in posted.chunk_by(|one, other| one.1.position == other.1.position) {
            let middle = alike[0].1.position;
            let near = NEAR + middle / POSITIONS_PER_STEP;
            let start = posted.partition_point(|it| it.1.position + near < middle);
            let places = start..posted.partition_point(|it| it.1.position <= middle + near);
            if self.is_common(posted[places.clone()].iter().map(|it| &it.1)) {
                middles.push((
                    Reverse(alike.iter().map(|it| it.1.total()).sum::<u32>()),
                    middle,
                    places,
                ));
            }
        }
        middles.sort_unstable_by_key(|&(total, middle, _)| (total, middle));
        let (mut is_taken, mut lanes) = (vec![false; posted.len()], vec![0; self.groups]);
        for (_, middle, places) in middles {
            let mut left = Vec::from_iter(places.filter(|&place| !is_taken[place]));
            left.sort_by_key(|&place| posted[place].1.position.abs_diff(middle));
            let mut row = Row::default();
            lanes.fill(0);
            for place in left {
                let (posting, column) = posted[place];
                if lanes[column.group] & column.lanes == 0 {
                    (is_taken[place], lanes[column.group]) =
                        (true, lanes[column.group] | column.lanes);
                    row.postings.push(posting);
                    row.columns.push(column);
                }
            }
            rows.push(row);
        }
    }

    fn write(&self, rows: &[Row], out: &mut Vec<u8>) {
        let dense_ions =
            rows.iter().filter_map(|row| row.dense_ion).fold(0, |set, ion| set | 1 << ion);
        let header = Header {
            dense_ions,
            ions: rows.len() as u32,
            peptide_bytes: self.peptide.len() as u32,
        };
        let mut means = [0; MAX_ROWS];
        for (mean, row) in means.iter_mut().zip(rows) {
            *mean = byte_of((row.total() / self.replicates) as u16);
        }
        let (levels, lines) = self.round(rows, &means);
        let (start, [.., first_level, first_block]) = (out.len(), header.parts());
        out.extend_from_slice(bytes_of(&header));
        rows.iter().for_each(|row| out.extend_from_slice(bytes_of(&row.extent())));
        out.extend_from_slice(&means[..rows.len()]);
        out.extend_from_slice(&self.peptide);
        out.resize(start + first_level, 0);
        out.extend(levels.iter().flat_map(|row| row.levels));
        out.resize(start + first_block, 0);
        out.extend_from_slice(cast_slice(&lines));
    }

    /// The levels and the blocks, with the row of the errors.
    fn round(&self, rows: &[Row], means: &[u8; MAX_ROWS]) -> (Vec<Levels>, Vec<RowLine>) {
        let shares =
            |row: &Row| Levels::of(row.columns.iter().flat_map(|it| it.shares).map(byte_of));
        let (mut levels, mut columns) =
            (Vec::from_iter(rows.iter().map(shares)), vec![Vec::new(); self.groups]);
        for (nth, row) in rows.iter().enumerate() {
            row.columns.iter().for_each(|column| columns[column.group].push((nth, &column.shares)));
        }
        let before = self.first_group % BLOCK_GROUPS;
        let blocks = (before + self.groups).div_ceil(BLOCK_GROUPS);
        let mut lines = vec![RowLine::zeroed(); (rows.len() + 1) * blocks];
        let mut set = |row: usize, place: usize, level: u8| {
            let (group, lane) = (before + place / LANES, place % LANES);
            let line = &mut lines[group / BLOCK_GROUPS * (rows.len() + 1) + row];
            line.0[lane / NIBBLES][group % BLOCK_GROUPS] |=
                u16::from(level) << (4 * (lane % NIBBLES));
        };
        let (mut peaks, mut errors) = (Vec::new(), Vec::new());
        for place in 0..self.groups * LANES {
            let shares =
                columns[place / LANES].iter().map(|&(row, shares)| (row, shares[place % LANES]));
            peaks.clear();
            peaks.extend(
                shares.filter(|it| it.1 > 0).map(|(row, share)| levels[row].nearest(row, share)),
            );
            errors.push(balance(&mut peaks, means));
            peaks.iter().for_each(|peak| set(peak.row, place, peak.level));
        }
        let of_errors = Levels::of(errors.iter().copied());
        errors
            .iter()
            .enumerate()
            .for_each(|(place, &it)| set(rows.len(), place, of_errors.above(it)));
        levels.push(of_errors);
        (levels, lines)
    }
}
