//! The loop that gets a replica into the directory and keeps it there.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::storage::RaftLogStorage;
use tokio::time::{Instant, sleep};

use super::peers::{Lane, Newcomer, PEER_TIMEOUT, PeerReply, PeerRequest, PeerStatus};
use super::recovery::{Action, Warrant, next_action};
use super::rejoin::REJOIN_TIMEOUT;
use super::{Core, RaftInstance, ReplicaError};
use crate::{DirectoryError, Phase};

const PAUSE_WHEN_SERVING: Duration = Duration::from_millis(500);
const PAUSE_OTHERWISE: Duration = Duration::from_millis(100);
/// With every slot present, elections that take longer than this are stuck.
const TIME_FOR_ELECTIONS: Duration = Duration::from_secs(8);
/// Replicas that start together get this long, so that none is left out of their recovery.
const TIME_FOR_ABSENT_SLOTS: Duration = Duration::from_secs(3);
const OVERRIDE_LASTS: Duration = Duration::from_secs(30);
const ABANDONED: &str = "the operator, since its disk has records that the other replicas lack. If they \
                         went back to a backup or gave this slot up, empty its `data_dir`, and start \
                         it again. If not, keep it";
const OUT_OF_REACH: &str = "calls from the other replicas, which cannot reach it; check its firewall, \
                            and its address in their `directory`";

/// What the loop tells operators, and what they tell it.
#[derive(Default)]
pub struct Notes {
    pub waiting_for: String,
    /// At the last look no slot of its era had a majority, whoever may still send heartbeats.
    pub found_no_leader: bool,
    /// It leads, but too few of the others can call it.
    pub is_out_of_reach: bool,
    lost_slots: Option<(Vec<usize>, Instant)>,
}

/// What becomes of the entries that a replica has not applied.
#[derive(PartialEq)]
enum LogFate {
    Kept,
    Dropped,
}

