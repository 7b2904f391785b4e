//! Times a directory of 2,000 labs on the simulated WAN: the rush at start-up, the steady load,
//! and each kind of recovery under that load.
//!
//! `cargo run --release -p spectramesh-directory --example full_size -- global 2 4 7` puts the
//! replicas in those regions. It needs some 15,000 open files. `SNAPSHOT_EVERY=1000` brings
//! snapshots into the run.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use net::wan::Faults;
use net::{Authority, Endpoint, Identity, Role, WanConfig};
use spectra::{Bins, LabId};
use spectramesh_directory::*;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep};

const LABS: u32 = 2000;
const FIRST_PORT: usize = 11_900;

struct Bench {
    folder: tempfile::TempDir,
    authority: Authority,
    profile: String,
    regions: Vec<u32>,
}

struct Running(Runtime, Box<dyn Fn() -> ReplicaStatus>);

impl Bench {
    fn addresses(&self) -> Vec<String> {
        (0..self.regions.len()).map(|slot| format!("127.0.0.1:{}", FIRST_PORT + slot)).collect()
    }

    fn endpoint(&self, identity: Identity, region: u32) -> Endpoint {
        let credentials = self.authority.issue(&identity, &[]).unwrap();
        let mut config = credentials.save(&self.folder.path().join("keys")).unwrap();
        config.wan = Some(WanConfig {
            profile: self.profile.clone(),
            region: region % 8,
            mbit_per_s: if identity.role == Role::Lab { 1e3 } else { 1e4 },
            site: identity.name,
            faults: Some(self.folder.path().join("faults.toml")),
        });
        Endpoint::new(&config).unwrap()
    }

    fn client(&self, identity: Identity, region: u32) -> DirectoryClient {
        DirectoryClient::new(self.endpoint(identity, region), self.addresses())
    }

    async fn boot(&self, slot: usize) -> Running {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(4).enable_all().build().unwrap();
        let identity = Identity::node(Role::Directory, format!("directory-{slot}"));
        let endpoint = self.endpoint(identity, self.regions[slot]);
        let mut config = ReplicaConfig::new(slot, self.addresses());
        if let Ok(entries) = std::env::var("SNAPSHOT_EVERY") {
            config.snapshot_every = entries.parse().unwrap();
        }
        let data_dir = self.folder.path().join(slot.to_string());
        let opened = runtime.spawn(async move {
            loop {
                // The last life's writer may hold the folder a moment longer.
                match Replica::open(config.clone(), endpoint.clone(), &data_dir).await {
                    Ok(replica) => return replica,
                    Err(_) => sleep(Duration::from_millis(10)).await,
                }
            }
        });
        let replica = opened.await.unwrap();
        let status = Box::new(replica.status_reader());
        runtime.spawn(replica.run(std::future::pending()));
        Running(runtime, status)
    }

    fn cut_off(&self, slot: Option<usize>) {
        let one: Vec<_> = slot.map(|slot| format!("directory-{slot}")).into_iter().collect();
        let cut = |from, to| net::wan::Cut { from, to };
        let cuts = vec![cut(one.clone(), vec!["*".into()]), cut(vec!["*".into()], one)];
        Faults { cuts, ..Faults::default() }.save(&self.folder.path().join("faults.toml")).unwrap();
    }
}

async fn persist<T, F: Future<Output = Result<T, DirectoryError>>>(call: impl Fn() -> F) -> T {
    loop {
        match call().await {
            Err(error) if error.is_transient() => {}
            settled => return settled.unwrap(),
        }
    }
}

/// Times how long `holds` takes to come true.
async fn until(holds: impl Fn() -> bool) -> Duration {
    let started = Instant::now();
    while !holds() {
        sleep(Duration::from_millis(5)).await;
    }
    started.elapsed()
}

fn deposit(spectra: u64) -> NewDeposit {
    let mut bins = Bins::default();
    for _ in 0..spectra {
        bins.insert(rand::random_range(0..262_000_000), rand::random_range(2..=4));
    }
    NewDeposit { digest: rand::random(), name: SealedName(vec![0; 60]), spectra, bins }
}

/// Returns the revision reached and the bytes of bins received.
async fn read_to_end(node: &DirectoryClient, mut revision: Cursor) -> (Cursor, usize) {
    let mut bytes = 0;
    loop {
        let delta = persist(|| node.changes_since(revision)).await;
        bytes += delta.labs.iter().map(|lab| lab.new_bins.serialized_size()).sum::<usize>();
        revision = delta.cursor;
        if delta.complete {
            return (revision, bytes);
        }
    }
}

#[derive(Clone, Default)]
struct Waits(Arc<Mutex<Vec<Duration>>>);

impl Waits {
    async fn time<T>(&self, work: impl Future<Output = T>) -> T {
        let started = Instant::now();
        let outcome = work.await;
        self.0.lock().unwrap().push(started.elapsed());
        outcome
    }

    fn drain(&self) -> String {
        let mut waits = std::mem::take(&mut *self.0.lock().unwrap());
        waits.sort();
        let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize];
        format!("{} (p50 {:.2?}, p99 {:.2?}, max {:.2?})", waits.len(), at(0.5), at(0.99), at(1.0))
    }
}

