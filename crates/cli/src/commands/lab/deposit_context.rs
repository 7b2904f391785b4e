//! `spectramesh lab context`: show the contexts of a lab's deposits, or correct them.

use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use api::{ContextFields, ContextRecord, DepositList, DepositRecord, Problem};
use client::{Error, Lab, describe_context, printable};
use context::DepositContext;
use futures::StreamExt;
use serde_json::json;

use crate::commands::withdraw::Deposit;
use crate::depositor::{ContextFlags, ContextSource, LabChoice};
use crate::output::{say, warn};

/// The lab saves those that come together in one go.
const CORRECTIONS_AT_ONCE: usize = 8;
/// Each try but the first follows another change of the same context.
const MAX_TRIES: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// Their numbers or digests. Without any, all are shown, and --sdrf corrects all that it lists.
    /// A correction changes only the fields that you give.
    #[arg(value_name = "DEPOSIT")]
    deposits: Vec<Deposit>,
    /// End with one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    context: ContextFlags,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (source, corrects) = (arguments.context.read()?, arguments.context.are_given());
    let (runtime, lab) = arguments.lab.connect()?;
    let list = match corrects {
        true => runtime.block_on(lab.confirmed_deposits())?,
        false => runtime.block_on(lab.deposits())?,
    };
    let chosen: Vec<_> = if arguments.deposits.is_empty() {
        let is_meant = |it: &&DepositRecord| !it.retired && (!corrects || source.lists(&it.name));
        list.deposits.iter().filter(is_meant).collect()
    } else {
        arguments.deposits.iter().map(|it| find(it, &list)).collect::<Result<_, _>>()?
    };
    ensure!(
        !corrects || !chosen.is_empty(),
        "name the deposits to correct, or give an --sdrf file that lists them by the names that \
         `spectramesh lab deposits` shows"
    );
    // All are checked before any is changed.
    let wanted = chosen.into_iter().map(|record| {
        let is_lost = corrects && record.context_lost;
        anyhow::Ok((record, corrected(record, &record.context, is_lost, &source)?))
    });
    let wanted = wanted.collect::<Result<Vec<_>, _>>()?;
    if corrects && arguments.deposits.is_empty() {
        super::namesake_runs::refuse_doubtful(&wanted, &source)?;
    }
    let outcomes = wanted.into_iter().map(async |(record, context)| {
        let deposit = &record.deposit;
        let saved = match corrects {
            true => correct(&lab, record, context, &source)
                .await
                .with_context(|| format!("the context of deposit {deposit} is not confirmed"))?,
            false => ContextRecord {
                lab: list.lab.clone(),
                deposit: *deposit,
                context,
                warnings: vec![],
            },
        };
        anyhow::Ok((record, saved))
    });
    let (mut outcomes, mut all) =
        (futures::stream::iter(outcomes).buffered(CORRECTIONS_AT_ONCE), vec![]);
    while let Some((record, saved)) = runtime.block_on(outcomes.next()).transpose()? {
        let context = Some(&saved.context).filter(|_| corrects || !record.context_lost);
        say(format_args!(
            "{:7}  {}: {}",
            saved.deposit,
            printable(&record.name),
            describe_context(context)
        ));
        saved.warnings.iter().for_each(|it| warn(format_args!("warning: {}", printable(it))));
        all.push(saved);
    }
    if arguments.json {
        say(json!({"lab": list.lab, "deposits": all}));
    }
    Ok(ExitCode::SUCCESS)
}

/// What the flags make of the deposit's `present` context.
fn corrected(
    DepositRecord { deposit, name, .. }: &DepositRecord,
    present: &ContextFields,
    is_lost: bool,
    source: &ContextSource,
) -> anyhow::Result<ContextFields> {
    if is_lost {
        warn(format_args!(
            "warning: the lab lacks the latest context of deposit {deposit}, so check all its fields"
        ));
    }
    Ok(source.apply(name, &DepositContext::from_map(present)?)?.to_map())
}

/// If the context has changed since it was listed, it is only confirmed as it is. The change may have
/// undone an earlier try of this very correction.
async fn correct(
    lab: &Lab,
    record: &DepositRecord,
    mut wanted: ContextFields,
    source: &ContextSource<'_>,
) -> anyhow::Result<ContextRecord> {
    let mut seen = record.context_version.clone();
    for _ in 0..MAX_TRIES {
        match lab.set_context(record.deposit, &record.digest, &seen, &wanted).await {
            Err(Error::Rejected(Problem { present: Some(present), .. })) => {
                wanted = corrected(record, &present.context, present.context_lost, source)?;
                ensure!(
                    wanted == DepositContext::from_map(&present.context)?.to_map(),
                    "it was changed after this command began, and is now: {}. To correct that, run \
                     the command again",
                    describe_context(Some(&present.context))
                );
                seen = present.context_version;
            }
            outcome => return Ok(outcome?),
        }
    }
    bail!("others keep changing it; try again")
}

fn find<'a>(deposit: &Deposit, list: &'a DepositList) -> anyhow::Result<&'a DepositRecord> {
    ensure!(
        !(list.renumbered && matches!(deposit, Deposit::Number(_))),
        "the lab's numbers were given anew after a restore, so name each deposit by its digest"
    );
    let (found, name): (Vec<_>, _) = match deposit {
        Deposit::Number(number) => {
            (list.deposits.iter().filter(|it| it.deposit == *number).collect(), number.to_string())
        }
        Deposit::Digest(start) => (
            list.deposits.iter().filter(|it| it.digest.starts_with(start)).collect(),
            start.clone(),
        ),
    };
    ensure!(found.len() == 1, "{name} does not name one deposit; see `spectramesh lab deposits`");
    deposit.refuse_number_in_doubt(list)?;
    Ok(found[0])
}
