//! Telling the formats apart by content, since an upload's name proves nothing.

use std::fmt;

use crate::fields::{is_comment, starts_with};
use crate::lines::{BYTE_ORDER_MARK, Lines};
use crate::problem::FileError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Mgf,
    MzMl,
    Msp,
    /// SpectraST's dialect of MSP.
    Sptxt,
    MzSpecLib,
}

impl fmt::Display for Format {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Mgf => "mgf",
            Self::MzMl => "mzml",
            Self::Msp => "msp",
            Self::Sptxt => "sptxt",
            Self::MzSpecLib => "mzspeclib",
        })
    }
}

impl Format {
    pub(crate) fn precursor_field(self) -> &'static str {
        match self {
            Self::Mgf => "PEPMASS",
            Self::MzMl | Self::MzSpecLib => "a selected ion m/z",
            Self::Msp | Self::Sptxt => "PrecursorMZ or Parent",
        }
    }

    pub(crate) fn peptide_field(self) -> &'static str {
        match self {
            Self::Mgf => "SEQ, or the run's identifications beside it",
            Self::MzMl => "the run's identifications beside it",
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
            Some(fault) => Err(FileError::Unreadable { file, reason: fault.to_string() }),
            None => Err(FileError::UnknownFormat { file, advice: advice(lines.peek()) }),
        }
    }
}

fn first_text(head: &[u8]) -> &[u8] {
    head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head).trim_ascii_start()
}

fn contains(head: &[u8], word: &str) -> bool {
    memchr::memmem::find(head, word.as_bytes()).is_some()
}

fn recognise(head: &[u8]) -> Option<Format> {
    let head = first_text(head);
    if starts_with(head, "<mzSpecLib") || starts_with(head, "<Spectrum=") {
        return Some(Format::MzSpecLib);
    }
    if head.starts_with(b"<") {
        let is_mzml = ["<mzML", "<indexedmzML", ":mzML "].iter().any(|tag| contains(head, tag));
        return is_mzml.then_some(Format::MzMl);
    }
    // An archive holds these words too, among bytes that no text has.
    let mut text = head.split(|byte| b"\r\n".contains(byte)).take_while(|line| !line.contains(&0));
    text.find_map(|line| match line.trim_ascii() {
        line if starts_with(line, "BEGIN IONS") => Some(Format::Mgf),
        line if starts_with(line, "Name:") && contains(head, "LibID:") => Some(Format::Sptxt),
        line if starts_with(line, "Name:") => Some(Format::Msp),
        _ => None,
    })
}

fn advice(head: &[u8]) -> &'static str {
    match first_text(head) {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "it is in UTF-16, so save it as UTF-8",
        [b'P', b'K', 3, 4, ..] | [b'B', b'Z', b'h', ..] | [0xfd, b'7', b'z', ..] => {
            "of compressed files only gzip is read, so unpack it first"
        }
        [0x1f, 0x8b, ..] => "it is gzipped twice, so unpack it once",
        [b'{', ..] => "if it is mzSpecLib JSON, convert it to the text form",
        _ => "convert it first, for example with msconvert",
    }
}
