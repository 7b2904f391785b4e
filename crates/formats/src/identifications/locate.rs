//! Finding each row's spectrum, in a first pass over the run.
//!
//! A merged file has one scan number several times, so no spectrum can be chosen before all are seen.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::slice;

use super::merged_scans::MergedScans;
use super::numbered_names::NameSurvey;
use super::reference::Reference;
use super::table::Match;
use super::titled_runs::{TitledRuns, run_in, titled_run};
use crate::fields::Charge;
use crate::peptide::PROTON;
use crate::record::Record;

/// Leaves room for an engine's correction by three isotopes.
pub(super) const MAX_PRECURSOR_DISAGREEMENT: f64 = 3.1;
/// A place in the file says little, so the precursors must then be the same but for isotopes.
const SAME_PRECURSOR_MZ: f64 = 0.03;
const ISOTOPE_STEP: f64 = 1.003_35;
/// How far from its centre a wide isolation window reaches.
const MAX_ISOLATION_OFFSET_MZ: f64 = 25.0;
/// Beyond even a very wide window. About half of another run's matches lie so far from their spectra.
pub(super) const DISTANT_MZ: f64 = 100.0;

/// Where a row's spectrum is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Location {
    /// The entry of this index.
    Entry(u32),
    Absent,
    /// An entry has its name or number, but another precursor or charge.
    Contradicted(Contradiction),
    /// Several entries fit equally well.
    Ambiguous,
    /// It is absent, unless a number in a title is a scan after all.
    InDoubt,
}

/// What speaks against a row. A greater one is the likelier to be what the row meant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Contradiction {
    /// The entry has the row's very title.
    has_title: bool,
    /// The row's ion may have been isolated along with the entry's, as in a chimeric spectrum.
    pub is_in_window: bool,
    /// The row states no distant precursor, or could not have been given this entry anyway.
    pub is_explained: bool,
    pub entry: u32,
}

/// How well a spectrum fits a row. The greater is the better, and an earlier field weighs more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SpectrumAgreement {
    title: bool,
    /// Their precursors and charges allow it. A title that fails this leaves its row no spectrum.
    plausible: bool,
    /// Both titles start with the same run, as in `run7.17.17.2`.
    run: bool,
    /// The same, though perhaps in two forms, such as `run7` and `run7.raw`.
    run_in_any_form: bool,
    scan: bool,
    ordinal: bool,
    position: bool,
    charge: bool,
    precursor: bool,
}

impl SpectrumAgreement {
    /// Of the surest reference that holds.
    fn sureness(self) -> u8 {
        if self.title { 2 } else { u8::from(self.scan || self.ordinal) }
    }
}

