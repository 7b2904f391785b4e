//! What can be wrong with a file, in words that say what to do about it.

use std::{fmt, io};

use crate::advice;
use crate::peptide::{Mismatch, PeptideError, Rival};

/// Room for a profile spectrum, in 16 MB.
pub(crate) const MAX_PEAKS: usize = 1_000_000;

/// Why a file cannot be read at all.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("{file}: {reason}")]
    Unreadable { file: String, reason: String },
    /// A disk or a share has failed, so the file itself may be sound.
    #[error("{file}: {reason}")]
    Disk { file: String, reason: String },
    #[error("{file}: the file is empty")]
    Empty { file: String },
    #[error(
        "{file}: this is not MGF, mzML, mzXML, MSP, sptxt, mzSpecLib text, blib or dlib; {advice}"
    )]
    UnknownFormat {
        file: String,
        advice: &'static str,
        /// It looks like a search engine's output.
        identifications: bool,
    },
    #[error("{file}: this is a folder; {advice}")]
    Folder { file: String, advice: &'static str },
    #[error("{file}: {reason}")]
    Identifications { file: String, reason: String },
}

impl FileError {
    pub(crate) fn unknown_format(file: &str, head: &[u8]) -> Self {
        let advice = advice::for_file(head, file);
        let identifications = [advice::IDENTIFICATIONS, advice::TABLE].contains(&advice);
        Self::UnknownFormat { file: file.to_owned(), advice, identifications }
    }

    pub(crate) fn unreadable(file: &str, fault: Fault) -> Self {
        let (file, reason) = (file.to_owned(), fault.to_string());
        if fault.is_of_disk() {
            Self::Disk { file, reason }
        } else {
            Self::Unreadable { file, reason }
        }
    }
}

/// An entry that was left out, or the reason why reading stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    pub file: String,
    /// The entry's index, from 0. `None` when the fault lies between entries.
    pub entry: Option<u32>,
    /// The entry's title, name or id.
    pub title: Option<String>,
    /// Where in the uncompressed text, from 1.
    pub line: Option<u64>,
    pub message: String,
    /// The rest of the file is out of reach, so this must not be skipped.
    pub fatal: bool,
    /// The file ends early. Every entry before this point was whole, and none follows.
    pub cut_off: bool,
    /// It is `fatal` because a disk or a share has failed, so the file itself may be sound.
    pub of_disk: bool,
}

impl fmt::Display for Problem {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}", self.file)?;
        if let Some(line) = self.line {
            write!(out, ", line {line}")?;
        }
        if let Some(entry) = self.entry {
            write!(out, ", entry {entry}")?;
        }
        if let Some(title) = &self.title {
            write!(out, " ({title})")?;
        }
        write!(out, ": {}", self.message)
    }
}

