//! `spectramesh withdraw`: taking deposits back.

use std::process::ExitCode;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use api::{DepositList, DepositRecord};
use client::Lab;
use client::report::printable;
use tokio::time::timeout;

use crate::confirmation::Confirmation;
use crate::depositor::LabChoice;

/// Their hits stop within 10 s, and each of the lab's nodes erases their peaks, peptides and file
/// names. This cannot be undone, and the same bytes cannot be deposited again.
#[derive(clap::Args)]
pub struct Arguments {
    /// The deposits' numbers or digests, as `spectramesh lab deposits` lists them.
    ///
    /// Once a restore has given the lab's numbers anew, only digests are taken. To repeat a withdrawal
    /// after a restore, give the whole digest. If the lab has forgotten the deposit, it refuses that file from then on.
    #[arg(value_name = "DEPOSIT", required = true)]
    deposits: Vec<Deposit>,
    #[command(flatten)]
    confirmation: Confirmation,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    lab: LabChoice,
}

/// As many digits of a digest as `lab deposits` shows. No number has so many.
const SHORT_DIGEST: usize = 12;
const WHOLE_DIGEST: usize = 64;
/// When the list is wanted only for the digests.
const WAIT_FOR_LIST: Duration = Duration::from_secs(5);

/// A deposit's number, and its digest if that is known.
type Chosen = (u32, Option<String>);

#[derive(Clone)]
pub enum Deposit {
    Number(u32),
    /// Or the start of one.
    Digest(String),
}

impl FromStr for Deposit {
    type Err = String;

    fn from_str(text: &str) -> Result<Deposit, String> {
        if (SHORT_DIGEST..=WHOLE_DIGEST).contains(&text.len())
            && text.bytes().all(|b| b.is_ascii_hexdigit())
        {
            return Ok(Deposit::Digest(text.to_ascii_lowercase()));
        }
        text.parse().map(Deposit::Number).map_err(|_| {
            format!("give a deposit's number, or at least {SHORT_DIGEST} digits of its digest")
        })
    }
}

impl Deposit {
    /// For a command that shows nobody the deposit's name before it acts.
    pub fn refuse_number_in_doubt(&self, list: &DepositList) -> anyhow::Result<()> {
        match (self, list.first_in_doubt) {
            (Deposit::Number(number), Some(first)) if first <= *number => bail!(
                "number {number} was given after the lab and the directory were down \
                 together. If they were restored, an earlier deposit may have had it, so nothing was \
                 changed. Name the deposit by its digest, from its receipt or from `spectramesh lab \
                 deposits`"
            ),
            _ => Ok(()),
        }
    }

