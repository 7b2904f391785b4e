//! Reading the rows of a table, be it mzTab's or Percolator's.

mod decoys;

use std::cmp::Reverse;

use super::columns::Columns;
use super::metadata::Metadata;
use super::pin_id::PinId;
use super::ranks::Rank;
use super::role::Role;
use super::row::Match;
use super::runs::run_path;
use super::scores::Score;
use super::table::Table;
use super::{Stop, TableRules};
use crate::fields::{self, Charge};
use crate::lines::Lines;
use crate::peptide::{Notation, PROTON, Peptide, PeptideError, Spelling, names_no_modification};
use crate::readers::Readers;
use crate::reference::{Numbers, PercolatorId, Reference, id_references, references};
use crate::sheet::{Header, Opened, Row, Sheet};
use crate::transcoding::decode;

const NO_TABLE: &str = "there is no table of matches; give pepXML, mzIdentML, mzTab with a PSM \
                        section, or a table with the columns scan and peptide";

/// An estimate that is not capped can be a little over 1, and MetaMorpheus writes 2 for none.
const MAX_Q_VALUE: f64 = 2.0;

const ROW_NAMES: &str = ". The first row has one cell more than the header, so each row's first \
                         cell was taken for R's row name. If it is none, pass --column row_names=none";
const UNSEEN_ROW_NAMES: &str = ". The row has one cell more than the header. If R wrote the table, \
                                save it again with row.names = FALSE";

pub(super) fn read(
    mut lines: Lines<'_>,
    rules: &TableRules,
    table: &mut Table,
) -> Result<(), Stop> {
    let mut metadata = Metadata::read(&mut lines, table)?;
    let find = |it: &Header| Columns::find(it, rules, &metadata.declared);
    // A title may have a column's name too. If no line is a whole header, the widest says why.
    let mut refusals = Vec::new();
    let is_header = |header: &Header| {
        let width = header.folded.iter().filter(|name| !name.is_empty()).count();
        Columns::are_named_in(header, &rules.columns)
            && find(header).map_err(|why| refusals.push((Reverse(width), why))).is_ok()
    };
    let (choices, is_mztab) = (rules.columns.clone(), table.summary.format == "mztab");
    let opened = Sheet::open(lines, is_header, move |line| match is_mztab {
        // Its other sections have headers too. A second file numbers its runs anew.
        true => line.column("psh") == Some(0) || line.column("mztabversion") == Some(1),
        false => Columns::head_a_table(line, &choices),
    });
    let mut sheet = match opened? {
        Opened::Sheet(sheet) => sheet,
        Opened::NoHeader(_) if let Some((_, why)) = refusals.into_iter().min_by_key(|it| it.0) => {
            return Err(why.into());
        }
        Opened::NoHeader(line) if line.is_empty() => return Err(NO_TABLE.to_owned().into()),
        Opened::NoHeader(line) => {
            return Err(format!("{NO_TABLE}. If \"{line}\" is the header, use --column").into());
        }
    };
    let columns = find(&sheet.header)?;
    sheet.allow_stray_quotes();
    (sheet.readers, sheet.may_overflow) = (rules.peptides.readers, true);
    if rules.columns.iter().any(|it| it.leaves_out(Role::RowNames)) {
        sheet.deny_row_names();
    }
    if rules.max_q.is_some() && columns.of(Role::QValue).is_none() && columns.score.is_none() {
        return Err("no column has q-values; name it with --column q_value=NAME, or pass \
                    --prefiltered if the table holds only accepted matches"
            .to_owned()
            .into());
    }
    table.has_implied_differences = columns.implies_differences;
    if columns.is_pin {
        table.summary.format = "pin";
    }
    if let ["CometVersion", run, ..] = Vec::from_iter(sheet.title.splitn(2, [' ', '\t']))[..] {
        metadata.only_run = run_path(run.split('\t').nth(1).unwrap_or_default());
    }
    // The last row of our own PIN, with its evidence. Its decoy may follow, and wins a tie.
    let mut last: Option<(Option<f64>, Match)> = None;
    while let Some(row) = sheet.next()? {
        let first = row.text(Some(0)).unwrap_or_default();
        // A PIN may have its features' weights below its header.
        if first == "DefaultDirection" || (table.summary.format == "mztab" && first != "PSM") {
            continue;
        }
        let hint = match (row.is_named(), row.overflow().count()) {
            (true, _) => ROW_NAMES,
            (false, 1) if !columns.is_pin => UNSEEN_ROW_NAMES,
            _ => "",
        };
        let at_line = |reason| format!("line {}: {reason}{hint}", row.line);
        if row.is_named() && row.is_short() {
            return Err(at_line("the row is shorter than the first".to_owned()).into());
        }
        let cells = Cells { row: &row, columns: &columns, rules };
        let Some(mut found) = cells.read(&metadata, table).map_err(at_line)? else { continue };
        let error = row.number(columns.of(Role::MassError)).map_err(at_line)?;
        if let (Some(score), Some(error), false) = (&mut found.score, error, found.decoy) {
            score.loss = -super::counted_margin(-score.loss, error);
        }
        let evidence = row.number(columns.of(Role::Evidence)).map_err(at_line)?;
        match last.take() {
            Some((rivals @ Some(_), rival))
                if (&rival.run, &rival.spectrum) == (&found.run, &found.spectrum) =>
            {
                let wins = (evidence, found.decoy) > (rivals, rival.decoy);
                table.add(if wins { found } else { rival })?;
            }
            alone => {
                last = Some((evidence, found));
                alone.map_or(Ok(()), |(_, row)| table.add(row))?;
            }
        }
    }
    Ok(last.map_or(Ok(()), |(_, row)| table.add(row))?)
}

