//! Taking a deposit back, and leaving the mesh.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use api::Status;
use net::wan::{Cut, Faults};
use testbed::http::Http;
use testbed::mesh::MeshOptions;

use crate::lab::*;

const NAME: &str = "jane-doe-1961.mgf";
/// No generated peptide holds this.
const PEPTIDE: &str = "WQWCWMWHWYWK";

/// `file(seed)`, and after it an entry that shows wherever it is stored.
fn marked_file(seed: u32) -> Vec<u8> {
    let entry = format!(
        "BEGIN IONS\nPEPMASS=2400.25\nCHARGE=2+\nSEQ={PEPTIDE}[Unweighed]\n200.1 10\nEND IONS\n"
    );
    [&file(seed)[..], entry.as_bytes()].concat()
}

/// The files under `path` that hold the name or the peptide, or are the deposit's file in the log.
fn traces(path: &Path, seed: u32) -> Vec<PathBuf> {
    if path.is_dir() {
        let files = fs::read_dir(path).into_iter().flatten().flatten();
        return files.flat_map(|file| traces(&file.path(), seed)).collect();
    }
    let text = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let is_its_file = path.ends_with(log_file(Path::new(""), &marked_file(seed)));
    let is_trace = is_its_file || text.contains(NAME) || text.contains(PEPTIDE);
    is_trace.then(|| path.to_owned()).into_iter().collect()
}

async fn await_erased(folder: &Path, seed: u32) {
    let is_erased = async || match &traces(folder, seed)[..] {
        [] => Ok(()),
        left => Err(format!("{left:?}")),
    };
    eventually(is_erased).await;
}

async fn await_retired(lab: &Lab, seeds: &[u32], retired: &[u32]) {
    let is_without = |coverage: &api::Coverage| {
        coverage.covered.get(LAB) == Some(&(seeds.len() as u32))
            && coverage.retired.get(LAB).is_some_and(|listed| listed == retired)
    };
    lab.await_answer(seeds, is_without).await;
}

/// At one node of two, while the other is stopped.
async fn withdraw_alone(curator: &Curator, deposit: u32) {
    let url = format!("{}/v1/deposits/{deposit}", curator.url);
    let reply = Http::default().delete(&url, &curator.token, TIMEOUT).await.unwrap();
    assert!(reply.status == 503 && problem(&reply).contains("is recorded"), "{reply:?}");
}

/// With nobody there to answer a question.
fn succeeds(lab: &Lab, arguments: &[&str]) -> bool {
    let mut command = Command::new(env!("CARGO_BIN_EXE_spectramesh"));
    command.args(arguments).args(["--lab", LAB, "--mesh"]).arg(lab.root());
    command.stdin(Stdio::null()).output().unwrap().status.success()
}

#[tokio::test]
async fn a_withdrawn_deposit_leaves_every_file_and_stays_withdrawn_after_any_backup() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let faulty = [marked_file(2), faulty_file(2)].concat();
    assert_eq!(curator.post(&format!("name={NAME}"), faulty).await.unwrap().status, 400);
    assert_eq!(curator.save(&format!("name={NAME}"), marked_file(2)).await.deposit, 2);
    let (old_directory, old_disk) = (lab.back_up_directory(), lab.back_up(LAB));
    curator.deposit(3).await;
    curator.deposit(4).await;
    let seeds = [1, 2, 3, 4];
    lab.await_covered(&seeds).await;
    let found = traces(&lab.root(), 2);
    assert!(found.iter().all(|path| path.starts_with(lab.data(LAB))), "{found:?}");
    assert!(found.iter().any(|path| path.starts_with(lab.data(LAB).join("index"))));

    assert_eq!(
        Curator { token: "wrong".into(), ..curator.clone() }.delete("deposits/2").await,
        401
    );
    assert_eq!(curator.delete("deposits/5").await, 404);
    assert!(!succeeds(&lab, &["withdraw", "2"]), "it did not ask first");
    assert!(!curator.list().await.deposits[1].retired);
    assert!(succeeds(&lab, &["withdraw", "2", "3", "--yes"]));
    assert_eq!(curator.delete("deposits/2").await, 200);
    await_retired(&lab, &seeds, &[2, 3]).await;
    await_erased(&lab.root(), 2).await;
    assert_eq!(curator.post("name=again.mgf", marked_file(2)).await.unwrap().status, 409);

    // The backup has deposit 2 alive, and knows nothing of 3 and 4. The lab remembers by its disk.
    lab.mesh.kill(LAB);
    lab.restore_directory(old_directory);
    lab.mesh.restart(LAB).unwrap();
    assert_eq!(curator.deposit(5).await, 5);
    await_retired(&lab, &[1, 2, 3, 4, 5], &[2, 3]).await;

    lab.reboot(LAB, old_disk);
    let list = curator.list().await.deposits;
    assert_eq!(traces(&lab.root(), 2), [] as [PathBuf; 0], "it answered before it had erased");
    let names: Vec<_> = list.iter().map(|one| (&*one.name, one.restore.is_some())).collect();
    assert_eq!(
        names,
        [("1.mgf", false), ("", false), ("", false), ("4.mgf", true), ("5.mgf", true)]
    );
}

