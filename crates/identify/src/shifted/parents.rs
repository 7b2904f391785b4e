//! The peptides of a FASTA file, indexed to find those from which a spectrum differs by any one shift.
//!
//! Each bond of such a parent has one side without the shift. That side weighs as much as a
//! fragment does, or as the precursor less a fragment. So the shift need not be known.

use std::cmp::Reverse;
use std::io::{self, BufRead};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::MAX_SHIFT;
use super::explanation::{Residue, mass_of};
use super::fragments::Fragments;
use super::sides::{BIN_DA, BLOCK_PARENTS, SIDES, SideIndex, bin_of};
use crate::digest::{base_count, is_nucleic, spans_of};
use crate::fasta::{STOP, read_fasta};

/// About three human proteomes. Each takes some 90 bytes.
const MAX_PARENTS: usize = 12_000_000;
const MAX_LETTERS: usize = 200_000_000;
const MAX_LENGTH: usize = 40;
const CHAINS_AT_ONCE: usize = 256;
/// So many parents are weighed ion by ion, if they have so many sides.
const SHORTLIST: usize = 40;
const MIN_SIDES: u8 = 4;
/// So many counts are passed over at once if none is high enough.
const COUNTS_AT_ONCE: usize = 128;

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
    /// One for each [`BLOCK_PARENTS`] of them.
    blocks: Vec<SideIndex>,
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
        let mut parents = distinct_parents(&letters).ok_or_else(too_large)?;
        parents.par_sort_by_key(|it| (it.mass.to_bits(), it.start, it.length));
        let mut all = Parents { letters, parents, blocks: Vec::new() };
        all.blocks = all.parents.par_chunks(BLOCK_PARENTS).map(|it| all.index(it)).collect();
        Ok(all)
    }

    fn index(&self, block: &[Parent]) -> SideIndex {
        let (mut sides, mut prefixes) = (Vec::new(), Vec::new());
        for (parent, number) in block.iter().zip(0..=u16::MAX) {
            let mut sum = 0.0;
            prefixes.clear();
            prefixes.extend(self.residues_of(parent).map(|residue| {
                sum += residue.mass;
                sum
            }));
            prefixes.pop();
            let mass = sum + crate::ions::WATER;
            for side in prefixes.iter().flat_map(|&b| [b, mass - b]).filter(|it| SIDES.contains(it))
            {
                sides.push((bin_of(side) as u32, number));
            }
        }
        SideIndex::new(&sides)
    }

    fn residues_of(&self, parent: &Parent) -> impl Iterator<Item = Residue> {
        let letters = &self.letters[parent.start as usize..][..parent.length.into()];
        let (site, added) = (usize::from(parent.site), FORMS[usize::from(parent.form)]);
        letters.iter().enumerate().map(move |(at, &letter)| {
            let usual = Residue::usual(letter).expect("a parent has only known residues");
            Residue { mass: usual.mass + if at == site { added } else { 0.0 }, ..usual }
        })
    }

    /// Those with the most sides among the fragments.
    pub(super) fn likeliest(&self, fragments: &Fragments) -> Vec<Vec<Residue>> {
        let number_at = |mass: f64| self.parents.partition_point(|it| f64::from(it.mass) < mass);
        let [first, end] = [-MAX_SHIFT, MAX_SHIFT].map(|shift| number_at(fragments.mass + shift));
        let sides = fragments.weighted.iter().flat_map(|it| [it.0, fragments.mass - it.0]);
        let bins = Vec::from_iter(sides.filter(|it| SIDES.contains(it)).map(|side| {
            let reach = (fragments.tolerance_at(side) - BIN_DA / 2.0).max(0.0);
            bin_of(side - reach)..=bin_of(side + reach)
        }));
        // On a tie the lighter parent wins, so a later one needs more sides than the last of a full list.
        let (mut best, mut least) = (Vec::new(), MIN_SIDES);
        let mut counts = [0; BLOCK_PARENTS];
        for block in first / BLOCK_PARENTS..end.div_ceil(BLOCK_PARENTS) {
            let base = block * BLOCK_PARENTS;
            let own = first.max(base) - base..(end - base).min(BLOCK_PARENTS);
            counts[own.clone()].fill(0);
            self.blocks[block].count(&bins, &mut counts);
            for (some, at) in counts[own.clone()]
                .chunks(COUNTS_AT_ONCE)
                .zip((base + own.start..).step_by(COUNTS_AT_ONCE))
            {
                if some.iter().fold(0, |most, &it| it.max(most)) < least {
                    continue;
                }
                let enough = some.iter().zip(at..).filter(|it| *it.0 >= least);
                best.extend(enough.map(|(&count, number)| (Reverse(count), number)));
                if best.len() >= 2 * SHORTLIST {
                    let (_, (Reverse(last), _), _) = best.select_nth_unstable(SHORTLIST - 1);
                    least = last.saturating_add(1);
                    best.truncate(SHORTLIST);
                }
            }
        }
        best.sort_unstable();
        best.into_iter()
            .take(SHORTLIST)
            .map(|it| self.residues_of(&self.parents[it.1]).collect())
            .collect()
    }
}

/// In any order. `None` if they are too many.
fn distinct_parents(letters: &[u8]) -> Option<Vec<Parent>> {
    let mut end = 0;
    let chains = Vec::from_iter(letters.split(|&it| it == STOP).map(|chain| {
        end += chain.len() + 1;
        (end - chain.len() - 1, chain)
    }));
    // Only peptides of one length can be alike, so the lengths are sorted out side by side.
    let by_length = |some: &[(usize, &[u8])]| {
        let mut starts = vec![Vec::new(); MAX_LENGTH + 1];
        for (offset, chain) in some {
            for span in spans_of(chain, false).into_iter().filter(|it| it.len() <= MAX_LENGTH) {
                starts[span.len()].push(((offset + span.start) as u32, span.start <= 1));
            }
        }
        starts
    };
    let parts: Vec<_> = chains.par_chunks(CHAINS_AT_ONCE).map(by_length).collect();
    let count = AtomicUsize::new(0);
    let of_length = |length: usize| {
        let (mut parents, mut seen) = (Vec::new(), FxHashSet::default());
        for part in &parts {
            let before = parents.len();
            for &(start, starts_protein) in &part[length] {
                let own = &letters[start as usize..][..length];
                if seen.insert((own, starts_protein)) {
                    parents.extend(forms_of(own, start as usize, starts_protein));
                }
            }
            let added = parents.len() - before;
            (count.fetch_add(added, Relaxed) + added <= MAX_PARENTS).then_some(())?;
        }
        Some(parents)
    };
    Some((0..=MAX_LENGTH).into_par_iter().map(of_length).collect::<Option<Vec<_>>>()?.concat())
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
