//! Showing the peaks of hits, which a lab does only if its operator says so.
//!
//! Peaks are the lab's data, so each showing is rationed and logged. A lab cannot know which of its
//! hits made a researcher's top k: any entry may be asked for, and the quota is what bounds the
//! disclosure. It is kept in memory by each of the lab's nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use compact_str::CompactString;
use net::FrameSender;
use parking_lot::Mutex;
use search::{PeaksFetch, PeaksReply, Up, wire};
use tokio::sync::Semaphore;

use crate::driver::Searchable;

const PERIOD: Duration = Duration::from_secs(3600);
/// No researcher gets more than one part in this many of the quota.
const SHARES: u32 = 4;

pub struct PeaksService {
    quota: Mutex<HourlyQuota>,
    /// Finding an entry reads through a whole segment, which must not crowd out searches.
    turn: Arc<Semaphore>,
}

impl PeaksService {
    pub fn new(per_hour: u32) -> PeaksService {
        PeaksService {
            quota: Mutex::new(HourlyQuota::new(per_hour)),
            turn: Arc::new(Semaphore::new(1)),
        }
    }

    /// Returns at once; the reply follows.
    pub fn attend(&self, id: u64, fetch: PeaksFetch, searchable: Searchable, uplink: FrameSender) {
        let reply =
            move |peaks_reply| uplink.send_or_close(wire::encode_up(&[Up::Peaks(id, peaks_reply)]));
        if let Err(refusal) = self.quota.lock().take(&fetch.researcher, Instant::now()) {
            return reply(refusal);
        }
        let turn = self.turn.clone();
        tokio::spawn(async move {
            if let Ok(_turn) = tokio::time::timeout(PeaksFetch::TIMEOUT, turn.acquire()).await {
                let _ = tokio::task::spawn_blocking(move || reply(show(fetch, &searchable))).await;
            }
        });
    }
}

fn show(
    PeaksFetch { researcher, deposit, index, .. }: PeaksFetch,
    searchable: &Searchable,
) -> PeaksReply {
    if searchable.retired.contains(&deposit) {
        return PeaksReply::NotHeld;
    }
    // Only the gateway, which has just read the directory, can tell that there is no such deposit.
    if deposit > searchable.through {
        return PeaksReply::Unavailable;
    }
    let Some(peaks) = searchable.snapshot.peaks_of(deposit, index) else {
        return PeaksReply::NotHeld;
    };
    tracing::info!(%researcher, deposit, index, "showed the peaks of a hit");
    PeaksReply::Peaks(peaks.iter().collect())
}

struct HourlyQuota {
    per_period: u32,
    period_ends: Option<Instant>,
    taken: u32,
    taken_by: HashMap<CompactString, u32>,
}

impl HourlyQuota {
    fn new(per_period: u32) -> HourlyQuota {
        HourlyQuota { per_period, period_ends: None, taken: 0, taken_by: HashMap::new() }
    }

    fn take(&mut self, researcher: &str, now: Instant) -> Result<(), PeaksReply> {
        if self.per_period == 0 {
            return Err(PeaksReply::Withheld);
        }
        if self.period_ends.is_some_and(|end| end <= now) {
            *self = HourlyQuota::new(self.per_period);
        }
        let end = *self.period_ends.get_or_insert(now + PERIOD);
        let own = self.taken_by.get(researcher).copied().unwrap_or(0);
        if self.taken >= self.per_period || own >= self.per_period.div_ceil(SHARES) {
            return Err(PeaksReply::OverQuota((end - now).as_secs() as u32 + 1));
        }
        self.taken += 1;
        self.taken_by.insert(researcher.into(), own + 1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quota_bounds_each_researcher_and_all_together_until_the_hour_is_over() {
        let (mut quota, now) = (HourlyQuota::new(8), Instant::now());
        let mut granted = |name, now| (0..10).filter(|_| quota.take(name, now).is_ok()).count();
        assert_eq!(["a", "b", "c", "d", "e"].map(|name| granted(name, now)), [2, 2, 2, 2, 0]);
        assert_eq!((granted("a", now + PERIOD / 2), granted("a", now + PERIOD)), (0, 2));
        assert_eq!(HourlyQuota::new(0).take("a", now), Err(PeaksReply::Withheld));
    }
}
