//! Which files are held. The lab compares each with its deposits, by their scans. The watcher adds
//! what the lab cannot know: the runs that it has forgotten in a restore, or withdrew before labs
//! kept their hashes, and the files that have lain in this folder under one run's name.

use std::path::Path;

use api::{DepositList, DepositName, DepositRecord, Question};

use super::marks::{Digest, digest_of, run_of};
use super::questions::Risk;
use super::state::Memory;

/// What would be sent.
pub struct Offer {
    /// The deposit's, as the lab would list it. It is linked to all the marks of its files.
    pub digest: Digest,
    /// See [`of_files`](super::marks::of_files).
    pub files: Digest,
    /// The same for its run alone, if it adds a table to that, and keeps the unidentified spectra.
    pub unlabelled: Option<Digest>,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// The lab decides.
    Send,
    /// Likewise, in place of the deposit that was made of its run alone.
    AddLabels,
    Withdrawn,
    /// These very files are the deposit of this number, though they were read in another way.
    Saved(u32),
    /// With the reason.
    Hold(Risk, String),
}

/// The memory has noted the `list`.
pub fn judge(offer: &Offer, memory: &Memory, list: &DepositList) -> Verdict {
    let live = || list.deposits.iter().filter(|it| !memory.withdrawn.contains(&it.digest));
    let is_of_these_files = |deposit: &Digest| {
        *deposit == offer.digest || memory.links_of(&offer.files).any(|it| it == deposit)
    };
    if live().any(|record| record.digest == offer.digest) {
        return Verdict::Send;
    } else if let Some(record) = live().find(|record| is_of_these_files(&record.digest)) {
        return Verdict::Saved(record.deposit);
    } else if memory.withdrawn.iter().any(is_of_these_files) {
        return Verdict::Withdrawn;
    }

    let name = |it: &DepositRecord| DepositName { deposit: it.deposit, digest: it.digest.clone() };
    let kin = memory.kin_of(&offer.digest);
    let gone = kin.iter().copied().filter(|it| memory.gone.contains(*it));
    let listed = |digest: &Digest| list.deposits.iter().find(|it| it.digest == *digest);
    // Whoever picks a run's peaks anew makes other scans of it, and mostly keeps its name.
    let is_kin = |it: &&DepositRecord| {
        kin.contains(&it.digest) || kin.contains(&digest_of(&run_of(Path::new(&it.name))))
    };
    let is_unlabelled = |it: &&DepositRecord| {
        let mut of_run_alone = offer.unlabelled.iter().flat_map(|files| memory.links_of(files));
        it.unidentified == Some(it.spectra) && of_run_alone.any(|digest| *digest == it.digest)
    };
    let unlabelled = live().find(is_unlabelled);
    let unknown = memory.unknown_to(list).take(1);
    let doubts = Question {
        same: live().filter(|it| is_kin(it) && Some(*it) != unlabelled).map(name).collect(),
        withdrawn: gone.map(|it| listed(it).map(name).unwrap_or_default()).collect(),
        possible: unknown.map(|_| DepositName::default()).collect(),
        must_replace: false,
    };
    match doubts == Question::default() {
        true if unlabelled.is_some() => Verdict::AddLabels,
        true => Verdict::Send,
        false => {
            let (risk, reason) = weigh(&doubts);
            Verdict::Hold(risk, reason)
        }
    }
}

/// The gravest risk in a question, and the reason to hold the file.
pub fn weigh(Question { same, withdrawn, must_replace, .. }: &Question) -> (Risk, String) {
    const MOST_NAMED: usize = 10;
    let gone = withdrawn.iter().map(|it| match it.deposit {
        0 => "a deposit that the lab may have forgotten (perhaps WITHDRAWN)".to_owned(),
        number => format!("deposit {number} (WITHDRAWN or retired)"),
    });
    let mut all =
        Vec::from_iter(gone.chain(same.iter().map(|it| format!("deposit {}", it.deposit))));
    all.dedup();
    let more = if all.len() > MOST_NAMED { " and others" } else { "" };
    let earlier = all[..all.len().min(MOST_NAMED)].join(", ") + more;
    let may_repeat = format!("it may be the same run as {earlier}");
    if *must_replace {
        let reason = "it is now read differently, and approving it WITHDRAWS";
        (Risk::Replaces, format!("{reason} {earlier} for the new reading"))
    } else if !withdrawn.is_empty() {
        (Risk::Revives, may_repeat)
    } else if !same.is_empty() {
        (Risk::MayRepeat, may_repeat)
    } else {
        let reason = "the lab has withdrawn or lost a deposit whose spectra it no longer knows, so this \
                      may be a copy of it; --waive ends such questions";
        (Risk::MayBeGone, reason.to_owned())
    }
}

#[cfg(test)]
mod tests;
