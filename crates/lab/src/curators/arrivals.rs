//! The order in which uploads came to this node.
//!
//! A file that must be new waits for those before it, since it can only be compared with what is
//! saved. No other upload waits.

use std::collections::BTreeSet;

use tokio::sync::watch;

#[derive(Default)]
pub struct Arrivals(watch::Sender<BTreeSet<u64>>);

/// An upload that is under way, until this is dropped.
pub struct Arrival {
    under_way: watch::Sender<BTreeSet<u64>>,
    place: u64,
}

impl Arrivals {
    pub fn arrive(&self) -> Arrival {
        let mut place = 0;
        self.0.send_modify(|under_way| {
            place = under_way.last().map_or(0, |last| last + 1);
            under_way.insert(place);
        });
        Arrival { under_way: self.0.clone(), place }
    }
}

impl Arrival {
    pub async fn await_earlier_ones(&self) {
        let mut under_way = self.under_way.subscribe();
        let _ = under_way.wait_for(|all| all.first() == Some(&self.place)).await;
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.under_way.send_modify(|all| _ = all.remove(&self.place));
    }
}
