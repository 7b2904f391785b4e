//! The state that the two halves of a connection share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Identity;
use crate::session::Session;
use crate::traffic::Counters;
use crate::wan::Route;

pub(crate) struct Link {
    pub peer: Identity,
    pub session: Mutex<Session>,
    pub counters: Arc<Counters>,
    pub route: Route,
    /// The latest [`End`], or 0 while the link is open.
    end: AtomicU8,
    /// One for each [`Half`]. Both look for the end at every frame, so that takes no lock.
    halves: [AtomicWaker; 2],
    has_ended: Notify,
}

#[derive(Clone, Copy)]
pub(crate) enum End {
    /// Nothing more is received or queued. What is queued may still be written.
    Closed = 1,
    /// Nothing more is written either. A broken link is closed too.
    Broken,
}

#[derive(Clone, Copy)]
pub(crate) enum Half {
    Reading,
    Writing,
}

impl Link {
    pub fn new(peer: Identity, session: Session, counters: Arc<Counters>, route: Route) -> Self {
        let (end, halves, has_ended) = Default::default();
        Self { peer, session: Mutex::new(session), counters, route, end, halves, has_ended }
    }

    pub fn end(&self, end: End) {
        self.end.fetch_max(end as u8, SeqCst);
        self.halves.iter().for_each(AtomicWaker::wake);
        self.has_ended.notify_waiters();
    }

    pub fn is(&self, end: End) -> bool {
        self.end.load(SeqCst) >= end as u8
    }

    /// Only the one task that runs this `half` may call it.
    pub fn poll_end(&self, end: End, half: Half, context: &mut Context<'_>) -> Poll<()> {
        self.halves[half as usize].register(context.waker());
        if self.is(end) { Poll::Ready(()) } else { Poll::Pending }
    }

    pub async fn closed(&self) {
        let has_ended = self.has_ended.notified();
        if !self.is(End::Closed) {
            has_ended.await;
        }
    }
}
