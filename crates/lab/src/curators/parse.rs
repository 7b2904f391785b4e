//! Reading an uploaded file, to look at it or to stage it. All of this blocks.

use std::sync::Arc;

use formats::{FileError, Format, LibraryItem, LibraryReader, PeptideRules, Readers};
use index::SegmentBuilder;
use library::{DepositDraft, Digest, EntriesDigest, Library, LogLevel, TempFile};
use parking_lot::Mutex;
use spectra::{DepositEntry, Provenance, Revision, ShortDigest, TracedEntry};
use tokio::sync::OwnedSemaphorePermit;

use super::error::DepositError;
use super::pieces::{Piece, Pieces};
use super::read_ahead::read_ahead;
use super::usis::{self, Usis};
use crate::machine::Upload;

const MAX_PROBLEMS_LISTED: usize = 1000;
/// A smaller file is parsed in a few hundredths of a second, so a second thread would gain nothing.
const LARGE_FILE_BYTES: u64 = 8 << 20;
/// All the uploads that a node takes at once need less memory than one large file, if none has more.
const FEW_ENTRIES: usize = 1000;

/// A curator's wish.
pub struct DepositRequest {
    pub curator: Arc<str>,
    pub name: String,
    pub skip_invalid: bool,
    pub keeps_unidentified: bool,
    pub usis: Usis,
    /// Its sender has made sure that no program has the file open, if that is a database.
    pub is_closed: bool,
    pub log_level: LogLevel,
    pub upload: Upload,
    pub file: TempFile,
    /// The [hashes](library::spectrum_hashes::hashes_of_run) of all the spectra in the files that were
    /// converted into it, or in one run of a merged file, as little-endian numbers.
    pub marks: Option<TempFile>,
    /// Its turn at one of the node's few parsers, while it has that.
    pub parser: Mutex<Option<OwnedSemaphorePermit>>,
    /// What a large file will most likely become. It is made while the file's scans are hashed.
    pub draft: Mutex<Option<(DepositDraft, ParseReport)>>,
}

/// What decides a file's entries, beside the request.
#[derive(Clone, Copy)]
pub struct Rules {
    pub readers: Readers,
    pub drops_usis: bool,
}

impl DepositRequest {
    /// For a new deposit.
    pub fn rules(&self) -> Rules {
        Rules { readers: Readers::Current, drops_usis: self.usis == Usis::Dropped }
    }

    pub fn is_large(&self) -> bool {
        self.file.written() >= LARGE_FILE_BYTES
    }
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
    pub rules: Rules,
    /// Whether the file has any, dropped or not.
    pub has_public_usis: bool,
    pub report: ParseReport,
}

/// Reads the file without keeping anything, and shows each entry to `visit`.
pub fn survey(
    request: &DepositRequest,
    visit: impl FnMut(&TracedEntry),
) -> Result<Survey, DepositError> {
    survey_as(request.rules(), request, visit)
}

pub fn survey_as(
    rules: Rules,
    request: &DepositRequest,
    mut visit: impl FnMut(&TracedEntry),
) -> Result<Survey, DepositError> {
    let mut entries = Entries::of(request, true, rules)?;
    let (mut spectra, mut digest) = (0, EntriesDigest::default());
    for entry in &mut entries {
        let traced = entry?;
        spectra += 1;
        digest.push(&traced.entry);
        visit(&traced);
    }
    let read_alike_since = entries.reader.read_alike_since();
    let (has_public_usis, report) = (entries.public_usis > 0, entries.report());
    Ok(Survey {
        spectra,
        entries: digest.finish(),
        read_alike_since,
        rules,
        has_public_usis,
        report,
    })
}

