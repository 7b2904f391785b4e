//! The receiving half of a connection. It has no task: whoever waits for a frame reads the socket.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::Sleep;

use crate::frame::Decoder;
use crate::link::{Direction, Link, LinkEnd};
use crate::session::HEADROOM;
use crate::silence::SilenceWatch;
use crate::wan::Line;
use crate::{NetError, Result};

/// Bytes per system call: four records. More is no faster, and is resident in every lab.
const READ_SIZE: usize = 65 * 1024;
/// How often a frame that keeps coming is reported, at most.
const PART_EVERY: Duration = Duration::from_millis(20);

thread_local! {
    static RECORDS: RefCell<Vec<u8>> = RefCell::new(vec![0; HEADROOM + READ_SIZE]);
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
    decoder: Decoder,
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
        early_plaintext: &[u8],
    ) -> Self {
        let mut decoder = Decoder::new(max_frame);
        let mut line = link.route.inward.line();
        let outcome = decode(&mut decoder, &mut line, early_plaintext);
        let mut receiver = Self {
            socket,
            link,
            decoder,
            line,
            reading: true,
            silence,
            next_part: Instant::now(),
            timer: None,
        };
        if let Err(error) = outcome {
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
                None => has_read && next_wake.is_none() && !self.decoder.is_between_frames(),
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
            match RECORDS.with_borrow_mut(|records| self.poll_read(context, records)) {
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

    fn poll_read(&mut self, context: &mut Context<'_>, records: &mut [u8]) -> Poll<Result<()>> {
        let mut space = ReadBuf::new(&mut records[HEADROOM..]);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut space))?;
        let size = space.filled().len();
        if size == 0 {
            self.end(if self.decoder.is_between_frames() {
                Ok(None)
            } else {
                Err(NetError::Closed)
            });
            return Poll::Ready(Ok(()));
        }
        self.link.counters.wire_bytes_received.fetch_add(size as u64, Relaxed);
        let deliver = &mut |plaintext: &[u8]| decode(&mut self.decoder, &mut self.line, plaintext);
        let mut session = self.link.session.lock();
        Poll::Ready(session.open(&mut records[..HEADROOM + size], deliver))
    }

    fn end(&mut self, ending: Result<Option<Bytes>>) {
        self.reading = false;
        self.line.push(ending, 0, Instant::now());
    }
}

fn decode(
    decoder: &mut Decoder,
    line: &mut Line<Result<Option<Bytes>>>,
    plaintext: &[u8],
) -> Result<()> {
    decoder.feed(plaintext, |frame| {
        let length = frame.len();
        line.push(Ok(Some(frame)), length, Instant::now());
    })
}
