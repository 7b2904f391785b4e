//! What a leaf does not send to labs that cannot keep up.
//!
//! The leaf times each lab's replies, so one rule serves a lab that is short of CPU and one on a thin
//! link, and a shed batch costs the lab nothing. A delay that most of its labs show is *shared*: they
//! are short of the same thing, such as a machine or the leaf itself. They then get one cut, since
//! with one each they would shed different batches, and leave none complete.
//!
//! Costly searches have lab threads of their own, and play no part here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::backlog::{Backlog, USUAL_BUDGET};
use super::company::LONG_BUDGET;
use super::controller::{Controller, Gains};
use super::latest_delay::LatestDelay;
use super::pace::Pace;
use super::priority::{Priority, RecentPriorities};
use crate::tuning::ms;

/// A leaf aims higher than gateways do, so it stops shedding once they refuse enough.
const LEAF_AIM: f64 = 0.25;
/// A large lab that keeps up takes a delay of 0.1 for a frame, and its cut must still fall quickly.
const LAB_AIM: f64 = 0.16;
/// A leaf cuts only for a delay that lasts, although gateways have had time to refuse.
const LEAF_GAINS: Gains = Gains {
    onset: 0.05,
    burst: 0.4,
    needed_at: 0.32,
    calm_share: 1.0,
    proportional: 2.0,
    integral: 0.8,
    memory: 20.0,
    fastest_fall: 0.5,
};
pub(super) const LAB_GAINS: Gains = Gains {
    onset: 0.19,
    burst: 0.3,
    needed_at: 0.37,
    calm_share: 0.5,
    proportional: 1.5,
    integral: 1.0,
    memory: 100.0,
    fastest_fall: 3.0,
};
/// On a full machine, the slowest lab waits up to this many times as long as the median one.
const SPREAD: f64 = 6.0;
/// A lab that waits so much longer still, and for so long, is slow for reasons of its own.
const OUTLIER_MARGIN: f64 = 0.1;
const OUTLIER_AFTER: Duration = ms(1000);
/// Nothing is sent that would have this delay, since it could not be answered in time.
pub(crate) const HOPELESS_DELAY: f64 = 0.75;
/// A slow lab is waited for during at least this share of a request's time.
const LEAST_PATIENCE: f64 = 0.25;
/// A slow lab keeps its leaf through so much silence, as one frame can take long on its link. Its
/// other leaf does not know that it is slow, and would make every batch wait for it.
pub(crate) const SLOW_LAB_SILENCE: Duration = ms(2000);
/// The share of the usual wait that is kept from one look at the labs to the next, at the usual budget.
const USUAL_WAIT_KEPT: f64 = 0.97;
/// A lab counts among its leaf's for this long after it was last wanted.
const ACTIVE_FOR: Duration = ms(1000);
/// A request is taken for lost once a ping that left this long after it has come back. Its age alone
/// proves nothing: it may still be waiting on a thin link, which must not be filled again.
const LOST_AFTER: Duration = ms(5000);

/// A request that may be shed.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub id: u64,
    /// A hash of the name.
    pub researcher: u64,
    pub priority: Priority,
    /// The time that the leaf has for it, or the less that its [company](super::company) can bear.
    pub budget: Duration,
    /// Those that concern this lab.
    pub spectra: usize,
}

/// A request that awaits its reply.
struct Sent {
    offer: Offer,
    /// When that would be back if the lab took no time.
    due: Instant,
    /// The share of its wait that is no sign of load. It is known once the request has left.
    excused: Option<f64>,
    was_held: bool,
}

/// The wait behind a window of held work on a thin link. That queue cannot grow, and a cut cannot
/// shorten it. So a cut that steered by it would shed ever more, and never end.
#[derive(Clone, Copy, Default)]
pub(crate) struct Excuse {
    /// The window's share of what is on the link.
    pub share: f64,
    /// How long a window takes. That is no excuse for a request with less time.
    pub wait: Duration,
}

