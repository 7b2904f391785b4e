//! Which of a leaf's requests a lab answers, and which of them together.
//!
//! The lab's node owns the sockets, the index and the threads. It hands each frame from a leaf to a
//! [`LeafLink`], and carries out the [`FrameActions`] that come back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use compact_str::CompactString;
use spectra::LabId;

use crate::protocol::retirements::retired_checksum;
use crate::{
    Access, BatchParams, CatchUpHint, Decline, Down, EraId, PeaksFetch, PeaksReply, Pin,
    QueueDelay, Reason, Reply, Request, ShedCounts, Up, Work,
};

/// What a lab's node can search at the moment when a frame is read.
pub struct SearchableState<'a> {
    /// The node holds every deposit from 1 to this that is not retired.
    pub through: u32,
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
    /// The deposit count that the node can prove to be current without a directory, if any.
    pub leased_count: &'a dyn Fn() -> Option<u32>,
    /// Whether the node can prove that a pin lacks only what is too new for the freshness promise.
    pub was_complete_lately: &'a dyn Fn(Pin) -> bool,
}

impl SearchableState<'_> {
    /// The node's own retirements that `pin` lacks.
    fn retired_beyond(&self, pin: Pin) -> &[u32] {
        let own = &self.retired[..self.retired.len() - self.hinted];
        own.get(pin.retired as usize..).unwrap_or_default()
    }
}

/// What the node must do about one frame.
#[derive(Debug, Default)]
pub struct FrameActions {
    /// To be sent at once: pongs, and the replies to requests that will not be searched.
    pub replies: Vec<Up>,
    /// The requests of one group have the same pin and options, and are searched together.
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
}

impl LeafLink {
    pub fn new(lab: LabId) -> LeafLink {
        LeafLink { lab, queue_delay: QueueDelay::default() }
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
                Down::CatchUpHint(_) | Down::ClockQuery(_) | Down::PingLabs { .. } => {}
                Down::Shed(counts) => actions.shed = counts,
                Down::Cancel(id) => actions.cancelled.push(id),
                Down::PeaksFetch(id, fetch) => match access.check_fetch(&fetch) {
                    Ok(()) => actions.fetches.push((id, fetch)),
                    Err(decline) => {
                        actions.replies.push(Up::Peaks(id, PeaksReply::Declined));
                        actions.declined_fetches.push((fetch.researcher, decline));
                    }
                },
                Down::Request(mut request) => {
                    self.queue_delay.discount(&mut request);
                    let verdict = self.admit(&request, state, access);
                    actions.add_to_log(&request, verdict);
                    match verdict {
                        Ok(_) => actions.add_search(request, message_count),
                        Err(reason) => actions.refuse(&request, reason, state),
                    }
                }
            }
        }
        actions
    }

    /// Whether the request is searched, and if so the budget used. The policy comes first, so that
    /// nobody waits for a lab that would decline anyway, and the charge last.
    fn admit(
        &self,
        request: &Request,
        state: &SearchableState,
        access: &mut Access,
    ) -> Result<u64, Reason> {
        let BatchParams { researcher, batch, spectra, work, .. } = &*request.params;
        let spectra = u32::from(*spectra).max(request.entries.len() as u32);
        let has_budget = *work != Work::LeaseRefresh
            && access.check(&request.params).map_err(Reason::Declined)?;
        self.check(request, state)?;
        if !has_budget || request.entries.is_empty() {
            return Ok(0);
        }
        if request.budget_ms == 0 {
            return Err(Reason::Deadline);
        }
        access.budgets.charge(researcher, *batch, spectra).map_err(Reason::Declined)
    }

    /// Whether the node can answer for exactly the request's pin.
    fn check(&self, request: &Request, state: &SearchableState) -> Result<(), Reason> {
        let target = match request.targets.as_slice() {
            [target] if target.lab == self.lab => target,
            _ => return Err(Reason::Unreachable),
        };
        // In another era, the pin may count a deposit that this node has never heard of.
        let is_of_another_era = state.era != Some(request.params.era);
        let (pin, requires_lease) =
            (target.pin, is_of_another_era || target.requires_lease(&request.params));
        // A gateway that asks the lab to vouch is told below what it has missed.
        let at_least = if requires_lease { 0 } else { state.retired_at_least };
        // A hint is of the node's era, and says nothing of another.
        let can_leave_out =
            at_least..=state.retired.len() - if is_of_another_era { state.hinted } else { 0 };
        if state.through < pin.deposits || !can_leave_out.contains(&(pin.retired as usize)) {
            return Err(if state.damaged { Reason::Damaged } else { Reason::Behind });
        }
        if retired_checksum(&state.retired[..pin.retired as usize]) != target.retired_checksum {
            return Err(Reason::Behind);
        }
        if !requires_lease {
            return Ok(());
        }
        // A lease refresh is sent to hear of anything newer, however new.
        let is_excused = |pin: Pin| {
            request.params.work != Work::LeaseRefresh
                && !request.params.excuses_nothing
                && pin.retired as usize >= state.retired_at_least
                && (state.was_complete_lately)(pin)
        };
        if is_excused(pin) {
            return Ok(());
        }
        let deposits = (state.leased_count)().ok_or(Reason::Unproven)?;
        // Another era may have given the numbers that were not published to other files.
        if deposits < pin.deposits && is_of_another_era {
            return Err(Reason::Behind);
        }
        let lacks_retirements = !state.retired_beyond(pin).is_empty();
        let is_ahead = if request.params.as_of {
            // The researcher chose the count, so only the retirements must be recent.
            lacks_retirements && !is_excused(Pin { deposits: deposits.max(pin.deposits), ..pin })
        } else {
            lacks_retirements || deposits > pin.deposits
        };
        if is_ahead { Err(Reason::Ahead(deposits)) } else { Ok(()) }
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
            spectra: request.entries.len() as u32,
            has_after: request.targets.iter().any(|target| target.pin.after > 0),
            outcome,
        });
    }

    /// The first group usually gets all of a frame's requests, so it has room for that many.
    fn add_search(&mut self, request: Request, message_count: usize) {
        let is_alike = |group: &&mut Vec<Request>| {
            group[0].targets[0].pin == request.targets[0].pin
                && group[0].params.options == request.params.options
                && !group[0].params.work.is_lookup()
        };
        match self.searches.iter_mut().find(is_alike).filter(|_| !request.params.is_costly()) {
            Some(group) => group.push(request),
            None => {
                let room = if self.searches.is_empty() { message_count } else { 1 };
                self.searches.push_mut(Vec::with_capacity(room)).push(request);
            }
        }
    }

    fn refuse(&mut self, request: &Request, reason: Reason, state: &SearchableState) {
        self.needs_sync |= matches!(reason, Reason::Behind | Reason::Damaged);
        let mut reply = Reply::refusing(request, reason);
        if let (Reason::Ahead(_), [target]) = (reason, request.targets.as_slice()) {
            let next = state.retired_beyond(target.pin).iter().take(Reply::MAX_ALSO_RETIRED);
            reply.also_retired.push((target.ordinal, next.copied().collect()));
        }
        self.replies.push(Up::Reply(reply));
    }
}
