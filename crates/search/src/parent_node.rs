//! What a gateway and an aggregator have in common, for whoever gives them sockets and a clock.

use std::time::{Duration, Instant};

use spectra::LabId;

use crate::{Down, Route, Up};

/// An aggregator's name for one of its links upward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParentId(pub(crate) u64);

/// A node's name for one of its links downward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChildId(pub(crate) u64);

/// Who is at the far end of a link downward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChildKind {
    /// One node of this lab, which may speak for no other.
    Lab(LabId),
    Aggregator,
}

/// What a node must do with its links.
#[derive(Debug)]
pub enum Command {
    SendDown(ChildId, Vec<Down>),
    SendUp(ParentId, Vec<Up>),
    /// The child broke the protocol, and the node has forgotten it.
    Disconnect(ChildId),
}

/// A node that asks children for labs.
pub trait ParentNode {
    fn add_child(&mut self, kind: ChildKind, now: Instant) -> ChildId;

    /// Says which wire version the link has. Until then it is taken to have the first.
    fn set_version(&mut self, _id: ChildId, _version: u16) {}

    /// The link is gone; whatever it owed is asked of others.
    fn remove_child(&mut self, id: ChildId, now: Instant);

    fn handle_child_message(&mut self, id: ChildId, message: Up, now: Instant);

    /// Takes in all the messages of one frame.
    fn handle_child_frame(&mut self, id: ChildId, messages: Vec<Up>, now: Instant) {
        messages.into_iter().for_each(|message| self.handle_child_message(id, message, now));
    }

    /// Each lab that this node has a way to, and at what cost.
    fn routes(&self) -> Vec<Route>;

    /// The shortest round trip seen lately on the link to an aggregator below.
    fn round_trip(&self, id: ChildId) -> Option<Duration>;

    /// Whether that link has lately been too thin for its work, so that nothing should cross it twice.
    fn is_thin(&self, _id: ChildId) -> bool {
        false
    }

    /// Does what is due, and returns what must be sent. Call it after events, and at `wake_at`.
    fn poll(&mut self, now: Instant) -> Vec<Command>;

    fn wake_at(&self) -> Option<Instant>;
}
