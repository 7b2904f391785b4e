//! Scripted schedules in which a disk from before a restore comes back.

use super::cluster::*;

const RARELY: u64 = 1000;

pub fn asks_to_be_emptied(cluster: &Cluster, slot: usize) -> bool {
    cluster.status(slot).waiting_for.contains("empty its `data_dir`")
}

/// Waits until each replica serves or has been turned away, and returns those that were.
pub async fn kept_out(cluster: &Cluster) -> Vec<usize> {
    eventually("every replica serves or asks for its operator", || {
        let out = cluster.slots().filter(|slot| !cluster.status(*slot).phase.is_serving());
        let out: Vec<_> = out.collect();
        out.iter().all(|slot| asks_to_be_emptied(cluster, *slot)).then_some(out)
    })
    .await
}

pub async fn restart_all(cluster: &mut Cluster, disk: Option<&Disk>) {
    let all: Vec<_> = cluster.slots().map(|slot| (slot, disk)).collect();
    cluster.restart(&all).await;
    cluster.healed().await;
}

/// Raises the term and lengthens the log, and changes no record.
pub async fn restart_leader(cluster: &mut Cluster) {
    let leader = cluster.healed().await;
    cluster.restart(&[(leader, None)]).await;
    cluster.healed().await;
}

/// A directory with deposit 1, and a backup that has it.
async fn backed_up(snapshot_every: u64) -> (Cluster, Disk) {
    let mut cluster = Cluster::start(3, snapshot_every).await;
    record(&cluster.lab(0), 1).await;
    assert_ledger(&cluster.lab_through(&[0]), [1]).await;
    cluster.kill(0).await;
    let backup = cluster.copy_disk(0);
    cluster.boot(0).await;
    cluster.healed().await;
    (cluster, backup)
}

/// Records deposits that the restore then loses, and deposits 2 and 3 after it. Returns a disk from
/// just before the restore, whose term is higher than any since.
async fn abandon(cluster: &mut Cluster, backup: &Disk) -> Disk {
    for _ in 0..4 {
        restart_leader(cluster).await;
    }
    let lab = cluster.lab(0);
    for seed in 50..70 {
        record(&lab, seed).await;
    }
    let abandoned = cluster.copy_disk(cluster.healed().await);
    restart_all(cluster, Some(backup)).await;
    assert_eq!([record(&lab, 2).await, record(&lab, 3).await], [2, 3]);
    abandoned
}

#[tokio::test]
async fn an_abandoned_snapshot_does_not_get_in_through_a_recovery() {
    let (mut cluster, backup) = backed_up(20).await;
    let abandoned = abandon(&mut cluster, &backup).await;
    cluster.restart(&[(2, Some(&abandoned))]).await;
    assert_eq!(kept_out(&cluster).await, [2]);

    cluster.restart(&[(1, None)]).await;
    for slot in [1, 0] {
        assert_ledger(&cluster.lab_through(&[slot]), [1, 2, 3]).await;
    }
    assert_eq!(kept_out(&cluster).await, [2]);
}

#[tokio::test]
async fn a_majority_of_abandoned_snapshots_waits_to_be_emptied() {
    let (mut cluster, backup) = backed_up(20).await;
    let abandoned = abandon(&mut cluster, &backup).await;
    assert_ledger(&cluster.lab_through(&[2]), [1, 2, 3]).await;
    cluster.restart(&[(0, Some(&abandoned)), (1, Some(&abandoned)), (2, None)]).await;
    let names_both =
        || cluster.status(2).waiting_for.contains("disks of slots [0, 1]").then_some(());
    eventually("it asks for the operator", names_both).await;

    cluster.restart(&[(0, Some(&Disk::default()))]).await;
    assert_ledger(&cluster.lab_through(&[0]), [1, 2, 3]).await;
    assert_eq!(kept_out(&cluster).await, [1]);
}

/// After a restart of all, and without snapshots, no replica knows what had been committed.
async fn an_abandoned_log_is_overruled(has_an_era_of_its_own: bool) {
    let (mut cluster, backup) = backed_up(RARELY).await;
    if has_an_era_of_its_own {
        restart_all(&mut cluster, None).await;
    }
    let abandoned = abandon(&mut cluster, &backup).await;
    cluster.healed().await;
    cluster.restart(&[(0, Some(&abandoned)), (1, None), (2, None)]).await;
    for slot in cluster.slots() {
        assert_ledger(&cluster.lab_through(&[slot]), [1, 2, 3]).await;
    }
}

#[tokio::test]
async fn an_abandoned_log_with_the_highest_term_does_not_win_a_recovery() {
    an_abandoned_log_is_overruled(false).await;
}

#[tokio::test]
async fn an_abandoned_log_with_an_era_of_its_own_does_not_win_a_recovery() {
    an_abandoned_log_is_overruled(true).await;
}

#[tokio::test]
async fn a_replica_that_was_given_up_stays_out_though_only_its_log_is_longer() {
    let (mut cluster, backup) = backed_up(RARELY).await;
    for _ in 0..2 {
        restart_leader(&mut cluster).await;
    }
    cluster.isolate(&[2]);
    cluster.restart(&[(0, Some(&backup)), (1, Some(&backup))]).await;
    let admin = cluster.admin();
    persist(|| admin.force_recovery(vec![2])).await;
    assert_ledger(&cluster.lab_through(&[0, 1]), [1]).await;
    let has_noticed = || (!cluster.status(2).phase.is_serving()).then_some(());
    eventually("it misses the others", has_noticed).await;

    let old_name = cluster.id(2);
    cluster.isolate(&[]);
    assert_eq!(kept_out(&cluster).await, [2]);
    assert_ne!(cluster.id(2), old_name, "an abandoned leader could still reach it");
    assert_eq!(record(&cluster.lab(0), 2).await, 2);
    assert!(cluster.lab_through(&[2]).ledger(0).await.is_err());

    cluster.restart(&[(2, Some(&Disk::default()))]).await;
    assert_ledger(&cluster.lab_through(&[2]), [1, 2]).await;
}

/// It still follows its old leader, whose slot now leads the restored directory.
#[tokio::test]
async fn a_replica_that_was_given_up_answers_no_read_before_it_has_noticed() {
    let (mut cluster, backup) = backed_up(RARELY).await;
    for _ in 0..3 {
        restart_leader(&mut cluster).await;
    }
    let leader = cluster.healed().await;
    let [emptied, given_up] = [1, 2].map(|step| (leader + step) % 3);
    cluster.isolate(&[given_up]);
    cluster.restart(&[(leader, Some(&backup)), (emptied, Some(&Disk::default()))]).await;
    let admin = cluster.admin();
    persist(|| admin.force_recovery(vec![given_up])).await;
    assert_eq!(record(&cluster.lab_through(&[leader]), 2).await, 2);

    cluster.isolate(&[]);
    assert!(cluster.lab_through(&[given_up]).ledger(0).await.is_err());
}
