//! The loop that gets a replica into the directory and keeps it there.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::admission::ADMISSION_PATIENCE;
use super::peers::{Lane, PEER_PATIENCE, PeerReply, PeerRequest, Standing};
use super::recovery::{Verdict, judge};
use super::{Core, ReplicaError};
use crate::{DirectoryError, Phase};

const PAUSE_WHEN_SERVING: Duration = Duration::from_millis(500);
const PAUSE_OTHERWISE: Duration = Duration::from_millis(100);
/// With every slot present, elections that take longer than this are stuck.
const TIME_FOR_ELECTIONS: Duration = Duration::from_secs(8);
const OVERRIDE_LASTS: Duration = Duration::from_secs(30);
const ABANDONED: &str = "the operator, since its disk has records that the other replicas gave up when \
                         they went back to a backup; empty its `data_dir`, and start it again";

/// What the loop tells operators, and what they tell it.
#[derive(Default)]
pub struct Notes {
    pub waiting_for: String,
    /// At the last look no slot had a majority behind it, whoever may still send heartbeats.
    pub found_no_leader: bool,
    lost_slots: Option<(Vec<usize>, Instant)>,
}

impl Core {
    /// Returns only when the replica cannot go on.
    pub async fn keep_up(self: &Arc<Core>) -> ReplicaError {
        let mut stuck_since = Instant::now();
        loop {
            if let Err(error) = self.check_running().await {
                return error;
            }
            let standings = self.look_around().await;
            let leader = standings.iter().flatten().find(|one| one.leading);
            self.notes().found_no_leader = leader.is_none();
            if let Some(leader) = leader {
                stuck_since = Instant::now();
                self.notes().lost_slots = None;
                self.join(leader).await;
            } else {
                let lost_slots = self.lost_slots();
                let elections_failed = stuck_since.elapsed() > TIME_FOR_ELECTIONS;
                let verdict = judge(&standings, lost_slots.as_deref(), elections_failed);
                if verdict != Verdict::AwaitElection || standings.iter().any(Option::is_none) {
                    stuck_since = Instant::now();
                }
                self.wait_for(describe(&verdict));
                if verdict == (Verdict::Refound { by: self.slot })
                    && let Err(error) = self.refound(&standings).await
                {
                    tracing::info!(%error, "recovery will be tried again");
                }
            }
            let serving = self.shown_phase().is_serving();
            sleep(if serving { PAUSE_WHEN_SERVING } else { PAUSE_OTHERWISE }).await;
        }
    }

    pub fn allow_forced_recovery(&self, lost_slots: Vec<usize>) {
        self.notes().lost_slots = Some((lost_slots, Instant::now()));
    }

    pub async fn standing_of(self: &Arc<Core>, slot: usize) -> Option<Standing> {
        match self.ask(slot, Lane::Control, &PeerRequest::Standing, PEER_PATIENCE).await {
            Ok(PeerReply::Standing(standing)) if standing.id.slot() == slot => Some(standing),
            Ok(_) => {
                tracing::error!(
                    slot,
                    "another replica answers at this slot's address; check the order of \
                     `directory` in each replica's configuration"
                );
                None
            }
            Err(_) => None,
        }
    }

    /// Each slot's standing. A replica that needs the leader stops looking once it has found it.
    async fn look_around(self: &Arc<Core>) -> Vec<Option<Standing>> {
        let mut standings = vec![None; self.peers.slots()];
        let mut answers: FuturesUnordered<_> =
            (0..self.peers.slots()).map(|slot| self.standing_of(slot)).collect();
        while let Some(answer) = answers.next().await {
            let Some(standing) = answer else { continue };
            let (slot, leading) = (standing.id.slot(), standing.leading);
            standings[slot] = Some(standing);
            if leading && !self.shown_phase().is_serving() {
                break;
            }
        }
        standings
    }

    async fn join(self: &Arc<Core>, leader: &Standing) {
        if !matches!(self.phase(), Phase::Joining | Phase::Leaderless) {
            return self.wait_for(String::new());
        }
        if self.notes().waiting_for != ABANDONED {
            self.wait_for(format!("slot {} to bring it up to date", leader.id.slot()));
        }
        let request = PeerRequest::Admit(self.life().id, self.machine.read().state.cursor());
        let patience = ADMISSION_PATIENCE + PEER_PATIENCE;
        match self.ask(leader.id.slot(), Lane::Control, &request, patience).await {
            Ok(_) => {}
            Err(DirectoryError::Rewound) => self.wait_for(ABANDONED.to_owned()),
            Err(error) => tracing::info!(%error, "not admitted yet"),
        }
    }

    fn lost_slots(&self) -> Option<Vec<usize>> {
        let (slots, since) = self.notes().lost_slots.clone()?;
        (since.elapsed() < OVERRIDE_LASTS).then_some(slots)
    }

    fn wait_for(&self, what: String) {
        let mut notes = self.notes();
        if notes.waiting_for != what {
            match what.as_str() {
                "" => tracing::info!(slot = self.slot, "serving"),
                what => tracing::info!(slot = self.slot, "waiting for {what}"),
            }
            notes.waiting_for = what;
        }
    }
}

fn describe(verdict: &Verdict) -> String {
    match verdict {
        Verdict::AwaitElection => "an election".into(),
        Verdict::AwaitSlots(slots) => format!(
            "slots {slots:?}, since too few members are left to elect a leader; start them, or if \
             they are gone for good see `spectramesh admin recover --help`"
        ),
        Verdict::Refuse => "the operator, since a majority of the disks are empty; restore them, \
                            or see `spectramesh admin recover --help`"
            .into(),
        Verdict::Refound { by } => format!("slot {by}, which has the highest log, to recover"),
    }
}
