//! One file per command. Each has its `Arguments` and a `run`.

mod bench;
mod bench_lab;
mod inspect;
mod openapi;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    // For researchers.

    // For a lab's operator.
    /// Count a file's spectra and list what is wrong with it.
    Inspect(inspect::Arguments),

    // For whoever runs the mesh.

    // For developers.
    /// Measure one lab, or a whole mesh.
    Bench(bench::Arguments),
    /// Print the OpenAPI description of the HTTP API.
    Openapi(openapi::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Bench(arguments) => bench::run(arguments),
            Self::Inspect(arguments) => inspect::run(arguments),
            Self::Openapi(arguments) => openapi::run(arguments),
        }
    }
}