impl std::error::Error for Problem {}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Fault {
    #[error("the precursor m/z is missing; give {0}")]
    NoPrecursor(&'static str),
    #[error("{field} must be a finite number, not \"{text}\"")]
    NotANumber { field: &'static str, text: String },
    #[error("\"{0}\" is not a charge; write it like 2+")]
    NotACharge(String),
    #[error("the charge \"{0}\" is negative; only positive ions can be searched")]
    NegativeCharge(String),
    #[error("the charge is missing or ambiguous; a library entry needs exactly one charge")]
    NoSingleCharge,
    #[error("the peptide is missing; give {0}")]
    NoPeptide(&'static str),
    #[error("there are several peptides; a library entry needs exactly one peptide")]
    SeveralPeptides,
    #[error("the peptide \"{text}\" cannot be read: {error}")]
    Peptide { text: String, error: PeptideError },
    #[error("the peptide cannot take its fixed modifications: {0}")]
    WithFixed(PeptideError),
    #[error("\"{peptide}\" does not fit its precursor: {mismatch}")]
    Mass { peptide: String, mismatch: Mismatch },
    #[error(
        "the mass of \"{0}\" is unknown, so it cannot be checked against the precursor; write \
         each modification as a Unimod name or a mass"
    )]
    HiddenMass(String),
    #[error("\"{0}\" has no known residue, so it names no peptide; give its sequence")]
    NoKnownResidue(String),
    #[error(
        "\"{peptide}\" is left out: its precursor and its ions show {rival}. Write that into the peptide"
    )]
    OtherForm { peptide: String, rival: Rival },
    #[error(
        "\"{peptide}\" weighs {own:.3} Da, but {calculated:.3} Da to the search engine, so the table \
         leaves out a modification or names it wrongly. Write it into the peptide, or into FragPipe's \
         Assigned Modifications, by its name or its exact mass. If the engine's masses are of another \
         kind, such as average or rounded ones, pass --column calculated_mass=none"
    )]
    CalculatedMass { peptide: String, own: f64, calculated: f64 },
    #[error(
        "its first protein is a decoy, and what follows may be a description or a target; list only \
         the accessions"
    )]
    MayBeDecoy,
    #[error("the USI is over {} bytes long", spectra::Entry::MAX_USI_BYTES)]
    LongUsi,
    #[error("the peak \"{0}\" is malformed; give an m/z and an intensity")]
    MalformedPeak(String),
    #[error("the peak \"{0}\" holds a NaN or an infinity; give finite numbers")]
    PeakNotFinite(String),
    #[error("there are over {MAX_PEAKS} peaks; centroid the spectrum")]
    TooManyPeaks,
    #[error("the entry announces {announced} peaks but has {found}, which are all that is used")]
    PeakCount { announced: usize, found: usize },
    #[error(
        "a residue in the modifications \"{0}\" is not the sequence's, so its position is used"
    )]
    MisspeltResidue(String),
    #[error(
        "the modifications \"{0}\" fit whether positions count from 0 or from 1, and no entry near \
         this one shows which is meant; write them into the name, like PEM[Oxidation]K/2"
    )]
    UnknownCounting(String),
    #[error(
        "the modifications \"{0}\" fit whether positions count from 0 or from 1, and this file does \
         both; deposit the libraries that were joined one by one"
    )]
    MixedCounting(String),
    #[error(
        "the file ends before this entry has all the peaks that it announces, so it seems to be \
         cut off; copy it again"
    )]
    MayBeCut,
    #[error(
        "the file ends here without a line break, so its last value may be cut off; copy it again, \
         or add the line break if it is whole"
    )]
    EndMayBeCut,
    #[error("{0}")]
    Cell(String),
    #[error(
        "\"{0}\" has rows farther up too; sort the table by PrecursorMz, or deposit the libraries \
         that were joined one by one"
    )]
    RowsApart(String),
    #[error(
        "from here on the table has other columns than its header; if several files were joined, \
         give them one by one"
    )]
    OtherColumns,
    #[error("the entry has fields before its Name; put Name first in every entry")]
    FieldsBeforeName,
    #[error("END IONS is missing before the next BEGIN IONS")]
    Unclosed,
    #[error("\"{0}\" belongs to no entry; the line that starts its entry is missing or damaged")]
    Stray(String),
    #[error("a peak array cannot be decoded: {0}")]
    Array(String),
    #[error(
        "{run} has no spectrum \"{spectrum}\" of this charge and m/z; is the table from another run?"
    )]
    Orphan { spectrum: String, run: String },
    #[error(
        "{run} has several spectra that could be \"{spectrum}\"; deposit the runs that were merged \
         one by one, or name the spectra by their titles"
    )]
    SeveralSpectra { spectrum: String, run: String },
    #[error(
        "{run} has no spectrum that is surely \"{spectrum}\", since a number in a title may be a \
         date as well as a scan; name the spectra by their exact titles, or give the scans in a \
         column of the table and as SCANS= in the run"
    )]
    DoubtfulScan { spectrum: String, run: String },
    #[error(transparent)]
    Spectrum(#[from] spectra::InvalidSpectrum),

    #[error("the file is truncated: it is cut off here, before its proper end; copy it again")]
    CutOff,
    #[error(
        "the file is damaged: it has zero bytes in its text, as a crash or an unfinished download \
         leaves them; copy it again"
    )]
    ZeroBytes,
    #[error("the XML is malformed, so the rest cannot be read: {0}")]
    Xml(String),
    #[error("{0}, which is over the limit, so the rest is not read")]
    Excess(String),
    #[error(
        "this is a DIA run: its spectra have wide or fixed isolation windows, so their precursors \
         are not peptides', and no query would find them. Deconvolute it first, for example with \
         DIA-Umpire, and deposit the result"
    )]
    DiaRun,
    #[error("reading failed: {0}")]
    Io(String),
    #[error("{0}")]
    Disk(String),
}

impl Fault {
    fn is_fatal(&self) -> bool {
        matches!(
            self,
            Self::ZeroBytes
                | Self::RowsApart(_)
                | Self::OtherColumns
                | Self::Xml(_)
                | Self::Excess(_)
                | Self::DiaRun
                | Self::Io(_)
                | Self::Disk(_)
        )
    }

    pub fn is_of_disk(&self) -> bool {
        matches!(self, Self::Disk(_))
    }

    pub fn ends_reading(&self) -> bool {
        self.is_fatal() || *self == Self::CutOff
    }

    /// Recovers a fault that had to travel through `Read` as an I/O error.
    pub fn from_io(error: &io::Error) -> Self {
        let carried = error.get_ref().and_then(|inner| inner.downcast_ref::<Self>());
        carried.cloned().unwrap_or_else(|| match error.raw_os_error() {
            Some(_) => Self::Disk(format!("reading failed: {error}")),
            None => Self::Io(error.to_string()),
        })
    }
}

/// A fault, and where it is.
#[derive(Clone, Debug)]
pub(crate) struct Finding {
    pub fault: Fault,
    pub entry: Option<u32>,
    pub title: Option<String>,
    pub line: Option<u64>,
}

impl Finding {
    pub fn between_entries(fault: Fault, line: Option<u64>) -> Self {
        Self { fault, entry: None, title: None, line }
    }

    pub fn in_file(self, file: &str) -> Problem {
        Problem {
            file: file.to_owned(),
            entry: self.entry,
            title: self.title,
            line: self.line,
            message: self.fault.to_string(),
            fatal: self.fault.is_fatal(),
            of_disk: self.fault.is_of_disk(),
            cut_off: self.fault == Fault::CutOff,
        }
    }
}
