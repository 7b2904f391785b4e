//! How old a gateway's view is, and what follows from that.
//!
//! No clock can tell that a view is current, since any machines may have been frozen with their
//! clocks. Only a [read](super::reads) shows that. Clocks tell when a view is too old.

use std::collections::BTreeMap;
use std::ops::Sub;
use std::time::{Duration, Instant};

use spectra::LabId;

use super::reads::{Read, Reads};
use crate::{
    Answer, Batch, BatchParams, CatchUpHint, EraId, Member, PackedBatch, Reason, Selection, View,
    Work,
};

/// The promise is ten seconds; the rest is slack for clocks that run at different rates.
const FRESH_FOR: Duration = Duration::from_secs(8);
/// A lab that missed the directory's last words can be covered only in the era that it knows. So a new
/// one waits this long, in which each lab tries the directory again. Batches go on as in an outage.
const SETTLE_NEW_ERA: Duration = Duration::from_millis(1500);
/// How long a directory that is back may take until it can be read. An expired view is not called
/// fresh for longer, since it may lack new researchers and contacts.
const TIME_TO_RETURN: Duration = Duration::from_secs(6);
/// How often [`Freshness::tick`] must be called.
pub const TICK: Duration = Duration::from_millis(250);
/// Enough to connect to a far directory again. In an outage they are over before the view expires.
const TICKS_OF_GRACE: u8 = 12;
/// How often [`Freshness::lease_refresh`] must be called.
pub const REFRESH_EVERY: Duration = Duration::from_secs(1);
/// Enough for the farthest lab, and too little to be split into waves or to steer admission.
const REFRESH_BUDGET: Duration = Duration::from_millis(750);

/// A time whose differences include what the machine has slept through, if it can tell.
pub trait Moment: Copy + Sub<Output = Duration> + Into<Instant> {}

impl<Time: Copy + Sub<Output = Duration> + Into<Instant>> Moment for Time {}

/// One page of the directory's changes, on its way into the view.
pub struct Page<Time> {
    pub era: EraId,
    /// Each with whether it has been revoked.
    pub members: Vec<(Member, bool)>,
    /// The labs that must not be searched from this page on.
    pub withheld: BTreeMap<LabId, Reason>,
    /// Set on the last page of a read.
    pub read: Option<Read<Time>>,
    /// Set on the first page after the directory went back.
    pub starts_over: bool,
}

/// All that a gateway decides about the age of its [`View`].
pub struct Freshness<Time> {
    pub reads: Reads,
    /// When the directory was asked for what the view has.
    as_of: Option<Time>,
    /// That of the latest page that has come, which the view may not have yet.
    latest_era: EraId,
    /// The view has some pages of a later read.
    is_mid_read: bool,
    /// Since when a majority of the replicas has agreed each time that no lab has joined.
    agreed_since: Option<Instant>,
    /// The ticks that are left until the directory counts as silent. None passes during a pause.
    grace: u8,
}

impl<Time> Default for Freshness<Time> {
    fn default() -> Self {
        let (reads, as_of, latest_era, is_mid_read, agreed_since, grace) = Default::default();
        Freshness { reads, as_of, latest_era, is_mid_read, agreed_since, grace }
    }
}

impl<Time: Moment> Freshness<Time> {
    /// False until the directory has been read once.
    pub fn is_ready(&self) -> bool {
        self.as_of.is_some()
    }

    pub fn is_fresh(&self, now: Time) -> bool {
        self.as_of.is_some_and(|then| now - then < FRESH_FOR)
    }

    /// The view is halfway to expiring, or beyond.
    pub fn is_ageing(&self, now: Time) -> bool {
        self.as_of.is_some_and(|then| now - then >= FRESH_FOR / 2)
    }

    /// The view has expired before the gateway could try for long to renew it, as after a pause.
    /// The gateway must not obey the tokens of that view, as it may in an outage.
    pub fn is_waking(&self, now: Time) -> bool {
        !self.is_fresh(now) && self.grace > 0
    }

    /// Says whether the directory now begins to count as silent.
    pub fn tick(&mut self) -> bool {
        let before = self.grace;
        self.grace = before.saturating_sub(1);
        before == 1
    }

    /// A directory that has restarted can say that no lab has joined before it can be read.
    pub fn note_agreement(&mut self, has_agreed: bool, now: Instant) {
        self.agreed_since = has_agreed.then(|| self.agreed_since.unwrap_or(now));
    }

    /// If not, asking the replicas would only hold a batch up, or a yes would prove too little.
    pub(super) fn may_be_current(&self, now: Time) -> bool {
        let is_back = self.agreed_since.is_some_and(|then| now.into() - then < TIME_TO_RETURN);
        self.is_fresh(now) || is_back && !self.is_mid_read
    }

