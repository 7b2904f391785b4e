//! `bench lab`: what one query costs one lab, on one core, with every answer checked.

mod ageing;
mod deposits;
mod export;
mod fill;
mod filters;
mod first_wave;
mod machine;
pub mod mosaic;
mod process;
mod report;
mod timing;
mod workload;

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use generator::World;
use index::{Scope, Searcher, Snapshot};
use library::Library;
use serde::Serialize;
use serde::de::DeserializeOwned;
use spectra::SearchOptions;

pub use machine::{MACHINE_SPECTRA, time_machine};
pub use report::{Ageing, Arrivals, ConcurrentLabs, Filtered, Growth, Report, Scaling};
use timing::{Pass, Stand};
use workload::{Stream, Workload};

/// Passes with and without a threshold take turns, so that a noisy moment is shared between them.
const ROUNDS: usize = 3;
/// What a lab gets in one tick, when a mesh takes 400 full batches a second.
pub const MESH_FRAME: usize = 3_000;
/// A plain scan is slow, so no more queries than this are spent on timing it.
const SCANNED_QUERIES: usize = 1_000;

#[derive(Clone, Debug)]
pub struct Options {
    pub spectra: u64,
    pub seed: u64,
    pub search: SearchOptions,
    /// Labs that take turns on the core, as thin labs do when they share a machine.
    pub labs: u32,
    /// Timed queries of each kind. By default, fewer the more each costs.
    pub queries: Option<usize>,
    pub frame: usize,
    /// Other labs of the same size, whose k-th score is the threshold.
    pub first_wave: u32,
    /// Keeps the labs and the thresholds here for the next run.
    pub dir: Option<PathBuf>,
    pub raw_peaks: bool,
    pub deposit_size: u32,
    /// Leaves the layers as background merging would, and not as one.
    pub unmerged: bool,
    /// So many of the last deposits come one by one, with only background merges.
    pub grown_by: usize,
    pub no_replicates: bool,
    pub fragment_error_ppm: Option<f64>,
    pub threads: Option<usize>,
    /// So many copies of the lab are searched at the same time.
    pub at_once: Option<usize>,
    pub deposit_rate: bool,
    pub filters: bool,
    pub arrivals: Option<Duration>,
    /// The lab then takes deposits for so many hours, which are not waited for.
    pub hours: Option<u32>,
    /// Writes the library, some queries and their answers here.
    pub export: Option<PathBuf>,
}

impl Options {
    /// The default search options.
    pub fn new(spectra: u64) -> Options {
        Options {
            spectra,
            seed: 1,
            search: SearchOptions::default(),
            labs: 1,
            queries: None,
            frame: MESH_FRAME,
            first_wave: 16,
            dir: None,
            raw_peaks: false,
            deposit_size: 250_000,
            unmerged: false,
            grown_by: 0,
            no_replicates: false,
            fragment_error_ppm: None,
            threads: None,
            at_once: None,
            deposit_rate: false,
            filters: false,
            arrivals: None,
            hours: None,
            export: None,
        }
    }

    fn world(&self) -> World {
        World::new(self.seed)
    }

    fn check(&self) -> Result<()> {
        let counts = [self.spectra, self.labs.into(), self.deposit_size.into()];
        ensure!(!counts.contains(&0), "spectra, labs and the deposit size must be at least 1");
        ensure!(
            self.frame > 0 && ![self.threads, self.at_once].contains(&Some(0)),
            "--frame, --threads and --at-once must be at least 1"
        );
        Ok(())
    }
}

/// What an earlier run with the same `settings` has left in `dir`, or else what `make` gives.
fn kept<T: Serialize + DeserializeOwned>(
    dir: &Path,
    name: &str,
    settings: impl Hash,
    make: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let mut hasher = DefaultHasher::new();
    settings.hash(&mut hasher);
    let path = dir.join(format!("{name}-{:016x}.json", hasher.finish()));
    if let Some(kept) = fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok()) {
        return Ok(kept);
    }
    let made = make()?;
    fs::write(&path, serde_json::to_vec(&made)?)?;
    Ok(made)
}

