//! `bench lab --mosaic`: what a standard query costs with the thresholds and bars of many full labs.
//!
//! Whole labs would be too large for that. So each is generated only around a sample of *cells*.
//! Those of a first wave give the thresholds. The pieces of some others form one index, the *mosaic*,
//! which is as large and as cold as a whole lab. In it, each lab has a charge of its own.

mod cells;
mod report;
mod wave;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use generator::NarrowRanges;
use index::{Bar, Index, IndexQuery, Scope, Snapshot};
use rand::prelude::*;
use rayon::prelude::*;
use spectra::{PrecursorTolerance, Query, SearchOptions};

use self::cells::{Cell, Kind};
pub use self::report::MosaicReport;
use self::report::{Costs, Row};
use super::timing::{Pass, Stand, side_by_side};
use super::workload::Workload;
use super::{Options, fill, kept};

const FULL_LAB: u64 = 20_000_000;
const CELLS: usize = 192;
/// With so many, the mosaic has about as many spectra as one whole lab.
const LABS: u8 = 40;
/// The frames of each figure, unless the options give a number of queries.
const FRAMES: usize = 8;
/// So many queries of each pass are checked against a plain scan, which is a hundred times slower.
const CHECKED: usize = 500;
const KINDS: [(&str, Option<Kind>); 4] = [
    ("standard", None),
    ("unheld", Some(Kind::Unheld)),
    ("held", Some(Kind::Held)),
    ("popular", Some(Kind::Popular)),
];

/// What a query knows of the first wave.
#[derive(Clone, Copy, PartialEq)]
enum Knowledge {
    Nothing,
    Threshold,
    Bars,
}

struct Mosaic {
    snapshot: [Arc<Snapshot>; 1],
    cells: Vec<Cell>,
    /// For each cell, its queries, each with the first wave's hits.
    queries: Vec<Vec<(Query, wave::Findings)>>,
}

struct Frame<'a> {
    workload: Workload,
    bars: Vec<Vec<Bar<'a>>>,
}

impl Frame<'_> {
    fn probes(&self) -> Vec<IndexQuery<'_>> {
        let probes = self.workload.probes().into_iter().zip(&self.bars);
        probes.map(|(probe, bars)| IndexQuery { bars, ..probe }).collect()
    }
}

/// Runs the benchmark, telling `progress` of each stage.
pub fn run(options: &Options, progress: impl Fn(&str)) -> Result<MosaicReport> {
    let scratch = tempfile::tempdir()?;
    let mosaic = Mosaic::new(options, options.dir.as_deref().unwrap_or(scratch.path()), &progress)?;
    let (stand, lab) = (mosaic.stand(options), &mosaic.snapshot[0]);
    let mut random = StdRng::seed_from_u64(options.seed);
    let sample = mosaic.frame(options, (None, Knowledge::Threshold), &mut random);
    let mut report = MosaicReport {
        spectra: options.spectra,
        first_wave: options.first_wave,
        frame: options.frame,
        candidates_per_query: stand.candidates_per_query(&sample.probes()),
        median_threshold: sample.workload.median_threshold(),
        resident_bytes_per_spectrum: lab.bytes() as f64 / lab.spectra() as f64,
        ..MosaicReport::default()
    };
    progress("timing");
    for threads in [Some(1), options.threads].into_iter().flatten() {
        mosaic.time(options, threads, &mut random, &mut report);
    }
    Ok(report)
}

impl Mosaic {
    fn new(options: &Options, dir: &Path, progress: impl Fn(&str)) -> Result<Mosaic> {
        let Options { seed, first_wave, search, .. } = options;
        options.check()?;
        let usual: PrecursorTolerance = SearchOptions::default().precursor;
        ensure!(search.precursor == usual, "a mosaic is too narrow for --low-resolution");
        fs::create_dir_all(dir)?;
        progress("choosing cells");
        let world = options.world();
        let cells: Vec<Cell> = kept(dir, "cells", seed, || Ok(cells::sample(&world, CELLS)))?;
        let (ranges, queries) =
            (cells::ranges_of(&cells), cells.iter().map(|it| it.queries(&world)));
        let queries = Vec::from_iter(queries);

        progress("asking a first wave of other labs for thresholds");
        let search = || wave::search(options, dir, &ranges, &queries.concat());
        let mut findings =
            kept(dir, "wave", (seed, first_wave, format!("{:?}", options.search)), search)?
                .into_iter();
        let queries = queries.into_iter().map(|own| own.into_iter().zip(&mut findings).collect());

        progress("filling the mosaic");
        Ok(Mosaic { snapshot: [build(options, dir, &ranges)?], cells, queries: queries.collect() })
    }

    fn stand<'a>(&'a self, options: &'a Options) -> Stand<'a> {
        let Options { search, frame, .. } = options;
        Stand { labs: &self.snapshot, scope: Scope::EVERYTHING, search, frame: *frame }
    }

