//! The files of the log that have no number and are not withdrawn.
//!
//! **Only a request numbers a file.** One that merely lies in the log may be another lab's, or have
//! a receipt whose number is lost, or be an upload that was refused. So it is *set aside*: it is
//! neither searched nor numbered until it is sent again, or there is an order to adopt it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use library::Digest;

use super::protocol::Action;
use super::refusal::Refusal;
use super::submission::AdoptionTerms;
use super::turn::Turn;

/// A record whose reply never came may commit for up to so long afterwards.
pub const LATE_COMMITS_END: Duration = Duration::from_secs(15);

/// Each file is in one of the three lists.
#[derive(Default)]
pub struct Unnumbered {
    /// Until this time a request may still number it, on whichever node. Its segment waits in memory.
    awaited: BTreeMap<Digest, Instant>,
    /// Those of the awaited whose link has been used or closed. They have no segment.
    outrun: BTreeSet<Digest>,
    set_aside: BTreeSet<Digest>,
    /// The [adopter](super::adopter) numbers these.
    to_adopt: BTreeSet<Digest>,
    /// For those of them that a curator has ordered.
    terms: BTreeMap<Digest, Arc<AdoptionTerms>>,
    /// Those of the set aside whose digests another upload needs.
    to_erase: BTreeSet<Digest>,
    /// The disk has been told to erase these, and may do so even if they are sent again meanwhile.
    pub erasing: Vec<Digest>,
    /// Those of the set aside that were awaited until this time.
    given_up: BTreeMap<Digest, Instant>,
    /// Counts the files that have been set aside, and the orders to erase one.
    pub arrivals: u64,
    /// Why adopting has last failed, and how often it has.
    pub failure: Option<(Refusal, u64)>,
}

impl Unnumbered {
    pub fn set_aside(&self) -> &BTreeSet<Digest> {
        &self.set_aside
    }

    pub fn to_adopt(&self) -> &BTreeSet<Digest> {
        &self.to_adopt
    }

    /// Those that may get a number without a further request.
    pub fn unsettled(&self) -> impl Iterator<Item = &Digest> {
        self.awaited.keys().chain(&self.to_adopt)
    }

    pub fn unsettled_count(&self) -> usize {
        self.awaited.len() + self.to_adopt.len()
    }

    /// How many may have a segment that waits in memory.
    pub fn backlog(&self) -> usize {
        self.awaited.len() - self.outrun.len()
    }

    /// The files of the backlog.
    pub fn staged(&self) -> impl Iterator<Item = &Digest> {
        self.awaited.keys().filter(|it| !self.outrun.contains(*it))
    }

    /// No request can number this file, though only its own node may know that.
    pub fn note_outrun(&mut self, digest: Digest, turn: &mut Turn) {
        if self.awaited.contains_key(&digest) && self.outrun.insert(digest) {
            turn.act(Action::Unstage(digest));
        }
    }

    pub fn contains(&self, digest: &Digest) -> bool {
        self.awaited.contains_key(digest)
            || self.set_aside.contains(digest)
            || self.to_adopt.contains(digest)
    }

    pub fn add(&mut self, digest: Digest) {
        if !self.contains(&digest) {
            self.set_aside.insert(digest);
            self.arrivals += 1;
        }
    }

    /// Says whether it was there.
    pub fn remove(&mut self, digest: &Digest) -> bool {
        self.to_erase.remove(digest);
        self.terms.remove(digest);
        self.outrun.remove(digest);
        self.awaited.remove(digest).is_some()
            || self.set_aside.remove(digest)
            || self.to_adopt.remove(digest)
    }

    /// A request is at work on this file.
    pub fn await_request(&mut self, digest: Digest, turn: &Turn) {
        if self.set_aside.remove(&digest) || self.awaited.contains_key(&digest) {
            self.to_erase.remove(&digest);
            self.awaited.insert(digest, turn.after(LATE_COMMITS_END));
        }
    }

    pub fn order_adoption(&mut self, digest: Digest, terms: Option<Arc<AdoptionTerms>>) {
        if self.set_aside.remove(&digest) {
            self.to_adopt.insert(digest);
            self.terms.extend(terms.map(|it| (digest, it)));
        }
    }

    pub fn terms_of(&self, digest: &Digest) -> Option<&AdoptionTerms> {
        self.terms.get(digest).map(|it| &**it)
    }

    /// Whether it is set aside, and no record of it can be on its way.
    pub fn is_at_rest(&self, digest: &Digest, turn: &mut Turn) -> bool {
        self.set_aside.contains(digest)
            && self.given_up.get(digest).is_none_or(|until| turn.has_reached(*until))
    }

    pub fn order_erasure(&mut self, digest: Digest, turn: &mut Turn) {
        if self.set_aside.contains(&digest) && self.to_erase.insert(digest) {
            self.arrivals += 1;
            turn.wake_at = Some(turn.now.monotonic);
        }
    }

    pub fn is_to_be_erased(&self, digest: &Digest) -> bool {
        self.to_erase.contains(digest)
    }

    /// No request will number this file.
    pub fn give_up(&mut self, digest: Digest, turn: &mut Turn) {
        let until = self.awaited.get(&digest).copied();
        if self.remove(&digest) {
            self.add(digest);
            self.given_up.retain(|_, until| *until > turn.now.monotonic);
            self.given_up.extend(until.map(|it| (digest, it)));
            turn.act(Action::Unstage(digest));
            turn.wake_at = Some(turn.now.monotonic);
        }
    }

    /// To be called after the requests have taken their steps.
    pub fn step(&mut self, turn: &mut Turn) {
        let overdue = self.awaited.iter().filter(|(_, until)| turn.has_reached(**until));
        for digest in Vec::from_iter(overdue.map(|(digest, _)| *digest)) {
            tracing::info!(digest = library::hex(&digest), "set aside a file that got no number");
            self.give_up(digest, turn);
        }
    }

    pub fn note_failure(&mut self, refusal: Refusal) {
        self.failure = Some((refusal, self.failures() + 1));
    }

    pub fn failures(&self) -> u64 {
        self.failure.as_ref().map_or(0, |(_, count)| *count)
    }
}
