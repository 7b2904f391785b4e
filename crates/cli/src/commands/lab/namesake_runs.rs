//! Names such as `QC_01` recur, so a name alone does not show that an SDRF file means a deposit.

use std::collections::HashMap;

use anyhow::bail;
use api::{ContextFields, DepositRecord};
use client::printable;
use context::Field;

use crate::depositor::ContextSource;

const ADVICE: &str =
    "Nothing was changed. Name the deposits to correct, as `spectramesh lab deposits` lists them";

/// Fails if a deposit that was chosen by its name would change, and may be another study's.
pub(super) fn refuse_doubtful(
    wanted: &[(&DepositRecord, ContextFields)],
    source: &ContextSource,
) -> anyhow::Result<()> {
    let mut of_run = HashMap::<_, Vec<_>>::new();
    for (record, _) in wanted {
        of_run.entry(source.run_named(&record.name)).or_default().push(record.deposit);
    }
    for (record, context) in wanted.iter().filter(|(record, context)| record.context != *context) {
        let (deposit, name) = (record.deposit, printable(&record.name));
        let namesakes = &of_run[&source.run_named(&record.name)];
        if let Some(other) = namesakes.iter().find(|it| **it != deposit) {
            bail!(
                "the SDRF file's rows for {name} fit both deposit {deposit} and deposit {other}. {ADVICE}"
            );
        }
        if let [Some(old), Some(new)] =
            [&record.context, context].map(|it| it.get(Field::Dataset.name()))
            && !old.eq_ignore_ascii_case(new)
        {
            let (old, new) = (printable(old), printable(new));
            bail!(
                "deposit {deposit} is {name} of {old}, and may not be the run of {new}. {ADVICE}"
            );
        }
    }
    Ok(())
}
