//! How much of a response a connection takes at once, and how long the rest has to wait.

use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};

/// Asked of the kernel, which doubles it, but only up to twice `net.core.wmem_max`. It is a limit,
/// and takes no memory by itself.
const WANTED_BUFFER: usize = 32 << 20;
/// What TCP sends in its first round trip. That doubles with each further one.
const FIRST_FLIGHT: usize = 14_000;

/// An extension of every request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlet {
    /// The bytes of a response with a [`MemoryGuard`](super::MemoryGuard) that one write takes.
    pub room: usize,
    pub round_trip: Duration,
    /// About what TCP would send without waiting: each response that it has carried widens that.
    pub window: usize,
    /// How long this process has lately stood still again and again, if the port notes pauses.
    pub lag: Duration,
}

impl Outlet {
    pub(crate) fn of(socket: &TcpStream) -> Self {
        // The kernel counts its own bookkeeping against the buffer.
        let room = SockRef::from(socket).send_buffer_size().unwrap_or(0) / 4 * 3;
        let round_trip = crate::congestion::round_trip(socket).unwrap_or_default();
        Self { room, round_trip, window: FIRST_FLIGHT, lag: Duration::ZERO }
    }

    /// How much later than the first of so many bytes the last one arrives, if the path has room.
    pub fn time_in_slow_start(self, bytes: usize) -> Duration {
        let windows = bytes.div_ceil(self.window.max(FIRST_FLIGHT));
        self.round_trip * windows.max(1).ilog2()
    }

    pub(crate) fn note_response(&mut self, bytes: usize) {
        self.window = self.window.max(FIRST_FLIGHT + bytes);
    }

    /// From the first write of so many bytes to the last, if the path has room and the client reads.
    pub fn time_to_take(self, bytes: usize) -> Duration {
        if bytes <= self.room {
            return Duration::ZERO;
        }
        let room = self.room.max(FIRST_FLIGHT);
        let round_trips = (room / FIRST_FLIGHT).ilog2() as usize + bytes.div_ceil(room);
        self.round_trip * round_trips as u32
    }
}

/// A new socket's buffer is a few dozen kilobytes, and grows only as the client acknowledges. The
/// connections that this listener accepts begin with all that the system allows.
pub(crate) fn widen_send_buffers(listener: &TcpListener) {
    let _ = SockRef::from(listener).set_send_buffer_size(WANTED_BUFFER);
    #[cfg(target_os = "linux")]
    let_buffers_grow(listener);
}

/// Choosing a size stops the kernel from raising it. Since Linux 5.14 that can be undone.
#[cfg(target_os = "linux")]
fn let_buffers_grow(listener: &TcpListener) {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    const SO_BUF_LOCK: libc::c_int = 72;
    sockopt_impl!(BufferLocks, SetOnly, libc::SOL_SOCKET, SO_BUF_LOCK, u32);
    let _ = nix::sys::socket::setsockopt(listener, BufferLocks, &0);
}
