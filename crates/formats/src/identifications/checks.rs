//! Holding a match against its engine's mass and its spectrum, and a table against its run.

use super::TableRules;
use super::row::{ISOTOPE_STEP, MAX_PRECURSOR_DISAGREEMENT, Match};
use crate::fields::Charge;
use crate::peptide::{
    Composition, EXACT_DA, Ions, Measured, PROTON, Peptide, PeptideError, Rival, SEARCH_TOLERANCE,
    Tolerance, median,
};
use crate::problem::Fault;
use crate::readers::Readers;
use crate::record::{Record, peptide_fault};
use crate::text::excerpt;

/// A match on one spectrum.
#[derive(Clone)]
pub(super) struct Checked {
    /// With its fixed modifications, and its own m/z.
    pub outcome: Result<(Peptide, f64), Fault>,
    pub charge: Charge,
    /// It was isolated along with the ion that the instrument chose.
    pub is_second_peptide: bool,
    /// Its mass is not that ion's, even but for isotopes.
    pub is_inexact: bool,
    /// What an open search has found the peptide to lack.
    pub shift: Option<f64>,
    /// What the precursor and the ions show it to lack.
    pub unreported: Option<Rival>,
    pub ions: Option<Ions>,
    pub measured: Option<Measured>,
}

pub(super) fn check(row: &Match, record: &Record, rules: &TableRules) -> Checked {
    let charge = row.charge.or(record.charge);
    let distance = row.precursor_mz.zip(record.precursor_mz).map_or(0.0, |(a, b)| (a - b).abs());
    let is_second_peptide = distance > MAX_PRECURSOR_DISAGREEMENT
        || record.charge.known().is_some_and(|own| charge.known().is_some_and(|it| it != own));
    let outcome = weigh(row, record, charge, rules);
    let mut checked = Checked {
        outcome,
        charge,
        is_second_peptide,
        is_inexact: false,
        shift: None,
        unreported: None,
        ions: None,
        measured: None,
    };
    match (&checked.outcome, charge.known(), record.precursor_mz) {
        (Ok((peptide, mz)), Some(charge), Some(chosen)) if rules.peptides.checks_masses() => {
            let steps = (chosen - mz) * f64::from(charge) / ISOTOPE_STEP;
            checked.is_inexact = (steps - steps.round()).abs() > 0.05 || steps.abs() > 4.0;
            let mass = (mz - PROTON) * f64::from(charge);
            checked.shift = row.delta_mass.filter(|&delta| {
                let is_in_peptide = (chosen - mz).abs() * f64::from(charge) <= EXACT_DA;
                !is_in_peptide && !is_of_isotopes(delta, mass)
            });
            let (parts, readers) =
                (Composition::of(peptide.proforma()).ok(), rules.peptides.readers);
            let peaks = [&record.peaks.mz[..], &record.peaks.intensity[..]];
            let is_weighed =
                readers > Readers::Of040 && !is_second_peptide && !peptide.has_hidden_mass();
            checked.measured = parts.as_ref().filter(|_| is_weighed).map(|parts| {
                let (excess, peaks) =
                    ((chosen - mz) * f64::from(charge), (!rules.skips_ions).then_some(peaks));
                Measured::new(parts, mass, excess, charge, peaks)
            });
            let parts = parts.filter(|_| !rules.skips_ions);
            checked.ions = parts.as_ref().map(|parts| Ions::count(parts, mass, charge, peaks));
            let excesses = [row.precursor_mz.unwrap_or(chosen), chosen]
                .map(|it| (it - mz) * f64::from(charge));
            let parts = parts.filter(|_| !peptide.has_hidden_mass());
            match parts
                .and_then(|parts| Rival::find(readers, &parts, mass, excesses, charge, peaks))
            {
                Some(rival @ Rival::Misnamed { .. }) => {
                    checked.outcome = Err(Fault::Cell(format!(
                        "the precursor and the ions of \"{}\" show {rival}. \
                         Write its name or its exact mass into the peptide, or remove the row",
                        excerpt(&row.notation)
                    )));
                }
                rival => checked.unreported = rival,
            }
        }
        (Err(Fault::Mass { .. }), ..) => checked.is_inexact = true,
        _ => {}
    }
    if let Ok((_, mz)) = &mut checked.outcome {
        *mz = record.precursor_mz.filter(|_| rules.keeps_precursors).unwrap_or(*mz);
    }
    checked
}

