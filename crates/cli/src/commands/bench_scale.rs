//! `spectramesh bench scale` and `bench report`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use clap::Arg;
use testbed::bench_mesh::Workload;
use testbed::bench_mesh::scale::{self, ScaleOptions, ScaleReport};
use testbed::mesh::{Cores, MeshOptions};

use super::bench_mesh::prepare_for;
use super::up::stop_signal;

/// Each machine takes in 100 Mbit/s at 80,000 spectra a second, so a regional sends under 300.
const MACHINES_PER_REGIONAL: u32 = 2;
const MACHINES_PER_PAIR_OF_GATEWAYS: u32 = 16;

#[derive(clap::Args)]
#[command(
    mut_arg("labs", |flag| flag.default_value("2000")),
    mut_arg("spectra_per_lab", |flag| flag.default_value("20000000")),
    mut_arg("deposit_size", |flag| flag.default_value("1000000")),
    mut_arg("researchers", |flag| flag.default_value("3000")),
    mut_arg("check", |flag| flag.default_value("1500")),
    mut_arg("wan", |flag| flag.default_value("global")),
    mut_arg("authority", |flag| flag.required(true)),
    mut_arg("pack_labs", |flag| flag.default_value("true").hide(true)),
    mut_arg("regionals_per_gateway", |flag| flag.default_value("3").help("A gateway dials so many of each region's regionals")),
    mut_arg("gateways_per_region", by_machines),
    mut_arg("regionals_per_region", by_machines),
    mut_arg("batches_per_s", given_by_steps),
    mut_arg("mean_batch", given_by_steps),
    mut_arg("seconds", given_by_steps),
    mut_arg("kill_at", given_by_steps),
)]
pub struct Arguments {
    /// Keep this machine's part of the mesh in this folder, or resume the one that is there.
    #[arg(long)]
    dir: PathBuf,
    /// The machines' names, with `{}` for their numbers, from 0. It takes the place of --hosts.
    #[arg(long, value_name = "PATTERN", requires = "machines", conflicts_with = "hosts")]
    host_pattern: Option<String>,
    /// How many machines --host-pattern stands for. Use a multiple of the regions.
    #[arg(long, requires = "host_pattern")]
    machines: Option<usize>,
    #[command(flatten)]
    scale: ScaleOptions,
    #[command(flatten)]
    options: MeshOptions,
    #[command(flatten)]
    workload: Workload,
}

fn by_machines(flag: Arg) -> Arg {
    let help = "With 0, as many as the number of machines calls for";
    flag.default_value("0").value_parser(clap::value_parser!(u32).range(0..=64)).help(help)
}

/// Each step has its own, so the flag is refused.
fn given_by_steps(flag: Arg) -> Arg {
    flag.hide(true).conflicts_with("ScaleOptions")
}

#[derive(clap::Args)]
pub struct ReportArguments {
    /// Folders with the --results of the machines, at any depth.
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// Leave out the check against brute force, which takes core-hours at 40 billion spectra.
    // It saves the check, which took 5.5 core-hours for 2,039 spectra at full size. It is off
    // because unchecked figures prove little. Turn it on for a first look. See
    // journal/full-size-run.md.
    #[arg(long)]
    no_check: bool,
    /// Print how busy each machine was in each step, and how much it sent.
    #[arg(long)]
    by_machine: bool,
    /// Print the figures as one JSON object too.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { dir, host_pattern, machines, scale, mut options, workload } = arguments;
    if let Some((pattern, machines)) = host_pattern.zip(machines) {
        options.hosts = (0..machines).map(|n| pattern.replace("{}", &n.to_string())).collect();
    }
    ensure!(!options.hosts.is_empty(), "name the machines with --hosts or --host-pattern");
    let regions = net::wan::Profile::named(&options.wan)?.regions();
    let machines_per_region = options.hosts.len().div_ceil(regions) as u32;
    if options.regionals_per_region == 0 {
        options.regionals_per_region = (machines_per_region / MACHINES_PER_REGIONAL).max(2);
    }
    if options.gateways_per_region == 0 {
        options.gateways_per_region =
            2 * machines_per_region.div_ceil(MACHINES_PER_PAIR_OF_GATEWAYS);
    }
    prepare_for(&workload, &mut options);
    options.network_faults |= scale.cuts() && !options.real_network;
    // Labs then fill themselves, so that a slow machine's other nodes and its load need not wait.
    options.set.insert(0, "lab.index_in_memory=true".to_owned());

    let load_cores = workload.load_cores.map(Cores::set_aside).transpose()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let binary = std::env::current_exe()?;
    runtime.block_on(async {
        let stop = stop_signal()?;
        tokio::select! {
            outcome = scale::run(&dir, &options, (&scale, &workload), &binary, load_cores) => outcome?,
            () = stop => bail!("the benchmark was stopped"),
        }
        Ok(ExitCode::SUCCESS)
    })
}

pub fn report(arguments: ReportArguments) -> anyhow::Result<ExitCode> {
    let mut report = ScaleReport::read(&arguments.results)?;
    let sampled = report.sampled();
    if arguments.no_check {
        eprintln!("{sampled} sampled query spectra are left unchecked.");
    } else {
        eprintln!("Checking {sampled} query spectra against brute force...");
        report.check();
    }
    if arguments.by_machine {
        println!("{}", report.by_machine());
    }
    println!("{report}");
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(if report.wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
