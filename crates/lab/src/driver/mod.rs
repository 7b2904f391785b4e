//! Gives the [machine](crate::machine) its clock, its disk and its sockets. It decides nothing.

mod effects;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use context::ContextTable;
use directory::{DirectoryClient, Reading};
use index::Snapshot;
use library::Digest;
use net::DualClockInstant;
use parking_lot::Mutex;
use search::{EraId, Lease, Retirements};
use spectra::{HistoryHash, Month};
use tokio::sync::{mpsc, oneshot, watch};

use self::effects::{Effects, ProgressSink};
use crate::access::AccessStore;
use crate::machine::{
    Action, Boot, Event, Finding, Health, IndexContents, LabMachine, PeerId, Refusal, Request,
    RequestId, Response, SearchStatus, Upload, UploadOutcome, UploadStep,
};
use crate::replication::peer::Peer;
use crate::storage::Storage;

/// What this node can search. The fields are as in [`SearchStatus`].
#[derive(Clone)]
pub struct Searchable {
    /// It may also hold deposits beyond `through`, which are not to be searched.
    pub snapshot: Arc<Snapshot>,
    pub through: u32,
    pub hashes: Arc<Vec<HistoryHash>>,
    pub era: Option<EraId>,
    pub retired: Retirements,
    pub hinted: usize,
    pub retired_at_least: usize,
    /// A recorded deposit is lost, and waits for the operator to restore it.
    pub damaged: bool,
    /// The node has not had all its lab's deposits since it started, or has lost some.
    pub is_catching_up: bool,
    /// The node knows of a change of policy that it lacks, or has not found out yet.
    pub may_lack_policy: bool,
    pub contexts: Arc<ContextTable>,
    pub months: Arc<Vec<Option<Month>>>,
    /// Its count goes with these retirements. A change of it alone wakes only those who
    /// [ask for that](Driver::lease_changes).
    pub lease: Lease,
}

impl Searchable {
    /// The `earlier` retirements are kept if they are still the same, which saves sorting them.
    fn new(
        snapshot: Arc<Snapshot>,
        status: SearchStatus,
        lease: Lease,
        earlier: Retirements,
    ) -> Searchable {
        let may_lack_policy = status.has_lost_policy || !status.is_ready;
        let SearchStatus {
            through,
            hashes,
            era,
            retired,
            hinted,
            retired_at_least,
            health,
            contexts,
            months,
            ..
        } = status;
        let (damaged, is_catching_up) = (health == Health::Damaged, health != Health::Sound);
        Searchable {
            snapshot,
            through,
            hashes,
            era,
            retired: if *earlier.in_order() == retired { earlier } else { retired.into() },
            hinted,
            retired_at_least,
            damaged,
            is_catching_up,
            may_lack_policy,
            contexts,
            months,
            lease,
        }
    }
}

struct Locked {
    machine: LabMachine,
    last_request: u64,
    waiting: HashMap<RequestId, oneshot::Sender<Result<Response, Refusal>>>,
    /// Whoever has the file of each upload.
    readers: HashMap<RequestId, mpsc::UnboundedSender<StepToTake>>,
}

/// With the way back for its finding.
pub type StepToTake = (UploadStep, oneshot::Sender<Finding>);

pub struct Driver {
    locked: Mutex<Locked>,
    effects: Effects,
    access: Arc<AccessStore>,
    wake_at: watch::Sender<Option<Instant>>,
    status: watch::Sender<SearchStatus>,
    searchable: watch::Sender<Searchable>,
    lease_changes: watch::Sender<()>,
    /// Held from taking a snapshot until the machine knows of it, so that they stay in order.
    refreshing: tokio::sync::Mutex<()>,
}

/// Until it is dropped, a confirmed list is unsettled at every node of the lab.
pub struct UploadUnderWay(Arc<Driver>);

impl Drop for UploadUnderWay {
    fn drop(&mut self) {
        self.0.send(Event::UploadEnded);
    }
}

