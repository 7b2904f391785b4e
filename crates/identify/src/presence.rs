//! Which samples have which proteins, and how often such a claim is wrong.
//!
//! A claim is about one protein group in one sample. A winning decoy names a real peptide of a
//! library, so it makes claims as a wrong target does, and the two compete for each.
//! `journal/samples-by-proteins.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use api::Winner;
use formats::CONFIDENT_MARGIN;

use crate::q_value::{estimate_with, least_margin};
use crate::warnings::LEAST_ERROR;
use crate::{Excerpt, Proteins, sequence_of};

/// What one sample's spectra say. Sequences are bare residues, with I written as L.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// Those of the confident matches, each with its count of spectra and its best margin.
    confident: BTreeMap<String, (usize, f64)>,
    /// Those of the decoys that would have been confident as targets, each with its best margin.
    decoys: BTreeMap<String, f64>,
}

impl Sample {
    /// `winners` are those of one whole file.
    pub fn of(winners: &[Winner]) -> Sample {
        let (least, mut sample) = (least_margin(winners), Sample::default());
        // A blank's decoys tell of chance too, though it has no margin that would be confident.
        let least_of_decoys = if least.is_finite() { least } else { CONFIDENT_MARGIN };
        for Winner { peptide, margin, decoy } in winners {
            let counts = *margin >= if *decoy { least_of_decoys } else { least };
            let Some(sequence) = counts.then(|| sequence_of(peptide)).flatten() else { continue };
            let best = if *decoy {
                sample.decoys.entry(sequence).or_default()
            } else {
                let (spectra, best) = sample.confident.entry(sequence).or_default();
                *spectra += 1;
                best
            };
            *best = margin.max(*best);
        }
        sample
    }

    pub fn sequences(&self) -> impl Iterator<Item = &String> {
        self.confident.keys().chain(self.decoys.keys())
    }
}

/// How far a sample's peptides prove a protein group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Its q-value is within the false discovery rate.
    WithinRate,
    /// It has two unique peptides, and no decoy is as good. Few claims cannot reach that rate.
    TwoPeptides,
    /// Neither of those.
    Weak,
    /// Other groups explain all its specific peptides.
    NoUniquePeptide,
    /// No background was given, and most of the sample or the study is of something that the FASTA file lacks.
    NoBackground,
    NoSpecificPeptide,
}

impl Finding {
    pub fn is_detected(self) -> bool {
        matches!(self, Finding::WithinRate | Finding::TwoPeptides)
    }
}

/// One protein group in one sample. Only confident matches count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Claim {
    /// The sequences that the background lacks, and their spectra.
    pub specific_peptides: usize,
    pub spectra: usize,
    /// Those of them that no other group has.
    pub unique_peptides: usize,
    /// The sequences that the background has too.
    pub shared_peptides: usize,
    pub q_value: f64,
    pub finding: Finding,
}

impl Claim {
    pub const NONE: Claim = Claim {
        specific_peptides: 0,
        spectra: 0,
        unique_peptides: 0,
        shared_peptides: 0,
        q_value: 1.0,
        finding: Finding::NoSpecificPeptide,
    };
}

#[derive(Clone, Debug, Default)]
pub struct Presence {
    /// By the sample, and the protein's place in the FASTA file. A group has that of its first.
    claims: BTreeMap<(usize, u32), Claim>,
    /// How many claims have a q-value, and the lowest that any has.
    pub competing: usize,
    pub least_q_value: Option<f64>,
}

