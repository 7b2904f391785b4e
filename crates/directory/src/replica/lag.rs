//! Whether a follower keeps up. Heartbeats reach one that is far behind too.

use std::time::{Duration, Instant};

/// A follower is behind if it takes longer than this to apply what the leader had.
const MOST_LAG: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Lag {
    /// How far the leader had come at some moment, and when that was.
    mark: Option<(u64, Instant)>,
    pub is_behind: bool,
}

impl Lag {
    /// Takes the last index that each has applied.
    pub fn observe(&mut self, own: u64, leaders: u64, now: Instant) {
        let (index, since) = *self.mark.get_or_insert((leaders, now));
        let is_late = now - since > MOST_LAG;
        // A restore may have taken the leader back behind the mark.
        if own >= index.min(leaders) {
            *self = Lag { mark: Some((leaders, now)), is_behind: is_late && own < leaders };
        } else {
            self.is_behind |= is_late;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_behind_until_it_reaches_a_mark_in_time() {
        let (mut lag, start) = (Lag::default(), Instant::now());
        let mut is_behind = |own, leaders, seconds| {
            lag.observe(own, leaders, start + Duration::from_secs(seconds));
            lag.is_behind
        };
        assert!(!is_behind(0, 100, 0) && !is_behind(50, 200, 9));
        assert!(is_behind(50, 300, 11));
        // A snapshot arrives, and is old already.
        assert!(is_behind(100, 400, 20) && is_behind(100, 410, 21));
        assert!(!is_behind(405, 420, 22));
    }
}
