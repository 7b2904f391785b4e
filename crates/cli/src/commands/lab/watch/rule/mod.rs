//! The one rule: a file passes unasked only if it can be none of the lab's deposits, past or present.
//!
//! It may be a deposit to which a chain of marks links it. And it may be any deposit that is gone,
//! whatever its marks, unless it was measured after that had gone.

use std::path::Path;

use api::{DepositList, DepositName, DepositRecord, Question};

use super::marks::{Digest, digest_of, run_of};
use super::questions::Risk;
use super::state::Memory;

/// Instruments and converters often have the time zone wrong.
const SLACK_S: i64 = 24 * 3600;
/// No time zone is further ahead.
const EASTMOST_S: i64 = 14 * 3600;

/// What would be sent.
pub struct Offer {
    /// The deposit's, as the lab would list it. It is linked to all the marks of its files.
    pub digest: Digest,
    /// See [`of_files`](super::marks::of_files).
    pub files: Digest,
    /// In seconds since 1970, by the instrument's clock.
    pub measured_at: Option<i64>,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// It is new, or the lab has this very deposit and adds nothing.
    Send,
    Withdrawn,
    /// These very files are the deposit of this number, though they were read in another way.
    Saved(u32),
    /// With the deposits in words.
    MayRepeat(String),
    MayBeGone,
}

/// The memory has noted the `list`.
pub fn judge(offer: &Offer, memory: &Memory, list: &DepositList, now: i64) -> Verdict {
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

    let kin = memory.kin_of(&offer.digest);
    // The lab's names also tell of deposits that were made by hand, or from another folder.
    let is_kin = |record: &&DepositRecord| {
        kin.contains(&record.digest) || kin.contains(&digest_of(&run_of(Path::new(&record.name))))
    };
    let mut earlier = Vec::from_iter(list.deposits.iter().filter(is_kin).map(|record| {
        let is_gone = memory.gone.contains(&record.digest);
        let remark = if is_gone { " (WITHDRAWN or retired)" } else { "" };
        format!("deposit {}{remark}", record.deposit)
    }));
    for &digest in kin.iter().filter(|&&it| list.deposits.iter().all(|row| row.digest != *it)) {
        if memory.gone.contains(digest) {
            earlier.push("a deposit that the lab may have forgotten (perhaps WITHDRAWN)".into());
        } else if *digest != offer.digest && matches!(memory.unanswered.get(digest), Some(Some(_)))
        {
            earlier.push("an upload that the lab may yet save".into());
        }
    }
    let is_later = |time| (memory.gone_at + SLACK_S..now + EASTMOST_S).contains(&time);
    // A withdrawn one must not be lost among many others.
    earlier.sort_by_key(|text| !text.contains("WITHDRAWN"));
    if let Some(earlier) = in_a_list(earlier) {
        Verdict::MayRepeat(earlier)
    } else if memory.gone.is_empty() || offer.measured_at.is_some_and(is_later) {
        Verdict::Send
    } else {
        Verdict::MayBeGone
    }
}

/// What is left of a lab's question about a file that [`judge`] has dealt with, and why.
pub fn weigh(question: &Question, memory: &Memory) -> Option<(Risk, String)> {
    let is_judged = |it: &&DepositName| {
        memory.gone.contains(&it.digest) || memory.links_of(&it.digest).next().is_some()
    };
    let open = question.same.iter().chain(question.possible.iter().filter(|it| !is_judged(it)));
    let earlier = in_a_list(Vec::from_iter(open.map(|it| match it.deposit {
        0 => "an upload of an earlier release".to_owned(),
        number => format!("deposit {number}"),
    })))?;
    Some(match question.must_replace {
        true => (
            Risk::Replaces,
            format!(
                "it is now read differently, and approving it WITHDRAWS {earlier} for the new reading"
            ),
        ),
        false => {
            (Risk::MayRepeat, format!("the lab finds that it may be the same run as {earlier}"))
        }
    })
}

fn in_a_list(mut earlier: Vec<String>) -> Option<String> {
    const MOST_NAMED: usize = 10;
    earlier.dedup();
    let more = if earlier.len() > MOST_NAMED { " and others" } else { "" };
    earlier.truncate(MOST_NAMED);
    (!earlier.is_empty()).then(|| earlier.join(", ") + more)
}

#[cfg(test)]
mod tests;