/// 35 deposits a second, 64 gateways and 150 aggregators. Returns the deposits' and polls' waits.
fn start_load(bench: &Bench, labs: Vec<DirectoryClient>, from_revision: Cursor) -> (Waits, Waits) {
    let (deposits, polls) = (Waits::default(), Waits::default());
    for number in 0..64 {
        let gateway =
            bench.client(Identity::node(Role::Gateway, format!("gateway-{number}")), number);
        let waits = polls.clone();
        tokio::spawn(async move {
            let mut revision = from_revision;
            loop {
                (revision, _) = waits.time(read_to_end(&gateway, revision)).await;
                sleep(Duration::from_millis(500)).await;
            }
        });
    }
    let aggregators = (0..150).map(|number| {
        bench.client(Identity::node(Role::Aggregator, format!("leaf-{number}")), number)
    });
    for (node, seconds) in
        aggregators.map(|one| (one, 2)).chain(labs.iter().map(|lab| (lab.clone(), 20)))
    {
        tokio::spawn(async move {
            loop {
                if node
                    .check_in(NodeStatus::default(), from_revision, Duration::from_secs(seconds))
                    .await
                    .is_err()
                {
                    sleep(Duration::from_secs(1)).await;
                }
            }
        });
    }
    let waits = deposits.clone();
    tokio::spawn(async move {
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / 35);
        for lab in labs.into_iter().cycle() {
            ticks.tick().await;
            let (waits, new) = (waits.clone(), deposit(1000));
            tokio::spawn(
                async move { waits.time(persist(|| lab.record_deposit(new.clone()))).await },
            );
        }
    });
    (deposits, polls)
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut arguments = std::env::args().skip(1);
    let bench = Bench {
        folder: tempfile::tempdir().unwrap(),
        authority: Authority::generate().unwrap(),
        profile: arguments.next().expect("give a WAN profile, then each replica's region"),
        regions: arguments.map(|region| region.parse().unwrap()).collect(),
    };
    let boot_all = || join_all((0..bench.regions.len()).map(|slot| bench.boot(slot)));
    let serving = |all: &[Running]| all.iter().all(|one| one.1().phase.is_serving());
    let leader = |all: &[Running]| all.iter().position(|one| one.1().phase == Phase::Leading);
    let mut replicas = boot_all().await;
    println!("founded in {:.2?}", until(|| serving(&replicas)).await);

    let name = |id| format!("lab-{id}");
    let members = (0..LABS).map(|id| NewLab { id: LabId(id), name: name(id), contact: name(id) });
    let admin = bench.client(Identity::node(Role::Admin, "admin"), 0);
    persist(|| admin.add_labs(members.clone().collect())).await;
    let lab = |id| bench.client(Identity::lab(name(id), LabId(id), name(id)), id);
    let (labs, full): (Vec<_>, _) = ((0..LABS).map(lab).collect(), deposit(100_000));
    let (rush, term) = (Waits::default(), replicas[0].1().term);
    join_all(labs.iter().map(|lab| {
        let (lab, full, rush) = (lab.clone(), full.clone(), rush.clone());
        tokio::spawn(async move { rush.time(persist(|| lab.record_deposit(full.clone()))).await })
    }))
    .await;
    println!("the rush: {}, {} elections", rush.drain(), replicas[0].1().term - term);

    let (gateway, started) =
        (bench.client(Identity::node(Role::Gateway, "new"), 5), Instant::now());
    let (revision, bytes) = read_to_end(&gateway, Cursor::default()).await;
    println!("a first read of {} MB: {:.2?}", bytes / 1_000_000, started.elapsed());

    let (deposits, polls) = start_load(&bench, labs, revision);
    let report = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        println!("    deposits {}; polls {}", deposits.drain(), polls.drain());
    };
    report(5).await;
    println!("steady");
    report(15).await;
    for _ in 0..3 {
        let old = leader(&replicas).unwrap();
        let term = replicas[old].1().term;
        let succeeded = |all: &[Running]| {
            all.iter().map(|one| one.1()).any(|now| now.phase == Phase::Leading && now.term > term)
        };
        bench.cut_off(Some(old));
        println!("leader cut off: another after {:.2?}", until(|| succeeded(&replicas)).await);
        report(8).await;
        bench.cut_off(None);
        until(|| serving(&replicas)).await;
    }
    for (what, empty) in [("its own disk", false), ("an empty disk", true)] {
        let slot = leader(&replicas).unwrap();
        replicas.remove(slot).0.shutdown_background();
        let succession = until(|| leader(&replicas).is_some()).await;
        if empty {
            std::fs::remove_dir_all(bench.folder.path().join(slot.to_string())).unwrap();
        }
        let started = Instant::now();
        replicas.insert(slot, bench.boot(slot).await);
        until(|| serving(&replicas)).await;
        let back = started.elapsed();
        println!("leader killed: another after {succession:.2?}; back with {what} in {back:.2?}");
        report(5).await;
    }
    for _ in 0..3 {
        replicas.into_iter().for_each(|one| one.0.shutdown_background());
        let started = Instant::now();
        replicas = boot_all().await;
        until(|| serving(&replicas)).await;
        println!("all killed: serving after {:.2?}", started.elapsed());
        report(5).await;
    }
    replicas.into_iter().for_each(|one| one.0.shutdown_background());
}
