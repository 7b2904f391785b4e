//! Timed passes over frames of queries, and their check against a plain scan.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use index::{IndexQuery, Scope, Searcher, Snapshot};
use rayon::prelude::*;
use spectra::{Hit, HitRef, SearchOptions};

use super::workload::{Stream, Workload};
use super::{ConcurrentLabs, Options, Report, Scaling};

/// The labs under test, and how they are asked.
#[derive(Clone, Copy)]
pub(super) struct Stand<'a> {
    pub labs: &'a [Arc<Snapshot>],
    pub scope: Scope<'a>,
    pub search: &'a SearchOptions,
    pub frame: usize,
}

pub(super) struct Pass<'a> {
    probes: &'a [IndexQuery<'a>],
    pub elapsed: Duration,
    hits: usize,
    /// A hash of each answer, by lab and then by probe.
    fingerprints: Vec<Vec<u64>>,
}

impl Stand<'_> {
    /// Gives each frame to each lab in turn, on this thread, sorted as a lab's node sorts it.
    pub fn time<'a>(&self, searcher: &mut Searcher, probes: &'a [IndexQuery<'a>]) -> Pass<'a> {
        let fingerprints = vec![Vec::with_capacity(probes.len()); self.labs.len()];
        let mut pass = Pass { probes, elapsed: Duration::ZERO, hits: 0, fingerprints };
        let mut hits = Vec::new();
        for frame in probes.chunks(self.frame) {
            for (lab, fingerprints) in self.labs.iter().zip(&mut pass.fingerprints) {
                let started = Instant::now();
                hits.clear();
                let mut order: Vec<usize> = (0..frame.len()).collect();
                if lab.has_sheets() {
                    order.sort_by_cached_key(|&n| (frame[n].query.charge(), frame[n].query.key()));
                }
                let sorted: Vec<_> = order.iter().map(|&n| frame[n]).collect();
                // A lab reads its clock whenever the search asks whether to go on.
                let mut keep_going = || started.elapsed() < Duration::MAX;
                let emit = |n: usize, hit: HitRef<'_>| hits.push((order[n], Hit::from(hit)));
                searcher
                    .search(lab, self.scope, self.search, &sorted, &mut keep_going, emit)
                    .expect("never told to stop");
                pass.elapsed += started.elapsed();
                pass.hits += hits.len();
                let first = fingerprints.len();
                fingerprints.resize(first + frame.len(), 0);
                hits.iter().for_each(|(probe, hit)| absorb(&mut fingerprints[first + probe], hit));
            }
        }
        pass
    }

    /// The answers of a pass that differ from a plain scan's in any field of any hit.
    pub fn wrong_answers(&self, pass: &Pass<'_>) -> usize {
        const AT_ONCE: usize = 16;
        let check = |(chunk, probes)| {
            let scan = self.time(&mut Searcher::plain(), probes);
            let labs = scan.fingerprints.iter().zip(&pass.fingerprints);
            let pairs = labs.flat_map(|(right, given)| right.iter().zip(&given[chunk * AT_ONCE..]));
            pairs.filter(|(right, given)| right != given).count()
        };
        pass.probes.par_chunks(AT_ONCE).enumerate().map(check).sum()
    }

    pub fn candidates_per_query(&self, probes: &[IndexQuery<'_>]) -> f64 {
        let queries = probes.iter().map(|probe| probe.query);
        let counts = queries.map(|q| self.labs[0].candidates(self.search, q.key(), q.charge()));
        counts.sum::<u64>() as f64 / probes.len() as f64
    }

    /// Queries enough for about ten million candidates. But for the dearest, they make whole
    /// frames of the default size in each round.
    pub fn affordable_queries(&self, sample: &Workload) -> usize {
        match self.candidates_per_query(&sample.probes()) * self.labs.len() as f64 {
            ..200.0 => 63_000,
            ..1_000.0 => 18_000,
            ..20_000.0 => 9_000,
            _ => 300,
        }
    }
}

impl Pass<'_> {
    pub fn answers(&self) -> usize {
        self.probes.len() * self.fingerprints.len()
    }

    /// Forgets all but the first answers, so that a check is quick.
    pub fn keep_first(&mut self, probes: usize) {
        self.probes = &self.probes[..probes.min(self.probes.len())];
        self.fingerprints.iter_mut().for_each(|lab| lab.truncate(probes));
    }

    pub fn us_per_query(&self) -> f64 {
        self.elapsed.as_secs_f64() * 1e6 / self.answers() as f64
    }

    pub fn hits_per_query(&self) -> f64 {
        self.hits as f64 / self.answers() as f64
    }

    pub fn mean(passes: &[Self], figure: fn(&Self) -> f64) -> f64 {
        let total: f64 = passes.iter().map(|pass| figure(pass) * pass.answers() as f64).sum();
        total / passes.iter().map(Pass::answers).sum::<usize>() as f64
    }
}

