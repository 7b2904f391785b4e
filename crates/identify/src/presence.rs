//! Which samples have which proteins, and how often such a claim is wrong.
//!
//! A claim is about one protein group in one sample. A winning decoy names a real peptide of a
//! library, so it makes claims as a wrong target does, and the two compete for each.
//! Invariant: all of a claim but its q-value comes from its own sample, the group included.
//! `journal/samples-by-proteins.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;

use api::Winner;

use crate::q_value::estimate_with;
use crate::warnings::LEAST_ERROR;
use crate::{Excerpt, ProteinGroup, Proteins, Sample};

/// How far a sample's peptides prove a protein group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Its q-value is within the false discovery rate.
    WithinRate,
    /// It has two unique peptides, and no decoy of the sample is as good. Few claims cannot reach that rate.
    TwoPeptides,
    /// Neither of those.
    Weak,
    /// Other groups explain all its specific peptides.
    NoUniquePeptide,
    /// Most of the sample is of something that is neither in the FASTA file nor in a background.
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

/// A protein is known by its place in the FASTA file.
#[derive(Clone, Debug, Default)]
pub struct Presence {
    samples: Vec<SampleClaims>,
    /// How many claims have a q-value, without copies, and the lowest that any has.
    pub competing: usize,
    pub least_q_value: Option<f64>,
}

#[derive(Clone, Debug, Default)]
struct SampleClaims {
    /// The fewest that explain the sample. Each has the proteins that it cannot tell apart.
    groups: Vec<(Vec<u32>, Claim)>,
    /// For each of those proteins, its place in `groups`.
    group_of: HashMap<u32, usize>,
    /// For any protein, its confident sequences: each has a number, and its spectra if it is specific.
    sequences: HashMap<u32, Vec<(usize, Option<usize>)>>,
}

/// A sequence, and the margins of its spectra in one sample.
type Ground<'a> = (&'a str, &'a [f64]);
/// For each sequence, the proteins that have it anywhere.
type Holders<'a> = HashMap<&'a str, Vec<u32>>;

/// The better side of one claim.
struct Contest<'a> {
    /// The sample and its group, if the claim has a target.
    claim: Option<(usize, usize)>,
    winner: Winner,
    grounds: Vec<Ground<'a>>,
}

impl Presence {
    /// `background` has the sequences that other proteins of the samples have too, if those were given.
    pub fn judge(
        samples: &[Sample],
        excerpt: &Excerpt,
        background: Option<&HashMap<String, String>>,
        fdr: f64,
    ) -> io::Result<Presence> {
        let is_specific = |sequence: &str| !background.is_some_and(|it| it.contains_key(sequence));
        let holders =
            excerpt.holders(samples.iter().flat_map(Sample::sequences).map(|it| &**it).collect());
        let (mut presence, mut contests) = (Presence::default(), Vec::new());
        for (number, sample) in samples.iter().enumerate() {
            let (mut own, grounds) = SampleClaims::of(sample, excerpt, &holders, is_specific)?;
            contests.extend(own.compete((number, sample), grounds, &holders, is_specific));
            presence.samples.push(own);
        }

        contests.sort_by(|a, b| b.winner.margin.total_cmp(&a.winner.margin));
        let mut seen = HashSet::new();
        let is_first = Vec::from_iter(contests.iter().map(|it| are_new(&it.grounds, &mut seen)));
        // Near-isomers have no decoys. They are few among the peptides, but each can make a claim of
        // its own, where the right peptides share theirs.
        let margins = best_margins(samples);
        let isomers = |score| LEAST_ERROR * margins.partition_point(|&it| it >= score) as f64;
        let winners = Vec::from_iter(contests.iter().map(|it| &it.winner));
        let q_values = estimate_with(&winners, &is_first, isomers);
        for ((contest, is_first), q_value) in contests.iter().zip(is_first).zip(q_values) {
            let Some((sample, group)) = contest.claim else { continue };
            let claim = &mut presence.samples[sample].groups[group].1;
            claim.q_value = q_value;
            if q_value <= fdr && claim.finding != Finding::NoBackground {
                claim.finding = Finding::WithinRate;
            }
            presence.competing += usize::from(is_first);
            presence.least_q_value = Some(q_value.min(presence.least_q_value.unwrap_or(1.0)));
        }
        Ok(presence)
    }

