//! One replica: openraft, and around it the rule that no boot is trusted.

mod allowance;
mod bars;
mod callers;
mod check_ins;
mod compaction;
mod comparing;
mod disk_watch;
mod early_numbers;
mod erasing;
mod findings;
mod glances;
mod history;
mod installing;
mod keepers;
mod keeping_up;
mod leader;
mod levels;
mod listener;
mod losses;
mod membership;
pub(crate) mod network;
mod peer_service;
pub(crate) mod peers;
mod probation;
mod reach;
mod records;
mod recovery;
mod rejoin;
mod resuming;
mod service;
mod signed_notices;
mod volumes;
mod vouching;
mod witnessed_recovery;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use net::{Endpoint, Listener};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, RaftMetrics, ServerState, SnapshotPolicy};
use tokio::sync::{Semaphore, watch};

use self::check_ins::CheckIns;
use self::findings::{Findings, Verdict};
use self::installing::IncomingSnapshot;
use self::membership::Notes;
use self::network::Network;
use self::peers::{Lane, PeerRequest, PeerResponse, Peers};
use self::volumes::Volumes;
use crate::raft::{Incarnation, Types};
use crate::storage::{self, Driver, Log, Machine};
use crate::tree::registry::Registry;
use crate::{DirectoryError, Era, Hearing, Phase, ReplicaStatus, Replicas};

/// A follower stands for election after the longer time-out (openraft's lease) plus one drawn
/// between the two. That is 1.6 to 2.1 s of silence, or six of the longest round trips.
const ELECTION_TIMEOUT_MS: (u64, u64) = (550, 1050);
const HEARTBEAT_MS: u64 = 150;
/// A replica out of touch for this long no longer calls itself leading or following.
const IN_TOUCH: Duration = Duration::from_millis(1500);
/// Up to here it still holds requests, for a change of leader may be under way.
const HOPEFUL: Duration = Duration::from_secs(3);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// This replica's place in `replicas`.
    pub slot: usize,
    /// How many its file lists.
    pub slots: usize,
    /// Every slot's address, in the same order on every replica.
    pub replicas: Replicas,
    /// Where it tells all other nodes to dial it.
    pub address: Option<String>,
    pub listen: String,
    /// Entries between two snapshots. Large entries bring the next one sooner.
    pub snapshot_every: u64,
    /// How long nodes have to give revocations back after a restart, however few are needed.
    pub head_start: Duration,
    /// For Raft and the links between replicas. Without them those wait behind the members' calls.
    pub raft_threads: Option<tokio::runtime::Handle>,
}

impl ReplicaConfig {
    /// Listens on the slot's own address.
    pub fn new(slot: usize, replicas: Vec<String>) -> ReplicaConfig {
        let address = replicas.get(slot).cloned();
        let listen = address.clone().unwrap_or_default();
        ReplicaConfig {
            slot,
            slots: replicas.len(),
            replicas: replicas.into(),
            address,
            listen,
            snapshot_every: 20_000,
            head_start: probation::HEAD_START,
            raft_threads: None,
        }
    }
}

