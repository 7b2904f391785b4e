//! The log of a long-running command: one JSON object a line, on standard error.

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
pub struct Logging {
    /// The least that is logged: error, warn, info, debug or trace.
    #[arg(long, env = "SPECTRAMESH_LOG", default_value = "info")]
    log: Level,
}

impl Logging {
    pub fn start(&self) {
        let is_logged = Targets::new()
            .with_target("spectramesh", self.log)
            // It warns of every missed heartbeat; a replica says itself what it is waiting for.
            .with_target(
                "openraft",
                if self.log > Level::INFO { Level::INFO } else { Level::ERROR },
            )
            .with_default(Level::WARN);
        let lines = tracing_subscriber::fmt::layer().json().flatten_event(true);
        let lines = lines.with_writer(std::io::stderr);
        tracing_subscriber::registry().with(lines).with(is_logged).init();
    }
}
