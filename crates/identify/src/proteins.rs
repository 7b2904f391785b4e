//! The proteins of a FASTA file that hold a run's peptides, and the fewest groups that explain them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::io::{self, BufRead};

use aho_corasick::AhoCorasick;

use crate::enzyme::Enzymes;
use crate::excerpt::with_l_for_i;
use crate::fasta::STOP;
use crate::{Excerpt, FastaEntry};

/// A proteome has many shorter sequences by chance, above all with I and L alike.
const UNMISTAKABLE_LENGTH: usize = 9;
/// Any protein has this many residues of some peptide of a run.
const CHANCE_LENGTH: usize = 5;

#[derive(Clone, Debug, PartialEq)]
pub struct Protein {
    /// In the FASTA file, from 0.
    pub place: u32,
    /// The first word of its header.
    pub accession: String,
    pub description: String,
    /// The share of its residues that accepted peptides cover.
    pub coverage: f64,
}

/// Where a peptide occurs in a protein.
#[derive(Clone, Debug, PartialEq)]
pub struct Occurrence {
    /// A place in [`Proteins::proteins`].
    pub protein: usize,
    /// The first residue, from 1.
    pub start: usize,
    /// The residues on either side, or `-` at a terminus.
    pub before: char,
    pub after: char,
    /// The run's enzyme can cut it from this protein, or it is too long to be there by chance, alone
    /// or with its like. Any other piece may belong to a protein, but is no reason to report one.
    pub is_evidence: bool,
}

/// Proteins that the accepted peptides cannot tell apart.
#[derive(Clone, Debug, PartialEq)]
pub struct ProteinGroup {
    /// Places in [`Proteins::proteins`]. The first holds `sequences`. The others hold as many, and
    /// differ at most in those that other groups explain.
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

    /// Only the `sequences` that map to `true` are accepted, and so count towards groups and coverage.
    /// A piece that is [no evidence](Occurrence::is_evidence) is found only in a protein for which
    /// an accepted one is. No piece spans a stop.
    pub fn infer(fasta: impl BufRead, sequences: &BTreeMap<String, bool>) -> io::Result<Proteins> {
        Proteins::infer_from_files(&Excerpt::read(fasta, sequences.keys())?, sequences, &[])
    }

    /// As [`Proteins::infer`]. `files` has the accepted sequences of each file, whose enzyme may be
    /// another than that of the rest.
    pub fn infer_from_files(
        excerpt: &Excerpt,
        sequences: &BTreeMap<String, bool>,
        files: &[BTreeSet<String>],
    ) -> io::Result<Proteins> {
        Proteins::infer_among(&excerpt.entries, sequences, files)
    }

