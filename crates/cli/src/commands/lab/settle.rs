//! `spectramesh lab settle`: what only a curator can decide after a restore or a move.

use std::process::ExitCode;

use crate::depositor::LabChoice;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number that is in dispute.
    #[arg(required_unless_present_any = ["accept_loss", "adopt", "old_machine_is_stopped"], requires = "keep")]
    deposit: Option<u32>,
    /// The whole digest of the file that keeps the number, as its receipt has it.
    #[arg(long, value_name = "DIGEST", value_parser = digest, requires = "deposit")]
    keep: Option<String>,
    /// Go on without the deposits and withdrawals that the lab has lost in a restore.
    #[arg(long, conflicts_with_all = ["deposit", "keep"])]
    accept_loss: bool,
    /// Give numbers to the files that `lab deposits` lists as set aside.
    #[arg(long, conflicts_with_all = ["deposit", "keep"])]
    adopt: bool,
    /// Answers the lab, if it finds spectra of this withdrawn deposit in those files: publish them again.
    #[arg(long, value_name = "NUMBER", value_delimiter = ',', requires = "adopt")]
    revive: Vec<u32>,
    /// Answers the lab, if one of those files would replace this deposit: withdraw it for good.
    #[arg(long, value_name = "NUMBER", value_delimiter = ',', requires = "adopt")]
    replace: Vec<u32>,
    /// Answers the lab, if it finds spectra of this live deposit in those files: keep both. 0 stands
    /// for the other files.
    #[arg(long, value_name = "NUMBER", value_delimiter = ',', requires = "adopt")]
    beside: Vec<u32>,
    /// The machine that this node replaces, and any that was taken out of its `peers`, is stopped for
    /// good. The lab then confirms changes without waiting until they are shut out.
    #[arg(long, conflicts_with_all = ["deposit", "keep", "accept_loss", "adopt"])]
    old_machine_is_stopped: bool,
    #[command(flatten)]
    lab: LabChoice,
}

fn digest(text: &str) -> Result<String, &'static str> {
    let is_digest = text.len() == 64 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
    is_digest.then(|| text.to_owned()).ok_or("give all 64 digits of the digest")
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments {
        deposit,
        keep,
        accept_loss,
        adopt,
        revive,
        replace,
        beside,
        old_machine_is_stopped,
        lab,
    } = arguments;
    let (runtime, lab) = lab.connect()?;
    if old_machine_is_stopped {
        let api::StoppedMachines { lab, nodes } = runtime.block_on(lab.forget_old_machines())?;
        match nodes.join(", ") {
            none if none.is_empty() => println!("This node of {lab} waits for no old machine."),
            nodes => println!("{lab} goes on without the old machine of {nodes}. Keep it stopped."),
        }
        return Ok(ExitCode::SUCCESS);
    }
    let Some((deposit, keep)) = deposit.zip(keep) else {
        if adopt {
            let answers = [("revive", revive), ("replace", replace), ("beside", beside)];
            let adopted = runtime.block_on(lab.adopt(&answers, accept_loss))?;
            if accept_loss {
                println!("{}", after_accepting(&adopted.lab, adopted.lost.clone()));
            }
            print_adoption(adopted);
        } else {
            let api::AcceptedLoss { lab, lost } = runtime.block_on(lab.accept_loss())?;
            println!("{}", after_accepting(&lab, lost));
        }
        return Ok(ExitCode::SUCCESS);
    };
    let settled = runtime.block_on(lab.settle(deposit, &keep))?;
    println!("Deposit {deposit} of {} is the file {}.", settled.lab, settled.digest);
    println!(
        "`spectramesh lab deposits` names the other history's files that must be deposited again, \
         or are set aside. `spectramesh lab settle --adopt` gives the latter new numbers."
    );
    Ok(ExitCode::SUCCESS)
}

fn print_adoption(api::AdoptedFiles { lab, left, .. }: api::AdoptedFiles) {
    match left {
        0 => println!("No file is set aside any more at this node of {lab}."),
        _ => println!(
            "{left} files stay set aside, since they came later or may replace no deposit of {lab} any more."
        ),
    }
    println!("`spectramesh lab deposits` shows the numbers.");
}

pub fn after_accepting(lab: &str, lost: Option<String>) -> String {
    let Some(lost) = lost else { return format!("No loss of {lab} is waiting to be accepted.") };
    format!(
        "{lab} goes on, although it has lost {lost}.\nCompare `spectramesh lab deposits` with the \
         receipts, and repeat each deposit and withdrawal that is missing."
    )
}
