//! What a lab's node has, and whether that lets it answer for a request's pin.

use spectra::{History, HistoryHash, LabId};

use crate::protocol::retirements::retired_checksum;
use crate::{EraId, Named, Pin, Reason, Request, Target};

/// What a lab's node can search at the moment.
#[derive(Clone, Copy, Default)]
pub struct SearchableState<'a> {
    /// The node holds every deposit from 1 to this that is not retired.
    pub through: u32,
    /// For each deposit that the node knows a number of, the hash up to it.
    pub hashes: &'a [HistoryHash],
    /// The era in which the node's numbers are known to mean the same as the directory's.
    pub era: Option<EraId>,
    /// In order of retirement.
    pub retired: &'a [u32],
    /// The last so many of those are only a gateway's word, which the node must not pass on.
    pub hinted: usize,
    /// Every search must leave out the first so many of them. The node still has the rest, for
    /// gateways that have not heard of them yet.
    pub retired_at_least: usize,
    /// A recorded deposit is lost, and waits for the operator to restore it.
    pub damaged: bool,
    /// The node is not starting, rebuilding or stuck, so it takes in what is new within moments.
    pub keeps_up: bool,
    /// It must have been read after the requests came, and together with the other fields.
    pub lease: Lease,
}

/// What a node needs in order to vouch for a pin with no directory to ask.
///
/// A node of three must have the word of a peer that it asked after the request came. It asks in
/// numbered rounds, so that no clock comes into it, and one round serves many requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    /// The most deposits that the node knows to be published, once it has checked its ledger.
    pub published: Option<u32>,
    /// No peer has been asked in this round yet.
    pub next_round: u64,
    /// Enough peers have given their word in this round, or in a later one.
    pub heard: u64,
    /// Nothing more is to be expected of the rounds up to this.
    pub tried: u64,
    /// As `heard`, for the deposits' contexts. Nothing while the node knows that it may lack some.
    pub contexts_heard: Option<u64>,
}

impl Lease {
    /// For a node that needs nobody's word.
    pub fn without_peers(published: u32) -> Lease {
        Lease { published: Some(published), contexts_heard: Some(0), ..Lease::default() }
    }
}

/// Why a node does not search a request at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    Lasting(Reason),
    /// The pin has a deposit or a retirement that the node should have in a moment.
    PinIsNew,
    /// A peer's word is on its way.
    PeerIsAsked,
}

impl Obstacle {
    pub fn reason(self) -> Reason {
        match self {
            Obstacle::Lasting(reason) => reason,
            Obstacle::PinIsNew => Reason::Behind,
            Obstacle::PeerIsAsked => Reason::Unproven,
        }
    }
}

