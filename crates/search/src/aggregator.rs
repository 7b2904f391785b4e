//! An aggregator: its parents, and a relay for each kind of child.
//!
//! It learns its tier from who dials it. A leaf has only labs and a regional only aggregators, so
//! one of the two relays is idle, unless the operator lets labs dial a regional.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use crate::leaf::{LabLink, Leaf};
use crate::overload::backlog::FULL_AT;
use crate::relay::upper_tier::UpperTier;
use crate::relay::{Relay, RelayOutput};
use crate::tuning::{earlier, ms};
use crate::{
    Backlog, ChildId, ChildKind, Command, Down, HEARTBEAT, PairCounts, ParentId, ParentNode,
    PeaksFetch, PhaseTimes, QueueDelay, Reason, Reply, Request, Route, Tuning, Up, wire,
};

const MAX_FANOUTS: usize = 50_000;
/// Changes of routes are announced no more often than this.
const ROUTES_DELAY: Duration = ms(20);
/// More than a gateway can cancel while one of its frames is held up.
const CANCELLED_REMEMBERED: usize = 1024;

struct Parent {
    outbox: Vec<Up>,
    fanouts: usize,
    queue_delay: QueueDelay,
    last_sent: Instant,
    /// Latest first. Frames overtake each other, so a request may follow its cancellation.
    cancelled: VecDeque<u64>,
}

/// A node between the gateways and the labs. It keeps nothing that its children could not tell it
/// again.
pub struct Aggregator {
    parents: FxHashMap<ParentId, Parent>,
    labs: Relay<Leaf>,
    aggregators: Relay<UpperTier>,
    /// Who asked for each fan-out.
    origins: FxHashMap<u64, ParentId>,
    /// Who asked for each fetch of peaks, under which number, and when.
    fetches: FxHashMap<u64, (ParentId, u64, Instant)>,
    next_id: u64,
    announce_at: Option<Instant>,
}

impl Aggregator {
    pub fn new(tuning: Tuning) -> Aggregator {
        let (parents, origins, fetches) = Default::default();
        let labs = Relay::new(Leaf::new(&tuning), tuning.clone());
        let aggregators = Relay::new(UpperTier::Regional, tuning);
        Aggregator { parents, labs, aggregators, origins, fetches, next_id: 0, announce_at: None }
    }

    /// What became of the (spectrum, lab) pairs that came here.
    pub fn pairs(&self) -> PairCounts {
        self.labs.tier.outlines.pairs
    }

    /// Those of its labs' requests, if it has had any, and else those of its aggregators'.
    pub fn phase_times(&self) -> &PhaseTimes {
        let is_leaf = !self.labs.phase_times.0.is_empty();
        if is_leaf { &self.labs.phase_times } else { &self.aggregators.phase_times }
    }

    /// How far behind the labs below are.
    pub fn backlog(&self) -> Backlog {
        let below = self.aggregators.backlog();
        Backlog::of_all(vec![self.labs.backlog(), below], 0, FULL_AT)
            .with_line_lag(below.line_lag())
    }

    /// An idle node does not look at its load, so what it saw last may be an overload that has ended.
    fn present_backlog(&self, now: Instant) -> Backlog {
        if self.labs.has_been_idle(now) { Backlog::default() } else { self.backlog() }
    }

    pub fn is_stalled(&self, child: ChildId) -> bool {
        self.labs.children.is_stalled(child) || self.aggregators.children.is_stalled(child)
    }

    /// Stops speaking for labs that have moved to other leaves. It would not hear whom they block.
    pub fn forget_labs(&mut self, labs: &[LabId], now: Instant) {
        for &lab in labs {
            if self.labs.children.forget(lab) | self.aggregators.children.forget(lab) {
                self.announce_at.get_or_insert(now);
            }
        }
    }

    pub fn add_parent(&mut self, now: Instant) -> ParentId {
        let (id, outbox) = (ParentId(self.fresh_id()), vec![self.routes_message()]);
        let (queue_delay, cancelled) = Default::default();
        let parent = Parent { outbox, fanouts: 0, queue_delay, last_sent: now, cancelled };
        self.parents.insert(id, parent);
        id
    }

    /// The link is gone, and so is the reason for all that it asked.
    pub fn remove_parent(&mut self, id: ParentId, now: Instant) {
        self.parents.remove(&id);
        self.cancel(id, None, now);
    }

