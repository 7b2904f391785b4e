//! Where one connection is in its requests: which bytes were a request's first, and whether it is idle.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::connection_limit::Slot;

pub(crate) type SharedProgress = Arc<Mutex<Progress>>;

pub(crate) struct Progress {
    /// When the latest burst of bytes came.
    pub latest: Instant,
    /// When the request began to come whose head is not whole yet. Over TLS that takes a whole record.
    first: Option<Instant>,
    /// More than empty lines has come since `first`.
    has_head_begun: bool,
    /// Some of the latest burst has been read, and no part of a TLS record waits for its rest.
    is_all_shown: bool,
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
        Arc::new(Mutex::new(Self {
            latest: Instant::now(),
            first: None,
            has_head_begun: false,
            is_all_shown: false,
            open_bodies: 0,
            is_answering: false,
            is_writing: false,
            slot,
        }))
    }

    pub fn note_burst(&mut self, arrival: Instant) {
        (self.latest, self.is_all_shown) = (arrival, false);
        if self.open_bodies == 0 {
            self.first.get_or_insert(arrival);
        }
        self.tell_slot();
    }

    /// Bytes have been read from the socket.
    pub fn note_read(&mut self, is_inside_record: bool) {
        self.is_all_shown = !is_inside_record;
    }

    /// Empty lines begin no request, and nor do TLS records without data.
    fn note_plaintext(&mut self, bytes: &[u8]) {
        if self.first.is_some() && !self.has_head_begun {
            self.has_head_begun = bytes.iter().any(|byte| !matches!(byte, b'\r' | b'\n'));
            if !self.has_head_begun && self.is_all_shown {
                self.first = None;
                self.tell_slot();
            }
        }
    }

    /// The handshake's last burst may have brought the beginning of a request.
    pub fn end_handshake(&mut self, has_request_begun: bool) {
        self.first = has_request_begun.then_some(self.latest);
    }

    /// A head is whole. Returns when it began to come.
    pub fn begin_answer(&mut self) -> Instant {
        (self.is_answering, self.has_head_begun) = (true, false);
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

/// A connection above TLS, which tells its progress what the bursts have brought.
pub(crate) struct Plaintext<Stream>(pub Stream, pub SharedProgress);

impl<Stream: AsyncRead + Unpin> AsyncRead for Plaintext<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let outcome = Pin::new(&mut self.0).poll_read(context, buffer);
        self.1.lock().note_plaintext(&buffer.filled()[before..]);
        outcome
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Plaintext<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

/// Follows the records of a TLS connection, since rustls does not tell that it holds a part of one.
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
