//! How a spectrum was measured, as far as its file says.

use std::collections::{HashMap, HashSet};

use spectra::Spectrum;

/// `None` always means that the file does not tell.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Acquisition {
    pub retention_time_s: Option<f64>,
    /// Whether the peaks are the raw signal, and not centroids.
    pub profile: Option<bool>,
    /// Whether the fragments were measured in an ion trap, and so only to about 0.5 Da.
    pub ion_trap: Option<bool>,
    /// The whole width of the isolation window, in m/z. It is wide in DIA.
    pub isolation_width: Option<f64>,
    /// Most of the file's spectra so far repeat an earlier one's isolation window, and so does this.
    pub is_in_cycle: bool,
    /// The file says that the instrument chose the precursor from a survey scan.
    pub is_dependent: bool,
}

/// It follows a count of spectra.
pub const DIA_ADVICE: &str = "have a wide or fixed isolation window, as in DIA, so their precursor is not a peptide's. A search that finds nothing for them does not show that no lab has their peptides. Deconvolute the run first, for example with DIA-Umpire";

/// Notices a method that goes through the same windows again and again, however narrow they are.
#[derive(Default)]
pub(crate) struct WindowCycle {
    centres: HashSet<u64>,
    spectra: u64,
    repeats: u64,
}

impl WindowCycle {
    /// A targeted method repeats its windows too, but they are at most this wide, and have a charge.
    const WIDEST_TARGETED_WINDOW: f64 = 2.0;
    const MOST_WINDOWS: usize = 10_000;

    pub fn is_repeated(&mut self, centre: f64, width: f64, has_charge: bool) -> bool {
        let may_be_dia = width > Self::WIDEST_TARGETED_WINDOW || !has_charge;
        let is_repeat = may_be_dia && self.centres.contains(&centre.to_bits());
        if self.centres.len() < Self::MOST_WINDOWS {
            self.centres.insert(centre.to_bits());
        }
        (self.spectra, self.repeats) = (self.spectra + 1, self.repeats + u64::from(is_repeat));
        is_repeat && 2 * self.repeats > self.spectra
    }
}

/// Notices DIA in a format that has no isolation windows: no spectrum has a charge, and the same
/// precursors come in the same order again and again.
#[derive(Default)]
pub(crate) struct PrecursorCycle {
    successors: HashMap<u64, u64>,
    last: u64,
    /// The spectra since the order last changed.
    in_order: usize,
}

impl PrecursorCycle {
    const WINDOWS: std::ops::RangeInclusive<usize> = 4..=1000;
    const LEAST_CYCLES: usize = 20;

    pub fn is_cycling(&mut self, spectrum: &Spectrum) -> bool {
        if spectrum.charge.is_some() || self.successors.len() > *Self::WINDOWS.end() {
            *self = PrecursorCycle::default();
            return false;
        }
        let next = spectrum.precursor_mz.to_bits();
        let is_as_before = self.successors.insert(self.last, next) == Some(next);
        (self.last, self.in_order) = (next, if is_as_before { self.in_order + 1 } else { 0 });
        Self::WINDOWS.contains(&self.successors.len())
            && self.in_order >= Self::LEAST_CYCLES * self.successors.len()
    }
}

impl Acquisition {
    /// Whether it was measured by data-independent acquisition, as far as the file shows.
    pub fn is_dia(&self) -> bool {
        /// Data-dependent methods have windows of several m/z too. Up to this width, only the
        /// cycle tells the two apart.
        const WIDEST_DDA_WINDOW: f64 = 15.0;
        let is_wide = self.isolation_width.is_some_and(|width| width > WIDEST_DDA_WINDOW);
        !self.is_dependent && (self.is_in_cycle || is_wide)
    }

    /// Most formats cannot say that a spectrum is the raw signal. Its points then lie close together
    /// in even steps, as centroids do not.
    pub(crate) fn judge_by_shape(&mut self, mz: &[f64]) {
        const POINTS: usize = 100;
        /// An ion trap's step is under 0.1.
        const WIDEST_STEP: f64 = 0.15;
        let is_even = |points: &&[f64]| {
            let (one, next) = (points[1] - points[0], points[2] - points[1]);
            one > 0.0 && one < WIDEST_STEP && (next - one).abs() <= 0.25 * one
        };
        if self.profile.is_none()
            && let Some(points) = mz.first_chunk::<POINTS>()
            && 2 * points.windows(3).filter(is_even).count() > POINTS
        {
            self.profile = Some(true);
        }
    }

    /// Thermo's filter line, as in `ITMS + c NSI d Full ms2 445.12@cid35.00`, starts with the analyser.
    /// Its `d` marks a dependent scan.
    pub(crate) fn read_filter_line(&mut self, line: &str) {
        self.is_dependent |= line.split(' ').any(|word| word == "d");
        match line.split(' ').next() {
            Some("ITMS") => self.ion_trap = Some(true),
            Some("FTMS" | "ASTMS" | "TOFMS") => self.ion_trap = Some(false),
            _ => {}
        }
    }
}

/// A time or a width. One that is malformed or negative is unknown, and does not spoil its spectrum.
pub(crate) fn measure(text: &str) -> Option<f64> {
    text.trim().parse().ok().filter(|value: &f64| (0.0..1e12).contains(value))
}
