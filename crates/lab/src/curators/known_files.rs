//! Files that the lab has had before. They are confirmed, restored or replaced, but a number never
//! changes its entries. All of this blocks.

use api::{DepositName, Question};
use directory::RecordedDeposit;
use formats::Readers;
use library::{Digest, Manifest};
use spectra::{Provenance, Revision, ShortDigest};

use super::error::DepositError;
use super::parse::{self, DepositRequest, ParseReport, Rules, Survey};
use super::usis::Usis;
use crate::machine::{Evidence, Finding};
use crate::storage::Storage;

/// A deposit that is durable on this disk.
pub struct Staged {
    pub manifest: Manifest,
    pub report: ParseReport,
}

impl Staged {
    /// A new deposit of the upload.
    pub fn anew(
        disk: &Storage,
        request: &DepositRequest,
        digest: Digest,
        replaces: Option<ShortDigest>,
    ) -> Result<Staged, DepositError> {
        let made = request.draft.lock().take().filter(|(draft, _)| draft.is_of(&digest, replaces));
        let (draft, report) = match made {
            Some(made) => made,
            None => Staged::draft(disk, request, (digest, replaces), |_| ())?,
        };
        Ok(Staged { manifest: disk.library.stage_draft(draft, &request.name)?, report })
    }

    /// What [`anew`](Self::anew) would put into the log. It shows each entry to `visit`.
    pub fn draft(
        disk: &Storage,
        request: &DepositRequest,
        (digest, replaces): (Digest, Option<ShortDigest>),
        visit: impl FnMut(&spectra::TracedEntry) + Send,
    ) -> Result<(library::DepositDraft, ParseReport), DepositError> {
        let deposit = (digest, Provenance { replaces, ..request.upload.provenance });
        let builder = disk.library.index().builder_within(disk.memory.room_for_new_deposit());
        let rules = (true, request.rules());
        parse::draft(&disk.library, builder, request, deposit, rules, visit)
    }

    /// The recorded deposit, from an upload that has its entries.
    fn again(
        disk: &Storage,
        request: &DepositRequest,
        record: &RecordedDeposit,
        rules: Rules,
    ) -> Result<Staged, DepositError> {
        let deposit = (record.digest, record.reading.provenance);
        let builder = disk.library.index().builder();
        let (draft, report) =
            parse::draft(&disk.library, builder, request, deposit, (false, rules), |_| ())?;
        Ok(Staged { manifest: disk.library.stage_draft(draft, &request.name)?, report })
    }
}

/// An upload beside the deposit that the lab has of the same files.
pub struct KnownFiles {
    digest: Digest,
    record: Option<RecordedDeposit>,
    held: Option<Manifest>,
    /// Or why this release cannot read them.
    survey: Result<Survey, String>,
    is_same: bool,
    /// The upload asks for the USIs, and the deposit differs only in having none.
    lacks_usis: bool,
    /// The deposit's file is missing, and these rules give its entries.
    restored_by: Option<Rules>,
}

impl KnownFiles {
    /// The file is read even if its deposit is here, so that a client which lost the first receipt
    /// learns from the second what was left out.
    pub fn read(
        disk: &Storage,
        request: &DepositRequest,
        digest: Digest,
        recorded: Option<RecordedDeposit>,
    ) -> Result<KnownFiles, DepositError> {
        let record = recorded.as_ref();
        let held = held(disk, &digest, record)?;
        let mut survey = match parse::survey(request, |_| ()) {
            Err(DepositError::Unreadable(reason)) => Err(reason),
            survey => Ok(survey?),
        };
        let missing = record.filter(|_| held.is_none());
        let proof =
            missing.map_or(Ok(None), |it| readers_of(disk, it, request, survey.as_ref().ok()))?;
        let entries = held.as_ref().map_or(proof.map(|it| it.1), |it| it.provenance.entries);
        // A deposit stays as it was made, with its USIs or without, unless the upload asks for them.
        let mut lacks_usis = false;
        if let Ok(today) = &survey
            && today.has_public_usis
            && entries.is_some_and(|it| it != today.entries)
        {
            let other = Rules { drops_usis: !today.rules.drops_usis, ..today.rules };
            let other = parse::survey_as(other, request, |_| ())?;
            lacks_usis = entries == Some(other.entries) && request.usis == Usis::AskedFor;
            if entries == Some(other.entries) && !lacks_usis {
                survey = Ok(other);
            }
        }
        let is_same = survey.as_ref().is_ok_and(|survey| entries == Some(survey.entries));
        // A run that was converted with earlier readers repeats their mistakes.
        let is_read_anew = request.upload.provenance.revision == Revision::CURRENT;
        record.filter(|_| is_same && is_read_anew).inspect(|it| disk.read_alike.note(it));
        Ok(KnownFiles {
            digest,
            record: recorded,
            held,
            survey,
            is_same,
            lacks_usis,
            restored_by: proof.map(|it| it.0),
        })
    }

    pub fn finding(&self, disk: &Storage) -> Finding {
        let describe = |mut manifest: Manifest| {
            // It must be described as its record is.
            manifest.provenance.entries.take_if(|_| !manifest.provenance.revision.has_digests());
            disk.describe(self.digest, manifest)
        };
        let evidence = Evidence {
            is_held: self.held.is_some(),
            has_same_entries: self.is_same,
            had_same_entries: self.restored_by.is_some(),
            ..Evidence::default()
        };
        Finding::Examined(evidence, self.held.clone().map(describe))
    }

