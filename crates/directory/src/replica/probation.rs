//! A directory that has restarted may have been restored, and then lacks its latest revocations.
//! Other nodes give those back as soon as they reach it. They get a head start over the keys that
//! could do harm meanwhile, those of labs and administrators.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use net::{Identity, Role};

use super::Core;
use crate::protocol::Request;
use crate::{DirectoryError, Era};

/// A node that finds no directory tries again within a second. The rest is for its calls.
const HEAD_START: Duration = Duration::from_secs(2);

/// The latest era that this replica has seen, and since when.
#[derive(Default)]
pub struct Probation(Mutex<Option<(Era, Instant)>>);

impl Probation {
    fn lasts(&self, era: Era, now: Instant) -> bool {
        let mut latest = self.0.lock().expect("comparing does not panic");
        latest.take_if(|(seen, _)| *seen != era);
        now < latest.get_or_insert((era, now)).1 + HEAD_START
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
    matches!(caller.role, Role::Lab | Role::Admin) && !helps_to_recover
}

impl Core {
    /// Every call looks, so that the time runs from the first one of any node.
    pub(super) fn check_probation(&self, applies: bool) -> Result<(), DirectoryError> {
        // A new leader takes calls before it has applied its admission, and so its era.
        let is_admitted = self.is_admitted();
        let era = self.machine.read().state.era_after_restart();
        let lasts = era.is_some_and(|era| self.probation.lasts(era, Instant::now()));
        if applies && (lasts || !is_admitted) {
            return Err(DirectoryError::unavailable(
                "the directory has just restarted, and first hears which keys were revoked",
            ));
        }
        Ok(())
    }
}
