//! Files that the lab has had before. They are confirmed, restored or replaced, but a number never
//! changes its entries. All of this blocks.

use api::{DepositName, Question, Replace};
use directory::RecordedDeposit;
use formats::Readers;
use library::{Digest, Manifest};
use spectra::{Provenance, shorten};

use super::error::DepositError;
use super::parse::{self, DepositRequest, ParseReport, Survey};
use crate::machine::{Recognised, Refusal};
use crate::storage::Storage;

/// A deposit that is durable on this disk.
pub struct Staged {
    pub digest: Digest,
    pub manifest: Manifest,
    pub report: ParseReport,
}

impl Staged {
    /// A new deposit of the upload.
    pub fn anew(
        disk: &Storage,
        request: &DepositRequest,
        digest: Digest,
        replaces: Option<&Digest>,
    ) -> Result<Staged, DepositError> {
        let deposit = (digest, request.provenance(replaces));
        let save_context = || Ok(request.context.save_before_file(digest, replaces)?);
        let builder = disk.library.index().builder_within(disk.memory.room_for_new_deposit());
        let (manifest, report) = parse::stage(
            &disk.library,
            builder,
            request,
            deposit,
            request.skip_invalid,
            Readers::Current,
            save_context,
        )?;
        Ok(Staged { digest, manifest, report })
    }
}

/// The file is read even if its deposit is here, so that a client which lost the first receipt
/// learns from the second what was left out.
pub fn stage(
    disk: &Storage,
    request: &DepositRequest,
    found: &Recognised,
) -> Result<Staged, DepositError> {
    let (digest, record) = (found.digest, found.record.as_ref());
    let replacement = || Staged::anew(disk, request, found.next, Some(&digest));
    if let Some(refusal) = &found.removal {
        let number = record.filter(|it| may_be_read_otherwise(it, request)).map(|it| it.number);
        return match (refusal, number) {
            (Refusal::Left, _) | (_, None) => Err(refusal.clone().into()),
            (_, Some(number)) if request.answer.replace == Some(Replace::Deposit(number)) => {
                replacement()
            }
            (_, Some(number)) => Err(DepositError::Removed(number)),
        };
    }
    let held = held(disk, &digest, record)?;
    let survey = match parse::survey(request, |_| ()) {
        Err(DepositError::Unreadable(reason)) => Err(reason),
        survey => Ok(survey?),
    };
    let is_same = |survey: &&Survey| match (&held, record) {
        (Some(manifest), _) => manifest.provenance.entries == Some(survey.entries),
        (None, record) => record.is_some_and(|record| is_proved_same(disk, record, survey)),
    };
    let is_same = survey.as_ref().ok().filter(is_same).is_some();
    let Some(record) = record else {
        // An upload without a record is finished as it was read. Only then can it be replaced.
        let Some(manifest) = held else { return Staged::anew(disk, request, digest, None) };
        return Ok(confirmed(digest, manifest, survey, is_same));
    };
    let number = record.number;
    let restored = |readers| {
        // Files that were taken once are taken again, so nobody need recall --skip-invalid.
        let deposit = (digest, record.reading.provenance);
        let builder = disk.library.index().builder();
        let (manifest, report) =
            parse::stage(&disk.library, builder, request, deposit, true, readers, || Ok(()))?;
        Ok(Staged { digest, manifest, report })
    };
    match held {
        _ if !is_same && request.answer.replace.is_some() => replacement(),
        // Only other flags can make one revision read the same files in two ways.
        Some(_) if !is_same && !is_earlier(record, request) && request.conversion.is_some() => {
            Err(ask(
                record,
                "which was read with other flags. To withdraw it and deposit them as they are read now",
            ))
        }
        Some(manifest) => Ok(confirmed(digest, manifest, survey, is_same)),
        None if is_same => restored(Readers::Current),
        None if was_read_by_030(disk, record, request)? => {
            restored(Readers::Of030).map(|it: Staged| confirmed(digest, it.manifest, survey, false))
        }
        None if !found.is_lost => Err(Refusal::Refilling.into()),
        None => Err(match survey {
            Err(reason) => DepositError::Unrestorable { number, reason },
            Ok(_) => ask(
                record,
                "which is lost. This release cannot be sure to read them as they were read then, \
                 and a number never changes its entries, so nothing was restored. Copy the \
                 deposit's file from a backup of log/. Or, to withdraw it and deposit them under \
                 a new number",
            ),
        }),
    }
}