/// Where a replica leaves word for its next process.
pub struct WitnessFile {
    /// It must lie in memory, belong to this slot of this mesh, and be open in no other process.
    pub file: std::fs::File,
    /// Whether it will still be there after a stop that happens now. A wrong guess loses nothing.
    pub outlasts_a_stop: fn() -> bool,
    /// Makes it anew, after somebody has deleted it.
    pub renew: Box<dyn Fn() -> Option<std::fs::File> + Send>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("a directory has 3 or 5 replicas (or 1, to try things), and `slot` counts them from 0")]
    Layout,
    #[error("the directory's disk: {0}")]
    Disk(#[from] std::io::Error),
    #[error(transparent)]
    Net(#[from] net::NetError),
    #[error("the replica has stopped ({0}); check its disk and start it again")]
    Stopped(String),
}

pub struct Replica {
    core: Arc<Core>,
    listener: Listener,
}

impl Replica {
    /// Without a `witness` it trusts its disk only on another replica's word.
    pub async fn open(
        config: ReplicaConfig,
        endpoint: Endpoint,
        data_dir: &Path,
        witness: Option<WitnessFile>,
    ) -> Result<Replica, ReplicaError> {
        if ![1, 3, 5].contains(&config.slots) || config.slot >= config.slots {
            return Err(ReplicaError::Layout);
        }
        let folder = data_dir.to_owned();
        let opened = tokio::task::spawn_blocking(move || storage::open(&folder)).await;
        let (log, machine) = opened.map_err(std::io::Error::other)??;
        let outlasts_a_stop = witness.as_ref().map(|it| it.outlasts_a_stop);
        if let Some(WitnessFile { file, renew, .. }) = witness {
            log.witness().renew_with(renew);
            log.witness().consult(file, log.end().filter(|_| !log.was_dropped()))?;
        }
        let listing = machine.clone();
        let volumes = Volumes::new(storage::blocking(move || listing.missing_volumes()).await?);
        let revoked_on_disk = machine.read().state.shut_out_after(log.commands());
        endpoint.shut_out(machine.read().state.shut_out());
        endpoint.suspect(revoked_on_disk.clone());
        let hearing = Hearing::new(&endpoint, config.replicas.clone());
        hearing.doubting(revoked_on_disk.clone()).before_serving(|| async {});
        let listener = endpoint.listen(&config.listen).await?;
        let peers = Peers::new(&endpoint, &config);
        let findings = watch::Sender::new(Findings::open(data_dir, config.slot, config.slots)?);
        let network = Network { peers: peers.clone(), stragglers: Arc::default(), findings };
        let raft_config = Arc::new(raft_config(config.snapshot_every));
        let id = Incarnation::fresh(config.slot);
        #[cfg(test)]
        let id = crate::tests::trusting::identity_from_disk(data_dir).unwrap_or(id);
        log.witness().begin_with(id);
        let instance = RaftInstance::begin(id, raft_config, &network, &log, &machine).await?;
        let core = Core {
            slot: config.slot,
            endpoint,
            revoked_on_disk,
            snapshot_every: config.snapshot_every,
            network,
            peers,
            log,
            machine,
            instance: Mutex::new(instance),
            restart_lock: tokio::sync::Mutex::default(),
            proposed: Arc::new(Semaphore::new(leader::BYTES_IN_FLIGHT)),
            relayed: Semaphore::new(leader::BYTES_IN_FLIGHT),
            incoming: Mutex::default(),
            volumes,
            hopeful_until: Mutex::new(Instant::now()),
            notes: Mutex::default(),
            check_ins: CheckIns::default(),
            recent_cursors: Default::default(),
            registry: Mutex::default(),
            probation: probation::Probation::new(config.head_start),
            keepers: Default::default(),
            current_as_of: Mutex::new(Instant::now().into()),
            folder: data_dir.to_owned(),
            disk: Default::default(),
            farewells: resuming::Farewells::new(id, outlasts_a_stop),
        };
        Ok(Replica { core: Arc::new(core), listener })
    }

    /// For health checks and metrics, while the replica runs.
    pub fn status_reader(&self) -> impl Fn() -> ReplicaStatus + Clone + Send + Sync + use<> {
        let core = self.core.clone();
        move || core.status()
    }

    #[cfg(test)]
    pub(crate) fn id_reader(&self) -> impl Fn() -> Incarnation + Send + Sync + use<> {
        let core = self.core.clone();
        move || core.instance().id
    }

    #[cfg(test)]
    pub(crate) fn purge_reader(&self) -> impl Fn() -> Option<u64> + Send + Sync + use<> {
        let core = self.core.clone();
        move || core.metrics(|all| all.purged.map(|last| last.index))
    }

    #[cfg(test)]
    pub(crate) fn swap_interrupter(
        &self,
    ) -> impl Fn(Incarnation) -> BoxFuture<'static, ()> + Send + Sync + use<> {
        let core = self.core.clone();
        move |heir| {
            let core = core.clone();
            Box::pin(async move { core.hand_over_amid_a_swap(heir).await })
        }
    }

    /// Applies a command that is in no log.
    #[cfg(test)]
    pub(crate) fn state_changer(&self) -> impl Fn(crate::Command) + Send + Sync + use<> {
        let machine = self.core.machine.clone();
        move |command| machine.apply_unlogged(command)
    }

    /// Serves until it fails or `stop` is ready. A leader hands over before it stops.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<(), ReplicaError> {
        let Replica { core, listener } = self;
        let stopped = async {
            stop.await;
            let _ = tokio::time::timeout(HAND_OVER_TIMEOUT, core.hand_over()).await;
        };
        let outcome = tokio::select! {
            error = core.run_membership() => Err(error),
            error = core.log.failure() => Err(ReplicaError::Stopped(error.to_string())),
            error = core.keep_volumes() => Err(error.into()),
            () = core.listen(listener) => Ok(()),
            () = core.spread_revocations() => Ok(()),
            () = core.keep_up() => Ok(()),
            () = core.compare_states() => Ok(()),
            () = core.disk.keep_trying(&core.folder) => Ok(()),
            () = core.erase_names() => Ok(()),
            () = core.compact_log() => Ok(()),
            () = core.peers.keep_connected() => Ok(()),
            () = core.keep_chart() => Ok(()),
            () = stopped => Ok(()),
        };
        let _no_restart = core.restart_lock.lock().await;
        let _ = core.instance().raft.shutdown().await;
        if outcome.is_ok() {
            let _ = tokio::time::timeout(HAND_OVER_TIMEOUT, core.say_farewell()).await;
        }
        outcome
    }
}

