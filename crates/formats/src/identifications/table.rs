//! Reading the rows of an mzTab or TSV file.

use std::collections::{BTreeSet, HashMap};
use std::io::Read;

use super::columns::{Columns, Sites, fold, is_match_q_value};
use super::reference::{Reference, references};
use crate::fields::{self, Charge};
use crate::lines::{Line, Lines};
use crate::peptide::{Peptide, PeptideError, SiteList};
use crate::problem::{Fault, FileError};
use crate::text::{excerpt, leading_integer};

/// The passing rows stay in memory while the run streams by. This is room for about two million.
const MAX_KEPT_BYTES: usize = 1 << 30;
const MAX_RUNS: usize = 100_000;

/// One row: a spectrum, and the peptide that an engine matched to it.
#[derive(Clone)]
pub(super) struct Match {
    pub line: u64,
    run: String,
    pub spectrum: String,
    pub references: Vec<Reference>,
    pub notation: String,
    pub peptide: Result<Peptide, PeptideError>,
    pub charge: Charge,
    pub precursor_mz: Option<f64>,
    pub q_value: f64,
    pub decoy: bool,
}

#[derive(Clone, Default)]
pub(super) struct Table {
    matches: Vec<Match>,
    /// Of all rows, passing or not.
    runs: BTreeSet<String>,
}

impl Table {
    pub fn read(
        source: impl Read + Send,
        file: &str,
        max_q: Option<f64>,
    ) -> Result<Self, FileError> {
        let refuse = |reason| FileError::Identifications { file: file.to_owned(), reason };
        let mut lines = Lines::open(source, file)?;
        let mut reader = TableReader { max_q, ..TableReader::default() };
        while let Some(line) =
            lines.next().map_err(|stop| FileError::unreadable(file, stop.fault))?
        {
            reader
                .read(&line)
                .map_err(|reason| refuse(format!("line {}: {reason}", line.number)))?;
        }
        match reader.columns {
            Some(_) => Ok(reader.table),
            None => Err(refuse(
                "there is no table of matches; give mzTab with a PSM section, or TSV".into(),
            )),
        }
    }

    /// The passing rows of one run, last first. A table of a single run fits a file of any name.
    pub fn into_run(mut self, run_name: &str) -> Result<Vec<Match>, String> {
        if self.runs.len() > 1 {
            let run = run_stem(run_name);
            if !self.runs.contains(&run) {
                let runs = excerpt(Vec::from_iter(self.runs).join(", "));
                return Err(format!(
                    "none of its runs ({runs}) is \"{run}\"; give the run the name it was searched under"
                ));
            }
            self.matches.retain(|row| row.run == run);
        }
        self.matches.reverse();
        Ok(self.matches)
    }
}

#[derive(Default)]
struct TableReader {
    max_q: Option<f64>,
    table: Table,
    kept_bytes: usize,
    columns: Option<Columns>,
    is_mztab: bool,
    /// mzTab's `ms_run[1]`, and the file that it stands for.
    run_locations: HashMap<String, String>,
    q_value_score: Option<String>,
}

impl TableReader {
    fn read(&mut self, line: &Line<'_>) -> Result<(), String> {
        let text = String::from_utf8_lossy(line.untrimmed);
        let cells: Vec<&str> = text.split('\t').map(|cell| cell.trim().trim_matches('"')).collect();
        match (cells[0].trim_start_matches('\u{feff}'), self.columns.is_some()) {
            ("MTD" | "COM", false) => self.read_metadata(&cells),
            ("PSH", false) => self.read_header(&cells)?,
            ("PSM", true) => self.read_row(&cells, line)?,
            _ if self.is_mztab => {}
            // A remark, or Comet's version, before the header.
            (first, false) if cells.len() == 1 || first.starts_with("CometVersion") => {}
            (_, false) => self.read_header(&cells)?,
            (_, true) => self.read_row(&cells, line)?,
        }
        if self.kept_bytes > MAX_KEPT_BYTES || self.table.runs.len() > MAX_RUNS {
            return Err("the table is too large; split it by run".into());
        }
        Ok(())
    }

    fn read_metadata(&mut self, cells: &[&str]) {
        self.is_mztab = true;
        let ["MTD", key, value, ..] = cells else { return };
        if let Some(run) = key.strip_suffix("-location") {
            self.kept_bytes += size_of::<(String, String)>() + key.len() + value.len();
            self.run_locations.insert(run.to_owned(), run_stem(&value.replace("%20", " ")));
        } else if key.starts_with("psm_search_engine_score") && is_match_q_value(&fold(value)) {
            self.q_value_score.get_or_insert(fold(&key["psm_".len()..]));
        }
    }

    fn read_header(&mut self, cells: &[&str]) -> Result<(), String> {
        let columns = Columns::find(cells, self.q_value_score.as_deref())?;
        if self.max_q.is_some() && columns.q_value.is_none() {
            return Err("no column has q-values; call it q-value, or pass --prefiltered if the table holds only accepted matches".into());
        }
        self.columns = Some(columns);
        Ok(())
    }

