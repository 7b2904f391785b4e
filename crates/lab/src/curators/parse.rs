//! Reading an uploaded file, to look at it or to stage it. All of this blocks.

use formats::{FileError, LibraryItem, LibraryReader, PeptideRules, Readers};
use index::SegmentBuilder;
use library::{Digest, EntriesDigest, Library, LogLevel, Manifest, TempFile};
use parking_lot::Mutex;
use spectra::{DepositEntry, Provenance, Revision, ShortDigest, TracedEntry};
use tokio::sync::OwnedSemaphorePermit;

use super::error::DepositError;
use super::read_ahead::read_ahead;
use crate::machine::Upload;

const MAX_PROBLEMS_LISTED: usize = 1000;
/// A smaller file is parsed in a few hundredths of a second, so a second thread would gain nothing.
const LARGE_FILE_BYTES: u64 = 8 << 20;
/// All the uploads that a node takes at once need less memory than one large file, if none has more.
const FEW_ENTRIES: usize = 1000;

/// A curator's wish.
pub struct DepositRequest {
    pub name: String,
    pub skip_invalid: bool,
    pub keeps_unidentified: bool,
    pub log_level: LogLevel,
    pub upload: Upload,
    pub file: TempFile,
    /// The [hashes](library::spectrum_hashes::hashes_of_run) of all the spectra in the files that were
    /// converted into it, or in one run of a merged file, as little-endian numbers.
    pub marks: Option<TempFile>,
    /// Its turn at one of the node's few parsers, while it has that.
    pub parser: Mutex<Option<OwnedSemaphorePermit>>,
}

/// What the curator should know about a file: above all, the entries that are not in its deposit.
#[derive(Default)]
pub struct ParseReport {
    pub unidentified: u64,
    pub decoys: u64,
    pub skipped: u64,
    pub left_out: u64,
    pub corrected_precursors: u64,
    pub problems: Vec<String>,
    pub warnings: Vec<String>,
}

/// What today's readers make of a file, less its faulty entries.
pub struct Survey {
    pub spectra: u64,
    pub entries: ShortDigest,
    /// See [`LibraryReader::read_alike_since`].
    pub read_alike_since: Revision,
    pub report: ParseReport,
}

/// Reads the file without keeping anything, and shows each entry to `visit`.
pub fn survey(
    request: &DepositRequest,
    visit: impl FnMut(&DepositEntry),
) -> Result<Survey, DepositError> {
    survey_as(Readers::Current, request, visit)
}

pub fn survey_as(
    readers: Readers,
    request: &DepositRequest,
    mut visit: impl FnMut(&DepositEntry),
) -> Result<Survey, DepositError> {
    let mut entries = Entries::of(request, true, readers)?;
    let (mut spectra, mut digest) = (0, EntriesDigest::default());
    for entry in &mut entries {
        let entry = entry?.entry;
        spectra += 1;
        digest.push(&entry);
        visit(&entry);
    }
    let read_alike_since = entries.reader.read_alike_since();
    Ok(Survey { spectra, entries: digest.finish(), read_alike_since, report: entries.report() })
}

/// Makes the file's entries durable here, as the deposit with this digest.
pub fn stage(
    library: &Library,
    builder: SegmentBuilder,
    request: &DepositRequest,
    (digest, provenance): (Digest, Provenance),
    skip_invalid: bool,
    readers: Readers,
) -> Result<(Manifest, ParseReport), DepositError> {
    let mut entries = Entries::of(request, skip_invalid, readers)?;
    let is_large = request.file.written() >= LARGE_FILE_BYTES;
    let save = |entries: &mut dyn Iterator<Item = _>| {
        let mut count = 0;
        let all = std::iter::from_fn(|| match entries.next() {
            None if count > 0 => {
                // What follows waits for the disk, and other uploads must not queue behind that.
                if std::mem::take(&mut count) <= FEW_ENTRIES && !is_large {
                    request.parser.lock().take();
                }
                None
            }
            next => next.inspect(|_| count += 1),
        });
        library.stage_with(builder, request.log_level, provenance, &request.name, digest, all)
    };
    let staged = match is_large {
        false => save(&mut entries),
        true => std::thread::scope(|threads| save(&mut read_ahead(threads, &mut entries))),
    };
    let report = entries.report();
    if let Err(library::Error::Empty) = staged {
        let ParseReport { decoys, skipped, left_out, problems, warnings, .. } = report;
        let first = problems.first().or(warnings.last().filter(|_| left_out > 0));
        let first = first.map(|first| format!(": {first}")).unwrap_or_default();
        return Err(DepositError::Empty { name: request.name.clone(), decoys, skipped, first });
    }
    if let Err(library::Error::Index(index::Error::NoRoom(reason))) = staged {
        return Err(DepositError::NoRoom(reason));
    }
    Ok((staged??, report))
}

struct Entries {
    reader: LibraryReader<'static>,
    skip_invalid: bool,
    report: ParseReport,
}

impl Entries {
    fn of(
        request: &DepositRequest,
        skip_invalid: bool,
        readers: Readers,
    ) -> Result<Entries, DepositError> {
        let file = &request.file;
        let source = file.read().map_err(library::Error::from)?;
        let reader = formats::read_library_as(readers, file.folder(), source, &request.name);
        let reader = reader.map_err(|error| match error {
            FileError::Disk { reason, .. } => DepositError::Disk(reason),
            faulty => DepositError::Unreadable(faulty.to_string()),
        })?;
        let keeps_unidentified = request.keeps_unidentified;
        let reader = reader.with_rules(PeptideRules { keeps_unidentified, ..Default::default() });
        Ok(Entries { reader, skip_invalid, report: ParseReport::default() })
    }

    fn report(self) -> ParseReport {
        let warnings = self.reader.warnings().iter().map(ToString::to_string).collect();
        let remarks = self.reader.remarks();
        let (left_out, corrected_precursors) = (remarks.left_out(), remarks.corrected_precursors);
        ParseReport { warnings, left_out, corrected_precursors, ..self.report }
    }
}

impl Iterator for Entries {
    type Item = Result<TracedEntry, DepositError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let item = self.reader.next()?;
            let mut traced =
                |entry| Some(Ok(TracedEntry { entry, trace: self.reader.take_trace() }));
            match item {
                Ok(LibraryItem::Entry(entry)) => return traced(DepositEntry::Identified(entry)),
                Ok(LibraryItem::Unidentified { index, spectrum }) => {
                    self.report.unidentified += 1;
                    return traced(DepositEntry::Unidentified { index, spectrum });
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
    }
}
