//! The compact format, in which a fragment index is the only copy of the peaks.
//!
//! A *group* is up to 16 like replicates of one peptide, each in a *lane*. A *block* is up to 256
//! groups of one charge, in order of precursor. The lanes of a group share most of their peaks, so
//! a block has one [posting] for each place where a group has peaks: about 15 for a
//! spectrum of 46 peaks. One sum over postings bounds the scores of a whole group.
//!
//! Nothing here trusts a block's bytes. Damaged postings can give a wrong score but no panic, and
//! what a hit says about its spectrum has a checksum of its own: see [`Label`].

mod block;
mod block_writer;
pub(crate) mod cells;
mod decode;
mod encoder;
mod grouping;
mod label;
pub(crate) mod posting;
mod table;
#[cfg(test)]
mod tests;

use spectra::Peaks;

pub(crate) use block::{Block, BlockEntry, GroupSet, Head};
pub(crate) use encoder::Encoder;
pub(crate) use label::Label;
pub(crate) use table::Table;

/// The most spectra in a group.
pub(crate) const LANES: usize = 16;
/// The most groups in a block.
pub(crate) const GROUPS: usize = 256;

/// A library spectrum on its way into a block, or out of one.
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
