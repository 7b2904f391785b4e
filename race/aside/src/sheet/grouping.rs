//! Splitting a peptide's replicates into groups of like ones.
//!
//! A group's bound is the score of its *envelope*, which has the highest share of any lane at each
//! position. The longer that is, the more searches look into the group in vain. So a group grows by the
//! replicate that lengthens it least, and ends before it is too long.

use super::LANES;
use super::label::Member;

/// Finding like replicates takes quadratic time, so no more than this many are compared.
const MAX_COMPARED: usize = 1024;
/// A group is chosen among so many that lie nearest to its first.
const NEAREST: usize = 28;
/// The squared length of one spectrum, and the most for an envelope.
const UNIT: f32 = 800.0;
const LONGEST: u32 = 2300;

/// The square of the highest share in each half of a dalton, hashed.
type Signature = [u8; 512];

/// Reorders `replicates`, and returns the sizes of the groups that then follow each other.
pub(super) fn arrange(replicates: &mut [Member<'_>]) -> Vec<usize> {
    if replicates.len() <= 3 {
        return vec![replicates.len()];
    }
    let (mut sizes, parts) = (Vec::new(), replicates.len().div_ceil(MAX_COMPARED));
    for some in replicates.chunks_mut(replicates.len().div_ceil(parts)) {
        let signatures: Vec<Signature> = some.iter().map(signature).collect();
        // Each replicate's distance from the last seed, and its place.
        let apart = signatures.iter().map(|one| distance(&signatures[0], one));
        let mut order: Vec<(u32, u16)> = apart.zip(0..).collect();
        let mut left = &mut order[..];
        // An outlier takes its nearest neighbours first, or the outliers would all be left over.
        while let Some(&(_, furthest)) = left.iter().max() {
            let seed = &signatures[usize::from(furthest)];
            for (apart, place) in &mut *left {
                *apart = distance(seed, &signatures[usize::from(*place)]);
            }
            let nearest = left.len().min(NEAREST);
            left.select_nth_unstable(nearest - 1);
            let size = grow(seed, &mut left[..nearest], &signatures);
            sizes.push(size);
            left = &mut left[size..];
        }
        let arranged: Vec<_> = order.iter().map(|&(_, place)| some[usize::from(place)]).collect();
        some.copy_from_slice(&arranged);
    }
    sizes
}

/// Moves one group to the front of `nearest`, which hold its seed, and returns its size.
fn grow(seed: &Signature, nearest: &mut [(u32, u16)], signatures: &[Signature]) -> usize {
    let (mut envelope, most) = (*seed, nearest.len().min(LANES));
    let squared_length_of = |one: &Signature| distance(one, &[0; _]);
    let mut own_lengths = [0; NEAREST];
    for (length, &(_, place)) in own_lengths.iter_mut().zip(&*nearest) {
        *length = squared_length_of(&signatures[usize::from(place)]);
    }
    let mut squared_length = squared_length_of(seed);
    for size in 0..most {
        let signature_at = |nth: usize| &signatures[usize::from(nearest[nth].1)];
        // The higher of two numbers is half of their sum and their distance.
        let joined = |nth: usize| {
            (squared_length + own_lengths[nth] + distance(&envelope, signature_at(nth))) / 2
        };
        let best;
        (squared_length, best) = (size..nearest.len())
            .map(|nth: usize| (joined(nth), nth))
            .min()
            .expect("some are left");
        if size > 0 && squared_length > LONGEST {
            return size;
        }
        envelope.iter_mut().zip(signature_at(best)).for_each(|(all, &one)| *all = one.max(*all));
        nearest.swap(size, best);
        own_lengths.swap(size, best);
    }
    most
}

fn signature(member: &Member<'_>) -> Signature {
    let (mut signature, scale) = ([0; _], UNIT / member.squared_norm as f32);
    for peak in member.peaks {
        let cell = ((((peak >> 8) + 100) / 500).wrapping_mul(0x9e37_79b9) >> 23) as usize;
        signature[cell] =
            u8::max(signature[cell], (f32::from(*peak as u8).powi(2) * scale + 0.5) as u8);
    }
    signature
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn distance(one: &Signature, other: &Signature) -> u32 {
    use std::arch::x86_64::{_mm_add_epi64, _mm_sad_epu8};

    use bytemuck::cast;

    let parts = one.as_chunks::<16>().0.iter().zip(other.as_chunks::<16>().0);
    // SAFETY: SSE2 is part of x86-64, and neither instruction touches memory.
    let sums = parts.fold(cast([0u64; 2]), |sums, (&one, &other)| unsafe {
        _mm_add_epi64(sums, _mm_sad_epu8(cast(one), cast(other)))
    });
    cast::<_, [u64; 2]>(sums).iter().sum::<u64>() as u32
}

#[cfg(not(target_arch = "x86_64"))]
fn distance(one: &Signature, other: &Signature) -> u32 {
    one.iter().zip(other).map(|(one, &other)| u32::from(one.abs_diff(other))).sum()
}
