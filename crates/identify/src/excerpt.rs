//! The proteins of a FASTA file that a run needs, so that it can be judged again without that file.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, BufRead};

use aho_corasick::AhoCorasick;
use serde::{Deserialize, Serialize};

use crate::digest::{MAX_PEPTIDES, MAX_PROTEINS, read_proteins, spans_of};
use crate::fasta::STOP;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// By their places in the file, from 0.
    pub entries: BTreeMap<u32, FastaEntry>,
    /// The file is small enough for a look-up of all its peptides, and every protein of it is here.
    pub is_whole: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FastaEntry {
    pub header: String,
    /// In capitals, with `*` for a stop.
    pub residues: String,
}

impl Excerpt {
    /// Of a large file, it keeps only the proteins that hold one of the `sequences`, which are bare
    /// residues with I written as L.
    pub fn read<'a>(
        fasta: impl BufRead,
        sequences: impl IntoIterator<Item = &'a String>,
    ) -> io::Result<Excerpt> {
        let finder = AhoCorasick::new(sequences).map_err(io::Error::other)?;
        let (mut entries, mut others) = (BTreeMap::new(), Some(Vec::new()));
        let (mut place, mut peptides) = (0, 0);
        read_proteins(fasta, |header, residues| {
            let entry = || FastaEntry {
                header: header.to_owned(),
                residues: String::from_utf8_lossy(residues).into_owned(),
            };
            if others.is_some() {
                let chains = residues.split(|&it| it == STOP);
                peptides += chains.map(|chain| spans_of(chain, false).len()).sum::<usize>();
                others.take_if(|_| peptides > MAX_PEPTIDES || place as usize == MAX_PROTEINS);
            }
            if finder.is_match(&with_l_for_i(residues)) {
                entries.insert(place, entry());
            } else if let Some(others) = &mut others {
                others.push((place, entry()));
            }
            place += 1;
        })?;
        let is_whole = others.is_some();
        entries.extend(others.into_iter().flatten());
        Ok(Excerpt { entries, is_whole })
    }

    /// Those `sequences` that some protein has, each with the places of all such proteins.
    pub(crate) fn holders<'a>(&self, sequences: BTreeSet<&'a str>) -> HashMap<&'a str, Vec<u32>> {
        let mut holders = HashMap::<_, Vec<_>>::new();
        let listed = Vec::from_iter(sequences);
        let Ok(finder) = AhoCorasick::new(&listed) else { return holders };
        for (&place, entry) in &self.entries {
            for found in finder.find_overlapping_iter(&with_l_for_i(entry.residues.as_bytes())) {
                holders.entry(listed[found.pattern().as_usize()]).or_default().push(place);
            }
        }
        holders
    }
}

impl FastaEntry {
    /// The first word of the header, and the rest.
    pub fn accession_and_description(&self) -> (&str, &str) {
        let (accession, rest) =
            self.header.split_once(char::is_whitespace).unwrap_or((&self.header, ""));
        (accession, rest.trim())
    }

    /// With I written as L. Those that labs are likeliest to hold come first.
    pub fn tryptic_peptides(&self) -> Vec<String> {
        let plain = with_l_for_i(self.residues.as_bytes());
        let mut peptides =
            Vec::from_iter(plain.split(|&it| it == STOP).flat_map(|chain| {
                spans_of(chain, false).into_iter().map(move |span| &chain[span])
            }));
        peptides.sort_by_key(|&it| {
            let sites = it.iter().filter(|residue| b"KR".contains(residue)).count();
            (sites, it.len().abs_diff(USUAL_LENGTH), it)
        });
        peptides.dedup();
        peptides.into_iter().map(|it| String::from_utf8_lossy(it).into_owned()).collect()
    }
}

const USUAL_LENGTH: usize = 12;

pub(crate) fn with_l_for_i(residues: &[u8]) -> Vec<u8> {
    residues.iter().map(|&it| if it == b'I' { b'L' } else { it }).collect()
}
