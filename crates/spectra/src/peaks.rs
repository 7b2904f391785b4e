//! Preparation: from a raw spectrum to at most 50 integer peaks.

use crate::{Spectrum, precursor_key};

pub const MAX_PEAKS: usize = 50;
/// The position of m/z 4000.
pub const MAX_POSITION: u32 = 4_000_000;

/// Prepared peaks: positions in units of 0.001 m/z, and weights up to 255.
///
/// Invariant: sorted by position, then by weight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peaks {
    len: u8,
    positions: [u32; MAX_PEAKS],
    weights: [u8; MAX_PEAKS],
}

impl Default for Peaks {
    fn default() -> Self {
        Peaks { len: 0, positions: [0; MAX_PEAKS], weights: [0; MAX_PEAKS] }
    }
}

impl Peaks {
    /// Prepares a valid spectrum, query and library alike.
    pub fn prepare(spectrum: &Spectrum) -> Peaks {
        let peaks = spectrum.mz.iter().zip(&spectrum.intensity).map(|(&mz, &intensity)| {
            (if spectrum.is_fragment(mz) { intensity as f32 } else { 0.0 }, mz)
        });
        let mut kept: Vec<(f32, f64)> = peaks.collect();
        // As signed integers, positive floats keep their order and lie above all others.
        let base = kept.iter().fold(0, |base, peak| base.max(peak.0.to_bits().cast_signed()));
        let base = f64::from(f32::from_bits(base.cast_unsigned()));
        keep_if(&mut kept, |intensity| (intensity > 0.0) & (f64::from(intensity) * 100.0 >= base));
        if kept.len() > MAX_PEAKS {
            keep_most_intense(&mut kept);
        }

        let mut sortable = [0u32; MAX_PEAKS];
        for (peak, &(intensity, mz)) in sortable.iter_mut().zip(&kept) {
            // Both are positive, so that truncation is the floor.
            let position = position_of(mz);
            let weight = (255.0 * (f64::from(intensity) / base).sqrt() + 0.5) as u32;
            *peak = position << 8 | weight;
        }
        let sortable = &mut sortable[..kept.len()];
        sortable.sort_unstable();
        sortable.iter().map(|&peak| (peak >> 8, peak as u8)).collect()
    }

    /// `positions` is zero beyond the last of `weights`.
    #[inline]
    pub(crate) fn from_parts(positions: [u32; MAX_PEAKS], weights: &[u8]) -> Peaks {
        let mut peaks = Peaks { len: weights.len() as u8, positions, weights: [0; MAX_PEAKS] };
        peaks.weights[..weights.len()].copy_from_slice(weights);
        peaks
    }

    #[inline]
    pub fn len(&self) -> usize {
        usize::from(self.len)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn positions(&self) -> &[u32] {
        &self.positions[..self.len()]
    }

    #[inline]
    pub fn weights(&self) -> &[u8] {
        &self.weights[..self.len()]
    }

    /// The (position, weight) pairs.
    pub fn iter(&self) -> impl Iterator<Item = (u32, u8)> + '_ {
        self.positions().iter().copied().zip(self.weights().iter().copied())
    }

    /// The sum of the squared weights.
    #[inline]
    pub fn squared_norm(&self) -> u32 {
        self.weights().iter().map(|&weight| u32::from(weight).pow(2)).sum()
    }
}

impl Spectrum {
    /// A spectrum of at most 50 peaks and few digits, which is prepared to the same peaks as this
    /// valid one, and so has the same scores.
    pub fn trimmed(&self) -> Spectrum {
        let mz_at = |position: u32| {
            // Rounding may take a peak into the precursor's region. It then keeps its digits.
            let mut choices =
                [f64::from(position) / 1000.0].into_iter().chain(self.mz.iter().copied());
            let fitting = choices.find(|&mz| self.is_fragment(mz) && position_of(mz) == position);
            fitting.expect("some peak gave this position")
        };
        let (mz, intensity) = (Peaks::prepare(self).iter())
            .map(|(position, weight)| (mz_at(position), f64::from(weight).powi(2)))
            .unzip();
        Spectrum { mz, intensity, ..*self }
    }

    #[inline]
    fn is_fragment(&self, mz: f64) -> bool {
        (150.0..=4000.0).contains(&mz) & ((mz - self.precursor_mz).abs() > 1.5)
    }
}

#[inline]
fn position_of(mz: f64) -> u32 {
    (mz * 1000.0 + 0.5) as u32
}

/// Keeps the 50 most intense peaks, in their order: files list peaks by m/z, which makes the sort
/// that follows nearly free.
fn keep_most_intense(peaks: &mut Vec<(f32, f64)>) {
    // Positive floats order as their bits do.
    let mut heights: Vec<u32> = peaks.iter().map(|(intensity, _)| intensity.to_bits()).collect();
    let (_, &mut lowest_kept, _) = heights.select_nth_unstable(peaks.len() - MAX_PEAKS);
    keep_if(peaks, |intensity| intensity.to_bits() >= lowest_kept);
    if peaks.len() > MAX_PEAKS {
        peaks.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(a.1.total_cmp(&b.1)));
        peaks.truncate(MAX_PEAKS);
    }
}

/// Like `retain`, without the branch, which for noise and signal in turn is a toss of a coin.
#[inline]
fn keep_if(peaks: &mut Vec<(f32, f64)>, is_kept: impl Fn(f32) -> bool) {
    let mut kept = 0;
    for place in 0..peaks.len() {
        let peak = peaks[place];
        peaks[kept] = peak;
        kept += usize::from(is_kept(peak.0));
    }
    peaks.truncate(kept);
}

/// Collects the first 50 of (position, weight) pairs that are already prepared and in order.
impl FromIterator<(u32, u8)> for Peaks {
    #[inline]
    fn from_iter<I: IntoIterator<Item = (u32, u8)>>(pairs: I) -> Peaks {
        let mut peaks = Peaks::default();
        for (slot, (position, weight)) in pairs.into_iter().take(MAX_PEAKS).enumerate() {
            peaks.positions[slot] = position;
            peaks.weights[slot] = weight;
            peaks.len += 1;
        }
        peaks
    }
}

/// A prepared query spectrum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub key: u32,
    /// 0 when unknown.
    pub charge: u8,
    pub peaks: Peaks,
}

impl Query {
    pub fn prepare(spectrum: &Spectrum) -> Query {
        Query {
            key: precursor_key(spectrum.precursor_mz),
            charge: spectrum.charge.unwrap_or(0),
            peaks: Peaks::prepare(spectrum),
        }
    }
}
