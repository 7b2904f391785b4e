//! Gathers the evidence on an upload, and carries out the machine's verdict. All of this blocks.

use directory::NewDeposit;

use super::doubts;
use super::error::DepositError;
use super::known_files::{self, KnownFiles, Staged};
use super::parse::DepositRequest;
use crate::machine::{Comparison, Doubt, Evidence, Objection, Recognised, Verdict, judge_upload};
use crate::storage::Storage;

pub enum Staging {
    Done(Staged),
    /// This earlier upload must be saved, and then the upload staged again.
    After(NewDeposit),
}

/// The `comparison` counts only for unknown files.
pub fn stage(
    disk: &Storage,
    request: &DepositRequest,
    found: &Recognised,
    comparison: &Comparison,
) -> Result<Staging, DepositError> {
    let is_live = found.is_known && found.removal.is_none();
    let known = is_live.then(|| KnownFiles::read(disk, request, found)).transpose()?;
    let evidence = known.as_ref().map_or(Evidence::Unknown(comparison), KnownFiles::evidence);
    let verdict = judge_upload(&request.answer, request.provenance(None), found, evidence);
    // A repeat of a restoration finds the deposit there.
    let is_about_a_loss = matches!(
        verdict,
        Verdict::Restores | Verdict::Same | Verdict::Ask(Doubt::LostAndReadOtherwise)
    );
    let may_restore = is_about_a_loss && found.record.is_some() && request.answer.replace.is_none();
    if request.is_by_dropped_command && !may_restore {
        return Err(DepositError::DroppedCommand);
    }
    let known = || known.expect("only known files get this verdict");
    let record = || found.record.as_ref().expect("only a recorded deposit gets this verdict");
    let mut staged = match verdict {
        Verdict::Same => known().confirm(found.digest),
        Verdict::Restores => known().restore(disk, request, record())?,
        // A command that is still retrying must overrule no removal that has come since it began.
        Verdict::Replaces(old)
            if comparison.has_unseen_removal && request.revival.is_some_and(|it| it.0 == old) =>
        {
            return Err(DepositError::MayBeWithdrawn);
        }
        Verdict::Replaces(old) => Staged::anew(disk, request, found.next, Some(&old))?,
        Verdict::New => Staged::anew(disk, request, found.next, None)?,
        Verdict::FinishFirst => {
            let Staged { digest, manifest, .. } = known().confirm(found.digest);
            return Ok(Staging::After(disk.describe(digest, manifest)));
        }
        Verdict::Ask(Doubt::OtherFlags) => return Err(known_files::ask_about_flags(record())),
        Verdict::Ask(Doubt::LostAndReadOtherwise) => return Err(known().ask_about_loss(record())),
        Verdict::Ask(Doubt::Similar { same, possible, is_known }) => {
            return Err(doubts::ask(comparison, &same, possible.as_deref(), is_known));
        }
        Verdict::Refuse(objection) => return Err(objection.into()),
    };
    if request.answer.replace.is_some() && staged.manifest.provenance.replaces.is_none() {
        let why = match found.is_known {
            true => "these files are this deposit already, and are still read alike",
            false => "no deposit was found that these files repeat",
        };
        staged.report.warnings.push(format!(
            "nothing was replaced, since {why}. To take another deposit back, run `spectramesh withdraw`"
        ));
    }
    Ok(Staging::Done(staged))
}

impl From<Objection> for DepositError {
    fn from(objection: Objection) -> DepositError {
        match objection {
            Objection::Refusal(refusal) => refusal.into(),
            Objection::Removed(number) => DepositError::Removed(number),
            Objection::Replaced { old, new } => DepositError::Replaced { old, new },
            Objection::NotOfTheseFiles(number) => DepositError::NotOfTheseFiles(number),
            Objection::MayBeWithdrawn => DepositError::MayBeWithdrawn,
            Objection::Overtaken(number) => DepositError::Overtaken(number),
            Objection::Outrun(number) => DepositError::Outrun(number),
            Objection::AfterAnother => DepositError::AfterAnother,
        }
    }
}