fn absorb(fingerprint: &mut u64, hit: &Hit) {
    let Hit { score, lab, deposit, index, peptide, charge, precursor_mz, matched_peaks, usi } = hit;
    let mut hasher = DefaultHasher::new();
    (*fingerprint, score, lab, deposit, index, peptide).hash(&mut hasher);
    (charge, precursor_mz.to_bits(), matched_peaks, usi).hash(&mut hasher);
    *fingerprint = hasher.finish();
}

/// Times one thread, and then `threads` at once on the same labs, each with queries of its own.
pub(super) fn scaling(
    options: &Options,
    stand: &Stand<'_>,
    threads: usize,
    queries: usize,
    report: &mut Report,
) {
    let workload = Workload::new(options, Stream::Threads, 0..queries * (threads + 1));
    let probes = workload.probes();
    let (alone, shared) = probes.split_at(queries);
    let alone = stand.time(&mut Searcher::default(), alone);
    let together = side_by_side(
        shared.chunks(queries).map(|probes| (*stand, probes)).collect(),
        &mut Vec::new(),
    );
    let us_per_query = Pass::mean(&together, Pass::us_per_query);
    let speedup = threads as f64 * alone.us_per_query() / us_per_query;
    report.scaling = Some(Scaling { threads, us_per_query, speedup });
    for pass in together.iter().chain([&alone]) {
        report.checked += pass.answers();
        report.wrong += stand.wrong_answers(pass);
    }
}

/// Times labs that share a machine's memory and caches. Each is a copy of one lab, has a thread of
/// its own, and gets the same frames, as the labs of a mesh do.
pub(super) fn at_once(
    copies: &[Arc<Snapshot>],
    stand: &Stand<'_>,
    probes: &[IndexQuery<'_>],
    report: &mut Report,
) {
    let stands = copies.chunks(1).map(|labs| Stand { labs, ..*stand });
    let passes = side_by_side(stands.map(|stand| (stand, probes)).collect(), &mut Vec::new());
    let us_per_query_with_threshold = Pass::mean(&passes, Pass::us_per_query);
    report.at_once = Some(ConcurrentLabs { labs: copies.len(), us_per_query_with_threshold });
    report.checked += probes.len() * copies.len();
    report.wrong += Stand { labs: &copies[..1], ..*stand }.wrong_answers(&passes[0]);
    for pass in &passes[1..] {
        let pairs = pass.fingerprints[0].iter().zip(&passes[0].fingerprints[0]);
        report.wrong += pairs.filter(|(given, first)| given != first).count();
    }
}

/// Runs each pass on a thread of its own, all from the same moment. It adds the searchers that are lacking.
pub(super) fn side_by_side<'a>(
    work: Vec<(Stand<'_>, &'a [IndexQuery<'a>])>,
    searchers: &mut Vec<Searcher>,
) -> Vec<Pass<'a>> {
    searchers.resize_with(work.len(), Searcher::default);
    let start = &Barrier::new(work.len());
    thread::scope(|scope| {
        let running = work.iter().zip(searchers).map(|(&(stand, probes), searcher)| {
            scope.spawn(move || {
                start.wait();
                stand.time(searcher, probes)
            })
        });
        let running: Vec<_> = running.collect();
        running.into_iter().map(|thread| thread.join().expect("a search panicked")).collect()
    })
}
