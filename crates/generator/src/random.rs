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

/// A stream of random numbers (the wyrand construction): one multiplication each.
#[derive(Clone, Debug)]
pub(crate) struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0xa076_1d64_78bd_642f);
        let product = u128::from(self.0) * u128::from(self.0 ^ 0xe703_7ed1_a0b4_28db);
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
        (sum as i32 - 32_766) as f32 * (1.0 / 9_459.3)
    }
}

/// `e` to the power `x`, to seven digits, for `|x| < 700`.
pub(crate) fn exp(x: f64) -> f64 {
    let doublings = x * std::f64::consts::LOG2_E;
    let whole = (doublings + 1023.5) as i64;
    let r = (doublings - (whole - 1023) as f64) * std::f64::consts::LN_2;
    let tail = 1.0 / 6.0 + r * (1.0 / 24.0 + r * (1.0 / 120.0 + r * (1.0 / 720.0)));
    (1.0 + r * (1.0 + r * (0.5 + r * tail))) * f64::from_bits((whole as u64) << 52)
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