struct Cells<'a> {
    row: &'a Row<'a>,
    columns: &'a Columns,
    rules: &'a TableRules,
}

impl Cells<'_> {
    fn readers(&self) -> Readers {
        self.rules.peptides.readers
    }

    fn text(&self, role: Role) -> Option<String> {
        self.row.text(self.columns.of(role)).map(String::from)
    }

    /// An error is for a value that may change the cut. Any other spoils only this match.
    fn read(&self, metadata: &Metadata, table: &mut Table) -> Result<Option<Match>, String> {
        let id = self.text(Role::Id).unwrap_or_default();
        let our_id = PinId::parse(&id);
        // Our own ids end in a title, which may look like one of these.
        let their_id = PercolatorId::parse(&id).filter(|_| our_id.is_none());
        let mut found = match &our_id {
            Some(id) => id.as_match(),
            None => self.spectrum(metadata, their_id.as_ref()),
        };
        table.add_run(&found.run)?;
        let (modified, plain) = (self.text(Role::Peptide), self.text(Role::PlainPeptide));
        let Some(notation) = modified.clone().or(plain.clone()) else { return Ok(None) };
        found.rank = self.rank(&found, their_id.as_ref())?;
        // MaxQuant's evidence has rows without a spectrum, for peptides that it matched between runs.
        let is_transferred =
            self.columns.notation == Notation::MaxQuant && found.spectrum.is_empty();
        if is_transferred
            || !found.rank.map_or(Ok(true), |it| table.may_be_first(&found.run, it))?
        {
            return Ok(None);
        }

        let (list, names) = (self.list_of_modifications(), self.text(Role::Names));
        let (plain, list, names) = (plain.as_deref(), list.as_deref(), names.as_deref());
        let spelling = Spelling { text: &notation, plain, list, names };
        let (peptide, is_list_read) = self.columns.notation.read(self.readers(), spelling);
        let remarks = self.columns.of(Role::Remarks);
        let remarks = remarks.filter(|&it| Some(it) != self.columns.of(Role::Modifications));
        let unread = self.columns.of(Role::Modifications).filter(|_| !is_list_read);
        found.remark = [unread, remarks].into_iter().find_map(|column| {
            self.row.text(column).filter(|text| !names_no_modification(text))?;
            Some(self.row.complaint(column, "is not read"))
        });
        let shift = self.text(Role::ObservedShift).filter(|it| names_a_shift(it));
        found.observed_shift = shift
            .map(|_| self.row.complaint(self.columns.of(Role::ObservedShift), "names a shift"));
        let charge = self.text(Role::Charge).unwrap_or_default();
        let charge = Charge::parse(charge.as_bytes()).map_err(|fault| fault.to_string())?;
        let in_notation = peptide.as_ref().ok().and_then(Peptide::charge);
        let elsewhere = their_id.map(|id| id.charge).or(in_notation).map(Charge::One);
        found.charge = charge.or(elsewhere.unwrap_or_default());
        // Tools write -1 where they have none. Such a row passes no cut.
        found.q_value = self.number(Role::QValue, "q_value")?.filter(|&it| it >= 0.0);
        // Others write a large number, which only the curator can tell from a wrong column.
        let is_named = || self.rules.columns.iter().any(|it| it.roles.contains(&Role::QValue));
        let is_too_large = found.q_value.is_some_and(|it| it > MAX_Q_VALUE);
        if self.rules.max_q.is_some() && is_too_large && !is_named() {
            let what = "is no q-value; name the column that has them with --column q_value=NAME";
            return Err(self.row.complaint(self.columns.of(Role::QValue), what));
        }
        if let Some((column, kind)) = self.columns.score {
            found.score = self.row.number(Some(column))?.and_then(|value| kind.of(value));
        }
        // Any tool may have a column of this name, so a word there is no error.
        let rescored = self.row.number(self.columns.of(Role::Rescored)).unwrap_or_default();
        found.rescored = rescored.filter(|it| it.is_finite());
        found.rejected = found.score.is_some_and(Score::is_too_weak) || self.is_rejected();
        let is_tie = peptide == Err(PeptideError::Several);
        match self.marked_as_decoy(is_tie)?.max(our_id.map(|id| id.decoy)) {
            Some(decoy) => found.decoy = decoy,
            None => self.judge_by_proteins(&mut found),
        }
        let fault = self.add_masses(&mut found, peptide.as_ref().ok()).err();
        if !found.decoy {
            found.fault = fault;
        }
        // Engines number spectra without scans, such as a timsTOF's, by their places. Only a
        // precursor can bear that out.
        let number = found.precursor_mz.and(found.references.iter().find_map(Reference::scan));
        found.references.extend(number.map(Reference::Ordinal));
        if found.needs_its_title() {
            let title = self.row.bytes(self.columns.of(Role::Id)).map(fields::string);
            found.references = Vec::from_iter(title.map(Reference::Title));
        }
        Ok(Some(Match { line: Some(self.row.line), notation, peptide: Some(peptide), ..found }))
    }

    fn list_of_modifications(&self) -> Option<String> {
        let variable = self.text(Role::Modifications).filter(|list| !names_no_modification(list));
        if self.columns.notation != Notation::PeptideShaker {
            return variable;
        }
        // Its modified sequence says more than one of its two lists does.
        let has = |role| self.columns.of(role).is_some();
        let are_whole = has(Role::Modifications) && has(Role::FixedModifications);
        let lists = Vec::from_iter(variable.into_iter().chain(self.text(Role::FixedModifications)));
        (are_whole || !has(Role::Peptide)).then(|| lists.join(","))
    }

    /// Whether the table itself says that the match is not to be believed.
    fn is_rejected(&self) -> bool {
        let says = |role, words: &[&str]| {
            self.text(role)
                .is_some_and(|cell| words.iter().any(|it| it.eq_ignore_ascii_case(&cell)))
        };
        says(Role::Verdict, &["Rejected"])
            || says(Role::Validation, &["Not Validated", "Rejected", "false", "no"])
            || says(Role::Confidence, &["Low"])
            || (self.columns.of(Role::Identified).is_some() && !says(Role::Identified, &["+"]))
            || self.text(Role::OurVerdict).is_some_and(|verdict| verdict != "confident")
    }

    fn rank(&self, found: &Match, id: Option<&PercolatorId<'_>>) -> Result<Option<Rank>, String> {
        if let Some(number) = self.number(Role::Rank, "rank")? {
            // An id that stands for the spectrum may end in the rank too.
            let scan =
                self.row.bytes(Some(self.columns.spectrum.0)).filter(|_| self.columns.is_pin);
            let spectrum = scan.unwrap_or(found.spectrum.as_bytes());
            return Ok(Some(Rank::stated(number, &found.run, spectrum)));
        }
        // Percolator's results have ranked the matches anew, but keep the engine's ids.
        let scan = self.row.bytes(self.columns.of(Role::Scan));
        let id = id.filter(|_| self.columns.is_pin);
        Ok(id.map(|id| Rank::in_id(id.rank as f64, &found.run, (scan, id.scan))))
    }

    /// `flag` is the role's name in `--column`.
    fn number(&self, role: Role, flag: &str) -> Result<Option<f64>, String> {
        self.row.number(self.columns.of(role)).map_err(|why| format!("{why}; {}", leave_out(flag)))
    }

    /// A match with only its run and its spectrum.
    fn spectrum(&self, metadata: &Metadata, id: Option<&PercolatorId<'_>>) -> Match {
        let (column, numbers) = self.columns.spectrum;
        // MS-GF+ has -1 for the scan of an MGF's spectrum, and its index in the id.
        let cell = self.row.bytes(Some(column)).filter(|&scan| scan != b"-1");
        let cell = cell.or(self.row.bytes(self.columns.of(Role::Id))).unwrap_or_default();
        // A title must lose the same letters here as it does in the run's file.
        let (named, text) = (decode(cell), fields::string(cell));
        let numbered = |number: &str| format!("file_{number}");
        let mut run = self.text(Role::Run).or_else(|| id?.run.map(String::from));
        run = run.or_else(|| {
            self.text(Role::RunNumber).as_deref().or_else(|| id?.crux_file).map(numbered)
        });
        let spectrum = match (self.columns.notation, text.split_once(':')) {
            (_, Some((key, spectra))) if key.starts_with("ms_run[") => {
                run = Some(metadata.runs.get(key).map_or(key, String::as_str).to_owned());
                spectra.split("|ms_run[").next().unwrap_or(spectra)
            }
            // PEAKS lists the scans that it has merged, each after its file's number: `F1:17;F1:19`.
            (Notation::Peaks, in_file) => {
                run = run.or(in_file.map(|(file, _)| numbered(file.trim_start_matches('F'))));
                in_file.map_or(&*text, |(_, scans)| scans).split([';', ' ']).next().unwrap_or("")
            }
            // FragPipe's file may be one `interact.pep.xml` for all runs: `run.17.17.2` is surer.
            (Notation::FragPipe, _) => {
                run = named.rsplitn(4, '.').nth(3).map(String::from).or(run);
                &text
            }
            _ => &text,
        };
        // Spreadsheets and R write a whole number as `17.0` or `1e+05`.
        let whole = spectrum.replace(',', ".").parse().ok().filter(|it: &f64| it.fract() == 0.0);
        let whole = whole.filter(|_| numbers == Numbers::Scans).map(|scan| scan.to_string());
        let (spectrum, mut references) =
            self.references(whole.unwrap_or_else(|| spectrum.to_owned()));
        // Our own tables put an apostrophe before a title or a file that looks like a formula.
        references.extend(crate::formula_guard::unguarded(&spectrum).map(Reference::Title));
        let run = run.map(|run| crate::formula_guard::unguarded(&run).unwrap_or(run));
        let run = run.map_or_else(|| metadata.only_run.clone(), |run| run_path(&run));
        Match { run, spectrum, references, ..Match::default() }
    }

    /// The surest name of the spectrum, and all that may find it. Percolator needs a number for each
    /// spectrum, but any will do, so an id beside a column of scans may know better.
    fn references(&self, spectrum: String) -> (String, Vec<Reference>) {
        let numbers = self.columns.spectrum.1;
        let id = self.row.bytes(self.columns.of(Role::Id)).map(fields::string);
        if let Some(id) = id.as_ref().filter(|&id| *id == spectrum) {
            return (spectrum, id_references(id, numbers));
        }
        let mut found = references(&spectrum, numbers);
        let Some(id) = id.filter(|_| numbers == Numbers::Scans) else { return (spectrum, found) };
        // psm_utils counts its rows there. It is known by the empty flanks of its `.PEPK.`.
        let peptide = self.text(Role::PlainPeptide).unwrap_or_default();
        let counts_rows = peptide.starts_with('.') && peptide.ends_with('.');
        let in_id = id_references(&id, Numbers::Titles).iter().find_map(Reference::scan);
        let is_contradicted = in_id.is_some_and(|_| found.iter().all(|it| it.scan() != in_id));
        if self.columns.is_pin && (counts_rows || is_contradicted) {
            let found = id_references(&id, Numbers::Either);
            return (id, found);
        }
        // Other tools count their rows in the id.
        found.extend(id.parse::<u64>().is_err().then_some(Reference::Title(id)));
        (spectrum, found)
    }

    fn add_masses(&self, found: &mut Match, peptide: Option<&Peptide>) -> Result<(), String> {
        let mass = |role, flag| self.number(role, flag).map(|it| it.filter(|&it| it > 0.0));
        let charge = found.charge.known().map(f64::from);
        let neutral = mass(Role::Mass, "precursor_mz")?.zip(charge);
        found.precursor_mz =
            mass(Role::Mz, "precursor_mz")?.or(neutral.map(|(mass, z)| mass / z + PROTON));
        let lacks_label = |((mz, z), peptide): ((f64, f64), &Peptide)| {
            self.columns.notation == Notation::MaxQuant
                && peptide.lacks_fixed_at((mz - PROTON) * z, &self.rules.peptides.fixed)
        };
        if self.row.number(self.columns.of(Role::LabelState))?.is_some_and(|state| state > 0.0)
            || found.precursor_mz.zip(charge).zip(peptide).is_some_and(lacks_label)
        {
            found.precursor_mz = None;
        }
        found.delta_mass = self.number(Role::DeltaMass, "observed_modifications")?;
        let calculated = |role| mass(role, "calculated_mass");
        found.calculated_mass = calculated(Role::CalculatedMass)?
            .or(calculated(Role::CalculatedMh)?.map(|mh| mh - PROTON))
            .or(calculated(Role::CalculatedMz)?.zip(charge).map(|(mz, z)| (mz - PROTON) * z));
        if self.columns.implies_differences {
            found.delta_mass =
                neutral.zip(found.calculated_mass).map(|((measured, _), it)| measured - it);
        }
        Ok(())
    }
}

fn leave_out(flag: &str) -> String {
    format!("correct it, or leave the column unread with --column {flag}=none")
}

/// FragPipe lists `Mod1: Deamidation (...), Mod2: ...`, and names isotope peaks in the same way.
fn names_a_shift(observed: &str) -> bool {
    let is_shift =
        |it: &str| !it.trim().is_empty() && !it.to_ascii_lowercase().contains("isotopic peak");
    !names_no_modification(observed)
        && observed.split("Mod").flat_map(|it| it.split([';', '/'])).any(is_shift)
}
