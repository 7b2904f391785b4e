//! The tier whose children are labs. It sends each only what concerns it and what it can serve, and
//! does not trust what comes back.

mod hit_checks;
mod holding;
pub(crate) mod inbound_limit;
mod link_lags;
mod outdated;
pub(crate) mod outlines;
mod quiet_labs;
mod ticks;
mod window;

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::smallvec;
use spectra::LabId;

use self::hit_checks::HitChecks;
use self::holding::Holding;
use self::link_lags::Pings;
use self::outlines::Outlines;
use self::quiet_labs::{AnswerTimes, IN_USE_FOR};
use self::ticks::{LabTicks, Ticks};
use crate::overload::company::{Company, LONG_BUDGET};
use crate::overload::shedding::{LabShedder, LeafShedder, Offer};
use crate::relay::child::{Child, Health};
use crate::relay::children::Children;
use crate::relay::fanout::{Fanout, LabProgress};
use crate::relay::tier::{Plan, SecondTry, Tier, Violation};
use crate::tuning::{earlier, ms};
use crate::{
    Backlog, Count, Down, Outcome, Pin, Reason, Reply, Route, ShedCounts, Tuning, Up, Work,
    relative_cost,
};

/// A request with less time than this cannot afford a whole tick.
const SHORT_BUDGET: Duration = ms(150);
/// In spectra. A costly request with a short deadline need not wait for the window if it is no larger.
const LIGHT_REQUEST: usize = 2;

pub(crate) struct Leaf {
    pub outlines: Outlines,
    ticks: Ticks,
    shedder: LeafShedder,
    company: Company,
    /// By fan-out.
    hit_checks: FxHashMap<u64, HitChecks>,
    ceilings_from: u32,
    in_use_until: Option<Instant>,
}

/// One node of a lab, which may speak for no other lab.
pub(crate) struct LabLink {
    lab: LabId,
    /// That of the wire.
    pub version: u16,
    shedder: LabShedder,
    holding: Holding,
    /// What has been shed for it since its last frame.
    shed: ShedCounts,
    pings: Pings,
    ticks: LabTicks,
    answer_times: AnswerTimes,
}

impl Leaf {
    pub fn new(tuning: &Tuning) -> Leaf {
        Leaf {
            outlines: Outlines::default(),
            ticks: Ticks::new(ms(tuning.tick_ms)),
            shedder: LeafShedder::default(),
            company: Company::default(),
            hit_checks: FxHashMap::default(),
            ceilings_from: tuning.ceilings_from,
            in_use_until: None,
        }
    }
}

impl LabLink {
    pub fn new(lab: LabId) -> LabLink {
        let (shedder, holding, shed, pings, ticks, answer_times) = Default::default();
        LabLink { lab, version: 0, shedder, holding, shed, pings, ticks, answer_times }
    }

    /// The lab has spoken of a request, and so has read it.
    fn note_word(&mut self, id: u64, now: Instant) {
        let read = self.holding.window.handle_word(id, now);
        self.shedder.add_pending(read, self.holding.window.is_thin());
    }
}

fn is_urgent(fanout: &Fanout, now: Instant) -> bool {
    fanout.is_first_wave || fanout.expires < now + SHORT_BUDGET
}

impl Tier for Leaf {
    type Link = LabLink;
    const SILENCE: Reason = Reason::Stalled;
    const PING_EVERY: Duration = ms(2000);
    /// Here each child is a node of its own. Only one that is catching up will not do.
    const DEAREST_OTHER_NODE: u8 = Route::DOWN / 2 - 1;

    /// Together with others, so that a lab's state is fetched from memory once for them all.
    fn start_at(&mut self, fanout: &Fanout, now: Instant) -> Instant {
        if fanout.params.work != Work::LeaseRefresh {
            self.in_use_until = Some(now + IN_USE_FOR);
        }
        let is_urgent = is_urgent(fanout, now);
        if !is_urgent {
            self.ticks.note_request(now);
        }
        self.ticks.next(is_urgent, now)
    }

