//! The state that the two halves of a connection share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::Identity;
use crate::session::Session;
use crate::traffic::Counters;
use crate::wan::Bottleneck;

pub(crate) struct Link {
    pub peer: Identity,
    pub session: Mutex<Session>,
    pub counters: Arc<Counters>,
    /// Nothing more is received or queued. What is queued may still be written.
    pub closed: CancellationToken,
    /// Nothing more is written either. Implies `closed`.
    pub broken: CancellationToken,
    pub outward: Gate,
    pub inward: Gate,
    /// A simulated slow link. Each direction has the whole of its rate.
    pub bottleneck: Bottleneck,
}

impl Link {
    pub fn new(peer: Identity, session: Session, counters: Arc<Counters>) -> Self {
        let broken = CancellationToken::new();
        Self {
            peer,
            session: Mutex::new(session),
            counters,
            closed: broken.child_token(),
            broken,
            outward: Gate::default(),
            inward: Gate::default(),
            bottleneck: Bottleneck::default(),
        }
    }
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
