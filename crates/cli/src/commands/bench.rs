//! `spectramesh bench`

use std::process::ExitCode;

use testbed::bench_lab::{MACHINE_SPECTRA, time_machine};

use super::{bench_lab, bench_mesh, bench_scale};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Time queries at one lab on one core, and check every answer against a plain scan.
    Lab(bench_lab::Arguments),
    /// Load a whole mesh with searches, deposits and stalled labs, and check the answers.
    Mesh(Box<bench_mesh::Arguments>),
    /// Join the shares of a `bench mesh` on several machines into one report.
    Merge(bench_mesh::MergeArguments),
    /// Print this machine's microseconds for a query with all cores searching, for --machine-times.
    Machine {
        /// The size of the lab that is searched. Give all machines the same.
        #[arg(long, default_value_t = MACHINE_SPECTRA, value_parser = clap::value_parser!(u64).range(1..))]
        spectra: u64,
    },
    /// Do one machine's whole part in a benchmark on many: fill its labs, and run steps of load.
    Scale(Box<bench_scale::Arguments>),
    /// Join the results of a `bench scale` into one report, and check its answers.
    Report(bench_scale::ReportArguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.benchmark {
        Benchmark::Lab(arguments) => bench_lab::run(arguments),
        Benchmark::Mesh(arguments) => bench_mesh::run(*arguments),
        Benchmark::Merge(arguments) => bench_mesh::merge(arguments),
        Benchmark::Machine { spectra } => {
            println!("{:.2}", time_machine(spectra)?);
            Ok(ExitCode::SUCCESS)
        }
        Benchmark::Scale(arguments) => bench_scale::run(*arguments),
        Benchmark::Report(arguments) => bench_scale::report(arguments),
    }
}
