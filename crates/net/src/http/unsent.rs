//! What the kernel holds of responses that their client has not taken.
//!
//! That memory belongs to no process, and when it runs out, every connection of the machine stalls.
//! So a socket takes little at a time, unless a handler has accounted for its response with a
//! [`Charge`]. Such a response is handed over at once, and stays charged until it has left.

use std::any::Any;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;

const UNCHARGED_BYTES: u32 = 16 << 10;
/// An ordinary answer fits, so that a gateway that loses its core cannot hold it up halfway.
const CHARGED_BYTES: u32 = 1 << 20;

/// An extension of a response. It is dropped once the kernel has sent the response.
#[derive(Clone)]
pub struct Charge(pub Arc<dyn Any + Send + Sync>);

/// One connection's charges.
#[derive(Default)]
pub(crate) struct Unsent {
    /// Where to put the charge of the response that is about to be written.
    pub next: Arc<Mutex<Vec<Charge>>>,
    charges: Vec<Charge>,
    /// Between responses the limit is high. Raising it for an answer would put a system call between
    /// the last look at the clock and the write.
    is_limit_low: bool,
}

/// The connections that a listener accepts inherit this.
pub(crate) fn limit_unsent_bytes(listener: SockRef<'_>) {
    set_limit(listener, CHARGED_BYTES);
}

impl Unsent {
    pub fn before_write(&mut self, socket: &TcpStream) {
        self.charges.append(&mut self.next.lock());
        self.keep_limit_low(socket, self.charges.is_empty());
    }

    /// Call it when all has been written. Ready once the charges have been dropped.
    pub fn poll_sent(&mut self, socket: &TcpStream, context: &mut Context<'_>) -> Poll<()> {
        while !self.charges.is_empty() {
            self.keep_limit_low(socket, true);
            let has_failed = ready!(socket.poll_write_ready(context)).is_err();
            if has_failed || socket.try_io(Interest::WRITABLE, || check_writable(socket)).is_ok() {
                self.charges.clear();
            }
        }
        self.keep_limit_low(socket, false);
        Poll::Ready(())
    }

    fn keep_limit_low(&mut self, socket: &TcpStream, is_low: bool) {
        if std::mem::replace(&mut self.is_limit_low, is_low) != is_low {
            set_limit(socket.into(), if is_low { UNCHARGED_BYTES } else { CHARGED_BYTES });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.charges.is_empty()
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
