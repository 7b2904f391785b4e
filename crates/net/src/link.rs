//! The state that the two halves of a connection share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::records::Records;
use crate::traffic::Counters;
use crate::wan::{Breakable, Route};
use crate::{Identity, Pulse};

pub(crate) struct Link {
    pub peer: Identity,
    pub version: u16,
    pub records: Mutex<Records>,
    pub counters: Arc<Counters>,
    pub route: Route,
    pub pulse: Arc<Pulse>,
    /// The latest [`LinkEnd`], or 0 while the link is open.
    end: AtomicU8,
    /// One for each [`Direction`]. Both look for the end at every frame, so that takes no lock.
    wakers: [AtomicWaker; 2],
    has_ended: Notify,
}

#[derive(Clone, Copy)]
pub(crate) enum LinkEnd {
    /// Nothing more is received or queued. What is queued may still be written.
    Closed = 1,
    /// Nothing more is written either. A broken link is closed too.
    Broken,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Reading,
    Writing,
}

impl Link {
    pub fn new(
        peer: Identity,
        version: u16,
        records: Records,
        counters: Arc<Counters>,
        route: Route,
    ) -> Self {
        let (end, wakers, has_ended) = Default::default();
        let pulse = Arc::new(Pulse::new());
        Self {
            peer,
            version,
            records: Mutex::new(records),
            counters,
            route,
            pulse,
            end,
            wakers,
            has_ended,
        }
    }

    pub fn end(&self, end: LinkEnd) {
        self.end.fetch_max(end as u8, SeqCst);
        self.wakers.iter().for_each(AtomicWaker::wake);
        self.has_ended.notify_waiters();
    }

    pub fn is(&self, end: LinkEnd) -> bool {
        self.end.load(SeqCst) >= end as u8
    }

    /// Only the one task that works in this `direction` may call it.
    pub fn poll_end(
        &self,
        end: LinkEnd,
        direction: Direction,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        self.wakers[direction as usize].register(context.waker());
        if self.is(end) { Poll::Ready(()) } else { Poll::Pending }
    }

    pub async fn closed(&self) {
        let has_ended = self.has_ended.notified();
        if !self.is(LinkEnd::Closed) {
            has_ended.await;
        }
    }
}

impl Breakable for Link {
    fn peer_name(&self) -> &str {
        &self.peer.name
    }

    fn route(&self) -> &Route {
        &self.route
    }

    fn reset(&self) {
        self.end(LinkEnd::Broken);
    }
}
