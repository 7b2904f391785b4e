//! Deposits' contexts in words.

use std::collections::BTreeMap;

use api::{ContextFields, DepositContexts, Hit, LabCount, Sighting};
use context::{Field, in_words};

use crate::printable;

/// For a search or a look-up that has found nothing.
pub const FILTER_HINT: &str = "Only the deposits that match --where were used. Check its spelling, or \
                               leave it out to see which contexts the labs have.";
const SHARES_LISTED: usize = 8;

/// One line, which begins with the origin, so that a synthetic standard does not pass for a case.
pub fn describe_context(context: Option<&ContextFields>) -> String {
    let Some(context) = context else { return "context unknown".to_owned() };
    let mut fields = Field::ALL;
    fields.sort_by_key(|field| *field != Field::Origin);
    let words =
        fields.iter().filter_map(|&field| Some(in_words(field, context.get(field.name())?)));
    match Vec::from_iter(words).join(", ") {
        words if words.is_empty() => "no context".to_owned(),
        words => printable(&words).into_owned(),
    }
}

/// What names one deposit.
pub trait FromDeposit {
    fn lab_and_deposit(&self) -> (&str, u32);
}

impl FromDeposit for (&str, u32) {
    fn lab_and_deposit(&self) -> (&str, u32) {
        *self
    }
}

impl FromDeposit for Hit {
    fn lab_and_deposit(&self) -> (&str, u32) {
        (&self.lab, self.deposit)
    }
}

impl FromDeposit for Sighting {
    fn lab_and_deposit(&self) -> (&str, u32) {
        (&self.lab, self.best.deposit)
    }
}

pub fn context_of<'a>(
    found: &impl FromDeposit,
    deposits: &'a DepositContexts,
) -> Option<&'a ContextFields> {
    let (lab, deposit) = found.lab_and_deposit();
    deposits.get(lab)?.get(&deposit.to_string())
}

/// Nothing for a deposit that is known to have no context, or if the answer has no contexts at all.
pub fn describe_context_of(found: &impl FromDeposit, deposits: &DepositContexts) -> Option<String> {
    let context = context_of(found, deposits);
    let is_worth_telling = context.map_or(!deposits.is_empty(), |context| !context.is_empty());
    is_worth_telling.then(|| describe_context(context))
}

/// A line for each of a lab's contexts, to go below its row of a table.
pub fn list_shares(shares: &[(String, u64)]) -> String {
    let line = |(words, spectra): &(_, _)| format!("    {spectra:>6}  {words}\n");
    let others = shares.len().saturating_sub(SHARES_LISTED);
    let more =
        (others > 0).then(|| format!("    and {others} more contexts, which --json lists\n"));
    shares.iter().take(SHARES_LISTED).map(line).chain(more).collect()
}

/// For a table: each field with its value, as the curator wrote it.
pub fn context_cell(context: Option<&ContextFields>) -> String {
    let pairs = context.into_iter().flatten().map(|(field, value)| format!("{field}={value}"));
    Vec::from_iter(pairs).join(", ")
}

/// Likewise for all the contexts of a count, each with its spectra.
pub fn shares_cell(count: &LabCount, deposits: &DepositContexts) -> String {
    let mut shares = Vec::from_iter(count.by_context.iter().filter_map(|(deposit, spectra)| {
        let cell = context_cell(Some(deposits.get(&count.lab)?.get(deposit)?));
        Some(format!("{} ({spectra})", if cell.is_empty() { "no context" } else { &cell }))
    }));
    shares.sort_unstable();
    shares.join("; ")
}

/// Adds up one lab's `by_context` by their words. The context with most spectra comes first.
pub fn describe_shares<'a>(
    lab: &str,
    by_context: impl IntoIterator<Item = (&'a String, &'a u64)>,
    deposits: &DepositContexts,
) -> Vec<(String, u64)> {
    let mut shares = BTreeMap::<_, u64>::new();
    for (deposit, spectra) in by_context {
        let context = deposits.get(lab).and_then(|all| all.get(deposit));
        let sum = shares.entry(describe_context(context)).or_default();
        *sum = sum.saturating_add(*spectra);
    }
    let mut shares = Vec::from_iter(shares);
    shares.sort_by_key(|(_, spectra)| u64::MAX - spectra);
    shares
}
