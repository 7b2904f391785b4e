//! The peptides of a FASTA file, indexed to find those from which a spectrum differs by any one shift.
//!
//! Each bond of such a parent has one side without the shift. That side weighs as much as a
//! fragment does, or as the precursor less a fragment. So the shift need not be known.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::{self, BufRead};
use std::sync::LazyLock;

use super::MAX_SHIFT;
use super::explanation::{Residue, mass_of};
use super::fit::ladder;
use super::fragments::Fragments;
use crate::digest::{base_count, is_nucleic, spans_of};
use crate::fasta::{STOP, read_fasta};

/// About three human proteomes. Each takes some 130 bytes.
const MAX_PARENTS: usize = 12_000_000;
const MAX_LETTERS: usize = 200_000_000;
const MAX_LENGTH: usize = 40;
/// The sides of bonds that are indexed. Lighter ones are too common, and heavier ones seldom seen.
const SIDES: std::ops::Range<f64> = 200.0..2400.0;
const BIN_DA: f64 = 0.01;
/// So many parents are weighed ion by ion, if they have so many sides.
const SHORTLIST: usize = 40;
const MIN_SIDES: u8 = 4;

/// What a form adds: nothing, an oxidation, an acetyl on a protein's start, or a ring of Q.
static FORMS: LazyLock<[f64; 4]> =
    LazyLock::new(|| [0.0, mass_of("Oxidation"), mass_of("Acetyl"), mass_of("Gln->pyro-Glu")]);

#[derive(Clone, Copy)]
struct Parent {
    mass: f32,
    /// In `Parents::letters`.
    start: u32,
    length: u8,
    /// A place in [`FORMS`], and the residue that it changes.
    form: u8,
    site: u8,
}

/// The tryptic peptides of some proteins, with alkylated cysteines and at most one usual modification.
pub struct Parents {
    letters: Vec<u8>,
    /// The lightest first.
    parents: Vec<Parent>,
    /// For each bin of masses, the rising numbers of the parents with such a side.
    bins: Vec<Vec<u32>>,
}

impl Parents {
    pub fn read(fasta: impl BufRead) -> io::Result<Parents> {
        let too_large = || {
            io::Error::other(format!(
                "it has over {MAX_PARENTS} peptides or {MAX_LETTERS} residues; keep only the \
                 proteins whose variants matter"
            ))
        };
        let mut letters = Vec::new();
        read_fasta(fasta, |_, residues| {
            if letters.len() <= MAX_LETTERS {
                letters.extend(residues.iter().chain(&[STOP]));
            }
        })?;
        if letters.len() > MAX_LETTERS {
            return Err(too_large());
        }
        if is_nucleic(base_count(&letters), letters.iter().filter(|&&it| it != STOP).count()) {
            return Err(io::Error::other("it is DNA or RNA; give the file of its proteins"));
        }
        let (mut parents, mut seen, mut offset) = (Vec::new(), HashSet::new(), 0);
        for chain in letters.split(|&it| it == STOP) {
            for span in spans_of(chain, false).into_iter().filter(|it| it.len() <= MAX_LENGTH) {
                if seen.insert((&chain[span.clone()], span.start <= 1)) {
                    parents.extend(forms_of(
                        &chain[span.clone()],
                        offset + span.start,
                        span.start <= 1,
                    ));
                }
            }
            offset += chain.len() + 1;
            if parents.len() > MAX_PARENTS {
                return Err(too_large());
            }
        }
        drop(seen);
        parents.sort_by(|a, b| a.mass.total_cmp(&b.mass));
        let mut all = Parents { letters, parents, bins: Vec::new() };
        all.bins = all.index();
        Ok(all)
    }

    /// Counted first, so that no list grows beyond its need.
    fn index(&self) -> Vec<Vec<u32>> {
        let for_each_side = |visit: &mut dyn FnMut(usize, u32)| {
            for (parent, number) in self.parents.iter().zip(0..) {
                let (prefixes, mass) = ladder(&self.residues_of(parent));
                let sides = prefixes.into_iter().flat_map(|b| [b, mass - b]);
                sides.filter(|it| SIDES.contains(it)).for_each(|side| visit(bin_of(side), number));
            }
        };
        let mut counts = vec![0; bin_of(SIDES.end) + 1];
        for_each_side(&mut |bin, _| counts[bin] += 1);
        let mut bins = Vec::from_iter(counts.into_iter().map(Vec::with_capacity));
        for_each_side(&mut |bin, number| bins[bin].push(number));
        bins
    }

    fn residues_of(&self, parent: &Parent) -> Vec<Residue> {
        let letters = &self.letters[parent.start as usize..][..parent.length.into()];
        let usual = |&letter| Residue::usual(letter).expect("a parent has only known residues");
        let mut residues = Vec::from_iter(letters.iter().map(usual));
        residues[usize::from(parent.site)].mass += FORMS[usize::from(parent.form)];
        residues
    }

    /// Those with the most sides among the fragments.
    pub(super) fn likeliest(&self, fragments: &Fragments) -> Vec<Vec<Residue>> {
        let number_at =
            |mass: f64| self.parents.partition_point(|it| f64::from(it.mass) < mass) as u32;
        let [first, end] = [-MAX_SHIFT, MAX_SHIFT].map(|shift| number_at(fragments.mass + shift));
        let sides = fragments.weighted.iter().flat_map(|it| [it.0, fragments.mass - it.0]);
        let mut counts = vec![0_u8; (end - first) as usize];
        for side in sides.filter(|it| SIDES.contains(it)) {
            let reach = fragments.tolerance_at(side) - BIN_DA / 2.0;
            for bin in (bin_of(side - reach.max(0.0))..=bin_of(side + reach.max(0.0)))
                .filter_map(|at| self.bins.get(at))
            {
                let [from, to] = [first, end].map(|limit| bin.partition_point(|&it| it < limit));
                for number in &bin[from..to] {
                    let count = &mut counts[(number - first) as usize];
                    *count = count.saturating_add(1);
                }
            }
        }
        let counted = counts.into_iter().zip(first..).filter(|it| it.0 >= MIN_SIDES);
        let mut best = Vec::from_iter(counted.map(|(count, number)| (Reverse(count), number)));
        if best.len() > SHORTLIST {
            best.select_nth_unstable(SHORTLIST);
            best.truncate(SHORTLIST);
        }
        best.sort_unstable();
        best.into_iter().map(|it| self.residues_of(&self.parents[it.1 as usize])).collect()
    }
}

/// None if a residue is ambiguous.
fn forms_of(letters: &[u8], start: usize, starts_protein: bool) -> impl Iterator<Item = Parent> {
    let residues = letters.iter().map(|&it| Some(Residue::usual(it)?.mass)).sum::<Option<f64>>();
    let oxidised = letters.iter().zip(0..).filter(|it| *it.0 == b'M').map(|(_, site)| (1, site));
    let at_start = [(0, true), (2, starts_protein), (3, letters[0] == b'Q')];
    let forms = at_start.into_iter().filter(|it| it.1).map(|(form, _)| (form, 0)).chain(oxidised);
    forms.filter_map(move |(form, site): (u8, u8)| {
        let mass = (residues? + crate::ions::WATER + FORMS[usize::from(form)]) as f32;
        Some(Parent { mass, start: start as u32, length: letters.len() as u8, form, site })
    })
}

fn bin_of(mass: f64) -> usize {
    (mass / BIN_DA) as usize
}