    /// A standard frame, or those of its queries that are of one kind.
    fn frame(
        &self,
        options: &Options,
        (kind, knowledge): (Option<Kind>, Knowledge),
        random: &mut StdRng,
    ) -> Frame<'_> {
        let cells = (0..self.cells.len()).cycle().skip(random.random_range(0..CELLS));
        let is_wanted = |cell: &usize| kind.is_none_or(|kind| kind == self.cells[*cell].kind);
        let (mut queries, mut thresholds, mut bars) = (Vec::new(), Vec::new(), Vec::new());
        for cell in cells.take(options.frame).filter(is_wanted) {
            let (query, hits) = self.queries[cell].choose(random).expect("a cell has a query");
            let hits = if knowledge == Knowledge::Nothing { &[][..] } else { hits };
            let kth = hits.get(usize::from(options.search.k) - 1).map_or(0, |hit| hit.0);
            queries.push(Query { charge: random.random_range(1..=LABS), ..query.clone() });
            thresholds.push(kth);
            let high =
                hits.iter().filter(|hit| knowledge == Knowledge::Bars && 2 * hit.0 > 3 * kth);
            bars.push(high.map(|hit| Bar { peptide: hit.1.as_bytes(), score: hit.0 }).collect());
        }
        let mut workload = Workload::of(&queries);
        workload.thresholds = thresholds;
        Frame { workload, bars }
    }

    /// The cases take turns, so that a noisy moment is shared, and each finds the caches cold.
    fn time(
        &self,
        options: &Options,
        threads: usize,
        random: &mut StdRng,
        report: &mut MosaicReport,
    ) {
        let (stand, mut searchers) = (self.stand(options), Vec::new());
        let mut times = KINDS.map(|_| [const { Vec::new() }; 3]);
        let frames = options.queries.map_or(FRAMES, |queries| queries.div_ceil(options.frame));
        // The first turn only warms the searchers up, and is the one that is checked.
        for turn in 0..=frames.max(1) {
            for (column, knowledge) in
                [Knowledge::Nothing, Knowledge::Threshold, Knowledge::Bars].into_iter().enumerate()
            {
                for ((_, kind), times) in KINDS.iter().zip(&mut times) {
                    let frame = |_| self.frame(options, (*kind, knowledge), random);
                    let workloads = Vec::from_iter((0..threads).map(frame));
                    let probes = Vec::from_iter(workloads.iter().map(Frame::probes));
                    let work = probes.iter().map(|probes| (stand, &probes[..])).collect();
                    let mut passes = side_by_side(work, &mut searchers);
                    if turn == 0 {
                        passes[0].keep_first(CHECKED);
                        report.checked += passes[0].answers();
                        report.wrong += stand.wrong_answers(&passes[0]);
                    } else if passes.iter().all(|pass| pass.answers() > 0) {
                        times[column].push(Pass::mean(&passes, Pass::us_per_query));
                    }
                }
            }
        }
        for (&(kind, _), times) in KINDS.iter().zip(times) {
            let [open, with_threshold, with_bars] = times.map(median);
            report.rows.push(Row {
                kind,
                threads,
                us_per_query: Costs { open, with_threshold, with_bars },
            });
        }
    }
}

/// Builds the mosaic, or finds it built by an earlier run.
fn build(options: &Options, dir: &Path, ranges: &NarrowRanges) -> Result<Arc<Snapshot>> {
    let Options { seed, spectra, fragment_error_ppm, .. } = *options;
    let error = fragment_error_ppm.map(|ppm| format!("-{ppm}ppm")).unwrap_or_default();
    let folder = dir.join(format!("mosaic-{seed}-{spectra}{error}"));
    fs::create_dir_all(&folder)?;
    let index = Index::open(&folder)?;
    let (bulk, threads) = (index.bulk(&[1]), rayon::current_num_threads());
    if bulk.wants(1) {
        let fill = |charge: u8| {
            let (mut sorter, mut count) = (bulk.sorter(), 0);
            fill::source(options, charge.into()).entries_in(ranges, spectra, |mut entry| {
                (entry.spectrum.charge, count) = (Some(charge), count + 1);
                sorter.push(1, &entry);
            });
            (sorter, count)
        };
        let (sorters, counts): (_, Vec<u64>) = (1..=LABS).into_par_iter().map(fill).unzip();
        let deposit = (1, fill::digest(1), Default::default(), [counts.iter().sum(), 0]);
        bulk.install(sorters, &[deposit], threads)?;
    }
    Ok(index.snapshot())
}

fn median(mut times: Vec<f64>) -> Option<f64> {
    times.sort_by(f64::total_cmp);
    times.get(times.len() / 2).copied()
}