/// One location for each of `rows`. With `exact_precursors`, not even a title excuses another m/z.
pub(super) fn locate(
    rows: &[Match],
    records: impl Iterator<Item = Record>,
    file: &Path,
    survey: &NameSurvey,
    exact_precursors: bool,
) -> Result<Vec<Location>, String> {
    let mut places: HashMap<&Reference, Vec<usize>> = HashMap::new();
    for (place, row) in rows.iter().enumerate() {
        row.references.iter().for_each(|name| places.entry(name).or_default().push(place));
    }
    let mut runs = TitledRuns::of(rows);
    let mut best: Vec<Option<(SpectrumAgreement, Location)>> = vec![None; rows.len()];
    let mut merged = MergedScans::default();
    let mut scans_mislead = false;
    let mut doubted_scans = HashSet::new();
    // For each row, whether its number as a doubtful scan and as a place would not mean the same spectrum.
    let mut is_torn = vec![false; rows.len()];
    let mut contradictions: Vec<Option<Contradiction>> = vec![None; rows.len()];
    for record in records {
        let name = record.numbered_name();
        let scan = record.stated_scan().or_else(|| survey.scan(name?));
        if let Some(scan) = scan.filter(|&scan| places.contains_key(&Reference::Scan(scan))) {
            merged.add(scan, record.precursor_mz);
        }
        let doubtful = name.filter(|_| scan.is_none());
        if let Some(name) = doubtful
            && let Some((&doubted, naming)) = places.get_key_value(&Reference::Scan(name.scan))
        {
            doubted_scans.insert(doubted);
            for &place in naming.iter().filter(|_| name.scan != record.position_in_file() + 1) {
                let fit = fit(&rows[place], &record, slice::from_ref(doubted), exact_precursors);
                is_torn[place] |= fit.is_some_and(|fit| fit.precursor);
            }
        }
        let may_be_other_scan = doubtful.is_some_and(|name| {
            name.scan != record.position_in_file() + 1 && !survey.rules_out(name)
        });
        let (names, here) = (names_of(&record, scan), Location::Entry(record.index));
        record.title.iter().for_each(|title| runs.add_title_of_file(title));
        for &place in names.iter().filter_map(|name| places.get(name)).flatten() {
            let fit = fit(&rows[place], &record, &names, exact_precursors);
            if fit.is_none_or(|fit| !fit.plausible) {
                let contradiction = Contradiction {
                    has_title: fit.is_some_and(|fit| fit.title),
                    is_in_window: is_in_window(&rows[place], &record),
                    is_explained: !is_distant(&rows[place], &record),
                    entry: record.index,
                };
                contradictions[place] = contradictions[place].max(Some(contradiction));
            }
            let Some(mut fit) = fit else { continue };
            fit.run_in_any_form = runs.is_same_run(&rows[place], record.title.as_deref());
            is_torn[place] |= fit.ordinal && may_be_other_scan;
            scans_mislead |=
                fit.title && fit.plausible && has_other_scan(&rows[place], &record, scan);
            match &mut best[place] {
                Some((known, at)) if *known == fit && *at != here => *at = Location::Ambiguous,
                Some((known, _)) if *known >= fit => {}
                worse => *worse = Some((fit, here)),
            }
        }
    }

    runs.choose(file)?;
    for (place, (row, found)) in rows.iter().zip(&mut best).enumerate() {
        let (needs_own_run, is_torn) = (runs.needs_own_run(row), is_torn[place]);
        let is_unchosen = runs.is_of_unchosen_run(row);
        if let Some(by) = &mut contradictions[place] {
            let may_be_absent =
                row.references.iter().filter_map(Reference::scan).any(|it| merged.has_gap_at(it));
            by.is_explained |=
                is_unchosen || (!by.has_title && (needs_own_run || scans_mislead || may_be_absent));
        }
        let is_own_run = |fit: &SpectrumAgreement| {
            fit.title || fit.run || (fit.run_in_any_form && !runs.file_has_run_of(row))
        };
        found.take_if(|(fit, _)| !fit.plausible || (needs_own_run && !is_own_run(fit)));
        found.take_if(|(fit, _)| is_unchosen && !(fit.run_in_any_form && runs.file_is_merged()));
        // A title has shown that the table's numbers are not this run's scans.
        found.take_if(|(fit, _)| scans_mislead && !fit.title && !fit.position);
        found.take_if(|(fit, _)| is_torn && !fit.title && !fit.scan && !fit.position);
    }
    let is_doubted =
        |name| matches!(name, &Reference::PerhapsScan(_)) || doubted_scans.contains(name);
    let is_in_doubt =
        |place: usize| is_torn[place] || rows[place].references.iter().any(is_doubted);
    let explain = |(place, location): (usize, Location)| match (location, contradictions[place]) {
        (Location::Absent, Some(by)) if by.has_title => Location::Contradicted(by),
        (Location::Absent, _) if is_in_doubt(place) => Location::InDoubt,
        (Location::Absent, Some(by)) => Location::Contradicted(by),
        _ => location,
    };
    Ok(keep_surest(&best).into_iter().enumerate().map(explain).collect())
}

fn is_distant(row: &Match, record: &Record) -> bool {
    let both = row.precursor_mz.zip(record.precursor_mz);
    both.is_some_and(|(ours, theirs)| (ours - theirs).abs() > DISTANT_MZ)
}

