//! `spectramesh node`: one node of any role.

use std::path::PathBuf;
use std::process::ExitCode;

use node::config::NodeConfig;

use crate::logging::Logging;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, in TOML.
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    logging: Logging,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments.logging.start();
    let config = NodeConfig::load(&arguments.config)?;
    #[cfg(feature = "testbed")]
    testbed::mesh::follow_launcher();
    #[cfg(not(feature = "testbed"))]
    let library = None;
    #[cfg(feature = "testbed")]
    let library = testbed::mesh::prefill_own_lab(&arguments.config, &config)?;
    if library.is_some() {
        mimalloc::collect(true);
    }
    node::run(&config, library, || mimalloc::collect(true))?;
    Ok(ExitCode::SUCCESS)
}
