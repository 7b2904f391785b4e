//! `spectramesh chaos`

use std::path::PathBuf;
use std::process::ExitCode;

use testbed::chaos::{self, ChaosOptions};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: ChaosOptions,
    /// Keep the mesh and its logs here. [default: a temporary folder, kept after a violation]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// End with the figures as one JSON object.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { options, dir, json }: Arguments) -> anyhow::Result<ExitCode> {
    let scratch = tempfile::tempdir()?;
    let folder = dir.as_deref().unwrap_or(scratch.path()).to_owned();
    eprintln!(
        "injecting faults for {} s; follow them in {}/chaos.log",
        options.seconds,
        folder.display()
    );
    let report = chaos::run(&options, &folder, &std::env::current_exe()?).await?;
    println!("{report}");
    if report.violations > 0 && dir.is_none() {
        eprintln!("the logs stay in {}", scratch.keep().display());
    }
    if json {
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(if report.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
