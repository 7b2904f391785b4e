//! A response that must not be begun late, nor finished late.
//!
//! A handler can only look at the clock before it returns. On a starved machine its thread may then
//! wait seconds for a core, so the last look is taken here, at the write itself.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use axum::http::Response;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// An extension of a response. From `at` on, `refusal` goes in its place and the connection is
/// closed.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub at: Instant,
    /// A response that has been begun cannot be refused. From then on it is cut short instead.
    pub cut_at: Instant,
    pub refusal: &'static Response<String>,
}

impl Expiry {
    /// The HTTP server has already encoded the late response, so this one is encoded here.
    fn encode_refusal(self) -> Bytes {
        let (status, body) = (self.refusal.status(), self.refusal.body());
        let mut text = format!("HTTP/1.1 {status}\r\n");
        for (name, value) in self.refusal.headers() {
            text += &format!("{name}: {}\r\n", String::from_utf8_lossy(value.as_bytes()));
        }
        format!("{text}connection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into()
    }
}

pub(crate) struct DeadlineStream<Stream> {
    stream: Stream,
    next: Arc<Mutex<Option<Expiry>>>,
    is_between_responses: bool,
    /// That of the response which is being written.
    cut_at: Option<Instant>,
    /// What is left to write of it.
    refusal: Option<Bytes>,
}

impl<Stream> DeadlineStream<Stream> {
    /// Also returns where to put the expiry of the response that is about to be written.
    pub fn new(stream: Stream) -> (Self, Arc<Mutex<Option<Expiry>>>) {
        let next = Arc::<Mutex<_>>::default();
        let (cut_at, refusal) = (None, None);
        (Self { stream, next: next.clone(), is_between_responses: true, cut_at, refusal }, next)
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for DeadlineStream<Stream> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, next, is_between_responses, cut_at, refusal } = self.get_mut();
        if cut_at.is_some_and(|moment| moment <= Instant::now()) {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        if let Some(expiry) = next.lock().take_if(|expiry| expiry.at <= Instant::now()) {
            // It must not land inside an earlier response that a client has left unread.
            *refusal =
                Some(if *is_between_responses { expiry.encode_refusal() } else { Bytes::new() });
        }
        let Some(refusal) = refusal else {
            let written = ready!(Pin::new(stream).poll_write_vectored(context, slices));
            *cut_at = next.lock().take().map(|expiry| expiry.cut_at).or(*cut_at);
            *is_between_responses = false;
            return Poll::Ready(written);
        };
        while !refusal.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, refusal))? {
                0 => break,
                written => refusal.advance(written),
            }
        }
        ready!(Pin::new(stream).poll_shutdown(context))?;
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        (self.is_between_responses, self.cut_at) = (true, None);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for DeadlineStream<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}
