//! The mesh under test, the run's clock and its history. Everything in a run shares one task.

use std::cell::{Cell, RefCell, RefMut};
use std::fs::File;
use std::io::Write;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{MeshLab, NodeRole, SearchRequest};
use generator::{LabProfile, LabSource, World};

use super::history::History;
use crate::http::{Http, Reply};
use crate::load::{Clock, Curator, TimedClient};
use crate::mesh::{LocalMesh, Mesh};

/// How long anything may take to come right once nothing is wrong with it.
pub const HEALING_LIMIT: Duration = Duration::from_secs(60);
const NOTE_WAITING_EVERY: Duration = Duration::from_secs(10);

/// How long a curator waits for a reply, and then before trying again.
const CURATOR_TIMEOUT: Duration = Duration::from_secs(10);
pub const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct Stage {
    pub mesh: LocalMesh,
    pub gateways: Vec<Gateway>,
    pub labs: Vec<Lab>,
    /// Further labs, which get one deposit and then leave the mesh or are revoked.
    pub departing_labs: Vec<Lab>,
    pub clock: Clock,
    http: Http,
    processes: Arc<Mutex<Mesh>>,
    history: RefCell<History>,
    diary: SyncSender<String>,
    closed_at: Cell<Option<Duration>>,
}

pub struct Gateway {
    pub name: String,
    pub client: TimedClient,
}

pub struct Lab {
    pub place: usize,
    pub listed: MeshLab,
    /// In the order of `listed.urls()`.
    pub nodes: Vec<String>,
    pub source: Arc<LabSource>,
    /// A corrupted file may go unnoticed until long after, so the lab may ask for any deposit.
    pub was_corrupted: Cell<bool>,
    /// Its only node starts at this time without its ledger, and it is not yet known whether its
    /// deposits still have their numbers.
    pub in_doubt_since: Cell<Option<Duration>>,
    /// Held from a fault of the lab's until its recovery.
    pub turn: tokio::sync::Mutex<()>,
}

impl Stage {
    pub fn new(mesh: Mesh, departing_labs: usize) -> anyhow::Result<Stage> {
        let world = World::new(mesh.plan.options.seed);
        let labs = mesh.file.labs.iter().enumerate().map(|(place, listed)| Lab {
            place,
            listed: listed.clone(),
            nodes: mesh.plan.nodes_of(place).iter().map(|node| node.name.clone()).collect(),
            source: Arc::new(world.lab(
                place as u32,
                LabProfile { specialist: place % 5 == 4, prepared_only: false },
            )),
            was_corrupted: Cell::new(false),
            in_doubt_since: Cell::new(None),
            turn: Default::default(),
        });
        let mut labs: Vec<_> = labs.collect();
        let departing_labs = labs.split_off(labs.len() - departing_labs);
        let gateways = mesh.file.nodes.iter().filter(|node| node.role == NodeRole::Gateway);
        let gateways = gateways.zip(&mesh.file.gateways).map(|(node, url)| Gateway {
            name: node.name.clone(),
            client: TimedClient::new(url, &mesh.http),
        });
        Ok(Stage {
            labs,
            departing_labs,
            gateways: gateways.collect(),
            http: Http::default(),
            history: RefCell::default(),
            diary: keep_diary(File::create(mesh.folder.path().join("chaos.log"))?),
            clock: Clock::start(),
            closed_at: Cell::new(None),
            mesh: LocalMesh::clone(&mesh),
            processes: Arc::new(Mutex::new(mesh)),
        })
    }

    pub fn all_labs(&self) -> impl Iterator<Item = &Lab> {
        self.labs.iter().chain(&self.departing_labs)
    }

    pub fn researcher_name(&self, researcher: usize) -> String {
        self.mesh.file.researchers[researcher].name.clone()
    }

    pub fn curator<'a>(&'a self, lab: &'a Lab) -> Curator<'a> {
        Curator { http: &self.http, lab: &lab.listed, timeout: CURATOR_TIMEOUT }
    }

    /// Tries the lab's nodes in turn, until an attempt succeeds or the run is out of time.
    pub async fn try_each_node(
        &self,
        lab: &Lab,
        first_node: usize,
        attempt: impl AsyncFnMut(usize) -> Result<(), String>,
    ) -> Result<(), String> {
        let gives_up = || self.is_out_of_time();
        self.curator(lab).try_each_node(first_node, RETRY_PAUSE, gives_up, attempt).await
    }

