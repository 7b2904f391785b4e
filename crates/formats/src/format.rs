//! Telling the formats apart by content, since an upload's name proves nothing.

use std::fmt;
use std::io::Read;

use crate::advice::SQLITE_MAGIC;
use crate::fields::{is_comment, starts_with};
use crate::lines::{BYTE_ORDER_MARK, Lines};
use crate::problem::FileError;
use crate::readers::Readers;
use crate::sheet::Header;

/// The columns by which a library with a row for each fragment is known.
pub(crate) const PRECURSOR: &str = "precursormz";
pub(crate) const FRAGMENT: &str = "productmz fragmentmz";

pub(crate) fn heads_transitions(header: &Header) -> bool {
    header.column(PRECURSOR).is_some() && header.column(FRAGMENT).is_some()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Mgf,
    MzMl,
    MzXml,
    Msp,
    /// SpectraST's dialect of MSP.
    Sptxt,
    MzSpecLib,
    /// BiblioSpec's and Skyline's.
    Blib,
    /// EncyclopeDIA's, `.elib` too.
    Dlib,
    /// The libraries of DIA-NN, Spectronaut and EasyPQP, with a row for each fragment.
    Transitions,
    /// Such a table as DIA-NN 2 writes it.
    Parquet,
}

impl fmt::Display for Format {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Mgf => "mgf",
            Self::MzMl => "mzml",
            Self::MzXml => "mzxml",
            Self::Blib => "blib",
            Self::Dlib => "dlib",
            Self::Transitions => "transitions",
            Self::Parquet => "parquet",
            Self::Msp => "msp",
            Self::Sptxt => "sptxt",
            Self::MzSpecLib => "mzspeclib",
        })
    }
}

impl Format {
    /// Reads only the start of the file. Any SQLite database passes for a blib library.
    pub fn of(source: impl Read + Send, file_name: &str) -> Result<Self, FileError> {
        Self::detect(&mut Lines::open(source, file_name)?, file_name)
    }

    pub(crate) fn precursor_field(self) -> &'static str {
        match self {
            Self::Mgf => "PEPMASS",
            Self::MzMl | Self::MzSpecLib => "a selected ion m/z",
            Self::MzXml => "precursorMz",
            Self::Blib => "precursorMZ",
            Self::Dlib => "PrecursorMz",
            Self::Transitions | Self::Parquet => "PrecursorMz",
            Self::Msp | Self::Sptxt => "PrecursorMZ or Parent",
        }
    }

    pub(crate) fn peptide_field(self) -> &'static str {
        match self {
            Self::Mgf => "SEQ, or the run's identifications with --identifications",
            Self::MzMl | Self::MzXml => "the run's identifications with --identifications",
            Self::Blib => "peptideModSeq",
            Self::Dlib => "PeptideModSeq",
            Self::Transitions | Self::Parquet => "ModifiedPeptide",
            Self::Msp | Self::Sptxt => "it in Name",
            Self::MzSpecLib => "an analyte in ProForma",
        }
    }

    /// Uses up only the comments at the top, of which SpectraST writes thousands.
    pub(crate) fn detect(lines: &mut Lines<'_>, file: &str) -> Result<Self, FileError> {
        let file = file.to_owned();
        if lines.peek().is_empty() && lines.failure().is_none() {
            return Err(FileError::Empty { file });
        }
        if is_comment(first_text(lines.peek())) {
            while let Ok(Some(line)) = lines.next() {
                if !is_comment(line.text) {
                    lines.put_back();
                    break;
                }
            }
        }
        if let Some(format) = recognise(lines.peek()) {
            return Ok(format);
        }
        match lines.failure() {
            Some(fault) => Err(FileError::unreadable(&file, fault.clone())),
            None => Err(FileError::unknown_format(&file, first_text(lines.peek()))),
        }
    }
}

pub(crate) fn first_text(head: &[u8]) -> &[u8] {
    head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head).trim_ascii_start()
}

pub(crate) fn contains(head: &[u8], word: &str) -> bool {
    memchr::memmem::find(head, word.as_bytes()).is_some()
}

pub(crate) fn recognise(head: &[u8]) -> Option<Format> {
    if head.starts_with(SQLITE_MAGIC) {
        return Some(Format::Blib);
    }
    // A text may begin with these letters too, but not with the header of a page.
    if head.starts_with(b"PAR1\x15") {
        return Some(Format::Parquet);
    }
    let head = first_text(head);
    if starts_with(head, "<mzSpecLib") || starts_with(head, "<Spectrum=") {
        return Some(Format::MzSpecLib);
    }
    if head.starts_with(b"<") {
        let is_mzml = ["<mzML", "<indexedmzML", ":mzML "].iter().any(|tag| contains(head, tag));
        let is_mzxml = contains(head, "<mzXML") || contains(head, "<msRun");
        return is_mzml.then_some(Format::MzMl).or(is_mzxml.then_some(Format::MzXml));
    }
    // An archive holds these words too, among bytes that no text has.
    let mut text = head.split(|byte| b"\r\n".contains(byte)).take_while(|line| !line.contains(&0));
    text.find_map(|line| match line.trim_ascii() {
        line if starts_with(line, "BEGIN IONS") => Some(Format::Mgf),
        line if starts_with(line, "Name:") && contains(head, "LibID:") => Some(Format::Sptxt),
        line if starts_with(line, "Name:") => Some(Format::Msp),
        line if is_transitions_header(line) => Some(Format::Transitions),
        _ => None,
    })
}

/// Whether a line between two entries, which would pass for prose, shows that a file of another
/// format was joined on. XML may have any number of its tags on one line.
pub(crate) fn is_of_a_joined_file(line: &[u8]) -> bool {
    let ends_a_spectrum = |at: usize| {
        ["</spectrum", ":spectrum", "</scan"].iter().any(|tag| line[..at].ends_with(tag.as_bytes()))
    };
    !is_comment(line)
        && (memchr::memchr_iter(b'>', line).any(ends_a_spectrum)
            || speaks_of_precursors(line) && heads_transitions(&Header::roughly(line)))
}

/// Whether XML goes on in a peak's line, since the file that it was joined to had no last line break.
pub(crate) fn ends_in_xml(line: &[u8], readers: Readers) -> bool {
    line.ends_with(b">") && readers > Readers::Of030 && is_of_a_joined_file(line)
}

/// It spares most lines the parsing.
fn speaks_of_precursors(line: &[u8]) -> bool {
    line.windows(9).any(|word| word[0] | 0x20 == b'p' && word.eq_ignore_ascii_case(b"precursor"))
}

fn is_transitions_header(line: &[u8]) -> bool {
    speaks_of_precursors(line)
        && b"\t,;".iter().any(|&delimiter| heads_transitions(&Header::of(line, delimiter)))
}
