//! A run as it leaves a search engine: spectra in one file, and their peptides in a table.

mod columns;
mod confidence;
mod foreign;
mod locate;
mod merged_scans;
mod mzidentml;
mod numbered_names;
mod pepxml;
mod pin_id;
mod reference;
mod runs;
mod table;
mod titled_runs;
mod tsv;

use std::collections::HashMap;
use std::io::{Read, Seek};
use std::path::Path;

pub use self::confidence::{
    CONFIDENT_MARGIN, Confidence, DECOY_MARGIN_FACTOR, WRONG_TARGETS_PER_DECOY,
};
use self::foreign::{Testimony, unchecked_mass};
use self::locate::{Location, locate};
use self::numbered_names::NameSurvey;
pub(crate) use self::numbered_names::NumberedName;
pub use self::pin_id::PinId;
pub(crate) use self::reference::labelled_scan;
pub use self::runs::{path_as_text, run_stem};
pub use self::table::Summary;
use self::table::{Match, RunRows, Table};
use crate::advice;
use crate::fields::Charge;
use crate::format::{Format, contains, first_text, recognise};
use crate::lines::Lines;
use crate::problem::{Fault, FileError, Finding, Problem};
use crate::reader::Records;
use crate::record::{LibraryItem, PeptideRules, Record};
use crate::text::excerpt;
use crate::xml::Elements;

/// Why a file of identifications is refused. None is used in part, since q-values may depend on all of it.
enum Stop {
    Faulty(String),
    Disk(String),
}

impl From<String> for Stop {
    fn from(reason: String) -> Self {
        Self::Faulty(reason)
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        if fault.is_of_disk() {
            Self::Disk(fault.to_string())
        } else {
            Self::Faulty(fault.to_string())
        }
    }
}

/// The matches of a pepXML, mzIdentML, mzTab, TSV or PIN file that pass the q-value cut.
///
/// ```
/// let table = "scan\tpeptide\tcharge\tq-value\n7\tPEPK\t2\t0.001\n8\tPEPR\t2\t0.2\n";
/// let run = "BEGIN IONS\nSCANS=7\nPEPMASS=235.6\n244.17 80\nEND IONS\n";
/// let passing = spectramesh_formats::Identifications::read(table.as_bytes(), "psms.tsv", Some(0.01))?;
/// assert_eq!(passing.annotate(std::io::Cursor::new(run), "run.mgf")?.flatten().count(), 1);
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
        let (file, lines) = (file_name.to_owned(), Lines::open(source, file_name)?);
        match read_table(lines, file_name, max_q) {
            Ok(table) => Ok(Self { file, table }),
            Err(Stop::Faulty(reason)) => Err(FileError::Identifications { file, reason }),
            Err(Stop::Disk(reason)) => Err(FileError::Disk { file, reason }),
        }
    }

    pub fn summary(&self) -> &Summary {
        &self.table.summary
    }

    /// Streams the run's identified spectra, after passes that find them. Where the table
    /// covers several runs, `run_path` picks one: by its name, and then by its folders.
    pub fn annotate<'a>(
        self,
        mut run: impl Read + Seek + Send + 'a,
        run_path: impl AsRef<Path>,
    ) -> Result<AnnotatedRun<'a>, FileError> {
        let run_path = run_path.as_ref();
        let refuse = |reason| FileError::Identifications { file: self.file.clone(), reason };
        let RunRows { matches, is_declared_twice } =
            self.table.into_run(run_path).map_err(refuse)?;
        let run_name = run_path.to_string_lossy();
        let run_name = run_name.rsplit('/').next().unwrap_or(&run_name);
        let survey = pass_over(&mut run, run_name, |format, records| {
            let mut survey = NameSurvey::default();
            // These have native ids, so a pass over gigabytes is spared.
            if !matches!(format, Format::MzMl | Format::MzXml) {
                for record in records {
                    record.title.iter().for_each(|title| survey.add_title(title));
                    if let Some(name) = record.numbered_name() {
                        survey.add(name, record.charge);
                    }
                }
            }
            survey
        })?;
        let locations = pass_over(&mut run, run_name, |_, records| {
            locate(&matches, records, run_path, &survey, is_declared_twice)
        })?
        .map_err(refuse)?;

        let (mut located, mut unlocated) = (HashMap::<u32, Vec<Match>>::new(), Vec::new());
        for (row, location) in matches.into_iter().zip(locations) {
            match location {
                Location::Entry(index) => located.entry(index).or_default().push(row),
                _ => unlocated.push((row, location)),
            }
        }
        unlocated.reverse();
        let testimony = Testimony::of(&unlocated, &located);
        let records = Records::open(run, run_name)?;
        Ok(AnnotatedRun {
            records,
            table_file: self.file,
            located,
            unlocated,
            unidentified: 0,
            testimony,
        })
    }
}

