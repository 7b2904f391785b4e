//! Several connections between two nodes, used as one link that a lost packet does not hold up.
//!
//! TCP delivers in order, so one lost packet stops a connection for a round trip: a quarter of a
//! batch's second, between far regions. A trunk sends its frames over its lanes in turn, and over
//! long distances on two lanes at once. The first copy to arrive counts, so frames may overtake each
//! other. A trunk fails as a whole, so none is ever skipped.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::{Buf, BufMut, Bytes};
use net::{Connection, FrameReceiver, FrameSender};
use parking_lot::Mutex;
use search::wire::MAX_FRAME_BYTES;
use tokio::time::{sleep, timeout};

/// How long a trunk's lanes may take to come together.
const ASSEMBLY: Duration = Duration::from_secs(10);
/// A lane that is this many frames behind the others is as good as broken.
const MAX_OVERTAKING: usize = 100_000;

pub struct TrunkSender {
    lanes: Vec<FrameSender>,
    /// Absent on a plain connection, whose frames carry no number.
    next_number: Option<u64>,
    /// The dialer decides, and the other end follows suit.
    is_doubled: Arc<AtomicBool>,
}

pub struct TrunkReceiver {
    lanes: Vec<FrameReceiver>,
    arrivals: Option<Mutex<Arrivals>>,
    follows: Option<Arc<AtomicBool>>,
}

pub type Trunk = (TrunkSender, TrunkReceiver);

/// One connection, with frames as they are.
pub fn plain(connection: Connection) -> Trunk {
    let (sender, receiver) = connection.split(MAX_FRAME_BYTES);
    (plain_sender(sender), TrunkReceiver { lanes: vec![receiver], arrivals: None, follows: None })
}

pub fn plain_sender(sender: FrameSender) -> TrunkSender {
    TrunkSender { lanes: vec![sender], next_number: None, is_doubled: Arc::default() }
}

/// The dialer's end. Each lane starts with the trunk's random name and its number of lanes.
pub fn dialled(connections: Vec<Connection>) -> Trunk {
    let mut greeting = rand::random::<u64>().to_le_bytes().to_vec();
    greeting.push(connections.len() as u8);
    let lanes: Vec<_> = connections.into_iter().map(|lane| lane.split(MAX_FRAME_BYTES)).collect();
    lanes.iter().for_each(|(sender, _)| send_or_close(sender, greeting.clone().into()));
    numbered(lanes, false)
}

fn numbered(lanes: Vec<(FrameSender, FrameReceiver)>, follows: bool) -> Trunk {
    let (senders, receivers) = lanes.into_iter().unzip();
    let is_doubled = Arc::<AtomicBool>::default();
    let (arrivals, follows) = (Some(Mutex::default()), follows.then(|| is_doubled.clone()));
    (
        TrunkSender { lanes: senders, next_number: Some(0), is_doubled },
        TrunkReceiver { lanes: receivers, arrivals, follows },
    )
}

/// Where accepted lanes wait for the rest of their trunk.
#[derive(Default)]
pub struct Assembly(Mutex<HashMap<TrunkName, Vec<(FrameSender, FrameReceiver)>>>);

/// The dialer, and the name that it chose.
type TrunkName = (String, u64);

impl Assembly {
    /// Returns the trunk to whoever brings its last lane.
    pub async fn add(&self, connection: Connection) -> anyhow::Result<Option<Trunk>> {
        let dialer = connection.peer().name.clone();
        let (sender, mut receiver) = connection.split(MAX_FRAME_BYTES);
        let mut greeting =
            timeout(ASSEMBLY, receiver.next()).await??.context("no greeting came")?;
        let (name, lane_count) = ((dialer, greeting.try_get_u64_le()?), greeting.try_get_u8()?);
        {
            let mut waiting = self.0.lock();
            let lanes = waiting.entry(name.clone()).or_default();
            lanes.push((sender, receiver));
            if lanes.len() >= lane_count.into() {
                return Ok(waiting.remove(&name).map(|lanes| numbered(lanes, true)));
            }
        }
        sleep(ASSEMBLY).await;
        self.0.lock().remove(&name);
        Ok(None)
    }
}

impl TrunkSender {
    pub fn set_doubled(&self, is_doubled: bool) {
        self.is_doubled.store(is_doubled, Relaxed);
    }

    pub fn send(&mut self, mut parts: Vec<Bytes>) {
        let Some(number) = &mut self.next_number else {
            return self.send_on(0, parts);
        };
        let (lanes, is_doubled) = (self.lanes.len(), self.is_doubled.load(Relaxed));
        let (turn, lap) = (*number as usize % lanes, *number as usize / lanes);
        let mut header = Vec::with_capacity(8);
        header.put_u64_le(*number << 1 | u64::from(is_doubled));
        parts.insert(0, header.into());
        *number += 1;
        if is_doubled && lanes > 1 {
            // The pairs change, so that two stalled lanes do not keep meeting.
            self.send_on((turn + 1 + lap % (lanes - 1)) % lanes, parts.clone());
        }
        self.send_on(turn, parts);
    }

    fn send_on(&self, lane: usize, parts: Vec<Bytes>) {
        if self.lanes[lane].try_send_parts(parts).is_err() {
            self.close();
        }
    }

    pub fn close(&self) {
        self.lanes.iter().for_each(FrameSender::close);
    }
}

impl TrunkReceiver {
    /// Hands over each frame once, until a lane ends.
    pub async fn read(self, take: impl Fn(Bytes) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let TrunkReceiver { lanes, arrivals, follows } = self;
        let (arrivals, follows, take) = (&arrivals, &follows, &take);
        let readers = lanes.into_iter().map(|mut lane| async move {
            while let Some(mut frame) = lane.next().await? {
                if let Some(arrivals) = arrivals {
                    let header = frame.try_get_u64_le()?;
                    follows
                        .iter()
                        .for_each(|is_doubled| is_doubled.store(header & 1 == 1, Relaxed));
                    if !arrivals.lock().is_first(header >> 1)? {
                        continue;
                    }
                }
                take(frame)?;
            }
            Ok(())
        });
        // Unlike `select_all`, this polls only the lane that has something.
        let mut readers: futures::stream::FuturesUnordered<_> = readers.collect();
        futures::StreamExt::next(&mut readers).await.unwrap_or(Ok(()))
    }
}

/// The numbers of the frames that have come.
#[derive(Default)]
pub struct Arrivals {
    all_below: u64,
    beyond: BTreeSet<u64>,
}

impl Arrivals {
    pub fn is_first(&mut self, number: u64) -> anyhow::Result<bool> {
        ensure!(self.beyond.len() < MAX_OVERTAKING, "a lane has fallen too far behind");
        let is_first = number >= self.all_below && self.beyond.insert(number);
        while self.beyond.remove(&self.all_below) {
            self.all_below += 1;
        }
        Ok(is_first)
    }
}

/// A link never skips a frame: if the peer is too far behind, both ends learn that it is broken.
pub fn send_or_close(sender: &FrameSender, frame: Bytes) {
    if sender.try_send(frame).is_err() {
        sender.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_frame_counts_once_in_whatever_order_its_copies_come() {
        let mut arrivals = Arrivals::default();
        let firsts = [2, 0, 2, 1, 0, 3, 1].map(|number| arrivals.is_first(number).unwrap());
        assert_eq!(firsts, [true, true, false, true, false, true, false]);
        assert!(arrivals.beyond.is_empty());
    }
}
