//! A backup of a leader that was cut off ends in entries that were never committed. After a restore
//! they take revisions that the other replicas had given to other changes.

use std::time::Duration;

use net::{Identity, Role};
use tokio::task::JoinSet;

use super::cluster::*;
use crate::*;

/// The slot of a leader that is cut off, and its disk, on which four deposits are uncommitted.
async fn cluster_with_a_tail() -> (Cluster, usize, Disk) {
    loop {
        let cluster = Cluster::start(3, 1000).await;
        let leader = cluster.healed().await;
        let (lab, mut calls) = (cluster.lab_through(&[leader]), JoinSet::new());
        assert_ledger(&lab, []).await;
        cluster.isolate(&[leader]);
        for seed in 1..=4 {
            let lab = lab.clone();
            calls.spawn(async move { lab.record_deposit(deposit(seed)).await });
        }
        let has_given_up = || (!cluster.status(leader).phase.is_serving()).then_some(());
        eventually("the leader misses the others", has_given_up).await;
        // On a busy machine it may have noticed the cut first, or the cut may have come late.
        let [own, next, last] = [0, 1, 2].map(|step| cluster.copy_disk((leader + step) % 3));
        if own.names().len() == 4 && next.names().is_empty() && last.names().is_empty() {
            return (cluster, leader, own);
        }
    }
}

#[tokio::test]
async fn no_cursor_of_the_lost_history_is_trusted_although_its_revision_is_there() {
    let (mut cluster, leader, backup) = cluster_with_a_tail().await;
    cluster.kill(leader).await;
    cluster.isolate(&[]);
    let (admin, gateway) = (cluster.admin(), cluster.client(&Identity::node(Role::Gateway, "g")));
    persist(|| admin.add_labs(vec![new_lab(1)])).await;
    let read = persist(|| gateway.changes_since(Cursor::default())).await.cursor;
    let check_in = |cursor| gateway.check_in(NodeStatus::default(), cursor, Duration::ZERO);
    let heard = loop {
        let heard = persist(|| check_in(Cursor::default())).await.cursor;
        if heard.revision == read.revision {
            break heard;
        }
    };

    cluster.restart(&[0, 1, 2].map(|slot| (slot, Some(&backup)))).await;
    let whole = persist(|| gateway.changes_since(Cursor::default())).await;
    assert!(whole.cursor.revision > read.revision && whole.labs[0].new_bins.len() == 4);
    assert_eq!(settled(|| gateway.changes_since(read)).await, Err(DirectoryError::Rewound));
    assert_eq!(gateway.glance(read).await, None);
    assert!(!gateway.has_no_labs_beyond(Census { cursor: read, labs: 2 }).await);
    assert!(persist(|| check_in(heard)).await.has_gone_back);
    let reinstate = || Amendment::SetSuspended { lab: "lab-0".into(), suspended: false };
    let late_copy = settled(|| admin.amend_after(read, reinstate())).await;
    assert_eq!(late_copy, Err(DirectoryError::Overtaken));
}
