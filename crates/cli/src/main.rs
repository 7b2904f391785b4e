//! The `spectramesh` binary.
//!
//! `main` starts no runtime and no thread pool. Thousands of labs may share a machine, so each
//! command starts only the threads that it needs.

mod commands;
mod confirmation;
mod connection;
mod depositor;
mod diagnosis;
mod earlier_search;
mod filter_flag;
mod lab_selection;
mod logging;
mod output;
mod protein_input;
mod run_flags;
mod same_file;
mod tolerances;

use std::process::ExitCode;

use clap::Parser;

/// Nodes allocate several small buffers for each batch and lab, with cold caches, which took a
/// tenth of a large mesh's time with the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Search MS/MS spectra across many labs, while each lab's data stays where it is.
#[derive(Parser)]
#[command(name = "spectramesh", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    output::exit_when_printing_fails();
    Arguments::parse().command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        if std::env::args_os().any(|argument| argument == "--json") {
            println!("{}", serde_json::json!({"error": format!("{error:#}")}));
        }
        ExitCode::FAILURE
    })
}