/// Gives `read` the run's whole entries, and rewinds it.
fn pass_over<T>(
    mut run: impl Read + Seek + Send,
    name: &str,
    read: impl FnOnce(Format, &mut dyn Iterator<Item = Record>) -> T,
) -> Result<T, FileError> {
    // The last pass meets every fault of the file again, but not one of the disk.
    let mut of_disk = None;
    let records = Records::open(&mut run, name)?;
    let format = records.format;
    let mut whole = records.filter_map(|record| {
        record.map_err(|finding| of_disk = Some(finding.fault).filter(Fault::is_of_disk)).ok()
    });
    let outcome = read(format, &mut whole);
    drop(whole);
    if let Some(fault) = of_disk {
        return Err(FileError::unreadable(name, fault));
    }
    run.rewind().map_err(|error| FileError::unreadable(name, Fault::from_io(&error)))?;
    Ok(outcome)
}

fn read_table(mut lines: Lines<'_>, name: &str, max_q: Option<f64>) -> Result<Table, Stop> {
    lines.peek();
    if let Some(fault) = lines.failure().filter(|fault| fault.is_of_disk()) {
        return Err(fault.clone().into());
    }
    let mut table = Table::new("tsv", max_q);
    let head = first_text(lines.peek());
    let has_root = |root| head.starts_with(b"<") && contains(head, root);
    if has_root("msms_pipeline_analysis") {
        table.summary.format = "pepxml";
        pepxml::read(Elements::new(lines), &mut table)?;
    } else if has_root("<MzIdentML") || has_root("<mzIdentML") || has_root(":MzIdentML ") {
        table.summary.format = "mzidentml";
        mzidentml::read(Elements::new(lines), &mut table)?;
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
    /// By the index of their spectrum.
    located: HashMap<u32, Vec<Match>>,
    /// The last comes first.
    unlocated: Vec<(Match, Location)>,
    unidentified: u64,
    testimony: Testimony,
}

impl AnnotatedRun<'_> {
    pub fn with_rules(mut self, rules: PeptideRules) -> Self {
        self.records.set_rules(rules);
        self
    }

    /// How many spectra so far had no passing row, and were left out.
    pub fn unidentified(&self) -> u64 {
        self.unidentified
    }

    /// The first hundred oddities in entries that were read all the same.
    pub fn warnings(&self) -> &[Problem] {
        &self.records.warnings
    }

    /// For after the last item. A few matches of any other run fit by chance, and look sound.
    pub fn check_table_is_of_run(&self) -> Result<(), FileError> {
        match self.testimony.objection(&self.records.file) {
            Some(reason) => {
                Err(FileError::Identifications { file: self.table_file.clone(), reason })
            }
            None => Ok(()),
        }
    }

    fn next_orphan(&mut self) -> Option<Problem> {
        let (row, location) = self.unlocated.pop()?;
        let (spectrum, run) = (excerpt(&row.spectrum), self.records.file.clone());
        let fault = match location {
            Location::Ambiguous => Fault::SeveralSpectra { spectrum, run },
            Location::InDoubt => Fault::DoubtfulScan { spectrum, run },
            _ => Fault::Orphan { spectrum, run },
        };
        Some(Finding::between_entries(fault, row.line).in_file(&self.table_file))
    }
}

impl Iterator for AnnotatedRun<'_> {
    type Item = Result<LibraryItem, Problem>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut unchecked = None;
        let item = loop {
            match self.records.next() {
                None => return self.next_orphan().map(Err),
                Some(Ok(mut record)) => {
                    if let Some(rows) = self.located.remove(&record.index) {
                        self.testimony.add_rivals(&record, &rows, &self.records.rules.fixed);
                        let lacks_precursor = rows.iter().any(|row| row.precursor_mz.is_none());
                        identify(&mut record, rows);
                        unchecked = unchecked_mass(&record).filter(|_| lacks_precursor);
                        break self.records.library_item(record);
                    }
                    self.unidentified += 1;
                }
                Some(Err(finding)) => {
                    // The spectra that were not reached explain the rows that are left.
                    if finding.fault.ends_reading() {
                        self.unlocated.clear();
                    }
                    break Err(finding);
                }
            }
        };
        match &item {
            Ok(LibraryItem::Entry(_)) => self.testimony.add_entry(unchecked),
            Err(Finding { fault: Fault::Mass { .. }, .. }) => self.testimony.contradicted += 1,
            _ => {}
        }
        Some(item.map_err(|finding| finding.in_file(&self.records.file)))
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