    fn read_row(&mut self, cells: &[&str], line: &Line<'_>) -> Result<(), String> {
        let Some(columns) = &self.columns else { return Ok(()) };
        if !line.terminated && cells.len() < columns.count {
            return Err(Fault::CutOff.to_string());
        }
        let row = Row { cells, columns };
        let (run, spectrum) = row.spectrum(&self.run_locations);
        if !self.table.runs.contains(&run) {
            self.kept_bytes += run.len();
            self.table.runs.insert(run.clone());
        }
        let q_value = row.q_value().map_err(|fault| fault.to_string())?;
        let passes = self.max_q.is_none_or(|max_q| q_value <= max_q);
        let rank = row.cell(columns.rank).and_then(leading_integer);
        let Some(notation) = row.cell(Some(columns.peptide)) else { return Ok(()) };
        if !passes || rank.is_some_and(|rank| rank > 1) {
            return Ok(());
        }
        let peptide = row.peptide(notation);
        let charge = Charge::parse(row.cell(columns.charge).unwrap_or_default().as_bytes());
        let in_notation = peptide.as_ref().ok().and_then(Peptide::charge).map(Charge::One);
        self.kept_bytes +=
            2 * size_of::<Match>() + run.len() + 3 * (spectrum.len() + notation.len());
        self.table.matches.push(Match {
            line: line.number,
            run,
            spectrum: spectrum.to_owned(),
            references: references(spectrum, columns.spectrum.1),
            notation: notation.to_owned(),
            peptide,
            charge: charge.map_err(|fault| fault.to_string())?.or(in_notation.unwrap_or_default()),
            precursor_mz: row
                .cell(columns.precursor_mz)
                .and_then(|mz| fields::mass("m/z", mz.as_bytes()).ok()?),
            q_value,
            decoy: row.is_decoy(),
        });
        Ok(())
    }
}

struct Row<'a> {
    cells: &'a [&'a str],
    columns: &'a Columns,
}

impl<'a> Row<'a> {
    fn cell(&self, column: Option<usize>) -> Option<&'a str> {
        self.cells
            .get(column?)
            .copied()
            .filter(|cell| !["", "null", "NA", "nan", "NaN"].contains(cell))
    }

    /// The run's name, and the spectrum's within it.
    fn spectrum(&self, run_locations: &HashMap<String, String>) -> (String, &'a str) {
        let named = self.cell(Some(self.columns.spectrum.0)).filter(|&scan| scan != "-1");
        let named = named.or(self.cell(self.columns.spare_spectrum)).unwrap_or_default();
        match named.split_once(':') {
            Some((run, spectra)) if run.starts_with("ms_run[") => {
                let first = spectra.split("|ms_run[").next().unwrap_or(spectra);
                (run_locations.get(run).map_or(run, String::as_str).to_owned(), first)
            }
            _ => (self.cell(self.columns.run).map(run_stem).unwrap_or_default(), named),
        }
    }

    /// A row without a q-value passes no cut.
    fn q_value(&self) -> Result<f64, Fault> {
        let text = self.cell(self.columns.q_value);
        text.map_or(Ok(f64::INFINITY), |text| fields::number("the q-value", text.as_bytes()))
    }

    fn peptide(&self, notation: &str) -> Result<Peptide, PeptideError> {
        let list = |column| self.cell(Some(column)).unwrap_or_default();
        match self.columns.sites {
            Sites::Comet(column) if SiteList::is_comets(list(column)) => {
                Peptide::with_sites(notation, SiteList::Comet(list(column)))
            }
            Sites::Inline | Sites::Comet(_) => Peptide::parse(notation),
            Sites::MzTab(column) => Peptide::with_sites(notation, SiteList::Pride(list(column))),
            Sites::FragPipe(column) => {
                Peptide::with_sites(notation, SiteList::FragPipe(list(column)))
            }
        }
    }

    fn is_decoy(&self) -> bool {
        let cell = |column| self.cell(column).map(str::as_bytes);
        match (cell(self.columns.decoy), cell(self.columns.label)) {
            (Some(mark), _) => fields::is_yes(mark) || mark == b"D",
            (None, Some(label)) => label == b"-1" || fields::is(label, "false"),
            (None, None) => cell(self.columns.proteins).is_some_and(fields::are_decoy_proteins),
        }
    }
}

/// `C:\data\Run7.mzML.gz` and `Run7.raw` are the run `run7`.
fn run_stem(path: &str) -> String {
    let name = path.rsplit(['/', '\\']).next().unwrap_or(path).to_ascii_lowercase();
    let endings = [".gz", ".mzml", ".mgf", ".raw", ".mzxml", ".d", ".wiff", ".pep.xml", ".pin"];
    let stem = endings
        .iter()
        .fold(name.as_str(), |name, ending| name.strip_suffix(ending).unwrap_or(name));
    stem.strip_prefix("interact-").unwrap_or(stem).to_owned()
}
