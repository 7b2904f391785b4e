//! Reading the rows of an mzTab, TSV or Percolator input (PIN) file.

use std::borrow::Cow;
use std::collections::HashMap;

use super::Stop;
use super::columns::{Columns, Sites, fold, is_match_q_value};
use super::confidence::Score;
use super::pin_id::PinId;
use super::reference::{Numbers, PercolatorId, Reference, id_references, references};
use super::runs::{run_at_uri, run_path};
use super::table::{Match, Table};
use crate::fields::{self, Charge};
use crate::lines::{Line, Lines};
use crate::peptide::{PROTON, Peptide, PeptideError, SiteList};
use crate::problem::Fault;
use crate::proteins::{is_decoy_protein, proteins_in};
use crate::text::leading_integer;
use crate::transcoding::decode;

pub(super) fn read(mut lines: Lines<'_>, table: &mut Table) -> Result<(), Stop> {
    let mut reader = TableReader {
        table,
        crux_file: None,
        columns: None,
        is_mztab: false,
        only_run: String::new(),
        run_locations: HashMap::new(),
        q_value_score: None,
        contender: None,
    };
    while let Some(line) = lines.next().map_err(|stop| stop.fault)? {
        reader.read(&line).map_err(|reason| format!("line {}: {reason}", line.number))?;
    }
    reader.contender.take().map_or(Ok(()), |(_, row)| reader.table.add(row))?;
    let missing = "there is no table of matches; give pepXML, mzIdentML, mzTab with a PSM \
                   section, or TSV";
    reader.columns.map(drop).ok_or_else(|| missing.to_owned().into())
}

struct TableReader<'a> {
    table: &'a mut Table,
    /// Comet names it above the header.
    only_run: String,
    /// Crux's number for the run of the rows that name none.
    crux_file: Option<u32>,
    columns: Option<Columns>,
    is_mztab: bool,
    /// mzTab's `ms_run[1]`, and the file that it stands for.
    run_locations: HashMap<String, String>,
    q_value_score: Option<String>,
    /// The last row of our own PIN, with its evidence. Its decoy may follow.
    contender: Option<(f64, Match)>,
}

