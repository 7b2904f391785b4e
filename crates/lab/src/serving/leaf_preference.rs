//! Which of its leaves a lab's node wants to be asked through.
//!
//! The best leaf that is linked always has cost 0. Otherwise a node that lost its first leaf would
//! be dearer than the lab's other nodes, and they would get all its work.

use std::collections::BTreeSet;

use tokio::sync::watch;

/// The places, in the configuration's list, of the leaves that are linked now.
#[derive(Default)]
pub struct LeafPreference(watch::Sender<BTreeSet<u8>>);

/// One leaf's link counts for as long as this lives.
pub struct LinkedLeaf<'a> {
    leaf_preference: &'a LeafPreference,
    linked: watch::Receiver<BTreeSet<u8>>,
    place: u8,
}

impl LeafPreference {
    pub fn link(&self, place: u8) -> LinkedLeaf<'_> {
        self.0.send_if_modified(|linked| linked.insert(place));
        LinkedLeaf { leaf_preference: self, linked: self.0.subscribe(), place }
    }
}

impl LinkedLeaf<'_> {
    pub fn cost(&mut self) -> u8 {
        self.linked.borrow_and_update().range(..self.place).count() as u8
    }

    pub async fn changed(&mut self) {
        self.linked.changed().await.expect("the preference outlives its choices");
    }
}

impl Drop for LinkedLeaf<'_> {
    fn drop(&mut self) {
        self.leaf_preference.0.send_if_modified(|linked| linked.remove(&self.place));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_second_leaf_is_first_while_the_first_is_gone() {
        let leaf_preference = LeafPreference::default();
        let (mut first, mut second) = (leaf_preference.link(0), leaf_preference.link(1));
        assert_eq!([first.cost(), second.cost()], [0, 1]);
        drop(first);
        assert!(second.changed().now_or_never().is_some());
        assert_eq!(second.cost(), 0);
        let _first = leaf_preference.link(0);
        assert_eq!(second.cost(), 1);
    }
}
