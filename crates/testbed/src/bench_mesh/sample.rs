//! A uniform sample of the answered query spectra, checked against the oracle after the run.

use std::collections::BTreeMap;
use std::sync::Arc;

use api::{Coverage, Hit, QuerySpectrum, SearchAnswer, SearchRequest};
use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::bodies::Requests;
use super::sample_ranges::SampleRanges;
use super::workload::Batch;
use crate::checker::{Promise, Violation, compare_hits};
use crate::mesh::Plan;
use crate::oracle::{Oracle, Question};

/// Every answered spectrum draws a random ticket, and those with the lowest stay.
pub struct Sample {
    size: usize,
    requests: Requests,
    /// If there are any, only their spectra draw tickets.
    ranges: Option<Arc<SampleRanges>>,
    kept: BTreeMap<u64, (Batch, usize, Bytes)>,
}

/// What an answer said of one spectrum. With the seed, that is enough to check it anywhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sampled {
    batch: Batch,
    place: usize,
    /// For each lab of the plan, its deposits that were covered.
    counts: Vec<u32>,
    hits: Vec<Hit>,
}

#[derive(Default)]
pub struct Exactness {
    pub checked: u64,
    pub candidates: u64,
    pub violations: Vec<Violation>,
}

impl Sample {
    pub fn new(size: usize, requests: Requests, ranges: Option<Arc<SampleRanges>>) -> Sample {
        Sample { size, requests, ranges, kept: BTreeMap::new() }
    }

    pub fn offer(&mut self, batch: &Batch, answer: &Bytes) {
        for place in 0..batch.spectra {
            let ticket: u64 = rand::random();
            let highest = self.kept.last_key_value().map_or(0, |(&ticket, _)| ticket);
            let holds =
                |ranges: &Arc<SampleRanges>| ranges.hold(self.requests.precursor(batch, place));
            if (self.kept.len() < self.size || ticket < highest) && self.ranges.iter().all(holds) {
                self.kept.insert(ticket, (*batch, place, answer.clone()));
            }
            if self.kept.len() > self.size {
                self.kept.pop_last();
            }
        }
    }

    /// Reads the answers that were kept. One that cannot be read is a violation.
    pub fn read(self, plan: &Plan, violations: &mut Vec<Violation>) -> Vec<Sampled> {
        let read = |(batch, place, answer): (Batch, usize, Bytes)| {
            let (coverage, hits) = read_hits(&batch, place, &answer).map_err(|detail| {
                Promise::Exact.broken(format!("batch {}: {detail}", batch.number))
            })?;
            let counts = plan.labs.iter().map(|lab| *coverage.covered.get(&lab.name).unwrap_or(&0));
            Ok(Sampled { batch, place, counts: counts.collect(), hits })
        };
        let all: Vec<_> = self.kept.into_par_iter().map(|(_, kept)| read(kept)).collect();
        let read = all.into_iter().filter_map(|read| read.map_err(|v| violations.push(v)).ok());
        let mut read: Vec<Sampled> = read.collect();
        // Neighbours in time have nearly the same counts, and so compress well.
        read.sort_by_key(|sampled| sampled.batch.scheduled);
        read
    }
}

/// Checks the samples of several runs on one mesh, in one sweep over its labs.
pub fn check(plan: &Plan, runs: &[(Requests, Vec<Sampled>)]) -> Vec<Exactness> {
    let ask = |requests: &Requests, sampled: &Sampled| {
        let covered = plan.lab_names().into_iter().zip(sampled.counts.iter().copied()).collect();
        let coverage = Coverage { covered, ..Default::default() };
        (requests.options(), requests.spectrum(&sampled.batch, sampled.place), coverage)
    };
    let all = || runs.iter().flat_map(|(requests, all)| all.iter().map(move |one| (requests, one)));
    let asked: Vec<(SearchRequest, QuerySpectrum, Coverage)> =
        all().map(|(requests, sampled)| ask(requests, sampled)).collect();
    let questions =
        asked.iter().map(|(request, spectrum, coverage)| Question { request, spectrum, coverage });

    let mut oracle = Oracle::default();
    for (place, lab) in plan.labs.iter().enumerate() {
        for number in 1..=all().map(|(_, sampled)| sampled.counts[place]).max().unwrap_or(0) {
            oracle.insert(&lab.name, number, lab.collection.deposit(number));
        }
    }
    let mut truths = oracle.truths(&Vec::from_iter(questions)).into_iter();
    let judge = |(_, sample): &(Requests, Vec<Sampled>)| {
        let mut exactness = Exactness::default();
        for (Sampled { batch, place, hits, .. }, truth) in sample.iter().zip(&mut truths) {
            exactness.checked += 1;
            exactness.candidates += truth.candidates;
            if let Err(detail) = compare_hits(hits, &truth.hits) {
                let detail = format!("batch {}, spectrum {place}: {detail}", batch.number);
                exactness.violations.push(Promise::Exact.broken(detail));
            }
        }
        exactness
    };
    runs.iter().map(judge).collect()
}

fn read_hits(batch: &Batch, place: usize, answer: &[u8]) -> Result<(Coverage, Vec<Hit>), String> {
    let mut answer: SearchAnswer =
        serde_json::from_slice(answer).map_err(|error| format!("unreadable answer: {error}"))?;
    let ids = answer.results.iter().map(|result| result.id.parse().ok());
    if !ids.eq((0..batch.spectra).map(Some)) {
        return Err("the results do not follow the spectra".to_owned());
    }
    if !answer.coverage.retired.is_empty() || !answer.coverage.retired_omitted.is_empty() {
        return Err("it leaves out deposits that nobody retired".to_owned());
    }
    Ok((answer.coverage, answer.results.swap_remove(place).hits))
}