/// The deposit with this digest, which the file's entries make. It shows each to `visit`.
pub fn draft(
    library: &Library,
    builder: SegmentBuilder,
    request: &DepositRequest,
    (digest, provenance): (Digest, Provenance),
    (is_new, rules): (bool, Rules),
    mut visit: impl FnMut(&TracedEntry) + Send,
) -> Result<(DepositDraft, ParseReport), DepositError> {
    // Files that were taken once are taken again, so nobody need recall their flags.
    let mut entries = Entries::of(request, request.skip_invalid || !is_new, rules)?;
    if is_new && !request.is_closed && entries.reader.remarks().may_lack_its_log {
        return Err(DepositError::MayBeOpen);
    }
    let mut visited = entries.by_ref().inspect(|it| it.iter().for_each(&mut visit));
    let save = |entries: &mut dyn Iterator<Item = _>| {
        let mut count = 0;
        let all = std::iter::from_fn(|| match entries.next() {
            None if count > 0 => {
                // What follows waits for the disk, and other uploads must not queue behind that.
                if std::mem::take(&mut count) <= FEW_ENTRIES && !request.is_large() {
                    request.parser.lock().take();
                }
                None
            }
            next => next.inspect(|_| count += 1),
        });
        library.draft(builder, request.log_level, provenance, digest, all)
    };
    let drafted = match request.is_large() {
        false => save(&mut visited),
        true => std::thread::scope(|threads| save(&mut read_ahead(threads, &mut visited))),
    };
    let report = entries.report();
    if let Err(library::Error::Empty) = drafted {
        let ParseReport { decoys, skipped, left_out, problems, warnings, .. } = report;
        let first = problems.first().or(warnings.last().filter(|_| left_out > 0));
        let first = first.map(|first| format!(": {first}")).unwrap_or_default();
        return Err(DepositError::Empty { name: request.name.clone(), decoys, skipped, first });
    }
    if let Err(library::Error::Index(index::Error::NoRoom(reason))) = drafted {
        return Err(DepositError::NoRoom(reason));
    }
    Ok((drafted??, report))
}

struct Entries {
    reader: LibraryReader<'static>,
    skip_invalid: bool,
    report: ParseReport,
    /// They come first. If they stop short, the `reader` goes on from the index `given`.
    pieces: Option<Pieces>,
    given: u32,
    drops_usis: bool,
    public_usis: u64,
}

impl Entries {
    fn of(
        request: &DepositRequest,
        skip_invalid: bool,
        Rules { readers, drops_usis }: Rules,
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
        // Only all of a run's spectra tell whether it is DIA.
        let has_pieces = request.is_large()
            && (reader.format(), readers, keeps_unidentified)
                == (Format::Mgf, Readers::Current, false);
        let source = has_pieces.then(|| file.read().ok()).flatten();
        let pieces = source.and_then(|it| Pieces::of(it, file.written(), Entries::of_piece));
        Ok(Entries { pieces, drops_usis, ..Entries::read_by(reader, skip_invalid) })
    }

    fn read_by(reader: LibraryReader<'static>, skip_invalid: bool) -> Entries {
        Entries {
            reader,
            skip_invalid,
            report: ParseReport::default(),
            pieces: None,
            given: 0,
            drops_usis: false,
            public_usis: 0,
        }
    }

    fn of_piece(bytes: Vec<u8>) -> Option<Piece> {
        let reader = formats::read_library(std::io::Cursor::new(bytes), "").ok();
        let mut all = Entries::read_by(reader.filter(|it| it.format() == Format::Mgf)?, false);
        let entries = all.by_ref().collect::<Result<_, _>>().ok()?;
        let ParseReport { decoys, corrected_precursors, warnings, .. } = all.report();
        warnings.is_empty().then_some(Piece { entries, decoys, corrected_precursors })
    }

    fn report(self) -> ParseReport {
        let dropped = (self.drops_usis && self.public_usis > 0).then_some(self.public_usis);
        let mut report = self.report_of_reading();
        report.warnings.extend(dropped.map(usis::warning));
        report
    }

    fn report_of_reading(self) -> ParseReport {
        if let Some(Pieces { decoys, corrected_precursors, .. }) = self.pieces {
            return ParseReport { decoys, corrected_precursors, ..self.report };
        }
        let warnings = self.reader.warnings().iter().map(ToString::to_string).collect();
        let remarks = self.reader.remarks();
        let (left_out, corrected_precursors) = (remarks.left_out(), remarks.corrected_precursors);
        ParseReport { warnings, left_out, corrected_precursors, ..self.report }
    }
}

