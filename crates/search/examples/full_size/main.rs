//! Predicts the good share at full size, on hosts that steal time.
//!
//! The gateways, the aggregators and the labs' protocol are the real ones, in virtual time. Machines,
//! links and searches are models. `docs/evaluation/full-size.md` says how well they fit real runs.

mod cpu;
mod hosts;
#[allow(dead_code)]
#[path = "../../tests/overload/lab.rs"]
mod lab;
mod layout;
mod links;
mod load;
mod nodes;
mod search_threads;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use spectramesh_search::Tuning;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECOND_RUN: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../journal/reports/second-full-size.json");

/// Every mean is run with every deadline and seed, each on a thread of its own. The default costs
/// are those of the second run at full size.
#[derive(Parser)]
struct Options {
    /// The mean sizes of a batch.
    #[arg(long, value_delimiter = ',', default_value = "100,150,200")]
    means: Vec<usize>,
    /// The deadlines. A batch is good if it meets its own.
    #[arg(long, value_delimiter = ',', default_value = "1000")]
    deadlines_ms: Vec<u64>,
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    #[arg(long, default_value_t = 400.0)]
    batches_per_s: f64,
    /// How long to measure, after five seconds to settle.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// A multiple of eight. Each is filled and loaded as at full size.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(8..=1024))]
    machines: u16,
    /// Every query has the threshold of so many labs or a better one, as with a benchmark's --min-score.
    #[arg(long, default_value_t = 0.0)]
    floor_of_labs: f64,
    /// The nodes' setting.
    #[arg(long, default_value_t = Tuning::default().tick_ms)]
    tick_ms: u64,
    /// The gateways' setting.
    #[arg(long, default_value_t = Tuning::default().first_wave)]
    first_wave: usize,
    /// How far labs give way to the other nodes of their machine.
    #[arg(long, default_value_t = 5)]
    lab_niceness: u8,
    #[command(flatten)]
    costs: Costs,
    #[command(flatten)]
    hosts: hosts::HostOptions,
}

/// As a benchmark reports them at 400 batches a second of 100.
#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Costs, at 400 batches a second of 100")]
struct Costs {
    /// The mean lab's CPU for a query.
    #[arg(long, default_value_t = 11.1)]
    lab_us: f64,
    /// The two leaves of a machine.
    #[arg(long, default_value_t = 0.21)]
    leaf_cores: f64,
    /// One regional of 128.
    #[arg(long, default_value_t = 0.13)]
    regional_cores: f64,
    /// One gateway of 32.
    #[arg(long, default_value_t = 0.12)]
    gateway_cores: f64,
    /// What a machine uses outside its nodes, which is mostly its network.
    #[arg(long, default_value_t = 0.41)]
    system_cores: f64,
}

#[derive(Clone, Copy)]
struct Case {
    mean: usize,
    deadline: Duration,
    seed: u64,
}

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn main() -> Result<(), String> {
    let options = &Options::parse();
    if options.machines % 8 != 0 || options.means.iter().any(|it| !(1..=200).contains(it)) {
        return Err("--machines must be a multiple of 8, and --means from 1 to 200".into());
    }
    let report = options.hosts.report.clone().unwrap_or(PathBuf::from(SECOND_RUN));
    let hosts = &hosts::read(&report, options.hosts.step)?;
    std::thread::scope(|scope| {
        let mut runs = Vec::new();
        for &deadline in &options.deadlines_ms {
            for &mean in &options.means {
                for &seed in &options.seeds {
                    let case = Case { mean, deadline: ms(deadline), seed };
                    runs.push((case, scope.spawn(move || load::run(options, hosts, case))));
                }
            }
        }
        for (Case { mean, deadline, seed }, run) in runs {
            let figures = run.join().expect("the simulation does not panic");
            println!("mean {mean}, {deadline:?}, seed {seed}: {figures}");
        }
    });
    Ok(())
}
