//! From an uploaded file to a staged deposit. All of this blocks.

use directory::RecordedDeposit;
use formats::{LibraryItem, LibraryReader, PeptideRules};
use library::{Library, Manifest};
use spectra::Entry;

use super::refusal::Refusal;
use super::upload::Upload;

const MAX_PROBLEMS_LISTED: usize = 1000;

/// A curator's wish.
pub struct Submission {
    pub name: String,
    pub skip_invalid: bool,
    pub upload: Upload,
}

/// What the curator should know about a file: above all, the entries that are not in its deposit.
#[derive(Default)]
pub struct Remarks {
    pub decoys: u64,
    pub skipped: u64,
    pub problems: Vec<String>,
    pub warnings: Vec<String>,
}

/// Makes the deposit durable here, unless it is already. Either way the file is read, so that a
/// client which lost the first receipt learns from the second what was left out.
pub fn stage(
    library: &Library,
    submission: Submission,
    recorded: Option<RecordedDeposit>,
) -> Result<(Manifest, Remarks), Refusal> {
    match stage_by_rules(library, &submission, recorded.clone(), PeptideRules::default()) {
        // Version 0.1 took a peptide whatever its precursor, and its deposits must stay restorable.
        Err(Refusal::ReadDifferently { .. }) => {
            let rules = PeptideRules { any_mass: true, ..PeptideRules::default() };
            stage_by_rules(library, &submission, recorded, rules)
        }
        staged => staged,
    }
}

fn stage_by_rules(
    library: &Library,
    submission: &Submission,
    recorded: Option<RecordedDeposit>,
    rules: PeptideRules,
) -> Result<(Manifest, Remarks), Refusal> {
    let Submission { name, skip_invalid, upload } = submission;
    let held = match library.secure(&upload.digest) {
        Err(library::Error::Damaged(_)) => None,
        secured => Some(secured?),
    };
    let file = upload.file.read().map_err(library::Error::from)?;
    let mut entries = Entries {
        reader: formats::read_library(file, name)
            .map_err(|error| Refusal::Unreadable(error.to_string()))?
            .with_rules(rules),
        // Bytes that were taken once are taken again, so nobody need recall the flags of old.
        skip_invalid: *skip_invalid || recorded.is_some() || held.is_some(),
        recorded,
        found: 0,
        remarks: Remarks::default(),
    };
    let staged = match held {
        Some(manifest) => Ok(entries.try_for_each(|entry| entry.map(drop)).map(|()| manifest)),
        None => library.stage(name, upload.digest, &mut entries),
    };
    let Remarks { decoys, skipped, problems, .. } = &entries.remarks;
    if let Err(library::Error::Empty) = staged {
        let first = problems.first().map(|first| format!(": {first}")).unwrap_or_default();
        return Err(Refusal::Empty {
            name: name.clone(),
            decoys: *decoys,
            skipped: *skipped,
            first,
        });
    }
    entries.remarks.warnings = entries.reader.warnings().iter().map(ToString::to_string).collect();
    Ok((staged??, entries.remarks))
}

struct Entries {
    reader: LibraryReader<'static>,
    skip_invalid: bool,
    /// What these bytes must come to, since a recorded number never changes its content.
    recorded: Option<RecordedDeposit>,
    found: u64,
    remarks: Remarks,
}

impl Iterator for Entries {
    type Item = Result<Entry, Refusal>;

    fn next(&mut self) -> Option<Self::Item> {
        for item in &mut self.reader {
            match item {
                Ok(LibraryItem::Entry(entry)) => {
                    self.found += 1;
                    return Some(Ok(entry));
                }
                Ok(LibraryItem::Decoy { .. }) => self.remarks.decoys += 1,
                Err(problem) if problem.fatal => {
                    return Some(Err(Refusal::Unreadable(problem.to_string())));
                }
                Err(problem) if !self.skip_invalid => {
                    return Some(Err(Refusal::FaultyEntry(problem.to_string())));
                }
                Err(problem) => {
                    self.remarks.skipped += 1;
                    if self.remarks.problems.len() < MAX_PROBLEMS_LISTED {
                        self.remarks.problems.push(problem.to_string());
                    }
                }
            }
        }
        let RecordedDeposit { number, spectra: recorded, .. } = self.recorded.take()?;
        let found = self.found;
        (found != recorded).then_some(Err(Refusal::ReadDifferently { number, recorded, found }))
    }
}
