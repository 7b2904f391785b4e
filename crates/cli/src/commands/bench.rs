//! `spectramesh bench`

use std::process::ExitCode;

use super::bench_lab;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Time queries at one lab on one core, and check every answer against a plain scan.
    Lab(bench_lab::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.benchmark {
        Benchmark::Lab(arguments) => bench_lab::run(arguments),
    }
}
