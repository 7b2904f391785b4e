//! `spectramesh bench lab`

use std::fmt::Display;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use serde::Serialize;
use spectra::{Distinct, FragmentTolerance, PrecursorTolerance, SearchOptions};
use testbed::bench_lab::{self, Options};

#[derive(clap::Args)]
pub struct Arguments {
    /// Generated spectra in the lab.
    #[arg(long)]
    spectra: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep the lab here, and use it again in the next run. [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Labs that take turns on the core, so that each finds the caches cold.
    #[arg(long, default_value_t = 1)]
    labs: u32,
    /// Timed queries of each kind. [default: 300 to 63,000, by their cost]
    #[arg(long)]
    queries: Option<usize>,
    /// Queries that arrive together. The default is one tick of a mesh at its target load.
    #[arg(long, default_value_t = bench_lab::MESH_FRAME)]
    frame: usize,
    /// Other labs of the same size, whose k-th score is the threshold.
    #[arg(long, default_value_t = 16)]
    first_wave: u32,
    /// Log every generated peak, and not only those that preparation keeps.
    // This and the other switches here choose what is timed, and speed nothing up. They are off
    // because the goals are set for the standard lab and job. Turn one on to time that case, as
    // journal/results-0.1.md does.
    #[arg(long)]
    raw_peaks: bool,
    /// Spectra in each deposit that fills the lab.
    #[arg(long, default_value_t = 250_000)]
    deposit_size: u32,
    /// Leave the layers as background merging would, and not as one.
    #[arg(long)]
    unmerged: bool,
    /// Let so many of the last deposits come one by one, with only background merges.
    #[arg(long, value_name = "DEPOSITS", default_value_t = 0, help_heading = "Other labs")]
    grown_by: usize,
    /// Give every spectrum a peptide of its own.
    #[arg(long, help_heading = "Other labs")]
    no_replicates: bool,
    /// The deviation of the library's fragments. [default: 1.7]
    #[arg(long, value_name = "PPM", help_heading = "Other labs")]
    fragment_error_ppm: Option<f64>,

    /// The lowest score of a hit.
    #[arg(long, default_value_t = 0.0, help_heading = "Other jobs")]
    min_score: f64,
    /// Rank spectra, and not distinct peptides.
    #[arg(long, help_heading = "Other jobs")]
    distinct_spectra: bool,
    /// Fragments within so many Da.
    #[arg(long, value_name = "DA", conflicts_with = "low_resolution", help_heading = "Other jobs")]
    fragment_da: Option<f64>,
    /// Precursors within 3 Da, fragments within 0.5 Da, and the top 100.
    #[arg(long, help_heading = "Other jobs")]
    low_resolution: bool,

    /// Time each kind of query with the thresholds and bars of a --first-wave of full labs. Labs are
    /// generated only around a sample of precursors, so that hundreds are affordable.
    #[arg(long, help_heading = "Further figures")]
    #[arg(conflicts_with_all = ["labs", "unmerged", "grown_by", "no_replicates", "low_resolution"])]
    #[arg(conflicts_with_all = ["at_once", "deposit_rate", "filters", "arrivals", "hours", "export"])]
    mosaic: bool,
    /// Time this many threads against one.
    #[arg(long, help_heading = "Further figures")]
    threads: Option<usize>,
    /// Time this many copies of the lab at once, each with its own thread and memory.
    #[arg(long, value_name = "LABS", help_heading = "Further figures")]
    at_once: Option<usize>,
    /// Time deposits, from file to searchable.
    #[arg(long, help_heading = "Further figures")]
    deposit_rate: bool,
    /// Time searches with filters that keep from half of the deposits down to one in a thousand.
    #[arg(long, help_heading = "Further figures")]
    filters: bool,
    /// Time queries for this long while deposits arrive and are withdrawn. This uses up a kept lab.
    #[arg(long, value_name = "SECONDS", help_heading = "Further figures")]
    arrivals: Option<u64>,
    /// Time the lab as it takes 1,000 spectra a minute for this many hours, which are not waited for.
    /// This uses up a kept lab.
    #[arg(long, conflicts_with = "arrivals", help_heading = "Further figures")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000))]
    hours: Option<u32>,

    /// Write the library, 2,000 prepared queries and their answers here, for other tools to try.
    #[arg(long, value_name = "DIR")]
    export: Option<PathBuf>,
    /// Print the figures as one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let floor = SearchOptions::floor_of(arguments.min_score);
    let mut search = SearchOptions { floor, ..SearchOptions::default() };
    if arguments.distinct_spectra {
        search.distinct = Distinct::Spectrum;
    }
    if let Some(da) = arguments.fragment_da {
        search.fragment = FragmentTolerance::Da(da);
    }
    if arguments.low_resolution {
        search.precursor = PrecursorTolerance::Da(3.0);
        search.fragment = FragmentTolerance::Da(0.5);
        search.k = 100;
    }
    let options = Options {
        spectra: arguments.spectra,
        seed: arguments.seed,
        search,
        labs: arguments.labs,
        queries: arguments.queries,
        frame: arguments.frame,
        first_wave: arguments.first_wave,
        dir: arguments.dir,
        raw_peaks: arguments.raw_peaks,
        deposit_size: arguments.deposit_size,
        unmerged: arguments.unmerged,
        grown_by: arguments.grown_by,
        no_replicates: arguments.no_replicates,
        fragment_error_ppm: arguments.fragment_error_ppm,
        threads: arguments.threads,
        at_once: arguments.at_once,
        deposit_rate: arguments.deposit_rate,
        filters: arguments.filters,
        arrivals: arguments.arrivals.map(Duration::from_secs),
        hours: arguments.hours,
        export: arguments.export,
    };
    let progress = |stage: &str| eprintln!("{stage}...");
    if arguments.mosaic {
        let report = bench_lab::mosaic::run(&options, progress)?;
        return print(&report, report.wrong, arguments.json);
    }
    let report = bench_lab::run(&options, progress)?;
    print(&report, report.wrong, arguments.json)
}

fn print(
    report: &(impl Display + Serialize),
    wrong: usize,
    json: bool,
) -> anyhow::Result<ExitCode> {
    if json {
        println!("{}", serde_json::to_string(report)?);
    } else {
        print!("{report}");
    }
    Ok(if wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
