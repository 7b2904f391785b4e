//! One tier of the tree: requests come from parents, are split among children, and their replies
//! are merged on the way back. Gateways and aggregators of every tier run the same relay.

mod byte_rate_limit;
mod cancel;
mod child;
mod children;
mod dispatch;
mod fanout;
mod fetches;
mod hedging;
mod hit_checks;
mod merging;
mod shedding;
mod ticks;

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use self::cancel::Cancelled;
use self::child::{Child, Health};
pub use self::child::{ChildId, ChildKind};
use self::children::Children;
use self::dispatch::Dispatch;
use self::fanout::Fanout;
use self::fetches::PendingFetches;
use self::ticks::Ticks;
use crate::extra_work::ExtraWorkBudget;
use crate::outlines::{Outlines, PairCounts};
use crate::priority::Demand;
use crate::tuning::ms;
use crate::{BatchParams, Down, QueueDelay, Reason, Reply, Route, Tuning, Up, View, wire};

/// How often a node at work tells its parents that it is alive.
pub const HEARTBEAT: Duration = ms(50);
const MAX_FANOUTS: usize = 50_000;
/// Timers fire no closer together than this, since each looks at every fan-out.
const TIMER_GRAIN: Duration = ms(5);
/// Changes of routes are announced no more often than this.
const ROUTES_DELAY: Duration = ms(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParentId(u64);

#[derive(Debug)]
pub enum Command {
    SendDown(ChildId, Vec<Down>),
    SendUp(ParentId, Vec<Up>),
    /// The child broke the protocol, and the relay has forgotten it.
    Disconnect(ChildId),
}

struct Parent {
    outbox: Vec<Up>,
    fanouts: usize,
    queue_delay: QueueDelay,
    last_sent: Instant,
    cancelled: Cancelled,
}

pub struct Relay {
    tuning: Tuning,
    /// At a gateway, whose children have each tried all that can be done for a lab that they reach.
    is_root: bool,
    parents: FxHashMap<ParentId, Parent>,
    children: Children,
    outlines: Outlines,
    ticks: Ticks,
    demand: Demand,
    fanouts: FxHashMap<u64, Fanout>,
    fetches: PendingFetches,
    next_id: u64,
    /// In labs asked a second time.
    hedges: ExtraWorkBudget,
    announce_at: Option<Instant>,
    /// When fan-outs and children next need looking over.
    wake_at: Option<Instant>,
    next_frame: Option<Instant>,
    commands: Vec<Command>,
}

impl Relay {
    pub fn new(tuning: Tuning) -> Relay {
        Relay {
            ticks: Ticks::new(ms(tuning.tick_ms)),
            demand: Demand::default(),
            tuning,
            is_root: false,
            parents: FxHashMap::default(),
            children: Children::default(),
            outlines: Outlines::default(),
            fanouts: FxHashMap::default(),
            fetches: PendingFetches::default(),
            next_id: 0,
            hedges: ExtraWorkBudget::new(0.05, 500),
            announce_at: None,
            wake_at: None,
            next_frame: None,
            commands: Vec::new(),
        }
    }

    pub(crate) fn root(tuning: Tuning) -> Relay {
        Relay { is_root: true, ..Relay::new(Tuning { hold_ms: 0, ..tuning }) }
    }

    pub fn pairs(&self) -> PairCounts {
        self.outlines.pairs
    }

    /// Each lab that this node has a way to, and at what cost.
    pub fn routes(&self) -> Vec<Route> {
        self.children.routes()
    }

    pub fn add_parent(&mut self, now: Instant) -> ParentId {
        let id = ParentId(self.fresh_id());
        let outbox = if self.is_root { Vec::new() } else { vec![self.routes_message()] };
        let (queue_delay, cancelled) = Default::default();
        self.parents
            .insert(id, Parent { outbox, fanouts: 0, queue_delay, last_sent: now, cancelled });
        id
    }

    pub fn remove_parent(&mut self, id: ParentId) {
        self.parents.remove(&id);
    }

    pub fn add_child(&mut self, kind: ChildKind, now: Instant) -> ChildId {
        let id = ChildId(self.fresh_id());
        self.children.by_id.insert(id, Child::new(kind, now));
        id
    }

    /// The link is gone; whatever it owed is asked of others.
    pub fn remove_child(&mut self, id: ChildId, now: Instant) {
        self.forget_child(id, Reason::Unreachable, now);
    }

    pub fn handle_parent_message(&mut self, id: ParentId, message: Down, now: Instant) {
        let Some(parent) = self.parents.get_mut(&id) else { return };
        match message {
            Down::Timestamp { micros, is_ping } => {
                parent.queue_delay.note_timestamp(micros, now);
                parent.outbox.extend(is_ping.then_some(Up::Pong(micros)));
            }
            Down::PeaksFetch(number, fetch) => self.pass_on((id, number), fetch, now),
            Down::CatchUpHint(catch_up_hint) => self.children.hint_catch_up(&catch_up_hint, now),
            Down::Shed(_) => {}
            Down::Cancel(request) => self.cancel(id, request, now),
            Down::Request(request)
                if request.params.is_costly() && parent.cancelled.contains(request.id) => {}
            Down::Request(request) if self.fanouts.len() >= MAX_FANOUTS => {
                parent.outbox.push(Up::Reply(Reply::refusing(&request, Reason::Overloaded)));
            }
            Down::Request(mut request) => {
                parent.queue_delay.discount(&mut request);
                if request.budget_ms == 0 {
                    return parent
                        .outbox
                        .push(Up::Reply(Reply::refusing(&request, Reason::Deadline)));
                }
                parent.fanouts += 1;
                self.start(id, request, now);
            }
        }
    }

    pub fn handle_child_message(&mut self, id: ChildId, message: Up, now: Instant) {
        let Some(child) = self.children.by_id.get_mut(&id) else { return };
        // A child that hears nothing from here still sends these, so they lift no suspicion.
        let is_unasked = matches!(message, Up::Routes { .. } | Up::Outline { .. });
        if !is_unasked && child.health == Health::Stalled {
            self.announce_at.get_or_insert(now + ROUTES_DELAY);
        }
        if !is_unasked || child.health == Health::Live {
            child.hear(now);
        }
        match (message, child.kind) {
            (Up::Heartbeat, _) => {}
            (Up::Pong(timestamp), _) => child.handle_pong(timestamp, now),
            (Up::Peaks(number, peaks_reply), _) => self.pass_back(id, number, peaks_reply),
            (Up::Reply(reply), _) => self.handle_reply(id, reply, now),
            (Up::Routes { version, routes }, kind) if are_plausible_routes(kind, &routes) => {
                if version >= child.routes_version {
                    child.routes_version = version;
                    self.children.set_routes(id, routes);
                    self.announce_at.get_or_insert(now + ROUTES_DELAY);
                }
            }
            (Up::Outline { after, through, retired, outline }, ChildKind::Lab(lab)) => {
                self.outlines.learn(lab, after, through, retired, &outline);
            }
            (Up::Routes { .. } | Up::Outline { .. }, _) => self.disconnect(id, now),
        }
    }

    /// Does what is due, and returns what must be sent. Call it after events, and at `wake_at`.
    pub fn poll(&mut self, now: Instant) -> Vec<Command> {
        if let Some(due) = self.wake_at.take_if(|due| *due <= now) {
            self.review_children(now, now - due);
            let ids: Vec<u64> = self.fanouts.keys().copied().collect();
            ids.into_iter().for_each(|id| self.advance(id, now));
        }
        if self.announce_at.take_if(|due| *due <= now).is_some() && !self.is_root {
            let routes = self.routes_message();
            self.parents.values_mut().for_each(|parent| parent.outbox.push(routes.clone()));
        }

        let (mut next, mut next_frame) = (self.announce_at, None);
        for (&id, child) in &mut self.children.by_id {
            self.commands.extend(child.take_outbox(now).map(|frame| Command::SendDown(id, frame)));
            next_frame = earlier(next_frame, child.send_at);
            next = earlier(next, child.due(&self.tuning));
        }
        for (&id, parent) in &mut self.parents {
            let is_at_work = parent.fanouts > 0 && !self.is_root;
            if is_at_work && parent.outbox.is_empty() && parent.last_sent + HEARTBEAT <= now {
                parent.outbox.push(Up::Heartbeat);
            }
            if !parent.outbox.is_empty() {
                parent.last_sent = now;
                let frames = wire::into_frames(std::mem::take(&mut parent.outbox));
                self.commands.extend(frames.map(|frame| Command::SendUp(id, frame)));
            }
            next = earlier(next, is_at_work.then_some(parent.last_sent + HEARTBEAT));
        }
        self.wake_by(next, now);
        self.next_frame = next_frame;
        std::mem::take(&mut self.commands)
    }

    pub fn wake_at(&self) -> Option<Instant> {
        earlier(self.wake_at, self.next_frame)
    }

    /// The shortest round trip seen lately on the link to a child.
    pub fn round_trip(&self, child: ChildId) -> Option<Duration> {
        self.children.by_id.get(&child).map(Child::round_trip)
    }

    pub fn longest_round_trip(&self) -> Duration {
        self.children.by_id.values().map(Child::round_trip).max().unwrap_or_default()
    }

    /// Whether `lab` is up behind a child that is at most `round_trip` away.
    pub(crate) fn is_within(&self, lab: LabId, round_trip: Duration) -> bool {
        let best = self.children.best(lab, |_| true);
        best.is_some_and(|(child, is_up)| is_up && self.round_trip(child) <= Some(round_trip))
    }

    pub(crate) fn might_decline(&self, lab: LabId, params: &BatchParams) -> bool {
        self.children.might_decline(lab, params)
    }

    fn dispatch(&mut self, now: Instant) -> (Dispatch<'_>, &mut FxHashMap<u64, Fanout>) {
        let Relay { children, outlines, ticks, hedges, demand, fanouts, tuning, .. } = self;
        (
            Dispatch {
                children,
                outlines,
                ticks,
                hedges,
                demand,
                ceilings_from: tuning.ceilings_from,
                now,
            },
            fanouts,
        )
    }

    fn wake_by(&mut self, due: Option<Instant>, now: Instant) {
        self.wake_at = earlier(self.wake_at, due.map(|due| due.max(now + TIMER_GRAIN)));
    }

    fn routes_message(&mut self) -> Up {
        Up::Routes { version: self.fresh_id(), routes: self.children.routes() }
    }

    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}

fn are_plausible_routes(kind: ChildKind, routes: &[Route]) -> bool {
    match kind {
        ChildKind::Lab(lab) => matches!(routes, [route] if route.lab == lab),
        ChildKind::Aggregator => routes.len() <= View::MAX_MEMBERS,
    }
}

pub(crate) fn earlier(a: Option<Instant>, b: Option<Instant>) -> Option<Instant> {
    a.into_iter().chain(b).min()
}