fn raft_config(snapshot_every: u64) -> openraft::Config {
    openraft::Config {
        cluster_name: "spectramesh".into(),
        election_timeout_min: ELECTION_TIMEOUT_MS.0,
        election_timeout_max: ELECTION_TIMEOUT_MS.1,
        heartbeat_interval: HEARTBEAT_MS,
        max_payload_entries: 4096,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every),
        // `compaction` decides.
        max_in_snapshot_log_to_keep: u64::MAX,
        replication_lag_threshold: 2 * snapshot_every,
        // A leader without a majority falls silent for this long at a time. Otherwise a follower that
        // still hears it would never vote for another. Raft wants at least a lease and an election.
        quorum_loss_probe_interval: Some(2 * ELECTION_TIMEOUT_MS.1 + 400),
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(false),
        ..openraft::Config::default()
    }
}

/// An incarnation and the Raft instance that goes by its name.
#[derive(Clone)]
struct RaftInstance {
    id: Incarnation,
    raft: openraft::Raft<Types, Driver>,
    /// Set when it pledges or first asks to be admitted. It never serves another, so a leader of an
    /// abandoned era cannot reach a member of this one.
    era: Arc<OnceLock<Era>>,
}

impl RaftInstance {
    async fn begin(
        id: Incarnation,
        config: Arc<openraft::Config>,
        network: &Network,
        log: &Log,
        machine: &Arc<Machine>,
    ) -> Result<RaftInstance, ReplicaError> {
        let driver = machine.driver().await;
        // Its tasks run where it is made.
        let raft = openraft::Raft::new(id, config, network.clone(), log.clone(), driver);
        let raft = network.peers.threads().spawn(raft).await.map_err(std::io::Error::other)?;
        Ok(RaftInstance {
            id,
            raft: raft.map_err(|error| ReplicaError::Stopped(error.to_string()))?,
            era: Arc::default(),
        })
    }
}

struct Core {
    slot: usize,
    endpoint: Endpoint,
    /// As of its start, and including what may never have been committed.
    revoked_on_disk: net::Revoked,
    snapshot_every: u64,
    network: Network,
    peers: Peers,
    log: Log,
    machine: Arc<Machine>,
    instance: Mutex<RaftInstance>,
    /// Held between the end of one life and the start of the next.
    restart_lock: tokio::sync::Mutex<()>,
    proposed: Arc<Semaphore>,
    relayed: Semaphore,
    incoming: Mutex<IncomingSnapshot>,
    volumes: Volumes,
    hopeful_until: Mutex<Instant>,
    notes: Mutex<Notes>,
    check_ins: CheckIns,
    recent_cursors: early_numbers::RecentCursors,
    registry: Mutex<Registry>,
    probation: probation::Probation,
    keepers: keepers::Keepers,
    current_as_of: Mutex<tokio::time::Instant>,
    folder: PathBuf,
    disk: disk_watch::DiskWatch,
    farewells: resuming::Farewells,
}

impl Core {
    fn instance(&self) -> RaftInstance {
        self.instance.lock().expect("cloning does not panic").clone()
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().expect("taking notes does not panic")
    }