    /// For a receipt that confirms the deposit.
    pub fn into_report(self) -> ParseReport {
        let unidentified = self.held.map_or(0, |held| held.unidentified);
        let warning = match self.survey {
            Ok(survey) if self.is_same => return survey.report,
            Ok(survey) if (survey.report.unidentified > 0) != (unidentified > 0) => format!(
                "this deposit stays as it was made, {} its unidentified spectra. To withdraw it and \
                 deposit the file as it is read now, add --replace (replace=known)",
                if unidentified > 0 { "with" } else { "without" }
            ),
            Ok(_) if self.lacks_usis => "this deposit stays as it was made, without its USIs. To \
                withdraw it and deposit the file with them, add --replace (replace=known)"
                .to_owned(),
            Ok(_) => api::DepositReceipt::KEEPS_EARLIER_ENTRIES.to_owned(),
            Err(reason) => format!(
                "an earlier release made this deposit, and a new one would be refused: {reason}"
            ),
        };
        ParseReport { unidentified, warnings: vec![warning], ..Default::default() }
    }

    pub fn restore(
        self,
        disk: &Storage,
        request: &DepositRequest,
        record: &RecordedDeposit,
    ) -> Result<Staged, DepositError> {
        if let (true, Ok(survey)) = (self.is_same, &self.survey) {
            return Staged::again(disk, request, record, survey.rules);
        }
        let rules = self.restored_by.expect("only entries that are proved are restored");
        let manifest = Staged::again(disk, request, record, rules)?.manifest;
        Ok(Staged { manifest, report: self.into_report() })
    }

    pub fn ask_about_loss(&self) -> DepositError {
        match self.survey.as_ref().map_err(String::clone) {
            Err(reason) => DepositError::Unrestorable { number: self.name().deposit, reason },
            Ok(_) => self.ask(
                "which is lost. This release cannot be sure to read them as they were read then, \
                 and a number never changes its entries, so nothing was restored. Copy the \
                 deposit's file from a backup of log/. If the command converted them, try that of \
                 the release which deposited them. Or, to withdraw it and deposit them under a new \
                 number",
            ),
        }
    }

    pub fn ask_about_flags(&self) -> DepositError {
        self.ask(
            "which was read with other flags. To withdraw it and deposit them as they are read now",
        )
    }

    fn ask(&self, why: &str) -> DepositError {
        let name @ DepositName { deposit, .. } = self.name();
        let words =
            format!("these files are deposit {deposit}, {why}, add --replace (replace=known)");
        let question = Question { same: vec![name], must_replace: true, ..Question::default() };
        DepositError::Asks(words, question)
    }

    fn name(&self) -> DepositName {
        let deposit = self.record.as_ref().map_or(0, |it| it.number);
        DepositName { deposit, digest: library::hex(&self.digest) }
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

/// Whether the upload, which is the files of a removed deposit, is read with all the scans of that.
pub fn has_all_scans(
    disk: &Storage,
    record: &RecordedDeposit,
    request: &DepositRequest,
) -> Result<bool, DepositError> {
    let today = parse::survey(request, |_| ())?;
    let has_as_many = today.spectra >= record.reading.spectra();
    // Today's command cannot repeat an earlier release's conversion, so there the count must do.
    let is_old = record.reading.provenance.revision < Revision::CURRENT;
    Ok(is_old && has_as_many || readers_of(disk, record, request, Some(&today))?.is_some())
}

/// Whether a lost deposit had the very entries that were surveyed.
fn is_proved_same(
    disk: &Storage,
    record: &RecordedDeposit,
    request: &DepositRequest,
    survey: &Survey,
) -> bool {
    let provenance = record.reading.provenance;
    match provenance.entries.or_else(|| disk.names.noted_entries(record)) {
        Some(entries) => entries == survey.entries,
        None => {
            // The releases that noted no entries dropped no USIs.
            !(survey.rules.drops_usis && survey.has_public_usis)
                && request.upload.bytes == record.digest
                && survey.read_alike_since <= provenance.revision
                && survey.spectra == record.reading.spectra()
        }
    }
}

/// The latest rules that are proved to give a lost deposit's entries, and the digest of those.
/// `today` is what a new deposit of the upload would have.
fn readers_of(
    disk: &Storage,
    record: &RecordedDeposit,
    request: &DepositRequest,
    today: Option<&Survey>,
) -> Result<Option<(Rules, ShortDigest)>, DepositError> {
    if let Some(survey) = today.filter(|it| is_proved_same(disk, record, request, it)) {
        return Ok(Some((survey.rules, survey.entries)));
    }
    let current = today.filter(|it| it.has_public_usis).map(|_| Readers::Current);
    for readers in current.into_iter().chain(Readers::EARLIER) {
        for drops_usis in [false, true] {
            match parse::survey_as(Rules { readers, drops_usis }, request, |_| ()) {
                Ok(survey) if is_proved_same(disk, record, request, &survey) => {
                    return Ok(Some((survey.rules, survey.entries)));
                }
                Ok(survey) if survey.has_public_usis => {}
                Ok(_) | Err(DepositError::Unreadable(_)) => break,
                Err(error) => return Err(error),
            }
        }
    }
    Ok(None)
}
