//! `spectramesh lab settle`: which of two files has a number, where nothing else shows it.

use std::process::ExitCode;

use crate::depositor::LabChoice;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number that is in dispute.
    deposit: u32,
    /// The whole digest of the file that keeps the number, as its receipt has it.
    #[arg(long, value_name = "DIGEST", value_parser = digest)]
    keep: String,
    #[command(flatten)]
    lab: LabChoice,
}

fn digest(text: &str) -> Result<String, &'static str> {
    let is_digest = text.len() == 64 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
    is_digest.then(|| text.to_owned()).ok_or("give all 64 digits of the digest")
}

pub fn run(Arguments { deposit, keep, lab }: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = lab.connect()?;
    let settled = runtime.block_on(lab.settle(deposit, &keep))?;
    println!("Deposit {deposit} of {} is the file {}.", settled.lab, settled.digest);
    println!(
        "The other history's files get new numbers if the lab holds them. Check with \
         `spectramesh lab deposits`, and deposit again any file that is missing."
    );
    Ok(ExitCode::SUCCESS)
}