    /// One search beside the main load, by the researcher and at the gateway of these places.
    pub async fn probe(
        &self,
        researcher: usize,
        gateway: usize,
        request: &SearchRequest,
        timeout: Duration,
    ) -> Option<Reply> {
        let mesh = &self.mesh.file;
        let body = serde_json::to_vec(request).expect("a request is plain data").into();
        let url = format!("{}/v1/search", mesh.gateways[gateway]);
        self.http.post(&url, &mesh.researchers[researcher].token, body, timeout).await.ok()
    }

    pub fn now(&self) -> Duration {
        self.clock.now()
    }

    pub fn history(&self) -> RefMut<'_, History> {
        self.history.borrow_mut()
    }

    /// Adds a line to `chaos.log`, with the time of day for matching it to the nodes' logs.
    pub fn note(&self, event: impl std::fmt::Display) {
        let day = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() % 86_400.0;
        let (hour, minute) = ((day / 3600.0) as u32, (day / 60.0) as u32 % 60);
        let line = format!(
            "{hour:02}:{minute:02}:{:06.3} {:8.3} {event}\n",
            day % 60.0,
            self.now().as_secs_f64()
        );
        let _ = self.diary.send(line);
    }

    pub fn fail(&self, failure: String) {
        self.note(&failure);
        self.history().failures.push(failure);
    }

    /// Clients start nothing new from now on.
    pub fn close(&self) {
        self.closed_at.set(Some(self.now()));
    }

    pub fn is_closed(&self) -> bool {
        self.closed_at.get().is_some()
    }

    pub fn is_out_of_time(&self) -> bool {
        self.now() > self.closed_at.get().unwrap_or(Duration::MAX).saturating_add(HEALING_LIMIT)
    }

    /// Off the run's task, where a slow disk would pass for slow answers. A node that is found to
    /// have stopped by itself fails the run.
    pub async fn with_processes<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Mesh) -> T + Send + 'static,
    ) -> T {
        let processes = self.processes.clone();
        let acting = tokio::task::spawn_blocking(move || {
            let mut mesh = processes.lock().expect("no action panics");
            (mesh.reap(), act(&mut mesh))
        });
        let (stopped, outcome) = acting.await.expect("no action panics");
        stopped
            .into_iter()
            .for_each(|(node, status)| self.fail(format!("{node} stopped by itself ({status})")));
        outcome
    }

    /// Tries until the attempt succeeds, and gives its last error after [`HEALING_LIMIT`]. A long wait
    /// shows in `chaos.log` meanwhile.
    pub async fn eventually(
        &self,
        mut attempt: impl AsyncFnMut() -> Result<(), String>,
    ) -> Result<(), String> {
        let (start, mut noted) = (self.now(), self.now());
        loop {
            match attempt().await {
                Err(lack) if self.now() < start + HEALING_LIMIT => {
                    if self.now() > noted + NOTE_WAITING_EVERY {
                        self.note(format_args!("waiting since {start:.3?}: {lack}"));
                        noted = self.now();
                    }
                    tokio::time::sleep(Duration::from_millis(50)).await
                }
                outcome => return outcome,
            }
        }
    }

    /// What the node says is wrong with it, if anything.
    pub async fn complaint_of(&self, node: &str) -> Option<String> {
        let url = self.mesh.node(node).and_then(|node| node.status_url.clone()).unwrap_or_default();
        match self.http.get(&format!("{url}/healthz"), "", Duration::from_secs(2)).await {
            Ok(reply) if reply.status == 200 => None,
            Ok(reply) => {
                Some(format!("{node} says {}", String::from_utf8_lossy(&reply.body).trim()))
            }
            Err(error) => Some(format!("{node}: {error}")),
        }
    }
}

/// On a thread, so that a slow disk does not hold up the task that times the answers.
fn keep_diary(mut file: File) -> SyncSender<String> {
    let (diary, lines) = sync_channel::<String>(1 << 16);
    std::thread::spawn(move || lines.iter().try_for_each(|line| file.write_all(line.as_bytes())));
    diary
}
