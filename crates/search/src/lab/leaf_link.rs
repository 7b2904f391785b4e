//! Which of a leaf's requests a lab answers, and which of them together.
//!
//! The lab's node owns the sockets, the index and the threads. It hands each frame from a leaf to a
//! [`LeafLink`], and carries out the [`FrameActions`] that come back. While the link holds
//! requests, the node has it [look at them again](LeafLink::review_held) whenever its state changes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use compact_str::CompactString;
use spectra::LabId;

use super::held::{HeldRequests, Waiting};
use super::searchable::{Obstacle, SearchableState};
use crate::{
    Access, BatchParams, CatchUpHint, Decline, Down, Outcome, PeaksFetch, PeaksReply, QueueDelay,
    Reason, Reply, Request, ShedCounts, Up, Work,
};

/// A second of a full mesh.
const LOGGED_BATCHES: usize = 1024;

/// What the node must do about one frame.
#[derive(Debug, Default)]
pub struct FrameActions {
    /// To be sent at once: pongs, and the replies to requests that will not be searched.
    pub replies: Vec<Up>,
    /// The requests of one group have the same pin, options and filter, and are searched together.
    /// A pin may have moved, so each reply must be made by [`Reply::covering`].
    pub searches: Vec<Vec<Request>>,
    /// Requests whose searches should stop. A costly request is a group of its own, so that it can.
    pub cancelled: Vec<u64>,
    /// What the leaf has shed on the lab's behalf.
    pub shed: ShedCounts,
    pub fetches: Vec<(u64, PeaksFetch)>,
    /// The latest that a gateway said about this lab's records.
    pub catch_up_hint: Option<CatchUpHint>,
    /// A gateway knows of records that this node lacks, or the reverse: it should read the directory.
    pub needs_sync: bool,
    /// A request needs the [next round](crate::Lease::next_round), which the node should begin.
    pub needs_lease: bool,
    /// For the lab's log of who searched.
    pub log: Vec<LogEntry>,
    /// For the same log: who was refused the peaks of a hit, and why.
    pub declined_fetches: Vec<(CompactString, Decline)>,
}

/// A batch that the lab searches or declines.
#[derive(Debug)]
pub struct LogEntry {
    pub params: Arc<BatchParams>,
    /// The batch's spectra that reached the lab.
    pub spectra: u32,
    /// The search is of some later deposits only.
    pub has_after: bool,
    /// How much of the researcher's budget is now used, or 0 for one who has no budget.
    pub outcome: Result<u64, Decline>,
}

/// One lab node's end of its link to one leaf.
pub struct LeafLink {
    lab: LabId,
    queue_delay: QueueDelay,
    held: HeldRequests,
    /// The latest batches in the lab's log, where a repair must not stand as another search.
    logged: VecDeque<u64>,
}

impl LeafLink {
    pub fn new(lab: LabId) -> LeafLink {
        let (queue_delay, held, logged) = Default::default();
        LeafLink { lab, queue_delay, held, logged }
    }

    /// How long the latest frame waited before it was read.
    pub fn queue_delay(&self) -> Duration {
        self.queue_delay.of_latest_frame()
    }

    pub fn handle_frame(
        &mut self,
        messages: Vec<Down>,
        state: &SearchableState,
        access: &mut Access,
        now: Instant,
    ) -> FrameActions {
        access.budgets.prefetch(messages.iter().filter_map(|message| match message {
            Down::Request(request) => Some(&request.params.researcher),
            _ => None,
        }));
        let mut actions = FrameActions::default();
        let message_count = messages.len();
        actions.log.reserve(message_count);
        for message in messages {
            match message {
                Down::Timestamp { micros, is_ping } => {
                    self.queue_delay.note_timestamp(micros, now);
                    if is_ping {
                        actions.replies.push(Up::Pong(micros));
                        actions.replies.extend(self.queue_delay.report(now));
                    }
                }
                Down::ClockSlipped => self.queue_delay = QueueDelay::default(),
                Down::CatchUpHint(catch_up_hint) if catch_up_hint.lab == self.lab => {
                    actions.catch_up_hint = Some(catch_up_hint);
                }
                Down::CatchUpHint(_) | Down::PingLabs { .. } | Down::CheckLab(_) => {}
                Down::Shed(counts) => actions.shed = counts,
                Down::Cancel(id) => {
                    self.held.cancel(id);
                    actions.cancelled.push(id);
                }
                Down::PeaksFetch(id, fetch) => match access.check_fetch(&fetch) {
                    Ok(()) => actions.fetches.push((id, fetch)),
                    Err(decline) => {
                        actions.replies.push(Up::Peaks(id, PeaksReply::Declined));
                        actions.declined_fetches.push((fetch.researcher, decline));
                    }
                },
                Down::Request(mut request) => {
                    self.queue_delay.discount(&mut request);
                    let waiting = Waiting::new(request, state.lease.next_round, now);
                    self.attend(waiting, state, access, &mut actions, message_count, now);
                }
            }
        }
        actions
    }

    /// When [`review_held`](Self::review_held) is due even if nothing changes. None if nothing is held.
    pub fn wake_at(&self) -> Option<Instant> {
        self.held.wake_at()
    }