/// The cut that all labs of a leaf share.
pub(crate) struct LeafShedder {
    recent: RecentPriorities,
    slow_labs: usize,
    /// How many labs were active when the cut began.
    labs_behind_cut: usize,
    usual_wait: Duration,
    /// That of the latest request, if it was long. Delays are then shares of it.
    long_budget: Option<Duration>,
    controller: Controller,
}

/// One node of a lab: how far behind it is, and its own cut.
pub(crate) struct LabShedder {
    /// Oldest first. They outlive their batches, as the frames do.
    pending: VecDeque<Sent>,
    /// The delay of the requests that the leaf holds back from it.
    pub held_delay: f64,
    replies: LatestDelay,
    pace: Pace,
    /// The latest request that has given way and has no reply yet, and when that was due.
    giving_way: Option<(u64, Instant)>,
    wanted: Option<Instant>,
    /// Until then its delay comes of a stall, and says nothing of the load.
    waking_until: Option<Instant>,
    far_behind_since: Option<Instant>,
    controller: Controller,
}

impl Default for LeafShedder {
    fn default() -> LeafShedder {
        LeafShedder {
            recent: RecentPriorities::default(),
            slow_labs: 0,
            labs_behind_cut: 0,
            usual_wait: Duration::ZERO,
            long_budget: None,
            controller: Controller::new(LEAF_GAINS),
        }
    }
}

impl LeafShedder {
    /// Counts a request of so many (spectrum, lab) pairs, whether or not it is sent.
    pub fn note_work(&mut self, priority: Priority, work: f64, now: Instant) {
        self.recent.add(priority, work, now);
    }

    /// Whether to send the request to `lab`. If so, its reply could be back at `due`.
    pub fn admit(
        &mut self,
        lab: &mut LabShedder,
        offer: Offer,
        due: Instant,
        now: Instant,
    ) -> bool {
        let is_sent = self.lets_through(lab, offer, due, now);
        if is_sent {
            lab.pending.push_back(Sent { offer, due, excused: None, was_held: false });
        }
        is_sent
    }

    /// The same for a request that is held back, and [pending](LabShedder::add_pending) only later.
    pub fn lets_through(
        &mut self,
        lab: &mut LabShedder,
        offer: Offer,
        due: Instant,
        now: Instant,
    ) -> bool {
        lab.wanted = Some(now);
        self.long_budget = Some(offer.budget).filter(|&it| it >= LONG_BUDGET);
        !lab.turns_away(offer, due, now)
            && self.controller.lets_through(offer.priority, now)
            && lab.controller.lets_through(offer.priority, now)
    }

    /// The share of a request's time for which to wait for `lab`, if it is slow. Among many slow labs
    /// one is late for every batch, so the more there are, the less each gets.
    pub fn patience(&self, lab: &LabShedder) -> Option<f64> {
        // On trial it is treated as any other, or it would be missing although it keeps up.
        lab.controller.cut().map(|_| (1.0 / (1 + self.slow_labs.max(1)) as f64).max(LEAST_PATIENCE))
    }

    /// The longest that the labs' replies have lately waited for what those labs share. Silence does
    /// not count, for it may as well mean that the labs are cut off.
    pub fn usual_wait(&self) -> Duration {
        self.usual_wait
    }

