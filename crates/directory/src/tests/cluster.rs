//! Real replicas on real sockets and disks. Each has a runtime of its own, so that it can be killed.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use std::time::Duration;

use net::{Authority, Endpoint, Identity, Role};
use spectra::{Bins, LabId};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::relay::{Inlet, Route, relay};
use crate::raft::Incarnation;
use crate::*;

/// Only a hang takes this long, however busy the machine.
const HANG: Duration = Duration::from_secs(120);
const FILES: [&str; 2] = ["log", "snapshot"];

/// A copy of a replica's folder: its log and snapshot, and its files of records. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Disk(pub BTreeMap<&'static str, Vec<u8>>, pub BTreeMap<PathBuf, Vec<u8>>);

impl Disk {
    /// The seeds of the [`deposit`]s whose names are anywhere in its files.
    pub fn names(&self) -> Vec<u32> {
        let all: Vec<_> = self
            .0
            .values()
            .chain(self.1.values())
            .map(|bytes| String::from_utf8_lossy(bytes))
            .collect();
        let is_there = |seed: &u32| all.iter().any(|text| text.contains(&format!("run-{seed}.")));
        (0..100).filter(is_there).collect()
    }
}

struct Process {
    runtime: Runtime,
    for_raft: Runtime,
    /// The replica holds the other end until it has stopped.
    stop: watch::Sender<bool>,
    status: Box<dyn Fn() -> ReplicaStatus + Send + Sync>,
    id: Box<dyn Fn() -> Incarnation + Send + Sync>,
    purged: Box<dyn Fn() -> Option<u64> + Send + Sync>,
    change: Box<dyn Fn(Command) + Send + Sync>,
    interrupt: Box<dyn Fn(Incarnation) -> futures::future::BoxFuture<'static, ()> + Send + Sync>,
}

pub struct Cluster {
    folder: TempDir,
    authority: Authority,
    pub addresses: Vec<String>,
    /// `routes[from][to]` is a relay that `cuts` can break.
    pub routes: Vec<Vec<String>>,
    pub inlets: Vec<Arc<Inlet>>,
    cuts: watch::Sender<Vec<Route>>,
    processes: Vec<Option<Process>>,
    snapshot_every: u64,
    /// From each replica's next boot.
    pub head_start: Duration,
    /// The highest level that each slot supports, from its next boot.
    pub newest: Vec<u16>,
    /// The machine of each slot's next boot, which has a witness of its own. Machine 0 has none.
    pub machines: Vec<u32>,
    pub outlasts_a_stop: fn() -> bool,
}

impl Cluster {
    /// Starts with `lab-0` as a member.
    pub async fn start(slots: usize, snapshot_every: u64) -> Cluster {
        let newest = net::WireVersions::SPOKEN.newest;
        Cluster::of_levels(newest, vec![newest; slots], snapshot_every).await
    }

    /// With an authority of one level, and a replica for each of `newest`.
    pub async fn of_levels(authority: u16, newest: Vec<u16>, snapshot_every: u64) -> Cluster {
        let slots = newest.len();
        let addresses = private_addresses(slots);
        let cuts = watch::Sender::new(Vec::new());
        let inlets: Vec<Arc<Inlet>> = (0..slots).map(|_| Arc::default()).collect();
        let mut routes = vec![Vec::new(); slots];
        for (from, row) in routes.iter_mut().enumerate() {
            for (to, address) in addresses.iter().enumerate() {
                let (address, inlet) = (address.clone(), inlets[to].clone());
                row.push(relay([from, to], address, inlet, cuts.subscribe()).await);
            }
        }
        let mut cluster = Cluster {
            folder: TempDir::new().unwrap(),
            authority: Authority::at_level(authority).unwrap(),
            addresses,
            routes,
            inlets,
            cuts,
            processes: (0..slots).map(|_| None).collect(),
            snapshot_every,
            newest,
            machines: vec![0; slots],
            outlasts_a_stop: || true,
            head_start: ReplicaConfig::new(0, Vec::new()).head_start,
        };
        for slot in 0..slots {
            cluster.boot(slot).await;
        }
        cluster.healed().await;
        let admin = cluster.admin();
        persist(|| admin.add_labs(vec![new_lab(0)])).await;
        cluster
    }

    pub fn witness_path(&self, slot: usize) -> PathBuf {
        self.folder.path().join(format!("witness-{slot}-{}", self.machines[slot]))
    }

    pub fn data_dir(&self, slot: usize) -> PathBuf {
        self.folder.path().join(format!("data-{slot}"))
    }