impl Presence {
    /// `proteins` were inferred from `excerpt`, for all `samples` together. `background` has the
    /// sequences that other proteins of the samples have too, if those were given.
    pub fn judge(
        samples: &[Sample],
        (excerpt, proteins): (&Excerpt, &Proteins),
        background: Option<&HashMap<String, String>>,
        fdr: f64,
    ) -> Presence {
        let is_specific = |sequence: &str| !background.is_some_and(|it| it.contains_key(sequence));
        let place_of = |protein: usize| proteins.proteins[protein].place;
        let leaders = HashSet::<_>::from_iter(proteins.groups.iter().map(|it| it.proteins[0]));
        let mut presence = Presence::default();
        // For each claim, its unique sequences with their margins.
        let mut grounds = BTreeMap::<(usize, u32), Vec<(&str, f64)>>::new();
        // For each sample, how many of its peptides the proteins have, and how many it has.
        let mut shares = Vec::new();
        for (number, sample) in samples.iter().enumerate() {
            let mut explained = 0;
            for (sequence, &(spectra, margin)) in &sample.confident {
                let Some(occurrences) = proteins.occurrences.get(sequence) else { continue };
                explained += 1;
                let groups = occurrences.iter().filter(|it| leaders.contains(&it.protein)).count();
                for occurrence in occurrences {
                    let key = (number, place_of(occurrence.protein));
                    let claim = presence.claims.entry(key).or_insert(Claim::NONE);
                    if !is_specific(sequence) {
                        claim.shared_peptides += 1;
                        continue;
                    }
                    claim.specific_peptides += 1;
                    claim.spectra += spectra;
                    claim.finding = Finding::NoUniquePeptide;
                    if groups == 1
                        && leaders.contains(&occurrence.protein)
                        && occurrence.is_evidence
                    {
                        claim.unique_peptides += 1;
                        grounds.entry(key).or_default().push((sequence, margin));
                    }
                }
            }
            shares.push((explained, sample.confident.len()));
        }
        // A small sample may have only conserved peptides by chance, so the others count too.
        let of_all = shares.iter().fold((0, 0), |sum, own| (sum.0 + own.0, sum.1 + own.1));
        let is_explained = |sample: usize| {
            background.is_some() || [shares[sample], of_all].iter().all(|it| 2 * it.0 >= it.1)
        };

        let leaders = HashSet::<u32>::from_iter(leaders.into_iter().map(place_of));
        let decoys = samples.iter().flat_map(|it| it.decoys.keys().map(String::as_str));
        let holders = excerpt.holders(decoys.filter(|it| is_specific(it)).collect());
        let mut rivals = BTreeMap::<(usize, u32), Vec<(&str, f64)>>::new();
        for (number, sample) in samples.iter().enumerate() {
            for (sequence, &margin) in &sample.decoys {
                let Some(places) = holders.get(sequence.as_str()) else { continue };
                let place = places.iter().find(|it| leaders.contains(it)).unwrap_or(&places[0]);
                rivals.entry((number, *place)).or_default().push((sequence, margin));
            }
        }

        let keys = Vec::from_iter(BTreeSet::from_iter(grounds.keys().chain(rivals.keys())));
        let winners = Vec::from_iter(keys.iter().map(|&key| {
            let [target, decoy] =
                [&grounds, &rivals].map(|side| side.get(key).map_or(0.0, score_of));
            Winner {
                peptide: format!("{key:?}"),
                margin: target.max(decoy),
                decoy: decoy >= target,
            }
        }));
        let best_decoy = winners.iter().filter(|it| it.decoy).fold(0.0, |a, b| b.margin.max(a));
        // Near-isomers have no decoys. They are few among the peptides, but each can make a claim of
        // its own, where the right peptides share theirs.
        let mut margins =
            Vec::from_iter(samples.iter().flat_map(|it| it.confident.values().map(|it| it.1)));
        margins.sort_by(|a, b| b.total_cmp(a));
        let isomers = |score| LEAST_ERROR * margins.partition_point(|&it| it >= score) as f64;
        let q_values = estimate_with(&Vec::from_iter(&winners), isomers);
        for ((key, winner), q_value) in keys.into_iter().zip(&winners).zip(q_values) {
            let (Some(claim), Some(own)) = (presence.claims.get_mut(key), grounds.get(key)) else {
                continue;
            };
            claim.q_value = q_value;
            claim.finding = if !is_explained(key.0) {
                Finding::NoBackground
            } else if q_value <= fdr {
                Finding::WithinRate
            } else if winner.margin > best_decoy && apart(own).count() >= 2 {
                Finding::TwoPeptides
            } else {
                Finding::Weak
            };
            presence.competing += 1;
            presence.least_q_value = Some(q_value.min(presence.least_q_value.unwrap_or(1.0)));
        }
        presence
    }

    /// `place` is that of a protein in the FASTA file.
    pub fn claim(&self, sample: usize, place: u32) -> Claim {
        self.claims.get(&(sample, place)).copied().unwrap_or(Claim::NONE)
    }

    pub fn findings(&self) -> impl Iterator<Item = (usize, Finding)> {
        self.claims.iter().map(|((sample, _), claim)| (*sample, claim.finding))
    }
}

/// A peptide within another, as from a missed cleavage, would repeat the same mistake.
fn apart<'a>(peptides: &'a [(&str, f64)]) -> impl Iterator<Item = f64> + 'a {
    let outermost =
        |own: &&(&str, f64)| !peptides.iter().any(|it| it.0 != own.0 && it.0.contains(own.0));
    peptides.iter().filter(outermost).map(|outer| {
        peptides.iter().filter(|it| outer.0.contains(it.0)).fold(0.0, |best, it| it.1.max(best))
    })
}

fn score_of<'a>(peptides: &impl AsRef<[(&'a str, f64)]>) -> f64 {
    apart(peptides.as_ref()).sum()
}
