//! Marks of peptides in a row. A converter may compute every peak anew, but a search of its copy
//! finds the same peptides in the same order. Another injection of the sample does not.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// As in `lab watch`. journal/watcher-asks.md has the measurements.
const ROW: usize = 6;
const ROWS_KEPT: usize = 32;

/// The hashes of the latest peptides. No mark leaves the process.
#[derive(Default)]
pub struct Row(VecDeque<u64>);

impl Row {
    /// The mark of the row that ends with this peptide, unless the row has it already.
    pub fn push(&mut self, peptide: &str) -> Option<u64> {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let hash = Some(hasher.hash_one(peptide)).filter(|it| !self.0.contains(it))?;
        self.0.push_front(hash);
        self.0.truncate(ROW);
        (self.0.len() == ROW).then(|| hasher.hash_one(&self.0))
    }
}

pub fn sample(peptides: &[String]) -> Vec<u64> {
    let mut row = Row::default();
    let marks = BTreeSet::from_iter(peptides.iter().filter_map(|it| row.push(it)));
    marks.into_iter().take(ROWS_KEPT).collect()
}

/// A search that drops a fifth of the matches keeps a quarter of the rows. The standards that two
/// libraries share are a smaller part.
pub fn show_a_copy(shared: usize, among: usize) -> bool {
    shared > 0 && 4 * shared >= among
}
