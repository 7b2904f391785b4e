//! How many batches of sightings a gateway lets in at once.
//!
//! Their options do not say what they cost: a popular spectrum takes a lab thousands of times as long
//! as a rare one. If more are let in than the labs can finish, each waits for the others, and none
//! ends in time. So a researcher's batches *weigh* more once labs have run out of time for them. Only
//! the gateway refuses, since labs that chose for themselves would each leave out other batches.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::fair_share::{Claim, FairShare, Shortage};

/// One researcher may have this much under way, and all together twice as much.
const MOST_WEIGHT: usize = 256;
/// That allows as many as the fixed limit on costly batches does.
const LEAST_WEIGHT: usize = 16;
/// A batch that ran out of time does not show how much more it needed, and the next lesson is a
/// whole deadline away.
const GROWTH: usize = 4;
/// A few slow labs are left out, as in any search, and hold up nobody.
const LATE_LABS_SHARE: usize = 4;
/// A batch that has needed less than one such part of its time shows that there is room for more.
const QUICK_SHARE: u32 = 4;
/// A researcher who has had no answer for so long starts afresh.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);

pub struct SightingsShare {
    under_way: FairShare,
    /// Those above the least, and when each was last of use.
    weights: Mutex<HashMap<Arc<str>, (usize, Instant)>>,
}

/// What became of a batch.
pub struct Course {
    pub labs_asked: usize,
    pub labs_late: usize,
    pub took: Duration,
    pub allowed: Duration,
}

impl SightingsShare {
    pub fn new() -> SightingsShare {
        SightingsShare {
            under_way: FairShare::new(2 * MOST_WEIGHT, MOST_WEIGHT),
            weights: Mutex::default(),
        }
    }

    pub fn admit(
        &self,
        researcher: &Arc<str>,
        taken_back: &CancellationToken,
        now: Instant,
    ) -> Result<Claim, Shortage> {
        let mut claim = self.under_way.claim(researcher, taken_back);
        claim.resize(self.weight_of(researcher, now)).map(|()| claim)
    }

    /// Learns from a batch that was let in with this `claim`.
    pub fn note(&self, researcher: &Arc<str>, claim: &Claim, course: Course, now: Instant) {
        let (Course { labs_asked, labs_late, took, allowed }, weight) =
            (course, self.weight_of(researcher, now));
        let weight = if labs_late > 0 && labs_late * LATE_LABS_SHARE >= labs_asked {
            // All that were let in together teach one lesson.
            weight.max(claim.amount() * GROWTH).min(MOST_WEIGHT)
        } else if took < allowed / QUICK_SHARE {
            weight - weight / 16
        } else {
            weight
        };
        let mut weights = self.weights.lock();
        weights.insert(researcher.clone(), (weight, now));
        weights.retain(|_, (weight, at)| *weight > LEAST_WEIGHT && now < *at + REMEMBERED_FOR);
    }

    fn weight_of(&self, researcher: &str, now: Instant) -> usize {
        let known = self.weights.lock().get(researcher).copied();
        known
            .filter(|(_, at)| now < *at + REMEMBERED_FOR)
            .map_or(LEAST_WEIGHT, |(weight, _)| weight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_secs(10);

    /// Lets in as many as it will, for labs that have time for so many and share it evenly.
    fn round(
        share: &SightingsShare,
        researcher: &str,
        (fitting, slow_labs): (u32, usize),
        now: Instant,
    ) -> u32 {
        let (researcher, token) = (&researcher.into(), &CancellationToken::new());
        let claims =
            Vec::from_iter((0..100).map_while(|_| share.admit(researcher, token, now).ok()));
        let count = claims.len() as u32;
        for claim in &claims {
            let took =
                if slow_labs > 0 { DEADLINE } else { DEADLINE * count.min(fitting) / fitting };
            let labs_late = if count > fitting { 8 } else { slow_labs };
            share.note(
                researcher,
                claim,
                Course { labs_asked: 8, labs_late, took, allowed: DEADLINE },
                now,
            );
        }
        count
    }

    #[test]
    fn a_flood_is_cut_to_what_the_labs_finish_and_gets_its_room_back() {
        let (share, now) = (SightingsShare::new(), Instant::now());
        assert_eq!([(); 5].map(|()| round(&share, "ada", (3, 0), now)), [16, 4, 1, 1, 1]);
        assert_eq!(round(&share, "bo", (100, 0), now), 16);
        assert_eq!((0..30).map(|_| round(&share, "ada", (100, 0), now)).last(), Some(16));
    }

    #[test]
    fn one_slow_lab_and_an_old_flood_count_for_nothing() {
        let (share, now) = (SightingsShare::new(), Instant::now());
        assert_eq!([(); 2].map(|()| round(&share, "ada", (100, 1), now)), [16, 16]);
        assert_eq!([(); 2].map(|()| round(&share, "ada", (5, 0), now)), [16, 4]);
        assert_eq!(round(&share, "ada", (5, 0), now + REMEMBERED_FOR), 16);
    }
}
