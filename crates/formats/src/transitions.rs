//! The libraries of DIA-NN, Spectronaut and EasyPQP: a table with a row for each fragment.
//!
//! A precursor's rows lie together. Only those of isomers may be mixed, as they are in a table that
//! is sorted by the precursor's m/z and then the fragment's.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::fields::{Charge, Q_VALUE};
use crate::format::{FRAGMENT, PRECURSOR, ends_in_xml, heads_transitions};
use crate::lines::Lines;
use crate::peptide::{Peptide, SiteList};
use crate::problem::{Fault, FileError, Finding, MAX_PEAKS};
use crate::protein_fields::{MAX_PROTEIN_COLUMNS, lists_proteins};
use crate::readers::Readers;
use crate::record::{Parser, Record, peptide_fault};
use crate::sheet::{Opened, Row, Sheet};
use crate::text::excerpt;

const OTHER_MARK: &str =
    "has another decimal mark than its m/z; save the table without separators of thousands";
/// Spectronaut leaves isotope labels out of `ModifiedPeptide`, and Prosit all modifications out of
/// `LabeledPeptide`. So all of these are read.
const PEPTIDE: &str = "labeledpeptide labeledsequence modifiedpeptide modifiedpeptidesequence \
    fullunimodpeptidename modifiedsequence";
const INTENSITY: &str = "libraryintensity relativeintensity relativefragmentintensity";
const CHARGE: &str = "precursorcharge";
const DECOY: &str = "decoy isdecoy";
/// These tell two entries of one precursor apart.
const NAMING: [&str; 3] = [
    "transitiongroupid",
    "filename referencerun",
    "trrecalibrated irt normalizedretentiontime retentiontime",
];
/// Each is remembered in about 16 bytes.
const MAX_PRECURSORS: usize = 14_000_000;
const MAX_ISOMERS: usize = 20_000;

/// By its folded name.
#[cfg(not(target_family = "wasm"))]
pub(crate) fn reads_column(name: &str) -> bool {
    let roles = [PRECURSOR, FRAGMENT, PEPTIDE, INTENSITY, CHARGE, DECOY, Q_VALUE];
    let mut names = roles.iter().chain(&NAMING).flat_map(|names| names.split_whitespace());
    names.any(|it| it == name) || lists_proteins(name.as_bytes())
}

struct Columns {
    readers: Readers,
    precursor: Option<usize>,
    fragment: Option<usize>,
    intensity: Option<usize>,
    peptides: Vec<usize>,
    charge: Option<usize>,
    decoy: Option<usize>,
    q_value: Option<usize>,
    proteins: Vec<usize>,
    naming: [Option<usize>; 3],
    last: usize,
}

/// The entries of one precursor m/z, while their rows are read.
#[derive(Default)]
struct Isomers {
    precursor: Vec<u8>,
    records: Vec<Record>,
    places: HashMap<u64, usize>,
    /// By an entry's place and a fragment's m/z, the place of its peak.
    peaks: HashMap<(usize, u64), usize>,
    rows: usize,
}

pub(crate) struct Transitions<'a> {
    sheet: Box<Sheet<'a>>,
    columns: Columns,
    open: Isomers,
    ready: VecDeque<Record>,
    /// The keys of all entries so far.
    seen: HashSet<u64>,
}

