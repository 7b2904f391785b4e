//! Whether a node knows every context that was confirmed before a request came.

use std::sync::Arc;

use super::searchable::{Lease, Obstacle};
use crate::{Reason, Request};

impl Lease {
    /// `round` is the [next](Lease::next_round) as of when the request came.
    pub(super) fn check_contexts(&self, request: &Request, round: u64) -> Result<(), Obstacle> {
        match self.contexts_heard {
            _ if request.params.context.is_none() => Ok(()),
            Some(heard) if heard >= round => Ok(()),
            Some(_) if self.tried < round => Err(Obstacle::PeerIsAsked),
            Some(_) => Err(Obstacle::Lasting(Reason::Unproven)),
            None => Err(Obstacle::PinIsNew),
        }
    }
}

impl Request {
    /// Says whether the request asked for contexts only to show them. Its hits do not depend on
    /// them then, so the lab is covered without them rather than missing.
    pub(super) fn waive_contexts(&mut self) -> bool {
        let may_waive = self.params.context.as_ref().is_some_and(|filter| filter.keeps_all());
        if may_waive {
            Arc::make_mut(&mut self.params).context = None;
        }
        may_waive
    }
}
