//! What becomes of an upload. Whoever reads the disk gathers the [`Evidence`], and decides nothing.
//!
//! - A receipt for other entries than were sent comes only from an earlier release's deposit.
//! - A live deposit is replaced only on evidence that it is the same run.
//! - A removed deposit's file comes back only by that deposit's number, however it is read.

#[cfg(test)]
mod tests;

use api::{Answer, Replace};
use directory::RecordedDeposit;
use library::Digest;
use spectra::Provenance;

use super::recognition::Recognised;
use super::refusal::Refusal;
use super::status::ListedDeposit;

pub enum Evidence<'a> {
    /// For files that the lab knows by a digest.
    Known {
        /// The log has that deposit's file.
        is_held: bool,
        has_same_entries: bool,
        /// The readers of an earlier release would give the entries of its missing file.
        had_same_entries: bool,
    },
    Unknown(&'a Comparison),
}

/// How unknown files compare with the deposits that they may repeat.
#[derive(Default)]
pub struct Comparison {
    pub candidates: Vec<Candidate>,
    /// Withdrawn files of which nothing else is known.
    pub unrecorded: Vec<Digest>,
    /// A node that has not answered since the upgrade may hold one more.
    pub has_unheard_node: bool,
    /// They have spectra of an upload that has no number yet, and that no question can name.
    pub repeats_unnumbered: bool,
    /// A deposit may have been taken back since they were decided on, and cannot be compared.
    pub has_unseen_removal: bool,
}

pub struct Candidate {
    pub deposit: ListedDeposit,
    /// Nothing if the node does not have the deposit's spectra.
    pub shares_spectra: Option<bool>,
    pub has_same_name: bool,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// The deposit stays as it is.
    Same,
    /// The upload takes the place of the deposit's missing file.
    Restores,
    Replaces(Digest),
    New,
    /// An earlier upload of these files must get its number. Then the upload is judged again.
    FinishFirst,
    Ask(Doubt),
    Refuse(Objection),
}

/// What only the curator can decide. Deposits go by their numbers.
#[derive(Debug, PartialEq)]
pub enum Doubt {
    OtherFlags,
    LostAndReadOtherwise,
    Similar {
        same: Vec<u32>,
        /// Nothing if the curator has ruled them out, with all that have no number.
        possible: Option<Vec<u32>>,
        /// Whether `--replace` needs no number.
        is_known: bool,
    },
}

#[derive(Debug, PartialEq)]
pub enum Objection {
    Refusal(Refusal),
    /// Only its number brings it back.
    Removed(u32),
    /// Bringing back the `old` deposit would double the run.
    Replaced {
        old: u32,
        new: u32,
    },
    NotOfTheseFiles(u32),
    AfterAnother,
    MayBeWithdrawn,
    /// That deposit may be a later reading than the upload.
    Overtaken(u32),
    /// These files lost a race, and come back only in place of that deposit.
    Outrun(u32),
}

/// `provenance` is that of a new deposit of the upload.
pub fn judge_upload(
    answer: &Answer,
    provenance: Provenance,
    found: &Recognised,
    evidence: Evidence<'_>,
) -> Verdict {
    let named = match answer.replace {
        Some(Replace::Deposit(number)) => Some(number),
        _ => None,
    };
    if let Some(winner) = &found.winner
        && answer.replace.is_some()
        && found.removal == Some(Refusal::Withdrawn)
    {
        return match named == Some(winner.number) {
            true => Verdict::Replaces(winner.digest),
            false => Verdict::Refuse(Objection::Outrun(winner.number)),
        };
    }
    if let Some((number, record)) = named.zip(found.record.as_ref())
        && number != record.number
        && named != found.replaced
        && (named != found.replaced_by || found.removal.is_none())
    {
        return Verdict::Refuse(Objection::NotOfTheseFiles(number));
    }
    let recorded = found.record.as_ref().map(|record| record.reading.provenance);
    let is_earlier = recorded.is_some_and(|it| it.revision < provenance.revision);
    if let Some(refusal) = &found.removal {
        let converted = recorded.filter(|it| it.converted.is_some());
        let may_differ =
            is_earlier || converted.is_some_and(|it| !it.was_converted_into(&found.bytes));
        return match found.record.as_ref().filter(|_| may_differ && *refusal != Refusal::Left) {
            None => Verdict::Refuse(Objection::Refusal(refusal.clone())),
            Some(record) => match found.replaced_by {
                Some(new) => Verdict::Refuse(Objection::Replaced { old: record.number, new }),
                None if named == Some(record.number) => Verdict::Replaces(found.digest),
                None => Verdict::Refuse(Objection::Removed(record.number)),
            },
        };
    }
    let (is_held, is_same, was_same) = match evidence {
        Evidence::Known { is_held, has_same_entries, had_same_entries } => {
            (is_held, has_same_entries, had_same_entries)
        }
        Evidence::Unknown(comparison) => {
            return judge_unknown(answer, provenance, comparison, &found.same_file.removed)
                .unwrap_or_else(Verdict::Refuse);
        }
    };
    match (recorded.is_some(), is_held, is_same) {
        // The earlier upload has just been found damaged, so the files are unknown next time.
        (false, false, _) => Verdict::Refuse(Objection::AfterAnother),
        // Only its record shows whether it replaces the deposit that is named now.
        (false, true, _) if !is_same || named.is_some() => Verdict::FinishFirst,
        (_, true, true) => Verdict::Same,
        _ if found.is_in_doubt => Verdict::Refuse(Objection::Refusal(Refusal::NotReconciled)),
        (_, false, true) => Verdict::Restores,
        _ if answer.replace.is_some() => match &found.record {
            Some(record) if found.is_unseen && named != Some(record.number) => {
                Verdict::Refuse(Objection::Overtaken(record.number))
            }
            _ => Verdict::Replaces(found.digest),
        },
        (_, true, false) if is_earlier || provenance.converted.is_none() => Verdict::Same,
        (_, true, false) => Verdict::Ask(Doubt::OtherFlags),
        _ if was_same => Verdict::Restores,
        _ if found.is_lost => Verdict::Ask(Doubt::LostAndReadOtherwise),
        _ => Verdict::Refuse(Objection::Refusal(Refusal::Refilling)),
    }
}