    /// `entries` are in the order of their places.
    pub(crate) fn infer_among<'a>(
        entries: impl IntoIterator<Item = (&'a u32, &'a FastaEntry)>,
        sequences: &BTreeMap<String, bool>,
        files: &[BTreeSet<String>],
    ) -> io::Result<Proteins> {
        let listed: Vec<_> = sequences.iter().collect();
        let finder = AhoCorasick::new(sequences.keys()).map_err(io::Error::other)?;
        let accepted = listed.iter().filter(|it| *it.1).map(|it| it.0.as_bytes());
        let enzymes = Enzymes::of(&Vec::from_iter(accepted));
        let files =
            Vec::from_iter(files.iter().map(|file| {
                (file, Enzymes::of(&Vec::from_iter(file.iter().map(String::as_bytes))))
            }));
        let is_cut = |number: usize, chain: &[u8], ends: [usize; 2]| {
            let of_its_files = || files.iter().filter(|it| it.0.contains(listed[number].0));
            let is_tryptic =
                of_its_files().map(|(file, own)| own.are_trypsin_alone(file.len())).min();
            of_its_files().any(|it| it.1.can_cut(chain, ends))
                || is_tryptic != Some(true) && enzymes.can_cut(chain, ends)
        };
        let mut found = Proteins::default();
        for (&place, entry) in entries {
            let (protein, residues) = (found.proteins.len(), entry.residues.as_bytes());
            let mut pieces = pieces_of(protein, residues, &finder, is_cut);
            let doubtful = pieces.iter().filter(|it| !it.1.is_evidence && *listed[it.0].1);
            if are_unmistakable(lengths_apart(doubtful.map(|it| (listed[it.0].0, it.1.start)))) {
                pieces.iter_mut().for_each(|it| it.1.is_evidence = true);
            }
            if !pieces.iter().any(|(number, piece)| piece.is_evidence && *listed[*number].1) {
                pieces.retain(|it| it.1.is_evidence);
            }
            // Of several places in one protein, the first that is evidence stands for all.
            pieces.sort_by_key(|it| !it.1.is_evidence);
            let (mut covered, holds_any) = (vec![false; residues.len()], !pieces.is_empty());
            for (number, piece) in pieces {
                let (sequence, &is_accepted) = listed[number];
                if is_accepted {
                    covered[piece.start - 1..][..sequence.len()].fill(true);
                }
                let known = found.occurrences.entry(sequence.clone()).or_default();
                if known.last().is_none_or(|last| last.protein != protein) {
                    known.push(piece);
                }
            }
            if holds_any {
                let length = residues.iter().filter(|&&it| it != STOP).count();
                let (accession, description) = entry.accession_and_description();
                let covered = covered.iter().filter(|is_covered| **is_covered).count();
                found.proteins.push(Protein {
                    place,
                    accession: accession.to_owned(),
                    description: description.to_owned(),
                    coverage: covered as f64 / length as f64,
                });
            }
        }
        found.groups = found.group(sequences);
        Ok(found)
    }

    fn group(&self, sequences: &BTreeMap<String, bool>) -> Vec<ProteinGroup> {
        let mut held = vec![BTreeSet::new(); self.proteins.len()];
        let mut evidence = held.clone();
        for (sequence, occurrences) in self.occurrences.iter().filter(|each| sequences[each.0]) {
            for occurrence in occurrences {
                held[occurrence.protein].insert(sequence.as_str());
                evidence[occurrence.protein].extend(occurrence.is_evidence.then_some(&**sequence));
            }
        }
        let (chosen, groups_holding) = fewest_explaining(&held, &evidence);
        let group_of = |leader: usize| {
            let own = &held[leader];
            let unique =
                BTreeSet::from_iter(own.iter().copied().filter(|it| groups_holding[it] == 1));
            let grounds = &unique & &evidence[leader];
            let occurrences = own.iter().flat_map(|sequence| &self.occurrences[*sequence]);
            let related: BTreeSet<usize> = occurrences.map(|each| each.protein).collect();
            let (mut proteins, subsets): (Vec<_>, _) = (related.into_iter())
                .filter(|&it| held[it].is_subset(own) || !held[it].is_disjoint(&unique))
                .partition(|&it| held[it].len() >= own.len() && grounds.is_subset(&evidence[it]));
            proteins.sort_by_key(|&it| held[it] != *own);
            let sequences = own.iter().map(|&sequence| sequence.to_owned()).collect();
            ProteinGroup { proteins, subsets, sequences, unique_sequences: unique.len() }
        };
        let mut groups = Vec::from_iter(chosen.into_iter().map(group_of));
        let members = BTreeSet::from_iter(groups.iter().flat_map(|it| it.proteins.clone()));
        groups.iter_mut().for_each(|group| group.subsets.retain(|it| !members.contains(it)));
        groups
    }
}

/// Whether different pieces of these `lengths` are too much for one protein to have by chance.
fn are_unmistakable(lengths: impl IntoIterator<Item = usize>) -> bool {
    let beyond_chance = lengths.into_iter().map(|it| it.saturating_sub(CHANCE_LENGTH));
    CHANCE_LENGTH + beyond_chance.sum::<usize>() >= UNMISTAKABLE_LENGTH
}

