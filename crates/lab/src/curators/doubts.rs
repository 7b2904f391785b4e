//! Telling an upload from the deposits that may have its spectra under another digest.
//!
//! Earlier releases converted the same files into other bytes, and recorded no sources. And a copy
//! of a run has other sources. The lab looks for the run's spectra in the deposits that it holds,
//! and asks the curator about the rest. All of this blocks.

use api::{DepositName, Question};
use library::Digest;

use super::error::DepositError;
use super::known_files::name_of;
use super::parse::DepositRequest;
use super::samples::{Samples, repeated_by, repeats_any};
use crate::machine::{Candidate, Comparison, ListedDeposit, ToCompare};
use crate::storage::Storage;

const MAX_NUMBERS_SHOWN: usize = 20;

pub fn compare(
    request: &DepositRequest,
    ToCompare { recorded, unrecorded, unnumbered, of_same_start }: ToCompare,
    has_unheard_node: bool,
    (disk, samples): (&Storage, &Samples),
) -> Result<Comparison, DepositError> {
    let (mut sampled, mut candidates) = (Vec::new(), Vec::new());
    for (place, deposit) in recorded.into_iter().enumerate() {
        let record = &deposit.record;
        let name = disk.names.open(record).or_else(|| disk.library.name_of(&record.digest));
        let has_same_name = name.is_some_and(|name| name == request.name);
        sampled.extend(samples.of(disk, &deposit).map(|sample| (place, sample)));
        candidates.push(Candidate { deposit, shares_spectra: None, has_same_name });
    }
    let same = repeated_by(request, &sampled)?;
    for (place, _) in sampled {
        candidates[place].shares_spectra = Some(same.contains(&place));
    }
    let copies = candidates.iter_mut().filter(|it| of_same_start.contains(&it.number()));
    copies.for_each(|it| it.shares_spectra = Some(true));
    let repeats_unnumbered = repeats_any(request, &unnumbered, disk)?;
    Ok(Comparison {
        candidates,
        unrecorded,
        has_unheard_node,
        repeats_unnumbered,
        ..Comparison::default()
    })
}

/// See [`Doubt::Similar`](crate::machine::Doubt::Similar).
pub fn ask(
    comparison: &Comparison,
    same: &[u32],
    possible: Option<&[u32]>,
    is_known: bool,
) -> DepositError {
    let listed = |numbers: &[u32]| {
        let all = comparison.candidates.iter();
        all.filter(|it| numbers.binary_search(&it.number()).is_ok()).map(|it| &it.deposit).collect()
    };
    let doubts = Doubts {
        same: listed(same),
        possible: listed(possible.unwrap_or_default()),
        is_known,
        unrecorded: if possible.is_some() { &comparison.unrecorded } else { &[] },
        has_unheard_node: possible.is_some() && comparison.has_unheard_node,
    };
    DepositError::Asks(doubts.in_words(), doubts.question())
}

/// The deposits that an upload may be.
struct Doubts<'a> {
    /// They have some of its spectra.
    same: Vec<&'a ListedDeposit>,
    /// The lab no longer has their spectra, or they have its name.
    possible: Vec<&'a ListedDeposit>,
    is_known: bool,
    unrecorded: &'a [Digest],
    has_unheard_node: bool,
}

impl Doubts<'_> {
    fn question(&self) -> Question {
        let names =
            |all: &[&ListedDeposit]| Vec::from_iter(all.iter().map(|it| name_of(&it.record)));
        let unrecorded = self.unrecorded.iter().map(|digest| library::hex(digest));
        let unnumbered = unrecorded.chain(self.has_unheard_node.then(String::new));
        let mut possible = names(&self.possible);
        possible.extend(unnumbered.map(|digest| DepositName { deposit: 0, digest }));
        Question { same: names(&self.same), possible, must_replace: false }
    }

    fn in_words(&self) -> String {
        if let Some(first) = self.same.first() {
            let number = first.record.number;
            let replace = match self.is_known {
                true => "--replace".to_owned(),
                false => format!("--replace={number}"),
            };
            return format!(
                "these files have spectra of {}, so nothing was \
                 deposited. To withdraw deposit {number} and deposit the files as they are read \
                 now, add {replace}. To keep it and deposit them too, add --beside {number}",
                list(&self.same)
            );
        }
        let mut all = Vec::from_iter((!self.possible.is_empty()).then(|| list(&self.possible)));
        all.extend(self.unrecorded.first().map(|_| "a withdrawn file without a number".to_owned()));
        all.extend(
            self.has_unheard_node
                .then(|| "an upload on a node that has not answered since the upgrade".to_owned()),
        );
        let mut words = format!(
            "the lab cannot tell whether these files were deposited before, so nothing \
             was deposited. They may be {}. If they were never deposited, add --new",
            all.join(", or ")
        );
        // It offers no number, since one that is copied blindly would withdraw another run.
        if !self.possible.is_empty() {
            words += ". If they are such a deposit, make sure of its number in `spectramesh lab \
                      deposits`. To withdraw it for good and publish them in its place, add \
                      --replace=NUMBER";
        }
        words
    }
}

fn list(deposits: &[&ListedDeposit]) -> String {
    let describe = |deposit: &&ListedDeposit| {
        let state = match deposit {
            ListedDeposit { is_withdrawn: true, .. } => " (withdrawn)",
            ListedDeposit { is_retired: true, .. } => " (retired)",
            ListedDeposit { is_lost: true, .. } => " (lost)",
            _ => "",
        };
        format!("{}{state}", deposit.record.number)
    };
    let shown = Vec::from_iter(deposits.iter().take(MAX_NUMBERS_SHOWN).map(describe)).join(", ");
    match deposits.len().saturating_sub(MAX_NUMBERS_SHOWN) {
        0 => format!("deposit {shown}"),
        more => format!("deposit {shown} and {more} more"),
    }
}
