//! Raising the level, among replicas and members of two releases.

use std::sync::Arc;
use std::time::Duration;

use net::{Endpoint, Identity, Level, Role, WireVersions};
use tempfile::TempDir;

use super::cluster::*;
use crate::*;

const OLD: u16 = WireVersions::SPOKEN.oldest;
const DROPPED: [u16; 2] = [Level::FIRST, Level::SECOND];
const NEW: u16 = OLD + 1;

async fn upgrade(cluster: &mut Cluster, slot: usize, newest: u16) {
    cluster.newest[slot] = newest;
    cluster.restart(&[(slot, None)]).await;
    cluster.healed().await;
}

fn keep_checking_in(cluster: &Cluster, node: &Endpoint) -> (TempDir, Arc<HeldRevocations>) {
    let folder = tempfile::tempdir().unwrap();
    let held = HeldRevocations::open(folder.path(), node, &[]).unwrap();
    let client = DirectoryClient::new(node.clone(), cluster.addresses.clone());
    let board = NoticeBoard::new(node.clone());
    tokio::spawn(check_in::forever(node.clone(), client, held.clone(), board, Default::default));
    (folder, held)
}

#[tokio::test]
async fn a_mesh_begins_at_the_newest_level_of_its_authority_and_its_replicas() {
    for (authority, last, level) in
        [(NEW, NEW, NEW), (NEW, OLD, OLD), (OLD, NEW, OLD), (Level::FIRST, NEW, OLD)]
    {
        let cluster = Cluster::of_levels(authority, vec![NEW, NEW, last], 1000).await;
        let admin = cluster.admin();
        assert_eq!(persist(|| admin.roster()).await.level, level);
    }
}

#[tokio::test]
async fn the_level_rises_only_when_every_replica_answers_and_supports_it() {
    let mut cluster = Cluster::of_levels(OLD, vec![OLD; 3], 1000).await;
    let admin = cluster.admin();
    let refusal = async || settled(|| admin.raise_level(NEW)).await.unwrap_err().to_string();
    upgrade(&mut cluster, 0, NEW).await;
    assert!(refusal().await.contains("slots [1, 2]"));
    for slot in 1..3 {
        upgrade(&mut cluster, slot, NEW).await;
    }
    cluster.kill(1).await;
    assert!(refusal().await.contains("slots [1]"));
    assert_eq!(persist(|| admin.roster()).await.level, OLD);

    cluster.boot(1).await;
    cluster.healed().await;
    let lab = cluster.lab(0);
    assert!(matches!(settled(|| lab.raise_level(NEW)).await, Err(DirectoryError::Forbidden(_))));
    for level in [NEW, NEW, OLD] {
        persist(|| admin.raise_level(level)).await;
        assert_eq!(persist(|| admin.roster()).await.level, NEW);
    }
}

#[tokio::test]
async fn even_a_lab_that_lags_gives_the_level_back_after_a_restore() {
    let mut cluster = Cluster::of_levels(OLD, vec![OLD], 1000).await;
    let (admin, lab) = (cluster.admin(), with_newest(OLD, &cluster.endpoint(&lab_identity(0))));
    let backup = cluster.copy_disk(0);
    let _kept = keep_checking_in(&cluster, &lab);
    upgrade(&mut cluster, 0, NEW).await;
    persist(|| admin.raise_level(NEW)).await;
    eventually("the lab hears", || (lab.level().heard() == NEW).then_some(())).await;
    let reports = admin.last_check_ins().await;
    assert_eq!(reports[0].report.build, lab.build());

    cluster.restart(&[(0, Some(&backup))]).await;
    persist(|| async {
        let is_back = admin.roster().await?.level == NEW;
        is_back.then_some(()).ok_or_else(|| DirectoryError::unavailable("the level is not back"))
    })
    .await;
}

#[tokio::test]
async fn a_gateway_that_is_too_old_hears_so_and_reads_nothing() {
    let mut cluster = Cluster::of_levels(OLD, vec![OLD], 1000).await;
    upgrade(&mut cluster, 0, NEW).await;
    let gateway = cluster.endpoint(&Identity::node(Role::Gateway, "g"));
    let (admin, old) = (cluster.admin(), with_newest(OLD, &gateway));
    let client = |node| DirectoryClient::new(node, cluster.addresses.clone());
    let (of_old, of_new) = (client(old.clone()), client(with_newest(NEW, &old)));
    persist(|| of_old.changes_since(Cursor::default())).await;

    persist(|| admin.raise_level(NEW)).await;
    let _kept = keep_checking_in(&cluster, &old);
    eventually("the gateway hears", || (old.level().heard() == NEW).then_some(())).await;
    let refusal = of_old.changes_since(Cursor::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("too old"), "{refusal}");
    persist(|| of_new.changes_since(Cursor::default())).await;
}

#[tokio::test]
async fn a_disk_of_a_dropped_level_is_raised_before_its_era_ends() {
    for level in DROPPED {
        let mut cluster = Cluster::of_levels(level, vec![level; 3], 1000).await;
        let lab = cluster.lab(0);
        cluster.newest = vec![NEW; 3];
        cluster.restart(&[(0, None), (1, None), (2, None)]).await;
        let admin = cluster.admin();
        assert_eq!(persist(|| admin.roster()).await.level, OLD);
        assert_eq!(persist(|| lab.numbers_in_doubt()).await, Some(1..1));
    }
}

#[tokio::test]
async fn members_find_that_a_mesh_serves_at_a_dropped_level() {
    for level in DROPPED {
        let cluster = Cluster::of_levels(level, vec![level], 1000).await;
        let (admin, lab) = (cluster.admin(), cluster.endpoint(&lab_identity(0)));
        let refusal = settled(|| admin.roster()).await.unwrap_err().to_string();
        assert!(refusal.contains("admin raise-level"), "{refusal}");
        let _kept = keep_checking_in(&cluster, &lab);
        let found = tokio::time::timeout(Duration::from_secs(60), lab.level().found_dropped());
        found.await.unwrap();
    }
}
