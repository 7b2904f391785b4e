//! The sending half of a connection: a bounded queue, and a task that seals and writes it.
//!
//! Frames wait as shared plaintext, on the simulated WAN too, and are encrypted only on their way
//! into the socket, through one buffer per thread that stays in the cache.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout_at};

use crate::Result;
use crate::congestion::BbrRestarts;
use crate::link::{Direction, Link, LinkEnd};
use crate::records::RECORD;
use crate::wan::Line;

const DEFAULT_QUEUE_LIMIT: usize = 32 << 20;
/// Plaintext per system call.
const WRITE_SIZE: usize = 256 * 1024;
/// How long a closed connection keeps trying to deliver what was queued.
const LINGER: Duration = Duration::from_secs(10);

thread_local! {
    static SEALED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the peer is not keeping up with what is sent to it")]
    Full,
    #[error("the connection is closed")]
    Closed,
}

#[derive(Clone)]
pub struct FrameSender(Arc<Handle>);

/// Tells the writer when the last sender has gone.
struct Handle(Arc<Outbox>);

struct Outbox {
    link: Arc<Link>,
    queue: Mutex<Queue>,
    wake_writer: Notify,
    room: Notify,
}

struct Queue {
    line: Line<Vec<Bytes>>,
    limit: usize,
    /// The socket is full, so what waits here is a backlog and not merely in simulated flight.
    blocked: bool,
    finished: bool,
}

impl FrameSender {
    /// The link's wire version. Send nothing that a later one has added.
    pub fn version(&self) -> u16 {
        self.0.0.link.version
    }

    pub(crate) fn start(socket: OwnedWriteHalf, link: Arc<Link>) -> Self {
        let queue = Queue {
            line: link.route.outward.line(),
            limit: DEFAULT_QUEUE_LIMIT,
            blocked: false,
            finished: false,
        };
        let outbox = Arc::new(Outbox {
            link,
            queue: Mutex::new(queue),
            wake_writer: Notify::new(),
            room: Notify::new(),
        });
        let (restarts, pieces) = (BbrRestarts::of(socket.as_ref()), VecDeque::new());
        tokio::spawn(Writer { socket, restarts, outbox: outbox.clone(), pieces }.run());
        Self(Arc::new(Handle(outbox)))
    }

    /// For a link that must never skip a frame: if the peer is too far behind, both ends learn that
    /// the link is broken.
    pub fn send_or_close(&self, frame: Bytes) {
        if self.try_send(frame).is_err() {
            self.close();
        }
    }

    fn outbox(&self) -> &Outbox {
        &self.0.0
    }

    /// Queues a frame, unless the queue has reached its limit. Never waits.
    pub fn try_send(&self, frame: Bytes) -> Result<(), SendError> {
        self.try_send_parts(vec![frame])
    }

    /// Queues one frame made of several parts, without joining them. A part that goes to many
    /// peers is thus never copied for any of them.
    pub fn try_send_parts(&self, parts: Vec<Bytes>) -> Result<(), SendError> {
        let outbox = self.outbox();
        let length: usize = parts.iter().map(Bytes::len).sum();
        let mut queue = outbox.queue.lock();
        if queue.finished {
            return Err(SendError::Closed);
        }
        let in_flight = if queue.blocked { 0 } else { queue.line.window() };
        if queue.line.bytes() >= queue.limit + in_flight || u32::try_from(length).is_err() {
            return Err(SendError::Full);
        }
        let changes_next_arrival = queue.line.push(parts, length, Instant::now());
        drop(queue);
        if changes_next_arrival {
            outbox.wake_writer.notify_one();
        }
        Ok(())
    }

    /// Queues a frame, waiting for room. If cancelled, it has queued nothing.
    pub async fn send(&self, frame: Bytes) -> Result<(), SendError> {
        loop {
            let room = self.outbox().room.notified();
            match self.try_send(frame.clone()) {
                Err(SendError::Full) => room.await,
                outcome => return outcome,
            }
        }
    }

    /// The backlog in bytes at which frames are refused. It starts at 32 MB.
    pub fn set_queue_limit(&self, bytes: usize) {
        self.outbox().queue.lock().limit = bytes.max(1);
    }

    /// Whether frames are waiting for the writer's task to run.
    pub fn has_queued(&self) -> bool {
        self.queued_bytes() > 0
    }

    pub fn queued_bytes(&self) -> usize {
        self.outbox().queue.lock().line.bytes()
    }

    /// Ends the connection in both directions. Frames already queued are still delivered.
    pub fn close(&self) {
        self.outbox().finish();
        self.outbox().link.end(LinkEnd::Closed);
    }

    pub fn is_closed(&self) -> bool {
        self.outbox().link.is(LinkEnd::Closed)
    }

