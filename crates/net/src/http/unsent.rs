//! What the kernel holds of responses that their client has not taken.
//!
//! That memory belongs to no process, and when it runs out, every connection of the machine stalls.
//! So a socket takes little at a time, unless a handler has accounted for its response with a
//! [`MemoryGuard`]. Such a response is handed over at once, and its guard is kept until it has left.

use std::any::Any;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;

const UNGUARDED_BYTES: u32 = 16 << 10;
/// Only the socket's buffer limits these, so that a gateway cannot be held up halfway.
const GUARDED_BYTES: u32 = i32::MAX as u32;

/// An extension of a response, which holds the memory that was reserved for it. It is dropped once
/// the kernel has sent the response.
#[derive(Clone)]
pub struct MemoryGuard(pub Arc<dyn Any + Send + Sync>);

/// One connection's guards.
#[derive(Default)]
pub(crate) struct Unsent {
    /// Where to put the guard of the response that is about to be written.
    pub next: Arc<Mutex<Vec<MemoryGuard>>>,
    guards: Vec<MemoryGuard>,
    /// Between responses the limit is high. Raising it for an answer would put a system call between
    /// the last look at the clock and the write.
    is_limit_low: bool,
}

/// The connections that a listener accepts inherit this.
pub(crate) fn limit_unsent_bytes(listener: SockRef<'_>) {
    set_limit(listener, GUARDED_BYTES);
}

impl Unsent {
    pub fn before_write(&mut self, socket: &TcpStream) {
        self.guards.append(&mut self.next.lock());
        self.keep_limit_low(socket, self.guards.is_empty());
    }

    /// Call it when all has been written. Ready once the guards have been dropped.
    pub fn poll_sent(&mut self, socket: &TcpStream, context: &mut Context<'_>) -> Poll<()> {
        while !self.guards.is_empty() {
            self.keep_limit_low(socket, true);
            let has_failed = ready!(socket.poll_write_ready(context)).is_err();
            if has_failed || socket.try_io(Interest::WRITABLE, || check_writable(socket)).is_ok() {
                self.guards.clear();
            }
        }
        self.keep_limit_low(socket, false);
        Poll::Ready(())
    }

    fn keep_limit_low(&mut self, socket: &TcpStream, is_low: bool) {
        if std::mem::replace(&mut self.is_limit_low, is_low) != is_low {
            set_limit(socket.into(), if is_low { UNGUARDED_BYTES } else { GUARDED_BYTES });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.guards.is_empty()
    }
}

/// A socket is writable only while it has fewer unsent bytes than its limit.
fn check_writable(socket: &TcpStream) -> io::Result<()> {
    let mut sockets = [PollFd::new(socket, PollFlags::OUT)];
    match rustix::event::poll(&mut sockets, Some(&Timespec::default())) {
        Ok(0) => Err(io::ErrorKind::WouldBlock.into()),
        _ => Ok(()),
    }
}

/// Other systems keep their own, larger limit.
fn set_limit(_socket: SockRef<'_>, _bytes: u32) {
    #[cfg(target_os = "linux")]
    let _ = _socket.set_tcp_notsent_lowat(_bytes);
}