/// The lengths of those `pieces`, each a sequence and its start, that neither repeat nor overlap a
/// longer one. Such a piece would be the same chance again.
fn lengths_apart<'a>(pieces: impl Iterator<Item = (&'a String, usize)>) -> Vec<usize> {
    let mut places = Vec::from_iter(
        BTreeMap::from_iter(pieces).into_iter().map(|(it, start)| start..start + it.len()),
    );
    places.sort_by_key(|it| Reverse(it.len()));
    let is_apart = |at: &usize| {
        places[..*at].iter().all(|it| it.end <= places[*at].start || places[*at].end <= it.start)
    };
    (0..places.len()).filter(is_apart).map(|at| places[at].len()).collect()
}

/// Each place at which `residues` have one of the `finder`'s sequences, with that one's number.
fn pieces_of(
    protein: usize,
    residues: &[u8],
    finder: &AhoCorasick,
    is_cut: impl Fn(usize, &[u8], [usize; 2]) -> bool,
) -> Vec<(usize, Occurrence)> {
    let (mut pieces, mut offset) = (Vec::new(), 0);
    for chain in residues.split(|&it| it == STOP) {
        let plain = with_l_for_i(chain);
        let residue_at = |at: usize| chain.get(at).map_or('-', |&residue| residue.into());
        for place in finder.find_overlapping_iter(&plain) {
            let is_cut = is_cut(place.pattern().as_usize(), &plain, [place.start(), place.end()]);
            let piece = Occurrence {
                protein,
                start: offset + place.start() + 1,
                before: place.start().checked_sub(1).map_or('-', residue_at),
                after: residue_at(place.end()),
                is_evidence: is_cut || are_unmistakable([place.len()]),
            };
            pieces.push((place.pattern().as_usize(), piece));
        }
        offset += chain.len() + 1;
    }
    pieces
}

/// A greedy set cover: the chosen proteins, and how many of them hold each sequence. A protein is
/// chosen only for its `evidence`, and then explains all that it has in `held`.
fn fewest_explaining<'a>(
    held: &[BTreeSet<&'a str>],
    evidence: &[BTreeSet<&'a str>],
) -> (Vec<usize>, BTreeMap<&'a str, usize>) {
    let (mut chosen, mut holders) = (Vec::new(), BTreeMap::new());
    // A protein's gain only falls, so it is counted again only when it comes to the top.
    // The sequences break a tie, so that the order of the file does not.
    let entry = |at: usize| (evidence[at].len(), (held[at].len(), Reverse(&held[at])), Reverse(at));
    // Each is dropped at most once, so this ends.
    let mut dropped = BTreeSet::new();
    loop {
        let mut queue = BinaryHeap::from_iter((0..held.len()).map(entry));
        while let Some((claimed @ 1.., rank, Reverse(protein))) = queue.pop() {
            let gain = evidence[protein]
                .iter()
                .filter(|it| holders.get(*it).is_none_or(|&count| count == 0))
                .count();
            if gain < claimed {
                queue.push((gain, rank, Reverse(protein)));
                continue;
            }
            chosen.push(protein);
            held[protein].iter().for_each(|&sequence| *holders.entry(sequence).or_insert(0) += 1);
        }
        // Later choices may together explain all the evidence of an earlier one. Its other pieces
        // are then open again, and may be evidence for another protein.
        let count = chosen.len();
        chosen.retain(|&protein| {
            let stays = evidence[protein].iter().any(|sequence| holders[sequence] == 1)
                || !dropped.insert(protein);
            if !stays {
                held[protein].iter().for_each(|&it| *holders.entry(it).or_insert(1) -= 1);
            }
            stays
        });
        if chosen.len() == count {
            return (chosen, holders);
        }
    }
}
