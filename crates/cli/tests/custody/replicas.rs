//! Labs of several nodes.

use std::fs;
use std::process::Command;

use net::wan::{Faults, SlowLink};
use testbed::mesh::MeshOptions;

use crate::lab::*;

const A: &str = NODES[0];
const B: &str = NODES[1];
const C: &str = NODES[2];

#[tokio::test]
async fn either_of_two_disks_is_enough_for_searches_and_neither_for_deposits() {
    let mut lab = Lab::of_nodes(2).await;
    assert_eq!(lab.curator(A).deposit(1).await, 1);
    assert_eq!(lab.curator(B).deposit(2).await, 2);
    // The very moment after its receipt, a deposit loses the disk that took it.
    lab.mesh.kill(B);
    wipe(&lab.data(B));
    lab.await_covered(&[1, 2]).await;
    assert!(lab.curator(A).is_refused(3).await.contains("two"));

    lab.mesh.restart(B).unwrap();
    lab.curator(B).await_holding(2).await;
    assert_eq!(lab.curator(B).deposit(3).await, 3);
    lab.mesh.kill(A);
    lab.await_covered(&[1, 2, 3]).await;
    lab.await_vouching(&[1, 2, 3]).await;
}

#[tokio::test]
async fn three_nodes_take_deposits_with_one_down_and_it_catches_up() {
    let mut lab = Lab::of_nodes(3).await;
    lab.mesh.pause(C);
    assert_eq!(lab.curator(A).deposit(1).await, 1);
    lab.mesh.kill(C);
    assert_eq!(lab.curator(B).deposit(2).await, 2);
    lab.mesh.restart(C).unwrap();
    lab.curator(C).await_holding(2).await;

    lab.mesh.kill(A);
    lab.mesh.kill(B);
    lab.await_covered(&[1, 2]).await;
    lab.curator(C).is_refused(3).await;
}

#[tokio::test]
async fn one_node_of_three_cannot_vouch_alone() {
    let mut lab = Lab::of_nodes(3).await;
    lab.curator(A).deposit(1).await;
    lab.await_covered(&[1]).await;
    lab.mesh.kill(A);
    lab.await_vouching(&[1]).await;
    // For all that C can tell, A and B are taking deposits behind a partition.
    lab.mesh.kill(B);
    lab.await_missing(&[1], "unproven").await;
}

#[tokio::test]
async fn nodes_mend_each_others_logs_and_a_restored_file_reaches_both() {
    let mut lab = Lab::of_nodes(2).await;
    for seed in 1..=3 {
        lab.curator(A).deposit(seed).await;
    }
    lab.mesh.kill(A);
    lab.mesh.kill(B);
    for (node, seeds) in [(A, [1, 3]), (B, [2, 3])] {
        seeds.iter().for_each(|&seed| flip_a_bit(&log_file(&lab.data(node), &file(seed))));
        lab.mesh.restart(node).unwrap();
    }
    for node in [A, B] {
        assert_eq!(lab.curator(node).to_restore().await, [3]);
    }
    lab.await_missing(&[1, 2, 3], "damaged").await;

    assert_eq!(lab.curator(A).deposit(3).await, 3);
    lab.mesh.kill(A);
    lab.await_covered(&[1, 2, 3]).await;
}

#[tokio::test]
async fn a_deposit_is_not_recorded_while_only_one_disk_can_take_it() {
    let mut lab = Lab::of_nodes(2).await;
    // The peer answers, but cannot write.
    let drafts = lab.data(B).join("drafts");
    std::fs::remove_dir(&drafts).and_then(|()| std::fs::write(&drafts, [])).unwrap();
    assert!(lab.curator(A).is_refused(1).await.contains("two"));
    let roster = lab.mesh.directory().unwrap().roster().await.unwrap();
    assert_eq!(roster.labs[0].deposits, 0);

    lab.reboot(B, |_| std::fs::remove_file(&drafts).unwrap());
    assert_eq!(lab.curator(A).deposit(1).await, 1);
    assert!(log_file(&lab.data(B), &file(1)).exists());
}

#[tokio::test]
async fn the_second_node_knows_a_number_before_the_curator_does() {
    let mut lab = Lab::of_nodes(2).await;
    lab.curator(A).deposit(1).await;
    // Nobody is left who could tell B, and B will vouch for whatever it knows.
    lab.mesh.kill(A);
    lab.await_vouching(&[1]).await;
}