#[tokio::test]
async fn a_node_that_was_down_erases_a_withdrawn_deposit_and_refills_its_peer_without_it() {
    let mut lab = Lab::of_nodes(2).await;
    let [first, second] = [0, 1].map(|node| lab.curator(NODES[node]));
    first.save(&format!("name={NAME}"), marked_file(1)).await;
    first.deposit(2).await;
    second.await_holding(2).await;
    lab.mesh.kill(NODES[1]);
    withdraw_alone(&first, 1).await;
    await_retired(&lab, &[1, 2], &[1]).await;

    lab.reboot(NODES[0], wipe);
    assert!(!traces(&lab.data(NODES[1]), 1).is_empty());
    lab.mesh.restart(NODES[1]).unwrap();
    for node in [&first, &second] {
        node.await_holding(2).await;
        assert_eq!(node.list().await.deposits[1].name, "2.mgf");
    }
    assert_eq!(traces(&lab.root(), 1), [] as [PathBuf; 0]);
}

#[tokio::test]
async fn a_lab_leaves_by_itself_and_a_backup_of_the_directory_does_not_bring_it_back() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let backup = lab.back_up_directory();
    assert!(!succeeds(&lab, &["leave"]), "it did not ask first");
    assert!(succeeds(&lab, &["leave", "--yes"]));
    let is_empty = |coverage: &api::Coverage| coverage.covered.len() + coverage.missing.len() == 0;
    assert_eq!(lab.await_answer(&[1], is_empty).await.status, Status::Complete);
    assert_eq!(curator.delete("membership").await, 200);
    assert_eq!(curator.post("name=2.mgf", file(2)).await.unwrap().status, 403);

    lab.restore_directory(backup);
    let admin = lab.mesh.directory().unwrap();
    let has_left = async || match admin.roster().await {
        Ok(roster) if roster.labs[0].has_left => Ok(()),
        other => Err(format!("{other:?}")),
    };
    eventually(has_left).await;
}

#[tokio::test]
async fn a_gateway_that_missed_withdrawals_hears_of_them_from_the_lab() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    curator.deposit(2).await;
    lab.await_covered(&[1, 2]).await;

    lab.mesh.pause(GATEWAY);
    curator.deposit(3).await;
    for path in ["deposits/3", "deposits/1"] {
        assert_eq!(curator.delete(path).await, 200);
    }
    DIRECTORY.iter().for_each(|replica| lab.mesh.kill(replica));
    lab.mesh.resume(GATEWAY);
    await_retired(&lab, &[1, 2, 3], &[3, 1]).await;
}

#[tokio::test]
async fn a_withdrawal_that_one_node_of_two_missed_outlasts_a_restore() {
    let mut lab = Lab::of_nodes(2).await;
    let first = lab.curator(NODES[0]);
    first.deposit(1).await;
    let backup = lab.back_up_directory();
    lab.mesh.kill(NODES[1]);
    withdraw_alone(&first, 1).await;

    [NODES[0], GATEWAY].iter().for_each(|node| lab.mesh.kill(node));
    lab.restore_directory(backup);
    [NODES[1], GATEWAY].iter().for_each(|node| lab.mesh.restart(node).unwrap());
    let has_waited = async || {
        let coverage = lab.search(&[1]).await?.coverage;
        assert!(coverage.covered.is_empty(), "the withdrawn deposit is back: {coverage:?}");
        let log = fs::read_to_string(lab.mesh.folder.log(NODES[1])).unwrap();
        (log.matches("too few of the lab's nodes").count() >= 3).then_some(()).ok_or(log)
    };
    eventually(has_waited).await;

    lab.mesh.restart(NODES[0]).unwrap();
    let coverage = lab.await_covered(&[1]).await.coverage;
    assert_eq!(coverage.retired.get(LAB), Some(&vec![1]));
    eventually(async || first.client().withdraw(1, None).await.map_err(|it| it.to_string())).await;
}

