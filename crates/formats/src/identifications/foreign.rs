//! Noticing that a table is another run's, wholly or in part.
//!
//! About one in a thousand of another run's matches fits by chance, and then looks like any other.
//! So it is not enough to leave out those that do not fit: the table is refused.

use std::collections::{HashMap, HashSet};

use super::locate::{DISTANT_MZ, Location, MAX_PRECURSOR_DISAGREEMENT};
use super::table::Match;
use crate::peptide::{FixedModification, PROTON};
use crate::record::Record;

/// Fewer may be slips in the run's own table.
const STRAYS_OF_ANOTHER_RUN: usize = 3;
/// Tried for a match that states none.
const MAX_USUAL_CHARGE: u8 = 6;
/// A mass that is missing from fewer of the unchecked matches than one in so many may be chance.
const UNCHECKED_PER_SHARED_MASS: usize = 50;

/// What a run's spectra say about a table.
#[derive(Default)]
pub(super) struct Testimony {
    /// How many matches agree with their spectra in precursor, charge and the peptide's mass.
    fitting: usize,
    /// The matches with neither a stated precursor nor a known mass, by how many daltons their peptides lack.
    unchecked: HashMap<i64, usize>,
    /// How many do not. One whose spectrum is absent shows nothing: the run may be an excerpt.
    pub contradicted: usize,
    /// The spectra that are named by a match of a distant precursor, which nothing else marks as another run's.
    strays: HashSet<u32>,
}

impl Testimony {
    /// A chimeric spectrum's further matches lie in its isolation window, and another run's lie anywhere.
    pub fn of(unlocated: &[(Match, Location)], located: &HashMap<u32, Vec<Match>>) -> Self {
        let (mut rows, mut spectra, mut strays) = (0, HashSet::new(), HashSet::new());
        for (row, location) in unlocated {
            let Location::Contradicted(by) = location else { continue };
            // An m/z that comes from the peptide is less sure: the table may leave out modifications.
            if !by.is_in_window && row.precursor_mz.is_some() {
                rows += 1;
            } else if !by.is_in_window || !located.contains_key(&by.entry) {
                spectra.insert(by.entry);
            }
            if !by.is_explained {
                strays.insert(by.entry);
            }
        }
        Self { contradicted: rows + spectra.len(), strays, ..Self::default() }
    }

    /// For a match that became an entry, with what [`unchecked_mass`] gave.
    pub fn add_entry(&mut self, unchecked_mass: Option<f64>) {
        match unchecked_mass {
            Some(mass) => *self.unchecked.entry(mass.round() as i64).or_default() += 1,
            None => self.fitting += 1,
        }
    }

    /// In a run's own table an unknown label weighs the same every time. In another's it may seem to weigh anything.
    fn unchecked_that_agree(&self) -> usize {
        let least = self.unchecked.values().sum::<usize>().div_ceil(UNCHECKED_PER_SHARED_MASS);
        self.unchecked.values().filter(|&&count| count >= least.max(2)).sum()
    }

    /// Without a stated precursor, a distant peptide may only lack a modification. It is a stray
    /// if the spectrum is also named by a peptide of its own m/z.
    pub fn add_rivals(&mut self, record: &Record, rows: &[Match], fixed: &[FixedModification]) {
        let Some(own_mz) = record.precursor_mz.filter(|_| rows.len() > 1) else { return };
        let distance = |row: &Match| {
            if let Some(stated) = row.precursor_mz {
                return Some((stated - own_mz).abs());
            }
            let peptide = row.peptide.clone().ok()?.with_fixed(fixed).ok()?;
            let mass = (!peptide.has_hidden_mass()).then_some(peptide.known_mass())?;
            let charges = row.charge.known().map_or(1..=MAX_USUAL_CHARGE, |known| known..=known);
            let at_charge = |charge| (mass / f64::from(charge) + PROTON - own_mz).abs();
            charges.map(at_charge).reduce(f64::min)
        };
        let distances = Vec::from_iter(rows.iter().filter_map(distance));
        if distances.iter().any(|&it| it <= MAX_PRECURSOR_DISAGREEMENT)
            && distances.iter().any(|&it| it > DISTANT_MZ)
        {
            self.strays.insert(record.index);
        }
    }

    /// Why the table cannot be trusted for the run in `file`.
    pub fn objection(&self, file: &str) -> Option<String> {
        let fitting = self.fitting + self.unchecked_that_agree();
        let (contradicted, strays) = (self.contradicted, self.strays.len());
        if contradicted > fitting {
            return Some(format!(
                "{contradicted} of its matches contradict their spectra in {file} by precursor, \
                 charge or mass, and the {fitting} that fit may do so by chance; give this run's \
                 own table, and name with --fixed-modification any modification that it leaves out"
            ));
        }
        // Without a contradiction, every stray has lost to a better match, as a lower rank does.
        (contradicted > 0 && strays >= STRAYS_OF_ANOTHER_RUN).then(|| {
            format!(
                "it seems to hold several runs: {strays} spectra in {file} have a match that is \
                 over {DISTANT_MZ} m/z from their precursor, and more such matches may fit by \
                 chance; name the runs in a column called file, or keep only this run's rows"
            )
        })
    }
}

/// What an identified spectrum's precursor weighs beyond its peptide, if that has a part of unknown mass.
pub(super) fn unchecked_mass(record: &Record) -> Option<f64> {
    let peptide = record.sound_peptide().filter(|peptide| peptide.has_hidden_mass())?;
    let mass = (record.precursor_mz? - PROTON) * f64::from(record.charge.known()?);
    Some(mass - peptide.known_mass())
}
