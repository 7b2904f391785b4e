//! `spectramesh lab doctor`: what is wrong with the lab's node on this machine.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, which `spectramesh join` wrote.
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // No timer of the runtime could end a read from a disk that hangs.
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        sender.send(runtime.block_on(admin::examine(&arguments.config))).ok()
    });
    let found = receiver.recv_timeout(PATIENCE).ok().context(
        "the checks did not end within a minute, so this machine's disk or name server hangs",
    )?;
    if arguments.json {
        println!("{}", serde_json::to_string(&found)?);
    } else {
        crate::diagnosis::print(found.name.as_deref().unwrap_or("The lab"), &found.diagnosis);
        found.warning.iter().for_each(|warning| println!("Warning: {warning}."));
    }
    Ok(ExitCode::from(if found.healthy { 0 } else { 2 }))
}
