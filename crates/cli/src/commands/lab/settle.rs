//! `spectramesh lab settle`: what only a curator can decide after a restore.

use std::process::ExitCode;

use crate::depositor::LabChoice;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number that is in dispute.
    #[arg(required_unless_present = "accept_loss")]
    deposit: Option<u32>,
    /// The whole digest of the file that keeps the number, as its receipt has it.
    #[arg(long, value_name = "DIGEST", value_parser = digest, required_unless_present = "accept_loss")]
    keep: Option<String>,
    /// Go on without the deposits and withdrawals that the lab has lost in a restore.
    #[arg(long, conflicts_with_all = ["deposit", "keep"])]
    accept_loss: bool,
    #[command(flatten)]
    lab: LabChoice,
}

fn digest(text: &str) -> Result<String, &'static str> {
    let is_digest = text.len() == 64 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
    is_digest.then(|| text.to_owned()).ok_or("give all 64 digits of the digest")
}

pub fn run(Arguments { deposit, keep, lab, .. }: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = lab.connect()?;
    let Some((deposit, keep)) = deposit.zip(keep) else {
        let api::AcceptedLoss { lab, lost } = runtime.block_on(lab.accept_loss())?;
        println!("{}", after_accepting(&lab, lost));
        return Ok(ExitCode::SUCCESS);
    };
    let settled = runtime.block_on(lab.settle(deposit, &keep))?;
    println!("Deposit {deposit} of {} is the file {}.", settled.lab, settled.digest);
    println!(
        "The other history's files get new numbers. `spectramesh lab deposits` names those that \
         must be deposited again."
    );
    Ok(ExitCode::SUCCESS)
}

pub fn after_accepting(lab: &str, lost: Option<String>) -> String {
    let Some(lost) = lost else { return format!("No loss of {lab} is waiting to be accepted.") };
    format!(
        "{lab} goes on, although it has lost {lost}.\nCompare `spectramesh lab deposits` with the \
         receipts, and repeat each deposit and withdrawal that is missing."
    )
}