/// Runs the benchmark, telling `progress` of each stage.
pub fn run(options: &Options, progress: impl Fn(&str)) -> Result<Report> {
    options.check()?;
    let scratch = tempfile::tempdir()?;
    let dir = options.dir.as_deref().unwrap_or(scratch.path());

    progress("filling the lab");
    let (started, cpu_before) = (Instant::now(), process::cpu_time());
    let (folders, growths): (Vec<_>, Vec<_>) = fill::labs(options, dir)?.into_iter().unzip();
    let (fill_s, fill_cpu) = (started.elapsed().as_secs_f64(), process::cpu_time() - cpu_before);
    let fill_peak_bytes = process::peak_resident_bytes();
    let disk_bytes = folders.iter().map(|folder| fill::disk_bytes(folder)).sum::<Result<u64>>()?;
    let per_spectrum = |total: f64| total / (options.spectra * u64::from(options.labs)) as f64;

    let (resident_before, started) = (process::resident_bytes(), Instant::now());
    let libraries = folders.iter().map(|f| Library::open(f)).collect::<Result<Vec<_>, _>>()?;
    let labs: Vec<Arc<Snapshot>> = libraries.iter().map(|lab| lab.index().snapshot()).collect();
    let restart_s = started.elapsed().as_secs_f64();
    let mapped: u64 = labs.iter().map(|lab| lab.bytes()).sum();
    let resident = mapped.max(process::resident_bytes().saturating_sub(resident_before));
    let is_whole = labs.iter().all(|lab| lab.spectra() == options.spectra);
    ensure!(is_whole, "the lab in {} is incomplete; remove that folder", dir.display());

    let stand = Stand {
        labs: &labs,
        scope: Scope::EVERYTHING,
        search: &options.search,
        frame: options.frame,
    };
    let warm_up = Workload::new(options, Stream::WarmUp, 0..200);
    let queries = options.queries.unwrap_or_else(|| stand.affordable_queries(&warm_up)).max(ROUNDS);
    let open = Workload::new(options, Stream::Open, 0..queries);
    let mut bounded = Workload::new(options, Stream::Bounded, 0..queries);
    progress("asking a first wave of other labs for thresholds");
    bounded.thresholds = first_wave::thresholds(options, dir, &bounded)?;

    progress("timing");
    let mut searcher = Searcher::default();
    stand.time(&mut searcher, &warm_up.probes()[..options.frame.min(queries / 10).min(200)]);
    let (open_probes, bounded_probes) = (open.probes(), bounded.probes());
    let (mut open_passes, mut bounded_passes) = (Vec::new(), Vec::new());
    let round = queries.div_ceil(ROUNDS);
    for (open, bounded) in open_probes.chunks(round).zip(bounded_probes.chunks(round)) {
        open_passes.push(stand.time(&mut searcher, open));
        bounded_passes.push(stand.time(&mut searcher, bounded));
    }
    let scan = stand.time(&mut Searcher::plain(), &open_probes[..round.min(SCANNED_QUERIES)]);

    progress("checking every answer against a plain scan");
    let passes = || open_passes.iter().chain(&bounded_passes);
    let mut report = Report {
        spectra: options.spectra,
        labs: options.labs,
        segments: labs[0].layer_sizes(),
        prepared_only: !options.raw_peaks,
        frame: options.frame,
        candidates_per_query: stand.candidates_per_query(&open_probes),
        scan_us_per_query: scan.us_per_query(),
        us_per_query: Pass::mean(&open_passes, Pass::us_per_query),
        us_per_query_with_threshold: Pass::mean(&bounded_passes, Pass::us_per_query),
        rounds_us: open_passes.iter().map(Pass::us_per_query).collect(),
        rounds_us_with_threshold: bounded_passes.iter().map(Pass::us_per_query).collect(),
        hits_per_query: Pass::mean(&open_passes, Pass::hits_per_query),
        hits_per_query_with_threshold: Pass::mean(&bounded_passes, Pass::hits_per_query),
        median_threshold: bounded.median_threshold(),
        resident_bytes_per_spectrum: per_spectrum(resident as f64),
        disk_bytes_per_spectrum: per_spectrum(disk_bytes as f64),
        fill_s,
        fill_cpu_us_per_spectrum: per_spectrum(fill_cpu.as_secs_f64() * 1e6),
        fill_peak_bytes,
        growth: growths.into_iter().flatten().next(),
        restart_s,
        checked: passes().map(Pass::answers).sum(),
        wrong: passes().map(|pass| stand.wrong_answers(pass)).sum(),
        ..Report::default()
    };

    if let Some(folder) = &options.export {
        progress("exporting");
        export::write(options, &labs[0], &open_probes, folder)?;
    }
    if let Some(threads) = options.threads {
        progress("timing many threads");
        timing::scaling(options, &stand, threads, queries, &mut report);
    }
    if let Some(count) = options.at_once {
        progress("timing many labs at once");
        let open = |_| Library::open(&folders[0]).map(|copy| copy.index().snapshot());
        let copies = (0..count).map(open).collect::<Result<Vec<_>, _>>()?;
        timing::at_once(&copies, &stand, &bounded_probes, &mut report);
    }
    if options.filters {
        progress("timing filters");
        filters::time(options, &stand, queries, &mut report);
    }
    if options.deposit_rate {
        progress("timing deposits");
        report.deposited_spectra_per_s_per_core = Some(deposits::rate(options, scratch.path())?);
    }
    // Old snapshots would keep merged segments in memory.
    drop(labs);
    if let Some(hours) = options.hours {
        progress("timing through hours of deposits");
        fill::disown(&folders[0])?;
        ageing::run(options, &libraries[0], &bounded_probes, hours, &mut report)?;
    } else if let Some(duration) = options.arrivals {
        progress("timing while deposits and withdrawals arrive");
        fill::disown(&folders[0])?;
        deposits::arrivals(options, &libraries[0], &bounded_probes, duration, &mut report)?;
    }
    Ok(report)
}
