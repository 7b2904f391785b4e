//! One library spectrum: its peaks, and what a hit says about it.

use bytemuck::{Pod, Zeroable};
use spectra::score::Match;
use spectra::{HitRef, Peaks, precursor_key};

use crate::prefetch;
use crate::row::Row;
use crate::sheet::Damaged;
use crate::stored::Stored;

/// Which spectrum a row is.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(crate) struct RowLabel {
    pub precursor_mz: f64,
    /// 0 until the row is merged out of its deposit's own segment.
    pub deposit: u32,
    pub index: u32,
    /// Where its [`Annotation`] starts. Replicates in one block share theirs.
    pub annotation: u32,
    /// Of the precursor, the deposit, the index and the annotation's texts.
    pub checksum: u32,
}

impl RowLabel {
    pub fn key(&self) -> u32 {
        precursor_key(self.precursor_mz)
    }

    /// Not a CRC, which for so few bytes would cost a thin lab a tenth of its speed. Each step can
    /// be undone, so no change to one word is lost before the sum is cut to 32 bits.
    #[inline]
    pub fn checksum_with(&self, Annotation { peptide, usi }: Annotation<'_>) -> u32 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let add = |sum: u64, word: u64| (sum ^ word).wrapping_mul(ODD).rotate_left(29);
        let add_text = |sum: u64, text: &[u8]| {
            let words = text.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
            let last = match text.last_chunk() {
                Some(&word) => u64::from_le_bytes(word),
                None => text.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
            };
            add(words.fold(add(sum, text.len() as u64), add), last)
        };
        let identity = u64::from(self.deposit) << 32 | u64::from(self.index);
        let sum = add(add(ODD, self.precursor_mz.to_bits()), identity);
        (add_text(add_text(sum, peptide), usi).wrapping_mul(ODD) >> 32) as u32
    }
}

/// A peptide and a USI, stored as two 16-bit lengths and then the two texts.
#[derive(Clone, Copy)]
pub(crate) struct Annotation<'a> {
    pub peptide: &'a [u8],
    /// Empty if there is none.
    pub usi: &'a [u8],
}

impl<'a> Annotation<'a> {
    /// Appends this to `out`, and returns where it starts.
    pub fn write(self, out: &mut Vec<u8>) -> u32 {
        let start = out.len() as u32;
        out.extend((self.peptide.len() as u16).to_le_bytes());
        out.extend((self.usi.len() as u16).to_le_bytes());
        out.extend(self.peptide);
        out.extend(self.usi);
        start
    }

    #[inline]
    pub fn read(annotations: &'a [u8], start: u32) -> Option<Annotation<'a>> {
        let (lengths, texts) = annotations.get(start as usize..)?.split_first_chunk::<4>()?;
        let [peptide_bytes, usi_bytes]: [u16; 2] = bytemuck::pod_read_unaligned(lengths);
        let (peptide, rest) = texts.split_at_checked(usize::from(peptide_bytes))?;
        Some(Annotation { peptide, usi: rest.get(..usize::from(usi_bytes))? })
    }
}

/// References to a spectrum's parts, none of which is read until it is asked for.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub charge: u8,
    pub row: &'a Row,
    pub label: &'a RowLabel,
    pub annotations: &'a [u8],
}

impl<'a> Record<'a> {
    /// Its texts, once they and its label have passed their checksum.
    #[inline]
    fn annotation(self) -> Result<Annotation<'a>, Damaged> {
        let read = Annotation::read(self.annotations, self.label.annotation).ok_or(Damaged)?;
        if self.label.checksum_with(read) == self.label.checksum { Ok(read) } else { Err(Damaged) }
    }

    pub fn peptide(self) -> Result<&'a [u8], Damaged> {
        Ok(self.annotation()?.peptide)
    }

    /// For a record whose label has arrived.
    #[inline]
    pub fn prefetch_peptide(self) {
        const USUAL_ANNOTATION: usize = 23;
        let start = self.annotations.as_ptr().addr() + self.label.annotation as usize;
        [start, start + USUAL_ANNOTATION].into_iter().for_each(prefetch::line);
    }

    /// Only to tell replicates apart. [`Self::hit`] checks it.
    #[inline]
    pub fn unchecked_peptide(self) -> Result<&'a [u8], Damaged> {
        Ok(Annotation::read(self.annotations, self.label.annotation).ok_or(Damaged)?.peptide)
    }

    pub fn stored(self, peaks: Peaks) -> Result<Stored<'a>, Damaged> {
        let Annotation { peptide, usi } = self.annotation()?;
        let RowLabel { precursor_mz, deposit, index, .. } = *self.label;
        let (charge, key) = (self.charge, self.label.key());
        Ok(Stored { charge, key, precursor_mz, deposit, index, peptide, usi, peaks })
    }

    #[inline]
    pub fn hit(self, deposit: u32, found: Match) -> Result<HitRef<'a>, Damaged> {
        let Annotation { peptide, usi } = self.annotation()?;
        Ok(HitRef {
            score: found.millionths,
            lab: 0,
            deposit,
            index: self.label.index,
            peptide,
            charge: self.charge,
            precursor_mz: self.label.precursor_mz,
            matched_peaks: found.matched_peaks,
            usi,
        })
    }
}
