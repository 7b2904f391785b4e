//! The search for variants among a run's unidentified spectra, and its table. No sockets.

use std::collections::VecDeque;
use std::io::{self, BufRead, Write};
use std::path::PathBuf;

use api::{Coverage, MAX_BATCH_SPECTRA, QuerySpectrum, SearchAnswer, SpectrumResult, Status};
use identify::{Candidate, Proteins, ShiftTrial, sequence_of};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::tables::Fill::{Flag, Plain, Rounded, Text, Whole};
use crate::tables::{Sheet, TsvSheet, TypedColumn, fill};
use crate::{Batch, RunSummary, Sources};

/// A spectrum that may be a variant of a library's peptide.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Variant {
    /// Which of the run's files, from 0.
    pub file: usize,
    pub id: String,
    pub candidate: Candidate,
    /// In Da. No other was searched.
    pub shifts_tried: Vec<f64>,
}

#[derive(Default)]
pub struct VariantSearch {
    /// The trials whose spectra have been sent, each with its file and id, and their results so far.
    open: VecDeque<(usize, String, ShiftTrial)>,
    results: Vec<SpectrumResult>,
    /// In the order of the run.
    pub found: Vec<Variant>,
    /// It counts each spectrum that a trial had searched.
    pub summary: RunSummary,
    /// Those of the batches, without any that is like the one before it.
    pub coverages: Vec<Coverage>,
    sources: Sources,
}

/// A spectrum's file and id, its trial, and the spectra that this wants searched.
pub type Guess = (usize, String, ShiftTrial, Vec<QuerySpectrum>);

impl VariantSearch {
    /// The batches to search. Their answers must come to [`VariantSearch::note`] in order.
    pub fn batches_of(&mut self, guesses: Vec<Guess>) -> Vec<Batch> {
        let mut batches = Vec::<Batch>::new();
        for (file, id, trial, spectra) in guesses {
            if batches.last().is_none_or(|it| it.spectra.len() + spectra.len() > MAX_BATCH_SPECTRA)
            {
                batches.push(Batch::default());
            }
            let batch = batches.last_mut().expect("one was added");
            spectra.into_iter().for_each(|spectrum| batch.push(0, String::new(), spectrum));
            self.open.push_back((file, id, trial));
        }
        batches
    }

    pub fn note(&mut self, answer: SearchAnswer) {
        self.summary.add(&answer);
        self.sources.note(&answer.results);
        if self.coverages.last() != Some(&answer.coverage) {
            self.coverages.push(answer.coverage);
        }
        self.results.extend(answer.results);
        while let Some((file, id, trial)) =
            self.open.pop_front_if(|(.., trial)| trial.searches <= self.results.len())
        {
            let candidate = trial.judge(self.results.drain(..trial.searches).as_slice());
            let shifts_tried = trial.shifts;
            self.found.extend(candidate.map(|candidate| Variant {
                file,
                id,
                candidate,
                shifts_tried,
            }));
        }
    }

    /// Whether a deposit that gave it a hit may have been taken away by `now`.
    pub fn has_lost_a_hit(&self, now: &Coverage) -> bool {
        self.coverages.iter().any(|batch| self.sources.has_lost_one(batch, now))
    }

    pub fn confident(&self) -> usize {
        self.found.iter().filter(|it| it.candidate.is_confident).count()
    }

    pub fn to_json(&self) -> Value {
        let mut object = json!(self.summary);
        object["candidates"] = self.found.len().into();
        object["confident"] = self.confident().into();
        object
    }

    pub fn best_first(&self) -> Vec<&Variant> {
        let mut all = Vec::from_iter(&self.found);
        all.sort_by(|Variant { candidate: a, .. }, Variant { candidate: b, .. }| {
            b.is_confident.cmp(&a.is_confident).then(b.margin.total_cmp(&a.margin))
        });
        all
    }

    /// Those of the libraries' peptides, as [`Proteins`] spells them.
    pub fn sequences(&self) -> impl Iterator<Item = String> {
        self.found.iter().filter_map(|it| sequence_of(&it.candidate.hit.peptide))
    }

    /// The table for one `file` of spectra, without the rest of an identification.
    pub fn write_alone(
        &self,
        file: &str,
        fasta: impl BufRead,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        let proteins = Proteins::infer(fasta, &self.sequences().map(|it| (it, false)).collect())?;
        self.write(&[file.into()], self.summary.status, &proteins, &mut TsvSheet::new(out))
    }

    pub(crate) fn write(
        &self,
        files: &[PathBuf],
        status: Status,
        proteins: &Proteins,
        sheet: &mut dyn Sheet,
    ) -> io::Result<()> {
        let listed =
            |shifts: &[f64]| Vec::from_iter(shifts.iter().map(|it| format!("{it:.3}"))).join(", ");
        let columns: &[TypedColumn<&Variant>] = &[
            ("file", Text(&|it| files[it.file].to_string_lossy().into())),
            ("id", Text(&|it| it.id.clone())),
            ("peptide", Text(&|it| it.candidate.hit.peptide.clone())),
            ("charge", Whole(&|it| it.candidate.hit.charge.into())),
            ("delta_mass", Rounded(4, &|it| it.candidate.delta_mass)),
            ("site", Whole(&|it| it.candidate.site as i64)),
            ("explanation", Text(&|it| it.candidate.explanations.join("; "))),
            ("confident", Flag(&|it| it.candidate.is_confident)),
            ("first_site", Whole(&|it| it.candidate.sites.0 as i64)),
            ("last_site", Whole(&|it| it.candidate.sites.1 as i64)),
            ("shifted_ions", Whole(&|it| it.candidate.shifted_ions.into())),
            ("margin", Rounded(2, &|it| it.candidate.margin)),
            ("score", Rounded(6, &|it| it.candidate.hit.score)),
            ("isotope_error", Whole(&|it| it.candidate.isotope_error.into())),
            ("proteins", Text(&|it| proteins.accessions_of(&it.candidate.hit.peptide).join(";"))),
            ("fasta_peptide", Plain(&|it| it.candidate.unshifted.clone().unwrap_or_default())),
            ("lab", Text(&|it| it.candidate.hit.lab.clone())),
            ("deposit", Whole(&|it| it.candidate.hit.deposit.into())),
            ("index", Whole(&|it| it.candidate.hit.index.into())),
            ("shifts_tried", Plain(&|it| format!("[{}]", listed(&it.shifts_tried)))),
            (
                "held_peptide",
                Text(&|it| it.candidate.held_peptide.as_deref().unwrap_or_default().to_owned()),
            ),
            ("background", Text(&|it| it.candidate.background.clone().unwrap_or_default())),
            ("status", Plain(&|_| status.as_str().to_owned())),
        ];
        fill(sheet, (columns, &[]), self.best_first())
    }
}
