//! The proteins of a FASTA file that hold a run's peptides, and the fewest groups that explain them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::io::{self, BufRead};

use aho_corasick::AhoCorasick;

#[derive(Clone, Debug, PartialEq)]
pub struct Protein {
    /// The first word of its header.
    pub accession: String,
    pub description: String,
    /// The share of its residues that accepted peptides cover.
    pub coverage: f64,
}

/// Where a peptide first occurs in a protein.
#[derive(Clone, Debug, PartialEq)]
pub struct Occurrence {
    /// A place in [`Proteins::proteins`].
    pub protein: usize,
    /// The first residue, from 1.
    pub start: usize,
    /// The residues on either side, or `-` at a terminus.
    pub before: char,
    pub after: char,
}

/// Proteins that the accepted peptides cannot tell apart.
#[derive(Clone, Debug, PartialEq)]
pub struct ProteinGroup {
    /// Places in [`Proteins::proteins`].
    pub proteins: Vec<usize>,
    /// Proteins with only some of the group's peptides, for which there is no evidence of their own.
    pub subsets: Vec<usize>,
    pub sequences: BTreeSet<String>,
    /// How many of `sequences` are in no other group.
    pub unique_sequences: usize,
}

/// Sequences are bare residues, with I written as L.
#[derive(Clone, Debug, Default)]
pub struct Proteins {
    /// Only those that hold one of the sequences, in the order of the file.
    pub proteins: Vec<Protein>,
    pub occurrences: BTreeMap<String, Vec<Occurrence>>,
    /// The group that explains most comes first.
    pub groups: Vec<ProteinGroup>,
}

/// The residues of a peptide in ProForma, as [`Proteins`] spells them.
pub fn sequence_of(peptide: &str) -> Option<String> {
    formats::Composition::of(peptide).ok().map(|parts| crate::peptide_key(&parts.sequence))
}

impl Proteins {
    pub fn occurrences_of(&self, peptide: &str) -> &[Occurrence] {
        let found = sequence_of(peptide).and_then(|each| self.occurrences.get(&each));
        found.map_or(&[], Vec::as_slice)
    }

    pub fn accessions_of(&self, peptide: &str) -> Vec<&str> {
        let places = self.occurrences_of(peptide).iter();
        places.map(|each| self.proteins[each.protein].accession.as_str()).collect()
    }

    /// Finds each of `sequences` anywhere in a protein, whatever the enzyme. Only those that map to
    /// `true` are accepted, and so count towards groups and coverage.
    pub fn infer(fasta: impl BufRead, sequences: &BTreeMap<String, bool>) -> io::Result<Proteins> {
        let listed: Vec<_> = sequences.iter().collect();
        let finder = AhoCorasick::new(sequences.keys()).map_err(io::Error::other)?;
        let mut found = Proteins::default();
        read_fasta(fasta, |header, residues| {
            let residues = Vec::from_iter(residues.iter().copied().filter(|&it| it != STOP));
            let protein = found.proteins.len();
            let as_leucine = |&residue| if residue == b'I' { b'L' } else { residue };
            let plain: Vec<u8> = residues.iter().map(as_leucine).collect();
            let residue_at = |at: usize| residues.get(at).map_or('-', |&residue| residue.into());
            let (mut covered, mut holds_any) = (vec![false; residues.len()], false);
            for place in finder.find_overlapping_iter(&plain) {
                let (sequence, &is_accepted) = listed[place.pattern()];
                holds_any = true;
                if is_accepted {
                    covered[place.range()].fill(true);
                }
                let known = found.occurrences.entry(sequence.clone()).or_default();
                if known.last().is_none_or(|last| last.protein != protein) {
                    let before = place.start().checked_sub(1).map_or('-', residue_at);
                    let (start, after) = (place.start() + 1, residue_at(place.end()));
                    known.push(Occurrence { protein, start, before, after });
                }
            }
            if holds_any {
                let (accession, description) =
                    header.split_once(char::is_whitespace).unwrap_or((header, ""));
                let covered = covered.iter().filter(|is_covered| **is_covered).count();
                found.proteins.push(Protein {
                    accession: accession.to_owned(),
                    description: description.trim().to_owned(),
                    coverage: covered as f64 / residues.len() as f64,
                });
            }
        })?;
        found.groups = found.group(sequences);
        Ok(found)
    }

