//! The state that the two halves of a connection share.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::Identity;
use crate::session::Session;
use crate::traffic::Counters;
use crate::wan::Route;

pub(crate) struct Link {
    pub peer: Identity,
    pub session: Mutex<Session>,
    pub counters: Arc<Counters>,
    /// Nothing more is received or queued. What is queued may still be written.
    pub closed: CancellationToken,
    /// Nothing more is written either. Implies `closed`.
    pub broken: CancellationToken,
    pub route: Route,
}

impl Link {
    pub fn new(peer: Identity, session: Session, counters: Arc<Counters>, route: Route) -> Self {
        let broken = CancellationToken::new();
        Self {
            peer,
            session: Mutex::new(session),
            counters,
            closed: broken.child_token(),
            broken,
            route,
        }
    }
}
