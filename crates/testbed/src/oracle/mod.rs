//! The right answer, by brute force.
//!
//! The oracle looks at the precursor of every spectrum of every lab, and scores every candidate in
//! full. It shares no scoring, routing, pruning or merging code with the nodes that it judges.

pub mod score;

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use api::{Coverage, Hit, QuerySpectrum, SearchRequest};
use generator::LabSource;
use rayon::prelude::*;
use spectra::Entry;

use score::Rules;

/// How many spectra one thread sweeps at a time.
const STRETCH: u32 = 1 << 15;

/// What a deposit holds.
#[derive(Clone)]
pub enum Deposit {
    Explicit(Arc<[Entry]>),
    /// `source.entry(deposit, 0..spectra)`, which are made only if they are candidates.
    Generated {
        source: Arc<LabSource>,
        deposit: u32,
        spectra: u32,
    },
}

impl Deposit {
    pub fn spectra(&self) -> u32 {
        match self {
            Deposit::Explicit(entries) => entries.len() as u32,
            Deposit::Generated { spectra, .. } => *spectra,
        }
    }

    pub fn entry(&self, place: u32) -> Entry {
        match self {
            Deposit::Explicit(entries) => entries[place as usize].clone(),
            Deposit::Generated { source, deposit, .. } => source.entry(*deposit, place),
        }
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> + '_ {
        (0..self.spectra()).map(|place| self.entry(place))
    }

    /// The file that a curator would send.
    pub fn to_mgf(&self) -> Vec<u8> {
        let mut file = Vec::new();
        for entry in self.entries() {
            formats::mgf::write_entry(&mut file, &entry).expect("writing to memory cannot fail");
        }
        file
    }

    fn precursor(&self, place: u32) -> (f64, u8) {
        match self {
            Deposit::Explicit(entries) => {
                let spectrum = &entries[place as usize].spectrum;
                (spectrum.precursor_mz, spectrum.charge.unwrap_or(0))
            }
            Deposit::Generated { source, deposit, .. } => source.precursor(*deposit, place),
        }
    }
}

/// One query spectrum, and what its answer claimed to cover.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    /// Gives the options; its own spectra are not read.
    pub request: &'a SearchRequest,
    pub spectrum: &'a QuerySpectrum,
    pub coverage: &'a Coverage,
}

#[derive(Clone, Debug, Default)]
pub struct Truth {
    pub hits: Vec<Hit>,
    /// In all covered labs together.
    pub candidates: u64,
}

/// Every deposit of every lab, by lab name and deposit number.
#[derive(Clone, Default)]
pub struct Oracle {
    deposits: BTreeMap<(String, u32), Deposit>,
}

impl Oracle {
    pub fn insert(&mut self, lab: &str, number: u32, deposit: Deposit) {
        self.deposits.insert((lab.to_owned(), number), deposit);
    }

    /// The hits that each spectrum of `request` must get from an answer with this coverage.
    pub fn answer(&self, request: &SearchRequest, coverage: &Coverage) -> Vec<Vec<Hit>> {
        let questions: Vec<Question> = request
            .spectra
            .iter()
            .map(|spectrum| Question { request, spectrum, coverage })
            .collect();
        self.truths(&questions).into_iter().map(|truth| truth.hits).collect()
    }

    /// Answers all questions in one sweep over all deposits.
    pub fn truths(&self, questions: &[Question]) -> Vec<Truth> {
        let sweep = Sweep::new(questions);
        let stretches: Vec<_> = self
            .deposits
            .iter()
            .flat_map(|(id, deposit)| {
                let end = deposit.spectra();
                let starts = (0..end).step_by(STRETCH as usize);
                starts.map(move |start| (id, deposit, start..end.min(start + STRETCH)))
            })
            .collect();
        let nothing = || vec![Truth::default(); questions.len()];
        let mut truths = stretches
            .into_par_iter()
            .fold(nothing, |mut truths, ((lab, number), deposit, places)| {
                sweep.visit(lab, *number, deposit, places, &mut truths);
                truths
            })
            .reduce(nothing, |mut truths, others| {
                for ((truth, other), query) in truths.iter_mut().zip(others).zip(&sweep.queries) {
                    truth.candidates += other.candidates;
                    truth.hits.extend(other.hits);
                    rank(&mut truth.hits, &query.rules);
                }
                truths
            });
        for (truth, query) in truths.iter_mut().zip(&sweep.queries) {
            rank(&mut truth.hits, &query.rules);
        }
        truths
    }
}

