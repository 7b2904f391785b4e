//! A mesh of one lab, and the files to deposit at it. A file is named by its seed.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use api::{DepositList, DepositReceipt, Problem, QuerySpectrum, SearchAnswer, SearchRequest};
use generator::{LabProfile, World};
use spectra::Entry;
use tempfile::TempDir;
use testbed::http::{Http, NoReply, Reply};
use testbed::mesh::{Mesh, MeshOptions};
use testbed::oracle::{Deposit, Oracle};

pub const LAB: &str = "lab-0000";
/// The lab's nodes.
pub const NODES: [&str; 3] = [LAB, "lab-0000-1", "lab-0000-2"];
pub const DIRECTORY: [&str; 3] = ["directory-0", "directory-1", "directory-2"];
/// The one that is searched.
pub const GATEWAY: &str = "gateway-0-0";
pub const SPECTRA: u32 = 60;
/// Only keeps a broken mesh from hanging the tests.
pub const TIMEOUT: Duration = Duration::from_secs(90);

pub fn entries(seed: u32) -> Vec<Entry> {
    thread_local!(static WORLD: World = World::new(5));
    let profile = LabProfile { specialist: false, prepared_only: false };
    let source = WORLD.with(|world| world.lab(0, profile));
    (0..SPECTRA).map(|index| source.entry(seed, index)).collect()
}

pub fn file(seed: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    entries(seed).iter().for_each(|entry| formats::mgf::write_entry(&mut bytes, entry).unwrap());
    bytes
}

/// `file(seed)`, and after it an entry without a peptide.
pub fn faulty_file(seed: u32) -> Vec<u8> {
    let entry = b"BEGIN IONS\nTITLE=nameless\nPEPMASS=500.25\nCHARGE=2+\n200.1 10\nEND IONS\n";
    [&file(seed)[..], entry].concat()
}

pub fn problem(reply: &Reply) -> String {
    serde_json::from_slice::<Problem>(&reply.body).unwrap().detail
}

