//! `spectramesh bench mesh` and `bench merge`

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use testbed::bench_mesh::{self, Report, RunSettings, Workload};
use testbed::mesh::{Cores, LocalMesh, Mesh, MeshOptions};

use super::up::stop_signal;

#[derive(clap::Args)]
#[command(
    mut_arg("labs", |flag| flag.default_value("200")),
    mut_arg("spectra_per_lab", |flag| flag.default_value("20000")),
    mut_arg("researchers", |flag| flag.default_value("3000")),
    mut_arg("wan", |flag| flag.default_value("global")),
)]
pub struct Arguments {
    /// Print the figures as one JSON object too.
    #[arg(long)]
    json: bool,
    /// Find the highest rate that passes, starting from --batches-per-s.
    #[arg(long, conflicts_with_all = ["mesh", "kill_at"])]
    find_max: bool,
    /// The length of each trial of --find-max. The rate found is then proved for --seconds.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    step_seconds: u64,
    /// Stop as soon as 99% good is out of reach.
    // It saves the rest of a run that has failed; how much was not measured. It is off because the
    // figures then cover only a part of the run. Turn it on if only the verdict counts, as in the
    // search for the highest rate in journal/baseline.md.
    #[arg(long, conflicts_with = "share")]
    give_up_early: bool,
    /// Keep the mesh in this folder, or resume the one that is there. [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Use the mesh that `up` runs in this folder, as it is. Only this benchmark may have made
    /// deposits to it.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["dir", "MeshOptions", "load_cores"])]
    mesh: Option<PathBuf>,
    /// Start at this Unix time. All machines of a mesh need the same.
    #[arg(long, value_name = "SECONDS", requires = "mesh")]
    start_at: Option<u64>,
    /// Write this machine's share of the run to a file, for `bench merge`, instead of a report.
    #[arg(long, value_name = "FILE", requires = "start_at")]
    share: Option<PathBuf>,
    #[command(flatten)]
    options: MeshOptions,
    #[command(flatten)]
    workload: Workload,
}

#[derive(clap::Args)]
pub struct MergeArguments {
    /// The --share file of each machine.
    #[arg(required = true)]
    shares: Vec<PathBuf>,
    /// Print the figures as one JSON object too.
    #[arg(long)]
    json: bool,
}

pub fn run(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    prepare_for(&arguments.workload, &mut arguments.options);
    let scratch = tempfile::Builder::new().prefix("spectramesh-bench-").tempdir()?;
    let load_cores = arguments.workload.load_cores.map(Cores::set_aside).transpose()?;
    let threads = std::thread::available_parallelism()?.get().min(4);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let benchmark = async {
        if let Some(dir) = &arguments.mesh {
            return measure(&LocalMesh::attach(dir)?, &arguments).await;
        }
        let dir = arguments.dir.as_deref().unwrap_or(scratch.path());
        let mut mesh = Mesh::start(dir, &arguments.options, &std::env::current_exe()?).await?;
        load_cores.inspect(|cores| cores.hold(std::process::id()));
        let outcome = if arguments.find_max {
            let report =
                bench_mesh::find_max(&mut mesh, &arguments.workload, arguments.step_seconds);
            print(&report.await?, arguments.json)
        } else {
            measure(&mesh, &arguments).await
        };
        mesh.stop().await;
        outcome
    };
    runtime.block_on(async {
        let stop = stop_signal()?;
        tokio::select! {
            outcome = benchmark => outcome,
            () = stop => bail!("the benchmark was stopped"),
        }
    })
}

/// What the mesh of every benchmark has, whatever its flags.
pub(super) fn prepare_for(workload: &Workload, options: &mut MeshOptions) {
    options.network_faults |= workload.slowdown.slow_link.is_some();
    // Every batch is checked and charged. The budget is out of reach, since a greedy researcher
    // would use up the usual one within a minute.
    options.guarded = true;
    options.set.insert(0, "lab.daily_budget=1000000000".to_owned());
}

async fn measure(mesh: &LocalMesh, arguments: &Arguments) -> anyhow::Result<ExitCode> {
    ensure!(
        mesh.plan.machines() == 1 || arguments.share.is_some(),
        "on a mesh of several machines, give each --mesh, --start-at and --share"
    );
    // A mesh that was already running may have seen the queries of any earlier run.
    let query_stream = match (arguments.start_at, &arguments.mesh) {
        (Some(start), _) => start * 1000,
        (None, Some(_)) => SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() * 1000,
        (None, None) => 1,
    };
    let start_at = arguments.start_at.map(|start| UNIX_EPOCH + Duration::from_secs(start));
    let settings = RunSettings { query_stream, start_at, give_up_early: arguments.give_up_early };
    let share = bench_mesh::run(mesh, &arguments.workload, settings).await?;
    let Some(path) = &arguments.share else {
        return print(&Report::new(vec![share])?, arguments.json);
    };
    std::fs::write(path, serde_json::to_vec(&share)?)
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(ExitCode::SUCCESS)
}

pub fn merge(arguments: MergeArguments) -> anyhow::Result<ExitCode> {
    let shares = arguments.shares.iter().map(|path| {
        let unreadable = || format!("cannot read the share {}", path.display());
        serde_json::from_slice(&std::fs::read(path).with_context(unreadable)?)
            .with_context(unreadable)
    });
    print(&Report::new(shares.collect::<anyhow::Result<_>>()?)?, arguments.json)
}

/// A load that is too high is a finding; a wrong answer is a failure.
fn print(report: &Report, json: bool) -> anyhow::Result<ExitCode> {
    println!("{report}");
    if json {
        println!("{}", serde_json::to_string(report)?);
    }
    Ok(if report.wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