impl Driver {
    /// `boot` has all but the index and the level. Nothing is searchable until the directory has been read.
    pub fn start(
        lab: spectra::LabId,
        boot: Boot,
        storage: Arc<Storage>,
        directory: DirectoryClient,
        quickest: tokio::task::JoinHandle<DirectoryClient>,
        peers: Vec<Arc<Peer>>,
        access: Arc<AccessStore>,
    ) -> Arc<Driver> {
        let snapshot = storage.library.index().snapshot();
        let level = directory.endpoint().level().heard();
        let boot = Boot { index: contents_of(&snapshot), level, ..boot };
        let machine = LabMachine::new(boot, DualClockInstant::now());
        let driver = Arc::new(Driver {
            wake_at: watch::Sender::new(machine.wake_at()),
            status: watch::Sender::new(machine.status()),
            searchable: watch::Sender::new(Searchable::new(
                snapshot,
                machine.status(),
                machine.lease(),
                Retirements::default(),
            )),
            lease_changes: watch::Sender::new(()),
            locked: Mutex::new(Locked {
                machine,
                last_request: 0,
                waiting: HashMap::new(),
                readers: HashMap::new(),
            }),
            effects: Effects {
                lab,
                storage,
                directory,
                quickest: Mutex::new(Some(quickest)),
                peers,
            },
            access,
            refreshing: tokio::sync::Mutex::default(),
        });
        tokio::spawn(driver.clone().keep_time());
        driver
    }

    pub fn storage(&self) -> &Arc<Storage> {
        &self.effects.storage
    }

    pub fn peers(&self) -> &[Arc<Peer>] {
        &self.effects.peers
    }

    pub fn status(&self) -> watch::Receiver<SearchStatus> {
        self.status.subscribe()
    }

    pub fn searchable(&self) -> watch::Receiver<Searchable> {
        self.searchable.subscribe()
    }

    pub fn lease_changes(&self) -> watch::Receiver<()> {
        self.lease_changes.subscribe()
    }

    /// Returns once the status passes `test`.
    pub async fn until(&self, test: impl FnMut(&SearchStatus) -> bool) {
        let _ = self.status().wait_for(test).await;
    }

    /// Asks the machine something that changes nothing.
    pub fn query<T>(&self, question: impl FnOnce(&LabMachine) -> T) -> T {
        question(&self.locked.lock().machine)
    }

    pub fn send(self: &Arc<Self>, event: Event) {
        self.handle(&mut self.locked.lock(), event, None);
    }

    /// The request runs to its end even if the caller stops waiting.
    pub async fn request(self: &Arc<Self>, request: Request) -> Result<Response, Refusal> {
        self.begin(request, None).await.expect("the machine answers every request")
    }

    /// Makes a [`Request::Upload`]. The caller takes the steps, which end when the outcome is there.
    pub fn upload(
        self: &Arc<Self>,
        upload: Upload,
    ) -> (
        mpsc::UnboundedReceiver<StepToTake>,
        impl Future<Output = Result<UploadOutcome, Refusal>> + use<>,
    ) {
        let (reader, steps) = mpsc::unbounded_channel();
        let answer = self.begin(Request::Upload(Box::new(upload)), Some(reader));
        let outcome = async {
            match answer.await.expect("the machine answers every request")? {
                Response::Uploaded(outcome) => Ok(*outcome),
                _ => unreachable!("an upload is answered with its outcome"),
            }
        };
        (steps, outcome)
    }

    fn begin(
        self: &Arc<Self>,
        request: Request,
        reader: Option<mpsc::UnboundedSender<StepToTake>>,
    ) -> oneshot::Receiver<Result<Response, Refusal>> {
        let ((sender, receiver), mut locked) = (oneshot::channel(), self.locked.lock());
        locked.last_request += 1;
        let id = RequestId(locked.last_request);
        locked.waiting.insert(id, sender);
        locked.readers.extend(reader.map(|it| (id, it)));
        self.handle(&mut locked, Event::Request(id, request), None);
        receiver
    }

    pub fn begin_upload(self: &Arc<Self>) -> UploadUnderWay {
        self.send(Event::UploadBegan);
        UploadUnderWay(self.clone())
    }

    /// To be called after a deposit's file was written or read.
    pub fn note_file(self: &Arc<Self>, digest: Digest) {
        // Looked up under the lock, so that an older word cannot overtake a newer one.
        let mut locked = self.locked.lock();
        let is_held = self.storage().library.holds(&digest);
        self.handle(&mut locked, Event::File { digest, is_held }, None);
    }

