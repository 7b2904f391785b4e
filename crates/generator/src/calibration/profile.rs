//! The preprocessing and the cosine that the real figures were measured with. Unlike the search's
//! own, they can keep peaks below 150 m/z.

use spectra::Spectrum;

pub(super) const TOLERANCE: f64 = 0.02;

/// The 50 strongest peaks as (m/z, weight), strongest first, with weights of unit norm.
pub(super) struct Profile(pub Vec<(f64, f64)>);

impl Profile {
    pub fn new(spectrum: &Spectrum, lowest_mz: f64) -> Self {
        let mut peaks: Vec<_> =
            fragment_peaks(spectrum).filter(|peak| peak.0 >= lowest_mz).collect();
        peaks.sort_by(|a, b| b.1.total_cmp(&a.1));
        peaks.truncate(50);
        let base = peaks.first().map_or(0.0, |peak| peak.1);
        peaks.retain(|peak| peak.1 * 100.0 >= base);
        let total: f64 = peaks.iter().map(|peak| peak.1).sum();
        Self(peaks.into_iter().map(|(mz, intensity)| (mz, (intensity / total).sqrt())).collect())
    }

    pub fn holds(&self, mz: f64) -> bool {
        self.0.iter().any(|peak| (peak.0 - mz).abs() <= TOLERANCE)
    }

    /// The share of the squared norm in the peaks whose m/z passes `wanted`.
    pub fn share(&self, wanted: impl Fn(f64) -> bool) -> f64 {
        self.0.iter().filter(|peak| wanted(peak.0)).map(|peak| peak.1 * peak.1).sum()
    }

    /// The greedy cosine and the number of matched peaks.
    pub fn cosine(&self, other: &Self) -> (f64, f64) {
        let mut pairs = Vec::new();
        for (i, a) in self.0.iter().enumerate() {
            let near = other.0.iter().enumerate().filter(|(_, b)| (a.0 - b.0).abs() <= TOLERANCE);
            pairs.extend(near.map(|(j, b)| (a.1 * b.1, 1u64 << i, 1u64 << j)));
        }
        pairs.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (mut dot, mut ours, mut theirs) = (0.0, 0, 0);
        for (product, our, their) in pairs {
            if ours & our == 0 && theirs & their == 0 {
                (dot, ours, theirs) = (dot + product, ours | our, theirs | their);
            }
        }
        (dot, f64::from(ours.count_ones()))
    }
}

/// The (m/z, intensity) of the peaks outside the precursor's region.
pub(super) fn fragment_peaks(spectrum: &Spectrum) -> impl Iterator<Item = (f64, f64)> {
    let peaks = spectrum.mz.iter().copied().zip(spectrum.intensity.iter().copied());
    peaks.filter(|peak| (peak.0 - spectrum.precursor_mz).abs() > 1.5)
}
