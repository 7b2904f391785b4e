//! One link's way through the simulated WAN, and what faults do to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::Notify;

use super::{Bottleneck, Line, Path};

/// Both directions of a link, as its acceptor sees them. The default delays nothing.
#[derive(Default)]
pub(crate) struct Route {
    pub outward: Direction,
    pub inward: Direction,
}

#[derive(Default)]
pub(crate) struct Direction {
    path: Option<Arc<Path>>,
    bottleneck: Bottleneck,
    cut: AtomicBool,
    changed: Notify,
}

impl Route {
    pub(super) fn along(paths: [Path; 2]) -> Route {
        let [outward, inward] =
            paths.map(|path| Direction { path: Some(Arc::new(path)), ..Direction::default() });
        Route { outward, inward }
    }
}

impl Direction {
    /// The queue for its frames.
    pub fn line<T>(&self) -> Line<T> {
        Line::new(self.path.clone()).through(&self.bottleneck)
    }

    pub(super) fn set_rate(&self, mbit_per_s: Option<f64>) {
        self.bottleneck.set(mbit_per_s);
    }

    pub(super) fn set_cut(&self, cut: bool) {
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
