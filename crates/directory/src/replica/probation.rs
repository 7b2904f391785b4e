//! A directory that has restarted may have been restored, and then lacks its latest revocations.
//! Other nodes give those back as soon as they reach it. They get a head start over the keys that
//! could do harm meanwhile, those of labs, gateways and administrators.
//!
//! Their calls are held meanwhile, and go on at every replica when the leader's time is up.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use net::{Identity, Role};
use tokio::time::{sleep, timeout};

use super::peers::{Lane, PeerReply, PeerRequest};
use super::{Core, IN_TOUCH};
use crate::protocol::Request;
use crate::raft::LogId;
use crate::{DirectoryError, Era};

/// A node that finds no directory tries again within a second. The rest is for its calls.
const HEAD_START: Duration = Duration::from_secs(2);
/// A probation that takes longer has lost its majority, and begins again.
const LONGEST_HOLD: Duration = HEAD_START.saturating_add(IN_TOUCH);
const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// That of the latest era that this replica has seen.
#[derive(Default)]
pub struct Probation(Mutex<Option<Period>>);

struct Period {
    era: Era,
    ends: Instant,
    is_over: bool,
}

impl Probation {
    /// Nothing can be given back without a majority, of which the replica has not heard for
    /// `silence`. So the time begins again if that is lost, and ends only with a word from it.
    fn lasts(&self, era: Era, now: Instant, silence: Duration) -> bool {
        let mut latest = self.latest();
        latest.take_if(|period| period.era != era || !period.is_over && silence >= IN_TOUCH);
        let period = latest.get_or_insert(Period { era, ends: now + HEAD_START, is_over: false });
        period.is_over |= now.checked_duration_since(period.ends) >= Some(silence);
        !period.is_over
    }

    /// On the word of a replica that began to count sooner.
    fn end(&self, era: Era) {
        if let Some(period) = self.latest().as_mut().filter(|period| period.era == era) {
            period.is_over = true;
        }
    }

    fn time_left(&self, now: Instant) -> Duration {
        self.latest().as_ref().map_or(Duration::ZERO, |period| period.ends.duration_since(now))
    }

    fn latest(&self) -> MutexGuard<'_, Option<Period>> {
        self.0.lock().expect("comparing does not panic")
    }
}

/// Whether the call must wait for the end of the probation.
pub fn applies_to(caller: &Identity, request: &Request) -> bool {
    let helps_to_recover = matches!(
        request,
        Request::CheckIn { .. }
            | Request::GiveBack(_)
            | Request::ReportLoss
            | Request::Status
            | Request::LastCheckIns
            | Request::ForceRecovery { .. }
    );
    // A gateway whose key was revoked would learn one bit from it.
    let is_harmless = matches!(request, Request::HasNoLabsBeyond(_));
    matches!(caller.role, Role::Lab | Role::Gateway | Role::Admin)
        && !helps_to_recover
        && !is_harmless
}

impl Core {
    /// Every call looks, so that the time runs from the first one of any node.
    pub(super) fn check_probation(&self, applies: bool) -> Result<(), DirectoryError> {
        // A new leader takes calls before it has applied its admission, and so its era.
        let is_admitted = self.is_admitted();
        let era = self.machine.read().state.era_after_restart();
        let lasts =
            era.is_some_and(|era| self.probation.lasts(era, Instant::now(), self.contact().1));
        if applies && (lasts || !is_admitted) {
            return Err(on_probation());
        }
        Ok(())
    }

    /// Returns once this replica has all that was given back during the leader's probation.
    pub(super) async fn sit_out_probation(self: &Arc<Core>) -> Result<(), DirectoryError> {
        let Err(refusal) = self.check_probation(true) else { return Ok(()) };
        let era = self.machine.read().state.era_after_restart();
        let era = era.filter(|_| self.is_admitted()).ok_or(refusal)?;
        let ended = async {
            let reply = self.ask_leader(Lane::Control, PeerRequest::EndOfProbation(era));
            let PeerReply::ReadIndex(id) = reply.await? else { return Err(on_probation()) };
            self.await_applied(id).await
        };
        timeout(LONGEST_HOLD, ended).await.map_err(|_| on_probation())??;
        self.probation.end(era);
        Ok(())
    }

    /// Waits for the end of this replica's own time in `era`, and says what it has applied by then.
    pub(super) async fn end_of_probation(&self, era: Era) -> Result<LogId, DirectoryError> {
        let ended = async {
            while self.check_probation(true).is_err() {
                sleep(self.probation.time_left(Instant::now()).max(LOOK_AGAIN)).await;
            }
        };
        let era_now = || self.machine.read().state.era_after_restart();
        let was_in_era = era_now() == Some(era);
        timeout(LONGEST_HOLD, ended).await.map_err(|_| on_probation())?;
        let applied = self.machine.read().meta.last_log_id;
        applied.filter(|_| was_in_era && era_now() == Some(era)).ok_or_else(on_probation)
    }
}

fn on_probation() -> DirectoryError {
    DirectoryError::unavailable(
        "the directory has just restarted, and first hears which keys were revoked",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_without_a_majority_does_not_count() {
        let (probation, start, ms) = (Probation::default(), Instant::now(), Duration::from_millis);
        let lasts =
            |at, heard_at| probation.lasts(Era::numbered(1), start + ms(at), ms(at - heard_at));
        assert!(lasts(0, 0));
        assert!(lasts(2100, 900), "the majority has just been lost");
        assert!(lasts(9000, 900));
        assert!(lasts(9500, 9500), "it is back");
        assert!(!lasts(11_600, 11_550));
        assert!(!lasts(20_000, 11_550), "a later outage is no restart");
    }

    #[test]
    fn the_leaders_word_ends_only_the_era_that_it_was_asked_about() {
        let (probation, now) = (Probation::default(), Instant::now());
        let lasts = || probation.lasts(Era::numbered(2), now, Duration::ZERO);
        assert!(lasts());
        probation.end(Era::numbered(1));
        assert!(lasts());
        probation.end(Era::numbered(2));
        assert!(!lasts());
    }
}
