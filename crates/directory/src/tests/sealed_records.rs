//! The older records, which only files hold.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use net::{Identity, Role};

use super::abandoned_disks::restart_all;
use super::cluster::*;
use crate::*;

pub const DEPOSITS: u32 = 60;

pub fn file(volume: u32) -> PathBuf {
    format!("records/0/{volume}").into()
}

pub fn snapshot_holds(disk: &Disk, seed: u32) -> bool {
    let digest = deposit(seed).digest;
    disk.0.get("snapshot").is_none_or(|bytes| bytes.windows(32).any(|some| some == digest))
}

/// The first twelve deposits of lab 0 are in no snapshot and no log.
pub async fn aged() -> Cluster {
    age(Cluster::start(3, 10).await).await
}

pub async fn age(cluster: Cluster) -> Cluster {
    let (lab, other, admin) = (cluster.lab(0), cluster.lab(1), cluster.admin());
    for seed in 1..=DEPOSITS {
        record(&lab, seed).await;
    }
    persist(|| admin.add_labs(vec![new_lab(1)])).await;
    let is_held = |slot| (1..=12).any(|seed| snapshot_holds(&cluster.copy_disk(slot), seed));
    for seed in 100.. {
        if !cluster.slots().any(is_held) {
            break;
        }
        assert!(seed < 3000, "the snapshots keep every record");
        persist(|| other.record_deposit(NewDeposit { bins: deposit(0).bins, ..deposit(seed) }))
            .await;
    }
    cluster
}

async fn assert_whole(cluster: &Cluster) {
    cluster.healed().await;
    for slot in cluster.slots() {
        assert_ledger(&cluster.lab_through(&[slot]), 1..=DEPOSITS).await;
    }
}

#[tokio::test]
async fn an_old_record_keeps_its_number_and_can_be_renamed_and_retired() {
    let mut cluster = aged().await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    assert_eq!(record(&lab, 2).await, 2);
    let names = [(deposit(3).digest, deposit(99).name)];
    persist(|| lab.name_deposits(&names)).await;
    persist(|| admin.retire_deposit("lab-0", 5)).await;
    restart_all(&mut cluster, None).await;
    assert_ledger(&lab, (1..=DEPOSITS).map(|seed| if seed == 3 { 99 } else { seed })).await;
    assert_eq!(persist(|| admin.roster()).await.labs[0].spectra, 10 * u64::from(DEPOSITS - 1));
}

#[tokio::test]
async fn the_retirement_of_an_old_record_comes_back_after_a_restore() {
    let mut cluster = aged().await;
    let (admin, gateway) = (cluster.admin(), cluster.client(&Identity::node(Role::Gateway, "g")));
    let backup = cluster.copy_disk(cluster.healed().await);
    persist(|| admin.retire_deposit("lab-0", 5)).await;
    let heard = persist(|| gateway.changes_since(Cursor::default())).await.revocations;
    restart_all(&mut cluster, Some(&backup)).await;
    persist(|| gateway.give_back(&heard)).await;
    let lab = cluster.lab(0);
    assert_eq!(persist(|| lab.ledger(0)).await.retired, [5]);
}

/// No read comes in between, which would fetch a file on its way.
#[tokio::test]
async fn every_disk_can_be_lost_in_turn() {
    let mut cluster = aged().await;
    for slot in cluster.slots() {
        cluster.restart(&[(slot, Some(&Disk::default()))]).await;
        cluster.healed().await;
    }
    assert_whole(&cluster).await;
}

#[tokio::test]
async fn a_replica_that_dies_while_it_fetches_has_no_snapshot_without_its_files() {
    let mut cluster = aged().await;
    let leader = cluster.healed().await;
    let away = (leader + 1) % 3;
    cluster.inlets[leader].bytes_per_second.store(20_000, Relaxed);
    cluster.restart(&[(away, Some(&Disk::default()))]).await;
    for files in [1, 5, 9] {
        eventually("files come", || (cluster.copy_disk(away).1.len() >= files).then_some(())).await;
        cluster.kill(away).await;
        let disk = cluster.copy_disk(away);
        assert!(
            !disk.0.contains_key("snapshot") || (0..3).all(|at| disk.1.contains_key(&file(at)))
        );
        cluster.boot(away).await;
    }
    cluster.inlets[leader].bytes_per_second.store(0, Relaxed);
    assert_whole(&cluster).await;
}

#[tokio::test]
async fn replicas_that_all_restart_with_other_files_damaged_mend_each_other() {
    let mut cluster = aged().await;
    let sound = cluster.copy_disk(0).1;
    for slot in cluster.slots() {
        cluster.kill(slot).await;
    }
    let path = |slot, volume| cluster.data_dir(slot).join(file(volume));
    let mut flipped = sound[&file(0)].clone();
    *flipped.last_mut().unwrap() ^= 1;
    fs::write(path(0, 0), flipped).unwrap();
    fs::write(path(0, 1), &sound[&file(1)][..100]).unwrap();
    fs::write(path(1, 2), &sound[&file(1)]).unwrap();
    fs::remove_dir_all(cluster.data_dir(2).join("records")).unwrap();
    restart_all(&mut cluster, None).await;
    let is_mended =
        |slot| (0..3).all(|at| cluster.copy_disk(slot).1.get(&file(at)) == sound.get(&file(at)));
    eventually("all are mended", || cluster.slots().all(is_mended).then_some(())).await;
    assert_whole(&cluster).await;
}