    /// Moves every cut, and returns what the tier above should know.
    pub fn steer<'a>(
        &mut self,
        labs: impl Iterator<Item = &'a mut LabShedder>,
        now: Instant,
    ) -> Backlog {
        let labs: Vec<&mut LabShedder> = labs.collect();
        self.slow_labs = labs.iter().filter(|lab| lab.is_slow()).count();
        // Only replies count, since silence may as well mean that a lab has stopped.
        let (count, median, common) = common_delay(&labs, |lab| lab.replied(now), now);
        // What is held sheds itself, so only gateways need to mind its wait.
        let (_, whole_median, reported) = common_delay(&labs, |lab| lab.whole_delay(now), now);
        // A lab that is alone shares nothing here. Only a gateway can tell whether others are like it.
        let shared = if count > 1 { common } else { 0.0 };

        // A leaf that stands by is asked only for late labs. Their cut must not meet all the others
        // when it takes over.
        if self.controller.is_open() {
            self.labs_behind_cut = count;
        } else if count > 2 * self.labs_behind_cut {
            self.controller.start_over();
        }
        let budget = self.long_budget.unwrap_or(USUAL_BUDGET);
        let kept = USUAL_WAIT_KEPT.powf(USUAL_BUDGET.div_duration_f64(budget));
        self.usual_wait = budget.mul_f64(shared).max(self.usual_wait.mul_f64(kept));

        let lowest = self.recent.lowest();
        self.controller.steer(shared, LEAF_AIM, lowest, now);
        for lab in labs {
            let is_far_behind = lab.whole_delay(now) > Some(SPREAD * whole_median + OUTLIER_MARGIN);
            lab.far_behind_since = is_far_behind.then(|| lab.far_behind_since.unwrap_or(now));
            let not_its_own = if lab.is_slow() { shared.min(median) } else { shared };
            let own = (lab.delay(now) - not_its_own).max(0.0);
            lab.controller.steer_strictly(own, own.min(shared - not_its_own), LAB_AIM, lowest, now);
            if lab.is_slow() {
                lab.pace.note_cut();
            }
        }
        Backlog::new(reported, count, lowest)
    }
}

/// How many labs have a `delay`, its median, and the longest that is not a lab's own.
fn common_delay(
    labs: &[&mut LabShedder],
    delay: impl Fn(&LabShedder) -> Option<f64>,
    now: Instant,
) -> (usize, f64, f64) {
    let mut delays: Vec<(f64, bool)> =
        labs.iter().filter_map(|lab| Some((delay(lab)?, lab.is_outlier(now)))).collect();
    delays.sort_unstable_by(|(one, _), (other, _)| other.total_cmp(one));
    let median = delays.get(delays.len() / 2).map_or(0.0, |(delay, _)| *delay);
    let slowest = delays.iter().find(|(_, is_outlier)| !is_outlier);
    (delays.len(), median, slowest.map_or(median, |(delay, _)| delay.min(SPREAD * median)))
}

impl Default for LabShedder {
    fn default() -> LabShedder {
        let controller = Controller::new(LAB_GAINS);
        LabShedder {
            pending: VecDeque::new(),
            held_delay: 0.0,
            replies: LatestDelay::default(),
            pace: Pace::default(),
            giving_way: None,
            wanted: None,
            waking_until: None,
            far_behind_since: None,
            controller,
        }
    }
}

impl LabShedder {
    /// Whether it has a cut of its own.
    fn is_slow(&self) -> bool {
        !self.controller.is_open()
    }

    /// Whether its delay is its own. It may still answer in time, and then needs no cut.
    fn is_outlier(&self, now: Instant) -> bool {
        self.is_slow() || self.far_behind_since.is_some_and(|since| now - since >= OUTLIER_AFTER)
    }

    /// The delay of its latest replies, if it has a say in what its leaf's labs share.
    fn replied(&self, now: Instant) -> Option<f64> {
        let has_say = self.wanted.is_some_and(|at| now - at < ACTIVE_FOR)
            && self.waking_until.is_none_or(|until| until < now);
        has_say.then(|| self.replies.at(now))
    }

    /// The same, with the wait at the leaf.
    fn whole_delay(&self, now: Instant) -> Option<f64> {
        Some(self.replied(now)? + self.held_delay)
    }

    /// It will answer its old requests when it wakes, and their delay says nothing of the load.
    pub fn note_stall(&mut self, now: Instant) {
        self.waking_until = Some(now + ACTIVE_FOR);
    }

    /// Its replies may have been waiting in the socket while the leaf was paused.
    pub fn discount_own_pause(&mut self, pause: Duration) {
        self.pending.iter_mut().for_each(|sent| sent.due += pause);
    }

