//! What simulated faults do to one link.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::Notify;

use super::bottleneck::Bottleneck;

/// The default does nothing to the link.
#[derive(Default)]
pub(crate) struct Impairments {
    pub outward: Gate,
    pub inward: Gate,
    /// Each direction has the whole of its rate.
    pub bottleneck: Bottleneck,
}

/// Holds up one direction of a link during a simulated cut.
#[derive(Default)]
pub(crate) struct Gate {
    cut: AtomicBool,
    changed: Notify,
}

impl Gate {
    pub fn set_cut(&self, cut: bool) {
        if self.cut.swap(cut, Ordering::SeqCst) != cut {
            self.changed.notify_one();
        }
    }

    pub fn is_cut(&self) -> bool {
        self.cut.load(Ordering::SeqCst)
    }

    /// For one waiter at a time.
    pub async fn opened(&self) {
        while self.is_cut() {
            self.changed.notified().await;
        }
    }
}