/// Tries until `attempt` succeeds. Its error says what is still wrong.
pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Result<T, String>) -> T {
    let began = Instant::now();
    loop {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(reason) => assert!(began.elapsed() < TIMEOUT, "{reason}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Talks to one node of the lab.
#[derive(Clone)]
pub struct Curator {
    pub url: String,
    pub token: String,
    /// It goes with each upload.
    pub seen: Option<api::Removals>,
}

impl Curator {
    pub fn client(&self) -> client::Lab {
        client::Lab::new(client::Credentials::new(vec![self.url.clone()], &self.token)).unwrap()
    }

    /// `spectramesh`, with this node's address and token in its environment.
    pub fn command(&self, line: &str) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_spectramesh"));
        command.args(line.split(' ')).kill_on_drop(true);
        command.env("SPECTRAMESH_URL", &self.url).env("SPECTRAMESH_TOKEN", &self.token);
        command
    }

    pub async fn post(&self, query: &str, bytes: Vec<u8>) -> Result<Reply, NoReply> {
        let url = format!("{}/v1/deposits?{query}", self.url);
        let (http, token) = (Http::default(), &self.token);
        match &self.seen {
            Some(seen) => http.post_as_seen(&url, token, (bytes.into(), seen), TIMEOUT).await,
            None => http.post(&url, token, bytes.into(), TIMEOUT).await,
        }
    }

    /// Sends an upload until the lab decides, and returns the status.
    pub async fn decide(&self, query: &str, bytes: Vec<u8>) -> u16 {
        eventually(async || match self.post(query, bytes.clone()).await {
            Ok(reply) if reply.status != 503 => Ok(reply.status),
            outcome => Err(format!("{outcome:?}")),
        })
        .await
    }

    /// Its uploads say that it has seen the lab as that is now.
    pub async fn having_looked(&self) -> Curator {
        Curator { seen: Some(self.client().removals().await.unwrap()), ..self.clone() }
    }

    pub async fn get(&self, path: &str) -> Result<Reply, NoReply> {
        Http::default().get(&format!("{}{path}", self.url), &self.token, TIMEOUT).await
    }

    /// Tries once, and returns the status.
    pub async fn delete(&self, path: &str) -> u16 {
        let url = format!("{}/v1/{path}", self.url);
        Http::default().delete(&url, &self.token, TIMEOUT).await.unwrap().status
    }

    /// Tries once, with a `header` of its own. The `line` has the method and the path.
    pub async fn status_with(&self, line: &str, header: &str, body: &[u8]) -> u16 {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let address = self.url.trim_start_matches("http://");
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let head = format!(
            "{line} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {}\r\n{header}\r\n\
             Content-Length: {}\r\n\r\n",
            self.token,
            body.len()
        );
        socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        let mut start = [0; "HTTP/1.1 200".len()];
        socket.read_exact(&mut start).await.unwrap();
        String::from_utf8_lossy(&start["HTTP/1.1 ".len()..]).parse().unwrap()
    }

    /// Accepts each loss as soon as it is known, until the test ends.
    pub fn keep_accepting_losses(&self) {
        let client = self.client();
        tokio::spawn(async move {
            loop {
                let _ = client.accept_loss().await;
                tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            }
        });
    }

    /// Retries as the API's documents advise.
    pub async fn save(&self, query: &str, bytes: Vec<u8>) -> DepositReceipt {
        eventually(async || match self.post(query, bytes.clone()).await {
            Ok(Reply { status: 200 | 201, body, .. }) => Ok(serde_json::from_slice(&body).unwrap()),
            outcome @ (Ok(Reply { status: 503, .. }) | Err(_)) => Err(format!("{outcome:?}")),
            Ok(reply) => panic!("{reply:?}"),
        })
        .await
    }

    pub async fn deposit(&self, seed: u32) -> u32 {
        self.save(&format!("name={seed}.mgf"), file(seed)).await.deposit
    }

    /// Tries once, and expects a refusal that invites a retry.
    pub async fn is_refused(&self, seed: u32) -> String {
        let reply = self.post(&format!("name={seed}.mgf"), file(seed)).await.unwrap();
        assert!(reply.status == 503 && reply.retry_after, "{reply:?}");
        problem(&reply)
    }

    pub async fn list(&self) -> DepositList {
        eventually(async || match self.get("/v1/deposits").await {
            Ok(Reply { status: 200, body, .. }) => Ok(serde_json::from_slice(&body).unwrap()),
            outcome => Err(format!("{outcome:?}")),
        })
        .await
    }

    /// What the first list that the node gives says to restore.
    pub async fn to_restore(&self) -> Vec<u32> {
        let lost = self.list().await.deposits.into_iter().filter(|one| one.restore.is_some());
        lost.map(|record| record.deposit).collect()
    }

    /// Waits until this node, and not just its lab, can search deposits 1 to `count`.
    pub async fn await_holding(&self, count: u32) {
        let line = format!("spectramesh_deposits_searchable_through {count}\n");
        eventually(async || {
            let page = self.get("/metrics").await.map_err(|error| error.to_string())?.body;
            let page = String::from_utf8_lossy(&page);
            if page.contains(&line) { Ok(()) } else { Err(page.into_owned()) }
        })
        .await;
    }
}

pub struct Lab {
    pub mesh: Mesh,
    folder: TempDir,
}

impl Lab {
    pub async fn of_nodes(lab_replicas: u32) -> Lab {
        Lab::with(MeshOptions { lab_replicas, ..MeshOptions::default() }).await
    }

    pub async fn with(options: MeshOptions) -> Lab {
        let folder = tempfile::tempdir().unwrap();
        let options = MeshOptions { labs: 1, ..options };
        let binary = Path::new(env!("CARGO_BIN_EXE_spectramesh"));
        let mesh = Mesh::start(&folder.path().join("mesh"), &options, binary).await.unwrap();
        Lab { mesh, folder }
    }

    pub fn curator(&self, node: &str) -> Curator {
        let url = self.mesh.node(node).unwrap().status_url.clone().unwrap();
        Curator { url, token: self.mesh.file.labs[0].token.clone(), seen: None }
    }

    /// Holds every node's configuration, data and log.
    pub fn root(&self) -> PathBuf {
        self.folder.path().join("mesh")
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.mesh.folder.data(node)
    }

    /// Kills a node, does something to its disk, and starts it again.
    pub fn reboot(&mut self, node: &str, meddle: impl FnOnce(&Path)) {
        self.mesh.kill(node);
        meddle(&self.data(node));
        self.mesh.restart(node).unwrap();
    }

    /// Copies a node's disk, and returns what puts the copy back.
    pub fn back_up(&mut self, node: &str) -> impl FnOnce(&Path) + use<> {
        let backup = self.folder.path().join("backup");
        self.reboot(node, |data| copy_folder(data, &backup));
        move |data| {
            wipe(data);
            copy_folder(&backup, data);
        }
    }

    /// Copies every replica's disk. They are idle, so they need not stop.
    pub fn back_up_directory(&self) -> TempDir {
        let backup = tempfile::tempdir().unwrap();
        DIRECTORY.iter().for_each(|node| copy_folder(&self.data(node), &backup.path().join(node)));
        backup
    }

    pub fn restore_directory(&mut self, backup: TempDir) {
        for node in DIRECTORY {
            self.mesh.kill(node);
            wipe(&self.data(node));
            copy_folder(&backup.path().join(node), &self.data(node));
        }
        DIRECTORY.iter().for_each(|node| self.mesh.restart(node).unwrap());
    }

    pub async fn ask(&self, request: &SearchRequest) -> Result<SearchAnswer, String> {
        let url = format!("{}/v1/search", self.mesh.file.gateways[0]);
        let (token, body) = (&self.mesh.file.researchers[0].token, serde_json::to_vec(request));
        let reply = Http::default().post(&url, token, body.unwrap().into(), TIMEOUT).await;
        let reply = reply.map_err(|error| error.to_string())?;

        serde_json::from_slice(&reply.body).map_err(|_| format!("{reply:?}"))
    }

    /// Searches for spectra of each file, and checks the hits against deposits 1, 2, .. being these.
    pub async fn search(&self, seeds: &[u32]) -> Result<SearchAnswer, String> {
        let sample = seeds.iter().flat_map(|&seed| entries(seed).into_iter().step_by(20));
        let spectra = sample.map(|entry| QuerySpectrum::new("query", entry.spectrum)).collect();
        let request = SearchRequest { spectra, precursor_da: Some(30.0), ..Default::default() };
        let answer = self.ask(&request).await?;
        let mut oracle = Oracle::default();
        for (number, &seed) in (1..).zip(seeds) {
            oracle.insert(LAB, number, Deposit::Explicit(entries(seed).into()));
        }
        let hits: Vec<_> = answer.results.iter().map(|result| result.hits.clone()).collect();
        assert_eq!(hits, oracle.answer(&request, &answer.coverage), "{:?}", answer.coverage);
        Ok(answer)
    }

    pub async fn await_answer(
        &self,
        seeds: &[u32],
        is_wanted: impl Fn(&api::Coverage) -> bool,
    ) -> SearchAnswer {
        eventually(async || match self.search(seeds).await? {
            answer if is_wanted(&answer.coverage) => Ok(answer),
            answer => Err(format!("{:?}", answer.coverage)),
        })
        .await
    }

    pub async fn await_covered(&self, seeds: &[u32]) -> SearchAnswer {
        self.await_answer(seeds, |coverage| covers(coverage, seeds)).await
    }

    pub async fn await_missing(&self, seeds: &[u32], reason: &str) {
        let is_missing = |coverage: &api::Coverage| {
            coverage.missing.get(LAB).is_some_and(|given| given == reason)
        };
        self.await_answer(seeds, is_missing).await;
    }

    /// Kills the directory, and waits until the lab is covered on its own word.
    pub async fn await_vouching(&mut self, seeds: &[u32]) {
        DIRECTORY.iter().for_each(|replica| self.mesh.kill(replica));
        self.await_answer(seeds, |coverage| coverage.stale_members && covers(coverage, seeds))
            .await;
    }
}

fn covers(coverage: &api::Coverage, seeds: &[u32]) -> bool {
    coverage.covered.get(LAB) == Some(&(seeds.len() as u32))
}

pub fn wipe(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::create_dir(folder).unwrap();
}

/// All but the mark of its owner.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    all.filter(|path| !path.ends_with(format!("belongs-to-{LAB}"))).collect()
}

pub fn log_file(data: &Path, bytes: &[u8]) -> PathBuf {
    data.join("log").join(format!("{}.deposit", blake3::hash(bytes)))
}

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
    fs::write(path, bytes).unwrap();
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for path in fs::read_dir(from).unwrap().map(|file| file.unwrap().path()) {
        let copy = to.join(path.file_name().unwrap());
        match path.is_dir() {
            true => copy_folder(&path, &copy),
            // A running node may have renamed a draft meanwhile.
            false => assert!(fs::copy(&path, copy).is_ok() || !path.exists(), "{path:?}"),
        }
    }
}

/// What today's readers make of a sound library.
pub fn read(bytes: &[u8]) -> Vec<Entry> {
    let entry = |item| match item {
        Ok(formats::LibraryItem::Entry(entry)) => entry,
        other => panic!("{other:?}"),
    };
    formats::read_library(bytes, "file").unwrap().map(entry).collect()
}
