//! A ledger's *bars*: its withdrawn digests and its packed [marks](super::marks), as peers and the
//! directory get them.
//!
//! They stay in the order in which they came, and none is ever dropped. So whoever has had the first so
//! many since the node started needs only the rest.

use std::collections::HashMap;

use library::Digest;

use super::growing_list::GrowingList;
use super::marks::Mark;

#[derive(Default)]
pub struct Bars {
    in_order: GrowingList<Digest>,
    places: HashMap<Digest, usize>,
    sum: Digest,
}

impl Bars {
    pub fn insert(&mut self, bar: Digest) {
        if !self.contains(&bar) {
            self.places.insert(bar, self.places.len());
            self.in_order.push(bar);
            self.sum.iter_mut().zip(bar).for_each(|(sum, byte)| *sum ^= byte);
        }
    }

    pub fn contains(&self, bar: &Digest) -> bool {
        self.places.contains_key(bar)
    }

    /// Whether it was there when there were only so many.
    pub fn is_among_first(&self, count: usize, bar: &Digest) -> bool {
        self.places.get(bar).is_some_and(|&place| place < count)
    }

    pub fn in_order(&self) -> &GrowingList<Digest> {
        &self.in_order
    }

    /// Their exclusive or, by which two nodes see that they have the same.
    pub fn sum(&self) -> Digest {
        self.sum
    }
}

/// For bars that are about to be saved. A write that is cut short then leaves no withdrawal without
/// its marks.
pub fn marks_first<'a>(bars: impl Iterator<Item = &'a Digest>) -> Vec<Digest> {
    let mut bars = Vec::from_iter(bars.copied());
    bars.sort_by_cached_key(|bar| Mark::unpack(bar).ok_or(*bar));
    bars
}
