//! `spectramesh leave`: a lab ends its own membership.

use std::process::ExitCode;

use client::report::printable;

use crate::confirmation::Confirmation;
use crate::depositor::LabChoice;

/// Within 10 s nobody searches the lab, and answers are complete without it. Its files stay on its
/// own disks. To come back, it needs a new invitation under another name.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    confirmation: Confirmation,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = arguments.lab.connect()?;
    arguments.confirmation.ask("Take the lab out of the mesh? It cannot return under its name.")?;
    let departure = runtime.block_on(lab.leave())?;
    println!(
        "{} has left the mesh. Stop its nodes, and delete their `data_dir` if you wish.",
        printable(&departure.lab)
    );
    if arguments.json {
        println!("{}", serde_json::to_string(&departure)?);
    }
    Ok(ExitCode::SUCCESS)
}
