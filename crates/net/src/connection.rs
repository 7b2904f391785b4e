//! A connection to a known peer, and the state that its two halves share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::session::Session;
use crate::traffic::Counters;
use crate::wan::Route;
use crate::{FrameReceiver, FrameSender, Identity, Service};

pub struct Connection {
    pub(crate) socket: TcpStream,
    pub(crate) link: Arc<Link>,
    pub(crate) service: Service,
    /// What arrived together with the greeting.
    pub(crate) early_plaintext: Vec<u8>,
    /// Set on the accepting side of a simulated path.
    pub(crate) route: Option<Route>,
}

impl Connection {
    pub fn peer(&self) -> &Identity {
        &self.link.peer
    }

    pub fn service(&self) -> Service {
        self.service
    }

    /// A received frame over `max_frame` bytes ends the connection.
    ///
    /// Dropping every sender ends the peer's stream after the frames already queued. Receiving
    /// goes on until the peer does the same.
    pub fn split(self, max_frame: usize) -> (FrameSender, FrameReceiver) {
        let (read_half, write_half) = self.socket.into_split();
        let (outward, inward) = self.route.map(|route| (route.outward, route.inward)).unzip();
        let sender = FrameSender::start(write_half, self.link.clone(), outward);
        (sender, FrameReceiver::new(read_half, self.link, inward, max_frame, &self.early_plaintext))
    }
}

impl std::fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} connection with {}", self.service, self.peer())
    }
}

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
