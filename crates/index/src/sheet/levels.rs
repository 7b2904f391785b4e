//! Rounding the shares of a [core](super::family) to its rows' levels.

use super::dense::SHARES_PER_BYTE;
use super::family::{LEVELS, MAX_ROWS};

const UNIT: i32 = SHARES_PER_BYTE as i32;

/// One row's levels, which rise from 0 to its highest share.
pub(super) struct Levels {
    pub levels: [u8; LEVELS],
    /// For each byte, the first level that reaches it.
    above: [u8; 256],
}

/// One peak in a row, between two levels.
#[derive(Clone, Copy, Default)]
pub(super) struct Rounded {
    pub row: usize,
    pub level: u8,
    /// Its share less the level's.
    error: i32,
    /// What the next level would take off a positive error.
    step: i32,
}

impl Levels {
    /// They lie as densely as the root of the density of these bytes.
    pub fn of(bytes: impl Iterator<Item = u8>) -> Levels {
        let mut counts = [0u32; 256];
        bytes.for_each(|byte| counts[usize::from(byte)] += 1);
        let highest = counts.iter().rposition(|&count| count > 0).unwrap_or(0);
        let roots = counts.map(|count| (16.0 * (count as f32).sqrt()) as usize);
        let (mut levels, mut next) = ([highest as u8; LEVELS], 1);
        // The first level lies only half a step in.
        let (mut left, mut since) = (roots[1..].iter().sum::<usize>(), 0);
        levels[0] = 0;
        for byte in 1..highest {
            since += roots[byte];
            let halves = if next == 1 { 2 * (LEVELS - 1) - 1 } else { LEVELS - next };
            if next < LEVELS - 1 && since > 0 && (since + roots[byte + 1] / 2) * halves >= left {
                (levels[next], next, left, since) = (byte as u8, next + 1, left - since, 0);
            }
        }
        let above = std::array::from_fn(|byte| {
            levels.iter().filter(|&&it| usize::from(it) < byte).count() as u8
        });
        Levels { levels, above }
    }

    /// The first level that reaches one of its bytes.
    pub fn above(&self, byte: u8) -> u8 {
        self.above[usize::from(byte)]
    }

    /// The nearest level to a share, whose byte is among its own.
    pub fn nearest(&self, row: usize, share: u16) -> Rounded {
        let above = self.above(byte_of(share));
        let [low, high] = [above.saturating_sub(1), above]
            .map(|it| UNIT * i32::from(self.levels[usize::from(it)]));
        let share = i32::from(share);
        match share - low < high - share {
            true => Rounded { row, level: above - 1, error: share - low, step: high - low },
            false => Rounded { row, level: above, error: share - high, step: 0 },
        }
    }
}

impl Rounded {
    fn round_up(&mut self) {
        *self = Rounded {
            level: self.level + u8::from(self.step > 0),
            error: self.error - self.step,
            step: 0,
            ..*self
        };
    }
}

/// A share in the unit of levels, rounded up.
pub(super) fn byte_of(share: u16) -> u8 {
    share.div_ceil(UNIT as u16) as u8
}

/// Rounds some of a lane's peaks up, until their errors times the rows' `means` add up to no more than 0.
/// Returns the length of the errors as a byte. It is 0 if no error is positive.
pub(super) fn balance(peaks: &mut [Rounded], means: &[u8; MAX_ROWS]) -> u8 {
    let mean_of = |peak: &Rounded| i32::from(means[peak.row]);
    let mut excess: i32 = peaks.iter().map(|peak| peak.error * mean_of(peak)).sum();
    while excess > 0 {
        // What it adds to the squared length, for what it takes off the excess.
        let cost = |peak: &&mut Rounded| 256 * (peak.step - 2 * peak.error) / mean_of(peak).max(1);
        let peak = peaks.iter_mut().filter(|it| it.step > 0 && it.error > 0).min_by_key(cost);
        let peak = peak.expect("an excess needs a positive error");
        excess -= peak.step * mean_of(peak);
        peak.round_up();
    }
    let squares: i32 = peaks.iter().map(|peak| peak.error.pow(2)).sum();
    let length = (f64::from(squares).sqrt() / f64::from(UNIT)).ceil();
    if length > f64::from(u8::MAX) {
        peaks.iter_mut().for_each(Rounded::round_up);
    }
    if peaks.iter().all(|peak| peak.error <= 0) { 0 } else { length as u8 }
}
