//! `spectramesh lab entry`: the scan behind a hit or a sighting.

use std::process::ExitCode;

use client::report::printable;

use crate::depositor::LabChoice;

#[derive(clap::Args)]
pub struct Arguments {
    /// The deposit's number, as a hit or a sighting gives it.
    deposit: u32,
    /// The entry's index in that deposit.
    index: u32,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = arguments.lab.connect()?;
    let entry = runtime.block_on(lab.entry(arguments.deposit, arguments.index))?;
    if arguments.json {
        println!("{}", serde_json::to_string(&entry)?);
        return Ok(ExitCode::SUCCESS);
    }
    let or_unknown = |value: Option<String>| Some(value.unwrap_or_else(|| "unknown".to_owned()));
    let lines = [
        ("run", Some(entry.run)),
        ("scan", or_unknown(entry.scan.map(|it| it.to_string()))),
        ("retention time", or_unknown(entry.retention_time.map(|it| format!("{it:.2} s")))),
        ("peptide", Some(entry.peptide.unwrap_or_else(|| "unidentified".to_owned()))),
        ("precursor m/z", Some(format!("{:.4}", entry.precursor_mz))),
        ("charge", or_unknown(entry.charge.map(|it| format!("{it}+")))),
        ("id", entry.id),
        ("USI", entry.usi),
        ("file", Some(entry.file)),
        ("deposited", or_unknown(entry.deposited)),
    ];
    for (name, value) in lines.into_iter().filter_map(|(name, value)| Some((name, value?))) {
        println!("{name:14}  {}", printable(&value));
    }
    Ok(ExitCode::SUCCESS)
}
