//! A command that cannot be undone reaches the lab and the deposit that its curator has named.

use std::process::{Command, Output, Stdio};

use net::wan::{Cut, Faults};
use testbed::mesh::MeshOptions;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::lab::*;

/// With the address and the token of `exported` in the environment.
fn run(exported: &Curator, arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_spectramesh"));
    command.env("SPECTRAMESH_URL", &exported.url).env("SPECTRAMESH_TOKEN", &exported.token);
    command.args(arguments).output().unwrap()
}

#[tokio::test]
async fn a_flag_that_names_a_lab_or_a_node_is_obeyed_or_refused() {
    let mut lab = Lab::of_nodes(2).await;
    let (curator, root) = (lab.curator(LAB), lab.root());
    let mesh = ["--mesh", root.to_str().unwrap(), "--lab", LAB];
    curator.deposit(1).await;
    for (flags, named) in [
        (vec!["--lab", "lab-0001"], "--mesh"),
        ([&mesh[..], &["--url", "http://127.0.0.1:1"]].concat(), "--url"),
        ([&mesh[..], &["--token", "of-another-lab"]].concat(), "--token"),
    ] {
        let output = run(&curator, &[&["withdraw", "1", "--yes"], &flags[..]].concat());
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(named), "{flags:?}: {error}");
    }
    assert!(!curator.list().await.deposits[0].withdrawn);

    let log = |exported, flags: &[&str]| {
        run(exported, &[&["lab", "log", "--retry-for", "0"], flags].concat()).status.success()
    };
    let stopped = lab.curator(NODES[1]);
    lab.mesh.kill(NODES[1]);
    assert!(log(&curator, &[]), "the environment is enough");
    assert!(log(&stopped, &mesh), "--mesh replaces the environment");
    assert!(log(&stopped, &[&mesh[..], &["--url", &curator.url]].concat()));
    assert!(!log(&curator, &[&mesh[..], &["--url", &stopped.url]].concat()));
}

async fn lab_of_three() -> Lab {
    Lab::with(MeshOptions { lab_replicas: 3, network_faults: true, ..MeshOptions::default() }).await
}

/// Talks to the first node, and then to the second.
fn first_two(lab: &Lab) -> Curator {
    let [first, second] = [0, 1].map(|node| lab.curator(NODES[node]));
    Curator { url: format!("{},{}", first.url, second.url), ..first }
}

async fn cut_off_first_node(lab: &Lab) {
    let first = vec![LAB.to_owned()];
    let rest = Vec::from_iter(DIRECTORY.iter().chain(&NODES[1..]).map(|name| name.to_string()));
    let cuts = vec![Cut { from: first.clone(), to: rest.clone() }, Cut { from: rest, to: first }];
    Faults { cuts, ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
    eventually(async || match lab.curator(LAB).get("/v1/deposits?confirmed=true").await {
        Ok(reply) if reply.status == 503 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}

#[tokio::test]
async fn a_digest_is_not_looked_up_in_the_old_list_of_a_node_that_is_cut_off() {
    let lab = lab_of_three().await;
    lab.curator(LAB).deposit(1).await;
    cut_off_first_node(&lab).await;

    let other = lab.curator(NODES[1]);
    let digest = other.save("name=2.mgf", file(2)).await.digest;
    let output = run(&first_two(&lab), &["withdraw", &digest, "--yes"]);
    assert!(output.status.success(), "{output:?}");
    assert!(other.list().await.deposits[1].withdrawn);
}

#[tokio::test]
async fn watch_does_not_look_for_withdrawals_in_the_old_list_of_a_node_that_is_cut_off() {
    let (lab, folder) = (lab_of_three().await, tempfile::tempdir().unwrap());
    // Returns what `lab watch` says of the one run in its folder.
    let watch = async |bytes: Vec<u8>| {
        std::fs::write(folder.path().join("run.mgf"), bytes).unwrap();
        let mut command = first_two(&lab).command("lab watch --settle 0");
        let mut watcher = command.arg(folder.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
        let verdict = async {
            assert!(lines.next_line().await.unwrap().unwrap().starts_with("Watching"));
            lines.next_line().await.unwrap().unwrap()
        };
        tokio::time::timeout(TIMEOUT, verdict).await.unwrap()
    };
    assert!(watch(file(1)).await.contains("saved"));
    cut_off_first_node(&lab).await;

    let other = lab.curator(NODES[1]);
    eventually(async || other.client().withdraw(1, None).await.map_err(|it| it.to_string())).await;
    let verdict = watch([file(1), file(2)].concat()).await;
    assert!(verdict.contains("is held") && verdict.contains("deposit 1 (WITHDRAWN"), "{verdict}");
    assert_eq!(other.list().await.deposits.len(), 1);
}
