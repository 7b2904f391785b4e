//! `spectramesh withdraw`: taking deposits back.

use std::process::ExitCode;

use anyhow::Context;
use api::DepositRecord;
use client::report::printable;

use crate::confirmation::Confirmation;
use crate::depositor::LabChoice;

/// Their hits stop within 10 s, and each of the lab's nodes erases their peaks, peptides and file
/// names. This cannot be undone, and the same bytes cannot be deposited again.
#[derive(clap::Args)]
pub struct Arguments {
    /// The deposits' numbers, as `spectramesh lab deposits` lists them.
    #[arg(value_name = "NUMBER", required = true)]
    deposits: Vec<u32>,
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
    // A node that is looking for deposits gives no list, and can withdraw all the same.
    if arguments.confirmation.is_needed() {
        let list = runtime.block_on(lab.deposits());
        let list = list.context(
            "cannot show what would be withdrawn; pass --yes to withdraw it without this check",
        )?;
        for number in &arguments.deposits {
            let record = list.deposits.iter().find(|record| record.deposit == *number);
            let DepositRecord { name, spectra, withdrawn, .. } = record.with_context(|| {
                format!("{} has no deposit {number}; see `spectramesh lab deposits`", list.lab)
            })?;
            let name = if *withdrawn { "withdrawn already" } else { name };
            eprintln!("Deposit {number}: {}, {spectra} spectra", printable(name));
        }
        let question = format!("Withdraw from {} and erase, for good?", printable(&list.lab));
        arguments.confirmation.ask(&question)?;
    }
    let mut lab_name = String::new();
    for &number in &arguments.deposits {
        let withdrawal = runtime.block_on(lab.withdraw(number));
        lab_name = withdrawal
            .with_context(|| format!("deposit {number} is not confirmed as withdrawn"))?
            .lab;
        println!("Withdrew deposit {number} of {}.", printable(&lab_name));
    }
    println!("Hits stop within 10 s. Your own copies and backups of the lab are yours to delete.");
    if arguments.json {
        println!("{}", serde_json::json!({ "lab": lab_name, "withdrawn": arguments.deposits }));
    }
    Ok(ExitCode::SUCCESS)
}
