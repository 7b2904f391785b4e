//! Random numbers that are the same on every machine and in every release.
//!
//! A library's generators may change between versions, and `exp` differs between platforms. Either
//! would change the benchmarks' workloads, so only integer and basic IEEE operations are used.

/// Derives an independent seed from a seed and a label.
pub(crate) fn mix(seed: u64, label: u64) -> u64 {
    let mut x = seed.rotate_left(23) ^ label.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

const STEP: u64 = 0xa076_1d64_78bd_642f;
const SALT: u64 = 0xe703_7ed1_a0b4_28db;

/// A stream of random numbers (the wyrand construction): one multiplication each.
#[derive(Clone, Debug)]
pub(crate) struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(STEP);
        let product = u128::from(self.0) * u128::from(self.0 ^ SALT);
        (product >> 64) as u64 ^ product as u64
    }

    /// Uniform in `[0, 1)`.
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as i64 as f64 / (1u64 << 53) as f64
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    /// Nearly standard normal: the sum of four uniforms, which ends at 3.5 deviations.
    pub fn normal(&mut self) -> f32 {
        let quarters = self.bits() & 0x3fff_3fff_3fff_3fff;
        let sum = quarters.wrapping_mul(0x0001_0001_0001_0001) >> 48;
        standardised(sum)
    }

    /// Replaces each value, given it and the next [`Self::normal`]. The multiplication is spelt out
    /// in halves, which vectors can do.
    #[inline(always)]
    pub fn with_normals<T: Copy>(&mut self, values: &mut [T], change: impl Fn(T, f32) -> T) {
        const HALF: u64 = u32::MAX as u64;
        // Shown the whole pattern, the compiler would turn it back into one scalar multiplication.
        let (mut state, half_bits) = (self.0, std::hint::black_box(32) % 64);
        for value in values {
            state = state.wrapping_add(STEP);
            let (a, b) = (state, state ^ SALT);
            let (lows, highs) = ((a & HALF) * (b & HALF), (a >> 32) * (b >> 32));
            let (left, right) = ((a >> 32) * (b & HALF), (a & HALF) * (b >> 32));
            let middle = left + (lows >> 32) + (right & HALF);
            let (high, low) =
                (highs + (middle >> half_bits) + (right >> 32), middle << 32 | lows & HALF);
            let quarters = (high ^ low) & 0x3fff_3fff_3fff_3fff;
            let halves = quarters as u32 + (quarters >> 32) as u32;
            *value = change(*value, standardised(u64::from((halves & 0xffff) + (halves >> 16))));
        }
        self.0 = state;
    }
}

#[inline(always)]
fn standardised(sum_of_four: u64) -> f32 {
    (sum_of_four as i32 - 32_766) as f32 * (1.0 / 9_459.3)
}

/// Adding this rounds a small positive number, and leaves the integer in the sum's low bits.
const ROUNDER: f64 = (1u64 << 52) as f64;

/// For `0 <= x < 2^52`. Unlike a conversion to an integer, it can be done on several at once.
#[inline(always)]
pub(crate) fn floor(x: f64) -> f64 {
    let nearest = x + ROUNDER - ROUNDER;
    nearest - if nearest > x { 1.0 } else { 0.0 }
}

/// The same as `whole as u64`, for a whole number in that range.
#[inline(always)]
pub(crate) fn low_bits(whole: f64) -> u64 {
    (whole + ROUNDER).to_bits() ^ ROUNDER.to_bits()
}

/// `e` to the power `x`, to seven digits, for `|x| < 700`.
#[inline(always)]
pub(crate) fn exp(x: f64) -> f64 {
    let doublings = x * std::f64::consts::LOG2_E;
    let whole = floor(doublings + 1023.5);
    let r = (doublings - (whole - 1023.0)) * std::f64::consts::LN_2;
    let tail = 1.0 / 6.0 + r * (1.0 / 24.0 + r * (1.0 / 120.0 + r * (1.0 / 720.0)));
    (1.0 + r * (1.0 + r * (0.5 + r * tail))) * f64::from_bits(low_bits(whole) << 52)
}

/// The value at `x` of the straight lines through `points`, level beyond their ends.
pub(crate) fn interpolate(points: &[(f64, f64)], x: f64) -> f64 {
    let passed = points.iter().filter(|point| point.0 <= x).count();
    let after = passed.clamp(1, points.len() - 1);
    let ((x0, y0), (x1, y1)) = (points[after - 1], points[after]);
    y0 + (y1 - y0) * ((x - x0) / (x1 - x0)).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exp_agrees_with_the_standard_library() {
        for step in -300..300 {
            let x = f64::from(step) * 0.137;
            assert!((exp(x) / x.exp() - 1.0).abs() < 1e-6, "at {x}");
        }
    }

    #[test]
    fn normal_has_mean_zero_and_variance_one() {
        let mut random = Random::new(1);
        let draws: Vec<f64> = (0..100_000).map(|_| f64::from(random.normal())).collect();
        assert!((draws.iter().sum::<f64>() / 1e5).abs() < 0.02);
        assert!((draws.iter().map(|x| x * x).sum::<f64>() / 1e5 - 1.0).abs() < 0.02);
    }
}
