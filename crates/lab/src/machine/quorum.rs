//! Whom a node must have heard before it tells a restarted directory that nothing is missing there.
//!
//! All that a curator was told is safe is in the directory and on two of the lab's disks. The
//! directory may now be a backup, and no node can tell that it was started on an old or empty disk.
//! But a node has *caught up* once this run of it has read a confirmed directory's records and
//! contexts. From then on it knows all that it has ever saved, whatever its disk had.
//!
//! - All nodes but one include one of any two. So they will do if each of them has caught up.
//! - They will also do for a lab that was founded in this era, since it has never been told that anything is safe.
//! - Otherwise all must be heard. Nothing is then lost while one disk has it.
//!
//! A node whose key is revoked can never be heard, so the last rule does without it.
//!
//! An emptied node takes the records of whichever peer it meets first. So two nodes that agree may
//! be wrong, and they give way to a third whose record [outranks](Claim::outranks) theirs.

use super::agreements::Agreement;

/// What one round of comparisons has shown. A peer is *heard* once this node has all its withdrawals,
/// and each of the two has the other's contexts.
pub struct Quorum {
    pub peers: usize,
    pub revoked: usize,
    pub heard: usize,
    /// Those of the heard whose records are all in this node's ledger, or are outranked by it.
    pub agreeing: usize,
    /// Those of the first kind that have caught up.
    pub caught_up: usize,
    /// This node has.
    pub has_caught_up: bool,
}

impl Quorum {
    pub fn may_confirm(&self, is_new: bool) -> bool {
        let all_but_one = self.peers.saturating_sub(1);
        let are_enough_heard = self.heard + self.revoked.max(is_new.into()) >= self.peers
            && self.agreeing >= all_but_one.max(self.peers.min(1));
        are_enough_heard || self.have_enough_caught_up()
    }

    pub fn have_enough_caught_up(&self) -> bool {
        self.has_caught_up && self.caught_up >= self.peers.saturating_sub(1)
    }
}

/// What speaks for one node's records.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub published: u32,
    pub agreements: &'a [Agreement],
}

impl<'a> Claim<'a> {
    /// For two ledgers that differ at this number or before. A record that is not known to be published
    /// gives way to one that is, and to one of a later era.
    pub fn outranks(self, other: Claim, number: u32) -> bool {
        let is_later =
            |own: &Agreement| other.agreed(number).all(|it| own.earlier.contains(&it.era));
        other.published < number
            && (self.published >= number
                || other.agreed(number).next().is_some() && self.agreed(number).any(is_later))
    }

    fn agreed(self, number: u32) -> impl Iterator<Item = &'a Agreement> {
        self.agreements.iter().filter(move |it| it.through >= number)
    }
}
