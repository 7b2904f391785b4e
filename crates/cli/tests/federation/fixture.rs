//! A small mesh, and a patient client: these tests must pass on a busy machine.

use std::path::Path;
use std::time::{Duration, Instant};

use api::{DepositReceipt, NodeRole, QuerySpectrum, SearchAnswer, SearchRequest, Status};
use spectra::{Entry, Spectrum};
use tempfile::TempDir;
use testbed::http::{Http, Reply};
use testbed::mesh::{Mesh, MeshOptions};
use testbed::oracle::Deposit;

pub const BINARY: &str = env!("CARGO_BIN_EXE_spectramesh");
/// Only a hang takes this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// These tests' peptides are made up. An unknown modification keeps a lab from checking their mass.
const UNWEIGHED: &str = "[Unweighed]";

pub struct Federation {
    pub mesh: Mesh,
    pub http: Http,
    _dir: TempDir,
}

/// A doubly charged spectrum whose peaks are equally strong.
pub fn spectrum(precursor_mz: f64, mz: &[f64]) -> Spectrum {
    Spectrum { precursor_mz, charge: Some(2), mz: mz.to_vec(), intensity: vec![100.0; mz.len()] }
}

pub fn library(peptide: &str, spectrum: Spectrum) -> Deposit {
    let peptide = format!("{peptide}{UNWEIGHED}");
    Deposit::Explicit([Entry { index: 0, peptide, usi: None, spectrum }].into())
}

pub fn request(spectrum: Spectrum) -> SearchRequest {
    let spectra = vec![QuerySpectrum::new("query".to_owned(), spectrum)];
    SearchRequest { spectra, deadline_ms: Some(10_000), ..Default::default() }
}

/// The first spectrum's hits, as `(peptide, lab)`.
pub fn hits(answer: &SearchAnswer) -> Vec<(&str, &str)> {
    answer.results[0]
        .hits
        .iter()
        .map(|hit| (hit.peptide.trim_end_matches(UNWEIGHED), &*hit.lab))
        .collect()
}

pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Result<T, String>) -> T {
    let began = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(state) => {
                assert!(began.elapsed() < TIMEOUT, "gave up waiting for {what}: {state}")
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

impl Federation {
    pub async fn of_labs(labs: u32) -> Federation {
        Federation::with(MeshOptions { labs, ..Default::default() }).await
    }

    pub async fn with(options: MeshOptions) -> Federation {
        let dir = tempfile::tempdir().unwrap();
        let mesh = Mesh::start(dir.path(), &options, Path::new(BINARY)).await.unwrap();
        Federation { mesh, http: Http::default(), _dir: dir }
    }

    pub fn node_of_lab(&self, lab: usize) -> String {
        let nodes = self.mesh.file.nodes.iter();
        nodes.filter(|node| node.role == NodeRole::Lab).nth(lab).unwrap().name.clone()
    }

    /// Sends the file until it is acknowledged, and returns its number.
    pub async fn deposit(&self, lab: usize, file: Vec<u8>) -> u32 {
        self.deposit_with(lab, "name=test", file).await
    }

    pub async fn deposit_with(&self, lab: usize, query: &str, file: Vec<u8>) -> u32 {
        let lab = &self.mesh.file.labs[lab];
        let url = format!("{}/v1/deposits?{query}", lab.deposit_url);
        let receipt: DepositReceipt = eventually("a receipt", async || {
            let reply = self.http.post(&url, &lab.token, file.clone().into(), TIMEOUT).await;
            read(reply.map_err(|error| error.to_string())?)
        })
        .await;
        receipt.deposit
    }

    /// One attempt, at the first gateway.
    pub async fn search(&self, request: &SearchRequest) -> Result<SearchAnswer, String> {
        let url = format!("{}/v1/search", self.mesh.file.gateways[0]);
        let (token, body) = (&self.mesh.file.researchers[0].token, serde_json::to_vec(request));
        let reply = self.http.post(&url, token, body.unwrap().into(), TIMEOUT).await;
        read(reply.map_err(|error| error.to_string())?)
    }

    /// The first complete answer that covers the labs through these deposits.
    pub async fn search_through(&self, request: &SearchRequest, counts: &[u32]) -> SearchAnswer {
        eventually("a complete answer", async || {
            let answer = self.search(request).await?;
            let covered = answer.coverage.covered.values();
            match answer.status == Status::Complete && covered.eq(counts) {
                true => Ok(answer),
                false => Err(format!("{:?}", answer.coverage)),
            }
        })
        .await
    }
}

/// Anything but success or a refusal fails the test at once.
fn read<T: serde::de::DeserializeOwned>(reply: Reply) -> Result<T, String> {
    let text = String::from_utf8_lossy(&reply.body);
    match reply.status {
        200 | 201 => Ok(serde_json::from_str(&text).unwrap()),
        429 | 503 => Err(text.into_owned()),
        status => panic!("status {status}: {text}"),
    }
}

/// Budgets start again at 00:00 UTC, so a test that counts their use waits until that is past.
pub async fn keep_clear_of_midnight() {
    const DAY_S: u64 = 86_400;
    const LONGEST_TEST_S: u64 = 300;
    let left = DAY_S - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() % DAY_S;
    if left < LONGEST_TEST_S {
        tokio::time::sleep(std::time::Duration::from_secs(left)).await;
    }
}
