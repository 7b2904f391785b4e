//! A directory that has restarted may have been restored, and then lacks its latest revocations.
//! Other nodes give those back as soon as they reach it. They get a head start over the keys that
//! could do harm meanwhile, those of labs, gateways and administrators.
//!
//! Below level 16 that is all. From then on, what was confirmed rests on the [keepers](crate::keepers)
//! alone, and the head start only helps a removal that too few of them have saved.
//!
//! Half of the time is for a node to try again. So it can overlap with the election, in which a
//! replica holds check-ins instead of turning them away. Their nodes then need no further try.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use net::{Identity, Role};
use tokio::time::{sleep, timeout_at};

use super::{Core, IN_TOUCH};
use crate::keepers::KeeperCall;
use crate::protocol::Request;
use crate::{DirectoryError, Era, Phase};

/// A node that finds no directory tries again within this time.
const TIME_TO_RETRY: Duration = Duration::from_secs(1);
/// The rest is for its calls.
pub const HEAD_START: Duration = Duration::from_secs(2);
const LOOK_AGAIN: Duration = Duration::from_millis(25);

/// That of the latest era that this replica has seen.
pub struct Probation {
    head_start: Duration,
    times: Mutex<Times>,
}

#[derive(Default)]
struct Times {
    pledge: Option<Pledge>,
    period: Option<Period>,
}

/// This replica takes part in the recovery that begins `era`.
#[derive(Clone, Copy)]
struct Pledge {
    era: Era,
    /// An election that takes longer may have lost its majority, and the nodes their network.
    holds_until: Instant,
    first_check_in: Option<Instant>,
}

struct Period {
    era: Era,
    ends: Instant,
    /// It may end so much sooner, since check-ins were held for that long before it began.
    overlap: Duration,
    is_over: bool,
}

impl Probation {
    pub fn new(head_start: Duration) -> Probation {
        Probation { head_start, times: Mutex::default() }
    }

    pub fn note_pledge(&self, era: Era, now: Instant) {
        let holds_until = now + IN_TOUCH;
        self.times().pledge = Some(Pledge { era, holds_until, first_check_in: None });
    }

    /// The directory was restored, so nodes have something to give back, and get all their time.
    pub fn note_loss(&self, now: Instant) {
        let Times { pledge, period } = &mut *self.times();
        pledge.iter_mut().for_each(|pledge| pledge.holds_until = pledge.holds_until.min(now));
        if let Some(period) = period.as_mut().filter(|period| now < period.ends) {
            (period.overlap, period.is_over) = (Duration::ZERO, false);
        }
    }

    /// The pledge, unless this replica has made none, or has since joined another era.
    fn pledge_for(&self, era: Era) -> Option<Pledge> {
        self.times().pledge.filter(|pledge| pledge.era == era)
    }

    fn note_check_in(&self, now: Instant) {
        if let Some(pledge) = &mut self.times().pledge {
            pledge.first_check_in.get_or_insert(now);
        }
    }

    /// Nothing can be given back without a majority, of which the replica has not heard for
    /// `silence`. So the time begins again if that is lost, and ends only with a word from it.
    fn lasts(&self, era: Era, now: Instant, silence: Duration) -> bool {
        let Times { pledge, period } = &mut *self.times();
        period.take_if(|period| period.era != era || !period.is_over && silence >= IN_TOUCH);
        let period = period.get_or_insert_with(|| {
            let unbroken = pledge.filter(|pledge| pledge.era == era && now < pledge.holds_until);
            let held_since = unbroken.and_then(|pledge| pledge.first_check_in).unwrap_or(now);
            let overlap = now.duration_since(held_since).min(TIME_TO_RETRY).min(self.head_start);
            Period { era, ends: now + self.head_start, overlap, is_over: false }
        });
        period.is_over |= now.checked_duration_since(period.ends - period.overlap) >= Some(silence);
        !period.is_over
    }

    fn time_left(&self, now: Instant) -> Duration {
        let left = |period: &Period| (period.ends - period.overlap).duration_since(now);
        self.times().period.as_ref().map_or(Duration::ZERO, left)
    }

    fn times(&self) -> MutexGuard<'_, Times> {
        self.times.lock().expect("comparing does not panic")
    }
}

/// Whether the call must wait for the end of the probation.
pub fn applies_to(caller: &Identity, request: &Request) -> bool {
    let helps_to_recover = matches!(
        request,
        Request::CheckIn { .. }
            | Request::GiveBack(_)
            | Request::Keepers(KeeperCall::Word(_) | KeeperCall::GoOnWithoutTheRest)
            | Request::Goodbye
            | Request::ReportLoss
            | Request::Status
            | Request::LastCheckIns
            | Request::CallRoll(_)
            | Request::ForceRecovery { .. }
    );
    // A gateway whose key was revoked would learn one bit from each.
    let is_harmless =
        matches!(request, Request::HasNoLabsBeyond(_) | Request::HasNoLabsOrRemovalsBeyond(_));
    matches!(caller.role, Role::Lab | Role::Gateway | Role::Admin)
        && !helps_to_recover
        && !is_harmless
}

