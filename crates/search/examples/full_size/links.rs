//! The links of the `global` network, and when a frame arrives on one.

use std::time::{Duration, Instant};

use rand::prelude::*;
use spectramesh_search::{ChildId, LeafLink, ParentId};

use crate::ms;

pub const REGIONS: usize = 8;
/// Each region's round trips to those before it.
const ROUND_TRIPS_MS: [&[u64]; REGIONS] = [
    &[],
    &[65],
    &[75, 135],
    &[105, 160, 60],
    &[115, 175, 185, 215],
    &[190, 225, 120, 135, 250],
    &[150, 100, 210, 235, 250, 125],
    &[200, 140, 250, 250, 250, 150, 105],
];
const LOSS: f64 = 0.001;
const PACKET_BYTES: usize = 1448;
/// A frame's last packet is missed only after this, unless another frame follows.
const RESEND_TIMEOUT: Duration = ms(200);
/// Most frames are followed by another in time.
const ALONE: f64 = 0.1;
/// At 1 Gbit/s.
const TIME_PER_BYTE: Duration = Duration::from_nanos(8);

pub struct Link {
    pub parent: (usize, ChildId),
    pub child: usize,
    pub child_end: ChildEnd,
    latency: Duration,
    /// A gateway's links hide their losses. Elsewhere one holds up all that is behind it.
    is_striped: bool,
    /// When the last frame arrives, downward and upward.
    busy_until: [Option<Instant>; 2],
}

pub enum ChildEnd {
    Aggregator(ParentId),
    Lab { link: Box<LeafLink>, is_beating: bool },
}

pub fn round_trip(one: usize, other: usize, random: &mut StdRng) -> Duration {
    let between = ROUND_TRIPS_MS[one.max(other)].get(one.min(other));
    ms(between.copied().unwrap_or_else(|| random.random_range(5..=40)))
}

impl Link {
    pub fn new(
        parent: (usize, ChildId),
        (child, child_end): (usize, ChildEnd),
        round_trip: Duration,
        is_striped: bool,
    ) -> Link {
        let (latency, busy_until) = (round_trip / 2, [None; 2]);
        Link { parent, child, child_end, latency, is_striped, busy_until }
    }

    pub fn arrival(
        &mut self,
        is_upward: bool,
        bytes: usize,
        now: Instant,
        random: &mut StdRng,
    ) -> Instant {
        let (mut delay, draw) = (self.latency, random.random::<f64>());
        if matches!(self.child_end, ChildEnd::Lab { .. }) {
            delay += TIME_PER_BYTE * bytes as u32;
        }
        if !self.is_striped && draw < LOSS * ALONE {
            delay += RESEND_TIMEOUT;
        } else if !self.is_striped && draw < LOSS * (1 + bytes / PACKET_BYTES) as f64 {
            delay += 2 * self.latency;
        }
        let busy_until = &mut self.busy_until[usize::from(is_upward)];
        *busy_until.insert(busy_until.map_or(now + delay, |until| until.max(now + delay)))
    }
}
