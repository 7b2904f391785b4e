//! The table of samples by proteins.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;

use identify::{Finding, Presence, sequence_of};

use super::reach::{Holding, Reach};
use super::reference::Reference;
use super::study::{Cell, Obstacle, Study};
use super::{FileCounts, Identification};
use crate::printable;
use crate::tables::Fill::{Number, Plain, Text, Whole};
use crate::tables::{Sheet, TypedColumn, fill};

/// A file needs so many confident matches, or else one for each so many spectra.
const CONTROL_MATCHES: usize = 10;

impl Identification {
    /// Says of each protein which files have it. Call it once the proteins are inferred.
    pub fn judge_samples(&mut self) -> io::Result<()> {
        let Some(reference) = &self.reference else { return Ok(()) };
        let Reference { excerpt, background, holdings, exhausted, .. } = reference;
        let presence =
            Presence::judge(&self.samples, excerpt, background.as_ref(), self.settings.fdr)?;

        let place_of = |protein: &usize| self.proteins.proteins[*protein].place;
        let mut listed = Vec::from_iter(
            self.proteins.groups.iter().map(|it| Vec::from_iter(it.proteins.iter().map(place_of))),
        );
        let of_files = (0..self.files.len()).flat_map(|file| presence.groups(file));
        listed.extend(of_files.map(<[u32]>::to_vec));
        listed
            .extend(excerpt.entries.keys().filter(|_| excerpt.is_whole).map(|&place| vec![place]));
        let mut taken = HashSet::new();
        listed.iter_mut().for_each(|proteins| proteins.retain(|&it| taken.insert(it)));
        listed.retain(|it| !it.is_empty());

        let (of_hits, mut held) = (self.holdings_of_hits(), HashMap::<u32, Vec<&Holding>>::new());
        held.extend(holdings.iter().flatten().map(|(place, all)| (*place, Vec::from_iter(all))));
        for (sequence, all) in of_hits.iter().filter(|it| reference.is_specific(it.0)) {
            for occurrence in self.proteins.occurrences.get(sequence).into_iter().flatten() {
                held.entry(place_of(&occurrence.protein)).or_default().extend(all);
            }
        }
        let obstacle = |reach: &Reach, protein: u32| {
            let own = || held.get(&protein).into_iter().flatten();
            let obstacle = if own().any(|it| reach.could_match(it, &excerpt.entries[&protein])) {
                return None;
            } else if excerpt.is_whole && holdings.is_none() {
                Obstacle::NotLookedUp
            } else if !own().any(|it| reach.has_deposit_of(it)) {
                Obstacle::Unheld
            } else if excerpt.is_whole && !exhausted.contains(&protein) {
                Obstacle::NotLookedUp
            } else if own().any(|it| reach.has_form_of(it)) {
                Obstacle::OtherEnzyme
            } else {
                Obstacle::OtherForms
            };
            Some((protein, obstacle))
        };
        let (reaches, of_files) = self.reaches();
        let obstacles = reaches
            .iter()
            .map(|reach| taken.iter().filter_map(|&it| obstacle(reach, it)).collect());
        let files = self.files.iter().map(|it| self.obstacle_of(it)).zip(of_files).collect();
        self.study = Study { presence, listed, files, obstacles: obstacles.collect() };
        for (number, file) in self.files.iter_mut().enumerate() {
            file.protein_groups = Some(self.study.count_states(number));
        }
        self.warn_of_samples();
        Ok(())
    }

    /// A file's own confident matches are its positive control. Without them, a wrong tolerance or
    /// a label looks just like absence.
    fn obstacle_of(&self, file: &FileCounts) -> Option<Obstacle> {
        let spectra =
            file.places.clone().map(|place| (self.record(place).0, self.q_values()[place]));
        let (mut with_hits, mut unfit, mut labelled, mut labelled_matches) = (0, 0, 0, 0);
        for (it, q_values) in spectra {
            labelled += usize::from(it.scan.has_reporter_ions);
            labelled_matches += usize::from(it.scan.has_reporter_ions && q_values.confident);
            if it.assessment.target.is_some() {
                let (how, verdict) = (&it.scan.acquisition, it.assessment.verdict);
                with_hits += 1;
                unfit += usize::from(identify::is_unfit(how, verdict, &self.settings.options));
            }
        }
        let matches = file.confident_spectra;
        if 2 * unfit > with_hits {
            Some(Obstacle::UnfitSpectra)
        } else if matches == 0 {
            Some(Obstacle::NoConfidentMatch)
        } else if 2 * labelled > file.spectra && 2 * labelled_matches < matches {
            Some(Obstacle::UnmatchedLabel)
        } else {
            (matches < CONTROL_MATCHES && CONTROL_MATCHES * matches < file.spectra)
                .then_some(Obstacle::FewConfidentMatches)
        }
    }

