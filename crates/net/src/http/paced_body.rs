//! A request's body, which must keep coming.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};

use super::countdown::Countdown;
use super::progress::{OpenBody, SharedProgress};

/// A body may keep the server waiting this long, and earns the time back at [`SLOWEST_BODY`].
const BODY_TIMEOUT: Duration = Duration::from_secs(20);
/// Bytes a second.
const SLOWEST_BODY: f64 = 8192.0;
/// How long the rest of a refused request is read and thrown away.
const LINGER: Duration = Duration::from_secs(10);

/// A request body that fails if it trickles. Time that the handler spends on other things is free.
pub(crate) struct PacedBody {
    /// `None` once it has ended or failed.
    body: Option<(Incoming, OpenBody)>,
    time_limit: Duration,
    waiting: Option<Countdown>,
}

impl PacedBody {
    pub fn new(body: Incoming, progress: &SharedProgress) -> Self {
        let body = (!body.is_end_stream()).then(|| (body, OpenBody::of(progress)));
        Self { body, time_limit: BODY_TIMEOUT, waiting: None }
    }
}

/// Many clients send all of a request before they look for an answer. Closing the connection on
/// them would show a broken pipe in place of the reason for a refusal.
impl Drop for PacedBody {
    fn drop(&mut self) {
        let Some((mut body, open)) = self.body.take() else { return };
        let drain = async move {
            let _open = open;
            while let Some(Ok(_)) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await
            {
            }
        };
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async { Countdown::new(LINGER).limit(drain).await });
        }
    }
}

impl Body for PacedBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Some((body, _)) = &mut self.body else { return Poll::Ready(None) };
        let Poll::Ready(frame) = Pin::new(body).poll_frame(context) else {
            let time_limit = self.time_limit;
            let waiting = self.waiting.get_or_insert_with(|| Countdown::new(time_limit));
            ready!(Pin::new(waiting).poll(context));
            self.body = None;
            let error =
                io::Error::new(io::ErrorKind::TimedOut, "the request's body came too slowly");
            return Poll::Ready(Some(Err(error)));
        };
        if let Some(waiting) = self.waiting.take() {
            self.time_limit = waiting.left();
        }
        if let Some(data) = frame.iter().flatten().find_map(Frame::data_ref) {
            let earned = Duration::from_secs_f64(data.len() as f64 / SLOWEST_BODY);
            self.time_limit = BODY_TIMEOUT.min(self.time_limit + earned);
        }
        self.body.take_if(|(body, _)| frame.is_none() || body.is_end_stream());
        Poll::Ready(frame.map(|frame| frame.map_err(io::Error::other)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map_or(SizeHint::with_exact(0), |(body, _)| body.size_hint())
    }
}