/// The manifest of the copy that is whole and durable here, with a digest of its entries even if
/// its file has none.
fn held(
    disk: &Storage,
    digest: &Digest,
    record: Option<&RecordedDeposit>,
) -> Result<Option<Manifest>, DepositError> {
    if let Some(record) = record {
        disk.library.require_reading(digest, record.reading.provenance);
    }
    let with_digest = |manifest: Manifest| {
        if manifest.provenance.entries.is_some() {
            return Ok(manifest);
        }
        let entries = Some(disk.library.digest_entries(digest)?.1);
        Ok(Manifest { provenance: Provenance { entries, ..manifest.provenance }, ..manifest })
    };
    match disk.library.verify_and_sync(digest).and_then(with_digest) {
        Err(library::Error::Damaged(_)) => Ok(None),
        secured => Ok(Some(secured?)),
    }
}

fn confirmed(
    digest: Digest,
    mut manifest: Manifest,
    survey: Result<Survey, String>,
    is_same: bool,
) -> Staged {
    // It must be described as its record is.
    manifest.provenance.entries.take_if(|_| !manifest.provenance.revision.has_digests());
    let warning = match survey {
        Ok(survey) if is_same => return Staged { digest, manifest, report: survey.report },
        Ok(_) => "this deposit keeps the entries that an earlier release read in these files. To \
                  withdraw it and deposit them as they are read now, add --replace (replace=known)"
            .to_owned(),
        Err(reason) => {
            format!(
                "an earlier release made this deposit, and a new one would be refused: {reason}"
            )
        }
    };
    Staged {
        digest,
        manifest,
        report: ParseReport { warnings: vec![warning], ..Default::default() },
    }
}

/// Whether a lost deposit had the very entries that were surveyed.
fn is_proved_same(disk: &Storage, record: &RecordedDeposit, survey: &Survey) -> bool {
    let provenance = record.reading.provenance;
    match provenance.entries.or_else(|| disk.names.noted_entries(record)) {
        Some(entries) => entries == survey.entries,
        None => {
            survey.read_alike_since <= provenance.revision
                && survey.spectra == record.reading.spectra()
        }
    }
}

fn was_read_by_030(
    disk: &Storage,
    record: &RecordedDeposit,
    request: &DepositRequest,
) -> Result<bool, DepositError> {
    match parse::survey_as(Readers::Of030, request, |_| ()) {
        Err(DepositError::Unreadable(_)) => Ok(false),
        survey => Ok(is_proved_same(disk, record, &survey?)),
    }
}

fn is_earlier(record: &RecordedDeposit, request: &DepositRequest) -> bool {
    record.reading.provenance.revision < request.provenance(None).revision
}

fn may_be_read_otherwise(record: &RecordedDeposit, request: &DepositRequest) -> bool {
    let converted = record.reading.provenance.converted;
    is_earlier(record, request) || converted.is_some_and(|it| it != shorten(&request.upload.digest))
}

pub fn name_of(record: &RecordedDeposit) -> DepositName {
    DepositName { deposit: record.number, digest: library::hex(&record.digest) }
}

fn ask(record: &RecordedDeposit, why: &str) -> DepositError {
    let number = record.number;
    let words = format!("these files are deposit {number}, {why}, add --replace (replace=known)");
    let question = Question { same: vec![name_of(record)], possible: vec![], must_replace: true };
    DepositError::Asks(words, question)
}