    fn send(
        &mut self,
        children: &mut Children<LabLink>,
        fanout: &mut Fanout,
        plan: Plan,
        now: Instant,
    ) -> Vec<usize> {
        let plan = match fanout.params.level() {
            Some(level) => outdated::avoid(children, fanout, plan, level),
            None => plan,
        };
        let (params, packed) = (fanout.params.clone(), fanout.packed.clone());
        let budget = fanout.expires.saturating_duration_since(now);
        // A first try has waited for a shared tick. A retry has lost time already, and is urgent.
        let is_retry = fanout.slots.iter().any(|slot| slot.tries().next().is_some());
        let shared_tick = if is_retry { self.ticks.next(true, now) } else { now };
        let is_urgent = is_retry || is_urgent(fanout, now);
        self.hit_checks.entry(fanout.id).or_insert_with(|| HitChecks::of(&packed, &params.options));
        let routing = self.outlines.route(&packed, &params, self.ceilings_from);
        let bearable = match params.work {
            Work::LeaseRefresh => budget,
            _ => self.company.bearable(&params.researcher, budget, now),
        };
        // A researcher's costly requests have a queue of their own.
        let is_costly = params.is_costly();
        let researcher = FxBuildHasher.hash_one(&params.researcher) ^ u64::from(is_costly);
        let terms = Offer {
            id: fanout.id,
            researcher,
            priority: params.priority,
            budget: bearable,
            spectra: packed.len(),
        };
        let may_be_shed = fanout.may_be_shed();
        if may_be_shed {
            let work = relative_cost(&params.options) * (packed.len() * plan.len()) as f64;
            self.shedder.note_work(params.priority, work, now);
        }

        let is_long = budget >= LONG_BUDGET;
        let mut shed = Vec::new();
        for (place, id) in plan {
            let target = fanout.slots[place].target;
            let entries = self.outlines.choose(&routing, &packed, &params, target);
            if target.may_move(&params) && entries.len() < packed.len() {
                let suit_through = &mut fanout.slots[place].entries_suit_through;
                *suit_through = self.outlines.choice_holds_through(target).min(*suit_through);
            }
            // The read may count the deposits that the outline already has. The lab's word saves a second trip.
            let has_news = || {
                params.is_tentative
                    && self.outlines.choice_holds_through(target) > target.pin.deposits
                    && id.is_some_and(|id| children.by_id[&id].health == Health::Live)
            };
            if entries.is_empty()
                && (params.as_of || !has_news())
                && !target.requires_lease(&params)
                && !children.might_decline(target.lab, &params)
            {
                fanout.spare(place);
                continue;
            }
            let Some((id, child)) = id.and_then(|id| Some((id, children.get_mut(id)?))) else {
                // Probation is no news of a slow lab, so the parent must go on doubting the silence.
                let reason = match may_be_shed && children.was_slow_and_is_stalled(target.lab) {
                    true => Reason::SlowAndStalled,
                    false => Self::without_path(children, target.lab),
                };
                fanout.give_up(place, reason);
                continue;
            };
            let round_trip = child.round_trip();
            let own_tick = self.ticks.next_of(&mut child.link.ticks, round_trip, is_urgent, now);
            let tick = own_tick.unwrap_or(shared_tick);
            let (due, lab) = (tick + round_trip, &mut child.link.shedder);
            let terms = Offer { spectra: entries.len(), ..terms };
            let is_sent = !may_be_shed
                || match is_long {
                    true => self.shedder.lets_through(lab, terms, due, now),
                    false => self.shedder.admit(lab, terms, due, now),
                };
            fanout.slots[place].add_try(id, is_sent);
            if !is_sent {
                child.link.shed.add(entries.len());
                // A lab that is sent nothing must still hear what is shed.
                child.keep_in_touch(now);
                shed.push(place);
                continue;
            }
            // Or this request would hold the other labs' results back until the verdict.
            if child.health == Health::Suspect && !is_retry {
                fanout.record(place, Outcome::Late);
            }
            if let Some(patience) = self.shedder.patience(lab)
                && may_be_shed
                && !params.names_labs
            {
                fanout.wait_briefly_for(place, now + budget.mul_f64(patience));
            }
            let weight = params.weight_with(entries.len());
            // No cut sheds a costly request, so only the window keeps a flood of them off the link.
            let is_held = match is_costly {
                true => is_long || weight > LIGHT_REQUEST,
                false => is_long && may_be_shed,
            };
            if is_held {
                let request = child.expect(fanout, smallvec![target], entries, tick);
                child.link.holding.add(terms, request, tick);
                child.send_at =
                    earlier(child.send_at, child.link.holding.wants_frame(now).then_some(tick));
                continue;
            }
            child.link.holding.window.pass_by(weight);
            child.link.pings.note_request();
            child.ask(fanout, smallvec![target], entries, tick);
        }
        shed
    }