    /// Only one of the sample's own [groups](Presence::groups) has unique peptides, and so can be detected.
    pub fn claim(&self, sample: usize, proteins: &[u32]) -> Claim {
        let own = &self.samples[sample];
        own.group_that_is(proteins).map_or_else(|| own.count(proteins), |at| own.groups[at].1)
    }

    /// Whether just these `proteins`, in any order, are one of the sample's groups.
    pub fn is_group(&self, sample: usize, proteins: &[u32]) -> bool {
        self.samples[sample].group_that_is(proteins).is_some()
    }

    /// The fewest groups that explain the sample's specific peptides.
    pub fn groups(&self, sample: usize) -> impl Iterator<Item = &[u32]> {
        self.samples[sample].groups.iter().map(|it| &it.0[..])
    }
}

impl SampleClaims {
    /// Also gives the unique peptides of each group. No claim has been held against a decoy yet.
    fn of<'a>(
        sample: &'a Sample,
        excerpt: &Excerpt,
        holders: &Holders,
        is_specific: impl Fn(&str) -> bool,
    ) -> io::Result<(SampleClaims, Vec<Vec<Ground<'a>>>)> {
        let sequences = sample.confident.keys();
        let places = sequences.clone().filter_map(|it| holders.get(&**it)).flatten();
        let proteins = Proteins::infer_among(
            BTreeSet::from_iter(places).into_iter().map(|it| (it, &excerpt.entries[it])),
            &sequences.clone().map(|it| (it.clone(), is_specific(it))).collect(),
            &[sequences.clone().cloned().collect()],
        )?;
        let known =
            sequences.filter(|it| proteins.occurrences.contains_key(*it) || !is_specific(it));
        let is_explained = 2 * known.count() >= sample.confident.len();

        let leaders = HashSet::from_iter(proteins.groups.iter().map(|it| it.proteins[0]));
        let (mut own, mut grounds) = (SampleClaims::default(), Vec::new());
        for (number, (sequence, occurrences)) in proteins.occurrences.iter().enumerate() {
            let spectra = is_specific(sequence).then(|| sample.confident[sequence].len());
            for it in occurrences {
                own.sequences
                    .entry(proteins.proteins[it.protein].place)
                    .or_default()
                    .push((number, spectra));
            }
        }
        for group in &proteins.groups {
            let (members, unique) = members_of(group, &proteins, &leaders);
            let places = members.into_iter().map(|it| proteins.proteins[it].place);
            let places = Vec::from_iter(places.filter(|it| !own.group_of.contains_key(it)));
            if places.is_empty() {
                continue;
            }
            let mut claim = Claim { unique_peptides: unique.len(), ..own.count(&places) };
            if !unique.is_empty() {
                claim.finding = if is_explained { Finding::Weak } else { Finding::NoBackground };
            }
            own.group_of.extend(places.iter().map(|&it| (it, own.groups.len())));
            own.groups.push((places, claim));
            let ground = |it| sample.confident.get_key_value(it).map(|it| (&**it.0, &**it.1));
            grounds.push(unique.into_iter().filter_map(ground).collect());
        }
        Ok((own, grounds))
    }

    fn group_that_is(&self, proteins: &[u32]) -> Option<usize> {
        let at = *self.group_of.get(proteins.first()?)?;
        let are_members = proteins.iter().all(|it| self.group_of.get(it) == Some(&at));
        (are_members && proteins.len() == self.groups[at].0.len()).then_some(at)
    }

    /// The peptides that any of the `proteins` has, of which none is known to be unique.
    fn count(&self, proteins: &[u32]) -> Claim {
        let sequences = proteins.iter().filter_map(|it| self.sequences.get(it)).flatten();
        let mut claim = Claim::NONE;
        for &(_, spectra) in BTreeSet::from_iter(sequences) {
            let Some(spectra) = spectra else {
                claim.shared_peptides += 1;
                continue;
            };
            claim.specific_peptides += 1;
            claim.spectra += spectra;
            claim.finding = Finding::NoUniquePeptide;
        }
        claim
    }

    /// Holds each group's `grounds` against the sample's decoys.
    fn compete<'a>(
        &mut self,
        (number, sample): (usize, &'a Sample),
        grounds: Vec<Vec<Ground<'a>>>,
        holders: &Holders,
        is_specific: impl Fn(&str) -> bool,
    ) -> Vec<Contest<'a>> {
        // By a group's first protein: the targets and the decoys.
        let mut sides = BTreeMap::<u32, [Vec<Ground>; 2]>::new();
        for ((places, _), own) in self.groups.iter().zip(grounds).filter(|it| !it.1.is_empty()) {
            sides.entry(places[0]).or_default()[0] = own;
        }
        for (sequence, margins) in sample.decoys.iter().filter(|it| is_specific(it.0)) {
            let Some(places) = holders.get(&**sequence) else { continue };
            let group = places.iter().find_map(|it| self.group_of.get(it));
            let place = group.map_or(places[0], |&it| self.groups[it].0[0]);
            sides.entry(place).or_default()[1].push((sequence, margins));
        }
        let contests = Vec::from_iter(sides.into_iter().map(|(place, [targets, decoys])| {
            let [target, decoy] = [&targets, &decoys].map(|it| apart(it).sum::<f64>());
            Contest {
                claim: (!targets.is_empty()).then(|| (number, self.group_of[&place])),
                winner: Winner {
                    peptide: String::new(),
                    margin: target.max(decoy),
                    decoy: decoy >= target,
                },
                grounds: if decoy >= target { decoys } else { targets },
            }
        }));
        let decoys = contests.iter().filter(|it| it.winner.decoy);
        let best_decoy = decoys.fold(0.0, |best, it| it.winner.margin.max(best));
        for Contest { claim, winner, grounds } in &contests {
            let Some(claim) = claim.map(|(_, group)| &mut self.groups[group].1) else { continue };
            if claim.finding == Finding::Weak
                && winner.margin > best_decoy
                && apart(grounds).count() >= 2
            {
                claim.finding = Finding::TwoPeptides;
            }
        }
        contests
    }
}

