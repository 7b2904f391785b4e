//! A run's assessed spectra, before any q-value is counted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use api::{Coverage, IdentifyAnswer, QValues, Status, Winner};
use identify::names_no_peptide;

use super::packed::WholeHit;
use super::{AssessedScan, Packed, Scan};
use crate::RunSummary;

/// The files' spectra must be added in the order of the files.
#[derive(Default)]
pub struct Searched {
    /// Each with the hit behind its assessment's target.
    pub(super) spectra: Packed<(AssessedScan, Option<WholeHit>)>,
    pub(super) files: Vec<SearchedFile>,
    /// The places in `spectra` of the files' winners.
    pub(super) competed: Vec<u32>,
    pub(super) labs_with_nameless_hits: BTreeSet<String>,
    pub summary: RunSummary,
}

#[derive(Clone, Default)]
pub(super) struct SearchedFile {
    pub spectra: usize,
    pub winners: Vec<Winner>,
    /// What all its batches covered. Most files share it with the one before.
    pub coverage: Arc<Coverage>,
}

impl Searched {
    /// `unchecked_labs` is as in [`RunSummary`].
    pub fn new(files: usize, unchecked_labs: BTreeMap<String, String>) -> Searched {
        let mut searched = Searched::default();
        searched.files.resize_with(files, SearchedFile::default);
        searched.summary.unchecked_labs = unchecked_labs;
        searched
    }

    /// Takes one of `scans` for each result. They are all of one file.
    pub fn add(&mut self, batch: IdentifyAnswer, scans: impl Iterator<Item = Scan>) {
        let IdentifyAnswer { mut search, assessments } = batch;
        if self.summary.unchecked_labs.keys().any(|lab| search.coverage.covered.contains_key(lab)) {
            search.status = Status::Partial;
        }
        self.summary.add(&search);
        let (status, stale_members) = (search.status, search.coverage.stale_members);
        let labs_missing = search.coverage.wanted_but_missing().count();
        self.labs_with_nameless_hits.append(&mut search.coverage.nameless);
        let results = search.results.into_iter().zip(assessments).zip(scans);
        for (place, ((result, assessment), scan)) in results.enumerate() {
            if place == 0 {
                self.narrow_coverage(scan.file, &search.coverage);
            }
            // A gateway of 0.4.0 leaves them among the hits.
            let nameless = result.hits.iter().filter(|hit| names_no_peptide(&hit.peptide));
            self.labs_with_nameless_hits.extend(nameless.map(|hit| hit.lab.clone()));
            let peptide = assessment.target.as_ref().map(|target| &target.peptide);
            let hit = result.hits.into_iter().find(|hit| Some(&hit.peptide) == peptide);
            let context = hit.as_ref().and_then(|it| crate::context_of(it, &search.deposits));
            let spectrum = AssessedScan {
                scan,
                id: result.id,
                assessment,
                context: crate::contexts::context_cell(context),
                q_values: QValues::NONE,
                labs_missing,
                status,
                stale_members,
            };
            self.push((spectrum, hit.map(WholeHit)));
        }
    }

    pub(super) fn push(&mut self, record: (AssessedScan, Option<WholeHit>)) {
        let file = &mut self.files[record.0.scan.file];
        file.spectra += 1;
        if let Some(winner) = &record.0.assessment.winner {
            file.winners.push(winner.clone());
            self.competed.push(self.spectra.len() as u32);
        }
        self.spectra.push(&record);
    }

    fn narrow_coverage(&mut self, file: usize, batch: &Coverage) {
        let SearchedFile { spectra, coverage, .. } = &self.files[file];
        let common = match spectra {
            0 => RunSummary::common_coverage([batch]),
            _ if **coverage == *batch => return,
            _ => RunSummary::common_coverage([&**coverage, batch]),
        };
        self.set_coverage(file, common);
    }

    pub(super) fn set_coverage(&mut self, file: usize, coverage: Coverage) {
        let before =
            self.files[..file].last().map(|it| &it.coverage).filter(|it| ***it == coverage);
        self.files[file].coverage = before.cloned().unwrap_or_else(|| Arc::new(coverage));
    }
}