    pub async fn boot(&mut self, slot: usize) {
        let [runtime, for_raft] = [(); 2]
            .map(|()| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());
        let config = ReplicaConfig {
            raft_threads: Some(for_raft.handle().clone()),
            // Each is reached only through the relays.
            address: None,
            listen: self.addresses[slot].clone(),
            snapshot_every: self.snapshot_every,
            head_start: self.head_start,
            ..ReplicaConfig::new(slot, self.routes[slot].clone())
        };
        let endpoint = self.endpoint(&Identity::node(Role::Directory, format!("directory-{slot}")));
        let endpoint = with_newest(self.newest[slot], &endpoint);
        let data_dir = self.data_dir(slot);
        let witness = (self.machines[slot] > 0).then(|| {
            let path = self.witness_path(slot);
            let renew = move || {
                fs::File::options()
                    .read(true)
                    .write(true)
                    .create(true)
                    .truncate(false)
                    .open(&path)
                    .ok()
            };
            WitnessFile {
                file: renew().unwrap(),
                outlasts_a_stop: self.outlasts_a_stop,
                renew: Box::new(renew),
            }
        });
        let opened =
            runtime.spawn(async move { Replica::open(config, endpoint, &data_dir, witness).await });
        let replica = opened.await.unwrap().unwrap();
        let (status, id) = (Box::new(replica.status_reader()), Box::new(replica.id_reader()));
        let (purged, change) =
            (Box::new(replica.purge_reader()), Box::new(replica.state_changer()));
        let interrupt = Box::new(replica.swap_interrupter());
        let (stop, mut order) = watch::channel(false);
        runtime.spawn(async move {
            replica.run(async { drop(order.wait_for(|is_due| *is_due).await) }).await.unwrap()
        });
        self.processes[slot] =
            Some(Process { runtime, for_raft, stop, status, id, purged, change, interrupt });
    }

    /// Restarts every replica on a machine that keeps a witness.
    pub async fn give_witnesses(&mut self) {
        self.machines.fill(1);
        self.restart(&Vec::from_iter(self.slots().map(|slot| (slot, None)))).await;
        self.healed().await;
    }

    /// Without warning, and waits until nothing more can reach the disk.
    pub async fn kill(&mut self, slot: usize) {
        let Some(process) = self.processes[slot].take() else { return };
        tokio::task::spawn_blocking(|| drop(process)).await.unwrap();
        let lock = fs::File::open(self.data_dir(slot).join("lock")).unwrap();
        eventually("the disk is released", || lock.try_lock().ok()).await;
    }

    /// As a crowd of callers does. It ends when that thread is free again.
    pub async fn occupy_the_members_thread(&self, slot: usize, time: Duration) {
        let runtime = &self.processes[slot].as_ref().unwrap().runtime;
        runtime.spawn(async move { std::thread::sleep(time) }).await.unwrap();
    }

    /// As at SIGTERM.
    pub async fn stop(&mut self, slot: usize) {
        let stop = &self.processes[slot].as_ref().unwrap().stop;
        stop.send_replace(true);
        stop.closed().await;
        self.kill(slot).await;
    }

    pub fn is_up(&self, slot: usize) -> bool {
        self.processes[slot].is_some()
    }

    pub fn copy_disk(&self, slot: usize) -> Disk {
        let read = |name| Some((name, fs::read(self.data_dir(slot).join(name)).ok()?));
        let mut records = BTreeMap::new();
        copy_files(&self.data_dir(slot), Path::new("records"), &mut records);
        Disk(FILES.into_iter().filter_map(read).collect(), records)
    }

    pub fn swap_disk(&self, slot: usize, disk: &Disk) {
        fs::remove_dir_all(self.data_dir(slot)).unwrap();
        fs::create_dir(self.data_dir(slot)).unwrap();
        for (name, bytes) in &disk.0 {
            fs::write(self.data_dir(slot).join(name), bytes).unwrap();
        }
        for (path, bytes) in &disk.1 {
            let path = self.data_dir(slot).join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }

    /// Cuts each of these slots off from every other replica, and heals the rest.
    pub fn isolate(&self, slots: &[usize]) {
        self.cut(|route| route.iter().any(|end| slots.contains(end)));
    }

    /// Breaks the routes that `is_cut` picks, and heals the rest.
    pub fn cut(&self, is_cut: impl Fn(&Route) -> bool) {
        let routes = self.slots().flat_map(|from| self.slots().map(move |to| [from, to]));
        self.cuts.send_replace(routes.filter(is_cut).collect());
    }

    pub fn slots(&self) -> std::ops::Range<usize> {
        0..self.processes.len()
    }

    /// Kills all of these slots before it starts any, each on the disk given or else on its own.
    pub async fn restart(&mut self, slots: &[(usize, Option<&Disk>)]) {
        for (slot, _) in slots {
            self.kill(*slot).await;
        }
        for (slot, disk) in slots {
            disk.inspect(|disk| self.swap_disk(*slot, disk));
            self.boot(*slot).await;
        }
    }

    pub fn status(&self, slot: usize) -> ReplicaStatus {
        self.processes[slot].as_ref().map_or_else(Default::default, |process| (process.status)())
    }

    pub fn id(&self, slot: usize) -> Incarnation {
        (self.processes[slot].as_ref().unwrap().id)()
    }

    /// The last entry that Raft has purged.
    pub fn purged(&self, slot: usize) -> Option<u64> {
        (self.processes[slot].as_ref().unwrap().purged)()
    }

    pub async fn hand_over_amid_a_swap(&self, leader: usize, heir: usize) {
        (self.processes[leader].as_ref().unwrap().interrupt)(self.id(heir)).await
    }

    /// As if the other replicas had skipped it.
    pub fn apply_only_at(&self, slots: &[usize], command: &Command) {
        for slot in slots {
            (self.processes[*slot].as_ref().unwrap().change)(command.clone());
        }
    }

    /// Waits until every running replica serves, and returns the leader's slot.
    pub async fn healed(&self) -> usize {
        let running = || (0..self.processes.len()).filter(|slot| self.is_up(*slot));
        eventually("every running replica serves", || {
            let leader = running().find(|slot| self.status(*slot).phase == Phase::Leading);
            leader.filter(|_| running().all(|slot| self.status(slot).phase.is_serving()))
        })
        .await
    }

    pub fn endpoint(&self, identity: &Identity) -> Endpoint {
        let keys = self.folder.path().join(format!("keys-{}", identity.serial));
        Endpoint::new(&self.authority.issue(identity, &[]).unwrap().save(&keys).unwrap()).unwrap()
    }

    pub fn client(&self, identity: &Identity) -> DirectoryClient {
        DirectoryClient::new(self.endpoint(identity), self.addresses.clone())
    }

    pub fn admin(&self) -> DirectoryClient {
        self.client(&Identity::node(Role::Admin, "admin"))
    }

    pub fn lab(&self, id: u32) -> DirectoryClient {
        self.client(&lab_identity(id))
    }

    /// `lab-0`, able to reach only these slots.
    pub fn lab_through(&self, slots: &[usize]) -> DirectoryClient {
        let addresses: Vec<_> = slots.iter().map(|slot| self.addresses[*slot].clone()).collect();
        DirectoryClient::new(self.endpoint(&lab_identity(0)), addresses)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.slots().for_each(|slot| println!("{:?}", self.status(slot)));
        }
        self.processes
            .drain(..)
            .flatten()
            .flat_map(|process| [process.runtime, process.for_raft])
            .for_each(Runtime::shutdown_background);
    }
}

