//! The receiving half of a connection. It has no task: whoever waits for a frame reads the socket.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes, BytesMut};
use tokio::io::AsyncReadExt;
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::Sleep;

use crate::frame::take_frames;
use crate::link::{Direction, Link, LinkEnd};
use crate::records::Inbox;
use crate::silence::SilenceWatch;
use crate::wan::Line;
use crate::{NetError, Result};

/// The most bytes for one system call. Only those that come take any memory.
const READ_SIZE: usize = 256 * 1024;
/// With less room than this, what is left in a buffer moves to another.
const LEAST_ROOM: usize = 32 * 1024;
/// How often a frame that keeps coming is reported, at most.
const PART_EVERY: Duration = Duration::from_millis(20);

thread_local! {
    /// Frames are read, opened and used in this buffer, which stays in the cache. A connection
    /// keeps it only while it has a part of a frame.
    static SPARE: Cell<BytesMut> = Cell::default();
}

#[derive(Debug, PartialEq)]
pub enum Received {
    Frame(Bytes),
    /// More of a long frame has come, so the peer is alive.
    Part,
}

pub struct FrameReceiver {
    socket: OwnedReadHalf,
    link: Arc<Link>,
    inbox: Inbox,
    /// The inbox is in a buffer that was made for one long frame.
    has_long_buffer: bool,
    max_frame: usize,
    /// Frames, and behind them the way in which the stream ended.
    line: Line<Result<Option<Bytes>>>,
    reading: bool,
    silence: Option<SilenceWatch>,
    /// No [`Received::Part`] is reported before this.
    next_part: Instant,
    /// Kept between calls, since callers cancel often.
    timer: Option<Pin<Box<Sleep>>>,
}

impl FrameReceiver {
    pub(crate) fn new(
        socket: OwnedReadHalf,
        link: Arc<Link>,
        silence: Option<SilenceWatch>,
        max_frame: usize,
        inbox: Inbox,
    ) -> Self {
        let line = link.route.inward.line();
        let mut receiver = Self {
            socket,
            link,
            inbox,
            has_long_buffer: false,
            max_frame,
            line,
            reading: true,
            silence,
            next_part: Instant::now(),
            timer: None,
        };
        if let Err(error) = receiver.take_in() {
            receiver.end(Err(error));
        }
        receiver
    }

