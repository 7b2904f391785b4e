//! `spectramesh bench`

use std::process::ExitCode;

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
        Benchmark::Scale(arguments) => bench_scale::run(*arguments),
        Benchmark::Report(arguments) => bench_scale::report(arguments),
    }
}
