//! A query's wire form: packed once at the gateway, and copied undecoded until it reaches a lab.
//!
//! ```text
//! key: u32 | charge: u8 | peaks n: u8 | h: u8 | n low halves: u16 | n weights: u8 | h bytes of high parts
//! ```
//! All is little-endian. Positions are Elias-Fano coded: peak i sets bit `i + (position >> 16)` of
//! the high parts. Fifty peaks take about 166 bytes.

use crate::{MAX_PEAKS, MAX_POSITION, Peaks, Query};

const HEADER_BYTES: usize = 7;
const MAX_HIGH_PART: usize = (MAX_POSITION >> 16) as usize;
const MAX_HIGH_BYTES: usize = (MAX_PEAKS + MAX_HIGH_PART).div_ceil(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a packed query is malformed")]
pub struct MalformedQuery;

/// Invariants, whoever sent the bytes: at most 50 peaks, and every position below 2^22. That the
/// peaks are in order is the sender's word; memory safety must not rest on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedQuery<'a>(&'a [u8]);

impl Query {
    /// Appends the wire form.
    pub fn pack(&self, out: &mut Vec<u8>) {
        let positions = self.peaks.positions();
        let bits = positions.iter().zip(0..).map(|(position, i)| 1u128 << (i + (position >> 16)));
        let high_parts = bits.fold(0, |all, bit| all | bit);
        let high_bytes = (u128::BITS - high_parts.leading_zeros()).div_ceil(8) as usize;
        out.extend(self.key.to_le_bytes());
        out.extend([self.charge, positions.len() as u8, high_bytes as u8]);
        out.extend(positions.iter().flat_map(|&position| (position as u16).to_le_bytes()));
        out.extend(self.peaks.weights());
        out.extend(&high_parts.to_le_bytes()[..high_bytes]);
    }
}

impl<'a> PackedQuery<'a> {
    /// Splits the first query off `bytes`.
    #[inline]
    pub fn split(bytes: &'a [u8]) -> Result<(PackedQuery<'a>, &'a [u8]), MalformedQuery> {
        let &[.., peaks, high_bytes] = bytes.first_chunk::<HEADER_BYTES>().ok_or(MalformedQuery)?;
        let (peaks, high_bytes) = (usize::from(peaks), usize::from(high_bytes));
        if peaks > MAX_PEAKS || high_bytes > MAX_HIGH_BYTES {
            return Err(MalformedQuery);
        }
        let length = HEADER_BYTES + 3 * peaks + high_bytes;
        let (query, rest) = bytes.split_at_checked(length).ok_or(MalformedQuery)?;
        let query = PackedQuery(query);
        let high_parts = query.high_parts();
        if high_parts.count_ones() as usize != peaks || high_parts >> (peaks + MAX_HIGH_PART) != 0 {
            return Err(MalformedQuery);
        }
        Ok((query, rest))
    }

    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn key(self) -> u32 {
        u32::from_le_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }

    /// 0 when unknown.
    #[inline]
    pub fn charge(self) -> u8 {
        self.0[4]
    }

    #[inline]
    pub fn peak_count(self) -> usize {
        usize::from(self.0[5])
    }

    /// The low 16 bits of each position, two bytes apiece.
    #[inline]
    pub fn low_halves(self) -> &'a [u8] {
        &self.0[HEADER_BYTES..][..2 * self.peak_count()]
    }

    #[inline]
    pub fn weights(self) -> &'a [u8] {
        &self.0[HEADER_BYTES + 2 * self.peak_count()..][..self.peak_count()]
    }

    /// Peak i sets bit `i + (position >> 16)`.
    #[inline]
    pub fn high_parts(self) -> u128 {
        let length = u32::from(self.0[6]);
        match self.0.last_chunk::<16>() {
            // One wide load, where a copy of variable length would be a call.
            Some(&tail) => u128::from_le_bytes(tail).checked_shr(128 - 8 * length).unwrap_or(0),
            None => {
                let bytes = self.0.iter().rev().take(length as usize);
                bytes.fold(0, |parts, &byte| parts << 8 | u128::from(byte))
            }
        }
    }

    #[inline]
    pub fn peaks(self) -> Peaks {
        let (mut positions, mut count) = ([0; MAX_PEAKS], 0);
        let high_parts = self.high_parts();
        // A word at a time, which halves the work of finding each bit.
        for (mut bits, first_bit) in [(high_parts as u64, 0), ((high_parts >> 64) as u64, 64)] {
            while bits != 0 {
                positions[count] = (first_bit + bits.trailing_zeros() - count as u32) << 16;
                (bits, count) = (bits & (bits - 1), count + 1);
            }
        }
        for (position, &low) in positions.iter_mut().zip(self.low_halves().as_chunks().0) {
            *position |= u32::from(u16::from_le_bytes(low));
        }
        Peaks::from_parts(positions, self.weights())
    }

    pub fn unpack(self) -> Query {
        Query { key: self.key(), charge: self.charge(), peaks: self.peaks() }
    }
}
