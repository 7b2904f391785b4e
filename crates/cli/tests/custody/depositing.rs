//! The deposit API, and deposits that are interrupted.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use api::SearchLog;
use futures::future::join_all;
use net::wan::{Cut, Faults};
use testbed::mesh::MeshOptions;

use crate::lab::*;

#[tokio::test]
async fn a_deposit_is_all_or_nothing_and_the_same_bytes_keep_their_number() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    let refused = curator.post("name=run.mgf", faulty_file(1)).await.unwrap();
    assert_eq!(refused.status, 400);
    assert!(["run.mgf", "nameless", "skip"].iter().all(|word| problem(&refused).contains(word)));
    assert!(curator.list().await.deposits.is_empty());

    let first = curator.save("name=run.mgf&skip_invalid=true", faulty_file(1)).await;
    assert_eq!((first.deposit, first.spectra, first.skipped), (1, SPECTRA.into(), 1));
    assert!(first.problems[0].contains("nameless"));
    assert_eq!(curator.save("name=run.mgf", faulty_file(1)).await, first);

    assert_eq!(join_all([2; 8].map(|seed| curator.deposit(seed))).await, [2; 8]);
    assert_eq!(curator.post("name=other.mgf", file(2)).await.unwrap().status, 200);
    assert_eq!(curator.list().await.deposits.len(), 2);
    lab.await_covered(&[1, 2]).await;
}

#[tokio::test]
async fn a_deposit_whose_record_timed_out_gets_one_number_when_it_is_sent_again() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    DIRECTORY[..2].iter().for_each(|replica| lab.mesh.pause(replica));
    assert!(curator.is_refused(2).await.contains("may still appear"));
    DIRECTORY[..2].iter().for_each(|replica| lab.mesh.resume(replica));
    assert_eq!(curator.deposit(2).await, 2);
    lab.await_covered(&[1, 2]).await;
    assert_eq!(curator.list().await.deposits.len(), 2);
}

#[tokio::test]
async fn a_log_that_is_restored_beside_the_directory_waits_for_its_curator() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, empty_directory) = (lab.curator(LAB), lab.back_up_directory());
    for seed in 1..=3 {
        curator.deposit(seed).await;
    }
    lab.mesh.kill(LAB);
    std::fs::remove_file(log_file(&lab.data(LAB), &file(1))).unwrap();
    std::fs::remove_file(lab.data(LAB).join("ledger")).unwrap();
    lab.restore_directory(empty_directory);
    lab.mesh.restart(LAB).unwrap();
    let list = curator.list().await;
    assert_eq!((list.deposits.len(), list.set_aside.len()), (0, 2));
    let succeeds = async |line| curator.command(line).output().await.unwrap().status.success();
    assert!(!succeeds("lab settle --adopt").await);
    assert!(curator.list().await.deposits.is_empty());
    assert!(succeeds("lab settle --adopt --accept-loss").await);
    lab.await_covered(&[2, 3]).await;
    assert!(curator.list().await.set_aside.is_empty());
}

