//! `spectramesh node`: one node of any role.

use std::path::PathBuf;
use std::process::ExitCode;

use node::config::NodeConfig;
use tracing::Level;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, in TOML.
    #[arg(long)]
    config: PathBuf,
    /// The least that is logged: error, warn, info, debug or trace.
    #[arg(long, env = "SPECTRAMESH_LOG", default_value = "info")]
    log: Level,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    use tracing_subscriber::prelude::*;
    testbed::mesh::follow_launcher();
    let is_logged = tracing_subscriber::filter::Targets::new()
        .with_target("spectramesh", arguments.log)
        .with_default(Level::WARN);
    let lines = tracing_subscriber::fmt::layer().json().flatten_event(true);
    tracing_subscriber::registry().with(lines.with_writer(std::io::stderr)).with(is_logged).init();
    node::run(&NodeConfig::load(&arguments.config)?)?;
    Ok(ExitCode::SUCCESS)
}
