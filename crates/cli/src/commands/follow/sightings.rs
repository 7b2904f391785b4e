//! Following sightings: a lab's row is printed whenever its new deposits have a match.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::RangeInclusive;

use anyhow::ensure;
use api::{Coverage, MAX_BATCH_SPECTRA, QuerySpectrum, SearchAnswer, SearchRequest, Sighting};
use client::printable;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::state::State;
use super::{Follower, digest, digest_without_place};

/// Spectra, each with a digest of it and of all that its answer depends on.
pub type Batch = Vec<(String, QuerySpectrum)>;

/// The deposits of one lab in which the printed sightings of one spectrum were.
#[derive(Default, Serialize, Deserialize)]
pub struct Sighted {
    /// A row names only its best deposit, so one that counts several may have any that was new then.
    deposits: Vec<RangeInclusive<u32>>,
    /// Those of them that a row has named as retired.
    gone: BTreeSet<u32>,
}

impl Sighted {
    /// Takes in a `row` about the deposits `after` a count, and gives the retired ones that it may
    /// replace, as when a run gets its labels later.
    fn note(&mut self, row: &Sighting, after: u32, coverage: &Coverage) -> Vec<u32> {
        let retired = coverage.retired.get(&row.lab).into_iter().flatten().copied();
        let replaced = retired
            .filter(|it| self.deposits.iter().any(|own| own.contains(it)) && self.gone.insert(*it));
        let replaced = replaced.collect();
        self.deposits.push(match coverage.covered.get(&row.lab) {
            Some(&last) if row.deposits > 1 => after + 1..=last,
            _ => row.best.deposit..=row.best.deposit,
        });
        replaced
    }
}

/// Batches with their keys, as for a first round. `terms` are the mesh and the options.
pub fn batches_of(
    spectra: Vec<QuerySpectrum>,
    terms: &impl Serialize,
) -> anyhow::Result<Vec<(String, Batch)>> {
    ensure!(!spectra.is_empty(), "there is no MS2 spectrum to follow");
    let (terms, mut taken) = (digest(terms), BTreeSet::new());
    let named = spectra.into_iter().map(|it| (digest(&(&terms, digest_without_place(&it))), it));
    Ok(cut(named.filter(|(name, _)| taken.insert(name.clone())).collect()))
}

/// A spectrum that the `state` knows stays in its batch, so that a change of the file repeats none of its rows.
pub fn regroup(batches: Vec<(String, Batch)>, state: &State) -> Vec<(String, Batch)> {
    let known =
        state.batches.iter().flat_map(|(key, it)| it.queries.iter().map(move |name| (name, key)));
    let (known, mut old, mut new) =
        (BTreeMap::from_iter(known), BTreeMap::<_, Batch>::new(), Batch::new());
    for (name, spectrum) in batches.into_iter().flat_map(|(_, batch)| batch) {
        let batch = known.get(&name).map_or(&mut new, |&key| old.entry(key.clone()).or_default());
        batch.push((name, spectrum));
    }
    old.into_iter().chain(cut(new)).collect()
}

fn cut(spectra: Batch) -> Vec<(String, Batch)> {
    spectra.chunks(MAX_BATCH_SPECTRA).map(|it| (digest(&names_in(it)), it.to_vec())).collect()
}

pub fn names_in(batch: &[(String, QuerySpectrum)]) -> Vec<String> {
    batch.iter().map(|(name, _)| name.clone()).collect()
}

impl Follower {
    /// Returns what some batch lacked, and the labs that some batch covered.
    pub(super) async fn round_of_sightings(
        &mut self,
        batches: &[(String, Batch)],
    ) -> anyhow::Result<Coverage> {
        let (mut lacked, gateways, options) =
            (Coverage::default(), self.gateways.clone(), self.request.clone());
        for (key, batch) in self.furthest_behind_first(batches) {
            let ask = async |after| {
                let spectra = batch.iter().map(|(_, spectrum)| spectrum.clone()).collect();
                gateways
                    .search(&SearchRequest { spectra, after: Some(after), ..options.clone() })
                    .await
            };
            let mut answer =
                self.ask_about_new_deposits(key, ask, |answer| &answer.coverage).await?;
            let rows = answer.results.iter().flat_map(|it| &it.sightings);
            let labs = BTreeSet::from_iter(rows.map(|it| it.lab.as_str()));
            gateways.list_retired(&mut answer.coverage, |lab| labs.contains(lab)).await?;
            for ((name, _), result) in batch.iter().zip(&answer.results) {
                for row in &result.sightings {
                    let progress = self.state.batches.entry(key.clone()).or_default();
                    let after = progress.searched.get(&row.lab).copied().unwrap_or(0);
                    let sighted = progress.sighted.entry(name.clone()).or_default();
                    let replaced = sighted.entry(row.lab.clone()).or_default().note(
                        row,
                        after,
                        &answer.coverage,
                    );
                    let line = self.line_of(&result.id, row, &replaced, &answer);
                    writeln!(std::io::stdout(), "{}", printable(&line))?;
                }
            }
            if self.note_covered(key, answer.coverage, &mut lacked) {
                self.state.save(&self.state_path)?;
            }
        }
        Ok(lacked)
    }

    fn line_of(&self, id: &str, row: &Sighting, replaced: &[u32], answer: &SearchAnswer) -> String {
        let contact = answer.contacts.get(&row.lab);
        if self.prints_json {
            let mut line = json!(row);
            (line["id"], line["contact"]) = (json!(id), json!(contact));
            line["context"] = json!(client::context_of(row, &answer.deposits));
            if !replaced.is_empty() {
                line["may_replace"] = json!(replaced);
            }
            return line.to_string();
        }
        let Sighting { lab, score, spectra, deposits, best, .. } = row;
        let peptide = row.peptide.as_deref().unwrap_or("unidentified");
        let context =
            client::describe_context_of(row, &answer.deposits).map(|it| format!(" ({it})"));
        let contact = contact.map(|contact| format!(", contact {contact}"));
        let [context, contact] = [context, contact].map(Option::unwrap_or_default);
        let replaced =
            String::from_iter(replaced.iter().map(|it| {
                format!("; it may replace the retired deposit {it}, and so be no new run")
            }));
        format!(
            "{id}: seen at {lab}, spectra: {spectra}, deposits: {deposits}, best: {peptide} with score \
             {score:.2} in deposit {}{context}{contact}{replaced}",
            best.deposit
        )
    }
}
