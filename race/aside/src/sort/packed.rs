//! A spectrum in about 175 bytes, while it waits to be indexed. That is little more than it will
//! take in the index, so a whole lab can wait in memory. These bytes never leave the process.
//!
//! ```text
//! head | precursor m/z, unless its key says it | weights | low halves | high halves | texts
//! ```
//! The high halves of the positions rise slowly, so they are coded in unary, as Elias and Fano do.

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};
use spectra::MAX_PEAKS;

use crate::stored::{Place, Stored, place_of};

/// More than any record takes.
pub(super) const MAX_BYTES: usize = 4096;
const KEYS_PER_MZ: f64 = 100_000.0;
const HAS_PRECURSOR: u8 = 1 << 7;
const PEPTIDE_BITS: u32 = 12;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct PackedHeader {
    key: u32,
    charge: u8,
    /// With [`HAS_PRECURSOR`].
    peaks: u8,
    /// Of the whole record.
    bytes: u16,
    deposit: u32,
    index: u32,
    /// The bytes of the peptide, and above them the bytes of the high halves.
    lengths: u16,
}

#[inline]
fn head_of(bytes: &[u8]) -> PackedHeader {
    pod_read_unaligned(&bytes[..size_of::<PackedHeader>()])
}

/// The place and the length of the record with which `bytes` start.
#[inline]
pub(super) fn peek(bytes: &[u8]) -> (Place, usize) {
    let head = head_of(bytes);
    (place_of(head.charge, head.key), head.bytes.into())
}

pub(super) fn deposit(bytes: &[u8]) -> u32 {
    head_of(bytes).deposit
}

pub(super) fn pack(spectrum: &Stored<'_>, out: &mut Vec<u8>) {
    let Stored { charge, key, precursor_mz, deposit, index, peptide, usi, ref peaks } = *spectrum;
    let (mut lows, mut highs) = ([0u16; MAX_PEAKS], 0u128);
    for ((slot, low), &position) in (0..).zip(&mut lows).zip(peaks.positions()) {
        *low = position as u16;
        highs |= 1 << (slot + (position >> u16::BITS));
    }
    let high_bytes = (u128::BITS - highs.leading_zeros()).div_ceil(8) as usize;
    let has_precursor = precursor_mz != f64::from(key) / KEYS_PER_MZ;
    let parts = [
        if has_precursor { bytes_of(&precursor_mz) } else { &[] },
        peaks.weights(),
        bytemuck::cast_slice(&lows[..peaks.len()]),
        &highs.to_le_bytes()[..high_bytes],
        peptide,
        usi,
    ];
    let head = PackedHeader {
        key,
        charge,
        peaks: peaks.len() as u8 | if has_precursor { HAS_PRECURSOR } else { 0 },
        bytes: (size_of::<PackedHeader>() + parts.iter().map(|part| part.len()).sum::<usize>())
            as u16,
        deposit,
        index,
        lengths: (high_bytes << PEPTIDE_BITS | peptide.len()) as u16,
    };
    out.extend_from_slice(bytes_of(&head));
    parts.iter().for_each(|part| out.extend_from_slice(part));
}

/// Reads the record with which `bytes` start.
pub(super) fn unpack(bytes: &[u8]) -> Stored<'_> {
    let PackedHeader { key, charge, peaks, bytes: length, deposit, index, lengths } =
        head_of(bytes);
    let mut rest = &bytes[size_of::<PackedHeader>()..length.into()];
    let mut take = |bytes: usize| rest.split_off(..bytes).expect("packed by this process");
    let precursor_mz = match peaks & HAS_PRECURSOR {
        0 => f64::from(key) / KEYS_PER_MZ,
        _ => pod_read_unaligned(take(size_of::<f64>())),
    };
    let count = usize::from(peaks & !HAS_PRECURSOR);
    let (weights, lows) = (take(count), take(2 * count).as_chunks::<2>().0);
    let highs = take(usize::from(lengths >> PEPTIDE_BITS));
    let mut highs = highs.iter().rev().fold(0, |all, &byte| all << 8 | u128::from(byte));
    let peaks = (0..).zip(lows).zip(weights).map(|((slot, &low), &weight)| {
        let high = highs.trailing_zeros() - slot;
        highs &= highs - 1;
        (high << u16::BITS | u32::from(u16::from_le_bytes(low)), weight)
    });
    let peaks = peaks.collect();
    let peptide = take(usize::from(lengths % (1 << PEPTIDE_BITS)));
    Stored { charge, key, precursor_mz, deposit, index, peptide, usi: rest, peaks }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use spectra::{Entry, MAX_POSITION, precursor_key};

    use super::*;

    proptest! {
        #[test]
        fn every_field_comes_back(
            mut peaks in vec((prop_oneof![Just(MAX_POSITION), 0..MAX_POSITION], any::<u8>()), 0..51),
            precursor_mz in prop_oneof![Just(582.3189), 0.1..40_000.0],
            peptide in vec(any::<u8>(), 0..=Entry::MAX_PEPTIDE_BYTES),
            usi in vec(any::<u8>(), 0..=Entry::MAX_USI_BYTES),
            (charge, deposit, index) in any::<(u8, u32, u32)>(),
        ) {
            peaks.sort_unstable();
            let (key, peaks) = (precursor_key(precursor_mz), peaks.into_iter().collect());
            let (peptide, usi) = (&peptide[..], &usi[..]);
            let spectrum = Stored { charge, key, precursor_mz, deposit, index, peptide, usi, peaks };
            let mut bytes = Vec::new();
            pack(&spectrum, &mut bytes);
            prop_assert_eq!(peek(&bytes), (spectrum.place(), bytes.len()));
            prop_assert_eq!(unpack(&bytes), spectrum);
        }
    }
}
