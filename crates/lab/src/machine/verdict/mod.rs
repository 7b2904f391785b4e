//! What becomes of an upload. Whoever reads the disk gathers the [`Evidence`], and decides nothing.
//!
//! - A receipt for other entries than were sent comes only from an earlier release's deposit.
//! - A live deposit is replaced only on evidence that it is the same run.
//! - A removed deposit's file comes back only by that deposit's number, however it is read.

mod copies;
#[cfg(test)]
mod tests;

use api::{Answer, Replace};
use library::Digest;
use spectra::Provenance;

pub use self::copies::{Comparison, Standing, Suspect, ToCompare, judge_copies, to_compare};
use super::LabMachine;
use super::recognition::Recognised;
use super::refusal::Refusal;

/// What is known of an upload before it is read.
#[derive(Clone, Debug)]
pub struct Upload {
    pub answer: Answer,
    pub sender: Sender,
    /// That of a new deposit of it.
    pub provenance: Provenance,
    /// The digest of the run's or library's own file, if that is known.
    pub origin: Option<Digest>,
}

/// It says how readily the upload gets a question.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sender {
    /// It may double a live scan.
    Http,
    /// The `deposit` command, or a client that converts or replaces as that does.
    Command,
    /// Nobody has chosen the file, so any likeness is worth a question.
    Watcher,
}

/// For files that the lab knows by a digest, and has not removed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// The log has that deposit's file.
    pub is_held: bool,
    pub has_same_entries: bool,
    /// The readers of an earlier release would give the entries of its missing file.
    pub had_same_entries: bool,
    /// That of a file without a number.
    pub link: Link,
}

/// What a file would replace if it got a number now.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Link {
    #[default]
    None,
    OpenTo(u32),
    Closed,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// The deposit stays as it is.
    Same,
    /// The upload takes the place of the deposit's missing file.
    Restores,
    /// It becomes a new deposit if its scans allow that, perhaps in place of this
    /// earlier reading of the same files.
    Compare(Option<Digest>),
    /// With the deposits that no later upload is asked about.
    Saves {
        replaced: Option<Digest>,
        waived: Vec<Digest>,
    },
    /// An earlier upload of these files has no number, and must go. Then the upload is judged again.
    DiscardFirst,
    Ask(Doubt),
    Refuse(Objection),
}

/// What only the curator can decide.
#[derive(Debug, PartialEq)]
pub enum Doubt {
    OtherFlags,
    LostAndReadOtherwise,
    Copies {
        same: Vec<Suspect>,
        /// The lab no longer has their spectra.
        possible: Vec<Suspect>,
        /// Whether `--replace` needs no number.
        is_known: bool,
    },
}

#[derive(Debug, PartialEq)]
pub enum Objection {
    Refusal(Refusal),
    /// These very files are that deposit, or one without a number if it is 0.
    Withdrawn(u32),
    /// Only its number brings it back.
    Removed(u32),
    /// Bringing back the `old` deposit would double the run.
    Replaced {
        old: u32,
        new: u32,
    },
    NotOfTheseFiles(u32),
    AfterAnother,
    /// That deposit may be a later reading than the upload.
    Overtaken(u32),
}

pub fn judge_upload(upload: &Upload, found: &Recognised, evidence: Evidence) -> Verdict {
    let Upload { answer, provenance, .. } = upload;
    let named = match answer.replace {
        Some(Replace::Deposit(number)) => Some(number),
        _ => None,
    };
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
        let number = found.record.as_ref().map_or(0, |it| it.number);
        if answer.revive.contains(&number) && named.is_none() && *refusal != Refusal::Left {
            return Verdict::Compare(None);
        }
        let converted = recorded.filter(|it| it.converted.is_some());
        let may_differ =
            is_earlier || converted.is_some_and(|it| !it.was_converted_into(&found.bytes));
        return match found.record.as_ref().filter(|_| may_differ && *refusal != Refusal::Left) {
            None if *refusal == Refusal::Withdrawn => Verdict::Refuse(Objection::Withdrawn(number)),
            None => Verdict::Refuse(Objection::Refusal(refusal.clone())),
            Some(record) => match found.replaced_by {
                Some(new) => Verdict::Refuse(Objection::Replaced { old: record.number, new }),
                None if named == Some(record.number) => Verdict::Compare(Some(found.digest)),
                None => Verdict::Refuse(Objection::Removed(record.number)),
            },
        };
    }
    if !found.is_known {
        return Verdict::Compare(None);
    }
    let Evidence { is_held, has_same_entries: is_same, had_same_entries: was_same, link } =
        evidence;
    let is_meant_alike = match link {
        Link::None => named.is_none(),
        Link::OpenTo(old) => answer.replace.is_some() && named.is_none_or(|it| it == old),
        Link::Closed => false,
    };
    match (recorded.is_some(), is_held, is_same) {
        // The earlier upload has just been found damaged, so the files are unknown next time.
        (false, false, _) => Verdict::Refuse(Objection::AfterAnother),
        (false, true, _) if !is_same || !is_meant_alike => Verdict::DiscardFirst,
        (_, true, true) => Verdict::Same,
        _ if found.is_in_doubt => Verdict::Refuse(Objection::Refusal(Refusal::NotReconciled)),
        (_, false, true) => Verdict::Restores,
        _ if answer.replace.is_some() => match &found.record {
            Some(record) if found.is_unseen && named != Some(record.number) => {
                Verdict::Refuse(Objection::Overtaken(record.number))
            }
            _ => Verdict::Compare(Some(found.digest)),
        },
        (_, true, false) if is_earlier || provenance.converted.is_none() => Verdict::Same,
        (_, true, false) => Verdict::Ask(Doubt::OtherFlags),
        _ if was_same => Verdict::Restores,
        _ if found.is_lost => Verdict::Ask(Doubt::LostAndReadOtherwise),
        _ => Verdict::Refuse(Objection::Refusal(Refusal::Refilling)),
    }
}

impl LabMachine {
    pub fn to_compare(&self, sender: Sender) -> Result<ToCompare, Refusal> {
        to_compare(sender, &self.services.inventory)
    }

    /// Judges an upload by what its scans have been compared with.
    pub fn judge_copies(
        &self,
        upload: &Upload,
        digests: (Digest, Option<Digest>),
        comparison: &Comparison,
    ) -> Verdict {
        judge_copies(upload, digests, comparison, &self.services.inventory)
    }
}
