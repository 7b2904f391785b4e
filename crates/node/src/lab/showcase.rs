//! Showing the peaks of hits, which a lab does only if its operator says so.
//!
//! Peaks are the lab's data, so each showing is rationed and logged. A lab cannot know which of its
//! hits made a researcher's top k: any entry may be asked for, and the ration is what bounds the
//! disclosure. It is kept in memory by each of the lab's nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use compact_str::CompactString;
use net::FrameSender;
use parking_lot::Mutex;
use search::{Errand, Showing, Up, wire};
use tokio::sync::Semaphore;

use super::custody::Holdings;
use crate::trunk::send_or_close;

const PERIOD: Duration = Duration::from_secs(3600);
/// No researcher gets more than one part in this many of the ration.
const SHARES: u32 = 4;

pub struct Showcase {
    ration: Mutex<Ration>,
    /// Finding an entry reads through a whole segment, which must not crowd out searches.
    turn: Arc<Semaphore>,
}

impl Showcase {
    pub fn new(per_hour: u32) -> Showcase {
        Showcase { ration: Mutex::new(Ration::new(per_hour)), turn: Arc::new(Semaphore::new(1)) }
    }

    /// Returns at once; the reply follows.
    pub fn attend(&self, id: u64, errand: Errand, holdings: Holdings, uplink: FrameSender) {
        let reply =
            move |showing| send_or_close(&uplink, wire::encode_up(&[Up::Shown(id, showing)]));
        if let Err(refusal) = self.ration.lock().take(&errand.researcher, Instant::now()) {
            return reply(refusal);
        }
        let turn = self.turn.clone();
        tokio::spawn(async move {
            if let Ok(_turn) = tokio::time::timeout(Errand::PATIENCE, turn.acquire()).await {
                let _ = tokio::task::spawn_blocking(move || reply(show(errand, &holdings))).await;
            }
        });
    }
}

fn show(Errand { researcher, deposit, index, .. }: Errand, holdings: &Holdings) -> Showing {
    if deposit > holdings.through || holdings.retired.contains(&deposit) {
        return Showing::NotHeld;
    }
    let Some(peaks) = holdings.snapshot.peaks_of(deposit, index) else { return Showing::NotHeld };
    tracing::info!(%researcher, deposit, index, "showed the peaks of a hit");
    Showing::Peaks(peaks.iter().collect())
}

struct Ration {
    per_period: u32,
    period_ends: Option<Instant>,
    taken: u32,
    taken_by: HashMap<CompactString, u32>,
}

impl Ration {
    fn new(per_period: u32) -> Ration {
        Ration { per_period, period_ends: None, taken: 0, taken_by: HashMap::new() }
    }

    fn take(&mut self, researcher: &str, now: Instant) -> Result<(), Showing> {
        if self.per_period == 0 {
            return Err(Showing::Withheld);
        }
        if self.period_ends.is_some_and(|end| end <= now) {
            *self = Ration::new(self.per_period);
        }
        let end = *self.period_ends.get_or_insert(now + PERIOD);
        let own = self.taken_by.get(researcher).copied().unwrap_or(0);
        if self.taken >= self.per_period || own >= self.per_period.div_ceil(SHARES) {
            return Err(Showing::Rationed((end - now).as_secs() as u32 + 1));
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
    fn the_ration_bounds_each_researcher_and_all_together_until_the_hour_is_over() {
        let (mut ration, now) = (Ration::new(8), Instant::now());
        let mut granted = |name, now| (0..10).filter(|_| ration.take(name, now).is_ok()).count();
        assert_eq!(["a", "b", "c", "d", "e"].map(|name| granted(name, now)), [2, 2, 2, 2, 0]);
        assert_eq!((granted("a", now + PERIOD / 2), granted("a", now + PERIOD)), (0, 2));
        assert_eq!(Ration::new(0).take("a", now), Err(Showing::Withheld));
    }
}