    fn registry(&self) -> MutexGuard<'_, Registry> {
        self.registry.lock().expect("registering does not panic")
    }

    fn metrics<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> T {
        read(&self.instance().raft.metrics().borrow_watched())
    }

    async fn start_next_instance(&self, era: Option<Era>) -> Result<Incarnation, ReplicaError> {
        let id = Incarnation::fresh(self.slot);
        self.start_instance(id, era).await?;
        self.note_current_as_of(Instant::now().into());
        Ok(id)
    }

    async fn start_instance(&self, id: Incarnation, era: Option<Era>) -> Result<(), ReplicaError> {
        let config = self.instance().raft.config().clone();
        self.log.witness().go_on_as(id)?;
        let next = RaftInstance::begin(id, config, &self.network, &self.log, &self.machine).await?;
        era.inspect(|era| _ = next.era.set(*era));
        *self.instance.lock().expect("cloning does not panic") = next;
        Ok(())
    }

    async fn check_running(&self) -> Result<(), ReplicaError> {
        let _not_between_lives = self.restart_lock.lock().await;
        let running = self.instance().raft.is_initialized().await;
        running.map(drop).map_err(|fatal| ReplicaError::Stopped(fatal.to_string()))
    }

    /// Asks any slot, this one included.
    fn ask<'a>(
        self: &'a Arc<Core>,
        slot: usize,
        lane: Lane,
        request: &'a PeerRequest,
        time_limit: Duration,
    ) -> BoxFuture<'a, PeerResponse> {
        match slot == self.slot {
            true => Box::pin(self.answer_peer(request.clone())),
            false => Box::pin(self.peers.call(slot, lane, request, time_limit)),
        }
    }

    fn leader(&self) -> Option<Incarnation> {
        self.metrics(|metrics| metrics.current_leader)
    }

    /// Whether this replica leads, and how long ago it heard from a majority or from its leader.
    fn contact(&self) -> (bool, Duration) {
        self.metrics(|metrics| {
            let leads = metrics.state == ServerState::Leader;
            // Raft notes no contact while the only replica is idle.
            if leads && self.peers.slots() == 1 {
                return (true, Duration::ZERO);
            }
            let heard = if leads { metrics.last_quorum_acked } else { metrics.last_leader_contact };
            (leads, heard.map_or(Duration::MAX, |then| then.elapsed()))
        })
    }

    /// True once it has applied the entry that ends its admission, and so all before it.
    fn is_admitted(&self) -> bool {
        let id = self.instance().id;
        let applied = self.machine.read();
        applied.meta.last_membership.get_joint_config().first().is_some_and(|set| set.contains(&id))
    }

    fn phase(&self) -> Phase {
        match self.contact() {
            (true, silence) if silence < IN_TOUCH => Phase::Leading,
            _ if !self.is_admitted() => Phase::Joining,
            (false, silence) if silence < IN_TOUCH => Phase::Following,
            _ => Phase::Leaderless,
        }
    }

    /// Of five replicas, one may go on following a leader that has lost the rest.
    fn checked_phase(&self) -> Phase {
        match self.phase() {
            Phase::Following if self.notes().found_no_leader => Phase::Leaderless,
            Phase::Leading if self.notes().is_out_of_reach => Phase::Leaderless,
            phase if phase.is_serving() && !self.is_current() => Phase::Joining,
            phase if phase.is_serving() && self.verdict() != Verdict::Sound => Phase::Joining,
            phase => phase,
        }
    }

    /// For operators, who must not restart another replica while this one lacks a file or a disk.
    fn shown_phase(&self) -> Phase {
        match self.checked_phase() {
            phase if phase.is_serving() && !self.volumes.lacking().is_empty() => Phase::Joining,
            _ if self.disk.waiting_for().is_some() => Phase::Joining,
            phase => phase,
        }
    }

    /// Turns a caller away at once when another replica would serve it better.
    fn require_ready(&self) -> Result<(), DirectoryError> {
        let (leads, silence) = self.contact();
        if !leads && !self.is_admitted() {
            return Err(DirectoryError::unavailable("the replica has not caught up yet"));
        }
        // Raft forgets the last contact when the vote changes. Going by that alone, every caller would
        // be turned away just as an election ends.
        let mut hope = self.hopeful_until.lock().expect("comparing times does not panic");
        let now = Instant::now();
        *hope = (*hope).max(now + HOPEFUL.saturating_sub(silence));
        if *hope <= now {
            return Err(DirectoryError::unavailable("the replica is cut off from the majority"));
        }
        Ok(())
    }

    fn status(&self) -> ReplicaStatus {
        let index = |last: Option<crate::raft::LogId>| last.map_or(0, |last| last.index);
        let phase = self.shown_phase();
        let noted = Some(self.notes().waiting_for.clone()).filter(|what| !what.is_empty());
        let is_behind = || (!self.is_current()).then(|| "a majority to bring it up to date".into());
        let waiting_for =
            self.disk.waiting_for().or(noted).or_else(|| self.doubt()).or_else(is_behind);
        let waiting_for = waiting_for.or_else(|| self.volumes.waiting_for());
        let waiting_for = if phase.is_serving() { self.awaited_keepers() } else { waiting_for };
        let applied = self.machine.read();
        ReplicaStatus {
            slot: self.slot,
            phase,
            term: self.log.term(),
            last_log_index: index(self.log.last_log_id()),
            applied_index: index(applied.meta.last_log_id),
            revision: applied.state.revision(),
            waiting_for: waiting_for.unwrap_or_default(),
            vitals: crate::Vitals::default().of(&self.endpoint),
            build: self.endpoint.build(),
        }
    }

    async fn hand_over(&self) {
        let instance = self.instance();
        let heir = self.metrics(|metrics| {
            let heard = |id: &Incarnation| metrics.heartbeat.as_ref()?.get(id).copied()?;
            let others = metrics.membership_config.voter_ids().filter(|id| *id != instance.id);
            others.max_by_key(|id| heard(id).map(|then| *then))
        });
        if let Some(heir) = heir.filter(|_| self.phase() == Phase::Leading) {
            let _ = instance.raft.trigger().transfer_leader(heir).await;
            while self.phase() != Phase::Following {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    }
}