impl TableReader<'_> {
    fn read(&mut self, line: &Line<'_>) -> Result<(), String> {
        let text = decode(line.untrimmed);
        let cells = cells_of(&text);
        match (cells[0].trim_start_matches('\u{feff}'), self.columns.is_some()) {
            ("MTD" | "COM", false) => self.read_metadata(&cells)?,
            ("PSH", false) => self.read_header(&cells)?,
            ("PSM", true) => self.read_row(&cells, line)?,
            _ if self.is_mztab => {}
            (first, false) if first.starts_with("CometVersion") => {
                self.only_run = run_path(cells.get(1).unwrap_or(&""));
            }
            // A remark before the header, or the features' weights after a PIN's.
            (_, false) if cells.len() == 1 => {}
            ("DefaultDirection", true) => {}
            (_, false) => self.read_header(&cells)?,
            (_, true) => self.read_row(&cells, line)?,
        }
        Ok(())
    }

    fn read_metadata(&mut self, cells: &[&str]) -> Result<(), String> {
        self.is_mztab = true;
        self.table.summary.format = "mztab";
        let ["MTD", key, value, ..] = cells else { return Ok(()) };
        if let Some(run) = key.strip_suffix("-location") {
            self.table.reserve(size_of::<(String, String)>() + key.len() + value.len())?;
            let path = run_at_uri(value);
            self.table.declare_run(&path)?;
            self.run_locations.insert(run.to_owned(), path);
        } else if key.starts_with("psm_search_engine_score") && is_match_q_value(&fold(value)) {
            self.q_value_score.get_or_insert(fold(&key["psm_".len()..]));
        }
        Ok(())
    }

    fn read_header(&mut self, cells: &[&str]) -> Result<(), String> {
        let columns = Columns::find(cells, self.q_value_score.as_deref())?;
        if self.table.needs_q_values() && columns.q_value.is_none() && columns.score.is_none() {
            return Err("no column has q-values; call it q-value, or pass --prefiltered if the table holds only accepted matches".into());
        }
        if columns.is_pin {
            self.table.summary.format = "pin";
        }
        self.columns = Some(columns);
        Ok(())
    }

    fn read_row(&mut self, cells: &[&str], line: &Line<'_>) -> Result<(), String> {
        let Some(columns) = &self.columns else { return Ok(()) };
        if !line.terminated && cells.len() < columns.count {
            return Err(Fault::CutOff.to_string());
        }
        // A q-value of 0.85 that is cut to 0 would pass, and so would a decoy that has lost its mark.
        if !line.terminated {
            return Err(Fault::EndMayBeCut.to_string());
        }
        let row = Row { cells, columns };
        let run = match row.pin_id() {
            Some(id) => run_path(&id.run),
            None => row.spectrum(&self.run_locations).0.unwrap_or_else(|| self.only_run.clone()),
        };
        // A title must lose the same letters here as it does in the run's file.
        let lossy = String::from_utf8_lossy(line.untrimmed);
        let lossy_cells = matches!(lossy, Cow::Owned(_)).then(|| cells_of(&lossy));
        let row = Row { cells: lossy_cells.as_deref().unwrap_or(cells), ..row };
        let (spectrum, references) = match row.pin_id() {
            Some(id) => (format!("index={}", id.position), id.references()),
            None => {
                let (spectrum, references) = row.references(row.spectrum(&self.run_locations).1);
                (spectrum.to_owned(), references)
            }
        };
        if run.is_empty()
            && let Some((file, label)) = row.crux_file()
            && let Some(other) = self.crux_file.replace(file).filter(|other| *other != file)
        {
            return Err(format!(
                "the table has several runs, which Crux calls only {label}{other} and \
                 {label}{file}; split it by that number, or name the runs in a column called file"
            ));
        }
        self.table.add_run(&run)?;
        let q_value = row.q_value().map_err(|fault| fault.to_string())?;
        let notation = row.cell(Some(columns.peptide)).or(row.cell(columns.plain_peptide));
        let Some(notation) = notation else { return Ok(()) };
        if row.rank().is_some_and(|rank| rank > 1) {
            return Ok(());
        }
        let peptide = row.peptide(notation).and_then(|peptide| row.agreeing_with_lists(peptide));
        let in_notation = peptide.as_ref().ok().and_then(Peptide::charge).map(Charge::One);
        let charge = row.charge().map_err(|fault| fault.to_string())?;
        let score = columns.score.and_then(|(column, kind)| kind.read(row.cell(Some(column))?));
        let found = Match {
            line: Some(line.number),
            run,
            spectrum,
            references,
            notation: notation.to_owned(),
            peptide,
            charge: charge.or(in_notation.unwrap_or_default()),
            precursor_mz: row.precursor_mz(charge),
            q_value,
            score,
            decoy: row.is_decoy(),
            rejected: score.is_some_and(Score::is_too_weak),
        };
        match row.cell(columns.evidence).and_then(|evidence| evidence.parse().ok()) {
            Some(evidence) => self.compete(evidence, found),
            None => self.table.add(found),
        }
    }

    /// Keeps the one of a target and its decoy that has more evidence. A tie is the decoy's.
    fn compete(&mut self, evidence: f64, row: Match) -> Result<(), String> {
        match self.contender.take() {
            Some((rivals, rival)) if (&rival.run, &rival.spectrum) == (&row.run, &row.spectrum) => {
                let wins = (evidence, row.decoy) > (rivals, rival.decoy);
                self.table.add(if wins { row } else { rival })
            }
            alone => {
                self.contender = Some((evidence, row));
                alone.map_or(Ok(()), |(_, row)| self.table.add(row))
            }
        }
    }
}

