//! How well a spectrum's peaks bear out a peptide. `journal/dialects.md` has the measurements.

use super::{Composition, PROTON, WATER, residue_mass};

const STRONGEST_PEAKS: usize = 50;
/// Below lie reporter ions, immonium ions and the y1 that all tryptic peptides share.
const LOWEST_MZ: f64 = 150.0;
pub(super) const TOLERANCES: [f64; 2] = [0.02, 0.5];
pub(super) const MIN_IONS: u8 = 4;
/// How many more peaks one peptide must explain than another, to be the better.
const LEAD: i64 = 2;
const PHOSPHORIC_ACID: f64 = 97.976_896;

/// The peaks that the b and y ions explain, at each of the tolerances.
#[derive(Clone, Copy)]
pub(crate) struct Ions {
    forward: [u8; 2],
    reversed: [u8; 2],
}

impl Ions {
    /// `mass` is the precursor's, which tells what the unknown parts of the peptide weigh.
    pub fn count(peptide: &Composition, mass: f64, charge: u8, peaks: [&[f64]; 2]) -> Self {
        let (peaks, (residues, shifts)) = (strongest(peaks), ladder(peptide, mass));
        let explained = |residues: &[f64], tolerance: f64| {
            count_explained(&peaks, &ions_of(residues, &shifts, charge), tolerance)
        };
        let mut backwards = residues.clone();
        backwards[..residues.len() - 1].reverse();
        Self {
            forward: TOLERANCES.map(|tolerance| explained(&residues, tolerance)),
            reversed: TOLERANCES.map(|tolerance| explained(&backwards, tolerance)),
        }
    }

    pub fn found(self, tolerance: Tolerance) -> u8 {
        self.forward[tolerance.0]
    }

    fn lead(self, tolerance: Tolerance) -> i64 {
        i64::from(self.found(tolerance)) - i64::from(self.reversed[tolerance.0])
    }

    pub fn beats_reversed(self, tolerance: Tolerance) -> bool {
        self.lead(tolerance).max(self.lead(Tolerance(0))) >= LEAD
    }

    /// A few spectra of a run may be an ion trap's. They need a long lead at the wide tolerance.
    pub fn are_enough(self, tolerance: Tolerance) -> bool {
        self.found(tolerance) >= MIN_IONS || self.lead(Tolerance(1)) >= 3 * LEAD
    }
}

/// A place in [`TOLERANCES`].
#[derive(Clone, Copy)]
pub(crate) struct Tolerance(pub(super) usize);

impl Tolerance {
    /// The narrow one, if it finds nine in ten of the ions that the wide one finds beyond chance.
    pub fn of_run(matches: impl Iterator<Item = Ions> + Clone) -> Self {
        let lead = |tolerance| matches.clone().map(|it| it.lead(Self(tolerance))).sum::<i64>();
        Self(usize::from(10 * lead(0) < 9 * lead(1)))
    }

    pub fn in_daltons(self) -> f64 {
        TOLERANCES[self.0]
    }
}

/// The m/z of the peaks that count.
pub(super) fn strongest([mz, intensity]: [&[f64]; 2]) -> Vec<f64> {
    let mut peaks = Vec::from_iter(mz.iter().zip(intensity).map(|(&a, &b)| (a, b)));
    peaks.retain(|&(mz, intensity)| mz >= LOWEST_MZ && intensity > 0.0);
    peaks.sort_by(|a, b| b.1.total_cmp(&a.1));
    peaks.into_iter().take(STRONGEST_PEAKS).map(|(mz, _)| mz).collect()
}

pub(super) fn count_explained(peaks: &[f64], ions: &[f64], tolerance: f64) -> u8 {
    peaks.iter().filter(|&mz| ions.iter().any(|ion| (ion - mz).abs() <= tolerance)).count() as u8
}

/// The mass at each residue, and what a fragment may weigh more or less, wherever it was cut.
pub(super) fn ladder(peptide: &Composition, mass: f64) -> (Vec<f64>, Vec<f64>) {
    let mut residues = Vec::from_iter(peptide.sequence.bytes().map(residue_mass));
    let mut unknown = Vec::from_iter(peptide.sequence.match_indices('X').map(|(at, _)| at));
    let mut unplaced = 0.0;
    for modification in &peptide.modifications {
        match (modification.position.map(|at| at.clamp(1, residues.len()) - 1), modification.mass) {
            (Some(at), Some(added)) => residues[at] += added,
            (Some(at), None) => unknown.push(at),
            (None, added) => unplaced += added.unwrap_or(0.0),
        }
    }
    let share = (mass - residues.iter().sum::<f64>() - WATER - unplaced) / unknown.len() as f64;
    unknown.into_iter().for_each(|at| residues[at] += share);
    let mut shifts = vec![0.0];
    shifts.extend((unplaced != 0.0).then_some(unplaced));
    let has_phosphate = peptide.modifications.iter().any(|it| it.name == "Phospho");
    shifts.extend(has_phosphate.then_some(-PHOSPHORIC_ACID));
    (residues, shifts)
}

/// At up to three charges, and fewer than the precursor's.
pub(super) fn ions_of(residues: &[f64], shifts: &[f64], charge: u8) -> Vec<f64> {
    let (whole, mut front, mut ions) = (residues.iter().sum::<f64>() + WATER, 0.0, Vec::new());
    for residue in &residues[..residues.len() - 1] {
        front += residue;
        for mass in shifts.iter().flat_map(|shift| [front + shift, whole - front + shift]) {
            ions.extend((1..charge.clamp(2, 4)).map(|charge| mass / f64::from(charge) + PROTON));
        }
    }
    ions
}