/// Takes the run's own error of calibration off the differences that the engine found.
pub(super) fn remove_bias(rows: &mut [Match]) {
    const FEWEST_ROWS: usize = 10;
    let mass_of = |row: &Match| {
        row.calculated_mass.or_else(|| Some(row.peptide.as_ref()?.as_ref().ok()?.known_mass()))
    };
    let errors = rows.iter().filter_map(|row| Some(row.delta_mass? / mass_of(row)?));
    let errors = Vec::from_iter(errors.filter(|error| error.abs() <= SEARCH_TOLERANCE));
    if errors.len() >= FEWEST_ROWS
        && let Some(bias) = median(errors)
    {
        for row in rows {
            row.delta_mass = row.delta_mass.map(|it| it - bias * mass_of(row).unwrap_or(0.0));
        }
    }
}

/// If most differences are no isotope steps, the measured masses are only the centres of isolation
/// windows, or an ion trap's, and show no shift.
pub(super) fn forget_differences_of_windows(rows: &mut [Match]) {
    let is_off = |row: &&Match| {
        row.delta_mass
            .zip(row.calculated_mass)
            .is_some_and(|(delta, mass)| !is_of_isotopes(delta, mass))
    };
    if 2 * rows.iter().filter(is_off).count() > rows.len() {
        rows.iter_mut().for_each(|row| row.delta_mass = None);
    }
}

/// Whether isotope steps explain a difference from a peptide's `mass`, and better than an amide does.
fn is_of_isotopes(delta: f64, mass: f64) -> bool {
    let steps = (delta.abs() / ISOTOPE_STEP).round();
    let short = steps * ISOTOPE_STEP - delta.abs();
    // Engines allow for one step down. Two are a disulfide.
    (delta > 0.0 || steps <= 1.0)
        && short.abs() <= EXACT_DA.max(mass * SEARCH_TOLERANCE)
        && (steps == 0.0 || short < (ISOTOPE_STEP - Rival::DEAMIDATION) / 2.0)
}