fn cells_of(line: &str) -> Vec<&str> {
    line.split('\t').map(|cell| cell.trim().trim_matches('"')).collect()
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
    fn spectrum(&self, run_locations: &HashMap<String, String>) -> (Option<String>, &'a str) {
        let named = self.cell(Some(self.columns.spectrum.0)).filter(|&scan| scan != "-1");
        let named = named.or(self.cell(self.columns.spare_spectrum)).unwrap_or_default();
        match named.split_once(':') {
            Some((run, spectra)) if run.starts_with("ms_run[") => {
                let first = spectra.split("|ms_run[").next().unwrap_or(spectra);
                (Some(run_locations.get(run).map_or(run, String::as_str).to_owned()), first)
            }
            // FragPipe's file may be one `interact.pep.xml` for all runs: `run.17.17.2` is surer.
            _ if matches!(self.columns.sites, Sites::FragPipe(_))
                && let Some(run) = named.rsplitn(4, '.').nth(3) =>
            {
                (Some(run_path(run)), named)
            }
            _ => {
                let run = self.cell(self.columns.run).or_else(|| self.percolator_id()?.run);
                (run.map(run_path), named)
            }
        }
    }

    /// The surest name of the spectrum, and all that may find it. Percolator needs a number for each
    /// spectrum, but any will do, so an id beside a column of scans may know better.
    fn references(&self, spectrum: &'a str) -> (&'a str, Vec<Reference>) {
        let numbers = self.columns.spectrum.1;
        let id = self.cell(self.columns.percolator_id);
        if id == Some(spectrum) {
            return (spectrum, id_references(spectrum, numbers));
        }
        let mut found = references(spectrum, numbers);
        let may_know_better = numbers == Numbers::Scans;
        let Some(id) = id.filter(|_| may_know_better) else { return (spectrum, found) };
        // psm_utils counts its rows there. It is known by the empty flanks of its `.PEPK.`.
        let peptide = self.cell(Some(self.columns.peptide)).unwrap_or_default();
        let counts_rows = peptide.starts_with('.') && peptide.ends_with('.');
        let in_id = id_references(id, Numbers::Titles).iter().find_map(Reference::scan);
        let is_contradicted = in_id.is_some_and(|_| found.iter().all(|it| it.scan() != in_id));
        if self.columns.is_pin && (counts_rows || is_contradicted) {
            return (id, id_references(id, Numbers::Either));
        }
        // Other tools count their rows in the id.
        if id.parse::<u64>().is_err() {
            found.push(Reference::Title(id.to_owned()));
        }
        (spectrum, found)
    }

    fn pin_id(&self) -> Option<PinId> {
        PinId::parse(self.cell(self.columns.percolator_id)?)
    }

    /// Our own ids end in a title, which may look like one of these.
    fn percolator_id(&self) -> Option<PercolatorId<'a>> {
        PercolatorId::parse(self.cell(self.columns.percolator_id)?)
            .filter(|_| self.pin_id().is_none())
    }

    /// Crux's number for the run, and what the table calls it.
    fn crux_file(&self) -> Option<(u32, &'static str)> {
        let in_column = self.cell(self.columns.crux_file).and_then(|cell| cell.parse().ok());
        let in_id = || Some((self.percolator_id()?.crux_file?, "target_"));
        in_column.map(|file| (file, "file_idx ")).or_else(in_id)
    }

    /// Percolator's results have ranked the matches anew, but keep the engine's ids.
    fn rank(&self) -> Option<u64> {
        let in_id = || Some(self.percolator_id().filter(|_| self.columns.is_pin)?.rank);
        self.cell(self.columns.rank).and_then(leading_integer).or_else(in_id)
    }

    fn charge(&self) -> Result<Charge, Fault> {
        let stated = Charge::parse(self.cell(self.columns.charge).unwrap_or_default().as_bytes())?;
        Ok(stated.or(self.percolator_id().map_or(Charge::Unstated, |id| Charge::One(id.charge))))
    }

    fn precursor_mz(&self, charge: Charge) -> Option<f64> {
        let value = |column| fields::mass("m/z", self.cell(column)?.as_bytes()).ok()?;
        let from_mass = || Some(value(self.columns.neutral_mass)? / f64::from(charge.known()?));
        value(self.columns.precursor_mz).or_else(|| Some(from_mass()? + PROTON))
    }

    /// A row without a q-value passes no cut. Tools write -1 where they have none.
    fn q_value(&self) -> Result<Option<f64>, Fault> {
        let text = self.cell(self.columns.q_value);
        let q_value =
            text.map(|text| fields::number("the q-value", text.as_bytes())).transpose()?;
        Ok(q_value.filter(|&q_value| q_value >= 0.0))
    }

    fn peptide(&self, notation: &str) -> Result<Peptide, PeptideError> {
        let list = |column| self.cell(Some(column)).unwrap_or_default();
        let is_plain = self.columns.plain_peptide == Some(self.columns.peptide)
            || self.cell(Some(self.columns.peptide)).is_none();
        let inline = |text| match self.columns.further_list.filter(|_| is_plain) {
            Some(column) => Peptide::with_further_list(text, list(column)),
            None => Peptide::with_list(text, SiteList::NONE),
        };
        match self.columns.sites {
            // MSFragger puts the charge before the next residue: `K.PEPK2.A`.
            Sites::Inline if self.columns.percolator_id.is_some() => match notation.as_bytes() {
                [.., b'A'..=b'Z' | b']', b'1'..=b'9', b'.', b'A'..=b'Z' | b'-'] => {
                    inline(&notation[..notation.len() - 2])
                }
                _ => inline(notation),
            },
            Sites::Inline => inline(notation),
            Sites::MzTab(column) if SiteList::is_prides(list(column)) => {
                Peptide::with_list(notation, SiteList::Pride(list(column)))
            }
            Sites::MzTab(column) | Sites::Other(column) => {
                Peptide::with_any_list(notation, list(column))
            }
            Sites::FragPipe(column) => {
                Peptide::with_list(notation, SiteList::FragPipe(list(column)))
            }
        }
    }

    fn agreeing_with_lists(&self, peptide: Peptide) -> Result<Peptide, PeptideError> {
        let mut lists = self.columns.lists.iter().filter_map(|&column| self.cell(Some(column)));
        lists.try_for_each(|list| peptide.check_deamidation(list)).map(|()| peptide)
    }

    /// A column of these names may hold something else, such as isotope labels. The proteins then decide.
    fn is_decoy(&self) -> bool {
        let is_one_of =
            |cell: &str, words: &[&str]| words.iter().any(|it| fields::is(cell.as_bytes(), it));
        let read = |column, decoy: &[&str], target: &[&str]| {
            let cell =
                self.cell(column).filter(|it| is_one_of(it, decoy) || is_one_of(it, target))?;
            Some(is_one_of(cell, decoy))
        };
        let by_mark = read(
            self.columns.decoy,
            &["1", "true", "yes", "y", "+", "decoy", "d"],
            &["0", "false", "no", "n", "target", "t", "c"],
        );
        let by_label =
            read(self.columns.label, &["-1", "false", "decoy"], &["1", "+1", "true", "target"]);
        let by_id = self.pin_id().map(|id| id.decoy);
        by_mark.max(by_label).max(by_id).unwrap_or_else(|| self.has_only_decoy_proteins())
    }

    /// Percolator's list runs on past the last column.
    fn has_only_decoy_proteins(&self) -> bool {
        let Some(first) = self.columns.proteins else { return false };
        let count = if first + 1 == self.columns.count { usize::MAX } else { 1 };
        let lists = self.cells.iter().skip(first).take(count);
        let names = lists.flat_map(|list| proteins_in(list, &[',', ';'])).map(str::trim);
        let mut names = names.filter(|name| !name.is_empty()).peekable();
        names.peek().is_some() && names.all(is_decoy_protein)
    }
}