    /// Returns once the connection has been closed here, or has failed.
    pub async fn closed(&self) {
        self.outbox().link.closed().await;
    }
}

impl std::fmt::Debug for FrameSender {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "sender to {}", self.outbox().link.peer)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.finish();
    }
}

impl Outbox {
    fn finish(&self) {
        self.queue.lock().finished = true;
        self.wake_writer.notify_one();
        self.room.notify_waiters();
    }
}

struct Writer {
    socket: OwnedWriteHalf,
    restarts: Option<BbrRestarts>,
    outbox: Arc<Outbox>,
    /// Headers and parts of the frames being written, in order.
    pieces: VecDeque<Bytes>,
}

impl Writer {
    async fn run(mut self) {
        let link = &self.outbox.link.clone();
        let reaches = |end| poll_fn(move |context| link.poll_end(end, Direction::Writing, context));
        let given_up = async {
            reaches(LinkEnd::Closed).await;
            sleep(LINGER).await;
        };
        tokio::select! {
            biased;
            () = reaches(LinkEnd::Broken) => {}
            outcome = self.write_until_finished() => if let Err(error) = outcome {
                tracing::debug!(peer = %link.peer, %error, "cannot write");
                link.end(LinkEnd::Broken);
            },
            () = given_up => {}
        }
        self.outbox.finish();
        self.outbox.queue.lock().line.clear();
    }

    async fn write_until_finished(&mut self) -> Result<()> {
        let outbox = self.outbox.clone();
        loop {
            if outbox.link.route.outward.is_cut() {
                outbox.link.route.outward.opened().await;
                outbox.queue.lock().line.excuse_lag(Instant::now());
            }
            let (next_arrival, finished) = self.take_due_frames();
            if !self.pieces.is_empty() {
                outbox.room.notify_waiters();
                if let Some(restarts) = &mut self.restarts {
                    restarts.before_burst(self.socket.as_ref());
                }
                self.write_pieces().await?;
                continue;
            }
            match next_arrival {
                Some(arrival) => {
                    drop(timeout_at(arrival.into(), outbox.wake_writer.notified()).await)
                }
                None if finished => return Ok(()),
                None => outbox.wake_writer.notified().await,
            }
        }
    }

    /// Returns when the next frame is due, and whether more may be queued.
    fn take_due_frames(&mut self) -> (Option<Instant>, bool) {
        let counters = &self.outbox.link.counters;
        let (mut queue, now) = (self.outbox.queue.lock(), Instant::now());
        let mut taken = 0;
        while taken < WRITE_SIZE
            && let Some(parts) = queue.line.pop(now, counters)
        {
            let length: usize = parts.iter().map(Bytes::len).sum();
            let header = (length as u32).to_le_bytes();
            if self.pieces.is_empty() {
                self.pieces = parts.into();
                self.pieces.push_front(Bytes::copy_from_slice(&header));
            } else {
                self.pieces.push_back(Bytes::copy_from_slice(&header));
                self.pieces.extend(parts);
            }
            taken += header.len() + length;
            counters.frames_sent.fetch_add(1, Relaxed);
        }
        if taken > 0 {
            self.outbox.link.pulse.note_sent(now);
        }
        (queue.line.next_wake(), queue.finished)
    }

    async fn write_pieces(&mut self) -> Result<()> {
        while !self.pieces.is_empty() {
            let unwritten = SEALED.with_borrow_mut(|sealed| self.seal_and_write(sealed))?;
            if !unwritten.is_empty() {
                self.outbox.queue.lock().blocked = true;
                self.socket.write_all(&unwritten).await?;
                let mut queue = self.outbox.queue.lock();
                queue.blocked = false;
                queue.line.excuse_lag(Instant::now());
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// Returns what the socket would not take.
    fn seal_and_write(&mut self, sealed: &mut Vec<u8>) -> Result<Vec<u8>> {
        let link = &self.outbox.link;
        sealed.clear();
        while sealed.len() < WRITE_SIZE && !self.pieces.is_empty() {
            link.records.lock().seal(sealed, |record| gather(&mut self.pieces, record))?;
        }
        link.counters.wire_bytes_sent.fetch_add(sealed.len() as u64, Relaxed);
        let written = match self.socket.try_write(sealed) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            outcome => outcome?,
        };
        Ok(sealed[written..].to_vec())
    }
}

/// Moves as much as one record holds from the pieces to the end of `record`.
fn gather(pieces: &mut VecDeque<Bytes>, record: &mut Vec<u8>) {
    let end = record.len() + RECORD;
    while let Some(piece) = pieces.pop_front_if(|piece| record.len() + piece.len() <= end) {
        record.extend_from_slice(&piece);
    }
    if let Some(piece) = pieces.front_mut() {
        let count = end - record.len();
        record.extend_from_slice(&piece[..count]);
        piece.advance(count);
    }
}
