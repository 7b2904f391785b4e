//! From an uploaded file to a staged deposit. All of this blocks.

use directory::RecordedDeposit;
use formats::{FileError, LibraryItem, LibraryReader};
use library::{Library, Manifest};
use spectra::{Entry, Provenance};

use super::error::DepositError;
use super::upload::Upload;

const MAX_PROBLEMS_LISTED: usize = 1000;

/// A curator's wish.
pub struct DepositRequest {
    pub name: String,
    pub skip_invalid: bool,
    pub upload: Upload,
}

/// What the curator should know about a file: above all, the entries that are not in its deposit.
#[derive(Default)]
pub struct ParseReport {
    pub decoys: u64,
    pub skipped: u64,
    pub problems: Vec<String>,
    pub warnings: Vec<String>,
}

/// Makes the deposit durable here, unless it is already. Either way the file is read, so that a
/// client which lost the first receipt learns from the second what was left out.
pub fn stage(
    library: &Library,
    request: DepositRequest,
    recorded: Option<RecordedDeposit>,
) -> Result<(Manifest, ParseReport), DepositError> {
    let held = match library.verify_and_sync(&request.upload.digest) {
        Err(library::Error::Damaged(_)) => None,
        secured => Some(secured?),
    };
    let DepositRequest { name, skip_invalid, upload } = &request;
    let provenance =
        recorded.as_ref().map_or(Provenance::default(), |record| record.reading.provenance);
    let file = upload.file.read().map_err(library::Error::from)?;
    let mut entries = Entries {
        reader: formats::read_library_in(upload.file.folder(), file, name).map_err(|error| {
            match error {
                FileError::Disk { reason, .. } => DepositError::Disk(reason),
                faulty => DepositError::Unreadable(faulty.to_string()),
            }
        })?,
        // Bytes that were taken once are taken again, so nobody need recall the flags of old.
        skip_invalid: *skip_invalid || recorded.is_some() || held.is_some(),
        recorded,
        found: 0,
        report: ParseReport::default(),
    };
    let staged = match held {
        Some(manifest) => Ok(entries.try_for_each(|entry| entry.map(drop)).map(|()| manifest)),
        None => library.stage_as(provenance, name, upload.digest, &mut entries),
    };
    let ParseReport { decoys, skipped, problems, .. } = &entries.report;
    if let Err(library::Error::Empty) = staged {
        let first = problems.first().map(|first| format!(": {first}")).unwrap_or_default();
        return Err(DepositError::Empty {
            name: name.clone(),
            decoys: *decoys,
            skipped: *skipped,
            first,
        });
    }
    entries.report.warnings = entries.reader.warnings().iter().map(ToString::to_string).collect();
    Ok((staged??, entries.report))
}

struct Entries {
    reader: LibraryReader<'static>,
    skip_invalid: bool,
    /// What these bytes must come to, since a recorded number never changes its content.
    recorded: Option<RecordedDeposit>,
    found: u64,
    report: ParseReport,
}

impl Iterator for Entries {
    type Item = Result<Entry, DepositError>;

    fn next(&mut self) -> Option<Self::Item> {
        for item in &mut self.reader {
            match item {
                Ok(LibraryItem::Entry(entry)) => {
                    self.found += 1;
                    return Some(Ok(entry));
                }
                Ok(LibraryItem::Decoy { .. }) => self.report.decoys += 1,
                Err(problem) if problem.of_disk => {
                    return Some(Err(DepositError::Disk(problem.message)));
                }
                Err(problem) if problem.fatal => {
                    return Some(Err(DepositError::Unreadable(problem.to_string())));
                }
                Err(problem) if !self.skip_invalid => {
                    return Some(Err(DepositError::FaultyEntry(problem.to_string())));
                }
                Err(problem) => {
                    self.report.skipped += 1;
                    if self.report.problems.len() < MAX_PROBLEMS_LISTED {
                        self.report.problems.push(problem.to_string());
                    }
                }
            }
        }
        let RecordedDeposit { number, reading, .. } = self.recorded.take()?;
        let (recorded, found) = (reading.spectra(), self.found);
        (found != recorded).then_some(Err(DepositError::ReadDifferently {
            number,
            recorded,
            found,
        }))
    }
}
