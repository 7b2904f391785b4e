//! A run's hits as columns. An object for each of them would take longer than the search.

use std::collections::HashMap;

use api::Hit;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;

use crate::from_json;

/// Each `Vec<u8>` is an array of 8-byte numbers in this machine's order. A result without hits has
/// one row, with 0 in each number and -1 in each place.
#[derive(Default, IntoPyObject)]
pub struct HitColumns {
    /// The row's place among the results.
    result: Vec<u8>,
    rank: Vec<u8>,
    score: Vec<u8>,
    precursor_mz: Vec<u8>,
    charge: Vec<u8>,
    matched_peaks: Vec<u8>,
    deposit: Vec<u8>,
    index: Vec<u8>,
    /// Places in the lists that follow.
    peptide: Vec<u8>,
    usi: Vec<u8>,
    source: Vec<u8>,
    peptides: Vec<String>,
    usis: Vec<String>,
    /// Each is the number of a result's contacts and contexts, a lab and a deposit.
    sources: Vec<(usize, String, u32)>,
}

/// Each result is the number of its contacts and contexts, and its hits as lines of JSON.
#[pyfunction]
pub fn hit_columns(py: Python, results: Vec<(usize, PyBackedStr)>) -> PyResult<HitColumns> {
    py.detach(|| {
        let (mut all, mut sources) = (HitColumns::default(), HashMap::new());
        for ((of_labs, lines), result) in results.iter().zip(0..) {
            if lines.is_empty() {
                all.push([result, 0, 0, 0, 0, 0, -1, -1, -1], [f64::NAN; 2]);
            }
            for (line, rank) in lines.lines().zip(1..) {
                // Only a failure needs the slower reader, for its words.
                let hit: Hit = serde_json::from_str(line).or_else(|_| from_json(line))?;
                let source = *sources
                    .entry((*of_labs, hit.lab, hit.deposit))
                    .or_insert_with_key(|key| place_of(key.clone(), &mut all.sources));
                let peptide = place_of(hit.peptide, &mut all.peptides);
                let usi = hit.usi.map_or(-1, |usi| place_of(usi, &mut all.usis));
                let (peaks, deposit, index) =
                    (hit.matched_peaks.into(), hit.deposit.into(), hit.index.into());
                let wholes =
                    [result, rank, hit.charge.into(), peaks, deposit, index, peptide, usi, source];
                all.push(wholes, [hit.score, hit.precursor_mz]);
            }
        }
        Ok(all)
    })
}

impl HitColumns {
    fn push(&mut self, wholes: [i64; 9], [score, precursor_mz]: [f64; 2]) {
        let HitColumns {
            result,
            rank,
            charge,
            matched_peaks,
            deposit,
            index,
            peptide,
            usi,
            source,
            ..
        } = self;
        let columns = [result, rank, charge, matched_peaks, deposit, index, peptide, usi, source];
        columns
            .into_iter()
            .zip(wholes)
            .for_each(|(column, whole)| column.extend(whole.to_ne_bytes()));
        self.score.extend(score.to_ne_bytes());
        self.precursor_mz.extend(precursor_mz.to_ne_bytes());
    }
}

fn place_of<T>(new: T, all: &mut Vec<T>) -> i64 {
    all.push(new);
    all.len() as i64 - 1
}
