//! A connection to a known peer.

use std::sync::Arc;

use tokio::net::TcpStream;

use crate::identity::hosts_of;
use crate::link::Link;
use crate::{FrameReceiver, FrameSender, Identity, Result, Service};

pub struct Connection {
    pub(crate) socket: TcpStream,
    pub(crate) link: Arc<Link>,
    pub(crate) service: Service,
    /// What arrived together with the greeting.
    pub(crate) early_plaintext: Vec<u8>,
}

impl Connection {
    pub fn peer(&self) -> &Identity {
        &self.link.peer
    }

    /// The host names on the certificate that the peer showed.
    pub fn peer_hosts(&self) -> Result<Vec<String>> {
        hosts_of(self.link.session.lock().peer_certificate()?)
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
        let sender = FrameSender::start(write_half, self.link.clone());
        (sender, FrameReceiver::new(read_half, self.link, max_frame, &self.early_plaintext))
    }
}

impl std::fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} connection with {}", self.service, self.peer())
    }
}