    /// Lets go of the held requests that the node can answer now, or that have waited long enough.
    pub fn review_held(
        &mut self,
        state: &SearchableState,
        access: &mut Access,
        now: Instant,
    ) -> FrameActions {
        let (mut actions, held) = (FrameActions::default(), self.held.take_all());
        let count = held.len();
        for mut waiting in held {
            waiting.discount(now);
            self.attend(waiting, state, access, &mut actions, count, now);
        }
        actions
    }

    /// Has one of `count` requests searched, held or refused.
    fn attend(
        &mut self,
        mut waiting: Waiting,
        state: &SearchableState,
        access: &mut Access,
        actions: &mut FrameActions,
        count: usize,
        now: Instant,
    ) {
        let mut verdict = self.admit(&mut waiting, state, access);
        if let Err(obstacle) = verdict {
            actions.needs_sync |= matches!(obstacle.reason(), Reason::Behind | Reason::Damaged);
            actions.needs_lease |=
                obstacle == Obstacle::PeerIsAsked && waiting.round == state.lease.next_round;
            if self.held.may_hold(&waiting, obstacle, state, now) {
                if waiting.has_become_late(now) {
                    let late = Reply::saying(&waiting.request, Outcome::Late);
                    actions.replies.push(Up::Reply(late));
                }
                return self.held.hold(waiting);
            }
            if waiting.request.waive_contexts() {
                verdict = self.admit(&mut waiting, state, access);
            }
        }
        let (request, verdict) = (waiting.request, verdict.map_err(Obstacle::reason));
        if verdict.is_ok() && request.params.work == Work::Budget {
            let left = access.left_for(&request.params).filter(|_| !request.entries.is_empty());
            let count =
                left.map(|left| (request.targets[0].ordinal, left.saturating_add(1).into()));
            let reply = Reply { counts: Vec::from_iter(count), ..Reply::covering(&request) };
            return actions.replies.push(Up::Reply(reply));
        }
        let (BatchParams { batch, is_repeat, .. }, before) = (&*request.params, actions.log.len());
        if !(*is_repeat && self.logged.contains(batch)) {
            actions.add_to_log(&request, verdict);
        }
        if actions.log.len() > before {
            self.logged.truncate(LOGGED_BATCHES - 1);
            self.logged.push_front(*batch);
        }
        match verdict {
            Ok(_) => actions.add_search(request, count),
            Err(reason) => actions.refuse(&request, reason),
        }
    }

    /// Whether the request is searched, and if so the budget used. The policy comes first, so that
    /// nobody waits for a lab that would decline anyway, and the charge last.
    fn admit(
        &self,
        waiting: &mut Waiting,
        state: &SearchableState,
        access: &mut Access,
    ) -> Result<u64, Obstacle> {
        let declined = |decline| Obstacle::Lasting(Reason::Declined(decline));
        let params = &waiting.request.params;
        let has_budget = params.work != Work::LeaseRefresh
            && access.check(params).map_err(declined)?
            && params.work != Work::Budget;
        state.check(self.lab, &mut waiting.request, waiting.round)?;
        let request = &waiting.request;
        state.lease.check_contexts(request, waiting.round)?;
        let BatchParams { researcher, batch, spectra, .. } = &*request.params;
        let spectra = u32::from(*spectra).max(spectra_of(request));
        // `follow` asks again and again, and must have its budget left for a lab's first deposit.
        if !has_budget || request.entries.is_empty() || request.targets[0].pin.deposits == 0 {
            return Ok(0);
        }
        if request.budget_ms == 0 {
            return Err(Obstacle::Lasting(Reason::Deadline));
        }
        access.budgets.charge(researcher, *batch, spectra).map_err(declined)
    }
}

/// A sequence counts as a spectrum.
fn spectra_of(request: &Request) -> u32 {
    request.entries.len().max(request.params.work.sequences().len()) as u32
}

impl Request {
    /// Whether a lab's one search may serve both this and the `other`, unless that is costly.
    pub fn is_searched_like(&self, other: &Request) -> bool {
        self.targets[0].pin == other.targets[0].pin
            && self.params.options == other.params.options
            && self.params.context == other.params.context
            && !self.params.work.is_lookup()
    }
}

impl FrameActions {
    fn add_to_log(&mut self, request: &Request, verdict: Result<u64, Reason>) {
        let outcome = match verdict {
            Ok(used) if !request.entries.is_empty() => Ok(used),
            Err(Reason::Declined(decline)) => Err(decline),
            _ => return,
        };
        self.log.push(LogEntry {
            params: request.params.clone(),
            spectra: spectra_of(request),
            has_after: request.targets.iter().any(|target| target.pin.after > 0),
            outcome,
        });
    }

    /// The first group usually gets all of a frame's requests, so it has room for that many.
    fn add_search(&mut self, request: Request, message_count: usize) {
        let is_alike = |group: &&mut Vec<Request>| group[0].is_searched_like(&request);
        match self.searches.iter_mut().find(is_alike).filter(|_| !request.params.is_costly()) {
            Some(group) => group.push(request),
            None => {
                let room = if self.searches.is_empty() { message_count } else { 1 };
                self.searches.push_mut(Vec::with_capacity(room)).push(request);
            }
        }
    }

    fn refuse(&mut self, request: &Request, reason: Reason) {
        let reply = Reply::refusing(request, reason);
        let reply = if reason == Reason::Ahead { reply.with_word(request) } else { reply };
        self.replies.push(Up::Reply(reply));
    }
}
