//! One tier of the tree: asks come from parents, are split among children, and their replies are
//! merged on the way back. Gateways and aggregators of every tier run the same relay.

mod cancel;
mod child;
mod children;
mod dispatch;
mod errands;
mod gathering;
mod hit_checks;
mod ration;
mod shedding;
mod ticks;
mod trouble;

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use self::cancel::Cancelled;
use self::child::{Child, Health};
pub use self::child::{ChildId, ChildKind};
use self::children::Children;
use self::dispatch::Dispatch;
use self::errands::Errands;
use self::gathering::{Gathering, Standing};
use self::ticks::Ticks;
use crate::allowance::Allowance;
use crate::outlines::{Outlines, PairCounts};
use crate::priority::Demand;
use crate::tuning::ms;
use crate::{
    Ask, Down, Hits, Lag, Outcome, Reason, Reply, Route, Terms, Tuning, Up, View, is_costly, wire,
};

/// How often a node at work tells its parents that it is alive.
pub const PULSE: Duration = ms(50);
const MAX_GATHERINGS: usize = 50_000;
/// Timers fire no closer together than this, since each looks at every gathering.
const TIMER_GRAIN: Duration = ms(5);
/// Changes of reach are announced no more often than this.
const REACH_DELAY: Duration = ms(20);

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
    gatherings: usize,
    lag: Lag,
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
    gatherings: FxHashMap<u64, Gathering>,
    errands: Errands,
    next_id: u64,
    /// In labs asked a second time.
    hedges: Allowance,
    announce_at: Option<Instant>,
    /// When gatherings and children next need looking over.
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
            gatherings: FxHashMap::default(),
            errands: Errands::default(),
            next_id: 0,
            hedges: Allowance::new(0.05, 500),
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
    pub fn reach(&self) -> Vec<Route> {
        self.children.reach()
    }

    pub fn add_parent(&mut self, now: Instant) -> ParentId {
        let id = ParentId(self.fresh_id());
        let outbox = if self.is_root { Vec::new() } else { vec![self.reach_message()] };
        let (lag, cancelled) = Default::default();
        self.parents.insert(id, Parent { outbox, gatherings: 0, lag, last_sent: now, cancelled });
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

    pub fn hear_parent(&mut self, id: ParentId, message: Down, now: Instant) {
        let Some(parent) = self.parents.get_mut(&id) else { return };
        match message {
            Down::Stamp { micros, is_ping } => {
                parent.lag.note_stamp(micros, now);
                parent.outbox.extend(is_ping.then_some(Up::Pong(micros)));
            }
            Down::Errand(number, errand) => self.pass_on((id, number), errand, now),
            Down::Reminder(reminder) => self.children.remind(&reminder, now),
            Down::Shed(_) => {}
            Down::Cancel(ask) => self.cancel(id, ask, now),
            Down::Ask(ask)
                if is_costly(&ask.terms.options) && parent.cancelled.contains(ask.id) => {}
            Down::Ask(ask) if self.gatherings.len() >= MAX_GATHERINGS => {
                parent.outbox.push(Up::Reply(Reply::refusing(&ask, Reason::Overloaded)));
            }
            Down::Ask(mut ask) => {
                parent.lag.discount(&mut ask);
                if ask.budget_ms == 0 {
                    return parent.outbox.push(Up::Reply(Reply::refusing(&ask, Reason::Deadline)));
                }
                parent.gatherings += 1;
                self.start(id, ask, now);
            }
        }
    }

    pub fn hear_child(&mut self, id: ChildId, message: Up, now: Instant) {
        let Some(child) = self.children.by_id.get_mut(&id) else { return };
        if child.health == Health::Stalled {
            self.announce_at.get_or_insert(now + REACH_DELAY);
        }
        child.hear(now);
        match (message, child.kind) {
            (Up::Pulse, _) => {}
            (Up::Pong(stamp), _) => child.hear_pong(stamp, now),
            (Up::Shown(number, showing), _) => self.pass_back(id, number, showing),
            (Up::Reply(reply), _) => self.hear_reply(id, reply, now),
            (Up::Reach { version, routes }, kind) if is_plausible_reach(kind, &routes) => {
                if version >= child.reach_version {
                    child.reach_version = version;
                    self.children.set_routes(id, routes);
                    self.announce_at.get_or_insert(now + REACH_DELAY);
                }
            }
            (Up::Outline { after, through, retired, outline }, ChildKind::Lab(lab)) => {
                self.outlines.learn(lab, after, through, retired, &outline);
            }
            (Up::Reach { .. } | Up::Outline { .. }, _) => self.expel(id, now),
        }
    }

    /// Does what is due, and returns what must be sent. Call it after events, and at `wake_at`.
    pub fn poll(&mut self, now: Instant) -> Vec<Command> {
        if let Some(due) = self.wake_at.take_if(|due| *due <= now) {
            self.review_children(now, now - due);
            let ids: Vec<u64> = self.gatherings.keys().copied().collect();
            ids.into_iter().for_each(|id| self.advance(id, now));
        }
        if self.announce_at.take_if(|due| *due <= now).is_some() && !self.is_root {
            let reach = self.reach_message();
            self.parents.values_mut().for_each(|parent| parent.outbox.push(reach.clone()));
        }

        let (mut next, mut next_frame) = (self.announce_at, None);
        for (&id, child) in &mut self.children.by_id {
            self.commands.extend(child.take_outbox(now).map(|frame| Command::SendDown(id, frame)));
            next_frame = earlier(next_frame, child.send_at);
            next = earlier(next, child.due(&self.tuning));
        }
        for (&id, parent) in &mut self.parents {
            let is_at_work = parent.gatherings > 0 && !self.is_root;
            if is_at_work && parent.outbox.is_empty() && parent.last_sent + PULSE <= now {
                parent.outbox.push(Up::Pulse);
            }
            if !parent.outbox.is_empty() {
                parent.last_sent = now;
                let frames = wire::into_frames(std::mem::take(&mut parent.outbox));
                self.commands.extend(frames.map(|frame| Command::SendUp(id, frame)));
            }
            next = earlier(next, is_at_work.then_some(parent.last_sent + PULSE));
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

    pub(crate) fn might_decline(&self, lab: LabId, terms: &Terms) -> bool {
        self.children.might_decline(lab, terms)
    }

    fn start(&mut self, parent: ParentId, ask: Ask, now: Instant) {
        let id = self.fresh_id();
        // Enough may be saved up to hedge all that is in flight.
        self.hedges.earn(ask.targets.len(), ask.targets.len() * self.gatherings.len());
        let mut gathering = Gathering::new(parent, ask, ms(self.tuning.hold_ms), now);
        let (mut dispatch, gatherings) = self.dispatch(now);
        dispatch.start(id, &mut gathering);
        gatherings.insert(id, gathering);
        self.advance(id, now);
    }

    fn hear_reply(&mut self, child_id: ChildId, mut reply: Reply, now: Instant) {
        let Some(child) = self.children.by_id.get_mut(&child_id) else { return };
        if let [(_, outcome)] = reply.outcomes[..] {
            child.shedder.hear_reply(reply.id, outcome, now);
        }
        // A reply may outlive its gathering.
        let Some(gathering) = self.gatherings.get_mut(&reply.id) else { return };
        // A lab has one outcome, and its word on its own ceilings would pass for the leaf's.
        let says_too_much =
            child.is_lab() && (reply.outcomes.len() > 1 || !reply.ceilings.is_empty());
        if says_too_much || !gathering.is_plausible(child_id, &reply) {
            return self.expel(child_id, now);
        }
        // Only at a leaf: aggregators are trusted to have done this.
        let Gathering { hit_checks, pack, terms, .. } = gathering;
        if child.is_lab() && !hit_checks.could_be_found(&reply.hits, pack, &terms.options) {
            return self.expel(child_id, now);
        }
        if child.is_lab() && !child.ration.spend(&reply.hits, now) {
            reply.hits = Hits::default();
            reply.outcomes[0].1 = Outcome::Missing(Reason::Overloaded);
        }
        if !gathering.has_room_for(&reply.hits) {
            send_news(gathering, &mut self.parents);
        }
        gathering.merge(&mut reply);
        let mut troubled = Vec::new();
        for (rank, outcome) in reply.outcomes {
            let Some(place) = gathering.place_of(rank) else { continue };
            let mut tries = gathering.slots[place].tries.iter_mut();
            if outcome != Outcome::Late
                && let Some((_, awaited)) = tries.find(|try_| **try_ == (child_id, true))
            {
                *awaited = false;
                child.settle(reply.id, now);
            }
            if outcome != Outcome::Covered {
                troubled.push((place, outcome));
            }
        }
        let is_lab = child.is_lab();
        self.hear_trouble(reply.id, is_lab, &troubled, now);
    }

    /// Sees to it that the gathering's news goes up.
    fn note_news(&mut self, id: u64, now: Instant) {
        if let Some(gathering) = self.gatherings.get_mut(&id) {
            gathering.flush_at.get_or_insert(now + gathering.straggler_hold);
        }
        self.advance(id, now);
    }

    /// Passes a gathering's news up if it is due, and ends the gathering if it is over.
    fn advance(&mut self, id: u64, now: Instant) {
        let Some(gathering) = self.gatherings.get_mut(&id) else { return };
        let is_wanted = self.parents.contains_key(&gathering.parent) && now < gathering.expires;
        gathering.time_out_erratic_labs(now);
        if gathering.awaited == 0 || gathering.flush_at.is_some_and(|due| due <= now) {
            add_ceilings(gathering, &mut self.outlines, &self.children);
            send_news(gathering, &mut self.parents);
        }
        if is_wanted && gathering.open > 0 {
            let next = earlier(gathering.flush_at, Some(gathering.expires));
            let next = earlier(next, gathering.time_out);
            return self.wake_by(next, now);
        }

        let tries = gathering.slots.iter().flat_map(|slot| &slot.tries);
        for (child, _) in tries.filter(|(_, awaited)| *awaited) {
            self.children.by_id.entry(*child).and_modify(|child| child.settle(id, now));
        }
        self.parents.entry(gathering.parent).and_modify(|parent| parent.gatherings -= 1);
        if let Some(ended) = self.gatherings.remove(&id) {
            self.cancel_below(id, &ended, now);
        }
    }

    fn dispatch(&mut self, now: Instant) -> (Dispatch<'_>, &mut FxHashMap<u64, Gathering>) {
        let Relay { children, outlines, ticks, hedges, demand, gatherings, tuning, .. } = self;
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
            gatherings,
        )
    }

    fn wake_by(&mut self, due: Option<Instant>, now: Instant) {
        self.wake_at = earlier(self.wake_at, due.map(|due| due.max(now + TIMER_GRAIN)));
    }

    fn reach_message(&mut self) -> Up {
        Up::Reach { version: self.fresh_id(), routes: self.children.reach() }
    }

    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}

fn send_news(gathering: &mut Gathering, parents: &mut FxHashMap<ParentId, Parent>) {
    if let (Some(news), Some(parent)) = (gathering.take_news(), parents.get_mut(&gathering.parent))
    {
        parent.outbox.push(Up::Reply(news));
    }
}

/// Lets the gateway rule out the labs that have not been heard.
fn add_ceilings(gathering: &mut Gathering, outlines: &mut Outlines, children: &Children) {
    if outlines.is_empty() {
        return;
    }
    for place in 0..gathering.slots.len() {
        let slot = &mut gathering.slots[place];
        // A first wave's news goes up before most of its labs could have answered.
        let is_early = gathering.is_first_wave && slot.standing == Standing::Awaited;
        if slot.standing != Standing::Covered
            && !is_early
            && !std::mem::replace(&mut slot.was_weighed, true)
            && !children.might_decline(slot.target.lab, &gathering.terms)
            && let Some(ceilings) =
                outlines.ceilings(&gathering.pack, &gathering.terms, slot.target)
        {
            gathering.add_ceilings(place, ceilings);
        }
    }
}

fn is_plausible_reach(kind: ChildKind, routes: &[Route]) -> bool {
    match kind {
        ChildKind::Lab(lab) => matches!(routes, [route] if route.lab == lab),
        ChildKind::Aggregator => routes.len() <= View::MAX_MEMBERS,
    }
}

pub(crate) fn earlier(a: Option<Instant>, b: Option<Instant>) -> Option<Instant> {
    a.into_iter().chain(b).min()
}
