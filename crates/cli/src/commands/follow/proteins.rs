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
        // A lab's budget may not last for all batches.
        let mut furthest_behind_first = Vec::from_iter(&sequences.batches);
        furthest_behind_first.sort_by_cached_key(|(key, _)| self.state.deposits_searched(key));
        for (key, batch) in furthest_behind_first {
            let run = self.look_up_new_deposits(key, batch).await?;
            self.report_forms(sequences, &run)?;
            let coverage = run.summary.coverage;
            let progress = self.state.batches.entry(key.clone()).or_default();
            let before = (progress.searched.clone(), progress.era.clone());
            // A gateway may forget the name of a lab that has left, and another lab may take it.
            progress.searched.retain(|lab, _| !coverage.has_taken_out(lab));
            progress.searched.extend(coverage.covered.clone());
            progress.era = coverage.era;
            if !run.labs.is_empty() || (&progress.searched, &progress.era) != (&before.0, &before.1)
            {
                self.state.save(&self.state_path)?;
            }
            lacked.covered.extend(coverage.covered);
            lacked.missing.extend(coverage.missing);
            lacked.stale_members |= coverage.stale_members;
        }
        Ok(lacked)
    }

    /// Looks in all deposits instead, if the remembered counts no longer mean what they did.
    async fn look_up_new_deposits(
        &mut self,
        key: &str,
        batch: &[String],
    ) -> anyhow::Result<SequenceRun> {
        let options = |after| SequencesRequest {
            deadline_ms: self.request.deadline_ms,
            after,
            context: Some(true),
            ..Default::default()
        };
        if let Some(progress) = self.state.batches.get(key) {
            match self.gateways.lookup_all(batch, &options(Some(progress.searched.clone()))).await {
                Ok(run) => {
                    let coverage = &run.summary.coverage;
                    let (then, now) = (progress.era.as_deref(), coverage.era.as_deref());
                    if !coverage.has_fewer_than(&progress.searched)
                        && self.gateways.renumbered(&progress.searched, then, now).await?.is_empty()
                    {
                        return Ok(run);
                    }
                }
                // The mesh may no longer know a lab that `after` names.
                Err(client::Error::Rejected(problem)) if problem.status == 400 => {}
                Err(error) => return Err(error.into()),
            }
            // At once, because a count that has fallen may have risen again by the next round.
            self.state.batches.remove(key);
            self.state.save(&self.state_path)?;
        }
        Ok(self.gateways.lookup_all(batch, &options(None)).await?)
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
