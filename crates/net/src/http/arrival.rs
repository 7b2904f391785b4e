//! When a request reached the machine, as the kernel saw it.
//!
//! A request that came while the server was paused, or starved of time, waited in its socket and
//! looks new when it is read. Its deadline has been running all the while.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

use super::unsent::{MemoryGuard, Unsent};
use crate::congestion::BbrRestarts;

/// An extension of every request. Where the kernel dates no packets, it is when they were read.
#[derive(Clone, Copy, Debug)]
pub struct Arrival(pub Instant);

/// The connections that it accepts inherit this.
pub(crate) fn enable_timestamps(listener: &TcpListener) -> io::Result<()> {
    Ok(setsockopt(listener, sockopt::ReceiveTimestamp, &true)?)
}

/// Notes when each burst of bytes arrived.
pub(crate) struct TimestampedStream {
    socket: TcpStream,
    /// The next bytes may be a new request's.
    is_between_bursts: bool,
    latest: Arc<Mutex<Arrival>>,
    unsent: Unsent,
    restarts: Option<BbrRestarts>,
}

impl TimestampedStream {
    /// Also returns where the latest burst's arrival can be read.
    pub fn new(socket: TcpStream) -> (TimestampedStream, Arc<Mutex<Arrival>>) {
        let latest = Arc::new(Mutex::new(Arrival(Instant::now())));
        (
            TimestampedStream {
                restarts: BbrRestarts::of(&socket),
                socket,
                is_between_bursts: true,
                latest: latest.clone(),
                unsent: Unsent::default(),
            },
            latest,
        )
    }

    pub fn next_guards(&self) -> Arc<Mutex<Vec<MemoryGuard>>> {
        self.unsent.next.clone()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    fn poll_sent(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.unsent.poll_sent(&self.socket, context)
    }

    /// Closes the connection, and frees what the kernel holds for a client that does not read.
    pub fn reset(self) {
        let _ = socket2::SockRef::from(&self.socket).set_linger(Some(Duration::ZERO));
    }

    /// How long the first unread byte has waited, if there is one. The kernel dates by the wall
    /// clock, so a jump of that clock can misdate the requests that are waiting just then.
    fn waited(&self) -> Option<Duration> {
        let (_, came) = receive_timestamped(&self.socket, &mut [0], MsgFlags::MSG_PEEK).ok()?;
        came?.elapsed().ok()
    }
}

/// Reads without waiting. Also says when the bytes reached the machine, if the kernel noted that.
pub fn receive_timestamped(
    socket: &TcpStream,
    buffer: &mut [u8],
    flags: MsgFlags,
) -> io::Result<(usize, Option<SystemTime>)> {
    let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal));
    let received = recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control), flags)?;
    let micros = match received.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmTimestamp(came)) => came.num_microseconds().try_into().ok(),
        _ => None,
    };
    Ok((
        received.bytes,
        micros.map(|micros| SystemTime::UNIX_EPOCH + Duration::from_micros(micros)),
    ))
}

impl AsyncRead for TimestampedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if std::mem::replace(&mut self.is_between_bursts, true) {
            ready!(self.socket.poll_read_ready(context))?;
            // In this order, so that losing the core in between makes a request older, not newer.
            let (now, waited) = (Instant::now(), self.waited().unwrap_or_default());
            *self.latest.lock() = Arrival(now.checked_sub(waited).unwrap_or(now));
            // Now, because nothing may come between an answer's last look at the clock and its write.
            let Self { socket, restarts, .. } = &mut *self;
            if let Some(restarts) = restarts {
                restarts.before_burst(socket);
            }
        }
        let read = ready!(Pin::new(&mut self.socket).poll_read(context, buffer));
        self.is_between_bursts = buffer.remaining() > 0;
        Poll::Ready(read)
    }
}

impl AsyncWrite for TimestampedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, unsent, is_between_bursts, .. } = &mut *self;
        *is_between_bursts = true;
        unsent.before_write(socket);
        Pin::new(socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // The server flushes whenever it is woken, so this need not make it wait.
        let _ = self.poll_sent(context);
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_sent(context));
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn bytes_are_dated_by_when_they_came_and_not_by_when_they_are_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        enable_timestamps(&listener).unwrap();
        // The kernel starts dating packets in the background.
        tokio::time::sleep(Duration::from_millis(500)).await;
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut stream, latest) = TimestampedStream::new(listener.accept().await.unwrap().0);
        for _ in 0..2 {
            let before = Instant::now();
            client.write_all(b"request").await.unwrap();
            let sent = Instant::now();
            tokio::time::sleep(Duration::from_millis(400)).await;
            assert_eq!(stream.read(&mut [0; 16]).await.unwrap(), 7);
            let slack = Duration::from_millis(200);
            assert!((before - slack..sent + slack).contains(&latest.lock().0));
        }
    }
}
