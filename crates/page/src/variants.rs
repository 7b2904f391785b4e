//! The search for variants among the spectra that the page has found no confident match for.

use api::{QuerySpectrum, SearchAnswer};
use client::{Batch, Variant, VariantSearch};
use identify::{Parents, ShiftTrial};
use serde_json::{Value, json};
use spectra::SearchOptions;

use crate::{Failure, Host, tell};

pub struct Variants {
    fasta: Vec<u8>,
    parents: Parents,
    /// Those of the identification.
    options: SearchOptions,
    search: VariantSearch,
}

impl Variants {
    pub fn new(fasta: Vec<u8>, options: SearchOptions) -> Result<Variants, Failure> {
        let parents = Parents::read(&fasta[..])
            .map_err(|error| format!("The FASTA file cannot be used: {error}."))?;
        Ok(Variants { fasta, parents, options, search: VariantSearch::default() })
    }

    pub fn batches_of(&mut self, spectra: impl Iterator<Item = QuerySpectrum>) -> Vec<Batch> {
        let guesses = spectra.filter_map(|query| {
            let (trial, spectra) = ShiftTrial::new(&query, &self.parents, &self.options)?;
            Some((0, query.id, trial, spectra))
        });
        self.search.batches_of(guesses.collect())
    }

    pub fn note(&mut self, answer: SearchAnswer) {
        self.search.note(answer);
    }

    /// The body of the event is `variants.tsv`, for a `file` of spectra with this name.
    pub fn report(&self, host: impl Host, file: &str) -> Result<(), Failure> {
        let mut table = Vec::new();
        self.search.write_alone(file, &self.fasta[..], &mut table)?;
        let rows = Vec::from_iter(self.search.best_first().into_iter().map(row_of));
        tell(host, "variants", &rows, &table);
        Ok(())
    }
}

fn row_of(Variant { id, candidate, .. }: &Variant) -> Value {
    json!({"id": id, "hit": candidate.hit, "delta_mass": candidate.delta_mass,
        "site": candidate.site, "sites": candidate.sites, "explanations": candidate.explanations,
        "confident": candidate.is_confident})
}
