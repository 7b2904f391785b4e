//! What stands at the seam in a build without the simulator.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use super::{Breakable, Site};
use crate::frame::wire_size;
use crate::traffic::Counters;
use crate::{NetError, Result, WanConfig};

/// There is none.
pub(crate) enum Wan {}

impl Wan {
    pub fn new(_: &WanConfig, _node: &str) -> Result<Self> {
        Err(NetError::NoSimulator)
    }

    pub fn site(&self) -> Site {
        match *self {}
    }

    pub fn start(&self) {}

    pub async fn delay_handshake(&self, _peer: &str, _: Option<Site>) -> Route {
        match *self {}
    }

    pub fn attach(&self, _: Arc<dyn Breakable>) {}
}

#[derive(Default)]
pub(crate) struct Route {
    pub outward: Direction,
    pub inward: Direction,
}

/// It is never cut.
#[derive(Default)]
pub(crate) struct Direction;

impl Direction {
    pub fn line<T>(&self) -> Line<T> {
        Line { frames: VecDeque::new(), bytes: 0 }
    }

    pub fn is_cut(&self) -> bool {
        false
    }

    pub async fn opened(&self) {}
}

/// A queue in which every frame has arrived at once.
pub(crate) struct Line<T> {
    /// Each with its size on the wire.
    frames: VecDeque<(T, usize)>,
    bytes: usize,
}

impl<T> Line<T> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn window(&self) -> usize {
        0
    }

    pub fn clear(&mut self) {
        (self.frames, self.bytes) = (VecDeque::new(), 0);
    }

    pub fn excuse_lag(&mut self, _until: Instant) {}

    /// Returns whether it is the first in the line.
    pub fn push(&mut self, frame: T, length: usize, _now: Instant) -> bool {
        let size = wire_size(length);
        self.bytes += size;
        self.frames.push_back((frame, size));
        self.frames.len() == 1
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.frames.front().map(|_| Instant::now())
    }

    pub fn trickle(&self) -> Option<Range<Instant>> {
        None
    }

    pub fn pop(&mut self, _now: Instant, _: &Counters) -> Option<T> {
        let (frame, size) = self.frames.pop_front()?;
        self.bytes -= size;
        Some(frame)
    }
}
