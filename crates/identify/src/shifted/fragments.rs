//! A spectrum's strongest fragments, as neutral masses and without their isotope peaks.

use api::QuerySpectrum;
use spectra::{FragmentTolerance, SearchOptions};

use crate::decoy::PRECURSOR_REGION;
use crate::evidence::ISOTOPE_STEP;
use crate::ions::{PROTON, neutral_mass, position_of};

const MAX_FRAGMENTS: usize = 60;
/// Of these, a third or so are isotope peaks.
const MAX_PEAKS: usize = 150;
/// Below lie reporter ions and immonium ions.
const LOWEST_MZ: f64 = 140.0;
const PRECURSOR_PPM: f64 = 20.0;
/// In m/z. Two peaks of one ion are measured more alike than either is accurate.
pub(super) const ISOTOPE_TOLERANCE: f64 = 0.01;
const CELLS: usize = 4096;
/// It is no fraction of 1 Da, since fragments lie near whole numbers, and would share their cells.
const CELLS_PER_DA: f64 = 13.7;

pub(super) struct Fragments {
    /// The precursor's, and how far off it may be.
    pub mass: f64,
    pub mass_tolerance: f64,
    pub charge: u8,
    pub isotope_errors: Vec<i8>,
    /// Each mass with a weight from 0 to 1, the lightest first. A peak without an isotope peak
    /// counts as singly charged.
    pub weighted: Vec<(f64, f64)>,
    /// The strongest peaks as they were measured, by rising m/z.
    peaks: Vec<(f64, f64)>,
    tolerance: FragmentTolerance,
    /// A bit for each [`cell_of`] a mass that is near one of `weighted`. Most masses are near none.
    cells: [u64; CELLS / 64],
}

/// The m/z and intensity of the strongest fragments, by rising m/z.
pub(super) fn strongest_peaks(query: &QuerySpectrum) -> Vec<(f64, f64)> {
    let mut peaks = Vec::from_iter(query.mz.iter().copied().zip(query.intensity.iter().copied()));
    peaks.retain(|&(mz, intensity)| {
        mz >= LOWEST_MZ && intensity > 0.0 && (mz - query.precursor_mz).abs() > PRECURSOR_REGION
    });
    keep_strongest(&mut peaks, MAX_PEAKS);
    peaks
}

/// The heavier a fragment, the more its second isotope peak may exceed its first.
pub(super) fn most_isotope_ratio(mass: f64) -> f64 {
    1.0 + mass / 500.0
}

fn cell_of(mass: f64) -> usize {
    (mass * CELLS_PER_DA) as u32 as usize
}

fn keep_strongest(peaks: &mut Vec<(f64, f64)>, count: usize) {
    peaks.sort_by(|a, b| b.1.total_cmp(&a.1).then(a.0.total_cmp(&b.0)));
    peaks.truncate(count);
    peaks.sort_by(|a, b| a.0.total_cmp(&b.0));
}

impl Fragments {
    pub fn of(query: &QuerySpectrum, options: &SearchOptions) -> Option<Fragments> {
        let charge = u8::try_from(query.charge?).ok().filter(|&it| it > 0)?;
        let peaks = strongest_peaks(query);
        let (mut is_taken, mut weighted) = (vec![false; peaks.len()], Vec::new());
        for (first, &(mz, mut intensity)) in peaks.iter().enumerate() {
            if is_taken[first] {
                continue;
            }
            let next = |from: usize, charge: f64| {
                let (wanted, most) =
                    (peaks[from].0 + ISOTOPE_STEP / charge, most_isotope_ratio(mz * charge));
                (from + 1..peaks.len())
                    .take_while(|&at| peaks[at].0 <= wanted + ISOTOPE_TOLERANCE)
                    .find(|&at| {
                        peaks[at].0 >= wanted - ISOTOPE_TOLERANCE
                            && peaks[at].1 <= most * peaks[from].1
                    })
            };
            let mut charges = (1..=charge.min(3)).rev().map(f64::from);
            let own = charges.find(|&it| next(first, it).is_some()).unwrap_or(1.0);
            for heavier in std::iter::successors(next(first, own), |&at| next(at, own)) {
                is_taken[heavier] = true;
                intensity += peaks[heavier].1;
            }
            weighted.push(((mz - PROTON) * own, intensity));
        }
        keep_strongest(&mut weighted, MAX_FRAGMENTS);
        let base = weighted.iter().map(|it| it.1).reduce(f64::max)?;
        weighted.iter_mut().for_each(|it| it.1 = (it.1 / base).sqrt());
        let mass = neutral_mass(query.precursor_mz, charge);
        let mut cells = [0; CELLS / 64];
        for &(own, _) in &weighted {
            // A tolerance does not fall with the mass.
            let reach = f64::from(options.fragment.reach(position_of(own + 1.0)) + 1) / 1000.0;
            let near = (cell_of(own - reach)..=cell_of(own + reach)).take(CELLS);
            near.for_each(|cell| cells[cell % CELLS / 64] |= 1 << (cell % 64));
        }
        Some(Fragments {
            cells,
            mass,
            mass_tolerance: mass * PRECURSOR_PPM / 1e6,
            charge,
            isotope_errors: options.isotope_errors.to_vec(),
            weighted,
            peaks,
            tolerance: options.fragment,
        })
    }

    /// In Da, for a singly charged fragment.
    pub fn tolerance_at(&self, mass: f64) -> f64 {
        f64::from(self.tolerance.reach(position_of(mass))) / 1000.0
    }

    /// The m/z and the intensity of the nearest peak, if it is within the tolerance.
    pub fn peak_near(&self, mz: f64) -> Option<(f64, f64)> {
        let next = self.peaks.partition_point(|it| it.0 < mz);
        let around = self.peaks[next.saturating_sub(1)..].iter().take(2);
        let nearest = around.min_by(|a, b| (a.0 - mz).abs().total_cmp(&(b.0 - mz).abs()));
        nearest.copied().filter(|it| (it.0 - mz).abs() <= self.tolerance_at(mz))
    }

    /// The weight of the strongest fragment of this mass, if there is one.
    pub fn weight_at(&self, mass: f64) -> Option<f64> {
        let strongest = |mass: f64| {
            let cell = cell_of(mass);
            if self.cells[cell % CELLS / 64] & 1 << (cell % 64) == 0 {
                return None;
            }
            let tolerance = self.tolerance_at(mass);
            let first = self.weighted.partition_point(|it| it.0 < mass - tolerance);
            let near = self.weighted[first..].iter().take_while(|it| it.0 <= mass + tolerance);
            near.map(|it| it.1).reduce(f64::max)
        };
        strongest(mass).or_else(|| (self.charge >= 3).then(|| strongest(mass / 2.0))?)
    }
}
