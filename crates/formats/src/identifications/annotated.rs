//! Putting on each spectrum the best of its matches.

use std::collections::HashMap;

use spectra::Trace;

use super::checks::{Checked, objection};
use super::locate::Location;
use super::row::Match;
use crate::fields::Charge;
use crate::peptide::{Composition, Precision, Tolerance};
use crate::problem::{Fault, FileError, Finding, Problem};
use crate::reader::Records;
use crate::record::{LibraryItem, Record};
use crate::text::excerpt;

/// A search that reports several peptides for each spectrum has thousands.
const MAX_LISTED_FURTHER_MATCHES: u64 = 100;

/// The identified spectra in the run's order, and then a problem for each row that found no spectrum.
pub struct AnnotatedRun<'a> {
    records: Records<'a>,
    table_file: String,
    /// By the index of their spectrum, the best first.
    located: HashMap<u32, Vec<(Match, Checked)>>,
    /// The last comes first.
    unlocated: Vec<(Match, Location)>,
    tolerance: Tolerance,
    objection: Option<String>,
    /// The spectrum of the last item, whose match was faulty. It is kept as unidentified.
    unmatched: Option<Record>,
    pub left_out: LeftOut,
}

/// What has become no entry so far, although nothing is faulty.
#[derive(Default)]
pub struct LeftOut {
    pub spectra: u64,
    /// Matches that their spectra do not bear out.
    pub unsupported: u64,
    /// Matches that lost their spectrum to a better one.
    pub further: u64,
    /// All that are unsupported, and the first of the further ones.
    pub listed: Vec<Problem>,
}

/// Less is better. The instrument's own precursor decides, then the q-value, the score and the mass.
fn merit((row, checked): &(Match, Checked)) -> impl PartialOrd + use<> {
    (checked.is_second_peptide, standing(row), checked.is_inexact)
}

/// How the search ranks a match. Less is better.
fn standing(row: &Match) -> impl PartialOrd + use<> {
    let rescored = row.rescored.map_or(f64::INFINITY, |score| -score);
    (row.q_value.unwrap_or(f64::INFINITY), rescored, row.score.is_none(), row.score)
}

/// Without its modifications.
fn sequence(checked: &Checked) -> Option<String> {
    let (peptide, _) = checked.outcome.as_ref().ok()?;
    Some(Composition::of(peptide.proforma()).ok()?.sequence)
}

/// Why a match is left out if another sequence, which is `incomplete`, may have beaten it by a
/// score that is not read.
fn tie_with(incomplete: &[(Match, Checked)], row: &Match, checked: &Checked) -> Option<String> {
    let (rival, _) = incomplete.iter().find(|(rival, theirs)| {
        theirs.is_second_peptide == checked.is_second_peptide
            && standing(rival) == standing(row)
            && sequence(checked).is_some_and(|own| Some(own) != sequence(theirs))
    })?;
    Some(format!("it ties with {}, which lacks a modification", excerpt(&rival.notation)))
}

impl<'a> AnnotatedRun<'a> {
    pub(super) fn new(
        records: Records<'a>,
        table_file: String,
        rows: impl DoubleEndedIterator<Item = (Match, Location)>,
    ) -> Self {
        let (mut located, mut unlocated) = (HashMap::<u32, Vec<_>>::new(), Vec::new());
        for (row, location) in rows.rev() {
            match location {
                Location::Entry(index, checked) => {
                    located.entry(index).or_default().push((row, *checked));
                }
                Location::Absent if row.needs_its_title() => {}
                _ => unlocated.push((row, location)),
            }
        }
        for rows in located.values_mut() {
            rows.sort_by(|a, b| {
                let by_merit = merit(a).partial_cmp(&merit(b)).expect("no q-value is a NaN");
                by_merit.then(a.0.line.cmp(&b.0.line))
            });
        }
        let best = || located.values().filter(|rows| !rows[0].0.decoy).map(|rows| &rows[0].1);
        let tolerance = Tolerance::of_run(best().filter_map(|checked| checked.ions));
        let is_contradicted = |it: &&(Match, _)| matches!(it.1, Location::Contradicted);
        let objection =
            objection(best(), unlocated.iter().filter(is_contradicted).count(), tolerance);
        let precision = Precision::of_run(best().filter_map(|it| it.measured.as_ref()));
        for (_, checked) in located.values_mut().flatten() {
            let by_precursor = || precision.rival_of(checked.measured.as_ref()?, tolerance);
            checked.unreported = checked.unreported.or_else(by_precursor);
        }
        let (unmatched, left_out) = Default::default();
        Self { records, table_file, located, unlocated, tolerance, objection, unmatched, left_out }
    }

    /// Gives the trace of the last item, once, and its place among the spectra of all MS levels.
    pub fn take_trace(&mut self) -> (Trace, u64) {
        (std::mem::take(&mut self.records.last_trace), self.records.last_position)
    }

