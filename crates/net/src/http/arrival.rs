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
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

use super::expiry::{Gatherer, NextExpiry, TakenBack};
use super::first_wake::FirstWake;
use super::lapses::Lapses;
use super::progress::{RecordFraming, SharedProgress};
use super::unsent::{MemoryGuard, Unsent};
use crate::congestion::BbrRestarts;

/// An extension of every request: when its first byte came. Where the kernel dates no packets, it is
/// when they were read.
#[derive(Clone, Copy, Debug)]
pub struct Arrival(pub Instant);

/// A request that comes later than this after the handshake was not waiting for it.
const ASKS_WITHIN: Duration = Duration::from_secs(1);

/// A client cannot send its first request before TLS is set up, and its deadline runs meanwhile.
#[derive(Clone, Copy)]
pub(crate) struct Handshake {
    /// How long the client waited for this server, apart from the time on the way.
    delay: Duration,
    ended: Instant,
}

impl Handshake {
    /// When the first request would have come, had this server answered at once.
    pub fn backdate(self, Arrival(arrival): Arrival) -> Arrival {
        let was_waiting = arrival < self.ended + ASKS_WITHIN;
        Arrival(arrival.checked_sub(self.delay).filter(|_| was_waiting).unwrap_or(arrival))
    }
}

/// The connections that it accepts inherit this.
pub(crate) fn enable_timestamps(listener: &TcpListener) -> io::Result<()> {
    Ok(setsockopt(listener, sockopt::ReceiveTimestamp, &true)?)
}

/// Notes when each burst of bytes arrived.
pub(crate) struct TimestampedStream {
    socket: TcpStream,
    /// The next bytes may be a new request's.
    is_between_bursts: bool,
    progress: SharedProgress,
    wake: FirstWake,
    /// If bytes came while the connection waited to be accepted: when that wait began.
    queued: Option<Instant>,
    /// Over TLS.
    records: Option<RecordFraming>,
    lapses: Option<Arc<Mutex<Lapses>>>,
    /// When the last burst was answered, or `None` until it has been.
    answered: Option<Instant>,
    /// From a burst's arrival to the next write: for the latest burst, and for all earlier ones.
    latest_delay: Duration,
    earlier_delays: Duration,
    gatherer: Gatherer,
    unsent: Unsent,
    restarts: Option<BbrRestarts>,
}

impl TimestampedStream {
    /// The port has known of this connection since `queued`.
    pub fn new(
        socket: TcpStream,
        queued: Instant,
        progress: SharedProgress,
        lapses: Option<Arc<Mutex<Lapses>>>,
    ) -> TimestampedStream {
        let has_bytes = receive_timestamped(&socket, &mut [0], MsgFlags::MSG_PEEK).is_ok();
        TimestampedStream {
            restarts: BbrRestarts::of(&socket),
            socket,
            is_between_bursts: true,
            progress,
            wake: FirstWake::default(),
            queued: has_bytes.then_some(queued),
            records: None,
            lapses,
            answered: None,
            latest_delay: Duration::ZERO,
            earlier_delays: Duration::ZERO,
            gatherer: Gatherer::default(),
            unsent: Unsent::default(),
        }
    }

    /// Waits for the client's first bytes.
    pub async fn begin_handshake(&mut self) -> io::Result<()> {
        self.records = Some(RecordFraming::default());
        self.socket.readable().await
    }

    pub fn end_handshake(&mut self, tls: &rustls::ServerConnection) -> Handshake {
        self.progress.lock().end_handshake(self.is_inside_record() || !tls.wants_read());
        // Since version 1.3 the client speaks last, and asks without waiting for another word.
        let is_client_waiting = tls.protocol_version() == Some(rustls::ProtocolVersion::TLSv1_2);
        let last = if is_client_waiting { self.latest_delay } else { Duration::ZERO };
        Handshake { delay: self.earlier_delays + last, ended: Instant::now() }
    }

    fn is_inside_record(&self) -> bool {
        self.records.as_ref().is_some_and(RecordFraming::is_inside_record)
    }

    pub fn next_expiry(&self) -> NextExpiry {
        self.gatherer.next.clone()
    }