    /// Another node of the same lab may be in better shape.
    fn second_try(&self, outcome: Outcome) -> Option<SecondTry> {
        (!matches!(outcome, Outcome::Missing(reason) if reason.is_final()))
            .then_some(SecondTry::Free)
    }

    fn may_offer(link: &LabLink, routes: &[Route]) -> bool {
        matches!(routes, [route] if route.lab == link.lab)
    }

    fn vet(
        &mut self,
        link: &mut LabLink,
        fanout: Option<&Fanout>,
        reply: &Reply,
        now: Instant,
    ) -> Result<(), Violation> {
        link.note_word(reply.id, now);
        link.shedder.handle_reply(reply.id, now);
        link.pings.handle_reply(now);
        let Some(fanout @ Fanout { packed, params, .. }) = fanout else { return Ok(()) };
        // A lab has one outcome, and its word on its own ceilings would pass for the leaf's.
        if reply.outcomes.len() > 1
            || reply.named.len() > reply.outcomes.len()
            || !reply.ceilings.is_empty()
        {
            return Err(Violation);
        }
        let could_be_counted = |(lab, count): &(u16, Count)| match &params.work {
            Work::Sightings(_) => fanout.place_of(*lab).is_some_and(|place| {
                let pin = fanout.slots[place].target.pin;
                let deposits = reply.searched_through(*lab, pin.deposits, params.as_of);
                count.could_be_sightings(
                    packed.len(),
                    params.options.floor,
                    Pin { deposits, ..pin },
                )
            }),
            Work::Sequences(sequences) => count.could_be_of(sequences),
            _ => count.forms.byte_count() == 0,
        };
        if !reply.counts.iter().all(could_be_counted) {
            return Err(Violation);
        }
        if reply.hits.is_empty() {
            return Ok(());
        }
        let checks = self.hit_checks.get_mut(&reply.id).ok_or(Violation)?;
        let has_hit_in =
            |retired: &[u32]| reply.hits.iter().any(|it| retired.contains(&it.1.deposit));
        if !checks.could_be_found(&reply.hits, packed, &params.options)
            || reply.named.iter().any(|(_, named)| has_hit_in(&named.retired))
        {
            return Err(Violation);
        }
        Ok(())
    }

    fn handle_pong(link: &mut LabLink, trip: Duration, lag: Duration, now: Instant) {
        let read = link.holding.window.handle_pong(now - trip, now);
        link.shedder.add_pending(read, link.holding.window.is_thin());
        link.shedder.handle_pong(lag, now);
        link.pings.handle_pong(lag, now);
    }

    fn handle_gave_way(link: &mut LabLink, id: u64, queue: Duration, now: Instant) {
        link.note_word(id, now);
        link.shedder.handle_gave_way(id, queue, now);
    }

    fn handle_other(
        &mut self,
        link: &mut LabLink,
        message: Up,
        _: Instant,
    ) -> Result<(), Violation> {
        let Up::Outline { era, after, through, retired, outline } = message else {
            return Err(Violation);
        };
        self.outlines.learn(link.lab, era, after, through, retired, &outline);
        Ok(())
    }

    fn after_message(&mut self, child: &mut Child<LabLink>, now: Instant) {
        child.note_answer(self.in_use_until > Some(now), now);
        // Pings that all wait behind a frame of one size are equally late, and would pass for a
        // longer route. So here a ping that is due waits for no frame.
        if child.link.holding.window.is_thin() && child.owes_a_word() {
            child.keep_in_touch(now);
        }
        if child.link.holding.wants_frame(now) {
            let round_trip = child.round_trip();
            let own_tick = self.ticks.next_of(&mut child.link.ticks, round_trip, false, now);
            let tick = own_tick.unwrap_or_else(|| self.ticks.next(false, now));
            child.send_at = earlier(child.send_at, Some(tick));
        }
    }