impl<'a> Transitions<'a> {
    pub fn open(lines: Lines<'a>, file: &str, readers: Readers) -> Result<Self, FileError> {
        let is_after_030 = readers > Readers::Of030;
        let opened = Sheet::open(lines, heads_transitions, |line| line.column(PRECURSOR).is_some());
        let lacks = |column: &str| FileError::Unreadable {
            file: file.to_owned(),
            reason: format!("it is a library with a row for each fragment, but has no {column}"),
        };
        let mut sheet = match opened.map_err(|stop| FileError::unreadable(file, stop.fault))? {
            Opened::Sheet(sheet) => sheet,
            Opened::NoHeader(_) => return Err(lacks("header")),
        };
        (sheet.readers, sheet.may_overflow) = (readers, !is_after_030);
        let header = &sheet.header;
        let required = |names, called| header.column(names).map(Some).ok_or_else(|| lacks(called));
        let first_peptide = required(PEPTIDE, "column ModifiedPeptide")?;
        let (peptides, proteins) = if is_after_030 {
            let is_listed = |column: &usize| lists_proteins(header.folded[*column].as_bytes());
            let proteins = (0..header.folded.len()).filter(is_listed).take(MAX_PROTEIN_COLUMNS);
            (
                PEPTIDE.split_whitespace().filter_map(|it| header.column(it)).collect(),
                proteins.collect(),
            )
        } else {
            let proteins = header.column("proteingroup proteingroups proteinid proteinname");
            (Vec::from_iter(first_peptide), Vec::from_iter(proteins))
        };
        let columns = Columns {
            readers,
            precursor: header.column(PRECURSOR),
            fragment: header.column(FRAGMENT),
            intensity: required(INTENSITY, "column LibraryIntensity or RelativeIntensity")?,
            peptides,
            charge: required(CHARGE, "column PrecursorCharge")?,
            decoy: header.column(DECOY),
            q_value: header.column(Q_VALUE).filter(|_| readers > Readers::Of040),
            proteins,
            naming: NAMING.map(|names| header.column(names)),
            last: header.folded.len() - 1,
        };
        let (open, ready, seen) = Default::default();
        Ok(Self { sheet, columns, open, ready, seen })
    }

    /// Adds a row to its entry. `false` at the end of the table.
    fn read_row(&mut self) -> Result<bool, Finding> {
        let row = match self.sheet.next() {
            Ok(Some(row)) => row,
            Ok(None) => return Ok(false),
            // The last row is not used, and may be of any entry that is open.
            Err(stop) if !stop.fault.ends_reading() && !self.open.records.is_empty() => {
                for record in &mut self.open.records {
                    record.may_be_cut = Some(stop.fault.clone());
                    record.warning = Some(stop.fault.clone());
                }
                return Ok(true);
            }
            Err(stop) => return Err(stop),
        };
        let stop = |fault| Finding::between_entries(fault, Some(row.line));
        let (columns, open) = (&self.columns, &mut self.open);
        let precursor = row.bytes(columns.precursor).unwrap_or_default();
        if precursor != open.precursor {
            let next = Isomers { precursor: precursor.to_vec(), ..Isomers::default() };
            self.ready.extend(std::mem::replace(open, next).records);
        }
        let key = columns.key_of(&row);
        let place = *open.places.entry(key).or_insert(open.records.len());
        if place == open.records.len() {
            if !self.seen.insert(key) {
                let peptide =
                    columns.peptides.iter().find_map(|&at| row.bytes(Some(at))).unwrap_or_default();
                return Err(stop(Fault::RowsApart(excerpt(peptide))));
            }
            open.records.push(columns.begin(&row));
        }
        open.rows += 1;
        if self.seen.len() > MAX_PRECURSORS {
            return Err(stop(Fault::Excess(format!("there are over {MAX_PRECURSORS} precursors"))));
        }
        if open.rows > MAX_PEAKS || open.records.len() > MAX_ISOMERS {
            return Err(stop(Fault::Excess("too many rows have one precursor m/z".into())));
        }
        let record = &mut open.records[place];
        let outcome = columns.peak_of(&row).map(|(mz, intensity)| {
            // Joined libraries repeat a fragment, and so do two ions of one mass. A second peak
            // there would lower every score.
            let peaks = &mut record.peaks;
            let at = *open.peaks.entry((place, mz.to_bits())).or_insert(peaks.mz.len());
            if at == peaks.mz.len() {
                peaks.mz.push(mz);
                peaks.intensity.push(intensity);
            }
            peaks.intensity[at] = peaks.intensity[at].max(intensity);
        });
        record.note(outcome, Some(row.line));
        Ok(true)
    }
}

impl Parser for Transitions<'_> {
    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        while self.ready.is_empty() {
            if !self.read_row()? {
                self.ready.extend(std::mem::take(&mut self.open).records);
                break;
            }
        }
        Ok(self.ready.pop_front().map(|record| Record { index, ..record }))
    }
}

impl Columns {
    fn key_of(&self, row: &Row<'_>) -> u64 {
        let mut hasher = DefaultHasher::new();
        let columns = [self.precursor, self.charge, self.decoy];
        columns.iter().chain(&self.naming).for_each(|&at| row.bytes(at).hash(&mut hasher));
        self.peptides.iter().for_each(|&at| row.bytes(Some(at)).hash(&mut hasher));
        hasher.finish()
    }