    /// Nothing if it is left out.
    fn item_of(&mut self, mut record: Record) -> Option<Result<LibraryItem, Finding>> {
        let rows = self.located.remove(&record.index).unwrap_or_default();
        let keeps = self.records.rules.keeps_unidentified;
        if keeps && rows.is_empty() {
            return Some(self.keep(record));
        }
        let measured = keeps.then(|| record.as_measured()).flatten();
        let has_match = self.identify(&mut record, rows);
        let item = has_match.then(|| self.records.library_item(record).transpose()).flatten();
        match (item, measured) {
            (None | Some(Ok(LibraryItem::Decoy { .. })), Some(record)) => Some(self.keep(record)),
            (Some(Err(finding)), measured) => {
                self.unmatched = measured;
                Some(Err(finding))
            }
            (item, _) => {
                self.left_out.spectra += u64::from(item.is_none());
                item
            }
        }
    }

    fn keep(&mut self, record: Record) -> Result<LibraryItem, Finding> {
        self.left_out.spectra += 1;
        self.records.unidentified_item(record)
    }

    /// The oddities so far in entries that were read all the same.
    pub fn warnings(&self) -> Vec<Problem> {
        self.records.warnings()
    }

    /// No entry may be used unless this succeeds. The problems among the items say more.
    pub fn check_table_is_of_run(&self) -> Result<(), FileError> {
        let file = format!("{} with {}", self.table_file, self.records.file);
        self.objection
            .clone()
            .map_or(Ok(()), |reason| Err(FileError::Identifications { file, reason }))
    }

    /// Whether any match is left for it. mzTab repeats a match for each of its proteins.
    fn identify(&mut self, record: &mut Record, rows: Vec<(Match, Checked)>) -> bool {
        let (mut best, mut charge) = (None, Charge::Unstated);
        (record.peptide, record.decoy) = (None, true);
        // The best that is left out, for the instrument's precursor and for others. A match that
        // it has beaten is a runner-up, also in a table without ranks.
        let mut unsupported = [None, None];
        let is_incomplete = |(row, checked): &&(Match, Checked)| {
            !row.decoy && (checked.shift.is_some() || checked.unreported.is_some())
        };
        let incomplete = Vec::from_iter(rows.iter().filter(is_incomplete).cloned());
        for pair in rows {
            let (own_merit, (row, checked)) = (merit(&pair), pair);
            let is_decoy = row.decoy && row.fault.is_none();
            let peptide = checked.outcome.clone().map(|(peptide, _)| peptide);
            let rival = &mut unsupported[usize::from(checked.is_second_peptide)];
            if best.as_ref().is_some_and(|best| *best != own_merit)
                || rival.as_ref().is_some_and(|rival| *rival < standing(&row))
            {
                if !is_decoy && record.peptide.as_ref() != Some(&peptide) {
                    self.left_out.further += 1;
                    if self.left_out.further <= MAX_LISTED_FURTHER_MATCHES {
                        self.leave_out(&row, "the spectrum has a better match".into());
                    }
                }
            } else if let Some(reason) = self
                .doubt(&checked)
                .or_else(|| tie_with(&incomplete, &row, &checked))
                .filter(|_| !is_decoy)
            {
                rival.get_or_insert(standing(&row));
                self.left_out.unsupported += 1;
                self.leave_out(&row, reason);
            } else {
                if let (None, Ok((_, mz))) = (&best, &checked.outcome) {
                    record.precursor_mz = Some(*mz);
                }
                // Each fault names its own row, so two that differ do not show two peptides.
                if !matches!((&record.peptide, &peptide), (Some(Err(_)), Err(_))) {
                    record.add_reading(peptide);
                }
                record.decoy &= is_decoy;
                (best, charge) = (Some(own_merit), charge.and(checked.charge));
            }
        }
        record.charge = charge;
        best.is_some()
    }

    fn doubt(&self, checked: &Checked) -> Option<String> {
        if let Some(shift) = checked.shift {
            return Some(format!(
                "the search engine found a shift of {shift:+.3} Da, which is no isotope step. Write it \
                 into the peptide. If the peptides are complete, pass --column \
                 observed_modifications=none"
            ));
        }
        if let Some(what) = checked.unreported {
            return Some(format!(
                "its precursor and its ions show {what}. Write that into the peptide, or search \
                 again with it"
            ));
        }
        let ions = checked.ions?;
        let (found, tolerance) = (ions.found(self.tolerance), self.tolerance.in_daltons());
        (!ions.are_enough(self.tolerance)).then(|| {
            format!("only {found} of the strongest peaks are its b or y ions, at {tolerance} Da")
        })
    }

    fn leave_out(&mut self, row: &Match, reason: String) {
        let (peptide, spectrum) = (excerpt(&row.notation), excerpt(&row.spectrum));
        let fault = Fault::Cell(format!("{peptide} on \"{spectrum}\" is left out: {reason}"));
        self.left_out
            .listed
            .push(Finding::between_entries(fault, row.line).in_file(&self.table_file));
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
        let item = loop {
            // If the spectrum itself was at fault, that has been said.
            if let Some(item @ Ok(_)) = self.unmatched.take().map(|record| self.keep(record)) {
                break item;
            }
            match self.records.next() {
                None => return self.next_orphan().map(Err),
                Some(Ok(record)) => {
                    if let Some(item) = self.item_of(record) {
                        break item;
                    }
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
        Some(item.map_err(|finding| finding.in_file(&self.records.file)))
    }
}
