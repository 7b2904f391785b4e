//! `spectramesh lab doctor`: what is wrong with the lab's node on this machine.

use std::path::PathBuf;
use std::process::ExitCode;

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
    let found = runtime.block_on(admin::examine(&arguments.config));
    if arguments.json {
        println!("{}", serde_json::to_string(&found)?);
    } else {
        crate::diagnosis::print(found.name.as_deref().unwrap_or("The lab"), &found.diagnosis);
    }
    Ok(ExitCode::from(if found.healthy { 0 } else { 2 }))
}