#[tokio::test]
async fn a_file_that_all_have_lost_keeps_no_replica_out_and_comes_back_from_its_lab() {
    let mut cluster = aged().await;
    let mut backup = cluster.copy_disk(cluster.healed().await);
    backup.1.remove(&file(1)).unwrap();
    cluster.restart(&[(0, Some(&backup)), (1, Some(&backup)), (2, Some(&Disk::default()))]).await;
    assert_eq!(
        persist(|| async { cluster.lab_through(&[2]).ledger(8).await }).await.count,
        DEPOSITS
    );
    let says_so = |slot| {
        let status = cluster.status(slot);
        !status.phase.is_serving() && status.waiting_for.contains("records/0/1")
    };
    eventually("all say so", || cluster.slots().all(says_so).then_some(())).await;

    let lab = cluster.lab_through(&[0]);
    while persist(|| lab.lost_volumes()).await != [1] {}
    let records =
        |seeds: [u32; 4]| seeds.map(|seed| (deposit(seed).digest, deposit(seed).reading)).to_vec();
    assert!(settled(|| lab.give_volume(1, records([5, 6, 8, 7]))).await.is_err());
    persist(|| lab.give_volume(1, records([5, 6, 7, 8]))).await;
    let names = [5, 6, 7, 8].map(|seed| (deposit(seed).digest, deposit(seed).name));
    persist(|| lab.name_deposits(&names)).await;
    assert_whole(&cluster).await;
}

#[tokio::test]
async fn a_copy_that_took_the_files_first_or_last_restores_every_record() {
    let mut cluster = aged().await;
    let (lab, slot) = (cluster.lab(0), cluster.healed().await);
    let early = cluster.copy_disk(slot);
    for seed in DEPOSITS + 1..=DEPOSITS + 6 {
        record(&lab, seed).await;
    }
    let is_written = || cluster.copy_disk(slot).1.contains_key(&file(DEPOSITS / VOLUME));
    eventually("there is a new file", || is_written().then_some(())).await;
    // These change nothing, and bring snapshots.
    for _ in 0..100 {
        persist(|| lab.publish(1)).await;
    }
    cluster.kill(slot).await;
    let late = cluster.copy_disk(slot);
    restart_all(&mut cluster, Some(&Disk(late.0, early.1))).await;
    assert_ledger(&lab, 1..=DEPOSITS + 6).await;
    restart_all(&mut cluster, Some(&Disk(early.0, late.1))).await;
    assert_whole(&cluster).await;
}

#[tokio::test]
async fn a_withdrawn_name_leaves_its_file_at_whatever_step_a_replica_stopped() {
    let mut cluster = aged().await;
    let (lab, away) = (cluster.lab(0), (cluster.healed().await + 1) % 3);
    cluster.kill(away).await;
    let before = cluster.copy_disk(away);
    cluster.boot(away).await;
    cluster.healed().await;
    persist(|| lab.withdraw(2)).await;
    let kept = Vec::from_iter((1..=DEPOSITS).filter(|seed| *seed != 2));
    let all_hold = |cluster: &Cluster, names: &[u32]| {
        cluster.slots().all(|slot| cluster.copy_disk(slot).names() == names).then_some(())
    };
    eventually("the name is gone", || all_hold(&cluster, &kept)).await;
    cluster.kill(away).await;
    let after = cluster.copy_disk(away);

    let mut with_draft = after.clone();
    with_draft.1.insert("records/draft".into(), before.1[&file(0)].clone());
    let mut damaged = before.clone();
    damaged.1.get_mut(&file(0)).unwrap().push(0);
    damaged.1.get_mut(&file(0)).unwrap()[40] ^= 1;
    let only_files = Disk([].into(), before.1.clone());
    let old_files = Disk(after.0, before.1.clone());
    let old_snapshot = Disk(before.0.clone(), after.1);
    for disk in [before, with_draft, damaged, only_files, old_files, old_snapshot] {
        cluster.restart(&[(away, Some(&disk))]).await;
        cluster.healed().await;
        eventually("the name is gone again", || all_hold(&cluster, &kept)).await;
    }
    persist(|| lab.leave()).await;
    eventually("the names of a lab that left are gone", || all_hold(&cluster, &[])).await;
}

#[tokio::test]
async fn a_replica_that_often_restarts_still_leaves_volumes_to_their_files() {
    let mut cluster = Cluster::start(1, 10).await;
    let lab = cluster.lab(0);
    for seed in 1..=VOLUME {
        record(&lab, seed).await;
    }
    let path = cluster.data_dir(0).join(file(0));
    let written = eventually("the file is there", || fs::File::open(&path).ok()).await;
    cluster.kill(0).await;
    written.set_modified(SystemTime::now() - Duration::from_secs(24 * 60 * 60)).unwrap();
    cluster.boot(0).await;
    // Publishing again changes nothing, and brings snapshots.
    for round in 0.. {
        persist(|| lab.publish(1)).await;
        if round > 30 && !snapshot_holds(&cluster.copy_disk(0), 1) {
            break;
        }
        assert!(round < 3000, "the snapshots keep the volume");
    }
    assert_ledger(&lab, 1..=VOLUME).await;
}
