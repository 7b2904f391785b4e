//! From sorted spectra to sheets, in a few megabytes of memory however many they are.

use std::collections::HashMap;
use std::ops::Range;

use super::dense::DenseIons;
use super::label::{KEY_SPAN, Member};
use super::layout::SheetEntry;
use super::writer::SheetWriter;
use super::{LANES, Prepared, grouping};

/// Replicates are sought among this many neighbours, which is a dozen windows of a full lab.
const BATCH_SPECTRA: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct Encoder {
    /// The batch, which is all of one charge.
    waiting: Vec<Waiting>,
    peaks: Vec<u32>,
    texts: Vec<u8>,
    last_pushed: (u8, u32),
    writer: SheetWriter,
}

struct Waiting {
    key: u32,
    squared_norm: u32,
    precursor_mz: f64,
    deposit: u32,
    index: u32,
    peaks: Range<usize>,
    peptide: Range<usize>,
    usi: Range<usize>,
}

impl Encoder {
    /// Takes spectra in order of charge and key. Now and then it appends whole sheets to `out`.
    pub fn push(&mut self, spectrum: Prepared<'_, '_>, out: &mut Vec<u8>) {
        let Prepared { charge, key, peaks, precursor_mz, deposit, index, peptide, usi } = spectrum;
        assert!(self.last_pushed <= (charge, key), "spectra must come in order");
        if charge != self.last_pushed.0 || self.waiting.len() == BATCH_SPECTRA {
            self.write_batch(out);
        }
        self.last_pushed = (charge, key);
        let packed = peaks.iter().map(|(position, weight)| position << 8 | u32::from(weight));
        self.waiting.push(Waiting {
            key,
            squared_norm: peaks.squared_norm(),
            precursor_mz,
            deposit,
            index,
            peaks: append(&mut self.peaks, packed),
            peptide: append(&mut self.texts, peptide.iter().copied()),
            usi: append(&mut self.texts, usi.iter().copied()),
        });
    }

    /// Appends the last sheet, and lists them all. Offsets count from the first byte appended.
    pub fn finish(mut self, out: &mut Vec<u8>) -> Vec<SheetEntry> {
        self.write_batch(out);
        self.writer.finish(out)
    }

    fn write_batch(&mut self, out: &mut Vec<u8>) {
        if self.waiting.is_empty() {
            return;
        }
        // Each peptide with its replicates, whose keys rise and lie close enough for one label.
        let mut peptides: Vec<(&[u8], Vec<Member<'_>>)> = Vec::new();
        let mut latest = HashMap::new();
        for waiting in &self.waiting {
            let &Waiting { key, squared_norm, precursor_mz, deposit, index, .. } = waiting;
            let (peaks, usi) =
                (&self.peaks[waiting.peaks.clone()], &self.texts[waiting.usi.clone()]);
            let member = Member { key, squared_norm, precursor_mz, deposit, index, usi, peaks };
            let peptide = &self.texts[waiting.peptide.clone()];
            let place = latest.entry(peptide).or_insert(peptides.len());
            match peptides.get_mut(*place) {
                Some((_, replicates)) if key - replicates[0].key < KEY_SPAN => {
                    replicates.push(member)
                }
                _ => {
                    *place = peptides.len();
                    peptides.push((peptide, vec![member]));
                }
            }
        }
        peptides.sort_by_cached_key(|(_, replicates)| replicates[replicates.len() / 2].key);
        let firsts = peptides.iter().flat_map(|(_, replicates)| replicates.iter().step_by(LANES));
        self.writer.next_dense_ions = DenseIons::of(firsts.map(|member| member.peaks));
        for (peptide, mut replicates) in peptides {
            let sizes = grouping::arrange(&mut replicates);
            let mut rest = &replicates[..];
            self.writer.start_peptide(replicates.len());
            for (nth, size) in sizes.into_iter().enumerate() {
                let members = rest.split_off(..size).expect("the sizes add up");
                self.writer.push(self.last_pushed.0, peptide, members, nth == 0, out);
            }
        }
        self.waiting.clear();
        self.peaks.clear();
        self.texts.clear();
    }
}

fn append<T>(list: &mut Vec<T>, items: impl Iterator<Item = T>) -> Range<usize> {
    let start = list.len();
    list.extend(items);
    start..list.len()
}
