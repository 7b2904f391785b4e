//! The peaks of a spectrum that can speak for or against a sequence.

use api::QuerySpectrum;
use spectra::FragmentTolerance;

use crate::ions::position_of;

/// More than the score uses, and of any m/z, since y1 and b2 are light. Among many more peaks,
/// noise would prove any bond.
const PEAKS_TRUSTED: usize = 100;
const LEAST_SHARE_OF_BASE: f64 = 0.01;

#[derive(Clone, Debug)]
pub(crate) struct TrustedPeaks {
    /// Sorted, in units of 0.001 m/z.
    pub positions: Vec<u32>,
    /// One for each position, as a share of the highest.
    heights: Vec<f32>,
}

impl TrustedPeaks {
    pub fn of(query: &QuerySpectrum) -> TrustedPeaks {
        let mut peaks: Vec<_> = (query.mz.iter().zip(&query.intensity))
            .filter(|(mz, intensity)| **intensity > 0.0 && (*mz - query.precursor_mz).abs() > 1.5)
            .collect();
        let base = peaks.iter().map(|peak| *peak.1).fold(0.0, f64::max);
        peaks.retain(|peak| *peak.1 >= base * LEAST_SHARE_OF_BASE);
        peaks.sort_by(|a, b| b.1.total_cmp(a.1));
        peaks.truncate(PEAKS_TRUSTED);
        peaks.sort_by(|a, b| a.0.total_cmp(b.0));
        let (positions, heights) = peaks
            .iter()
            .map(|&(mz, intensity)| (position_of(*mz), (intensity / base) as f32))
            .unzip();
        TrustedPeaks { positions, heights }
    }

    /// That of the highest peak within the tolerance, or 0.
    pub fn height_at(&self, mz: f64, tolerance: FragmentTolerance) -> f32 {
        self.heights[crate::ions::places_near(&self.positions, mz, tolerance)]
            .iter()
            .copied()
            .fold(0.0, f32::max)
    }
}
