//! For how long a retired deposit can still be searched.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::turn::Turn;

/// A gateway's batches count a deposit until it hears of the retirement, or its view expires after
/// 8 s. The lab keeps the deposit for that long, so that it is not `behind` for them.
pub const TIME_FOR_GATEWAYS: Duration = Duration::from_secs(9);

#[derive(Default)]
pub struct GracePeriods {
    retired: Arc<[u32]>,
    /// The first so many of the retired are searched no more.
    expired: usize,
    /// The same, since every event looks some up.
    expired_set: BTreeSet<u32>,
    /// When `expired` rises, and to what.
    ends: VecDeque<(Instant, usize)>,
}

impl GracePeriods {
    pub fn expired(&self) -> &[u32] {
        &self.retired[..self.expired]
    }

    pub fn expired_set(&self) -> &BTreeSet<u32> {
        &self.expired_set
    }

    /// A node that answers no search yet has no gateway to wait for.
    pub fn step(&mut self, retired: &Arc<[u32]>, is_answering: bool, turn: &mut Turn) {
        if !Arc::ptr_eq(retired, &self.retired) {
            if is_answering && retired.starts_with(&self.retired) {
                self.ends.push_back((turn.after(TIME_FOR_GATEWAYS), retired.len()));
            } else {
                self.ends.clear();
                self.expired = retired.len();
                self.expired_set = retired.iter().copied().collect();
            }
            self.retired = retired.clone();
        }
        while let Some((_, count)) = self.ends.pop_front_if(|(end, _)| turn.has_reached(*end)) {
            self.expired_set.extend(&self.retired[self.expired..count]);
            self.expired = count;
        }
    }
}

#[cfg(test)]
mod tests {
    use net::DualClockInstant;

    use super::*;

    #[test]
    fn each_withdrawal_waits_nine_seconds_from_its_own_time() {
        let (mut periods, start) = (GracePeriods::default(), DualClockInstant::now());
        let mut expired_at = |second, retired: &[u32]| {
            let monotonic = start.monotonic + Duration::from_secs(second);
            periods.step(
                &retired.into(),
                true,
                &mut Turn::at(DualClockInstant { monotonic, ..start }),
            );
            assert_eq!(*periods.expired_set(), periods.expired().iter().copied().collect());
            periods.expired().len()
        };
        assert_eq!([expired_at(0, &[7]), expired_at(1, &[7, 2])], [0, 0]);
        assert_eq!([8, 9, 10].map(|second| expired_at(second, &[7, 2])), [0, 1, 2]);
    }
}