    fn group(&self, sequences: &BTreeMap<String, bool>) -> Vec<ProteinGroup> {
        let mut held = vec![BTreeSet::new(); self.proteins.len()];
        for (sequence, occurrences) in self.occurrences.iter().filter(|each| sequences[each.0]) {
            for occurrence in occurrences {
                held[occurrence.protein].insert(sequence.as_str());
            }
        }
        let (chosen, groups_holding) = fewest_explaining(&held);
        let group_of = |leader: usize| {
            let own = &held[leader];
            let occurrences = own.iter().flat_map(|sequence| &self.occurrences[*sequence]);
            let related: BTreeSet<usize> = occurrences.map(|each| each.protein).collect();
            let (proteins, subsets) = (related.into_iter())
                .filter(|&other| held[other].is_subset(own))
                .partition(|&other| held[other] == *own);
            let unique_sequences = own.iter().filter(|each| groups_holding[**each] == 1).count();
            let sequences = own.iter().map(|&sequence| sequence.to_owned()).collect();
            ProteinGroup { proteins, subsets, sequences, unique_sequences }
        };
        chosen.into_iter().map(group_of).collect()
    }
}

/// A greedy set cover: the chosen proteins, and how many of them hold each sequence.
fn fewest_explaining<'a>(held: &[BTreeSet<&'a str>]) -> (Vec<usize>, BTreeMap<&'a str, usize>) {
    let (mut chosen, mut holders) = (Vec::new(), BTreeMap::new());
    // A protein's gain only falls, so it is counted again only when it comes to the top.
    let mut queue: BinaryHeap<_> =
        held.iter().enumerate().map(|(at, own)| (own.len(), own.len(), Reverse(at))).collect();
    while let Some((claimed @ 1.., size, Reverse(protein))) = queue.pop() {
        let gain = held[protein].iter().filter(|each| !holders.contains_key(*each)).count();
        if gain < claimed {
            queue.push((gain, size, Reverse(protein)));
            continue;
        }
        chosen.push(protein);
        held[protein].iter().for_each(|&sequence| *holders.entry(sequence).or_insert(0) += 1);
    }
    // Later choices may together explain all that an earlier one did.
    chosen.retain(|&protein| {
        let is_needed = held[protein].iter().any(|sequence| holders[sequence] == 1);
        if !is_needed {
            held[protein].iter().for_each(|&sequence| *holders.entry(sequence).or_insert(1) -= 1);
        }
        is_needed
    });
    (chosen, holders)
}

/// How a translation marks a stop codon.
pub(crate) const STOP: u8 = b'*';

/// Gives each header, and the residues in capitals with their stops.
pub(crate) fn read_fasta(fasta: impl BufRead, mut take: impl FnMut(&str, &[u8])) -> io::Result<()> {
    let not_fasta = || io::Error::other("it is not a FASTA file, which starts with >");
    let (mut header, mut residues) = (None::<String>, Vec::new());
    for line in fasta.split(b'\n') {
        let line = line?;
        for line in line.split(|&byte| byte == b'\r') {
            match line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii() {
                text if text.contains(&0) => {
                    return Err(io::Error::other(
                        "it is damaged: it has zero bytes; copy it again",
                    ));
                }
                [] | [b';' | b'#', ..] => {}
                [b'>', next @ ..] => {
                    let next = String::from_utf8_lossy(next).trim().to_owned();
                    if let Some(header) = header.replace(next) {
                        take(&header, &std::mem::take(&mut residues));
                    }
                }
                _ if header.is_none() => return Err(not_fasta()),
                letters if letters.contains(&b'>') => {
                    return Err(io::Error::other(
                        "a header begins with > in the middle of a line, as when files are joined; \
                         put a line break before it",
                    ));
                }
                letters => residues.extend(
                    letters
                        .iter()
                        .filter(|each| each.is_ascii_alphabetic() || **each == STOP)
                        .map(u8::to_ascii_uppercase),
                ),
            }
        }
    }
    take(&header.ok_or_else(not_fasta)?, &residues);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_inside_a_line_is_never_taken_for_residues() {
        let joined = read_fasta(&b">a x->y\nPEPK>b\nAAK\n"[..], |_, _| ());
        assert!(joined.unwrap_err().to_string().contains("line break"));
        assert!(read_fasta(&b">a x->y\nPEPK\n>b\nAAK"[..], |_, _| ()).is_ok());
    }
}