    /// To be called after the index has changed. The index holds its lock while it writes a file,
    /// so even taking a snapshot is work for the disk.
    pub async fn note_index(self: &Arc<Self>) {
        let turn = self.refreshing.lock().await;
        let taking = self.storage().blocking(|disk| {
            let snapshot = disk.library.index().snapshot();
            (contents_of(&snapshot), snapshot)
        });
        let (contents, snapshot) = taking.await;
        let before = self.searchable.borrow().snapshot.clone();
        self.handle(&mut self.locked.lock(), Event::Index(contents), Some(snapshot));
        drop(turn);
        // Handing memory back to the system takes milliseconds.
        let tidy = move |disk: &Storage| {
            drop(before);
            disk.memory.review();
        };
        self.storage().blocking(tidy).await;
    }

    fn handle(self: &Arc<Self>, locked: &mut Locked, event: Event, index: Option<Arc<Snapshot>>) {
        let level = self.effects.directory.endpoint().level().heard();
        if level != locked.machine.level() && !matches!(event, Event::Level(_)) {
            self.handle(locked, Event::Level(level), None);
        }
        let actions = locked.machine.handle(event, DualClockInstant::now());
        let (status, wake_at) = (locked.machine.status(), locked.machine.wake_at());
        let is_new = *self.status.borrow() != status;
        let lease = locked.machine.lease();
        let has_new_lease = self.searchable.borrow().lease != lease;
        if is_new || index.is_some() {
            let Searchable { snapshot, retired, .. } = self.searchable.borrow().clone();
            let searchable =
                Searchable::new(index.unwrap_or(snapshot), status.clone(), lease, retired);
            self.searchable.send_replace(searchable);
            self.status.send_replace(status);
        } else if has_new_lease {
            self.searchable.send_if_modified(|known| {
                known.lease = lease;
                false
            });
        }
        self.lease_changes.send_if_modified(|()| has_new_lease);
        self.wake_at.send_if_modified(|time| std::mem::replace(time, wake_at) != wake_at);
        for action in actions {
            match action {
                Action::Reply(id, outcome) => {
                    let _ = locked.waiting.remove(&id).expect("it is answered once").send(outcome);
                    locked.readers.remove(&id);
                }
                Action::ReadUpload(id, step) => {
                    let ((sender, finding), driver) = (oneshot::channel(), self.clone());
                    let _ = locked.readers[&id].send((step, sender));
                    tokio::spawn(async move {
                        driver
                            .send(Event::UploadRead(id, finding.await.unwrap_or(Finding::Failed)));
                    });
                }
                Action::EnforcePolicy(decisions) => self.access.enforce(&decisions),
                Action::Unstage(digest) => self.storage().library.unstage(&digest),
                action => drop(tokio::spawn(self.clone().perform(action))),
            }
        }
    }

    async fn perform(self: Arc<Self>, action: Action) {
        if let Some(event) = self.effects.perform(action, &self).await {
            self.send(event);
        }
    }

    async fn keep_time(self: Arc<Self>) {
        let mut changes = self.wake_at.subscribe();
        loop {
            let wake_at = *changes.borrow_and_update();
            let alarm = tokio::time::sleep_until(wake_at.unwrap_or_else(Instant::now).into());
            tokio::select! {
                () = alarm, if wake_at.is_some() => self.send(Event::Timer),
                _ = changes.changed() => {}
            }
        }
    }
}

impl ProgressSink for Arc<Driver> {
    fn file(&self, digest: Digest) {
        self.note_file(digest);
    }

    fn tell(&self, event: Event) {
        self.send(event);
    }

    fn link_version(&self, peer: PeerId, version: u16) {
        if self.query(|machine| machine.peer_version(peer)) != Some(version) {
            self.send(Event::PeerVersion { peer, version });
        }
    }

    fn recorded_reading(&self, digest: &Digest) -> Option<Reading> {
        self.query(|machine| machine.record_of(digest).map(|record| record.reading))
    }

    async fn index(&self) {
        self.note_index().await;
    }
}

fn contents_of(snapshot: &Snapshot) -> IndexContents {
    IndexContents { deposits: snapshot.deposits(), spectra: snapshot.spectra() }
}