    fn take_refusals(child: &mut Child<LabLink>, now: Instant) -> Vec<Reply> {
        let hopeless = child.link.holding.take_hopeless(now);
        hopeless.iter().for_each(|request| child.link.shed.add(request.entries.len()));
        hopeless.iter().map(|request| Reply::refusing(request, Reason::Overloaded)).collect()
    }

    fn withdraw(link: &mut LabLink, fanout: u64) {
        link.holding.withdraw(fanout);
    }

    fn discount_own_pause(link: &mut LabLink, pause: Duration) {
        link.shedder.discount_own_pause(pause);
        link.holding.discount_own_pause(pause);
    }

    fn review_load(&mut self, children: &mut Children<LabLink>, now: Instant) -> Backlog {
        for Child { link, health, .. } in children.by_id.values_mut() {
            link.shedder.held_delay = link.holding.delay.at(now);
            if *health == Health::Stalled {
                link.shedder.note_stall(now);
                // Nobody waits for those any more.
                link.holding.clear();
            }
        }
        let answering = children.by_id.values_mut().filter(|child| child.health != Health::Stalled);
        let backlog = self.shedder.steer(answering.map(|child| &mut child.link.shedder), now);
        // A full machine must get cheaper to run and not dearer, or it would not recover. So labs
        // that are all behind get fewer frames, and are not hedged for being as late as the rest.
        let usual_wait = self.shedder.usual_wait();
        let trips: Duration = children.by_id.values().map(Child::round_trip).sum();
        self.ticks.adapt(usual_wait, trips / children.by_id.len().max(1) as u32, now);
        for child in children.by_id.values_mut() {
            child.link.answer_times.tick = self.ticks.needed;
            child.check_if_idle(self.in_use_until > Some(now));
            child.extra_patience = 2 * usual_wait + child.link.holding.extra_patience();
            let for_its_queue = child.link.holding.excused_silence(child.last_heard);
            child.excused_silence =
                for_its_queue.or(child.link.shedder.excused_silence(child.last_heard));
        }
        backlog
    }

    fn before_frame(child: &mut Child<LabLink>, now: Instant) {
        child.link.ticks.note_frame(now);
        let round_trip = child.round_trip();
        while let Some(request) = child.link.holding.release(round_trip, now) {
            child.link.pings.note_request();
            child.post(Down::Request(request), now);
        }
        child.link.shedder.note_frame(child.link.holding.window.note_frame(now));
        if child.link.holding.wants_ping(now) {
            child.ping_with_next_frame(now);
        }
        if child.is_ping_due(now) {
            child.link.holding.note_ping(now);
        }
        child.ping_if_answered_late(now);
        child.link.pings.note_frame(child.is_ping_due(now), now);
        if child.link.shed.batches > 0 {
            let counts = std::mem::take(&mut child.link.shed);
            child.post(Down::Shed(counts), now);
        }
    }

    /// Adds the ceilings that let the gateway rule out the labs that have not been heard.
    fn before_results(&mut self, children: &Children<LabLink>, fanout: &mut Fanout) {
        for place in 0..fanout.slots.len() {
            let (slot, params) = (&mut fanout.slots[place], &fanout.params);
            // A first wave's results go up before most of its labs could have answered.
            let is_early = fanout.is_first_wave && slot.progress == LabProgress::Awaited;
            if slot.progress != LabProgress::Covered
                && !is_early
                && !std::mem::replace(&mut slot.was_weighed, true)
                && !children.might_decline(slot.target.lab, params)
                && let Some(ceilings) = self.outlines.ceilings(&fanout.packed, params, slot.target)
            {
                fanout.add_ceilings(place, ceilings);
            }
        }
    }

    fn forget(&mut self, fanout: u64) {
        self.hit_checks.remove(&fanout);
    }
}
