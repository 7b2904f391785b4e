//! Following proteins: each form of their peptides is printed once for each lab that holds it.

use std::collections::BTreeMap;
use std::io::Write;

use api::{Coverage, Digest, DigestedPeptide, LabCount, MAX_LOOKUP_SEQUENCES, SequencesRequest};
use client::{SequenceRun, printable};
use serde_json::json;

use super::{Follower, digest};

pub struct Sequences {
    /// Each with its key in the state.
    pub batches: Vec<(String, Vec<String>)>,
    /// For each sequence: the proteins that have it, and where.
    places: BTreeMap<String, Vec<(String, DigestedPeptide)>>,
}

impl Sequences {
    pub fn of(proteins: Digest, urls: &[String]) -> Sequences {
        let sequences = proteins.sequences();
        let batches = sequences
            .chunks(MAX_LOOKUP_SEQUENCES)
            .map(|batch| (digest(&(urls, batch)), batch.to_vec()));
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for protein in proteins.proteins {
            for peptide in protein.peptides {
                places
                    .entry(peptide.sequence.clone())
                    .or_default()
                    .push((protein.accession.clone(), peptide));
            }
        }
        Sequences { batches: batches.collect(), places }
    }
}

impl Follower {
    /// Returns what some batch lacked, and the labs that some batch covered.
    pub(super) async fn round_of_sequences(
        &mut self,
        sequences: &Sequences,
    ) -> anyhow::Result<Coverage> {
        let mut lacked = Coverage::default();
        let (gateways, deadline_ms) = (self.gateways.clone(), self.request.deadline_ms);
        for (key, batch) in self.furthest_behind_first(&sequences.batches) {
            let look_up = async |after| {
                let (after, context) = (Some(after), Some(true));
                let options =
                    SequencesRequest { deadline_ms, after, context, ..Default::default() };
                gateways.lookup_all(batch, &options).await
            };
            let run =
                self.ask_about_new_deposits(key, look_up, |run| &run.summary.coverage).await?;
            self.report_forms(sequences, &run)?;
            if self.note_covered(key, run.summary.coverage, &mut lacked) || !run.labs.is_empty() {
                self.state.save(&self.state_path)?;
            }
        }
        Ok(lacked)
    }

    fn report_forms(&mut self, sequences: &Sequences, run: &SequenceRun) -> anyhow::Result<()> {
        for (sequence, labs) in &run.labs {
            let Some(places) = sequences.places.get(sequence) else { continue };
            let background = places[0].1.background.as_deref();
            for LabCount { lab, forms, by_context, .. } in labs {
                let shares = client::describe_shares(lab, by_context, &run.deposits);
                let contexts = Vec::from_iter(shares.into_iter().map(|(words, _)| words));
                let contact = run.summary.contacts.get(lab);
                for (form, spectra) in forms {
                    if !self.state.reported.insert((format!("{sequence} at {lab}"), form.clone())) {
                        continue;
                    }
                    let line = if self.prints_json {
                        let proteins = Vec::from_iter(places.iter().map(|(protein, it)| {
                            json!({"accession": protein, "start": it.start, "end": it.end})
                        }));
                        json!({"proteins": proteins, "sequence": sequence, "peptide": form, "lab": lab,
                            "spectra": spectra, "background": background, "contact": contact,
                            "contexts": contexts})
                        .to_string()
                    } else {
                        let places = Vec::from_iter(
                            places
                                .iter()
                                .map(|(protein, it)| format!("{protein} {}-{}", it.start, it.end)),
                        );
                        let background =
                            background.map(|it| format!(" (also in {it} of the background)"));
                        let contact = contact.map(|contact| format!(", contact {contact}"));
                        let [background, contact] =
                            [background, contact].map(Option::unwrap_or_default);
                        let contexts =
                            String::from_iter(contexts.iter().map(|it| format!(" ({it})")));
                        format!(
                            "{}: {form}{background} at {lab}, spectra: {spectra}{contexts}{contact}",
                            places.join(", ")
                        )
                    };
                    writeln!(std::io::stdout(), "{}", printable(&line))?;
                }
            }
        }
        Ok(())
    }
}