    /// An entry without peaks, from the first of its rows.
    fn begin(&self, row: &Row<'_>) -> Record {
        let mut record = Record { line: Some(row.line), is_read_anew: true, ..Record::default() };
        if let Some((column, peptide)) = self.peptide_in(row) {
            record.add_reading(peptide);
            let text = row.text(Some(column)).unwrap_or_default();
            let charge = row.text(self.charge).unwrap_or_default();
            let name = text.trim_matches('_');
            let name = &name[..name.floor_char_boundary(spectra::Entry::MAX_PEPTIDE_BYTES)];
            record.title = Some(format!("{name}/{}", excerpt(&*charge)));
        }
        let outcome = self.describe(row, &mut record);
        record.note(outcome, Some(row.line));
        record
    }

    /// The column that tells most of the peptide. The others may only leave modifications out.
    fn peptide_in(&self, row: &Row<'_>) -> Option<(usize, Result<Peptide, Fault>)> {
        let mut cells = self.peptides.iter().filter_map(|&at| Some((at, row.text(Some(at))?)));
        let (mut column, first) = cells.next()?;
        let read = |text: &str| Peptide::read_as(self.readers, text, SiteList::NONE);
        let mut fullest = match read(&first) {
            Ok(peptide) => peptide,
            Err(error) => return Some((column, Err(peptide_fault(&first, error)))),
        };
        for (at, text) in cells.filter(|(_, text)| *text != first) {
            let fault = match read(&text) {
                Ok(other) if fullest.includes(&other) => continue,
                Ok(other) if other.includes(&fullest) => {
                    (column, fullest) = (at, other);
                    continue;
                }
                Ok(_) => {
                    let other =
                        row.complaint(Some(at), "are two peptides; remove the wrong column");
                    Fault::Cell(row.complaint(Some(column), &format!("and {other}")))
                }
                Err(error) => peptide_fault(&text, error),
            };
            return Some((column, Err(fault)));
        }
        Some((column, Ok(fullest)))
    }

    fn describe(&self, row: &Row<'_>, record: &mut Record) -> Result<(), Fault> {
        let mark = row.text(self.decoy).unwrap_or_default().to_ascii_lowercase();
        match &*mark {
            "1" | "1.0" | "true" => record.decoy = true,
            "" | "0" | "0.0" | "false" => {
                for &column in &self.proteins {
                    let list = row.bytes(Some(column)).unwrap_or_default();
                    record.proteins.add(row.title(column).as_bytes(), list, self.readers);
                }
                let is_named_so =
                    row.bytes(self.naming[0]).is_some_and(|it| it.starts_with(b"DECOY_"));
                record.decoy = is_named_so && self.readers > Readers::Of030;
            }
            _ => return Err(Fault::Cell(row.complaint(self.decoy, "is neither 0 nor 1"))),
        }
        record.q_value = row.number(self.q_value).map_err(Fault::Cell)?.map(Ok);
        record.precursor_mz = row.number(self.precursor).map_err(Fault::Cell)?;
        record.charge = Charge::parse(row.bytes(self.charge).unwrap_or_default())?;
        Ok(())
    }

    fn peak_of(&self, row: &Row<'_>) -> Result<(f64, f64), Fault> {
        let last = row.bytes(Some(self.last)).unwrap_or_default();
        if ends_in_xml(last, self.readers) {
            return Err(Fault::Stray(excerpt(last)));
        }
        let number = |column| match row.number(column) {
            Ok(Some(number)) if number.is_finite() => Ok(number),
            _ => Err(Fault::Cell(row.complaint(column, "is not a finite number"))),
        };
        let mark_in = |column| row.bytes(column)?.iter().find(|byte| b".,".contains(byte));
        let of_mz = mark_in(self.fragment).or(mark_in(self.precursor)).unwrap_or(&b'.');
        if mark_in(self.intensity).is_some_and(|mark| mark != of_mz) {
            return Err(Fault::Cell(row.complaint(self.intensity, OTHER_MARK)));
        }
        Ok((number(self.fragment)?, number(self.intensity)?))
    }
}
