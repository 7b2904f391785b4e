//! The question that a curator gets about files that may repeat other deposits.

use std::collections::BTreeSet;

use api::{Answer, DepositName, Question, Replace};
use library::Likeness;

use super::error::DepositError;
use super::known_files::KnownFiles;
use crate::machine::{Doubt, Standing, Suspect};

const MAX_NUMBERS_SHOWN: usize = 20;

/// `given` is what the upload has answered already, and `known` the deposit that was last examined.
pub fn ask(doubt: Doubt, given: &Answer, known: Option<&KnownFiles>) -> DepositError {
    let known = || known.expect("only a deposit that was examined raises this doubt");
    match doubt {
        Doubt::OtherFlags => known().ask_about_flags(),
        Doubt::LostAndReadOtherwise => known().ask_about_loss(),
        Doubt::Copies { same, possible, is_known } => {
            ask_about_copies(&same, &possible, is_known, given)
        }
    }
}

fn ask_about_copies(
    same: &[Suspect],
    possible: &[Suspect],
    is_known: bool,
    given: &Answer,
) -> DepositError {
    let (removed, live): (Vec<_>, Vec<_>) =
        same.iter().copied().partition(|it| it.standing.is_removed());
    let name = |it: &Suspect| DepositName { deposit: it.number, digest: library::hex(&it.digest) };
    let [live_names, withdrawn, possible_names] =
        [&live, &removed, possible].map(|all| Vec::from_iter(all.iter().map(name)));
    let question =
        Question { same: live_names, withdrawn, possible: possible_names, must_replace: false };
    if same.is_empty() {
        // It offers no number, since one that is copied blindly would withdraw another run.
        let mut words = format!(
            "the lab cannot tell whether these files were deposited before, so nothing was \
             deposited. They may be {}. If they are not, add --new, or --waive never to be asked \
             about those again. If they are such a deposit, make sure of its number in `spectramesh \
             lab deposits`. To publish them in its place, add --replace=NUMBER, and \
             --digest DIGEST unless it was withdrawn",
            list(possible)
        );
        if possible.iter().any(|it| it.standing == Standing::Lost) {
            words += ". To restore a lost deposit under its number, repeat its command with the \
                      release that deposited it";
        }
        if possible.iter().any(|it| it.standing.is_removed()) {
            words += ". If the node was moved or restored without `withdrawn-hashes/`, copy that \
                      folder into its `data_dir`, and restart it";
        }
        return DepositError::Asks(words, question);
    }

    let mut words =
        format!("these files have spectra of {}, so nothing was deposited.", list(same));
    let is_proved = |it: &&Suspect| it.likeness == Some(Likeness::Scans);
    let replaceable = match live.is_empty() {
        true => removed.iter().rfind(|it| it.number > 0),
        false => live.iter().find(is_proved),
    };
    if let Some(Replace::Deposit(number)) = given.replace {
        words += &format!(" They can replace only one deposit, and you have named {number}.");
    } else if let Some(Suspect { number, .. }) = replaceable {
        let flag = if is_known { "--replace".to_owned() } else { format!("--replace={number}") };
        words += &format!(
            " If they are a new reading of deposit {number}, which is then withdrawn for good, add \
             {flag}."
        );
    } else if live.iter().any(|it| it.standing == Standing::Lost) {
        words += " To replace a lost deposit, add --replace=NUMBER and --digest DIGEST.";
    }
    let flags = [("beside", &live, &given.beside), ("revive", &removed, &given.revive)];
    // A parameter may be given only once, so the advice keeps the numbers that it has had.
    let flags = flags.into_iter().filter(|it| !it.1.is_empty()).map(|(flag, asked, given)| {
        let all = BTreeSet::from_iter(asked.iter().map(|it| &it.number).chain(given));
        let numbers = Vec::from_iter(all.iter().map(|it| it.to_string())).join(",");
        format!("--{flag} {numbers} ({flag}={numbers})")
    });
    words += &format!(" To publish them all the same, add {}", Vec::from_iter(flags).join(" and "));
    DepositError::Asks(words, question)
}

/// A plain upload is not asked about live deposits, so its receipt tells which it has `doubled`.
pub fn warn_of_copies(own: u32, doubled: &[u32], is_sure: bool) -> Option<String> {
    let live =
        |&number| Suspect { number, digest: [0; _], standing: Standing::Live, likeness: None };
    match doubled {
        [] if is_sure => None,
        [] => Some(
            "the lab has not hashed all its deposits yet, so it cannot tell whether it had some of \
             these spectra already. An upload with only_new=true waits for that"
                .to_owned(),
        ),
        _ => Some(format!(
            "this file has spectra of {}, which now count twice. To undo that, withdraw deposit \
             {own}. An upload with only_new=true is refused if it has such spectra",
            list(&Vec::from_iter(doubled.iter().map(live)))
        )),
    }
}

fn list(deposits: &[Suspect]) -> String {
    let describe = |Suspect { number, standing, .. }: &Suspect| match standing {
        _ if *number == 0 => "0 (a withdrawn file without a number)".to_owned(),
        Standing::Live => number.to_string(),
        Standing::Lost => format!("{number} (lost)"),
        Standing::Retired => format!("{number} (retired)"),
        Standing::Withdrawn => format!("{number} (withdrawn)"),
    };
    let shown = Vec::from_iter(deposits.iter().take(MAX_NUMBERS_SHOWN).map(describe)).join(", ");
    match deposits.len().saturating_sub(MAX_NUMBERS_SHOWN) {
        0 => format!("deposit {shown}"),
        more => format!("deposit {shown} and {more} more"),
    }
}