    /// A deposit that is named by digest may be absent, because a restore has made the lab forget it,
    /// or because it has no number yet.
    fn find_in<'a>(&self, list: &'a DepositList) -> anyhow::Result<Option<&'a DepositRecord>> {
        let (lab, mut records) = (printable(&list.lab), list.deposits.iter());
        match self {
            Deposit::Number(_) if list.renumbered => bail!(
                "the numbers of {lab} were given anew after a restore, so nothing was withdrawn. \
                 Name the deposit by its digest, from its receipt or from `spectramesh lab deposits`"
            ),
            Deposit::Number(number) => (records.find(|record| record.deposit == *number).map(Some))
                .with_context(|| {
                    format!("{lab} has no deposit {number}; see `spectramesh lab deposits`")
                }),
            Deposit::Digest(start) => {
                let mut found = records.filter(|record| record.digest.starts_with(start));
                let first = found.next();
                ensure!(
                    found.next().is_none(),
                    "several digests start with {start}; give more digits"
                );
                ensure!(
                    first.is_some() || list.unsettled || start.len() == WHOLE_DIGEST,
                    "{lab} has no deposit whose digest starts with {start}, so nothing was \
                     withdrawn. If a restore has made the lab forget the deposit, give all \
                     {WHOLE_DIGEST} digits, as its receipt and the first `withdraw` showed them"
                );
                Ok(first)
            }
        }
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = arguments.lab.connect()?;
    let only_numbers = arguments.deposits.iter().map(|deposit| match deposit {
        Deposit::Number(number) => Some(*number),
        Deposit::Digest(_) => None,
    });
    let unasked =
        only_numbers.collect::<Option<Vec<_>>>().filter(|_| !arguments.confirmation.is_needed());
    let patience = if unasked.is_some() { WAIT_FOR_LIST } else { Duration::MAX };
    let list =
        runtime.block_on(async { anyhow::Ok(timeout(patience, lab.confirmed_deposits()).await??) });
    let (mut may_appear, mut forgotten) = (false, Vec::new());
    let (lab_name, chosen) = match (list, unasked) {
        (Ok(list), _) => {
            let chosen;
            (chosen, forgotten) = confirm(&arguments, &list)?;
            may_appear = list.unsettled && chosen.len() < arguments.deposits.len();
            (list.lab, chosen)
        }
        // A node that is looking for deposits gives no list, and can withdraw all the same.
        (Err(_), Some(numbers)) => {
            (String::new(), numbers.into_iter().map(|n| (n, None)).collect())
        }
        (Err(error), None) => {
            return Err(error).context(
                "cannot show what would be withdrawn; give numbers and --yes to withdraw without \
                 this check",
            );
        }
    };
    let (confirmed_by, left) = runtime.block_on(withdraw_all(&lab, &chosen))?;
    let lab_name = confirmed_by.unwrap_or(lab_name);
    let numbers = Vec::from_iter(chosen.iter().map(|(number, _)| number));
    if !numbers.is_empty() && left.is_empty() {
        println!(
            "Hits stop within 10 s. Your own copies and backups of the lab are yours to delete."
        );
    }
    for digest in forgotten {
        let saved = (runtime.block_on(lab.withdraw_file(digest)))
            .with_context(|| format!("the file {digest} is not confirmed as withdrawn"))?;
        eprintln!("{} refuses the file {digest} from now on.", printable(&lab_name));
        if !saved.in_directory {
            eprintln!(
                "warning: only the lab's disks remember that, since the directory keeps no more of \
                 its digests. If they are lost, repeat this command before any deposit."
            );
        }
    }
    ensure!(left.is_empty(), "{}", left.join("\n"));
    ensure!(
        !may_appear,
        "not every digest is in the lab's list yet. A deposit that got no receipt may still appear, \
         since a node of the lab is taking one in or does not answer; repeat this when its uploads \
         have ended and all its nodes are up"
    );
    if arguments.json {
        println!("{}", serde_json::json!({ "lab": lab_name, "withdrawn": numbers }));
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns the lab's name, if anything was withdrawn, and what it said of those that were replaced. A
/// replacement is not withdrawn unasked: a curator who repeats an old withdrawal may want it.
///
/// A lab that lacks a second node records a withdrawal without confirming it, and the hits stop. So
/// each is sent once before any is waited for.
async fn withdraw_all(
    lab: &Lab,
    chosen: &[Chosen],
) -> anyhow::Result<(Option<String>, Vec<String>)> {
    let (hasty, mut lab_name, mut unconfirmed) = (lab.without_retries(), None, Vec::new());
    let (mut replaced, mut refusals) = (Vec::new(), Vec::new());
    for deposit in chosen {
        match withdraw(&hasty, deposit).await {
            Ok(name) => lab_name = Some(name),
            Err(error) => {
                unconfirmed.push(deposit);
                if !matches!(error, client::Error::GaveUp { .. }) && !is_replaced(&error) {
                    return Err(error).context(not_confirmed(&unconfirmed));
                }
            }
        }
    }
    for (place, deposit) in unconfirmed.iter().enumerate() {
        match withdraw(lab, deposit).await {
            Err(error) if is_replaced(&error) => replaced.push(*deposit),
            outcome => {
                lab_name = Some(outcome.with_context(|| not_confirmed(&unconfirmed[place..]))?)
            }
        }
    }
    // Their replacements may have been among the chosen.
    for (place, deposit) in replaced.iter().enumerate() {
        match withdraw(lab, deposit).await {
            Err(error) if is_replaced(&error) => {
                refusals.push(format!("deposit {}: {error}", deposit.0))
            }
            outcome => lab_name = Some(outcome.with_context(|| not_confirmed(&replaced[place..]))?),
        }
    }
    Ok((lab_name, refusals))
}

fn is_replaced(error: &client::Error) -> bool {
    matches!(error, client::Error::Rejected(problem) if problem.status == 409)
}

fn not_confirmed(deposits: &[&Chosen]) -> String {
    match Vec::from_iter(deposits.iter().map(|(number, _)| number.to_string())).as_slice() {
        [one] => format!("deposit {one} is not confirmed as withdrawn"),
        all => format!("deposits {} are not confirmed as withdrawn", all.join(", ")),
    }
}

/// Returns the lab's name.
async fn withdraw(lab: &Lab, (number, digest): &Chosen) -> Result<String, client::Error> {
    let lab_name = lab.withdraw(*number, digest.as_deref()).await?.lab;
    println!("Withdrew deposit {number} of {}.", printable(&lab_name));
    if let Some(digest) = digest {
        println!("To repeat this after a restore, name it {digest}, and not {number}.");
    }
    Ok(lab_name)
}

/// Shows what would be withdrawn, and asks. Returns the lab's deposits among them, and the whole
/// digests of those that it has forgotten.
fn confirm<'a>(
    arguments: &'a Arguments,
    list: &DepositList,
) -> anyhow::Result<(Vec<Chosen>, Vec<&'a str>)> {
    let (lab, mut numbers, mut forgotten) = (printable(&list.lab), Vec::new(), Vec::new());
    for deposit in &arguments.deposits {
        let Some(record) = deposit.find_in(list)? else {
            if let Deposit::Digest(digest) = deposit
                && !list.unsettled
            {
                eprintln!("warning: {lab} has no deposit with the digest {digest} to withdraw.");
                eprintln!("That file will be refused if it is sent again.");
                if list.set_aside.iter().any(|it| it.digest != *digest) {
                    eprintln!(
                        "A revival of it that is set aside has another digest, and stays. \
                         `spectramesh lab deposits` lists the files that are set aside."
                    );
                }
                forgotten.push(digest.as_str());
            }
            continue;
        };
        if !arguments.confirmation.is_needed() {
            deposit.refuse_number_in_doubt(list)?;
        }
        let DepositRecord { deposit, name, spectra, digest, withdrawn, .. } = record;
        let name = printable(if *withdrawn { "withdrawn already" } else { name });
        eprintln!("Deposit {deposit}: {name}, {spectra} spectra, digest {digest:.SHORT_DIGEST$}");
        numbers.push((*deposit, Some(digest.clone())));
    }
    if !numbers.is_empty() || !forgotten.is_empty() {
        arguments.confirmation.ask(&format!("Withdraw from {lab} and erase, for good?"))?;
    }
    Ok((numbers, forgotten))
}
