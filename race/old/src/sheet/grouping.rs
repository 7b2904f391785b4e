//! Splitting a peptide's replicates into groups of like ones.
//!
//! Replicates from one kind of instrument share more peaks than others do. Kept together, they
//! need fewer postings, and their bound is closer to their scores.

use super::LANES;
use super::label::Member;

/// Finding like replicates takes quadratic time, so no more than this many are compared.
const MAX_COMPARED: usize = 512;

/// A bit for each quarter of a dalton that has a peak, hashed.
type Signature = [u64; 16];

/// Reorders `replicates` so that every [`LANES`] of them in a row are alike.
pub(super) fn arrange(replicates: &mut [Member<'_>]) {
    for some in replicates.chunks_mut(MAX_COMPARED).filter(|some| some.len() > LANES) {
        let signatures: Vec<Signature> = some.iter().map(signature).collect();
        // Each replicate's distance from the last seed, and its place.
        let mut order: Vec<(u16, u16)> = (0..some.len() as u16).map(|place| (0, place)).collect();
        let mut left = &mut order[..];
        while left.len() > LANES {
            // An outlier takes its nearest neighbours first, or the outliers would all be left over.
            let &(_, furthest) = left.iter().max().expect("some are left");
            let seed = &signatures[usize::from(furthest)];
            for (apart, place) in &mut *left {
                *apart = distance(seed, &signatures[usize::from(*place)]);
            }
            left.select_nth_unstable(LANES);
            left = &mut left[LANES..];
        }
        let arranged: Vec<_> = order.iter().map(|&(_, place)| some[usize::from(place)]).collect();
        some.copy_from_slice(&arranged);
    }
}

fn signature(member: &Member<'_>) -> Signature {
    let mut signature = Signature::default();
    for peak in member.peaks {
        let bit = (((peak >> 8) / 250).wrapping_mul(0x9e37_79b9) >> 22) as usize;
        signature[bit / 64] |= 1 << (bit % 64);
    }
    signature
}

fn distance(one: &Signature, other: &Signature) -> u16 {
    one.iter().zip(other).map(|(one, other)| (one ^ other).count_ones()).sum::<u32>() as u16
}