impl Iterator for Entries {
    type Item = Result<TracedEntry, DepositError>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut next = self.next_as_read()?;
        if let Ok(traced) = &mut next {
            self.public_usis += u64::from(usis::screen(&mut traced.entry, self.drops_usis));
        }
        Some(next)
    }
}

impl Entries {
    fn next_as_read(&mut self) -> Option<Result<TracedEntry, DepositError>> {
        if let Some(pieces) = &mut self.pieces {
            let next = pieces.next();
            if next.is_some() || pieces.is_whole() {
                return next.map(Ok);
            }
            (self.given, self.pieces) = (pieces.read, None);
        }
        loop {
            match self.read_next()? {
                Ok(traced) if traced.entry.index() < self.given => {}
                next => return Some(next),
            }
        }
    }

    fn read_next(&mut self) -> Option<Result<TracedEntry, DepositError>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Over three pieces, with `odd` before the entry at `place`.
    fn library(place: usize, odd: &str, line_end: &str) -> Vec<u8> {
        let entry = |nth: usize| {
            let peaks = String::from_iter(
                (0..40 + nth % 9).map(|it| format!("{}.5 {}\n", 200 + it, nth + 1)),
            );
            let (decoy, before) = (
                ["", "DECOY=true\n"][usize::from(nth % 50 == 7)],
                if nth == place { odd } else { "" },
            );
            format!(
                "{before}BEGIN IONS\nPEPMASS=582.319\nCHARGE=2+\nSEQ=LVNELTEFAK\n{decoy}{peaks}END IONS\n"
            )
        };
        String::from_iter((0..6000).map(entry)).replace('\n', line_end).into_bytes()
    }

    /// The entries, the report, and whether the pieces gave all of that.
    fn read(bytes: &[u8], in_pieces: bool) -> (Vec<Option<TracedEntry>>, String, bool) {
        let mut file = tempfile::tempfile().unwrap();
        std::io::Write::write_all(&mut file, bytes).unwrap();
        let reader = formats::read_library(std::io::Cursor::new(bytes.to_vec()), "a").unwrap();
        let pieces =
            in_pieces.then(|| Pieces::on_threads(3, file, bytes.len() as u64, Entries::of_piece));
        let mut all = Entries { pieces: pieces.flatten(), ..Entries::read_by(reader, true) };
        let (entries, is_whole) = (all.by_ref().map(Result::ok).collect(), all.pieces.is_some());
        let ParseReport {
            decoys, skipped, left_out, corrected_precursors, problems, warnings, ..
        } = all.report();
        (
            entries,
            format!("{:?}", (decoys, skipped, left_out, corrected_precursors, problems, warnings)),
            is_whole,
        )
    }

    #[test]
    fn pieces_give_what_one_reader_gives() {
        let without_charge = "BEGIN IONS\nPEPMASS=582.319\nSEQ=LVNELTEFAK\n200 1\nEND IONS\n";
        let long = format!(
            "BEGIN IONS\nPEPMASS=582.319\nCHARGE=2+\nSEQ=LVNELTEFAK\n{}200 1\nEND IONS\n",
            "# long\n".repeat(200_000)
        );
        let odd = [
            "",
            "BEGIN IONS\nPEPMASS=582.9\nCHARGE=2+\nSEQ=LVNELTEFAK\n200 1\nEND IONS\n",
            "BEGIN IONS\nPEPMASS=582.319\n",
            "300 4\n",
            "\0",
            without_charge,
            &long,
        ];
        for (nth, odd) in odd.into_iter().enumerate() {
            for (place, line_end) in [(1, "\n"), (2500, "\r\n"), (5999, "\n")] {
                let plain = library(place, odd, line_end);
                let cut = &plain[..plain.len() - 12];
                for (kind, bytes) in [&plain[..], &[b"CHARGE=2+\n", &plain[..]].concat(), cut]
                    .into_iter()
                    .enumerate()
                {
                    let (one, several) = (read(bytes, false), read(bytes, true));
                    assert!((&one.0, &one.1) == (&several.0, &several.1), "{nth}, {place}, {kind}");
                    assert!(nth > 0 || several.2 == (kind < 2), "the pieces are not used");
                }
            }
        }
    }
}
