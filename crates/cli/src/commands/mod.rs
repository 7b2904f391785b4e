//! One file per command. Each has its `Arguments` and a `run`.

mod openapi;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    // For researchers.

    // For a lab's operator.

    // For whoever runs the mesh.

    // For developers.
    /// Print the OpenAPI description of the HTTP API.
    Openapi(openapi::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Openapi(arguments) => openapi::run(arguments),
        }
    }
}