    /// The next frame, or `None` once either side has closed. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.next_or_part().await? {
                Some(Received::Frame(frame)) => return Ok(Some(frame)),
                Some(Received::Part) => {}
                None => return Ok(None),
            }
        }
    }

    /// Like [`FrameReceiver::next`], for a caller who would take a wait for silence.
    pub async fn next_or_part(&mut self) -> Result<Option<Received>> {
        tokio::task::consume_budget().await;
        loop {
            let arrival = poll_fn(|context| {
                if self.link.poll_end(LinkEnd::Closed, Direction::Reading, context).is_ready() {
                    let broken = self.link.is(LinkEnd::Broken);
                    return Poll::Ready(Some(if broken {
                        Err(NetError::Closed)
                    } else {
                        Ok(None)
                    }));
                }
                if self.link.route.inward.is_cut() {
                    return Poll::Ready(None);
                }
                self.poll_arrival(context).map(Some)
            });
            if let Some(arrival) = arrival.await {
                match &arrival {
                    Ok(Some(Received::Frame(_))) => {
                        self.link.counters.frames_received.fetch_add(1, Relaxed);
                    }
                    Ok(_) => {}
                    Err(_) => self.link.end(LinkEnd::Broken),
                }
                return arrival;
            }
            tokio::select! {
                () = self.link.closed() => {}
                () = self.link.route.inward.opened() => {}
            }
            self.line.excuse_lag(Instant::now());
        }
    }

    fn poll_arrival(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Received>>> {
        let has_read = self.read_ahead(context);
        loop {
            let now = Instant::now();
            if has_read && self.silence.is_some() {
                self.link.pulse.note_received(now);
            }
            if let Some(arrival) = self.line.pop(now, &self.link.counters) {
                return Poll::Ready(arrival.map(|frame| frame.map(Received::Frame)));
            }
            let next_wake = self.line.next_wake();
            let trickle = self.line.trickle().filter(|trickle| now < trickle.end);
            let is_coming = match &trickle {
                Some(trickle) => trickle.start <= now,
                None => has_read && next_wake.is_none() && self.inbox.opened > 0,
            };
            if is_coming && self.next_part <= now {
                self.next_part = now + PART_EVERY;
                return Poll::Ready(Ok(Some(Received::Part)));
            }
            let Some(due) = next_wake else {
                return if self.reading { Poll::Pending } else { Poll::Ready(Ok(None)) };
            };
            let due = trickle.map_or(due, |trickle| due.min(trickle.start.max(self.next_part)));
            let timer =
                self.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(due.into())));
            if timer.deadline() != due.into() {
                timer.as_mut().reset(due.into());
            }
            ready!(timer.as_mut().poll(context));
        }
    }

    /// Returns whether anything came. A simulated path reads ahead by its window, so that frames are
    /// in flight together.
    fn read_ahead(&mut self, context: &mut Context<'_>) -> bool {
        let mut has_read = false;
        while self.reading && self.line.bytes() <= self.line.window() {
            match self.poll_read(context) {
                Poll::Ready(Ok(())) => has_read = true,
                Poll::Ready(Err(error)) => self.end(Err(error)),
                Poll::Pending if self.is_path_dead(context) => self.end(Err(NetError::TimedOut)),
                Poll::Pending => break,
            }
        }
        has_read
    }

    fn is_path_dead(&mut self, context: &mut Context<'_>) -> bool {
        let socket = self.socket.as_ref();
        self.silence.as_mut().is_some_and(|watch| watch.poll_dead(socket, context).is_ready())
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        ready!(self.socket.as_ref().poll_read_ready(context))?;
        let bytes = &mut self.inbox.bytes;
        if bytes.is_empty() {
            *bytes = SPARE.take();
            // Back to its start, unless a frame in it is still being used.
            let _ = bytes.try_reclaim(READ_SIZE);
        }
        if bytes.capacity() - bytes.len() < LEAST_ROOM {
            make_room(bytes, 0);
        }
        let read = pin!(self.socket.read_buf(&mut bytes.limit(READ_SIZE))).poll(context);
        let outcome = read.map(|read| self.take_in_read(read?));
        if self.inbox.bytes.is_empty() {
            let bytes = std::mem::take(&mut self.inbox.bytes);
            if !std::mem::take(&mut self.has_long_buffer) {
                SPARE.set(bytes);
            }
        }
        outcome
    }

    fn take_in_read(&mut self, size: usize) -> Result<()> {
        if size == 0 {
            self.end(if self.inbox.opened == 0 { Ok(None) } else { Err(NetError::Closed) });
            return Ok(());
        }
        self.link.counters.wire_bytes_received.fetch_add(size as u64, Relaxed);
        self.take_in()
    }

    /// Puts the frames that are whole on the line, even if a bad record follows them.
    fn take_in(&mut self) -> Result<()> {
        let outcome = self.link.records.lock().open(&mut self.inbox);
        let mut has_taken = false;
        let lacking = take_frames(&mut self.inbox, self.max_frame, |frame| {
            let length = frame.len();
            self.line.push(Ok(Some(frame)), length, Instant::now());
            has_taken = true;
        })?;
        // A long frame gets a buffer of its own at once, and leaves it to no other.
        let bytes = &mut self.inbox.bytes;
        let is_too_short = lacking > 0 && bytes.capacity() < bytes.len() + lacking;
        if is_too_short || self.has_long_buffer && has_taken && !bytes.is_empty() {
            make_room(bytes, lacking);
            self.has_long_buffer = bytes.capacity() > READ_SIZE;
        }
        outcome
    }

    fn end(&mut self, ending: Result<Option<Bytes>>) {
        self.reading = false;
        self.line.push(ending, 0, Instant::now());
    }
}

/// Moves the bytes to a new buffer, with room for so many `more` and for some reading beyond.
fn make_room(bytes: &mut BytesMut, more: usize) {
    let mut moved = BytesMut::with_capacity(READ_SIZE.max(bytes.len() + more + 2 * LEAST_ROOM));
    moved.extend_from_slice(bytes);
    *bytes = moved;
}
