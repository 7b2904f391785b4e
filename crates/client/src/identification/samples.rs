//! The table of samples by proteins.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;

use identify::{Claim, Finding, Presence, sequence_of};
use serde::Serialize;

use super::Identification;
use super::reference::{Holding, Reference};
use crate::printable;
use crate::tables::Fill::{Number, Plain, Text, Whole};
use crate::tables::{Sheet, TypedColumn, fill};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Detected,
    Candidate,
    NotDetected,
    NotSearchable,
}

impl State {
    pub(super) fn as_str(self) -> &'static str {
        match self {
            State::Detected => "detected",
            State::Candidate => "candidate",
            State::NotDetected => "not_detected",
            State::NotSearchable => "not_searchable",
        }
    }
}

#[derive(Default)]
pub(super) struct Study {
    pub presence: Presence,
    /// The run's groups, and then every other protein if the labs were asked about them all.
    pub groups: Vec<Group>,
}

pub(super) struct Group {
    /// That of its first protein in the FASTA file.
    place: u32,
    pub accessions: Vec<String>,
    pub description: String,
    /// For each file: whether a lab that it covered holds a specific peptide.
    is_searchable: Vec<bool>,
}

impl Study {
    pub fn cell(&self, file: usize, group: &Group) -> (State, Claim) {
        let claim = self.presence.claim(file, group.place);
        let state = match claim.finding {
            finding if finding.is_detected() => State::Detected,
            Finding::NoSpecificPeptide if group.is_searchable[file] => State::NotDetected,
            Finding::NoSpecificPeptide => State::NotSearchable,
            _ => State::Candidate,
        };
        (state, claim)
    }

    /// How many of the groups have each state in a file.
    pub fn count_states(&self, file: usize) -> BTreeMap<State, usize> {
        let all = [State::Detected, State::Candidate, State::NotDetected, State::NotSearchable];
        let mut counts = BTreeMap::from(all.map(|it| (it, 0)));
        self.groups.iter().for_each(|it| *counts.entry(self.cell(file, it).0).or_default() += 1);
        counts
    }
}

impl Identification {
    /// Says of each protein group which files have it. Call it once the proteins are inferred.
    pub fn judge_samples(&mut self) {
        let Some(reference) = &self.reference else { return };
        let Reference { excerpt, background, holdings, .. } = reference;
        let proteins = (excerpt, &self.proteins);
        let presence =
            Presence::judge(&self.samples, proteins, background.as_ref(), self.settings.fdr);

        let place_of = |protein: &usize| self.proteins.proteins[*protein].place;
        let mut listed = Vec::from_iter(
            self.proteins.groups.iter().map(|it| Vec::from_iter(it.proteins.iter().map(place_of))),
        );
        let grouped = HashSet::<u32>::from_iter(listed.iter().flatten().copied());
        let others =
            excerpt.entries.keys().filter(|it| holdings.is_some() && !grouped.contains(it));
        listed.extend(others.map(|&place| vec![place]));

        let mut held = holdings.clone().unwrap_or_default();
        for (sequence, labs) in self.holdings_of_hits() {
            let occurrences = self.proteins.occurrences.get(&sequence).into_iter().flatten();
            for occurrence in occurrences.filter(|_| reference.is_specific(&sequence)) {
                held.entry(place_of(&occurrence.protein)).or_default().extend(labs.iter().cloned());
            }
        }
        let group_of = |places: Vec<u32>| {
            let names = |place| excerpt.entries[place].accession_and_description();
            let labs = || places.iter().filter_map(|it| held.get(it)).flatten();
            let is_searchable =
                self.files.iter().map(|file| labs().any(|it| it.is_within(&file.coverage)));
            Group {
                place: places[0],
                accessions: places.iter().map(|it| names(it).0.to_owned()).collect(),
                description: names(&places[0]).1.to_owned(),
                is_searchable: is_searchable.collect(),
            }
        };
        self.study = Study { presence, groups: listed.into_iter().map(group_of).collect() };
        for (number, file) in self.files.iter_mut().enumerate() {
            file.protein_groups = Some(self.study.count_states(number));
        }
        self.warn_of_samples();
    }

