//! A *family* is the many groups of one peptide, and its *core* the ions that most of them have.
//!
//! Such groups have much the same envelope, so a query that passes one passes all. The core is a coarse
//! second copy of their columns at those ions, which bounds all their lanes from a few lines.
//!
//! ```text
//! header | an extent for each ion | a mean for each ion | peptide | levels for each row | blocks
//! ```
//! Each ion has a *row*, in order of position. A *block* has a line for each row, with four bits for each
//! lane of eight groups, from a multiple of eight on. They name one of the row's 16 *levels*, which is near the share of that lane's peak.
//! A lane has at most one peak in a row. Every column is in the core or not as a whole: the header names the
//! dense ones, and a [posting](super::posting) says it of its own.
//!
//! A peak's *error* is its share less its level. A lane's errors, each times its ion's mean share, add up to no more
//! than 0. One last row bounds their length, which is the root of their squares, unless none is positive.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, try_cast_slice};

use super::{Damaged, LANES, Sheet};
use crate::prefetch::LINE;

/// With the row of the errors.
pub(crate) const MAX_ROWS: usize = 64;
pub(crate) const BLOCK_GROUPS: usize = 8;
pub(crate) const LEVELS: usize = 16;
/// The lanes that share a half of a word. They are numbered as its nibbles are.
pub(crate) const NIBBLES: usize = 4;

/// A family's line in its sheet's table, which is in order of group.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Family {
    pub(super) first_group: u16,
    pub(super) groups: u16,
    /// Where in the sheet its core starts, which is on a line.
    pub core: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Header {
    pub dense_ions: u64,
    pub ions: u32,
    pub peptide_bytes: u32,
}

/// The lowest position of a row's peaks, and in the low bits how far above that the highest lies.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Extent(u32);

/// One row's levels in one block. For every four lanes, it has a half of a word for each group.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(crate) struct RowLine(pub [[u16; BLOCK_GROUPS]; LANES / NIBBLES]);

#[derive(Clone, Copy)]
pub(crate) struct Core<'a> {
    /// The set of those whose columns it has.
    pub dense_ions: u64,
    pub extents: &'a [Extent],
    /// In the unit of a dense row, as the levels are.
    pub means: &'a [u8],
    pub peptide: &'a [u8],
    /// For each row. The first is 0.
    pub levels: &'a [[u8; LEVELS]],
    /// All blocks, one after the other.
    pub lines: &'a [RowLine],
}

impl Family {
    #[inline(always)]
    pub fn groups(&self) -> Range<usize> {
        self.first_group.into()..usize::from(self.first_group) + usize::from(self.groups)
    }

    /// Counted from the sheet's first group.
    #[inline(always)]
    pub fn blocks(&self) -> Range<usize> {
        self.groups().start / BLOCK_GROUPS..self.groups().end.div_ceil(BLOCK_GROUPS)
    }
}

impl Header {
    /// How far from the core's start its means, its peptide, its levels and its blocks lie.
    #[inline(always)]
    pub fn parts(&self) -> [usize; 4] {
        let ions = self.ions as usize;
        let means = size_of::<Header>() + ions * size_of::<Extent>();
        let levels = (means + ions + self.peptide_bytes as usize).next_multiple_of(LEVELS);
        [means, means + ions, levels, (levels + (ions + 1) * LEVELS).next_multiple_of(LINE)]
    }
}

impl Extent {
    const WIDTH_BITS: u32 = 10;

    pub(super) fn new(lowest: u32, highest: u32) -> Extent {
        assert!(highest - lowest < 1 << Extent::WIDTH_BITS);
        Extent(lowest << Extent::WIDTH_BITS | (highest - lowest))
    }

    #[inline(always)]
    pub fn lowest(self) -> u32 {
        self.0 >> Extent::WIDTH_BITS
    }

    #[inline(always)]
    pub fn width(self) -> u32 {
        self.0 % (1 << Extent::WIDTH_BITS)
    }
}

impl<'a> Sheet<'a> {
    #[inline(always)]
    pub fn core(self, family: &Family) -> Result<Core<'a>, Damaged> {
        let bytes = self.bytes().get(family.core as usize..).ok_or(Damaged)?;
        let header = &part::<Header>(bytes, 0, 1)?[0];
        if header.ions as usize >= MAX_ROWS {
            return Err(Damaged);
        }
        let (ions, [means, peptide, levels, blocks]) = (header.ions as usize, header.parts());
        Ok(Core {
            dense_ions: header.dense_ions,
            extents: part(bytes, size_of::<Header>(), ions)?,
            means: part(bytes, means, ions)?,
            peptide: part(bytes, peptide, header.peptide_bytes as usize)?,
            levels: part(bytes, levels, ions + 1)?,
            lines: part(bytes, blocks, (ions + 1) * family.blocks().len())?,
        })
    }
}

#[inline(always)]
fn part<T: Pod>(bytes: &[u8], start: usize, count: usize) -> Result<&[T], Damaged> {
    let bytes = bytes.get(start..start + count * size_of::<T>()).ok_or(Damaged)?;
    try_cast_slice(bytes).map_err(|_| Damaged)
}
