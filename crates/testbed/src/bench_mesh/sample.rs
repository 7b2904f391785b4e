//! A uniform sample of the answered query spectra, checked against the oracle after the run.

use std::collections::BTreeMap;

use api::{Hit, SearchAnswer};
use bytes::Bytes;
use rayon::prelude::*;

use super::bodies::Requests;
use super::workload::Batch;
use crate::checker::{Promise, Violation, compare_hits};
use crate::mesh::Plan;
use crate::oracle::{Oracle, Question};

/// Every answered spectrum draws a random ticket, and those with the lowest stay.
pub struct Sample {
    size: usize,
    kept: BTreeMap<u64, (Batch, usize, Bytes)>,
}

#[derive(Default)]
pub struct Exactness {
    pub checked: u64,
    pub candidates: u64,
    pub violations: Vec<Violation>,
}

impl Sample {
    pub fn new(size: usize) -> Sample {
        Sample { size, kept: BTreeMap::new() }
    }

    pub fn offer(&mut self, batch: &Batch, answer: &Bytes) {
        for place in 0..batch.spectra {
            let ticket: u64 = rand::random();
            let highest = self.kept.last_key_value().map_or(0, |(&ticket, _)| ticket);
            if self.kept.len() < self.size || ticket < highest {
                self.kept.insert(ticket, (*batch, place, answer.clone()));
            }
            if self.kept.len() > self.size {
                self.kept.pop_last();
            }
        }
    }

    pub fn check(self, plan: &Plan, requests: &Requests) -> Exactness {
        let read = |(batch, place, answer): (Batch, usize, Bytes)| {
            let (coverage, hits) = read_hits(&batch, place, &answer).map_err(|detail| {
                Promise::Exact.broken(format!("batch {}: {detail}", batch.number))
            })?;
            Ok((batch.number, requests.spectrum(&batch, place), coverage, hits))
        };
        let (mut samples, mut violations) = (Vec::new(), Vec::new());
        for sample in self.kept.into_par_iter().map(|(_, kept)| read(kept)).collect::<Vec<_>>() {
            match sample {
                Ok(sample) => samples.push(sample),
                Err(violation) => violations.push(violation),
            }
        }

        let mut oracle = Oracle::default();
        for lab in &plan.labs {
            let counts = samples.iter().filter_map(|sample| sample.2.covered.get(&lab.name));
            for number in 1..=counts.max().copied().unwrap_or(0) {
                oracle.insert(&lab.name, number, lab.collection.deposit(number));
            }
        }
        let request = &requests.options();
        let questions: Vec<Question> = samples
            .iter()
            .map(|(_, spectrum, coverage, _)| Question { request, spectrum, coverage })
            .collect();
        let truths = oracle.truths(&questions);
        for ((batch, spectrum, _, hits), truth) in samples.iter().zip(&truths) {
            if let Err(detail) = compare_hits(hits, &truth.hits) {
                let detail = format!("batch {batch}, spectrum {}: {detail}", spectrum.id);
                violations.push(Promise::Exact.broken(detail));
            }
        }
        let candidates = truths.iter().map(|truth| truth.candidates).sum();
        Exactness { checked: samples.len() as u64, candidates, violations }
    }
}

fn read_hits(
    batch: &Batch,
    place: usize,
    answer: &[u8],
) -> Result<(api::Coverage, Vec<Hit>), String> {
    let mut answer: SearchAnswer =
        serde_json::from_slice(answer).map_err(|error| format!("unreadable answer: {error}"))?;
    let ids = answer.results.iter().map(|result| result.id.parse().ok());
    if !ids.eq((0..batch.spectra).map(Some)) {
        return Err("the results do not follow the spectra".to_owned());
    }
    if !answer.coverage.retired.is_empty() {
        return Err("it leaves out deposits that nobody retired".to_owned());
    }
    Ok((answer.coverage, answer.results.swap_remove(place).hits))
}