    /// The sequences of all best matches, believed or not, each with the labs that are known by that to hold it.
    pub(super) fn holdings_of_hits(&self) -> HashMap<String, BTreeSet<Holding>> {
        let mut all = HashMap::<_, BTreeSet<_>>::new();
        for psm in self.psms() {
            let Some(sequence) = sequence_of(&psm.target.peptide) else { continue };
            let retired = self.files[psm.spectrum.scan.file].coverage.retired_count(&psm.hit.lab);
            let holding = Holding { lab: psm.hit.lab, deposits: psm.hit.deposit, retired };
            all.entry(sequence).or_default().insert(holding);
        }
        all
    }

    fn warn_of_samples(&mut self) {
        let (presence, fdr) = (&self.study.presence, self.settings.fdr);
        if presence.least_q_value.is_some_and(|least| least > fdr) {
            self.warnings.push(format!(
                "The files' protein groups, {} in all, are too few for an error rate of {fdr}. In \
                 samples.tsv a group is then `detected` only if it has two peptides of its own, and \
                 beats every decoy.",
                presence.competing
            ));
        }
        let unexplained = presence.findings().filter(|it| it.1 == Finding::NoBackground);
        let files = BTreeSet::from_iter(unexplained.map(|it| it.0));
        if let Some(&first) = files.first() {
            let more = match files.len() - 1 {
                0 => String::new(),
                more => format!(" and {more} more files"),
            };
            self.warnings.push(format!(
                "No protein is `detected` in {}{more}, because the FASTA file lacks most of the \
                 confident peptides. Give the other proteins with --background.",
                printable(&self.files[first].file)
            ));
        }
    }

    /// Which proteins the table has rows for, in a sentence, unless it has them for all.
    pub fn limit_of_samples(&self) -> Option<&'static str> {
        let reference = self.reference.as_ref().filter(|it| it.holdings.is_none())?;
        Some(if reference.excerpt.is_whole {
            "The table of samples has only the groups that were found, because no merged run has \
             looked up these proteins. For the others, give one run this --fasta and --background."
        } else {
            "The table of samples has only the groups that were found, because the FASTA file has \
             over 10,000 proteins or 100,000 peptides."
        })
    }
}

pub(super) fn table(run: &Identification, sheet: &mut dyn Sheet) -> io::Result<()> {
    struct Row<'a> {
        file: usize,
        group: &'a Group,
        state: State,
        claim: Claim,
    }
    let reason = |finding| match finding {
        Finding::WithinRate => "q_value",
        Finding::TwoPeptides => "two_peptides",
        Finding::Weak => "weak",
        Finding::NoUniquePeptide => "no_unique_peptide",
        Finding::NoBackground => "no_background",
        Finding::NoSpecificPeptide => "",
    };
    let missing = |file: usize| run.files[file].coverage.wanted_but_missing().count();
    let missing = Vec::from_iter((0..run.files.len()).map(missing));
    let columns: &[TypedColumn<Row>] = &[
        ("file", Text(&|it| run.files[it.file].file.clone())),
        ("proteins", Text(&|it| it.group.accessions.join(";"))),
        ("state", Plain(&|it| it.state.as_str().to_owned())),
        ("protein_q_value", Number(&|it| it.claim.q_value)),
        ("reason", Plain(&|it| reason(it.claim.finding).to_owned())),
        ("specific_peptides", Whole(&|it| it.claim.specific_peptides as i64)),
        ("unique_peptides", Whole(&|it| it.claim.unique_peptides as i64)),
        ("shared_peptides", Whole(&|it| it.claim.shared_peptides as i64)),
        ("spectra", Whole(&|it| it.claim.spectra as i64)),
        ("description", Text(&|it| it.group.description.clone())),
        ("specificity", Plain(&|_| run.specificity().to_owned())),
        ("missing_lab_count", Whole(&|it| missing[it.file] as i64)),
        ("status", Plain(&|_| run.summary.status.as_str().to_owned())),
    ];
    let rows = (0..run.files.len()).flat_map(|file| {
        run.study.groups.iter().map(move |group| {
            let (state, claim) = run.study.cell(file, group);
            Row { file, group, state, claim }
        })
    });
    fill(sheet, (columns, &[]), rows)
}