fn weigh(
    row: &Match,
    record: &Record,
    charge: Charge,
    rules: &TableRules,
) -> Result<(Peptide, f64), Fault> {
    let fixed = &rules.peptides.fixed;
    let miss = |it: &Peptide| match (
        row.calculated_mass,
        row.precursor_mz.or(record.precursor_mz),
        charge,
    ) {
        (Some(calculated), ..) if it.may_weigh(calculated, fixed) => -1.0,
        (_, Some(mz), Charge::One(charge)) => it.miss(mz, charge, fixed),
        _ => 0.0,
    };
    let written =
        row.peptide.clone().unwrap_or(Err(PeptideError::Empty)).map(|it| it.best_reading(miss));
    let written = written.and_then(Peptide::without_lost_methionine);
    let written = written.map_err(|error| peptide_fault(&row.notation, error))?;
    if let Some(fault) = &row.fault {
        // It is reported at its spectrum, in the run.
        let place = row.line.map(|line| format!("line {line} of the table: ")).unwrap_or_default();
        return Err(Fault::Cell(format!("{place}{fault}")));
    }
    let peptide = written.clone().with_fixed(fixed).map_err(Fault::WithFixed)?;
    let chosen = record.precursor_mz.ok_or(Fault::NoPrecursor("it in the run"))?;
    let charge = charge.known().ok_or(Fault::NoSingleCharge)?;
    let measured = [row.precursor_mz.unwrap_or(chosen), chosen];
    let mz_of = |mass: f64| mass / f64::from(charge) + PROTON;
    let name = excerpt(peptide.proforma());
    if !rules.peptides.checks_masses() {
        return Ok((peptide, chosen));
    }
    if peptide.has_hidden_mass() {
        let calculated = row.calculated_mass.map(mz_of);
        let is_near = |mz: &f64| (mz - measured[0]).abs() <= MAX_PRECURSOR_DISAGREEMENT;
        return Ok((peptide, calculated.filter(is_near).unwrap_or(measured[0])));
    }

    let own_mz = mz_of(peptide.known_mass());
    let is_exact =
        |mz: &f64| (mz - own_mz).abs() * f64::from(charge) <= EXACT_DA + peptide.rounding();
    if let Some(shift) = row.observed_shift.as_ref().filter(|_| !measured.iter().any(is_exact)) {
        return Err(Fault::Cell(format!(
            "{shift}, and \"{name}\" does not have its precursor's very mass. Write the shift with \
             its site into Assigned Modifications, or remove the row. If the peptides are complete, \
             pass --column observed_modifications=none"
        )));
    }
    let is_own = |mz: &f64| (mz - own_mz).abs() * f64::from(charge) < 0.5;
    let unread = row.remark.as_ref().filter(|_| !measured.iter().any(is_own));
    if let [Some(mismatch), Some(_)] = measured.map(|mz| peptide.mismatch(mz, charge)) {
        let fault = Fault::Mass { peptide: name, mismatch };
        return Err(
            unread.map_or(fault.clone(), |it| Fault::Cell(format!("{fault}. {}", hint(it))))
        );
    }
    match (row.calculated_mass, unread) {
        (Some(calculated), _) if !written.may_weigh(calculated, fixed) => {
            return Err(Fault::CalculatedMass {
                peptide: name,
                own: peptide.known_mass(),
                calculated,
            });
        }
        // What is not read may be a deamidation, which would pass for an isotope peak.
        (None, Some(remark)) => {
            let doubt = format!("\"{name}\" does not have its precursor's very mass");
            return Err(Fault::Cell(format!("{doubt}. {}", hint(remark))));
        }
        _ => {}
    }
    let rounding = peptide.rounding();
    // A modification that is known only as `+123` gives no better m/z than the instrument does.
    let is_same = |mz: &f64| (mz - own_mz).abs() * f64::from(charge) <= rounding;
    let stated = row.calculated_mass.map(mz_of).into_iter().chain(measured).find(is_same);
    Ok((peptide, stated.filter(|_| rounding > 0.001).unwrap_or(own_mz)))
}

fn hint(remark: &str) -> String {
    format!(
        "{remark}, and may name a modification that the peptide lacks. Write it into the peptide, \
         or say which column lists the sites with --column modifications=NAME. If the peptides are \
         complete, pass --column modifications=none"
    )
}

/// Why a table cannot be trusted for its run. About one in a thousand of another run's matches has
/// the right mass by chance, so it is not enough to leave out those that have not.
pub(super) fn objection<'a>(
    best: impl Iterator<Item = &'a Checked>,
    contradicted: usize,
    tolerance: Tolerance,
) -> Option<String> {
    let (mut sound, mut weak, mut misfits) = (0, 0, contradicted);
    for checked in best {
        match (&checked.outcome, checked.ions) {
            (Err(Fault::Mass { .. }), _) => misfits += 1,
            (Err(_), _) => {}
            (_, Some(ions)) if !ions.beats_reversed(tolerance) => weak += 1,
            _ => sound += 1,
        }
    }
    let counts = format!("{sound} of its {} matches fit their spectra", sound + weak + misfits);
    (sound < weak + misfits).then(|| match misfits > weak {
        true => format!(
            "{counts}, and {misfits} contradict them by precursor or mass. Give this run's own \
             table, and name with --fixed-modification any modification that it leaves out. If it \
             holds several runs, name them in a column called run"
        ),
        false => format!(
            "{counts}: {weak} explain the peaks no better than their reversed peptides. Give this \
             run's own table, and centroided spectra. If the spectra have few b and y ions, as those \
             of ETD and of glycopeptides do, pass --skip-ion-check"
        ),
    })
}
