//! A run of entries: their numbers as packed columns, their texts through zstd.

use std::io;

use spectra::bits::{BitReader, BitWriter};
use spectra::{DepositEntry, Entry, Spectrum, Trace, TracedEntry};

use super::column;
use crate::format::{MAX_PEAKS, WITH_TRACES};

/// A block is closed once its numbers or its text reach this many bytes.
const TARGET_BYTES: usize = 128 << 10;
/// The last entry may overshoot the target.
const MAX_TEXT_BYTES: usize =
    TARGET_BYTES + Entry::MAX_PEPTIDE_BYTES + Entry::MAX_USI_BYTES + Trace::MAX_ID_BYTES;

/// From format 4 on, each entry has these bits after its index.
const IS_UNIDENTIFIED: u64 = 1;
const HAS_ID: u64 = 2;
const HAS_SCAN: u64 = 4;
const HAS_TIME: u64 = 8;

/// Whether a file of this format and the indexes can take this entry.
pub fn admits(version: u8, TracedEntry { entry, trace }: &TracedEntry) -> bool {
    let spectrum = entry.spectrum();
    let fits_its_kind = entry.identified().map_or(version >= WITH_TRACES, |entry| {
        spectrum.charge.is_some()
            && entry.peptide.len() <= Entry::MAX_PEPTIDE_BYTES
            && entry.usi.as_ref().is_none_or(|usi| usi.len() <= Entry::MAX_USI_BYTES)
    });
    fits_its_kind
        && spectrum.mz.len() <= MAX_PEAKS
        && spectrum.charge != Some(0)
        && trace.id.as_ref().is_none_or(|id| id.len() <= Trace::MAX_ID_BYTES)
        && spectrum.validate().is_ok()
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
    /// Adds an entry that a file of this format [`admits`].
    pub fn push(&mut self, version: u8, TracedEntry { entry, trace }: &TracedEntry) {
        let (index, spectrum) = (entry.index(), entry.spectrum());
        self.numbers.put_scaled(&[index.wrapping_sub(self.next_index).into()], 0);
        if version >= WITH_TRACES {
            self.push_trace(trace, entry.identified().is_none());
        }
        let bits = &mut self.numbers;
        bits.put_scaled(&[spectrum.charge.unwrap_or(0).into()], 2);
        if let Some(Entry { peptide, usi, .. }) = entry.identified() {
            bits.put_scaled(&[peptide.len() as u64], 4);
            bits.put_scaled(&[usi.as_ref().map_or(0, |usi| usi.len() as u64 + 1)], 0);
            self.text.extend_from_slice(peptide.as_bytes());
            self.text.extend_from_slice(usi.as_deref().unwrap_or("").as_bytes());
        }
        bits.put_scaled(&[spectrum.mz.len() as u64], 6);
        for values in [&[spectrum.precursor_mz][..], &spectrum.mz, &spectrum.intensity] {
            column::encode(values, &mut self.scratch, bits);
        }
        self.next_index = index.wrapping_add(1);
        self.entries += 1;
    }

    fn push_trace(&mut self, Trace { id, scan, retention_time_s }: &Trace, is_unidentified: bool) {
        let facts = [
            (IS_UNIDENTIFIED, is_unidentified),
            (HAS_ID, id.is_some()),
            (HAS_SCAN, scan.is_some()),
            (HAS_TIME, retention_time_s.is_some()),
        ];
        let bits = &mut self.numbers;
        bits.put_scaled(&[facts.iter().filter(|it| it.1).map(|it| it.0).sum()], 0);
        if let Some(id) = id {
            bits.put_scaled(&[id.len() as u64], 5);
            self.text.extend_from_slice(id.as_bytes());
        }
        scan.inspect(|&scan| bits.put_sized(scan));
        column::encode(retention_time_s.as_slice(), &mut self.scratch, bits);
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

/// Its count of entries, its packed text and its numbers.
fn parts(block: &[u8]) -> Option<(u32, &[u8], BitReader<'_>)> {
    let (entries, rest) = block.split_first_chunk()?;
    let (text_length, rest) = rest.split_first_chunk()?;
    let (text, numbers) = rest.split_at_checked(u32::from_le_bytes(*text_length) as usize)?;
    Some((u32::from_le_bytes(*entries), text, BitReader::new(numbers)))
}

pub fn first_index(block: &[u8]) -> Option<u32> {
    parts(block)?.2.take_scaled(0)?.try_into().ok()
}

/// Visits a block's entries in order and counts them, or gives `None` at the first fault.
pub fn decode(version: u8, block: &[u8], mut visit: impl FnMut(&TracedEntry)) -> Option<u32> {
    let (entries, text, mut bits) = parts(block)?;
    let text = String::from_utf8(zstd::bulk::decompress(text, MAX_TEXT_BYTES).ok()?).ok()?;
    let (mut text, mut next_index) = (text.as_str(), 0);
    for _ in 0..entries {
        let traced = decode_entry(version, next_index, &mut bits, &mut text)?;
        next_index = traced.entry.index().wrapping_add(1);
        admits(version, &traced).then(|| visit(&traced))?;
    }
    (text.is_empty() && bits.remaining() < 8).then_some(entries)
}

fn decode_entry(
    version: u8,
    next_index: u32,
    bits: &mut BitReader,
    text: &mut &str,
) -> Option<TracedEntry> {
    let mut take_text = |length: u64| {
        let (taken, rest) = text.split_at_checked(length.try_into().ok()?)?;
        *text = rest;
        Some(taken.to_owned())
    };
    let index = next_index.wrapping_add(bits.take_scaled(0)?.try_into().ok()?);
    let facts = if version >= WITH_TRACES { bits.take_scaled(0)? } else { 0 };
    let has = |fact: u64| facts & fact != 0;
    let trace = Trace {
        id: if has(HAS_ID) { Some(take_text(bits.take_scaled(5)?)?) } else { None },
        scan: if has(HAS_SCAN) { Some(bits.take_sized()?) } else { None },
        retention_time_s: column::decode(has(HAS_TIME).into(), bits)?.pop(),
    };
    let charge = Some(bits.take_scaled(2)?.try_into().ok()?).filter(|&charge| charge != 0);
    let mut names = None;
    if !has(IS_UNIDENTIFIED) {
        let peptide = take_text(bits.take_scaled(4)?)?;
        names = Some(match bits.take_scaled(0)? {
            0 => (peptide, None),
            length => (peptide, Some(take_text(length - 1)?)),
        });
    }
    let peaks = bits.take_scaled(6).filter(|&peaks| peaks <= MAX_PEAKS as u64)? as usize;
    let precursor_mz = column::decode(1, bits)?[0];
    let mz = column::decode(peaks, bits)?;
    let intensity = column::decode(peaks, bits)?;
    let spectrum = Spectrum { precursor_mz, charge, mz, intensity };
    let entry = match names {
        Some((peptide, usi)) => DepositEntry::Identified(Entry { index, peptide, usi, spectrum }),
        None => DepositEntry::Unidentified { index, spectrum },
    };
    Some(TracedEntry { entry, trace })
}
