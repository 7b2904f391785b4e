//! A run as it leaves a search engine: spectra in one file, and their peptides in a table.

mod columns;
mod confidence;
mod mzidentml;
mod pepxml;
mod reference;
mod table;
mod tsv;

use std::collections::HashMap;
use std::io::Read;

pub use self::confidence::Confidence;
use self::reference::{Reference, scan_in};
use self::table::{Match, Table};
pub use self::table::{Summary, run_stem};
use crate::advice;
use crate::fields::Charge;
use crate::format::{contains, first_text, recognise};
use crate::lines::Lines;
use crate::problem::{Fault, FileError, Finding, Problem};
use crate::reader::Records;
use crate::record::{LibraryItem, PeptideRules, Record};
use crate::text::excerpt;
use crate::xml::Elements;

/// Leaves room for an engine's correction by three isotopes.
const MAX_PRECURSOR_DISAGREEMENT: f64 = 3.1;
/// A place in the file says little, so the precursors must then be the same but for isotopes.
const SAME_PRECURSOR_MZ: f64 = 0.03;
const ISOTOPE_STEP: f64 = 1.003_35;

/// Why a file of identifications is refused. None is used in part, since q-values may depend on all of it.
struct Stop(String);

impl From<String> for Stop {
    fn from(reason: String) -> Self {
        Self(reason)
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        Self(fault.to_string())
    }
}

/// The matches of a pepXML, mzIdentML, mzTab, TSV or PIN file that pass the q-value cut.
///
/// ```
/// let table = "scan\tpeptide\tcharge\tq-value\n7\tPEPK\t2\t0.001\n8\tPEPR\t2\t0.2\n";
/// let run = "BEGIN IONS\nSCANS=7\nPEPMASS=235.6\n244.17 80\nEND IONS\n";
/// let passing = spectramesh_formats::Identifications::read(table.as_bytes(), "psms.tsv", Some(0.01))?;
/// assert_eq!(passing.annotate(run.as_bytes(), "run.mgf")?.flatten().count(), 1);
/// # Ok::<(), spectramesh_formats::FileError>(())
/// ```
#[derive(Clone)]
pub struct Identifications {
    file: String,
    table: Table,
}

impl Identifications {
    /// Keeps first-ranked rows with a q-value of at most `max_q`. `None` is for a table that was filtered already.
    pub fn read(
        source: impl Read + Send,
        file_name: &str,
        max_q: Option<f64>,
    ) -> Result<Self, FileError> {
        let file = file_name.to_owned();
        match read_table(Lines::open(source, file_name)?, file_name, max_q) {
            Ok(table) => Ok(Self { file, table }),
            Err(Stop(reason)) => Err(FileError::Identifications { file, reason }),
        }
    }

    pub fn summary(&self) -> &Summary {
        &self.table.summary
    }

    /// Streams the run's identified spectra. Where the table covers several runs, `run_name` picks one.
    pub fn annotate<'a>(
        self,
        run: impl Read + Send + 'a,
        run_name: &str,
    ) -> Result<AnnotatedRun<'a>, FileError> {
        let matches = self.table.into_run(run_name);
        let matches = matches
            .map_err(|reason| FileError::Identifications { file: self.file.clone(), reason })?;
        let mut places: HashMap<Reference, Vec<usize>> = HashMap::new();
        for (place, row) in matches.iter().enumerate() {
            for reference in &row.references {
                places.entry(reference.clone()).or_default().push(place);
            }
        }
        Ok(AnnotatedRun {
            records: Records::open(run, run_name)?,
            table_file: self.file,
            unclaimed: matches.into_iter().map(Some).collect(),
            places,
            unidentified: 0,
        })
    }
}

fn read_table(mut lines: Lines<'_>, name: &str, max_q: Option<f64>) -> Result<Table, Stop> {
    let head = first_text(lines.peek());
    let has_root = |root| head.starts_with(b"<") && contains(head, root);
    let mut table = Table::new("tsv", max_q);
    if has_root("msms_pipeline_analysis") {
        table.summary.format = "pepxml";
        pepxml::read(Elements::new(lines.into_input()), &mut table)?;
    } else if has_root("<MzIdentML") || has_root("<mzIdentML") || has_root(":MzIdentML ") {
        table.summary.format = "mzidentml";
        mzidentml::read(Elements::new(lines.into_input()), &mut table)?;
    } else {
        let other = advice::known(head, name).or(recognise(head).map(|_| "it holds spectra"));
        tsv::read(lines, &mut table).map_err(|stop| match other {
            Some(advice) => format!("this is not pepXML, mzIdentML, mzTab or TSV; {advice}").into(),
            None => stop,
        })?;
    }
    Ok(table.finish()?)
}