struct PreparedQuery<'a> {
    rules: Rules,
    precursor: (i64, i64),
    peaks: Vec<(i64, i64)>,
    coverage: &'a Coverage,
}

struct Sweep<'a> {
    queries: Vec<PreparedQuery<'a>>,
    /// For each run of `keys_per_slot` keys, the queries that might have a candidate there.
    slots: Vec<Vec<u32>>,
    keys_per_slot: i64,
}

impl<'a> Sweep<'a> {
    fn new(questions: &[Question<'a>]) -> Sweep<'a> {
        let queries: Vec<PreparedQuery> = questions
            .iter()
            .map(|&Question { request, spectrum, coverage }| PreparedQuery {
                rules: Rules::of(request),
                precursor: (score::key(spectrum.precursor_mz), spectrum.charge.unwrap_or(0)),
                peaks: score::prepare(spectrum.precursor_mz, &spectrum.mz, &spectrum.intensity),
                coverage,
            })
            .collect();
        let reach = |query: &PreparedQuery| query.rules.farthest_candidate(query.precursor.0);
        let keys_per_slot = (queries.iter().map(reach).max().unwrap_or(0) / 64).max(4096);
        let mut slots: Vec<Vec<u32>> = Vec::new();
        for (number, query) in queries.iter().enumerate() {
            let first = ((query.precursor.0 - reach(query)).max(0) / keys_per_slot) as usize;
            let last = ((query.precursor.0 + reach(query)) / keys_per_slot) as usize;
            slots.resize(slots.len().max(last + 1), Vec::new());
            slots[first..=last].iter_mut().for_each(|slot| slot.push(number as u32));
        }
        Sweep { queries, slots, keys_per_slot }
    }

    fn visit(
        &self,
        lab: &str,
        number: u32,
        deposit: &Deposit,
        places: Range<u32>,
        truths: &mut [Truth],
    ) {
        let mut covered = vec![None; self.queries.len()];
        for place in places {
            let (precursor_mz, charge) = deposit.precursor(place);
            let precursor = (score::key(precursor_mz), i64::from(charge));
            let Some(slot) = self.slots.get((precursor.0 / self.keys_per_slot) as usize) else {
                continue;
            };
            let mut made = None;
            for asked in slot.iter().map(|&asked| asked as usize) {
                let query = &self.queries[asked];
                if !query.rules.is_candidate(query.precursor, precursor)
                    || !*covered[asked].get_or_insert_with(|| covers(query.coverage, lab, number))
                {
                    continue;
                }
                let (entry, peaks) = made.get_or_insert_with(|| {
                    let entry = deposit.entry(place);
                    let raw = &entry.spectrum;
                    let peaks = score::prepare(raw.precursor_mz, &raw.mz, &raw.intensity);
                    (entry, peaks)
                });
                let truth = &mut truths[asked];
                truth.candidates += 1;
                let (millionths, matched_peaks) = query.rules.score(&query.peaks, peaks);
                let score = millionths as f64 / 1e6;
                // The hits are kept ranked, so k of them are better than any below the last.
                let is_beaten = truth.hits.get(query.rules.k - 1).is_some_and(|h| score < h.score);
                if millionths < query.rules.least_millionths || is_beaten {
                    continue;
                }
                truth.hits.push(Hit {
                    score,
                    peptide: entry.peptide.clone(),
                    charge,
                    precursor_mz,
                    matched_peaks,
                    lab: lab.to_owned(),
                    deposit: number,
                    index: entry.index,
                    usi: entry.usi.clone(),
                });
                rank(&mut truth.hits, &query.rules);
            }
        }
    }
}

fn covers(coverage: &Coverage, lab: &str, deposit: u32) -> bool {
    coverage.covered.get(lab).is_some_and(|&count| deposit <= count)
        && !coverage.retired.get(lab).is_some_and(|retired| retired.contains(&deposit))
}

fn rank(hits: &mut Vec<Hit>, rules: &Rules) {
    hits.sort_by(|a, b| {
        let by_identity = || (&a.lab, a.deposit, a.index).cmp(&(&b.lab, b.deposit, b.index));
        b.score.total_cmp(&a.score).then_with(by_identity)
    });
    if rules.distinct_peptides {
        let mut seen = HashSet::new();
        hits.retain(|hit| seen.insert(hit.peptide.clone()));
    }
    hits.truncate(rules.k);
}
