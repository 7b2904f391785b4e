//! A directory whose replicas all restart, on their own disks or on a backup.

use std::time::Duration;

use net::{Identity, Role};

use super::cluster::*;
use crate::*;

async fn restart(cluster: &mut Cluster, disk: Option<&Disk>) {
    cluster.kill(0).await;
    disk.inspect(|disk| cluster.swap_disk(0, disk));
    cluster.boot(0).await;
}

fn restoration(first: u32, seeds: impl IntoIterator<Item = u32>) -> Restoration {
    let mut restoration = Restoration { first, confirms: true, ..Restoration::default() };
    seeds.into_iter().for_each(|seed| restoration.push(deposit(seed)));
    restoration
}

#[tokio::test]
async fn a_cursor_outlives_a_restart_and_not_a_backup_whose_revision_has_caught_up() {
    let mut cluster = Cluster::start(1, 1000).await;
    let (lab, gateway) = (cluster.lab(0), cluster.client(&Identity::node(Role::Gateway, "g")));
    let backup = cluster.copy_disk(0);
    record(&lab, 1).await;
    let seen = persist(|| gateway.changes_since(Cursor::default())).await.cursor;
    let check_in = || gateway.check_in(NodeStatus::default(), seen, Duration::from_secs(60));

    restart(&mut cluster, None).await;
    persist(|| gateway.changes_since(seen)).await;
    assert!(!persist(check_in).await.has_gone_back);

    restart(&mut cluster, Some(&backup)).await;
    let admin = cluster.admin();
    for serial in 1..=5 {
        persist(|| admin.revoke_certificate(serial)).await;
    }
    assert!(persist(|| admin.roster()).await.revision > seen.revision);
    assert_eq!(settled(|| gateway.changes_since(seen)).await, Err(DirectoryError::Rewound));
    let news = persist(check_in).await;
    assert!(news.has_gone_back);
    let revoked = news.revocations.into_iter().map(|sealed| sealed.revocation);
    let level = Revocation::Level(net::WireVersions::SPOKEN.newest);
    let member = Revocation::Member(new_lab(0).id, new_lab(0).name, new_lab(0).contact);
    assert!(revoked.eq([level, member].into_iter().chain((1..=5).map(Revocation::Certificate))));
}

#[tokio::test]
async fn the_first_page_after_a_restore_has_the_retirements_that_its_reader_holds() {
    let mut cluster = Cluster::start(1, 1000).await;
    let (identity, folder) = (Identity::node(Role::Gateway, "g"), tempfile::tempdir().unwrap());
    let held = HeldRevocations::open(folder.path(), &cluster.endpoint(&identity), &[]).unwrap();
    let (admin, gateway) = (cluster.admin(), cluster.client(&identity));
    let first_page = || async { ChangeFeed::new(gateway.clone(), held.clone()).next_page().await };
    record(&cluster.lab(0), 1).await;
    let backup = cluster.copy_disk(0);
    persist(|| admin.retire_deposit("lab-0", 1)).await;
    held.merge(&persist(first_page).await.revocations);

    restart(&mut cluster, Some(&backup)).await;
    assert_eq!(persist(first_page).await.labs[0].retired, [1]);
}

#[tokio::test]
async fn a_lab_is_in_doubt_after_a_restart_and_takes_no_number_before_it_has_looked() {
    let mut cluster = Cluster::start(1, 1000).await;
    let (lab, gateway) = (cluster.lab(0), cluster.client(&Identity::node(Role::Gateway, "g")));
    let is_confirmed =
        async || persist(|| gateway.changes_since(Cursor::default())).await.labs[0].is_confirmed;
    let before = lab.in_era(persist(|| lab.ledger(0)).await.era);
    persist(|| before.restore(restoration(1, []), 0)).await;
    assert!(is_confirmed().await);

    restart(&mut cluster, None).await;
    assert_eq!(settled(|| before.record_deposit(deposit(1))).await, Err(DirectoryError::NewEra));
    assert_eq!(
        settled(|| before.restore(restoration(1, []), 0)).await,
        Err(DirectoryError::NewEra)
    );
    assert!(!is_confirmed().await);

    let now = lab.in_era(persist(|| lab.ledger(0)).await.era);
    assert!(settled(|| now.restore(restoration(2, [2]), 0)).await.is_err());
    assert!(!is_confirmed().await);
    // Another of the lab's nodes has made a start. The rest takes several calls.
    persist(|| now.restore(Restoration { confirms: false, ..restoration(1, [1]) }, 0)).await;
    let all = Restoration { retired: vec![300, 2], ..restoration(1, 1..=300) };
    persist(|| now.restore(all.clone(), 299)).await;
    let view = persist(|| gateway.changes_since(Cursor::default())).await.labs.remove(0);
    assert_eq!((view.is_confirmed, view.new_bins.len(), view.retired), (true, 300, vec![300, 2]));
    assert_eq!(view.deposits, 299);
    assert_ledger(&lab, 1..=300).await;
}

