//! How much one node of a lab may send one leaf.
//!
//! A leaf has one thread for all its labs. So whatever a lab sends is priced, as the time that must
//! pass before it could send the same again, and the leaf stops reading from a lab that is in
//! debt. Each price keeps one kind of traffic to a small part of that thread, far above any honest
//! need.
//!
//! The longest peptides and USIs make a hit forty times its usual size. With top scores, one lab's
//! would fill the links that all labs share, and a pause afterwards would come too late. So they
//! are paid for in advance, out of smaller savings, and hits that the node cannot afford are dropped.
//! All the leaf's labs together have such savings too, which are less than its uplink may queue.
//! Honest labs can spend those on one batch, so a long reply may wait for them.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::protocol::count::form_bytes;
use crate::wire::FULL_FRAME_BYTES;
use crate::{Hits, Outcome, Reason, Up};

const CONNECTION: Duration = Duration::from_secs(1);
const OUTLINE: Duration = Duration::from_millis(20);
/// Checking its signature takes about a tenth of this.
const NOTICE: Duration = Duration::from_millis(2);
const FRAME: Duration = Duration::from_micros(40);
const MESSAGE: Duration = Duration::from_micros(4);
/// Hits and forms are read in place, and all else must be decoded: 250 MB and 4 MB a second.
const NANOS_PER_HIT_BYTE: u64 = 4;
const NANOS_PER_OTHER_BYTE: u64 = 250;
/// Enough for a node to restart several times in a row, with a large outline each time.
const MAX_SAVINGS: Duration = Duration::from_secs(16);
/// Room for a modified peptide and a long USI. What a reply takes beyond that counts as long texts.
const ORDINARY_HIT_BYTES: usize = 300;
/// More than a lab's reply takes beside its hits.
const REPLY_HEAD_BYTES: usize = 64;
const LONG_TEXT_BYTES_A_SECOND: f64 = (8 << 20) as f64;
const MAX_SAVINGS_FOR_LONG_TEXTS: Duration = Duration::from_secs(1);
/// All nodes together may send the long texts of so many.
const RATIONS_OF_A_LEAF: u32 = 3;

/// When the savings that all of a leaf's labs share will be full again. Its clones share them.
#[derive(Clone, Default)]
pub struct UplinkRation(Arc<Mutex<Option<Instant>>>);

/// What one node may still send. It outlives the node's connections, so that dialling again gains
/// nothing.
pub struct InboundLimit {
    /// When the savings will be full again.
    full_at: Instant,
    long_texts_full_at: Instant,
    uplink: UplinkRation,
}

impl InboundLimit {
    pub fn new(uplink: UplinkRation, now: Instant) -> InboundLimit {
        InboundLimit { full_at: now, long_texts_full_at: now, uplink }
    }

    /// How long nothing may be read from the node, if it is in debt.
    fn wait(&self, now: Instant) -> Option<Duration> {
        self.full_at.checked_duration_since(now + MAX_SAVINGS)
    }

    /// Returns false, and charges nothing, while the node is in debt.
    pub fn admit_connection(&mut self, now: Instant) -> bool {
        let is_admitted = self.wait(now).is_none();
        if is_admitted {
            self.charge(CONNECTION, now);
        }
        is_admitted
    }

    /// Charges for a frame of so many bytes, in which these messages could be read. A reply whose
    /// long texts the node cannot afford loses its hits, and reports the lab as overloaded.
    ///
    /// Returns how long nothing more may be read from the node, if it is now in debt.
    pub fn admit_frame(
        &mut self,
        frame_bytes: usize,
        messages: &mut [Up],
        now: Instant,
    ) -> Option<Duration> {
        self.charge(Self::price(frame_bytes, messages), now);
        for message in messages {
            if let Up::Reply(reply) = message
                && !self.pay_for_long_texts(&reply.hits, now)
            {
                reply.drop_findings();
                reply.named.clear();
                for (_, outcome) in &mut reply.outcomes {
                    *outcome = Outcome::Missing(Reason::Overloaded);
                }
            }
        }
        self.wait(now)
    }

    /// Like [`admit_frame`](Self::admit_frame), for a [notice](crate::notice_frame).
    pub fn admit_notice(&mut self, frame_bytes: usize, now: Instant) -> Option<Duration> {
        self.charge(NOTICE, now);
        self.admit_frame(frame_bytes, &mut [], now)
    }

    /// Whether a leaf could take these hits at all, with its savings full.
    pub fn could_take(hits: &Hits) -> bool {
        hits.byte_count() < FULL_FRAME_BYTES - REPLY_HEAD_BYTES
            && price_of_long_texts(hits) <= Some(MAX_SAVINGS_FOR_LONG_TEXTS)
    }