    pub fn handle_parent_message(&mut self, id: ParentId, message: Down, now: Instant) {
        let is_ping = matches!(message, Down::Timestamp { is_ping: true, .. });
        let backlog = is_ping.then(|| self.present_backlog(now));
        let Some(parent) = self.parents.get_mut(&id) else { return };
        match message {
            Down::Timestamp { micros, .. } => {
                parent.queue_delay.note_timestamp(micros, now);
                if let Some(backlog) = backlog {
                    parent.outbox.extend([Up::Pong(micros), Up::Backlog(backlog)]);
                    parent.outbox.extend(parent.queue_delay.report(now));
                    parent.outbox.extend(self.labs.late_links(now));
                }
            }
            Down::PingLabs { labs, at_once } => {
                parent.outbox.push(self.labs.ping_labs(&labs, at_once, now));
            }
            Down::CheckLab(lab) => self.labs.check_lab(lab, now),
            Down::ClockSlipped => parent.queue_delay = QueueDelay::default(),
            Down::PeaksFetch(number, fetch) => self.fetch_peaks(id, number, fetch, now),
            Down::CatchUpHint(hint) => {
                self.labs.children.hint_catch_up(&hint, now);
                self.aggregators.children.hint_catch_up(&hint, now);
            }
            Down::Shed(_) => {}
            Down::Cancel(request) => {
                parent.cancelled.truncate(CANCELLED_REMEMBERED - 1);
                parent.cancelled.push_front(request);
                self.cancel(id, Some(request), now);
            }
            Down::Request(request)
                if request.params.is_costly() && parent.cancelled.contains(&request.id) => {}
            Down::Request(mut request) => {
                parent.queue_delay.discount(&mut request);
                let waited = parent.queue_delay.of_latest_frame();
                let mut refuse =
                    |why| parent.outbox.push(Up::Reply(Reply::refusing(&request, why)));
                if self.origins.len() >= MAX_FANOUTS {
                    refuse(Reason::Overloaded);
                } else if request.budget_ms == 0 {
                    refuse(Reason::Deadline);
                } else {
                    self.start(id, request, waited, now);
                }
            }
        }
    }

    fn start(&mut self, parent: ParentId, mut request: Request, waited: Duration, now: Instant) {
        let own = match self.labs.children.lab_count() {
            0 => Default::default(),
            _ if self.aggregators.children.lab_count() == 0 => std::mem::take(&mut request.targets),
            _ => {
                let (own, rest) =
                    request.targets.iter().copied().partition(|it| self.is_own(it.lab));
                request.targets = rest;
                own
            }
        };
        if !own.is_empty() {
            let id = self.add_origin(parent);
            self.labs.start(id, Request { targets: own, ..request.clone() }, waited, now);
        }
        if !request.targets.is_empty() {
            let id = self.add_origin(parent);
            self.aggregators.start(id, request, waited, now);
        }
    }

    /// Whether the lab is best asked directly, and not through an aggregator below.
    fn is_own(&self, lab: LabId) -> bool {
        self.labs.children.cost(lab).is_some_and(|own| {
            self.aggregators.children.cost(lab).is_none_or(|through_others| own <= through_others)
        })
    }

    fn add_origin(&mut self, parent: ParentId) -> u64 {
        let id = self.fresh_id();
        self.origins.insert(id, parent);
        self.parents.entry(parent).and_modify(|parent| parent.fanouts += 1);
        id
    }

    /// Ends the fan-outs of both waves of one of a parent's requests, or of all of them.
    fn cancel(&mut self, parent: ParentId, request: Option<u64>, now: Instant) {
        let is_meant = |fanout, of| self.origins[&fanout] == parent && request.unwrap_or(of) == of;
        self.labs.cancel(is_meant, now);
        self.aggregators.cancel(is_meant, now);
    }

    fn fetch_peaks(&mut self, parent: ParentId, number: u64, fetch: PeaksFetch, now: Instant) {
        self.fetches.retain(|_, (.., sent)| now < *sent + PeaksFetch::TIMEOUT);
        let id = self.fresh_id();
        self.fetches.insert(id, (parent, number, now));
        match self.is_own(fetch.lab) {
            true => self.labs.fetch_peaks(id, fetch, now),
            false => self.aggregators.fetch_peaks(id, fetch, now),
        }
    }

