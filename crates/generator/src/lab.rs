//! The spectra of one lab.

use std::ops::Range;

use spectra::{Entry, Peaks, Spectrum, precursor_key};

use crate::peptide::Peptide;
use crate::proteome::{COMMON_SHARE, Proteome, RARE_ORGANISMS};
use crate::random::{Random, exp, mix};
use crate::scan::{FRAGMENT_ERROR, Scan, Setup};
use crate::{MassSlice, NarrowRanges};

/// Combinations of instrument, method and sample in one lab.
const SETUPS: u64 = 16;
/// The width of a specialist's band, in m/z.
const SPECIALTY: f64 = 100.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LabProfile {
    /// Holds only precursors in one band of 100 m/z, which routing can exploit.
    pub specialist: bool,
    /// Emits only the peaks that preparation keeps, at its precision, to save disk.
    pub prepared_only: bool,
}

/// Random access to every entry that a lab will ever deposit.
#[derive(Clone, Debug)]
pub struct LabSource {
    seed: u64,
    common: Proteome,
    organisms: [u64; 2],
    rare: [Proteome; 2],
    slice: Option<MassSlice>,
    band: Range<f64>,
    prepared_only: bool,
    fragment_error: f64,
    has_replicates: bool,
}

impl LabSource {
    pub(crate) fn new(world: u64, lab_index: u32, profile: LabProfile) -> Self {
        let seed = mix(mix(world, 10), u64::from(lab_index));
        let mut random = Random::new(seed);
        let organisms = [(); 2].map(|()| random.below(RARE_ORGANISMS));
        let rare = organisms.map(|organism| Proteome::rare(world, organism));
        let from = 400.0 + random.below(500) as f64;
        let band = if profile.specialist { from..from + SPECIALTY } else { 0.0..f64::INFINITY };
        let common = Proteome::common(world);
        Self {
            seed,
            common,
            organisms,
            slice: None,
            rare,
            band,
            prepared_only: profile.prepared_only,
            fragment_error: FRAGMENT_ERROR,
            has_replicates: true,
        }
    }

    /// The same lab with an instrument whose fragments have this deviation, and not 1.7 ppm.
    pub fn with_fragment_error_ppm(self, ppm: f64) -> Self {
        Self { fragment_error: ppm * 1e-6, ..self }
    }

    /// A lab that measures a new random peptide every time, as a consensus library seems to.
    pub fn without_replicates(self) -> Self {
        Self { has_replicates: false, ..self }
    }

    /// The same lab with only the precursors of `slice`, whether it is a specialist or not.
    pub fn within(self, slice: &MassSlice) -> Self {
        Self { slice: Some(slice.clone()), ..self }
    }

    pub fn entry(&self, deposit: u32, index: u32) -> Entry {
        let scan = self.scan(deposit, index);
        let raw = scan.spectrum();
        let spectrum = if self.prepared_only { only_prepared(raw) } else { raw };
        Entry { index, peptide: scan.peptide.proforma(), usi: None, spectrum }
    }

    /// The precursor m/z and charge of [`Self::entry`], at a hundredth of its cost.
    pub fn precursor(&self, deposit: u32, index: u32) -> (f64, u8) {
        let scan = self.scan(deposit, index);
        (scan.precursor_mz, scan.peptide.charge)
    }

    /// The peptide of [`Self::entry`], without its peaks.
    pub fn peptide(&self, deposit: u32, index: u32) -> String {
        self.scan(deposit, index).peptide.proforma()
    }

    /// Spectra such as this lab would hold in `ranges` if it had `size` in all. They have its organisms
    /// and set-ups, but are not those of [`Self::entry`].
    pub fn entries_in(&self, ranges: &NarrowRanges, size: u64, mut emit: impl FnMut(Entry)) {
        let rare = self.rare.iter().map(|proteome| (proteome, (1.0 - COMMON_SHARE) / 2.0));
        let (mut random, mut index) = (Random::new(mix(self.seed, u64::MAX)), 0);
        for (proteome, share) in rare.chain([(&self.common, COMMON_SHARE)]) {
            ranges.visit_ranks(proteome, |rank, keys| {
                // The waits between events add up to a count with Poisson's distribution.
                let mut left = share * proteome.chance_of(rank) * size as f64;
                while {
                    left += (1.0 - random.unit()).ln();
                    left > 0.0
                } {
                    let setup = Setup(mix(!self.seed, random.below(SETUPS)));
                    let mut scan = Scan::new(proteome.peptide(rank), setup, &mut random);
                    scan.fragment_error = self.fragment_error;
                    if keys.contains(&precursor_key(scan.precursor_mz)) {
                        let (peptide, spectrum) = (scan.peptide.proforma(), scan.spectrum());
                        emit(Entry { index, peptide, usi: None, spectrum });
                        index += 1;
                    }
                }
            });
        }
    }

    pub(crate) fn scan(&self, deposit: u32, index: u32) -> Scan {
        let mut random = Random::new(mix(self.seed, u64::from(deposit) << 32 | u64::from(index)));
        let setup = Setup(mix(!self.seed, random.below(SETUPS)));
        if let Some(slice) = &self.slice {
            return slice.scan(self.organisms, setup, &mut random);
        }
        // The emptiest band holds one precursor in twenty.
        loop {
            let rare = &self.rare[random.below(2) as usize];
            let proteome = if random.chance(COMMON_SHARE) { &self.common } else { rare };
            let peptide = match self.has_replicates {
                true => proteome.draw(&mut random),
                false => Peptide::new(random.bits()),
            };
            let mut scan = Scan::new(peptide, setup, &mut random);
            scan.fragment_error = self.fragment_error;
            if self.band.contains(&scan.precursor_mz) {
                return scan;
            }
        }
    }
}

fn only_prepared(raw: Spectrum) -> Spectrum {
    let peaks = Peaks::prepare(&raw);
    let is_fragment = |mz: f64| (mz - raw.precursor_mz).abs() > 1.5;
    let mz_at = |&position: &u32| {
        let rounded = f64::from(position) / 1000.0;
        if is_fragment(rounded) {
            return rounded;
        }
        // Rounding would move this peak into the precursor's region, so it keeps its digits.
        let is_original = |mz: &f64| (mz - rounded).abs() < 0.001 && is_fragment(*mz);
        raw.mz.iter().copied().find(is_original).unwrap_or(rounded)
    };
    let mz = peaks.positions().iter().map(mz_at).collect();
    let intensity = peaks.weights().iter().map(|&weight| f64::from(weight).powi(2)).collect();
    Spectrum { mz, intensity, ..raw }
}

/// Sizes for `labs` labs that sum to `labs * mean`, the largest ten times the smallest.
pub fn lab_sizes(seed: u64, labs: usize, mean: u64) -> Vec<u64> {
    let step = std::f64::consts::LN_10 / labs.saturating_sub(1).max(1) as f64;
    let mut shares: Vec<f64> = (0..labs).map(|rank| exp(step * rank as f64)).collect();
    let mut random = Random::new(mix(seed, 11));
    for last in (1..labs).rev() {
        shares.swap(last, random.below(last as u64 + 1) as usize);
    }
    // Rounding the running total, not each size, keeps the sum exact.
    let per_share = (labs as u64 * mean) as f64 / shares.iter().sum::<f64>();
    let (mut running, mut given) = (0.0, 0);
    let sizes = shares.iter().map(|share| {
        running += share;
        let total = (running * per_share).round() as u64;
        total - std::mem::replace(&mut given, total)
    });
    sizes.collect()
}