    /// Returns when the page is to be [settled](Self::settle), after all that came before it.
    pub fn note_page(&mut self, page: &Page<Time>, now: Instant) -> Instant {
        if let Some(read) = page.read {
            self.reads.note_whole(read, now);
        }
        let is_new_era = std::mem::replace(&mut self.latest_era, page.era) != page.era;
        let is_unheard = |(lab, is_revoked): &(Member, bool)| !lab.is_confirmed && !is_revoked;
        let awaits_labs = is_new_era && self.is_ready() && page.members.iter().any(is_unheard);
        now + if awaits_labs { SETTLE_NEW_ERA } else { Duration::ZERO }
    }

    pub fn settle(&mut self, page: Page<Time>, view: &mut View, now: Time) {
        self.is_mid_read = page.read.is_none();
        view.set_era(page.era);
        view.set_withheld(page.withheld);
        if page.starts_over {
            view.doubt_all();
        }
        for (member, is_revoked) in page.members {
            if is_revoked { view.remove_member(member) } else { view.set_member(member) }
        }
        if let Some(read) = page.read.filter(|read| self.reads.note_in_view(read)) {
            self.as_of = Some(read.asked_at);
            // Otherwise a slow directory would pass for a pause.
            if !self.is_ageing(now) {
                self.grace = TICKS_OF_GRACE;
            }
            view.forget_leased();
        }
    }

    /// A batch that asks every lab what the view lacks, if that is due, and its cut-off. A lab names
    /// only so many retirements at once, and a researcher's batch has no time to ask for many more.
    pub fn lease_refresh(&self, view: &View, now: Time) -> Option<(Batch, Instant)> {
        self.is_ageing(now).then(|| {
            let (work, require_lease) = (Work::LeaseRefresh, true);
            let params = BatchParams { work, require_lease, ..BatchParams::default() };
            let batch = view.route(params, PackedBatch::new(&[]), &Selection::default());
            (batch, now.into() + REFRESH_BUDGET)
        })
    }
}

impl Answer {
    /// Pins later batches to what the labs have vouched for.
    pub fn follow_labs_ahead(&self, view: &mut View) {
        for (pinned, named) in &self.labs_ahead {
            view.note_ahead(pinned, named.history, &named.retired);
            if named.is_of_another_era {
                view.doubt_word_of(pinned.id);
            }
        }
    }

    /// For the labs that were short of their pins, and may be unable to ask the directory why.
    pub fn catch_up_hints(&self, view: &View) -> Vec<CatchUpHint> {
        let is_short =
            |(_, reason): &(_, &Reason)| matches!(reason, Reason::Behind | Reason::Damaged);
        let short = self.missing.iter().filter(is_short);
        short.filter_map(|(&at, _)| view.catch_up_hint(self.roster[usize::from(at)].id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Pinning, PinningStep};

    /// Of a gateway that has read the directory at this time.
    fn read_at(now: Instant) -> Freshness<Instant> {
        let mut freshness = Freshness::default();
        let (read, (era, members, withheld)) = (freshness.reads.begin(now), Default::default());
        let page = Page { era, members, withheld, read: Some(read), starts_over: false };
        freshness.settle(page, &mut View::default(), now);
        freshness
    }

    #[test]
    fn an_expired_view_serves_nobody_until_the_gateway_has_tried_for_a_while_to_renew_it() {
        let began = Instant::now();
        let (mut freshness, now) = (read_at(began), began + FRESH_FOR);
        for _ in 0..TICKS_OF_GRACE {
            assert!(freshness.is_waking(now));
            freshness.tick();
        }
        assert!(!freshness.is_waking(now));
    }

    fn pin_without_a_read(freshness: &Freshness<Instant>, now: Instant) -> PinningStep {
        let (params, selection) = Default::default();
        let mut pinning = Pinning::new(params, PackedBatch::new(&[]), selection, now, now);
        let mut step = || pinning.step(freshness, &View::default(), |_| Vec::new(), now);
        assert!(matches!(step(), PinningStep::WantsRead));
        step()
    }

    #[test]
    fn no_batch_is_routed_by_the_view_of_a_gateway_that_is_waking() {
        let began = Instant::now();
        let step = pin_without_a_read(&read_at(began), began + FRESH_FOR);
        assert!(matches!(step, PinningStep::Waking));
    }

    #[test]
    fn a_view_that_seems_young_is_fresh_only_if_nothing_was_removed_since() {
        let now = Instant::now();
        let PinningStep::Pinned(pinned) = pin_without_a_read(&read_at(now), now) else { panic!() };
        assert!(matches!(pinned.members, crate::Members::InDoubt(_)));
        assert!(pinned.batch.params.require_lease);
    }

    #[test]
    fn an_expired_view_is_fresh_only_if_it_is_whole_and_nothing_was_removed_since() {
        let (mut freshness, now) = (Freshness::default(), Instant::now());
        assert!(!freshness.may_be_current(now));
        freshness.note_agreement(true, now);
        assert!(freshness.may_be_current(now));
        freshness.is_mid_read = true;
        assert!(!freshness.may_be_current(now));
    }
}