#[tokio::test]
async fn kills_amid_deposits_and_merges_lose_none_and_repeat_none() {
    const CURATORS: u32 = 4;
    const EACH: u32 = 15;
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    let depositing = join_all((0..CURATORS).map(async |first| {
        let mut saved = Vec::new();
        for seed in (0..EACH).map(|n| first * EACH + n) {
            saved.push((curator.deposit(seed).await, seed));
        }
        saved
    }));
    // Each kill follows the lab's progress and not the clock, so that all fall amid deposits.
    let killing = async {
        for round in 0..12 {
            while curator.list().await.deposits.len() < round * 4 {}
            tokio::time::sleep(Duration::from_micros(round as u64 * 900)).await;
            lab.mesh.restart(LAB).unwrap();
        }
    };
    let (saved, ()) = tokio::join!(depositing, killing);
    let by_number: BTreeMap<u32, u32> = saved.into_iter().flatten().collect();
    assert!(by_number.keys().copied().eq(1..=CURATORS * EACH));
    lab.await_covered(&by_number.into_values().collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn a_lab_vouches_for_itself_only_if_it_has_read_the_directory_since_it_booted() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let restore = lab.back_up(LAB);
    curator.deposit(2).await;
    lab.await_covered(&[1, 2]).await;
    lab.await_vouching(&[1, 2]).await;

    lab.reboot(LAB, restore);
    eventually(async || curator.get("/healthz").await.map_err(|error| error.to_string())).await;
    curator.is_refused(3).await;
    let answer = lab.await_answer(&[1, 2], |_| true).await;
    assert!(answer.coverage.missing.contains_key(LAB));
}

#[tokio::test]
async fn a_curator_sees_who_searched() {
    let lab = Lab::of_nodes(1).await;
    lab.curator(LAB).deposit(1).await;
    lab.await_covered(&[1]).await;
    let mut command = Command::new(env!("CARGO_BIN_EXE_spectramesh"));
    command.args(["lab", "log", "--json", "--lab", LAB, "--mesh"]).arg(lab.mesh.folder.path());
    let log: SearchLog = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    assert_eq!(log.searchers[0].researcher, lab.mesh.file.researchers[0].name);
    assert!(log.searchers.iter().map(|row| row.spectra).sum::<u64>() >= 3);
}

#[tokio::test]
async fn a_lab_that_missed_the_directorys_last_words_hears_them_from_a_gateway() {
    let mut lab = Lab::with(MeshOptions { network_faults: true, ..MeshOptions::default() }).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    lab.await_covered(&[1]).await;

    // Records still get there, and no reply gets back. Nodes take up to 50 ms to notice the cut.
    let cut = Cut { from: DIRECTORY.map(String::from).into(), to: vec![LAB.into()] };
    Faults { cuts: vec![cut], ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let directory = lab.mesh.directory().unwrap();
    let second = async {
        while directory.roster().await.unwrap().labs[0].deposits < 2 {}
        curator.is_refused(3).await
    };
    tokio::join!(curator.is_refused(2), second);
    assert_eq!(directory.roster().await.unwrap().labs[0].deposits, 3);
    directory.retire_deposit(LAB, 1).await.unwrap();

    // The lab does not know the two numbers, so no answer may count them yet.
    lab.await_answer(&[1], |coverage| coverage.retired.contains_key(LAB)).await;
    lab.await_vouching(&[1]).await;
    let coverage = lab.await_covered(&[1]).await.coverage;
    assert_eq!(coverage.retired.get(LAB), Some(&vec![1]));
    assert!(!curator.list().await.deposits[0].retired, "a gateway has retired a deposit");

    Faults::default().save(&lab.mesh.folder.faults()).unwrap();
    DIRECTORY.iter().for_each(|replica| lab.mesh.restart(replica).unwrap());
    let coverage = lab.await_covered(&[1, 2, 3]).await.coverage;
    assert_eq!(coverage.retired.get(LAB), Some(&vec![1]));
}

#[tokio::test]
async fn a_lab_that_must_vouch_stays_covered_while_it_takes_deposits() {
    let lab = Lab::with(MeshOptions { network_faults: true, ..MeshOptions::default() }).await;
    let (curator, seeds) = (lab.curator(LAB), [1, 2, 3, 4]);
    curator.deposit(1).await;
    lab.await_covered(&[1]).await;
    let cut = Cut { from: DIRECTORY.map(String::from).into(), to: vec![GATEWAY.into()] };
    Faults { cuts: vec![cut], ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
    lab.await_answer(&[1], |coverage| coverage.stale_members).await;

    for count in 2..=seeds.len() {
        curator.deposit(seeds[count - 1]).await;
        let missing = lab.search(&seeds[..count]).await.unwrap().coverage.missing;
        assert!(missing.get(LAB).is_none_or(|reason| reason != "unproven"), "{missing:?}");
    }
    lab.await_covered(&seeds).await;
}
