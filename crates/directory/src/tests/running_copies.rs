//! A backup of a running replica may take the snapshot first, and the log after it has been cut.

use super::cluster::*;

const SNAPSHOT_EVERY: u64 = 40;

/// Such a backup, taken across so many `snapshots`, and the count of deposits before it began.
async fn copy_across(cluster: &Cluster, snapshots: u64) -> (Disk, u32) {
    let (lab, mut count) = (cluster.lab(0), 0);
    let mut pass_snapshot = async |nth: u64| {
        let end = nth * SNAPSHOT_EVERY;
        while cluster.status(0).last_log_index < end + SNAPSHOT_EVERY / 2 {
            count = record(&lab, count + 1).await;
        }
        let is_cut = || cluster.purged(0) >= Some(end - SNAPSHOT_EVERY / 2);
        eventually("the log is cut", || is_cut().then_some(())).await;
        count
    };
    let before = pass_snapshot(1).await;
    let first = cluster.copy_disk(0).0.remove("snapshot").unwrap();
    for later in 1..=snapshots {
        pass_snapshot(1 + later).await;
    }
    // The file is written in order, so the cut is in it once this is.
    record(&lab, count + 1).await;
    let mut backup = cluster.copy_disk(0);
    backup.0.insert("snapshot", first);
    (backup, before)
}

#[tokio::test]
async fn a_copy_across_a_snapshot_has_all_that_came_before_it() {
    let mut cluster = Cluster::start(1, SNAPSHOT_EVERY).await;
    let (backup, before) = copy_across(&cluster, 1).await;
    cluster.restart(&[(0, Some(&backup))]).await;
    let lab = cluster.lab(0);
    assert!(persist(|| lab.ledger(0)).await.count >= before);
}

#[tokio::test]
async fn a_copy_whose_log_is_of_no_use_waits_for_the_operator() {
    let mut cluster = Cluster::start(1, SNAPSHOT_EVERY).await;
    let (backup, _) = copy_across(&cluster, 2).await;
    waits_for_the_operator(&mut cluster, backup).await;
    let (admin, lab) = (cluster.admin(), cluster.lab(0));
    persist(|| admin.force_recovery(Vec::new())).await;
    let number = record(&lab, 999).await;
    cluster.restart(&[(0, None)]).await;
    assert_eq!(persist(|| lab.ledger(0)).await.count, number);
}

#[tokio::test]
async fn a_copy_whose_log_is_damaged_before_its_end_waits_for_the_operator() {
    for is_header in [false, true] {
        let mut cluster = Cluster::start(1, 1000).await;
        let admin = cluster.admin();
        persist(|| admin.add_labs(vec![new_lab(0)])).await;
        let lab = cluster.lab(0);
        record(&lab, 1).await;
        let place = if is_header { 0 } else { cluster.copy_disk(0).0["log"].len() };
        for number in 2..=3 {
            record(&lab, number).await;
        }
        let mut backup = cluster.copy_disk(0);
        backup.0.get_mut("log").unwrap()[place] ^= 1;
        waits_for_the_operator(&mut cluster, backup).await;
    }
}

#[tokio::test]
async fn a_lagging_disk_does_not_win_over_a_majority_that_is_damaged() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (admin, lab) = (cluster.admin(), cluster.lab(0));
    persist(|| admin.add_labs(vec![new_lab(0)])).await;
    let places = [0, 1].map(|slot| cluster.copy_disk(slot).0["log"].len());
    let mut disks = Vec::new();
    for number in 1..=2 {
        record(&lab, number).await;
        let end = cluster.status(cluster.healed().await).last_log_index;
        let have_all = || (0..3).all(|slot| cluster.status(slot).last_log_index >= end);
        eventually("all have it", || have_all().then_some(())).await;
        record(&lab, 10 + number).await;
        disks.push([0, 1, 2].map(|slot| cluster.copy_disk(slot)));
    }
    for (disk, place) in disks[1].iter_mut().zip(places) {
        disk.0.get_mut("log").unwrap()[place] ^= 1;
    }
    cluster.restart(&[0, 1, 2].map(|slot| (slot, Some(&disks[usize::from(slot < 2)][slot])))).await;
    let waits = eventually("it waits or serves", || {
        let all = [0, 1, 2].map(|slot| cluster.status(slot));
        let waits = all.iter().any(|it| it.waiting_for.contains("is damaged"));
        (waits || all.iter().any(|it| it.phase.is_serving())).then_some(waits)
    });
    assert!(waits.await);
}

async fn waits_for_the_operator(cluster: &mut Cluster, backup: Disk) {
    for disk in [Some(&backup), None] {
        cluster.restart(&[(0, disk)]).await;
        let waits = eventually("it waits or serves", || {
            let status = cluster.status(0);
            let waits = status.waiting_for.contains("does not follow its snapshot");
            (waits || status.phase.is_serving()).then_some(waits)
        });
        assert!(waits.await);
    }
}