    fn handle_output(&mut self, output: RelayOutput, now: Instant) -> Option<Command> {
        let (parent, message) = match output {
            RelayOutput::SendDown(child, frame) => return Some(Command::SendDown(child, frame)),
            RelayOutput::Disconnect(child) => return Some(Command::Disconnect(child)),
            RelayOutput::Results(fanout, reply) => (self.origins[&fanout], Up::Reply(reply)),
            RelayOutput::Peaks(id, reply) => {
                let (parent, number, _) = self.fetches.remove(&id)?;
                (parent, Up::Peaks(number, reply))
            }
            RelayOutput::Ended(fanout) => {
                self.parents.get_mut(&self.origins.remove(&fanout)?)?.fanouts -= 1;
                return None;
            }
            RelayOutput::Silent(lab) => {
                self.parents.values_mut().for_each(|parent| parent.outbox.push(Up::Silent(lab)));
                return None;
            }
            RelayOutput::RoutesChanged => {
                self.announce_at.get_or_insert(now + ROUTES_DELAY);
                return None;
            }
        };
        self.parents.get_mut(&parent)?.outbox.push(message);
        None
    }

    fn routes_message(&mut self) -> Up {
        Up::Routes { version: self.fresh_id(), routes: self.routes() }
    }

    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}

impl ParentNode for Aggregator {
    fn add_child(&mut self, kind: ChildKind, now: Instant) -> ChildId {
        let id = ChildId(self.fresh_id());
        match kind {
            ChildKind::Lab(lab) => self.labs.add_child(id, LabLink::new(lab), now),
            ChildKind::Aggregator => self.aggregators.add_child(id, Default::default(), now),
        }
        id
    }

    fn set_version(&mut self, id: ChildId, version: u16) {
        if let Some(child) = self.labs.children.get_mut(id) {
            child.link.version = version;
        }
    }

    fn remove_child(&mut self, id: ChildId, now: Instant) {
        self.labs.remove_child(id, now);
        self.aggregators.remove_child(id, now);
    }

    fn handle_child_message(&mut self, id: ChildId, message: Up, now: Instant) {
        match self.aggregators.has_child(id) {
            true => self.aggregators.handle_child_message(id, message, now),
            false => self.labs.handle_child_message(id, message, now),
        }
    }

    fn handle_child_frame(&mut self, id: ChildId, messages: Vec<Up>, now: Instant) {
        self.labs.prefetch(&messages);
        messages.into_iter().for_each(|message| self.handle_child_message(id, message, now));
    }

    fn routes(&self) -> Vec<Route> {
        let own = self.labs.children.routes().filter(|route| self.is_own(route.lab));
        let all = self.aggregators.children.routes().chain(own).map(|route| (route.lab, route));
        all.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    fn round_trip(&self, id: ChildId) -> Option<Duration> {
        self.aggregators.children.round_trip(id)
    }

    fn poll(&mut self, now: Instant) -> Vec<Command> {
        let outputs = self.labs.poll(now).into_iter().chain(self.aggregators.poll(now));
        let mut commands: Vec<_> = outputs.filter_map(|it| self.handle_output(it, now)).collect();
        if self.announce_at.take_if(|due| *due <= now).is_some() {
            let routes = self.routes_message();
            self.parents.values_mut().for_each(|parent| parent.outbox.push(routes.clone()));
        }
        for (&id, parent) in &mut self.parents {
            if parent.outbox.is_empty() && parent.next_heartbeat().is_some_and(|due| due <= now) {
                parent.outbox.push(Up::Heartbeat);
            }
            if !parent.outbox.is_empty() {
                parent.last_sent = now;
                let frames = wire::into_frames(std::mem::take(&mut parent.outbox));
                commands.extend(frames.map(|frame| Command::SendUp(id, frame)));
            }
        }
        commands
    }

    fn wake_at(&self) -> Option<Instant> {
        let own = self.parents.values().map(Parent::next_heartbeat).fold(self.announce_at, earlier);
        earlier(own, earlier(self.labs.wake_at(), self.aggregators.wake_at()))
    }
}

impl Parent {
    fn next_heartbeat(&self) -> Option<Instant> {
        (self.fanouts > 0).then_some(self.last_sent + HEARTBEAT)
    }
}