impl Core {
    /// Returns only when the replica cannot go on.
    pub async fn run_membership(self: &Arc<Core>) -> ReplicaError {
        let (mut stuck_since, mut short_since) = (Instant::now(), None);
        loop {
            if let Err(error) = self.check_running().await {
                return error;
            }
            let instance = self.instance();
            let peer_statuses = self.poll_peers().await;
            if !self.check_levels(&peer_statuses) {
                // The node now stops. Until then it must neither join nor recover.
                return std::future::pending().await;
            }
            let leader = peer_statuses.iter().flatten().find(|one| one.leading);
            let is_other_era = |era| instance.era.get().is_some_and(|own| *own != era);
            self.notes().found_no_leader =
                leader.is_none_or(|one| is_other_era(one.history.current));
            self.hand_over_if_out_of_reach(&peer_statuses).await;
            if let Some(leader) = leader {
                (stuck_since, short_since) = (Instant::now(), None);
                self.notes().lost_slots = None;
                if let Err(error) = self.join(&instance, leader).await {
                    return error;
                }
            } else {
                let lost_slots = self.lost_slots();
                let elections_failed = stuck_since.elapsed() > TIME_FOR_ELECTIONS;
                let action = next_action(&peer_statuses, lost_slots.as_deref(), elections_failed);
                let action = self.unless_too_few_can_follow(action, &peer_statuses);
                let action =
                    self.unless_log_was_dropped(action, &peer_statuses, lost_slots.is_some()).await;
                if action != Action::AwaitElection || peer_statuses.iter().any(Option::is_none) {
                    stuck_since = Instant::now();
                }
                self.wait_for(describe(&action, peer_statuses.len()));
                let mut recovery = None;
                if let Action::AwaitSlots(absent) = &action {
                    short_since.take_if(|_| 2 * absent.len() > peer_statuses.len());
                    if let Err(error) = self.try_to_resume(&peer_statuses).await {
                        return error;
                    }
                    if short_since.get_or_insert_with(Instant::now).elapsed()
                        > TIME_FOR_ABSENT_SLOTS
                    {
                        let quorum = self.witnessed_quorum(&peer_statuses).await;
                        recovery = quorum.map(|slots| (slots, Warrant::Witnesses));
                    }
                } else {
                    short_since = None;
                    if action == (Action::Recover { by: self.slot }) {
                        recovery = Some((peer_statuses, Warrant::EverySlot));
                    }
                }
                if let Some((slots, warrant)) = recovery
                    && let Err(error) = self.recover(&slots, warrant).await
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

    pub async fn status_of(self: &Arc<Core>, slot: usize) -> Option<PeerStatus> {
        match self.ask(slot, Lane::Control, &PeerRequest::PeerStatus, PEER_TIMEOUT).await {
            Ok(PeerReply::PeerStatus(peer_status)) if peer_status.id.slot() == slot => {
                Some(peer_status)
            }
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
    async fn poll_peers(self: &Arc<Core>) -> Vec<Option<PeerStatus>> {
        let mut peer_statuses = vec![None; self.peers.slots()];
        let mut answers: FuturesUnordered<_> =
            (0..self.peers.slots()).map(|slot| self.status_of(slot)).collect();
        while let Some(answer) = answers.next().await {
            let Some(peer_status) = answer else { continue };
            let (slot, leading) = (peer_status.id.slot(), peer_status.leading);
            peer_statuses[slot] = Some(peer_status);
            if leading && slot != self.slot && !self.shown_phase().is_serving() {
                break;
            }
        }
        peer_statuses
    }

    /// `instance` is the one that ran before `leader` was found.
    async fn join(
        self: &Arc<Core>,
        instance: &RaftInstance,
        leader: &PeerStatus,
    ) -> Result<(), ReplicaError> {
        if !matches!(self.phase(), Phase::Joining | Phase::Leaderless) {
            self.finish_own_admission().await;
            let is_out_of_reach = self.notes().is_out_of_reach;
            self.wait_for(if is_out_of_reach { OUT_OF_REACH } else { "" }.to_owned());
            return Ok(());
        }
        let era = leader.history.current;
        if *instance.era.get_or_init(|| era) != era {
            return self.start_over(instance, LogFate::Kept).await;
        }
        if self.notes().waiting_for != ABANDONED {
            self.wait_for(format!("slot {} to bring it up to date", leader.id.slot()));
        }
        let cursor = self.machine.read().state.cursor();
        let newcomer = Newcomer { id: instance.id, era, settled: self.settled(), cursor };
        let request = PeerRequest::Admit(newcomer);
        let time_limit = REJOIN_TIMEOUT + PEER_TIMEOUT;
        match self.ask(leader.id.slot(), Lane::Control, &request, time_limit).await {
            Ok(PeerReply::DropLog) => self.start_over(instance, LogFate::Dropped).await?,
            Ok(_) => {}
            Err(DirectoryError::Rewound) => self.wait_for(ABANDONED.to_owned()),
            Err(error) => tracing::info!(%error, "not admitted yet"),
        }
        Ok(())
    }

    /// Ends an incarnation that the leader cannot admit, unless a recovery has just done so.
    async fn start_over(&self, old: &RaftInstance, log: LogFate) -> Result<(), ReplicaError> {
        let _alone = self.restart_lock.lock().await;
        if self.instance().id == old.id {
            let _ = old.raft.shutdown().await;
            self.log.witness().disown()?;
            if log == LogFate::Dropped {
                tracing::warn!("dropping a log that the other replicas have given up");
                let applied = self.settled().applied;
                self.log.clone().truncate_after(applied).await?;
            }
            self.start_next_instance(None).await?;
        }
        Ok(())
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

fn describe(action: &Action, count: usize) -> String {
    match action {
        Action::AwaitElection => "an election".into(),
        Action::AwaitSlots(slots) if 2 * slots.len() > count => format!(
            "slots {slots:?}, since too few members are left to elect a leader; start them, if only \
             on empty disks"
        ),
        Action::AwaitSlots(slots) => format!(
            "slots {slots:?}, since too few members are left to elect a leader; start them, or if \
             they are gone for good run `spectramesh admin recover {}--accept-data-loss`",
            String::from_iter(slots.iter().map(|slot| format!("--without {slot} ")))
        ),
        Action::Refuse => "the operator, since a majority of the disks are empty; restore them, \
                            or run `spectramesh admin recover --accept-data-loss`"
            .into(),
        Action::AwaitWholeLog => "the operator, since the best disk's log does not follow its \
                                  snapshot or is damaged; restore another backup, or run \
                                  `spectramesh admin recover --accept-data-loss`"
            .into(),
        Action::Undecided => "the operator, since the disks hold different histories, from before \
                              and after a restore; empty those from before it"
            .into(),
        Action::AwaitEmptying(slots) => format!(
            "the operator, since the disks of slots {slots:?} have records that were given up in a \
             restore; empty them, or put the same backup on every replica"
        ),
        Action::Recover { by } => format!("slot {by}, which has the highest log, to recover"),
    }
}
