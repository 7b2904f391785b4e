//! Several connections between two nodes, used as one link that a lost packet does not hold up.
//!
//! TCP delivers in order, so one lost packet stops a connection for a round trip: a quarter of a
//! batch's second, between far regions. A striped link sends its frames over its stripes in turn,
//! and over long distances on two stripes at once. The first copy to arrive counts, so frames may
//! overtake each other. A striped link fails as a whole, so none is ever skipped.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{Connection, FrameReceiver, FrameSender, Received};

/// How long a striped link's stripes may take to come together.
const ASSEMBLY_TIMEOUT: Duration = Duration::from_secs(10);
/// A stripe that is this many frames behind the others is as good as broken.
const MAX_OVERTAKING: usize = 100_000;

pub struct StripedSender {
    stripes: Vec<FrameSender>,
    /// Absent on a plain connection, whose frames carry no number.
    next_number: Option<u64>,
    /// The dialer decides, and the other end follows suit.
    is_doubled: Arc<AtomicBool>,
}

pub struct StripedReceiver {
    stripes: Vec<FrameReceiver>,
    arrivals: Option<Mutex<Arrivals>>,
    follows: Option<Arc<AtomicBool>>,
}

pub type StripedLink = (StripedSender, StripedReceiver);

/// One connection, with frames as they are.
pub fn plain(connection: Connection, max_frame: usize) -> StripedLink {
    let (sender, receiver) = connection.split(max_frame);
    (
        plain_sender(sender),
        StripedReceiver { stripes: vec![receiver], arrivals: None, follows: None },
    )
}

pub fn plain_sender(sender: FrameSender) -> StripedSender {
    StripedSender { stripes: vec![sender], next_number: None, is_doubled: Arc::default() }
}

/// The dialer's end. Each stripe starts with the striped link's random name and its number of
/// stripes.
pub fn dialled(connections: Vec<Connection>, max_frame: usize) -> StripedLink {
    let mut greeting = rand::random::<u64>().to_le_bytes().to_vec();
    greeting.push(connections.len() as u8);
    let stripes: Vec<_> = connections.into_iter().map(|stripe| stripe.split(max_frame)).collect();
    stripes.iter().for_each(|(sender, _)| sender.send_or_close(greeting.clone().into()));
    numbered(stripes, false)
}

fn numbered(stripes: Vec<(FrameSender, FrameReceiver)>, follows: bool) -> StripedLink {
    let (senders, receivers) = stripes.into_iter().unzip();
    let is_doubled = Arc::<AtomicBool>::default();
    let (arrivals, follows) = (Some(Mutex::default()), follows.then(|| is_doubled.clone()));
    (
        StripedSender { stripes: senders, next_number: Some(0), is_doubled },
        StripedReceiver { stripes: receivers, arrivals, follows },
    )
}

/// Where accepted stripes wait for the rest of their striped link.
#[derive(Default)]
pub struct PendingStripes(Mutex<HashMap<LinkName, Vec<(FrameSender, FrameReceiver)>>>);

/// The dialer, and the name that it chose.
type LinkName = (String, u64);

impl PendingStripes {
    /// Returns the striped link to whoever brings its last stripe.
    pub async fn add(
        &self,
        connection: Connection,
        max_frame: usize,
    ) -> anyhow::Result<Option<StripedLink>> {
        let dialer = connection.peer().name.clone();
        let (sender, mut receiver) = connection.split(max_frame);
        let mut greeting =
            timeout(ASSEMBLY_TIMEOUT, receiver.next()).await??.context("no greeting came")?;
        let (name, stripe_count) = ((dialer, greeting.try_get_u64_le()?), greeting.try_get_u8()?);
        {
            let mut waiting = self.0.lock();
            let stripes = waiting.entry(name.clone()).or_default();
            stripes.push((sender, receiver));
            if stripes.len() >= stripe_count.into() {
                return Ok(waiting.remove(&name).map(|stripes| numbered(stripes, true)));
            }
        }
        sleep(ASSEMBLY_TIMEOUT).await;
        self.0.lock().remove(&name);
        Ok(None)
    }
}

impl StripedSender {
    /// See [`FrameSender::version`].
    pub fn version(&self) -> u16 {
        self.stripes[0].version()
    }

    /// A frame that goes on two stripes counts twice.
    pub fn queued_bytes(&self) -> usize {
        self.stripes.iter().map(FrameSender::queued_bytes).sum()
    }

    pub fn set_doubled(&self, is_doubled: bool) {
        self.is_doubled.store(is_doubled, Relaxed);
    }

    pub fn send(&mut self, mut parts: Vec<Bytes>) {
        let Some(number) = &mut self.next_number else {
            return self.send_on(0, parts);
        };
        let (stripes, is_doubled) = (self.stripes.len(), self.is_doubled.load(Relaxed));
        let (turn, lap) = (*number as usize % stripes, *number as usize / stripes);
        let mut header = Vec::with_capacity(8);
        header.put_u64_le(*number << 1 | u64::from(is_doubled));
        parts.insert(0, header.into());
        *number += 1;
        if is_doubled && stripes > 1 {
            // The pairs change, so that two stalled stripes do not keep meeting.
            self.send_on((turn + 1 + lap % (stripes - 1)) % stripes, parts.clone());
        }
        self.send_on(turn, parts);
    }

    fn send_on(&self, stripe: usize, parts: Vec<Bytes>) {
        if self.stripes[stripe].try_send_parts(parts).is_err() {
            self.close();
        }
    }

    pub fn close(&self) {
        self.stripes.iter().for_each(FrameSender::close);
    }
}

impl StripedReceiver {
    /// Hands over each frame once, until a stripe ends.
    pub async fn read(self, take: impl Fn(Received) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let StripedReceiver { stripes, arrivals, follows } = self;
        let (arrivals, follows, take) = (&arrivals, &follows, &take);
        let readers = stripes.into_iter().map(|mut stripe| async move {
            while let Some(received) = stripe.next_or_part().await? {
                let Received::Frame(mut frame) = received else {
                    take(received)?;
                    continue;
                };
                if let Some(arrivals) = arrivals {
                    let header = frame.try_get_u64_le()?;
                    follows
                        .iter()
                        .for_each(|is_doubled| is_doubled.store(header & 1 == 1, Relaxed));
                    if !arrivals.lock().is_first(header >> 1)? {
                        continue;
                    }
                }
                take(Received::Frame(frame))?;
            }
            Ok(())
        });
        // Unlike `select_all`, this polls only the stripe that has something.
        let mut readers: futures::stream::FuturesUnordered<_> = readers.collect();
        futures::StreamExt::next(&mut readers).await.unwrap_or(Ok(()))
    }
}

/// The numbers of the frames that have come.
#[derive(Default)]
pub(crate) struct Arrivals {
    all_below: u64,
    beyond: BTreeSet<u64>,
}

impl Arrivals {
    pub fn is_first(&mut self, number: u64) -> anyhow::Result<bool> {
        ensure!(
            self.beyond.len() < MAX_OVERTAKING,
            "one connection of a striped link has fallen too far behind"
        );
        let is_first = number >= self.all_below && self.beyond.insert(number);
        while self.beyond.remove(&self.all_below) {
            self.all_below += 1;
        }
        Ok(is_first)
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