/// The identified spectra in the run's order, and then a problem for each row that found no spectrum.
pub struct AnnotatedRun<'a> {
    records: Records<'a>,
    table_file: String,
    unclaimed: Vec<Option<Match>>,
    /// Places in `unclaimed`.
    places: HashMap<Reference, Vec<usize>>,
    unidentified: u64,
}

impl AnnotatedRun<'_> {
    pub fn with_rules(mut self, rules: PeptideRules) -> Self {
        self.records.rules = rules;
        self
    }

    /// How many spectra so far had no passing row, and were left out.
    pub fn unidentified(&self) -> u64 {
        self.unidentified
    }

    /// Takes the rows that speak of this spectrum, by the surest reference that any of them has.
    fn claim(&mut self, record: &Record) -> Vec<Match> {
        let title = record.title.as_deref();
        let scan = record.scan.or(title.and_then(scan_in));
        let position = record.position.unwrap_or(record.index.into());
        let references = [
            title.map(|title| Reference::Title(title.to_owned())),
            Some(scan.map_or(Reference::Ordinal(position + 1), Reference::Scan)),
            Some(Reference::Position(position)),
        ];
        for reference in references.into_iter().flatten() {
            let places = self.places.get(&reference).into_iter().flatten();
            let fits = |row: &mut Match| agrees(row, record, &reference);
            let rows: Vec<Match> =
                places.filter_map(|&place| self.unclaimed[place].take_if(fits)).collect();
            if !rows.is_empty() {
                return rows;
            }
        }
        Vec::new()
    }

    fn next_orphan(&mut self) -> Option<Problem> {
        let row = std::iter::from_fn(|| self.unclaimed.pop()).flatten().next()?;
        let fault =
            Fault::Orphan { spectrum: excerpt(&row.spectrum), run: self.records.file.clone() };
        Some(Finding::between_entries(fault, row.line).in_file(&self.table_file))
    }
}

impl Iterator for AnnotatedRun<'_> {
    type Item = Result<LibraryItem, Problem>;

    fn next(&mut self) -> Option<Self::Item> {
        let item = loop {
            match self.records.next() {
                None => return self.next_orphan().map(Err),
                Some(Ok(mut record)) => {
                    let rows = self.claim(&record);
                    if !rows.is_empty() {
                        identify(&mut record, rows);
                        break self.records.library_item(record);
                    }
                    self.unidentified += 1;
                }
                Some(Err(finding)) => {
                    // The spectra that were not reached explain the rows that are left.
                    if finding.fault.ends_reading() {
                        self.unclaimed.clear();
                    }
                    break Err(finding);
                }
            }
        };
        Some(item.map_err(|finding| finding.in_file(&self.records.file)))
    }
}

/// Every run has a scan 17. A table from another run must not put its peptides on this one's spectra.
fn agrees(row: &Match, record: &Record, reference: &Reference) -> bool {
    let precursors = row.precursor_mz.zip(record.precursor_mz);
    let charges_differ = row.charge.known().is_some()
        && record.charge.known().is_some()
        && row.charge.and(record.charge) == Charge::Several;
    let differs_by = |limit: &dyn Fn(f64) -> bool| precursors.map(|(a, b)| limit((a - b).abs()));
    let is_near = differs_by(&|difference| difference <= MAX_PRECURSOR_DISAGREEMENT);
    let step = ISOTOPE_STEP / f64::from(row.charge.or(record.charge).known().unwrap_or(1));
    let is_same = differs_by(&|difference| {
        (0..=3).any(|steps| (difference - f64::from(steps) * step).abs() <= SAME_PRECURSOR_MZ)
    });
    match reference {
        Reference::Title(_) => is_near != Some(false),
        Reference::Scan(_) => is_near != Some(false) && !charges_differ,
        Reference::Position(_) => is_same != Some(false) && !charges_differ,
        Reference::Ordinal(_) => is_same == Some(true) && !charges_differ,
    }
}

/// The lowest q-value decides, and then the score. mzTab repeats a match for each of its proteins.
fn identify(record: &mut Record, rows: Vec<Match>) {
    let merit =
        |row: &Match| (row.q_value.unwrap_or(f64::INFINITY), row.score.is_none(), row.score);
    let best = rows.iter().map(merit).reduce(|best, other| if other < best { other } else { best });
    let mut charge = Charge::Unstated;
    record.peptide = None;
    record.decoy = true;
    for row in rows.into_iter().filter(|row| Some(merit(row)) == best) {
        record.add_peptide(&row.notation, row.peptide);
        record.decoy &= row.decoy;
        charge = charge.and(row.charge);
    }
    record.charge = charge.or(record.charge);
}