fn is_in_window(row: &Match, record: &Record) -> bool {
    let of_peptide = || {
        let peptide = row.peptide.as_ref().ok().filter(|it| !it.has_hidden_mass())?;
        Some(peptide.known_mass() / f64::from(row.charge.known()?) + PROTON)
    };
    let both = row.precursor_mz.or_else(of_peptide).zip(record.precursor_mz);
    both.is_none_or(|(ours, theirs)| (ours - theirs).abs() <= MAX_ISOLATION_OFFSET_MZ)
}

/// A title that is a bare number shows nothing, since it may have been meant as the scan.
fn has_other_scan(row: &Match, record: &Record, scan: Option<u64>) -> bool {
    let is_other = |name: &Reference| matches!((name, scan), (Reference::Scan(named), Some(own)) if *named != own);
    let is_number = record.title.as_ref().is_some_and(|title| title.parse::<u64>().is_ok());
    !is_number && row.references.iter().any(is_other)
}

/// A spectrum goes to the rows that name it most surely. The others spoke of another one.
fn keep_surest(found: &[Option<(SpectrumAgreement, Location)>]) -> Vec<Location> {
    let mut surest: HashMap<u32, u8> = HashMap::new();
    for (fit, location) in found.iter().flatten() {
        if let Location::Entry(index) = location {
            let sureness = surest.entry(*index).or_default();
            *sureness = fit.sureness().max(*sureness);
        }
    }
    let location = |found: &Option<(SpectrumAgreement, Location)>| match *found {
        Some((fit, Location::Entry(index))) if fit.sureness() < surest[&index] => Location::Absent,
        Some((_, location)) => location,
        None => Location::Absent,
    };
    found.iter().map(location).collect()
}

fn names_of(record: &Record, scan: Option<u64>) -> Vec<Reference> {
    let position = record.position_in_file();
    let number = scan.map_or(Reference::Ordinal(position + 1), Reference::Scan);
    let title = record.title.clone().map(Reference::Title);
    title.into_iter().chain([number, Reference::Position(position)]).collect()
}

/// Every run has a scan 17. A table from another run must not put its peptides on this one's spectra.
fn fit(
    row: &Match,
    record: &Record,
    names: &[Reference],
    exact_precursors: bool,
) -> Option<SpectrumAgreement> {
    let charges_differ = row.charge.known().is_some()
        && record.charge.known().is_some()
        && row.charge.and(record.charge) == Charge::Several;
    let difference = row.precursor_mz.zip(record.precursor_mz).map(|(a, b)| (a - b).abs());
    let step = ISOTOPE_STEP / f64::from(row.charge.or(record.charge).known().unwrap_or(1));
    let is_same = difference.map(|difference| {
        (0..=3).any(|steps| (difference - f64::from(steps) * step).abs() <= SAME_PRECURSOR_MZ)
    });
    let is_near = match exact_precursors {
        true => is_same != Some(false),
        false => difference.is_none_or(|difference| difference <= MAX_PRECURSOR_DISAGREEMENT),
    };

    let (mut title, mut scan, mut ordinal, mut position) = (false, false, false, false);
    for name in names.iter().filter(|name| row.references.contains(name)) {
        match name {
            Reference::Title(_) => title = true,
            Reference::Scan(_) => scan = is_near && !charges_differ,
            Reference::Ordinal(_) => ordinal = is_same == Some(true) && !charges_differ,
            Reference::Position(_) => position = is_same != Some(false) && !charges_differ,
            Reference::PerhapsScan(_) => {}
        }
    }
    let run = record.title.as_deref().and_then(|title| run_in(title));
    (title || scan || ordinal || position).then(|| SpectrumAgreement {
        title,
        plausible: is_near,
        run: run.is_some() && run == titled_run(row),
        run_in_any_form: false,
        scan,
        ordinal,
        position,
        charge: !charges_differ,
        precursor: is_same == Some(true),
    })
}
