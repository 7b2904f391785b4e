//! One library spectrum: its peaks, and what a hit says about it.

use bytemuck::{Pod, Zeroable};
use spectra::HitRef;
use spectra::score::Match;

use crate::row::Row;

/// Which spectrum a row is.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(crate) struct Label {
    pub precursor_mz: f64,
    /// 0 until the row is merged out of its deposit's own segment.
    pub deposit: u32,
    pub index: u32,
    /// Where its [`Annotation`] starts. Replicates in one block share theirs.
    pub annotation: u32,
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
    pub fn read(annotations: &'a [u8], start: u32) -> Annotation<'a> {
        let (lengths, texts) = annotations[start as usize..].split_at(4);
        let [peptide_bytes, usi_bytes]: [u16; 2] = bytemuck::pod_read_unaligned(lengths);
        let (peptide, rest) = texts.split_at(usize::from(peptide_bytes));
        Annotation { peptide, usi: &rest[..usize::from(usi_bytes)] }
    }
}

/// References to a spectrum's parts, none of which is read until it is asked for.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub charge: u8,
    pub key: &'a u32,
    pub row: &'a Row,
    pub label: &'a Label,
    pub annotations: &'a [u8],
}

impl<'a> Record<'a> {
    /// What records are sorted by.
    #[inline]
    pub fn charge_and_key(self) -> (u8, u32) {
        (self.charge, *self.key)
    }

    #[inline]
    pub fn annotation(self) -> Annotation<'a> {
        Annotation::read(self.annotations, self.label.annotation)
    }

    #[inline]
    pub fn hit(self, deposit: u32, found: Match) -> HitRef<'a> {
        let Annotation { peptide, usi } = self.annotation();
        HitRef {
            score: found.millionths,
            lab: 0,
            deposit,
            index: self.label.index,
            peptide,
            charge: self.charge,
            precursor_mz: self.label.precursor_mz,
            matched_peaks: found.matched_peaks,
            usi,
        }
    }
}

/// Records in memory, in the order in which they came.
#[derive(Default)]
pub(crate) struct Records {
    pub charges: Vec<u8>,
    pub keys: Vec<u32>,
    pub rows: Vec<Row>,
    pub labels: Vec<Label>,
    annotations: Vec<u8>,
}

impl Records {
    pub fn push(&mut self, place: (u8, u32), row: &Row, label: Label, annotation: Annotation<'_>) {
        self.charges.push(place.0);
        self.keys.push(place.1);
        self.rows.push(*row);
        self.labels.push(Label { annotation: annotation.write(&mut self.annotations), ..label });
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn bytes(&self) -> usize {
        self.len() * (size_of::<(u8, u32, Label)>() + size_of::<Row>()) + self.annotations.len()
    }

    pub fn get(&self, place: usize) -> Record<'_> {
        Record {
            charge: self.charges[place],
            key: &self.keys[place],
            row: &self.rows[place],
            label: &self.labels[place],
            annotations: &self.annotations,
        }
    }

    pub fn clear(&mut self) {
        self.charges.clear();
        self.keys.clear();
        self.rows.clear();
        self.labels.clear();
        self.annotations.clear();
    }
}