#[tokio::test]
async fn a_node_whose_peer_is_silent_gives_no_all_clear_and_no_false_alarm() {
    let mut lab = Lab::of_nodes(2).await;
    lab.curator(A).deposit(1).await;
    lab.curator(A).deposit(2).await;
    lab.mesh.pause(B);
    lab.reboot(A, wipe);
    // Until it has given up on its peer twice, and so has been through all that it lacks.
    let log = lab.mesh.folder.log(A);
    eventually(async || {
        if let Ok(reply) = lab.curator(A).get("/v1/deposits").await {
            assert_eq!(reply.status, 503, "{reply:?}");
        }
        let log = std::fs::read_to_string(&log).unwrap();
        assert!(!log.contains("must be restored"), "{log}");
        if log.matches("cannot refill").count() >= 2 { Ok(()) } else { Err(log) }
    })
    .await;
    assert_eq!(lab.curator(A).get("/healthz").await.unwrap().status, 503);
    lab.await_missing(&[1, 2], "behind").await;

    lab.mesh.resume(B);
    assert!(lab.curator(A).to_restore().await.is_empty());
    lab.curator(A).await_holding(2).await;
}

#[tokio::test]
async fn a_loss_is_named_once_the_last_peer_has_owned_to_it() {
    let mut lab = Lab::of_nodes(2).await;
    lab.curator(A).deposit(1).await;
    lab.curator(A).deposit(2).await;
    lab.mesh.kill(B);
    lab.reboot(A, wipe);
    lab.reboot(B, wipe);
    for node in [A, B] {
        assert_eq!(lab.curator(node).to_restore().await, [1, 2]);
    }
}

#[tokio::test]
async fn a_running_node_that_waits_for_a_silent_peer_says_so() {
    let mut lab = Lab::of_nodes(2).await;
    lab.curator(A).deposit(1).await;
    lab.curator(A).await_holding(1).await;
    // B's refill makes A read its file, long after A had caught up.
    flip_a_bit(&log_file(&lab.data(A), &file(1)));
    lab.reboot(B, wipe);
    lab.await_missing(&[1], "damaged").await;
    assert_eq!(lab.curator(A).to_restore().await, [1]);

    // For all that A can tell, B is getting its disk back.
    lab.mesh.kill(B);
    eventually(async || {
        let health = lab.curator(A).get("/healthz").await.unwrap();
        assert_eq!(health.status, 503, "{health:?}");
        let text = String::from_utf8_lossy(&health.body);
        if text.contains("may hold the only copy") { Ok(()) } else { Err(text.into_owned()) }
    })
    .await;
    assert!(problem(&lab.curator(A).get("/v1/deposits").await.unwrap()).contains("with its disk"));

    lab.mesh.restart(B).unwrap();
    assert_eq!(lab.curator(A).deposit(1).await, 1);
    eventually(async || match lab.curator(A).get("/healthz").await.unwrap() {
        health if health.status == 200 => Ok(()),
        health => Err(format!("{health:?}")),
    })
    .await;
}

#[tokio::test]
async fn a_refilling_node_never_tells_the_administrator_that_it_is_well() {
    let mut lab = Lab::of_nodes(2).await;
    lab.curator(A).deposit(1).await;
    lab.mesh.pause(B);
    lab.mesh.kill(A);
    let (directory, killed) = (lab.mesh.directory().unwrap(), std::time::Instant::now());
    lab.reboot(A, wipe);
    let report = async || {
        let since_the_kill = killed.elapsed();
        let asked = std::time::Instant::now();
        let mut last_check_ins = directory.last_check_ins().await.into_iter();
        let seen = last_check_ins
            .find(|seen| seen.node.name == A && seen.age + asked.elapsed() < since_the_kill);
        seen.map(|seen| seen.report.problem).ok_or("it has not checked in".to_owned())
    };
    assert!(eventually(report).await.is_some());

    lab.mesh.resume(B);
    eventually(async || report().await?.map_or(Ok(()), Err)).await;
}

#[tokio::test]
async fn a_deposit_may_take_long_to_cross_the_link_between_two_nodes() {
    let options = MeshOptions { lab_replicas: 2, network_faults: true, ..MeshOptions::default() };
    let lab = Lab::with(options).await;
    let slow_links = vec![SlowLink { nodes: vec![B.into()], mbit_per_s: 1.0 }];
    Faults { slow_links, ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
    lab.curator(A).deposit(1).await;
    let large = Vec::from_iter((2..18).flat_map(file));
    let reply = lab.curator(A).post("name=large.mgf", large.clone()).await.unwrap();
    assert_eq!(reply.status, 201, "{reply:?}");
    let megabits = fs::metadata(log_file(&lab.data(B), &large)).unwrap().len() * 8 / 1_000_000;
    assert!(megabits > 5, "{megabits} s are too few to test anything");
}

#[tokio::test]
async fn a_node_refills_from_another_peer_when_the_disk_of_the_first_hangs() {
    let mut lab = Lab::of_nodes(3).await;
    lab.mesh.kill(C);
    lab.curator(B).deposit(1).await;
    lab.curator(A).await_holding(1).await;
    // Opening a pipe blocks, as a dead file server does.
    let path = log_file(&lab.data(A), &file(1));
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
    lab.mesh.restart(C).unwrap();
    lab.curator(C).await_holding(1).await;
}
