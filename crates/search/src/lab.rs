//! A lab's half of the search protocol: which asks it answers, and which of them together.
//!
//! The lab's node owns the sockets, the index and the threads. It hands each frame from a leaf to a
//! [`LeafLink`], and carries out the [`FrameActions`] that come back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use compact_str::CompactString;
use spectra::LabId;

use crate::{
    Access, Ask, Decline, Down, Errand, Lag, Reason, Reminder, Reply, ShedCounts, Showing, Terms,
    Up, is_costly,
};

/// On a machine with a core to spare, a frame waits less than this, even a long one.
const BACKED_UP_FROM: Duration = Duration::from_millis(30);

/// What a lab's node can search at the moment when a frame is read.
pub struct LabState<'a> {
    /// The node holds every deposit from 1 to this that is not retired.
    pub through: u32,
    /// In order of retirement.
    pub retired: &'a [u32],
    /// Every search must leave out the first so many of those. The node still has the rest, for
    /// gateways that have not heard of them yet.
    pub retired_at_least: usize,
    /// A recorded deposit is lost, and waits for the operator to restore it.
    pub damaged: bool,
    /// The deposit count that the node can prove to be current without a directory, if any.
    pub leased_count: &'a dyn Fn() -> Option<u32>,
}

/// What the node must do about one frame.
#[derive(Debug, Default)]
pub struct FrameActions {
    /// To be sent at once: pongs, and the replies to asks that will not be searched.
    pub replies: Vec<Up>,
    /// The asks of one group have the same pin and options, and are searched together.
    pub searches: Vec<Vec<Ask>>,
    /// Asks whose searches should stop. A costly ask is a group of its own, so that it can.
    pub cancelled: Vec<u64>,
    /// What the leaf has shed on the lab's behalf.
    pub shed: ShedCounts,
    pub errands: Vec<(u64, Errand)>,
    /// The latest that a gateway said about this lab's records.
    pub reminder: Option<Reminder>,
    /// A gateway knows of records that this node lacks, or the reverse: it should read the directory.
    pub needs_sync: bool,
    /// For the lab's log of who searched.
    pub log: Vec<LogEntry>,
    /// For the same log: who was refused the peaks of a hit, and why.
    pub declined_errands: Vec<(CompactString, Decline)>,
}

/// A batch that the lab searches or declines.
#[derive(Debug)]
pub struct LogEntry {
    pub terms: Arc<Terms>,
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
    lag: Lag,
}

impl LeafLink {
    pub fn new(lab: LabId) -> LeafLink {
        LeafLink { lab, lag: Lag::default() }
    }

    /// How long the latest frame waited before it was read.
    pub fn queue_delay(&self) -> Duration {
        self.lag.of_latest_frame()
    }

    /// Whether the latest frame waited for a core or in the link. The lab's replies say so: when
    /// many labs do at once, what they share is full, and gateways refuse before it collapses.
    pub fn is_backed_up(&self) -> bool {
        self.queue_delay() >= BACKED_UP_FROM
    }

    pub fn handle_frame(
        &mut self,
        messages: Vec<Down>,
        state: &LabState,
        access: &mut Access,
        now: Instant,
    ) -> FrameActions {
        let mut actions = FrameActions::default();
        for message in messages {
            match message {
                Down::Stamp { micros, is_ping } => {
                    self.lag.note_stamp(micros, now);
                    actions.replies.extend(is_ping.then_some(Up::Pong(micros)));
                }
                Down::Reminder(reminder) if reminder.lab == self.lab => {
                    actions.reminder = Some(reminder);
                }
                Down::Reminder(_) => {}
                Down::Shed(counts) => actions.shed = counts,
                Down::Cancel(id) => actions.cancelled.push(id),
                Down::Errand(id, errand) => match access.check_errand(&errand) {
                    Ok(()) => actions.errands.push((id, errand)),
                    Err(decline) => {
                        actions.replies.push(Up::Shown(id, Showing::Declined));
                        actions.declined_errands.push((errand.researcher, decline));
                    }
                },
                Down::Ask(mut ask) => {
                    self.lag.discount(&mut ask);
                    let verdict = self.admit(&ask, state, access);
                    actions.add_to_log(&ask, verdict);
                    match verdict {
                        Ok(_) => actions.add_search(ask),
                        Err(reason) => actions.refuse(&ask, reason),
                    }
                }
            }
        }
        actions
    }

    /// Whether the ask is searched, and if so the budget used. The policy comes first, so that
    /// nobody waits for a lab that would decline anyway, and the charge last.
    fn admit(&self, ask: &Ask, state: &LabState, access: &mut Access) -> Result<u64, Reason> {
        let Terms { researcher, batch, spectra, .. } = &*ask.terms;
        let spectra = u32::from(*spectra).max(ask.probes.len() as u32);
        // A gateway's roll call has no spectra, and is nobody's search.
        let has_budget = spectra > 0 && access.check(&ask.terms).map_err(Reason::Declined)?;
        self.check(ask, state)?;
        if !has_budget || ask.probes.is_empty() {
            return Ok(0);
        }
        if ask.budget_ms == 0 {
            return Err(Reason::Deadline);
        }
        access.budgets.charge(researcher, *batch, spectra).map_err(Reason::Declined)
    }

    /// Whether the node can answer for exactly the ask's pin.
    fn check(&self, ask: &Ask, state: &LabState) -> Result<(), Reason> {
        let (pin, must_vouch) = match ask.targets.as_slice() {
            [target] if target.lab == self.lab => (target.pin, target.must_vouch(&ask.terms)),
            _ => return Err(Reason::Unreachable),
        };
        // A gateway that asks the lab to vouch is told below what it has missed.
        let at_least = if must_vouch { 0 } else { state.retired_at_least };
        let can_leave_out = at_least..=state.retired.len();
        if state.through < pin.deposits || !can_leave_out.contains(&(pin.retired as usize)) {
            return Err(if state.damaged { Reason::Damaged } else { Reason::Behind });
        }
        if !must_vouch {
            return Ok(());
        }
        match (state.leased_count)() {
            None => Err(Reason::Unproven),
            Some(deposits) if deposits > pin.deposits && !ask.terms.as_of => {
                Err(Reason::Ahead(deposits))
            }
            Some(_) => match state.retired.get(pin.retired as usize) {
                Some(&number) => Err(Reason::AlsoRetired(number)),
                None => Ok(()),
            },
        }
    }
}

impl FrameActions {
    fn add_to_log(&mut self, ask: &Ask, verdict: Result<u64, Reason>) {
        let outcome = match verdict {
            Ok(used) if !ask.probes.is_empty() => Ok(used),
            Err(Reason::Declined(decline)) => Err(decline),
            _ => return,
        };
        self.log.push(LogEntry {
            terms: ask.terms.clone(),
            spectra: ask.probes.len() as u32,
            has_after: ask.targets.iter().any(|target| target.pin.after > 0),
            outcome,
        });
    }

    fn add_search(&mut self, ask: Ask) {
        let is_alike = |group: &&mut Vec<Ask>| {
            group[0].targets[0].pin == ask.targets[0].pin
                && group[0].terms.options == ask.terms.options
        };
        match self.searches.iter_mut().find(is_alike).filter(|_| !is_costly(&ask.terms.options)) {
            Some(group) => group.push(ask),
            None => self.searches.push(vec![ask]),
        }
    }

    fn refuse(&mut self, ask: &Ask, reason: Reason) {
        self.needs_sync |= matches!(reason, Reason::Behind | Reason::Damaged);
        self.replies.push(Up::Reply(Reply::refusing(ask, reason)));
    }
}