    /// Whether the node can afford the long texts of these hits, and the leaf's labs together cannot yet.
    pub fn must_wait_for_uplink(&self, hits: &Hits, now: Instant) -> bool {
        let Some(price) = price_of_long_texts(hits) else { return false };
        let shared = *self.uplink.0.lock().expect("nothing panics with it");
        let (own, of_all) = self.full_again_after(price, shared, now);
        (own..of_all).contains(&(now + MAX_SAVINGS_FOR_LONG_TEXTS))
    }

    /// When the node's savings for long texts would be full again, and when the shared ones.
    fn full_again_after(
        &self,
        price: Duration,
        shared: Option<Instant>,
        now: Instant,
    ) -> (Instant, Instant) {
        let of_all = shared.map_or(now, |full_at| full_at.max(now)) + price / RATIONS_OF_A_LEAF;
        (self.long_texts_full_at.max(now) + price, of_all)
    }

    /// Returns false, and charges nothing, if too little is left.
    fn pay_for_long_texts(&mut self, hits: &Hits, now: Instant) -> bool {
        let Some(price) = price_of_long_texts(hits) else { return true };
        let mut shared = self.uplink.0.lock().expect("nothing panics with it");
        let (own, of_all) = self.full_again_after(price, *shared, now);
        let is_affordable = own.max(of_all) <= now + MAX_SAVINGS_FOR_LONG_TEXTS;
        if is_affordable {
            (self.long_texts_full_at, *shared) = (own, Some(of_all));
        }
        is_affordable
    }

    fn charge(&mut self, price: Duration, now: Instant) {
        self.full_at = self.full_at.max(now) + price;
    }

    fn price(frame_bytes: usize, messages: &[Up]) -> Duration {
        let (mut price, mut hit_bytes) = (FRAME, 0);
        for message in messages {
            price += if matches!(message, Up::Outline { .. }) { OUTLINE } else { MESSAGE };
            if let Up::Reply(reply) = message {
                hit_bytes += reply.hits.byte_count() + form_bytes(&reply.counts);
            }
        }
        let other_bytes = frame_bytes.saturating_sub(hit_bytes) as u64;
        let nanos = hit_bytes as u64 * NANOS_PER_HIT_BYTE + other_bytes * NANOS_PER_OTHER_BYTE;
        price + Duration::from_nanos(nanos)
    }

    /// How long an honest node waits after an outline of so many bytes, before it sends the next.
    /// That leaves half its limit for replies. A late outline only makes the leaf ask more.
    pub fn pause_after_outline(frame_bytes: usize) -> Duration {
        2 * (OUTLINE + Self::price(frame_bytes, &[]))
    }
}

fn price_of_long_texts(hits: &Hits) -> Option<Duration> {
    let bytes = hits.byte_count().saturating_sub(hits.len() * ORDINARY_HIT_BYTES);
    (bytes > 0).then(|| Duration::from_secs_f64(bytes as f64 / LONG_TEXT_BYTES_A_SECOND))
}

#[cfg(test)]
mod tests {
    use spectra::Hit;

    use super::*;
    use crate::{Reply, wire};

    #[test]
    fn a_flood_is_held_to_its_rate_and_dialling_again_does_not_help() {
        let start = Instant::now();
        let (mut limit, mut now, mut sent) =
            (InboundLimit::new(UplinkRation::default(), start), start, 0);
        while now < start + Duration::from_secs(100) {
            limit.charge(InboundLimit::price(1_000_000, &[]), now);
            sent += 1;
            if let Some(wait) = limit.wait(now) {
                assert!(!limit.admit_connection(now));
                now += wait;
            }
        }
        assert!((400..=470).contains(&sent), "{sent} MB");
    }

    #[test]
    fn the_busiest_honest_lab_never_waits() {
        let hit = Hit {
            score: 1,
            lab: 0,
            deposit: 1,
            index: 0,
            peptide: "LVNELTEFAKLVNELTEFAK".into(),
            charge: 2,
            precursor_mz: 500.0,
            matched_peaks: 1,
            usi: None,
        };
        let mut reply = Reply::default();
        (0..400).for_each(|_| reply.hits.push(0, (&hit).into()));
        let frame = [Up::Reply(reply)];
        let price = InboundLimit::price(wire::encode_up(&frame).len(), &frame);
        // 2,500 replies a second, each in a frame of its own, beside outlines without a break.
        let (mut now, gap, outline_bytes) = (Instant::now(), Duration::from_micros(400), 27 << 20);
        let (mut limit, mut next_outline) = (InboundLimit::new(UplinkRation::default(), now), now);
        for _ in 0..250_000 {
            if next_outline <= now {
                limit.charge(OUTLINE + InboundLimit::price(outline_bytes, &[]), now);
                next_outline = now + InboundLimit::pause_after_outline(outline_bytes);
            }
            limit.charge(price, now);
            assert_eq!(limit.wait(now), None);
            now += gap;
        }
    }
}
