//! The score: the greedy cosine of two prepared spectra, in millionths.

use std::cmp::Reverse;

use crate::{FragmentTolerance, Peaks};

/// The score of a perfect match.
pub const PERFECT: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Match {
    pub millionths: u32,
    pub matched_peaks: u8,
}

/// Pairs peaks by falling product of weights, each peak at most once.
///
/// ```
/// use spectramesh_spectra::{FragmentTolerance, Peaks, score};
///
/// let query: Peaks = [(200_000, 30), (300_000, 40)].into_iter().collect();
/// let library: Peaks = [(300_015, 255)].into_iter().collect();
/// // 40 * 255 / (50 * 255)
/// assert_eq!(score::cosine(&query, &library, FragmentTolerance::Da(0.02)).millionths, 800_000);
/// ```
pub fn cosine(query: &Peaks, library: &Peaks, tolerance: FragmentTolerance) -> Match {
    cosine_with_norm(query, library, library.squared_norm(), tolerance)
}

/// The same for a library spectrum of this squared norm, of which `library` has all that may pair.
pub fn cosine_with_norm(
    query: &Peaks,
    library: &Peaks,
    library_norm: u32,
    tolerance: FragmentTolerance,
) -> Match {
    let (positions, weights) = (library.positions(), library.weights());
    let mut pairs: Vec<(Reverse<u32>, u8, u8)> = Vec::new();
    let mut first = 0;
    for (q, (position, weight)) in query.iter().enumerate() {
        let reach = tolerance.reach(position);
        let (low, high) = (position.saturating_sub(reach), position.saturating_add(reach));
        while first < positions.len() && positions[first] < low {
            first += 1;
        }
        for l in (first..positions.len()).take_while(|&l| positions[l] <= high) {
            pairs.push((Reverse(u32::from(weight) * u32::from(weights[l])), q as u8, l as u8));
        }
    }
    if pairs.is_empty() {
        return Match::default();
    }
    pairs.sort_unstable();

    let (mut query_taken, mut library_taken, mut dot) = (0u64, 0u64, 0);
    for (Reverse(product), q, l) in pairs {
        if (query_taken >> q | library_taken >> l) & 1 == 0 {
            query_taken |= 1 << q;
            library_taken |= 1 << l;
            dot += product;
        }
    }
    Match {
        millionths: millionths(dot, query.squared_norm(), library_norm),
        matched_peaks: query_taken.count_ones() as u8,
    }
}

/// The score of a dot product between spectra with these squared norms. It never falls as `dot`
/// rises, so a bound on the one is a bound on the other.
#[inline]
pub fn millionths(dot: u32, query_norm: u32, library_norm: u32) -> u32 {
    (f64::from(dot) / (f64::from(query_norm) * f64::from(library_norm)).sqrt() * 1e6 + 0.5) as u32
}