#[tokio::test]
async fn no_withdrawal_waits_for_the_confirmation_of_another() {
    let mut lab = Lab::of_nodes(2).await;
    let first = lab.curator(NODES[0]);
    first.deposit(1).await;
    first.deposit(2).await;
    lab.mesh.kill(NODES[1]);
    let mut command = first.command("withdraw 1 2 --yes --retry-for 600").spawn().unwrap();
    await_retired(&lab, &[1, 2], &[1, 2]).await;
    lab.mesh.restart(NODES[1]).unwrap();
    assert!(command.wait().await.unwrap().success());
}

#[tokio::test]
async fn withdraw_does_not_pass_over_a_digest_that_a_silent_node_may_hold() {
    let mut lab = Lab::of_nodes(2).await;
    let first = lab.curator(NODES[0]);
    first.deposit(1).await;
    let withdraw = async || first.command("withdraw 0123456789ab --yes").output().await.unwrap();
    lab.mesh.kill(NODES[1]);
    let output = withdraw().await;
    assert!(!output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("may still appear"), "{output:?}");
    lab.mesh.restart(NODES[1]).unwrap();
    eventually(async || names_nothing(withdraw().await).then_some(()).ok_or("it is unsure".into()))
        .await;
}

/// Whether `withdraw` is sure that its short digest is no deposit's. It must fail either way.
fn names_nothing(output: std::process::Output) -> bool {
    assert!(!output.status.success(), "{output:?}");
    String::from_utf8_lossy(&output.stderr).contains("has no deposit whose digest starts with")
}

#[tokio::test]
async fn withdraw_does_not_pass_over_a_digest_that_may_be_on_its_way_in() {
    let lab = Lab::of_nodes(2).await;
    let curators = [NODES[0], NODES[1]].map(|node| lab.curator(node));
    let Curator { url, token, .. } = &curators[0];
    curators[0].deposit(1).await;
    let is_sure_at = async |curator: &Curator| {
        names_nothing(curator.command("withdraw 0123456789ab --yes").output().await.unwrap())
    };
    let comes_to_be_sure_at = async |curator| {
        eventually(async || is_sure_at(curator).await.then_some(()).ok_or("it fails".into())).await
    };
    for curator in &curators {
        comes_to_be_sure_at(curator).await;
        let mut upload = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        let head = format!(
            "POST /v1/deposits HTTP/1.1\r\nhost: lab\r\nauthorization: Bearer {token}\r\n\
             expect: 100-continue\r\ncontent-length: 1000\r\n\r\n"
        );
        upload.write_all(head.as_bytes()).unwrap();
        let mut status = [0; 12];
        upload.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 100");
        assert!(!is_sure_at(curator).await);
    }
    comes_to_be_sure_at(&curators[0]).await;
}

/// A firewall that rejects looks just like this, and behind it the node would go on answering.
#[tokio::test]
async fn removals_are_recorded_but_not_confirmed_while_the_other_nodes_port_is_closed() {
    let mut lab = Lab::of_nodes(2).await;
    let first = lab.curator(NODES[0]);
    first.deposit(1).await;
    first.deposit(2).await;
    lab.mesh.kill(NODES[1]);
    assert!(!succeeds(&lab, &["withdraw", "1", "2", "--yes", "--retry-for", "0"]));
    await_retired(&lab, &[1, 2], &[1, 2]).await;
    assert_eq!(first.delete("membership").await, 503);
    lab.mesh.restart(NODES[1]).unwrap();
    assert!(succeeds(&lab, &["leave", "--yes"]));
}

