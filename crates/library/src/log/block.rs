//! A run of entries: their numbers as packed columns, their peptides and USIs through zstd.

use std::io;

use spectra::{Entry, Spectrum};

use super::bits::{BitReader, BitWriter};
use super::column;
use crate::format::MAX_PEAKS;

/// A block is closed once its numbers or its text reach this many bytes.
const TARGET_BYTES: usize = 128 << 10;
/// The last entry may overshoot the target.
const MAX_TEXT_BYTES: usize = TARGET_BYTES + Entry::MAX_PEPTIDE_BYTES + Entry::MAX_USI_BYTES;

/// Whether the log and the index can take this entry.
pub fn admits(entry: &Entry) -> bool {
    entry.spectrum.mz.len() <= MAX_PEAKS
        && entry.spectrum.charge.is_some_and(|charge| charge > 0)
        && entry.peptide.len() <= Entry::MAX_PEPTIDE_BYTES
        && entry.usi.as_ref().is_none_or(|usi| usi.len() <= Entry::MAX_USI_BYTES)
        && entry.spectrum.validate().is_ok()
}

#[derive(Default)]
pub struct BlockEncoder {
    entries: u32,
    next_index: u32,
    numbers: BitWriter,
    text: Vec<u8>,
    scratch: Vec<u64>,
}

impl BlockEncoder {
    /// Adds an entry that the log [`admits`].
    pub fn push(&mut self, entry: &Entry) {
        let Entry { index, peptide, usi, spectrum } = entry;
        let bits = &mut self.numbers;
        bits.put_scaled(&[index.wrapping_sub(self.next_index).into()], 0);
        bits.put_scaled(&[spectrum.charge.unwrap_or(0).into()], 2);
        bits.put_scaled(&[peptide.len() as u64], 4);
        bits.put_scaled(&[usi.as_ref().map_or(0, |usi| usi.len() as u64 + 1)], 0);
        bits.put_scaled(&[spectrum.mz.len() as u64], 6);
        for values in [&[spectrum.precursor_mz][..], &spectrum.mz, &spectrum.intensity] {
            column::encode(values, &mut self.scratch, bits);
        }
        self.text.extend_from_slice(peptide.as_bytes());
        self.text.extend_from_slice(usi.as_deref().unwrap_or("").as_bytes());
        self.next_index = index.wrapping_add(1);
        self.entries += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    pub fn is_full(&self) -> bool {
        self.numbers.whole_bytes().max(self.text.len()) >= TARGET_BYTES
    }

    /// Closes this block and starts the next.
    pub fn take(&mut self) -> io::Result<Vec<u8>> {
        let text = zstd::bulk::compress(&self.text, 1)?;
        let mut block = Vec::with_capacity(16 + text.len() + self.numbers.whole_bytes());
        block.extend_from_slice(&self.entries.to_le_bytes());
        block.extend_from_slice(&(text.len() as u32).to_le_bytes());
        block.extend_from_slice(&text);
        self.numbers.drain_into(&mut block);
        self.text.clear();
        (self.entries, self.next_index) = (0, 0);
        Ok(block)
    }
}

/// Visits a block's entries in order and counts them, or gives `None` at the first fault.
pub fn decode(block: &[u8], mut visit: impl FnMut(&Entry)) -> Option<u32> {
    let (entries, rest) = block.split_first_chunk()?;
    let (text_length, rest) = rest.split_first_chunk()?;
    let (text, numbers) = rest.split_at_checked(u32::from_le_bytes(*text_length) as usize)?;
    let text = String::from_utf8(zstd::bulk::decompress(text, MAX_TEXT_BYTES).ok()?).ok()?;
    let (mut text, mut bits) = (text.as_str(), BitReader::new(numbers));
    let entries = u32::from_le_bytes(*entries);
    let mut next_index = 0;
    for _ in 0..entries {
        let entry = decode_entry(next_index, &mut bits, &mut text).filter(admits)?;
        next_index = entry.index.wrapping_add(1);
        visit(&entry);
    }
    (text.is_empty() && bits.remaining() < 8).then_some(entries)
}

fn decode_entry(next_index: u32, bits: &mut BitReader, text: &mut &str) -> Option<Entry> {
    let mut take_text = |length: u64| {
        let (taken, rest) = text.split_at_checked(length.try_into().ok()?)?;
        *text = rest;
        Some(taken.to_owned())
    };
    let index = next_index.wrapping_add(bits.take_scaled(0)?.try_into().ok()?);
    let charge = Some(bits.take_scaled(2)?.try_into().ok()?);
    let peptide = take_text(bits.take_scaled(4)?)?;
    let usi = match bits.take_scaled(0)? {
        0 => None,
        length => Some(take_text(length - 1)?),
    };
    let peaks = bits.take_scaled(6).filter(|&peaks| peaks <= MAX_PEAKS as u64)? as usize;
    let precursor_mz = column::decode(1, bits)?[0];
    let mz = column::decode(peaks, bits)?;
    let intensity = column::decode(peaks, bits)?;
    Some(Entry { index, peptide, usi, spectrum: Spectrum { precursor_mz, charge, mz, intensity } })
}