    /// From when to when its silence is excused, if it is slow and owes a reply.
    pub fn excused_silence(&self, last_heard: Instant) -> Option<(Instant, Instant)> {
        let Sent { offer, due, .. } = self.pending.front()?;
        // Long deadlines let a queue stand without a cut. A hedge would put it on the link twice.
        let has_queue = offer.budget > SLOW_LAB_SILENCE && last_heard > *due + USUAL_BUDGET;
        let since = last_heard.max(*due);
        (self.is_slow() || has_queue).then(|| (since, since + SLOW_LAB_SILENCE))
    }

    /// Takes in requests that were held back, now that the lab has read them. On a thin link a reply
    /// takes long by itself, so one shows a queue only if it stands behind another.
    pub fn add_pending(&mut self, read: Vec<(Offer, Instant)>, is_thin: bool) {
        for (offer, due) in read {
            let is_excused = is_thin && !self.pending.iter().any(|sent| sent.was_held);
            let sent = Sent { offer, due, excused: Some(f64::from(is_excused)), was_held: true };
            let place = self.pending.iter().rposition(|earlier| earlier.due <= due);
            self.pending.insert(place.map_or(0, |place| place + 1), sent);
        }
    }

    /// The requests that were admitted since the last frame leave, with this `excuse`.
    pub fn note_frame(&mut self, excuse: Excuse) {
        for sent in self.pending.iter_mut().rev().take_while(|sent| sent.excused.is_none()) {
            sent.excused = Some(if excuse.wait <= sent.offer.budget { excuse.share } else { 0.0 });
        }
    }

    /// Whether the request could not be answered in time, behind those that have been sent. It would
    /// wait as long as the oldest has, and at a slow lab until that has worked them off.
    fn turns_away(&self, offer: Offer, due: Instant, now: Instant) -> bool {
        let Some(oldest) = self.pending.front() else { return false };
        let owed = self.pending.iter().map(|sent| (sent.offer.spectra, sent.due));
        let foreseen = self.pace.done_with(owed).map_or(0.0, |done| offer.delay(due, done));
        foreseen.max(offer.delay(oldest.due, now)) > HOPELESS_DELAY
    }

    pub fn handle_reply(&mut self, id: u64, now: Instant) {
        self.giving_way.take_if(|(latest, _)| *latest == id);
        if let Some(sent) = take(&mut self.pending, id) {
            let delay = sent.delay(now);
            self.replies.note(delay, now);
            self.pace.note_reply(sent.offer.spectra, sent.due, delay < LAB_AIM, now);
        }
    }

    /// The request holds up nobody else from now on, so only the `queue` that it joins counts as its
    /// delay. A flood finds that queue long. A burst does not, and is over before any cut could help.
    pub fn handle_gave_way(&mut self, id: u64, queue: Duration, now: Instant) {
        if let Some(Sent { offer, due, .. }) = take(&mut self.pending, id) {
            let since = now.checked_sub(queue).map_or(due, |began| began.min(due));
            self.replies.note(offer.delay(since, now), now);
            self.giving_way = Some((id, due));
        }
    }

    /// The pong took `lag` longer than the round trip.
    pub fn handle_pong(&mut self, lag: Duration, now: Instant) {
        while self.pending.pop_front_if(|it| it.due + LOST_AFTER + lag < now).is_some() {}
        self.giving_way.take_if(|(_, due)| *due + LOST_AFTER + lag < now);
    }

    fn delay(&self, now: Instant) -> f64 {
        let oldest = self.pending.front().map_or(0.0, |sent| sent.delay(now));
        oldest.max(self.replies.at(now))
    }
}

impl Offer {
    pub fn delay(&self, due: Instant, now: Instant) -> f64 {
        now.saturating_duration_since(due).div_duration_f64(self.budget.max(USUAL_BUDGET)).min(1.0)
    }
}

impl Sent {
    /// What cuts steer by.
    fn delay(&self, now: Instant) -> f64 {
        self.offer.delay(self.due, now) * (1.0 - self.excused.unwrap_or(0.0))
    }
}

fn take(sent: &mut VecDeque<Sent>, id: u64) -> Option<Sent> {
    // Replies nearly always come in order.
    sent.remove(sent.iter().position(|it| it.offer.id == id)?)
}
