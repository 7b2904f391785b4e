//! Spectra as an instrument measured them and a file holds them.

use crate::round;

/// Keeps a precursor's key within 32 bits.
const MAX_PRECURSOR_MZ: f64 = 40_000.0;

/// A raw MS/MS spectrum. Its peaks may be in any order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spectrum {
    pub precursor_mz: f64,
    /// `None` when unknown.
    pub charge: Option<u8>,
    pub mz: Vec<f64>,
    pub intensity: Vec<f64>,
}

/// One annotated spectrum of a deposit. Its charge is always known.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Entry {
    /// The entry's place in the deposited file, from 0.
    pub index: u32,
    /// Canonical ProForma, without the charge.
    pub peptide: String,
    pub usi: Option<String>,
    pub spectrum: Spectrum,
}

impl Entry {
    /// The longest peptide string, in bytes, that a hit can carry.
    pub const MAX_PEPTIDE_BYTES: usize = 1024;
    /// The longest USI, in bytes, that a hit can carry.
    pub const MAX_USI_BYTES: usize = 1024;
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum InvalidSpectrum {
    #[error("the precursor m/z must be above 0 and at most {MAX_PRECURSOR_MZ}, not {0}")]
    Precursor(f64),
    #[error("there are {mz} m/z values but {intensity} intensities; give one of each per peak")]
    UnequalArrays { mz: usize, intensity: usize },
    #[error("peak {0} has an m/z or an intensity that is not a finite 32-bit number")]
    NotFinite(usize),
}

impl Spectrum {
    /// Checks what preparation relies on.
    pub fn validate(&self) -> Result<(), InvalidSpectrum> {
        if !(self.precursor_mz > 0.0 && self.precursor_mz <= MAX_PRECURSOR_MZ) {
            return Err(InvalidSpectrum::Precursor(self.precursor_mz));
        }
        if self.mz.len() != self.intensity.len() {
            let (mz, intensity) = (self.mz.len(), self.intensity.len());
            return Err(InvalidSpectrum::UnequalArrays { mz, intensity });
        }
        let peaks = self.mz.iter().zip(&self.intensity);
        let is_finite = |(mz, &height): (&f64, &f64)| {
            (mz.abs() <= f64::MAX) & ((height as f32).abs() <= f32::MAX)
        };
        // A pass with no early exit takes several peaks at a time.
        if peaks.clone().fold(true, |all, peak| all & is_finite(peak)) {
            return Ok(());
        }
        Err(InvalidSpectrum::NotFinite(peaks.take_while(|&peak| is_finite(peak)).count()))
    }
}

/// A precursor m/z in units of 0.00001.
#[inline]
pub fn precursor_key(precursor_mz: f64) -> u32 {
    round(precursor_mz * 100_000.0) as u32
}