impl Core {
    /// A node that is turned away loses time on other replicas and in pauses. So a replica that has
    /// pledged holds a check-in through the election, and the leader holds a call through the probation.
    /// Followers do not, for a lab that stayed with one would need more round trips for its next calls.
    pub(super) async fn hold_after_recovery(&self, request: &Request, is_on_probation: bool) {
        let era = self.instance().era.get().copied();
        let Some(pledge) = era.and_then(|era| self.probation.pledge_for(era)) else { return };
        if matches!(request, Request::CheckIn { .. }) {
            self.probation.note_check_in(Instant::now());
            let _ = timeout_at(pledge.holds_until.into(), self.admission()).await;
        }
        // A batch waits for each glance.
        let may_wait = is_on_probation && !matches!(request, Request::Glance(_));
        let give_up = Instant::now() + HEAD_START + IN_TOUCH;
        while may_wait
            && self.check_probation(true).is_err()
            && self.phase() == Phase::Leading
            && Instant::now() < give_up
        {
            sleep(self.probation.time_left(Instant::now()).max(LOOK_AGAIN)).await;
        }
    }

    pub(super) async fn admission(&self) {
        let mut progress = self.machine.progress();
        while !self.is_admitted() && progress.changed().await.is_ok() {}
    }

    /// Every call looks, so that the time runs from the first one of any node.
    pub(super) fn check_probation(&self, applies: bool) -> Result<(), DirectoryError> {
        let is_on_probation = self.is_on_probation();
        if !applies {
            return Ok(());
        }
        self.require_open()?;
        if is_on_probation {
            return Err(DirectoryError::unavailable(
                "the directory has just restarted, and first hears which keys were revoked",
            ));
        }
        Ok(())
    }

    pub(super) fn require_open(&self) -> Result<(), DirectoryError> {
        let refusal =
            |whom| DirectoryError::Unavailable(format!("it has restarted, and waits for {whom}"));
        self.awaited_keepers().map(refusal).map_or(Ok(()), Err)
    }

    pub(super) fn is_on_probation(&self) -> bool {
        // A new leader takes calls before it has applied its admission, and so its era.
        let is_admitted = self.is_admitted();
        let (era, has_gone_back) = {
            let state = &self.machine.read().state;
            (state.era_after_restart(), state.has_gone_back())
        };
        let now = Instant::now();
        let lasts = era.is_some_and(|era| {
            if has_gone_back && is_admitted {
                self.probation.note_loss(now);
            }
            self.probation.lasts(era, now, self.contact().1)
        });
        lasts || !is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_without_a_majority_does_not_count() {
        let (probation, start, ms) =
            (Probation::new(HEAD_START), Instant::now(), Duration::from_millis);
        let lasts =
            |at, heard_at| probation.lasts(Era::numbered(1), start + ms(at), ms(at - heard_at));
        assert!(lasts(0, 0));
        assert!(lasts(2100, 900), "the majority has just been lost");
        assert!(lasts(9000, 900));
        assert!(lasts(9500, 9500), "it is back");
        assert!(!lasts(11_600, 11_550));
        assert!(!lasts(20_000, 11_550), "a later outage is no restart");
    }

    /// When a probation ends, if these things happen at these times. All are in ms from the pledge.
    fn end_of(check_in: Option<u64>, admission: u64, loss: Option<u64>) -> u64 {
        let (probation, start, era) =
            (Probation::new(HEAD_START), Instant::now(), Era::numbered(1));
        let at = |ms| start + Duration::from_millis(ms);
        probation.note_pledge(era, start);
        check_in.inspect(|&ms| probation.note_check_in(at(ms)));
        let lasts = |&ms: &u64| {
            if loss == Some(ms) {
                probation.note_loss(at(ms));
            }
            probation.lasts(era, at(ms), Duration::ZERO)
        };
        (admission..9000).filter(lasts).last().unwrap() + 1
    }

    #[test]
    fn the_time_for_which_check_ins_were_held_counts_and_leaves_a_second_for_calls() {
        assert_eq!(end_of(Some(100), 800, None), 2100);
        assert_eq!(end_of(Some(0), 1400, None), 2400);
        assert_eq!(end_of(None, 800, None), 2800, "no node could reach the replica");
        assert_eq!(end_of(Some(0), 1600, None), 3600, "they were turned away in the end");
    }

    #[test]
    fn a_directory_that_is_found_to_have_gone_back_waits_for_the_whole_time() {
        for loss in [800, 900, 2100] {
            assert_eq!(end_of(Some(0), 800, Some(loss)), 2800);
        }
    }
}
