//! Where one connection is in its requests: which bytes were a request's first, and whether it is idle.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use crate::connection_limit::Slot;

pub(crate) type SharedProgress = Arc<Mutex<Progress>>;

pub(crate) struct Progress {
    /// When the latest burst of bytes came.
    pub latest: Instant,
    /// When the request began to come whose head is not whole yet. Over TLS that takes a whole record.
    first: Option<Instant>,
    /// While a body is open, the bytes that come are its own, even after its response.
    open_bodies: usize,
    is_answering: bool,
    is_writing: bool,
    /// It is told whenever the connection becomes idle or busy.
    slot: Arc<Slot>,
}

/// Keep it until the body has been read to its end.
pub(crate) struct OpenBody(SharedProgress);

impl Progress {
    pub fn shared(slot: Arc<Slot>) -> SharedProgress {
        let (latest, first, open_bodies) = (Instant::now(), None, 0);
        let (is_answering, is_writing) = (false, false);
        Arc::new(Mutex::new(Self { latest, first, open_bodies, is_answering, is_writing, slot }))
    }

    pub fn note_burst(&mut self, arrival: Instant) {
        self.latest = arrival;
        if self.open_bodies == 0 {
            self.first.get_or_insert(arrival);
        }
        self.tell_slot();
    }

    /// The handshake's last burst may have brought the beginning of a request.
    pub fn end_handshake(&mut self, has_request_begun: bool) {
        self.first = has_request_begun.then_some(self.latest);
    }

    /// A head is whole. Returns when it began to come.
    pub fn begin_answer(&mut self) -> Instant {
        self.is_answering = true;
        self.first.take().unwrap_or(self.latest)
    }

    pub fn begin_writing(&mut self) {
        (self.is_answering, self.is_writing) = (false, true);
    }

    /// All that there was to write has left.
    pub fn note_sent(&mut self) {
        self.is_writing = false;
        self.tell_slot();
    }

    fn tell_slot(&self) {
        let has_request = self.first.is_some() || self.open_bodies > 0;
        self.slot.set_idle(!has_request && !self.is_answering && !self.is_writing);
    }
}

impl OpenBody {
    pub fn of(progress: &SharedProgress) -> OpenBody {
        progress.lock().open_bodies += 1;
        OpenBody(progress.clone())
    }
}

impl Drop for OpenBody {
    fn drop(&mut self) {
        let mut progress = self.0.lock();
        progress.open_bodies -= 1;
        progress.tell_slot();
    }
}

/// Follows the records of a TLS handshake, since rustls does not tell that it holds a part of one.
#[derive(Default)]
pub(crate) struct RecordFraming {
    head: Vec<u8>,
    body_left: usize,
}

impl RecordFraming {
    const HEAD_BYTES: usize = 5;

    pub fn note(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.body_left.min(bytes.len());
            self.body_left -= skipped;
            let Some((&next, rest)) = bytes[skipped..].split_first() else { return };
            self.head.push(next);
            if let Ok([.., high, low]) = <[u8; Self::HEAD_BYTES]>::try_from(&self.head[..]) {
                self.body_left = u16::from_be_bytes([high, low]).into();
                self.head.clear();
            }
            bytes = rest;
        }
    }

    pub fn is_inside_record(&self) -> bool {
        self.body_left > 0 || !self.head.is_empty()
    }
}