impl SearchableState<'_> {
    /// The node's own retirements that `pin` lacks.
    fn retired_beyond(&self, pin: Pin) -> &[u32] {
        let own = &self.retired[..self.retired.len() - self.hinted];
        own.get(pin.retired as usize..).unwrap_or_default()
    }

    /// The pin's retirements that the node has only from a hint. Each counts only within the pin's
    /// history, since a number beyond that may stand for another file at the gateway.
    fn hinted_in(&self, pin: Pin) -> &[u32] {
        self.retired.get(self.retired.len() - self.hinted..pin.retired as usize).unwrap_or_default()
    }

    /// Whether the node can answer the request now. A pin that may move is moved to the node's latest
    /// published state, and only once: a node that keeps gaining deposits would never catch up with it.
    /// `round` is the [next](Lease::next_round) as of when the request came.
    pub(super) fn check(
        &self,
        lab: LabId,
        request: &mut Request,
        round: u64,
    ) -> Result<(), Obstacle> {
        let target = match request.targets[..] {
            [target] if target.lab == lab => target,
            _ => return Err(Obstacle::Lasting(Reason::Unreachable)),
        };
        // It is checked again once it has waived its contexts, and its pin has still not moved.
        if request.word.named.as_ref().is_some_and(|named| !named.is_searched) {
            return Err(Obstacle::Lasting(Reason::Ahead));
        }
        // In another era, the pin may count a deposit that this node has never heard of.
        let is_of_another_era = self.era != Some(request.params.era);
        if request.word.named.is_some() || !is_of_another_era && !target.may_move(&request.params) {
            return self.can_search(&target, self.retired_at_least);
        }
        let (pin, is_as_of) = (target.pin, request.params.as_of);
        let must_vouch = target.requires_lease(&request.params);
        // Only the lab can tell whether a count that its gateway has not heard of is published.
        let is_unheard_of = is_as_of && must_vouch && pin.deposits > target.history.deposits;
        let deposits = if is_unheard_of { target.history.deposits } else { pin.deposits };
        self.can_search(&Target { pin: Pin { deposits, ..pin }, ..target }, 0)?;

        let vouched = self.vouched_history(round);
        let latest = if must_vouch {
            vouched?
        } else if is_of_another_era {
            // Another of the lab's nodes can answer for the pin as it is.
            let lacks_deposits = vouched?.deposits > pin.deposits && !is_as_of;
            let is_current = !lacks_deposits && self.retired_beyond(pin).is_empty();
            return is_current.then_some(()).ok_or(Obstacle::Lasting(Reason::Unproven));
        } else {
            let indexed = self.lease.published.unwrap_or(0).min(self.through);
            // A retirement may go with a later deposit, which has replaced that one.
            if self.lease.published != Some(indexed) && !self.retired_beyond(pin).is_empty() {
                request.word.is_unvouched = true;
                return self.can_search(&target, self.retired_at_least);
            }
            let latest = History::among(self.hashes, indexed).unwrap_or_default();
            request.word.is_unvouched = vouched != Ok(latest);
            latest
        };
        if is_unheard_of && latest.deposits < pin.deposits {
            return Err(Obstacle::Lasting(Reason::Behind));
        }
        let has_more = !is_as_of && latest.deposits > pin.deposits;
        if has_more || is_unheard_of || !self.retired_beyond(pin).is_empty() {
            self.move_pin(request, latest)?;
            return self.can_search(&request.targets[0], self.retired_at_least);
        }
        Ok(())
    }

    fn move_pin(&self, request: &mut Request, history: History) -> Result<(), Obstacle> {
        let (target, params) = (&mut request.targets[0], &request.params);
        let next = self.retired_beyond(target.pin);
        // A relay could not merge two nodes' counts that leave out different deposits.
        let most = if params.work.is_lookup() { 1 } else { Named::MAX_RETIRED };
        let is_searched = next.len() < most;
        request.word.named = Some(Box::new(Named {
            history,
            retired: next.iter().take(Named::MAX_RETIRED).copied().collect(),
            is_searched,
            is_of_another_era: self.era != Some(params.era),
        }));
        if !is_searched {
            return Err(Obstacle::Lasting(Reason::Ahead));
        }
        // With `as_of` the researcher chose the count, so only the retirements must be current.
        if !params.as_of {
            target.pin.deposits = target.pin.deposits.max(history.deposits);
        }
        target.history = target.history.or_longer(history);
        target.pin.retired += next.len() as u32;
        target.retired_checksum = retired_checksum(&self.retired[..target.pin.retired as usize]);
        Ok(())
    }

    /// Whether the node has exactly the target's pin, which must leave out `at_least` so many retirements.
    fn can_search(&self, target: &Target, at_least: usize) -> Result<(), Obstacle> {
        let (pin, can_leave_out) = (target.pin, at_least..=self.retired.len());
        let own_history = History::among(self.hashes, target.history.deposits);
        let lacks_records = self.through < pin.deposits
            || own_history.is_none()
            || self.hinted_in(pin).iter().any(|&number| number > target.history.deposits);
        if lacks_records || !can_leave_out.contains(&(pin.retired as usize)) {
            return Err(if self.damaged {
                Obstacle::Lasting(Reason::Damaged)
            } else if self.keeps_up && at_least <= pin.retired as usize {
                Obstacle::PinIsNew
            } else {
                Obstacle::Lasting(Reason::Behind)
            });
        }
        if own_history != Some(target.history)
            || retired_checksum(&self.retired[..pin.retired as usize]) != target.retired_checksum
        {
            return Err(Obstacle::Lasting(Reason::Behind));
        }
        Ok(())
    }

    /// No deposit beyond it was acknowledged before `round` began. It need not be indexed yet.
    fn vouched_history(&self, round: u64) -> Result<History, Obstacle> {
        match self.lease {
            Lease { published: Some(count), heard, .. } if heard >= round => {
                History::among(self.hashes, count).ok_or(Obstacle::Lasting(Reason::Unproven))
            }
            Lease { published: Some(_), tried, .. } if tried < round => Err(Obstacle::PeerIsAsked),
            Lease { published: None, .. } if self.damaged => {
                Err(Obstacle::Lasting(Reason::Damaged))
            }
            _ => Err(Obstacle::Lasting(Reason::Unproven)),
        }
    }
}
