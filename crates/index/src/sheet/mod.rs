//! Sheets: the format of large labs, in which a fragment index is the only copy of the peaks.
//!
//! A *group* is up to 16 like replicates of one peptide, each in a *lane*. A *sheet* is a few
//! thousand groups of one charge, in order of precursor. It keeps a peak in one of two ways:
//!
//! - Peaks that several lanes have at one position form a *column* of the group's [record], with a
//!   byte for each lane.
//! - A weak peak that few lanes have is a *single*, and lies in its [posting].
//!
//! A search finds them by position. A few [dense] ions are so common that each has a row with a byte
//! for every group. Every other column, and every single, has a posting in the list for its part of the
//! m/z [axis]. A list is sorted by group, and a directory cuts it to any range of groups.
//!
//! The lanes of a group share most of their peaks, so one sum over rows and postings bounds the
//! scores of the whole group. A peptide with many groups is a [family], which has a second, tighter bound.
//!
//! Nothing here trusts a sheet's bytes. Damaged peaks can give a wrong score but no panic, and
//! what a hit says about its spectrum has a checksum of its own: see [`GroupLabel`].

pub(crate) mod axis;
mod columns;
mod decode;
pub(crate) mod dense;
mod encoder;
pub(crate) mod family;
mod family_writer;
mod grouping;
mod label;
mod layout;
mod levels;
mod list_writer;
pub(crate) mod posting;
pub(crate) mod record;
mod table;
#[cfg(test)]
mod tests;
mod writer;

use spectra::Peaks;

pub(crate) use decode::{BLOCK, Block};
pub(crate) use encoder::Encoder;
pub(crate) use label::GroupLabel;
pub(crate) use layout::{CHUNK, KeyLimits, LISTS_PER_BASE, Sheet, TILE, UNIT};
pub(crate) use record::GroupHeader;
pub(crate) use table::Table;

/// The most spectra in a group.
pub(crate) const LANES: usize = 16;

/// A peak's *share* is its weight over its spectrum's length, which is the root of the squared
/// norm. Shares are whole numbers, rounded up, and this one stands for 1.
pub(crate) const WHOLE_SHARE: u32 = 4 * 255;

/// A library spectrum on its way into a sheet, or out of one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Prepared<'text, 'peaks> {
    pub charge: u8,
    pub key: u32,
    pub peaks: &'peaks Peaks,
    pub precursor_mz: f64,
    /// 0 in a deposit's own segment, which is written before the deposit has a number.
    pub deposit: u32,
    pub index: u32,
    pub peptide: &'text [u8],
    /// Empty if there is none.
    pub usi: &'text [u8],
}

/// The bytes are not what an [`Encoder`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Damaged;

/// The places of a word's set bits, rising.
#[inline(always)]
pub(crate) fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(place)
    })
}
