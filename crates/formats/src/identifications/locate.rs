//! Finding each row's spectrum, in a first pass over the run.
//!
//! A merged file has one scan number several times, so no spectrum can be chosen before all are seen.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use super::TableRules;
use super::agreement::Agreement;
use super::checks::{Checked, check};
use super::row::{ISOTOPE_STEP, MAX_PRECURSOR_DISAGREEMENT, Match};
use super::table::RunRows;
use super::titled_runs::{TitledRuns, run_in, titled_run};
use crate::fields::Charge;
use crate::numbered_names::NameSurvey;
use crate::record::Record;
use crate::reference::Reference;

/// A place in the file says little, so the precursors must then be the same but for isotopes.
const SAME_PRECURSOR_MZ: f64 = 0.03;
/// How far from its centre a wide isolation window reaches.
const MAX_ISOLATION_OFFSET_MZ: f64 = 25.0;

/// Where a row's spectrum is.
#[derive(Clone)]
pub(super) enum Location {
    /// The entry of this index.
    Entry(u32, Box<Checked>),
    Absent,
    /// An entry has its name or number, but another precursor.
    Contradicted,
    /// Several entries fit equally well.
    Ambiguous,
    /// It is absent, unless a number in a title is a scan after all.
    InDoubt,
}

/// One location for each row.
pub(super) fn locate(
    table: &RunRows,
    records: impl Iterator<Item = Record>,
    file: &Path,
    survey: &NameSurvey,
    rules: &TableRules,
) -> Result<Vec<Location>, String> {
    let rows = &table.matches;
    let mut places: HashMap<&Reference, Vec<usize>> = HashMap::new();
    for (place, row) in rows.iter().enumerate() {
        row.references.iter().for_each(|name| places.entry(name).or_default().push(place));
    }
    let mut runs = TitledRuns::of(rows);
    let mut found: Vec<(Option<Agreement>, Location)> = vec![(None, Location::Absent); rows.len()];
    let (mut scans_mislead, mut doubted_scans) = (false, HashSet::new());
    for record in records {
        let name = record.numbered_name();
        let scan = record.stated_scan().or_else(|| survey.scan(name?));
        let doubted = name.filter(|_| scan.is_none()).map(|name| Reference::Scan(name.scan));
        doubted_scans.extend(doubted.filter(|scan| places.contains_key(scan)));
        let position = record.position_in_file();
        // Its title may name another scan than its place does. Only the ions can then tell.
        let ordinal = (name.is_none() || !rules.skips_ions).then_some(position + 1);
        let number = scan.map(Reference::Scan).or(ordinal.map(Reference::Ordinal));
        // Waters counts the scans anew in each function, so an engine may number the spectra itself.
        let is_of_function = record.title.as_ref().is_some_and(|it| it.contains("function="));
        let place = ordinal.filter(|_| is_of_function && scan.is_some()).map(Reference::Ordinal);
        let names = [record.title.clone().map(Reference::Title), number, place];
        let names =
            Vec::from_iter(names.into_iter().flatten().chain([Reference::Position(position)]));
        record.title.iter().for_each(|title| runs.add_title_of_file(title));
        for &place in names.iter().filter_map(|name| places.get(name)).flatten() {
            let (row, (known, location)) = (&rows[place], &mut found[place]);
            let mut fit = fit(row, &record, &names, table.is_declared_twice, rules);
            fit.run_in_any_form = runs.is_same_run(row, record.title.as_deref());
            scans_mislead |= fit.title && fit.plausible && has_other_scan(row, &record, scan);
            if Some(fit) > *known {
                *known = Some(fit);
                *location = match fit.plausible {
                    true => Location::Entry(record.index, Box::new(check(row, &record, rules))),
                    false => Location::Contradicted,
                };
            } else if Some(fit) == *known
                && matches!(location, Location::Entry(index, _) if *index != record.index)
            {
                *location = Location::Ambiguous;
            }
        }
    }

    runs.choose(file)?;
    let mut surest: HashMap<u32, u8> = HashMap::new();
    for (row, (fit, location)) in rows.iter().zip(&mut found) {
        // A title may have shown that the table's numbers are not this run's scans.
        let is_of_other = fit.is_some_and(|fit| {
            !runs.allow(row, fit) || (scans_mislead && !fit.title && !fit.position)
        });
        if is_of_other {
            *location = Location::Absent;
        }
        let is_doubted =
            |name| matches!(name, &Reference::PerhapsScan(_)) || doubted_scans.contains(name);
        match (fit, &*location) {
            (Some(fit), Location::Entry(index, _)) => {
                let sureness = surest.entry(*index).or_default();
                *sureness = fit.sureness().max(*sureness);
            }
            (_, Location::Absent) if row.references.iter().any(is_doubted) => {
                *location = Location::InDoubt;
            }
            _ => {}
        }
    }
    // A spectrum goes to the rows that name it most surely. The others spoke of another one.
    let settle = |found: (Option<Agreement>, Location)| match found {
        (Some(fit), Location::Entry(index, _)) if fit.sureness() < surest[&index] => {
            Location::Absent
        }
        (_, location) => location,
    };
    Ok(found.into_iter().map(settle).collect())
}

/// A title that is a bare number shows nothing, since it may have been meant as the scan.
fn has_other_scan(row: &Match, record: &Record, scan: Option<u64>) -> bool {
    let is_other = |name: &Reference| matches!((name, scan), (Reference::Scan(named), Some(own)) if *named != own);
    let is_number = record.title.as_ref().is_some_and(|title| title.parse::<u64>().is_ok());
    !is_number && row.references.iter().any(is_other)
}

/// Every run has a scan 17. With `exact_precursors`, not even a title excuses another m/z.
fn fit(
    row: &Match,
    record: &Record,
    names: &[Reference],
    exact_precursors: bool,
    rules: &TableRules,
) -> Agreement {
    let charge = row.charge.known().is_none()
        || record.charge.known().is_none()
        || row.charge.and(record.charge) != Charge::Several;
    let difference = row.precursor_mz.zip(record.precursor_mz).map(|(a, b)| (a - b).abs());
    let step = ISOTOPE_STEP / f64::from(row.charge.or(record.charge).known().unwrap_or(1));
    let is_same = difference.map(|difference| {
        (0..=3).any(|steps| (difference - f64::from(steps) * step).abs() <= SAME_PRECURSOR_MZ)
    });
    let is_within = |limit| match exact_precursors {
        true => is_same != Some(false),
        false => difference.is_none_or(|difference| difference <= limit),
    };
    let is_near = is_within(MAX_PRECURSOR_DISAGREEMENT);
    // Only its ions can vouch for another peptide of the window.
    let may_be_second = !rules.skips_ions && is_within(MAX_ISOLATION_OFFSET_MZ);

    let (mut title, mut scan, mut ordinal, mut position) = (false, false, false, false);
    for name in names.iter().filter(|name| row.references.contains(name)) {
        match name {
            Reference::Title(_) => title = true,
            Reference::Scan(_) => scan = (is_near && charge) || may_be_second,
            Reference::Ordinal(_) => ordinal = is_same == Some(true) && charge,
            Reference::Position(_) => position = is_same != Some(false) && charge,
            Reference::PerhapsScan(_) => {}
        }
    }
    let run = record.title.as_deref().and_then(run_in);
    Agreement {
        title,
        plausible: (is_near || may_be_second) && (title || scan || ordinal || position),
        run: run.is_some() && run == titled_run(row),
        run_in_any_form: false,
        near: is_near && charge,
        scan,
        ordinal,
        position,
        charge,
        precursor: is_same == Some(true),
        has_run: run.is_some(),
    }
}
