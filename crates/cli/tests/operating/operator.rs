//! A running mesh, and someone at its command line.

use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use generator::{LabProfile, World};
use serde_json::{Value, json};
use tempfile::TempDir;
use testbed::http::Http;
use testbed::mesh::{Mesh, MeshOptions};

const BINARY: &str = env!("CARGO_BIN_EXE_spectramesh");
/// Only keeps a broken mesh from hanging the tests.
const TIMEOUT: Duration = Duration::from_secs(90);

/// Looks until `is_wanted`, and says how long that took.
pub async fn eventually<T: Debug>(
    what: &str,
    mut look: impl AsyncFnMut() -> T,
    is_wanted: impl Fn(&T) -> bool,
) -> T {
    let began = Instant::now();
    loop {
        let seen = look().await;
        if is_wanted(&seen) {
            println!("{what}: after {:.1?}", began.elapsed());
            return seen;
        }
        assert!(began.elapsed() < TIMEOUT, "waited in vain until {what}; last saw {seen:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

pub fn free_address() -> String {
    std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}

/// The status and the text, or 0 if nobody answers.
pub async fn get(url: &str) -> (u16, String) {
    let reply = Http::default().get(url, "", TIMEOUT).await;
    reply.map_or((0, String::new()), |reply| {
        (reply.status, String::from_utf8_lossy(&reply.body).into_owned())
    })
}

/// Killed when dropped.
pub struct Background(pub Child);

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Operator {
    pub mesh: Mesh,
    folder: TempDir,
}

impl Operator {
    pub async fn of_labs(labs: u32) -> Operator {
        let folder = tempfile::tempdir().unwrap();
        let options = MeshOptions { labs, spectra_per_lab: 200, ..MeshOptions::default() };
        let mesh = Mesh::start(&folder.path().join("mesh"), &options, Path::new(BINARY)).await;
        Operator { mesh: mesh.unwrap(), folder }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command
            .args(line.split(' '))
            .current_dir(self.folder.path())
            .env("SPECTRAMESH_MESH", "mesh");
        command
    }

    /// Expects success, and returns the last line printed.
    pub fn run(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().lines().last().unwrap_or_default().to_owned()
    }

    /// Expects failure, and returns the complaint.
    pub fn fail(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(!output.status.success(), "{line} succeeded");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Its standard output and error go to the files `NAME.out` and `NAME.log`.
    pub fn start(&self, name: &str, line: &str) -> Background {
        let file = |ending| fs::File::create(self.path(&format!("{name}.{ending}"))).unwrap();
        let mut command = self.command(line);
        Background(
            command.stdin(Stdio::null()).stdout(file("out")).stderr(file("log")).spawn().unwrap(),
        )
    }

    pub async fn await_text(&self, file: &str, text: &str) -> String {
        let read = async || fs::read_to_string(self.path(file)).unwrap_or_default();
        eventually(&format!("{file} says {text:?}"), read, |all| all.contains(text)).await
    }

    pub async fn registrar(&self, address: &str, days: u16) -> Background {
        let process =
            self.start("registrar", &format!("admin serve --listen {address} --days {days}"));
        self.await_text("registrar.log", "listening").await;
        process
    }

    /// `status --json`, whose exit code must agree with it.
    pub fn status(&self) -> Value {
        let output = self.command("status --json").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(if status["healthy"] == true { 0 } else { 2 }));
        status
    }

    /// Writes `run.mgf`, and returns its first spectrum as a query.
    pub fn write_run(&self) -> Value {
        let source = World::new(77).lab(0, LabProfile { specialist: false, prepared_only: false });
        let mut bytes = Vec::new();
        for index in 0..20 {
            formats::mgf::write_entry(&mut bytes, &source.entry(1, index)).unwrap();
        }
        fs::write(self.path("run.mgf"), bytes).unwrap();
        json!(api::QuerySpectrum::new("first".to_owned(), source.entry(1, 0).spectrum))
    }

    /// The status and the body. The window is so wide that every lab is asked.
    pub async fn search_as(&self, gateway: usize, token: &str, query: &Value) -> (u16, Value) {
        let request = json!({"spectra": [query], "precursor_da": 500, "deadline_ms": 5000});
        self.post(gateway, token, request).await
    }

    /// The only kind of search that a newly joined lab answers.
    pub async fn standard_search(&self, query: &Value) -> Value {
        let request = json!({"spectra": [query], "deadline_ms": 5000});
        self.post(0, &self.mesh.file.researchers[0].token, request).await.1
    }

    pub async fn post(&self, gateway: usize, token: &str, request: Value) -> (u16, Value) {
        let url = format!("{}/v1/search", self.mesh.file.gateways[gateway]);
        let reply = Http::default().post(&url, token, request.to_string().into(), TIMEOUT).await;
        reply.map(|reply| (reply.status, serde_json::from_slice(&reply.body).unwrap())).unwrap()
    }

    pub async fn search(&self, query: &Value) -> Value {
        self.search_as(0, &self.mesh.file.researchers[0].token, query).await.1
    }

    /// Whether any file under `name` holds the text.
    pub fn any_file_holds(&self, name: &str, text: &str) -> bool {
        let mut unread = vec![self.path(name)];
        std::iter::from_fn(|| {
            let path = unread.pop()?;
            unread
                .extend(fs::read_dir(&path).into_iter().flatten().flatten().map(|one| one.path()));
            Some(String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(text))
        })
        .any(|holds| holds)
    }
}
