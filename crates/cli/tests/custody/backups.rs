//! Every directory replica is put back from a backup.

use std::fs;

use net::wan::{Cut, Faults, SlowLink};
use testbed::mesh::MeshOptions;

use crate::lab::*;

/// Every answer from now on must cover all of `seeds` or none, and in the end all.
async fn assert_never_stale(lab: &Lab, seeds: &[u32]) {
    let is_settled = |coverage: &api::Coverage| match coverage.covered.get(LAB) {
        Some(&count) => {
            assert_eq!(count as usize, seeds.len(), "a stale answer");
            !coverage.stale_members
        }
        None => false,
    };
    lab.await_answer(seeds, is_settled).await;
}

fn has_logged_the_loss(lab: &Lab, node: &str) -> Result<(), String> {
    let log = fs::read_to_string(lab.mesh.folder.log(node)).unwrap();
    let is_loud = |line: &str| line.contains("ERROR") && line.contains("has gone back");
    if log.lines().any(is_loud) { Ok(()) } else { Err(format!("{node} has said nothing")) }
}

#[tokio::test]
async fn a_running_gateway_and_lab_notice_even_once_the_revision_has_caught_up() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let backup = lab.back_up_directory();
    curator.deposit(2).await;
    curator.deposit(3).await;
    lab.await_covered(&[1, 2, 3]).await;

    [GATEWAY, LAB].iter().for_each(|node| lab.mesh.pause(node));
    lab.restore_directory(backup);
    let admin = lab.mesh.directory().unwrap();
    for serial in 1..=20 {
        eventually(async || admin.revoke_certificate(serial).await.map_err(|e| e.to_string()))
            .await;
    }
    [GATEWAY, LAB].iter().for_each(|node| lab.mesh.resume(node));

    assert_eq!(curator.deposit(4).await, 4);
    lab.await_covered(&[1, 2, 3, 4]).await;
    for node in [GATEWAY, LAB] {
        eventually(async || has_logged_the_loss(&lab, node)).await;
    }
    let is_noted = async || match admin.roster().await {
        Ok(roster) if roster.loss_reported_by.is_some() => Ok(()),
        other => Err(format!("{other:?}")),
    };
    eventually(is_noted).await;
}

#[tokio::test]
async fn a_gateway_that_remembers_nothing_waits_for_a_lab_that_is_down() {
    let mut lab = Lab::of_nodes(2).await;
    let curator = lab.curator(LAB);
    let backup = lab.back_up_directory();
    for seed in [3, 1, 2] {
        curator.deposit(seed).await;
    }

    let nodes = [GATEWAY, NODES[0], NODES[1]];
    nodes.iter().for_each(|node| lab.mesh.kill(node));
    lab.restore_directory(backup);
    lab.mesh.restart(nodes[0]).unwrap();
    let first = lab.await_answer(&[3, 1, 2], |_| true).await;
    assert_eq!(first.coverage.missing.get(LAB).map(String::as_str), Some("unreachable"));

    // One node of two that has been down may have missed a withdrawal, so it waits for the other.
    // That one's disk need not be left.
    lab.mesh.restart(NODES[1]).unwrap();
    lab.reboot(NODES[0], wipe);
    assert_never_stale(&lab, &[3, 1, 2]).await;
}

#[tokio::test]
async fn a_lab_that_the_directory_has_forgotten_joins_it_again() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(2).await;
    curator.deposit(1).await;
    for node in DIRECTORY {
        lab.mesh.kill(node);
        wipe(&lab.data(node));
    }
    DIRECTORY.iter().for_each(|node| lab.mesh.restart(node).unwrap());
    assert_eq!(curator.deposit(3).await, 3);
    assert_eq!(curator.deposit(1).await, 2);
    let roster = lab.mesh.directory().unwrap().roster().await.unwrap();
    assert_eq!((roster.labs[0].deposits, roster.labs[0].is_confirmed), (3, true));
}

#[tokio::test]
async fn a_lab_that_has_recorded_again_is_searched_though_the_directory_is_gone_at_once() {
    let mut lab = Lab::with(MeshOptions { network_faults: true, ..MeshOptions::default() }).await;
    let backup = lab.back_up_directory();
    lab.curator(LAB).deposit(1).await;
    lab.mesh.kill(LAB);
    lab.restore_directory(backup);

    // On this link, the lab's next read is answered well after the directory has its record.
    let slow_links = vec![SlowLink { nodes: vec![LAB.into()], mbit_per_s: 0.01 }];
    let faults = lab.mesh.folder.faults();
    Faults { slow_links, ..Faults::default() }.save(&faults).unwrap();
    lab.mesh.restart(LAB).unwrap();
    let admin = lab.mesh.directory().unwrap();
    let is_recorded = async || match admin.roster().await {
        Ok(roster) if roster.labs[0].deposits == 1 => Ok(()),
        other => Err(format!("{other:?}")),
    };
    eventually(is_recorded).await;
    let cuts = vec![Cut { from: vec![LAB.into()], to: DIRECTORY.map(String::from).into() }];
    Faults { cuts, ..Faults::default() }.save(&faults).unwrap();
    lab.await_covered(&[1]).await;
}
