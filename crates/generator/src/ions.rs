//! The ions of one scan, and the two costly things done to them: choosing the strongest, and
//! putting those in order of m/z. Filling a lab is mostly this, so it is written for vectors.

use std::cell::RefCell;
use std::ops::Range;

use crate::random::{floor, low_bits};

const DIGIT_BITS: u32 = 6;

/// More than the two longest peptides and their company make.
const CAPACITY: usize = 1536;

pub(crate) struct Ions {
    len: usize,
    mz: [f64; CAPACITY],
    /// Natural logarithms, with a typical y ion at 0.
    strengths: [f32; CAPACITY],
}

impl Ions {
    /// Lends `work` an empty list. It is too large to be zeroed for every scan.
    pub fn with_empty<T>(work: impl FnOnce(&mut Ions) -> T) -> T {
        const EMPTY: Ions = Ions { len: 0, mz: [0.0; CAPACITY], strengths: [0.0; CAPACITY] };
        thread_local!(static IONS: RefCell<Box<Ions>> = RefCell::new(Box::new(EMPTY)));
        IONS.with_borrow_mut(|ions| {
            ions.len = 0;
            work(ions)
        })
    }

    #[inline(always)]
    pub fn push(&mut self, mz: f64, strength: f32) {
        (self.mz[self.len], self.strengths[self.len]) = (mz, strength);
        self.len += 1;
    }

    #[inline(always)]
    pub fn strengths(&mut self) -> &mut [f32] {
        &mut self.strengths[..self.len]
    }

    /// Makes the ions outside `range` infinitely weak, and counts the others.
    #[inline(always)]
    pub fn hide_outside(&mut self, range: Range<f64>) -> usize {
        let mut inside = 0;
        for (&mz, strength) in self.mz[..self.len].iter().zip(&mut self.strengths) {
            let is_inside = (mz >= range.start) & (mz < range.end);
            *strength = if is_inside { *strength } else { f32::NEG_INFINITY };
            inside += usize::from(is_inside);
        }
        inside
    }

    /// The `count` strongest in order of m/z. Each is its millionths of m/z, and below them the bits
    /// of its strength.
    #[inline(always)]
    pub fn strongest(&self, count: usize) -> Vec<u64> {
        // The bits of positive floats order as the floats do.
        let (mut weaknesses, mut packed) = (vec![0; self.len], vec![0; self.len]);
        let ions = self.mz.iter().zip(&self.strengths);
        for ((weakness, packed), (mz, strength)) in weaknesses.iter_mut().zip(&mut packed).zip(ions)
        {
            *weakness = (64.0 - strength).to_bits();
            *packed = low_bits(floor(mz * 1e6)) << 32 | u64::from(strength.to_bits());
        }
        let (limit, within) = least_limit(&weaknesses, count);
        if within > count {
            // Ties fall by m/z, so that no algorithm's habits reach the result.
            let mut tied: Vec<usize> =
                (0..packed.len()).filter(|&ion| weaknesses[ion] == limit).collect();
            tied.sort_by_key(|&ion| (self.mz[ion].to_bits() >> 24) as u32);
            tied.iter().rev().take(within - count).for_each(|&ion| weaknesses[ion] = u32::MAX);
        }
        let mut kept = 0;
        for (ion, &weakness) in weaknesses.iter().enumerate() {
            packed[kept] = packed[ion];
            kept += usize::from(weakness <= limit);
        }
        packed.truncate(kept);
        sort(&mut packed);
        packed
    }
}

/// A weakness that at least `count` ions do not exceed, and no more than ties make necessary; and
/// how many they are.
#[inline(always)]
fn least_limit(weaknesses: &[u32], count: usize) -> (u32, usize) {
    let (mut low, mut high) = (48f32.to_bits(), 96f32.to_bits());
    loop {
        let middle = low.midpoint(high);
        let mut within = 0u32;
        for &weakness in weaknesses {
            within += u32::from(weakness <= middle);
        }
        if within as usize == count || low == high {
            return (middle, within as usize);
        }
        (low, high) = if (within as usize) < count { (middle + 1, high) } else { (low, middle) };
    }
}

fn sort(packed: &mut [u64]) {
    // Two digits order them to within half an m/z, which leaves few out of place.
    let mut other = vec![0; packed.len()];
    sort_by_digit(packed, &mut other, 63 - 2 * DIGIT_BITS);
    sort_by_digit(&other, packed, 63 - DIGIT_BITS);
    for next in 1..packed.len() {
        let (ion, mut place) = (packed[next], next);
        while place > 0 && packed[place - 1] > ion {
            packed[place] = packed[place - 1];
            place -= 1;
        }
        packed[place] = ion;
    }
}

#[inline(always)]
fn sort_by_digit(from: &[u64], to: &mut [u64], shift: u32) {
    let digit = |ion: u64| (ion >> shift) as usize % (1 << DIGIT_BITS);
    let (mut places, mut total) = ([0u32; 1 << DIGIT_BITS], 0);
    from.iter().for_each(|&ion| places[digit(ion)] += 1);
    for place in &mut places {
        total += std::mem::replace(place, total);
    }
    for &ion in from {
        to[places[digit(ion)] as usize] = ion;
        places[digit(ion)] += 1;
    }
}