fn copy_files(root: &Path, path: &Path, copies: &mut BTreeMap<PathBuf, Vec<u8>>) {
    copies.extend(fs::read(root.join(path)).ok().map(|bytes| (path.to_owned(), bytes)));
    for entry in fs::read_dir(root.join(path)).into_iter().flatten().flatten() {
        copy_files(root, &path.join(entry.file_name()), copies);
    }
}

/// On a loopback address of the cluster's own, so that no other mesh on this machine takes a port
/// while its replica is down.
fn private_addresses(count: usize) -> Vec<String> {
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
    (7100..).take(count).map(|port| format!("{host}:{port}")).collect()
}

pub async fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let found = async {
        loop {
            match look() {
                Some(found) => return found,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(HANG, found).await.unwrap_or_else(|_| panic!("waited in vain until {what}"))
}

/// Calls until the directory is available; any other error fails the test.
pub async fn persist<T, F: Future<Output = Result<T, DirectoryError>>>(call: impl Fn() -> F) -> T {
    timeout(HANG, settled(call)).await.expect("the directory stayed unavailable").unwrap()
}

pub async fn settled<T, F: Future<Output = Result<T, DirectoryError>>>(
    call: impl Fn() -> F,
) -> Result<T, DirectoryError> {
    loop {
        match call().await {
            Err(error) if error.is_transient() => {}
            settled => return settled,
        }
    }
}

/// The same node, in a release that supports levels up to `newest`. A dropped level stands for a release
/// that has it, and can still be reached.
pub fn with_newest(newest: u16, endpoint: &Endpoint) -> Endpoint {
    let oldest = net::WireVersions::SPOKEN.oldest;
    let versions = net::WireVersions { oldest: newest.min(oldest), newest: newest.max(oldest) };
    Endpoint::speaking(versions, endpoint.config()).unwrap()
}

pub fn lab_identity(id: u32) -> Identity {
    Identity::lab(format!("lab-{id}"), LabId(id), format!("lab-{id}"))
}

pub fn new_lab(id: u32) -> NewLab {
    NewLab { id: LabId(id), name: format!("lab-{id}"), contact: String::new() }
}

/// A deposit with a digest and one bin of its own.
pub fn deposit(seed: u32) -> NewDeposit {
    let mut bins = Bins::default();
    bins.insert(seed * 2000, 2);
    let digest = *blake3::hash(&seed.to_le_bytes()).as_bytes();
    NewDeposit {
        digest,
        name: SealedName(format!("run-{seed}.mgf").into()),
        reading: Reading::of(10),
        bins,
    }
}

/// Publishes it too.
pub async fn record(lab: &DirectoryClient, seed: u32) -> u32 {
    let number = persist(|| lab.record_deposit(deposit(seed))).await;
    persist(|| lab.publish(number)).await;
    number
}

/// Asserts that the lab's ledger is exactly these deposits, in this order.
pub async fn assert_ledger(lab: &DirectoryClient, seeds: impl IntoIterator<Item = u32>) {
    let ledger = persist(|| lab.ledger(0)).await;
    let names: Vec<_> = ledger.deposits.into_iter().map(|each| each.name).collect();
    assert_eq!(names, seeds.into_iter().map(|seed| deposit(seed).name).collect::<Vec<_>>());
}