/// The group's proteins, and the sequences that are evidence of it alone. Any other protein that has
/// all of those explains the sample as well, and so is a member too.
fn members_of<'a>(
    group: &'a ProteinGroup,
    proteins: &Proteins,
    leaders: &HashSet<usize>,
) -> (Vec<usize>, Vec<&'a String>) {
    let is_evidence = |sequence: &String, protein: usize| {
        // A file of strains has thousands with one peptide. They are in the order of the proteins.
        let all = &proteins.occurrences[sequence];
        all.binary_search_by_key(&protein, |it| it.protein).is_ok_and(|at| all[at].is_evidence)
    };
    let unique = Vec::from_iter(group.sequences.iter().filter(|&sequence| {
        let holders = proteins.occurrences[sequence].iter();
        is_evidence(sequence, group.proteins[0])
            && holders.filter(|it| leaders.contains(&it.protein)).count() == 1
    }));
    let has_all =
        |&&it: &&usize| !unique.is_empty() && unique.iter().all(|own| is_evidence(own, it));
    let members = group.proteins.iter().chain(group.subsets.iter().filter(has_all));
    (members.copied().collect(), unique)
}

/// Whether none of the spectra has been `seen`. As for [`crate::Copies`], a spectrum is known by its
/// peptide and its margin. What rests on a copy counts only where it is strongest, so ask best first.
fn are_new<'a>(grounds: &[Ground<'a>], seen: &mut HashSet<(&'a str, u64)>) -> bool {
    let spectra =
        || grounds.iter().flat_map(|it| it.1.iter().map(|margin| (it.0, margin.to_bits())));
    let are_new = spectra().all(|it| !seen.contains(&it));
    seen.extend(spectra());
    are_new
}

/// That of each confident sequence of each sample, without copies, and the highest first.
fn best_margins(samples: &[Sample]) -> Vec<f64> {
    let all = samples.iter().flat_map(|it| &it.confident).map(|it| (&**it.0, &**it.1));
    let (mut all, mut seen) = (Vec::from_iter(all.map(|it| (best(it.1), it))), HashSet::new());
    all.sort_by(|a, b| b.0.total_cmp(&a.0));
    all.into_iter().filter(|it| are_new(&[it.1], &mut seen)).map(|it| it.0).collect()
}

fn best(margins: &[f64]) -> f64 {
    margins.iter().copied().fold(0.0, f64::max)
}

/// A peptide within another, as from a missed cleavage, would repeat the same mistake.
fn apart<'a>(peptides: &'a [Ground]) -> impl Iterator<Item = f64> + 'a {
    let outermost =
        |own: &&Ground| !peptides.iter().any(|it| it.0 != own.0 && it.0.contains(own.0));
    peptides.iter().filter(outermost).map(|outer| {
        peptides.iter().filter(|it| outer.0.contains(it.0)).map(|it| best(it.1)).fold(0.0, f64::max)
    })
}