#[tokio::test]
async fn a_gateway_that_remembers_an_old_withdrawal_retires_no_new_deposit_of_that_number() {
    let mut lab = Lab::with(MeshOptions { network_faults: true, ..MeshOptions::default() }).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let (old_directory, old_disk) = (lab.back_up_directory(), lab.back_up(LAB));
    curator.deposit(2).await;
    assert_eq!(curator.delete("deposits/2").await, 200);
    await_retired(&lab, &[1, 2], &[2]).await;

    let cuts = vec![Cut { from: vec![GATEWAY.into()], to: DIRECTORY.map(String::from).into() }];
    Faults { cuts, ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
    lab.await_answer(&[1, 2], |coverage| coverage.stale_members).await;
    lab.mesh.pause(GATEWAY);
    lab.mesh.kill(LAB);
    lab.restore_directory(old_directory);
    lab.reboot(LAB, old_disk);
    curator.keep_accepting_losses();
    assert_eq!(curator.deposit(3).await, 2);

    // Each roll call finds the lab short of a retirement, and is followed by a hint.
    lab.mesh.resume(GATEWAY);
    let lease_refreshes =
        async || lab.mesh.metrics(GATEWAY).await.map(|all| all["lease_refreshes_total"]);
    let before = eventually(async || lease_refreshes().await.ok_or("no metrics".into())).await;
    eventually(async || match lease_refreshes().await {
        Some(calls) if calls >= before + 10.0 => Ok(()),
        calls => Err(format!("{calls:?} roll calls")),
    })
    .await;
    assert!(!curator.list().await.deposits[1].retired);
    Faults::default().save(&lab.mesh.folder.faults()).unwrap();
    let is_whole = |coverage: &api::Coverage| {
        coverage.covered.get(LAB) == Some(&2) && coverage.retired.is_empty()
    };
    lab.await_answer(&[1, 3], is_whole).await;
}

#[tokio::test]
async fn a_large_lab_that_restarts_answers_before_it_has_rewritten_its_index() {
    let options = MeshOptions { spectra_per_lab: 60_000, ..MeshOptions::default() };
    let mut lab = Lab::with(options).await;
    let curator = lab.curator(LAB);
    let number = curator.save(&format!("name={NAME}"), marked_file(1)).await.deposit;
    assert_eq!(curator.delete(&format!("deposits/{number}")).await, 200);
    let log = lab.mesh.folder.log(LAB);
    lab.reboot(LAB, |_| fs::write(&log, "").unwrap());

    let places = async || {
        let log = fs::read_to_string(&log).unwrap();
        let answers = log.find("every deposit is searchable");
        answers.zip(log.find("erased a withdrawn deposit")).ok_or(log)
    };
    let (answers, erased) = eventually(places).await;
    assert!(answers < erased);
    await_erased(&lab.data(LAB), 1).await;
}

#[tokio::test]
async fn a_withdrawal_that_is_repeated_by_digest_spares_the_deposit_that_has_got_its_number() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, backup) = (lab.curator(LAB), lab.back_up_directory());
    let digest = curator.save("name=1.mgf", file(1)).await.digest;
    assert_eq!(digest, curator.list().await.deposits[0].digest);
    let withdraw = ["withdraw", &digest[..12], "--yes"];
    assert!(succeeds(&lab, &withdraw));

    lab.mesh.kill(LAB);
    lab.restore_directory(backup);
    lab.reboot(LAB, wipe);
    curator.keep_accepting_losses();
    assert_eq!(curator.deposit(2).await, 1);
    assert!(!succeeds(&lab, &withdraw), "a short digest that names nothing records nothing");
    let refusal = curator.client().withdraw(1, Some(&digest)).await;
    assert!(
        matches!(&refusal, Err(client::Error::Rejected(it)) if it.status == 412),
        "{refusal:?}"
    );
    assert_eq!(curator.post("name=1.mgf", file(1)).await.unwrap().status, 409);
    assert_eq!(curator.decide("name=1.mgf&revive=0", file(1)).await, 428);
    assert_eq!(curator.having_looked().await.save("name=1.mgf&revive=0", file(1)).await.deposit, 2);
    assert!(succeeds(&lab, &withdraw));
    let list = curator.list().await.deposits;
    assert_eq!(Vec::from_iter(list.iter().map(|one| one.withdrawn)), [false, true]);
}
