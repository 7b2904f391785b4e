//! `up` and `demo`, as a user runs them.

use std::path::Path;
use std::process::Stdio;

use api::{MeshFile, MeshNode};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::certificates::shorten_certificate;
use crate::fixture::{BINARY, TIMEOUT, eventually};

pub fn spectramesh(words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words.split_whitespace()).stdout(Stdio::piped()).kill_on_drop(true);
    command
}

/// Returns once the mesh is up.
pub async fn up(dir: &Path, flags: &str) -> (Child, MeshFile) {
    let mut up =
        spectramesh("up --json --dir").arg(dir).args(flags.split_whitespace()).spawn().unwrap();
    let line = BufReader::new(up.stdout.as_mut().unwrap()).lines().next_line().await.unwrap();
    let said: serde_json::Value = serde_json::from_str(&line.expect("up failed")).unwrap();
    assert!(said["error"].is_null(), "up failed: {said}");
    (up, MeshFile::load(dir).unwrap())
}

pub async fn signal(pid: u32, signal: &str) {
    let kill = format!("kill -{signal} {pid}");
    assert!(Command::new("sh").args(["-c", &kill]).status().await.unwrap().success());
}

fn listens(node: &MeshNode) -> bool {
    let address = node.status_url.as_ref().unwrap().trim_start_matches("http://");
    std::net::TcpStream::connect(address).is_ok()
}

async fn await_listening(nodes: &[MeshNode], wanted: bool) {
    eventually("nodes to start or stop", async || {
        nodes
            .iter()
            .find(|node| listens(node) != wanted)
            .map_or(Ok(()), |node| Err(node.name.clone()))
    })
    .await;
}

#[tokio::test]
async fn up_stops_its_nodes_and_resumes() {
    let dir = tempfile::tempdir().unwrap();
    let (mut launcher, first) = up(dir.path(), "--labs 2 --spectra-per-lab 300 --seed 9").await;
    let second_launcher = spectramesh("up --labs 2 --dir").arg(dir.path()).output().await.unwrap();
    assert!(String::from_utf8_lossy(&second_launcher.stderr).contains("already running"));

    let lab = &first.nodes[first.nodes.len() - 1..];
    signal(lab[0].pid, "KILL").await;
    await_listening(lab, false).await;
    let mut by_hand = Command::new(&lab[0].argv[0]);
    by_hand.args(&lab[0].argv[1..]).stderr(Stdio::null()).kill_on_drop(true);
    let mut by_hand = by_hand.spawn().unwrap();
    await_listening(lab, true).await;
    by_hand.kill().await.unwrap();

    signal(first.nodes[0].pid, "STOP").await;
    signal(launcher.id().unwrap(), "TERM").await;
    assert!(launcher.wait().await.unwrap().success());
    assert!(!first.nodes.iter().any(listens));
    assert!(MeshFile::load(dir.path()).is_err());

    let other_mesh = spectramesh("up --labs 3 --dir").arg(dir.path()).output().await.unwrap();
    assert!(String::from_utf8_lossy(&other_mesh.stderr).contains("--labs 2"));
    let (mut launcher, second) = up(dir.path(), "--labs 2").await;
    assert_eq!(second.researchers[0].token, first.researchers[0].token);
    launcher.kill().await.unwrap();
    if cfg!(target_os = "linux") {
        await_listening(&second.nodes, false).await;
    }
}

async fn stop(mut launcher: Child) {
    signal(launcher.id().unwrap(), "TERM").await;
    assert!(launcher.wait().await.unwrap().success());
}

#[tokio::test]
async fn up_resumes_whichever_researchers_were_revoked() {
    let dir = tempfile::tempdir().unwrap();
    let (mut launcher, mesh) = up(dir.path(), "--labs 1 --researchers 2").await;
    for researcher in mesh.researchers {
        let mut revoke =
            spectramesh(&format!("admin revoke-researcher {} --mesh", researcher.name));
        assert!(revoke.arg(dir.path()).output().await.unwrap().status.success());
        stop(launcher).await;
        (launcher, _) = up(dir.path(), "--labs 1 --researchers 2").await;
    }
}

#[tokio::test]
async fn up_resumes_without_a_revoked_gateway() {
    let dir = tempfile::tempdir().unwrap();
    let (launcher, _) = up(dir.path(), "--labs 1").await;
    let mut revoke = spectramesh("admin revoke-certificate gateway-0-0 --mesh");
    assert!(revoke.arg(dir.path()).output().await.unwrap().status.success());
    stop(launcher).await;
    up(dir.path(), "--labs 1").await;
}

#[tokio::test]
async fn up_renews_certificates_that_have_expired() {
    let dir = tempfile::tempdir().unwrap();
    stop(up(dir.path(), "--labs 1").await.0).await;
    let homes = ["admin", "nodes/directory-0", "nodes/lab-0000"].map(|home| dir.path().join(home));
    let before = homes.clone().map(|home| shorten_certificate(dir.path(), &home, 0));

    let _launcher = up(dir.path(), "--labs 1").await;
    let after = homes.map(|home| net::Endpoint::new(&net::NetConfig::in_dir(&home)).unwrap());
    assert!(after.iter().all(net::Endpoint::is_valid));
    assert!(after.iter().map(net::Endpoint::identity).eq(&before), "a revocation would be undone");
}

#[tokio::test]
async fn a_setting_that_cannot_work_is_refused_at_the_start() {
    let no_regional = "gateway.aggregators=[] --set gateway.allowed_aggregators=[]";
    for setting in ["gateway.threads=0", no_regional, "leaf.wake_interval_ms=60000"] {
        let dir = tempfile::tempdir().unwrap();
        let mut up = spectramesh(&format!("up --labs 1 --set {setting} --dir"));
        let output = tokio::time::timeout(TIMEOUT, up.arg(dir.path()).output()).await;
        let complaint = String::from_utf8(output.expect("it started").unwrap().stderr).unwrap();
        let key = setting.split(['.', '=']).nth(1).unwrap();
        assert!(complaint.contains(&format!("`{key}` must")), "{complaint}");
    }
}

#[tokio::test]
async fn the_demo_ranks_the_true_peptides_first() {
    let output = spectramesh("demo --once").output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let tables: Vec<&str> = text.split("generated from ").skip(1).collect();
    assert_eq!(tables.len(), 4, "{text}");
    for table in tables {
        let truth = table.split_whitespace().next();
        assert_eq!(table.lines().nth(2).unwrap().split_whitespace().nth(2), truth, "{text}");
    }
    assert!(text.contains("http://127.0.0.1:"), "{text}");
}
