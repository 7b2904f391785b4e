//! The pins that both ends of a link know, so that a request names each by one bit.
//!
//! Now and then a parent has its child keep a request's pins, added to the list that it had. It does so
//! in a frame with a ping, and uses the new list only once the pong has come. Frames may therefore
//! overtake each other. A pin is named only if all of it is equal, so no list can change its meaning.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Target;

/// A parent makes a new list no more often than this, in microseconds.
const RENEW_AFTER: u64 = 2_000_000;
/// So a frame can be read for this many times as long after it was sent. Its link fails sooner.
const LISTS_KEPT: usize = 16;

pub(super) type Targets = SmallVec<[Target; 1]>;

/// A request's targets as they are written.
#[derive(Serialize, Deserialize)]
pub(super) struct WirePins {
    /// The number of a list. List 0 is empty.
    list: u64,
    /// A bit for each target of that list.
    named: SmallVec<[u8; 32]>,
    /// The others, in order.
    spelt: Vec<Target>,
    /// The child must keep the list with these others in it, under the next number.
    is_kept: bool,
}

/// In order of ordinal.
#[derive(Default)]
struct List {
    number: u64,
    targets: Targets,
}

/// The parent's end.
#[derive(Default)]
pub(super) struct PinsSent {
    known: List,
    /// With the timestamp of the ping that went with it.
    offered: Option<(u64, List)>,
    next_offer: u64,
}

/// The child's end.
#[derive(Default)]
pub(super) struct PinsHeard {
    latest: List,
    /// Latest first.
    earlier: VecDeque<List>,
}

impl PinsSent {
    /// `ping` is the frame's timestamp, if the child will send it back.
    #[inline]
    pub fn write(&mut self, targets: &[Target], ping: Option<u64>) -> WirePins {
        let List { number, targets: known } = &self.known;
        let (known, mut spelt, mut place) = (&known[..], Vec::new(), 0);
        let mut named = SmallVec::from_elem(0, known.len().div_ceil(8));
        let bits = &mut named[..];
        for target in targets {
            while known.get(place).is_some_and(|it| it.ordinal < target.ordinal) {
                place += 1;
            }
            match known.get(place) == Some(target) {
                true => bits[place / 8] |= 1 << (place % 8),
                false => spelt.push(*target),
            }
        }
        let may_offer = !spelt.is_empty() && self.offered.is_none();
        let offer = ping.filter(|&time| may_offer && self.next_offer <= time);
        if let Some(time) = offer {
            self.offered = Some((time, self.known.with(&spelt)));
            self.next_offer = time.saturating_add(RENEW_AFTER);
        }
        WirePins { list: *number, named, spelt, is_kept: offer.is_some() }
    }

    pub fn handle_pong(&mut self, timestamp: u64) {
        if let Some((_, list)) = self.offered.take_if(|(ping, _)| *ping == timestamp) {
            self.known = list;
        }
    }
}

impl PinsHeard {
    /// The targets in order of ordinal, unless no parent could have written them so.
    #[inline]
    pub fn read(&mut self, WirePins { list, named, spelt, is_kept }: &WirePins) -> Option<Targets> {
        let known =
            std::iter::once(&self.latest).chain(&self.earlier).find(|it| it.number == *list)?;
        if named.len() != known.targets.len().div_ceil(8) {
            return None;
        }
        let bits = &named[..];
        let count = bits.iter().map(|byte| byte.count_ones() as usize).sum();
        let targets = known.merged(|place| bits[place / 8] >> (place % 8) & 1 == 1, count, spelt);
        if !spelt.is_sorted_by(|one, next| one.ordinal < next.ordinal) {
            return None;
        }
        if *is_kept {
            let next = Some(known.with(spelt)).filter(|_| *list == self.latest.number)?;
            self.earlier.truncate(LISTS_KEPT - 1);
            self.earlier.push_front(std::mem::replace(&mut self.latest, next));
        }
        Some(targets)
    }
}

impl List {
    fn with(&self, newer: &[Target]) -> List {
        List { number: self.number + 1, targets: self.merged(|_| true, self.targets.len(), newer) }
    }

    /// The `count` targets whose place `is_taken`, and `others`, which replace any of the same ordinal.
    #[inline]
    fn merged(&self, is_taken: impl Fn(usize) -> bool, count: usize, others: &[Target]) -> Targets {
        let mut all = Targets::with_capacity(count + others.len());
        let mut others = others.iter().peekable();
        for (_, own) in self.targets.iter().enumerate().filter(|&(place, _)| is_taken(place)) {
            while let Some(other) = others.next_if(|other| other.ordinal < own.ordinal) {
                all.push(*other);
            }
            all.push(*others.next_if(|other| other.ordinal == own.ordinal).unwrap_or(own));
        }
        others.for_each(|other| all.push(*other));
        all
    }
}