#[tokio::test]
async fn gateways_count_only_published_deposits_even_after_a_restart_from_a_snapshot() {
    let mut cluster = Cluster::start(1, 10).await;
    let (lab, gateway) = (cluster.lab(0), cluster.client(&Identity::node(Role::Gateway, "g")));
    record(&lab, 1).await;
    for seed in 2..=30 {
        persist(|| lab.record_deposit(deposit(seed))).await;
    }
    assert!(settled(|| lab.publish(31)).await.is_err());
    eventually("a snapshot", || cluster.copy_disk(0).0.contains_key("snapshot").then_some(()))
        .await;
    restart(&mut cluster, None).await;
    assert_eq!(persist(|| gateway.changes_since(Cursor::default())).await.labs[0].deposits, 1);
    persist(|| lab.publish(30)).await;
    persist(|| lab.publish(2)).await;
    assert_eq!(persist(|| gateway.changes_since(Cursor::default())).await.labs[0].deposits, 30);
}

#[tokio::test]
async fn a_replica_whose_snapshot_is_from_a_history_that_was_given_up_stays_out() {
    let mut cluster = Cluster::start(3, 10).await;
    let (lab, backup) = (cluster.lab(0), cluster.copy_disk(cluster.healed().await));
    for seed in 1..=30 {
        record(&lab, seed).await;
    }
    let has_snapshot = |disk: &Disk| disk.0.contains_key("snapshot");
    let later = eventually("a snapshot", || Some(cluster.copy_disk(0)).filter(has_snapshot)).await;
    for slot in 0..3 {
        cluster.kill(slot).await;
        cluster.swap_disk(slot, &backup);
    }
    for slot in 0..3 {
        cluster.boot(slot).await;
    }
    let follower = (cluster.healed().await + 1) % 3;
    cluster.kill(follower).await;
    cluster.swap_disk(follower, &later);
    cluster.boot(follower).await;
    let asks =
        || cluster.status(follower).waiting_for.contains("empty its `data_dir`").then_some(());
    eventually("it asks for its operator", asks).await;
    assert_ledger(&lab, []).await;
}

#[tokio::test]
async fn only_a_lab_that_is_known_to_be_new_starts_confirmed() {
    let cluster = Cluster::start(1, 1000).await;
    let admin = cluster.admin();
    for id in [0, 1] {
        persist(|| admin.add_new_lab(new_lab(id))).await;
    }
    let labs = persist(|| admin.roster()).await.labs;
    assert_eq!([labs[0].is_confirmed, labs[1].is_confirmed], [false, true]);
}

#[tokio::test]
async fn an_era_ends_with_the_counts_that_its_history_has_kept() {
    // With snapshots so often, the ends must outlast the log.
    let mut cluster = Cluster::start(1, 4).await;
    let (lab, gateway) = (cluster.lab(0), cluster.client(&Identity::node(Role::Gateway, "g")));
    let ends = async || persist(|| gateway.era_ends()).await;
    let count_at_end = async |era| ends().await.1.of(era).map(|counts| counts["lab-0"]);
    record(&lab, 1).await;
    let (first, backup) = (ends().await.0, cluster.copy_disk(0));
    record(&lab, 2).await;
    persist(|| lab.record_deposit(deposit(3))).await;

    restart(&mut cluster, None).await;
    for seed in 3..20 {
        record(&lab, seed).await;
    }
    let second = ends().await.0;
    restart(&mut cluster, None).await;
    assert_eq!((count_at_end(first).await, count_at_end(second).await), (Some(2), Some(19)));

    restart(&mut cluster, Some(&backup)).await;
    assert_eq!((count_at_end(first).await, count_at_end(second).await), (Some(1), None));
    assert!(matches!(settled(|| lab.era_ends()).await, Err(DirectoryError::Forbidden(_))));
}