fn judge_unknown(
    answer: &Answer,
    provenance: Provenance,
    comparison: &Comparison,
    removed: &[RecordedDeposit],
) -> Result<Verdict, Objection> {
    if comparison.repeats_unnumbered {
        return Err(Objection::AfterAnother);
    }
    let all = || comparison.candidates.iter();
    let mut same = Vec::from_iter(all().filter(|it| it.shares_spectra == Some(true)));
    // Shared spectra and a name also fit another library, or another run of one file. So they stand
    // in for a number only where no digest could tell: a run whose sources were not recorded.
    let is_old_conversion = |it: &Candidate| {
        provenance.converted.is_some()
            && !it.deposit.record.reading.provenance.revision.has_digests()
    };
    let is_known = matches!(same[..], [only]
        if is_old_conversion(only) && only.has_same_name && !only.deposit.is_retired);
    same.retain(|it| !answer.beside.contains(&it.number()));
    let replaced = match answer.replace {
        Some(Replace::Deposit(number)) if answer.beside.contains(&number) => {
            return Err(Objection::NotOfTheseFiles(number));
        }
        Some(Replace::Deposit(number)) => match removed.iter().find(|it| it.number == number) {
            None => Some(same_run(number, &comparison.candidates)?),
            revived => revived,
        },
        Some(Replace::Known) => same.first().filter(|_| is_known).map(|it| &it.deposit.record),
        None => None,
    };
    same.retain(|it| Some(&it.deposit.record) != replaced);
    let may_be = |it: &&Candidate| it.shares_spectra.is_none_or(|does| !does && it.has_same_name);
    let possible = Vec::from_iter(all().filter(may_be).map(Candidate::number));
    let has_unnumbered = !comparison.unrecorded.is_empty() || comparison.has_unheard_node;
    // Files that are one deposit are none of the others.
    let is_open = !answer.new && replaced.is_none() && (has_unnumbered || !possible.is_empty());
    if same.is_empty() && !is_open {
        if replaced.is_none() && comparison.has_unseen_removal {
            return Err(Objection::MayBeWithdrawn);
        }
        if let (None, Some(latest)) = (replaced, removed.last()) {
            return Err(Objection::Removed(latest.number));
        }
        return Ok(replaced.map_or(Verdict::New, |record| Verdict::Replaces(record.digest)));
    }
    let same = same.into_iter().map(Candidate::number).collect();
    Ok(Verdict::Ask(Doubt::Similar { same, possible: is_open.then_some(possible), is_known }))
}

/// A mistyped number must withdraw nothing.
fn same_run(number: u32, all: &[Candidate]) -> Result<&RecordedDeposit, Objection> {
    let named = all.iter().find(|it| it.number() == number);
    let Candidate { deposit, shares_spectra, has_same_name } =
        named.ok_or(Objection::NotOfTheseFiles(number))?;
    let is_rival =
        |it: &Candidate| it.number() != number && it.shares_spectra.unwrap_or(it.has_same_name);
    let is_same_run = match shares_spectra {
        Some(shares_spectra) => *shares_spectra,
        // Nothing is left to compare, and nothing to lose.
        None if deposit.is_withdrawn => true,
        None if deposit.is_lost || deposit.is_retired => {
            *has_same_name && !all.iter().any(is_rival)
        }
        None => return Err(Objection::Refusal(Refusal::Refilling)),
    };
    is_same_run.then_some(&deposit.record).ok_or(Objection::NotOfTheseFiles(number))
}

impl Candidate {
    pub fn number(&self) -> u32 {
        self.deposit.record.number
    }
}
