//! Notices that the path of a dialled connection is dead, as when a router has forgotten it.
//!
//! The dialler's kernel sends a keep-alive probe each second, which the peer's kernel answers even
//! if its process is paused. The kernel's own time-out comes too late for a lab to be back within
//! five seconds, and starts again with each write. So the time since the last answer is watched here.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use crate::congestion::silence_of;

/// Three probes in a row were lost.
const LONGEST_SILENCE: Duration = Duration::from_millis(3500);

pub(crate) struct SilenceWatch(Pin<Box<Sleep>>);

impl SilenceWatch {
    pub fn new() -> Self {
        Self(Box::pin(sleep(LONGEST_SILENCE)))
    }

    /// Ready once the peer's machine has been silent for too long.
    pub fn poll_dead(&mut self, socket: &TcpStream, context: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.0.as_mut().poll(context));
            let silence = silence_of(socket).unwrap_or_default();
            if silence >= LONGEST_SILENCE {
                return Poll::Ready(());
            }
            self.0.as_mut().reset(Instant::now() + (LONGEST_SILENCE - silence));
        }
    }
}