    /// The accession and the description of the protein at this place of the FASTA file.
    pub(super) fn names_of(&self, place: u32) -> (&str, &str) {
        let entry = self.reference.as_ref().map(|it| &it.excerpt.entries[&place]);
        entry.map(|it| it.accession_and_description()).unwrap_or_default()
    }

    /// The sequences of all best matches, believed or not, each with the labs that are known by that to hold it.
    pub(super) fn holdings_of_hits(&self) -> HashMap<String, BTreeSet<Holding>> {
        let mut all = HashMap::<_, BTreeSet<_>>::new();
        for psm in self.psms() {
            let Some(sequence) = sequence_of(&psm.target.peptide) else { continue };
            let (file, lab) = (&self.files[psm.spectrum.scan.file], psm.hit.lab);
            let (retired, kept) = (file.coverage.retired_count(&lab), file.kept.get(&lab).cloned());
            let form = Some(psm.target.peptide);
            let holding = Holding { lab, deposits: psm.hit.deposit, retired, kept, form };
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
                 beats every decoy of its file.",
                presence.competing
            ));
        }
        let is_unexplained = |&file: &usize| {
            presence
                .groups(file)
                .any(|it| presence.claim(file, it).finding == Finding::NoBackground)
        };
        let files = Vec::from_iter((0..self.files.len()).filter(is_unexplained));
        if let Some(&first) = files.first() {
            let more = match files.len() - 1 {
                0 => String::new(),
                more => format!(" and {more} more files"),
            };
            let (lack, give) = match self.settings.background {
                Some(_) => {
                    ("and the --background lack", "Add the other proteins to the background")
                }
                None => ("lacks", "Give the other proteins with --background"),
            };
            self.warnings.push(format!(
                "No protein is `detected` in {}{more}, because the FASTA file {lack} most of the \
                 confident peptides. {give}.",
                printable(&self.files[first].file)
            ));
        }
    }

    /// What the table cannot say of the proteins that no hit is of, in a sentence.
    pub fn limit_of_samples(&self) -> Option<&'static str> {
        let reference = self.reference.as_ref().filter(|it| it.holdings.is_none())?;
        Some(if reference.excerpt.is_whole {
            "A protein without a hit is `not_searchable`, because the labs were not asked what they \
             hold. Search with --look-up-proteins to ask, which sends them the FASTA file's peptides."
        } else {
            "The table of samples has only the groups that were found, because the FASTA file has \
             over 10,000 proteins or 100,000 peptides."
        })
    }
}

pub(super) fn table(run: &Identification, sheet: &mut dyn Sheet) -> io::Result<()> {
    struct Row<'a> {
        file: usize,
        proteins: &'a [u32],
        cell: Cell,
    }
    let accessions = |row: &Row| Vec::from_iter(row.proteins.iter().map(|&it| run.names_of(it).0));
    let missing = |file: usize| run.files[file].coverage.wanted_but_missing().count();
    let missing = Vec::from_iter((0..run.files.len()).map(missing));
    let columns: &[TypedColumn<Row>] = &[
        ("file", Text(&|it| run.files[it.file].file.clone())),
        ("proteins", Text(&|it| accessions(it).join(";"))),
        ("state", Plain(&|it| it.cell.state.as_str().to_owned())),
        ("protein_q_value", Number(&|it| it.cell.claim.q_value)),
        ("reason", Plain(&|it| it.cell.reason().to_owned())),
        ("specific_peptides", Whole(&|it| it.cell.claim.specific_peptides as i64)),
        ("unique_peptides", Whole(&|it| it.cell.claim.unique_peptides as i64)),
        ("shared_peptides", Whole(&|it| it.cell.claim.shared_peptides as i64)),
        ("spectra", Whole(&|it| it.cell.claim.spectra as i64)),
        ("description", Text(&|it| run.names_of(it.proteins[0]).1.to_owned())),
        ("specificity", Plain(&|_| run.specificity().to_owned())),
        ("missing_lab_count", Whole(&|it| missing[it.file] as i64)),
        ("status", Plain(&|_| run.summary.status.as_str().to_owned())),
    ];
    let rows = (0..run.study.files.len()).flat_map(|file| {
        run.study.rows(file).map(move |(proteins, cell)| Row { file, proteins, cell })
    });
    fill(sheet, (columns, &[]), rows)
}