    pub fn take_back(&mut self) -> Option<TakenBack> {
        self.gatherer.take_back()
    }

    /// Sends the connection's last bytes.
    pub async fn end_with(&mut self, bytes: &[u8]) {
        if self.socket.write_all(bytes).await.is_ok() {
            let _ = self.shutdown().await;
        }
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

    /// Waits for a burst, and dates it.
    fn poll_arrival(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (now, waited, woken) = loop {
            let (readiness, woken) =
                ready!(self.wake.poll(context, |context| self.socket.poll_read_ready(context)));
            readiness?;
            // In this order, so that losing the core in between makes a request older, not newer.
            match (Instant::now(), self.socket.try_io(Interest::READABLE, || self.waited())) {
                (_, Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {}
                (now, waited) => break (now, waited?, woken),
            }
        };
        let stamp = now.checked_sub(waited).unwrap_or(now);
        // The stamp is that of the last piece that came before this task ran.
        let seen = self.queued.take().or(woken).map_or(stamp, |woken| woken.min(stamp));
        let earliest = self.lapses.as_ref().map_or(seen, |it| it.lock().earliest(seen, now));
        // A client that waits for a reply has sent nothing before it.
        let answered = self.answered.take().map_or(earliest, |answered| answered.min(stamp));
        self.progress.lock().note_burst(earliest.max(answered));
        self.earlier_delays += std::mem::take(&mut self.latest_delay);
        Poll::Ready(Ok(()))
    }

    /// How long the first unread byte has waited, if there is one. The kernel dates by the wall
    /// clock, so a jump of that clock can misdate the requests that are waiting just then.
    fn waited(&self) -> io::Result<Duration> {
        let (_, came) = receive_timestamped(&self.socket, &mut [0], MsgFlags::MSG_PEEK)?;
        Ok(came.and_then(|came| came.elapsed().ok()).unwrap_or_default())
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
            ready!(self.poll_arrival(context))?;
            // Now, because nothing may come between an answer's last look at the clock and its write.
            let Self { socket, restarts, .. } = &mut *self;
            if let Some(restarts) = restarts {
                restarts.before_burst(socket);
            }
        }
        let before = buffer.filled().len();
        let read = ready!(Pin::new(&mut self.socket).poll_read(context, buffer));
        if let Some(records) = &mut self.records {
            records.note(&buffer.filled()[before..]);
        }
        self.progress.lock().note_read(self.is_inside_record());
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
        self.is_between_bursts = true;
        let Self { socket, gatherer, unsent, .. } = &mut *self;
        unsent.before_write(socket);
        let written = match ready!(gatherer.poll_gather(socket, context, slices))? {
            Some(length) => length,
            None => ready!(Pin::new(socket).poll_write_vectored(context, slices))?,
        };
        if self.answered.is_none() {
            let (now, arrival) = (Instant::now(), self.progress.lock().latest);
            (self.answered, self.latest_delay) = (Some(now), now - arrival);
        }
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, gatherer, .. } = &mut *self;
        ready!(gatherer.poll_write_out(socket, context))?;
        // The server flushes whenever it is woken, so this need not make it wait.
        if self.poll_sent(context).is_ready() {
            self.progress.lock().note_sent();
        }
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        ready!(self.poll_sent(context));
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::connection_limit::ConnectionLimit;
    use crate::http::progress::Progress;

    #[tokio::test]
    async fn bytes_are_dated_by_when_they_came_and_not_by_when_they_are_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        enable_timestamps(&listener).unwrap();
        // The kernel starts dating packets in the background.
        tokio::time::sleep(Duration::from_millis(500)).await;
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        let progress = Progress::shared(Arc::new(ConnectionLimit::new(1).admit().await));
        let mut stream = TimestampedStream::new(socket, Instant::now(), progress.clone(), None);
        for _ in 0..2 {
            let before = Instant::now();
            client.write_all(b"request").await.unwrap();
            let sent = Instant::now();
            tokio::time::sleep(Duration::from_millis(400)).await;
            assert_eq!(stream.read(&mut [0; 16]).await.unwrap(), 7);
            let slack = Duration::from_millis(200);
            assert!((before - slack..sent + slack).contains(&progress.lock().latest));
        }
    }
}
