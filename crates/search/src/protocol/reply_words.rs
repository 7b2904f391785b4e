//! How a reply carries its labs' words.
//!
//! Invariant: a reply that has hits or a count of a search beyond a pin also has that search's word.

use super::count::form_bytes;
use crate::{Named, Outcome, Reason, Reply, Request};

impl Reply {
    /// Says that a lab has searched the request's pin, which its [`LeafLink`](crate::LeafLink) may
    /// have moved.
    pub fn covering(request: &Request) -> Reply {
        Reply::saying(request, Outcome::Covered).with_word(request)
    }

    pub(crate) fn with_word(mut self, Request { word, targets, .. }: &Request) -> Reply {
        for target in targets {
            self.named.extend(word.named.as_deref().map(|it| (target.ordinal, it.clone())));
            self.unvouched.extend(word.is_unvouched.then_some(target.ordinal));
        }
        self
    }

    /// Each of the lab's nodes may have named a state of its own.
    pub(crate) fn named_by(&self, lab: u16) -> impl Iterator<Item = &Named> + Clone {
        let first = self.named.partition_point(|&(ordinal, _)| ordinal < lab);
        self.named[first..].iter().take_while(move |(it, _)| *it == lab).map(|(_, named)| named)
    }

    /// The most deposits that a covered lab has searched, if it was pinned to so many.
    pub(crate) fn searched_through(&self, lab: u16, pinned: u32, is_as_of: bool) -> u32 {
        let searched = self.named_by(lab).filter(|named| named.is_searched && !is_as_of);
        searched.fold(pinned, |most, named| most.max(named.history.deposits))
    }

    /// Drops all that goes with the coverage of its labs.
    pub(crate) fn drop_findings(&mut self) {
        (self.hits, self.counts) = Default::default();
        self.named.iter_mut().for_each(|(_, named)| named.is_searched = false);
    }

    pub fn count_bytes(&self) -> usize {
        form_bytes(&self.counts)
    }

    /// Drops a look-up's counts, for want of memory. Its labs are then `overloaded`.
    pub fn shed_counts(&mut self) {
        self.drop_findings();
        self.named.clear();
        self.unvouched.clear();
        for (_, outcome) in self.outcomes.iter_mut().filter(|(_, it)| *it != Outcome::Late) {
            *outcome = Outcome::Missing(Reason::Overloaded);
        }
    }

    /// Orders the lists of merged replies. A hedge's twin brings a lab again, and may have searched more.
    pub(crate) fn tidy(&mut self) {
        let counts = &mut self.counts;
        counts.sort_unstable_by(|one, other| one.0.cmp(&other.0).then_with(|| other.1.cmp(&one.1)));
        counts.dedup_by_key(|(lab, _)| *lab);
        self.named.sort_by_key(|(lab, _)| *lab);
        self.named.dedup();
        self.unvouched.sort_unstable();
        self.unvouched.dedup();
    }
}
