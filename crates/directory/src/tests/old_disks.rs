//! Scripted schedules in which disks go back.

use super::cluster::*;
use super::trusting;
use crate::*;

/// The schedule that loses data on plain Raft. Deposit 2 is acknowledged by the leader and one
/// follower. That follower comes back with an old disk while the leader is cut off, and meets the
/// third replica, which never had it. Returns the two, and what they say the lab's count is.
async fn forget_while_the_leader_is_away(
    cluster: &mut Cluster,
    keep_old_disk: bool,
    trust_the_disk: bool,
) -> DirectoryClient {
    record(&cluster.lab(0), 1).await;
    let leader = cluster.healed().await;
    let (forgetful, behind) = ((leader + 1) % 3, (leader + 2) % 3);
    let written = cluster.status(leader).last_log_index;
    let has_it = |slot| cluster.status(slot).applied_index >= written;
    eventually("all have deposit 1", || (has_it(forgetful) && has_it(behind)).then_some(())).await;
    let old_disk = if keep_old_disk { cluster.copy_disk(forgetful) } else { Disk::default() };

    cluster.isolate(&[behind]);
    assert_eq!(record(&cluster.lab_through(&[leader]), 2).await, 2);

    let old_name = cluster.id(forgetful);
    cluster.kill(forgetful).await;
    cluster.swap_disk(forgetful, &old_disk);
    if trust_the_disk {
        trusting::plant(&cluster.data_dir(forgetful), old_name);
    }
    cluster.isolate(&[leader]);
    cluster.boot(forgetful).await;
    cluster.lab_through(&[forgetful, behind])
}

async fn the_deposit_survives(keep_old_disk: bool) {
    let mut cluster = Cluster::start(3, 1000).await;
    let without_leader = forget_while_the_leader_is_away(&mut cluster, keep_old_disk, false).await;
    // Each call tries for longer than an election takes.
    assert!(without_leader.ledger(0).await.is_err_and(|error| error.is_transient()));
    assert!(without_leader.record_deposit(deposit(3)).await.is_err());

    cluster.isolate(&[]);
    cluster.healed().await;
    assert_eq!(record(&without_leader, 3).await, 3);
    assert_ledger(&without_leader, [1, 2, 3]).await;
}

#[tokio::test]
async fn an_old_disk_loses_nothing_while_the_leader_is_cut_off() {
    the_deposit_survives(true).await;
}

#[tokio::test]
async fn an_empty_disk_loses_nothing_while_the_leader_is_cut_off() {
    the_deposit_survives(false).await;
}

/// Shows that the two tests above can fail.
#[tokio::test]
async fn the_same_schedule_loses_the_deposit_if_a_replica_votes_from_its_old_disk() {
    let mut cluster = Cluster::start(3, 1000).await;
    let without_leader = forget_while_the_leader_is_away(&mut cluster, true, true).await;
    assert_ledger(&without_leader, [1]).await;
    assert_eq!(record(&without_leader, 3).await, 2, "number 2 is given out a second time");
}

#[tokio::test]
async fn all_replicas_restart_and_only_one_disk_has_the_last_deposit() {
    let mut cluster = Cluster::start(3, 10).await;
    let lab = cluster.lab(0);
    for seed in 1..=30 {
        record(&lab, seed).await;
    }
    let leader = cluster.healed().await;
    cluster.isolate(&[(leader + 1) % 3]);
    record(&lab, 31).await;
    for slot in 0..3 {
        cluster.kill(slot).await;
    }
    cluster.isolate(&[]);
    cluster.swap_disk(leader, &Disk::default());

    // A majority is up, but the one good disk is not.
    cluster.boot(leader).await;
    cluster.boot((leader + 1) % 3).await;
    assert!(lab.ledger(0).await.is_err());
    cluster.boot((leader + 2) % 3).await;
    assert_ledger(&lab, 1..=31).await;
}

#[tokio::test]
async fn every_replica_is_replaced_in_turn_from_snapshots() {
    let mut cluster = Cluster::start(3, 8).await;
    let lab = cluster.lab(0);
    for slot in 0..3 {
        cluster.kill(slot).await;
        for seed in 0..20 {
            record(&lab, slot as u32 * 20 + seed).await;
        }
        cluster.swap_disk(slot, &Disk::default());
        cluster.boot(slot).await;
        cluster.healed().await;
        assert!(cluster.copy_disk(slot).0.contains_key("snapshot"));
    }
    assert_ledger(&lab, 0..60).await;
}

#[tokio::test]
async fn a_slot_that_is_gone_for_good_takes_the_operators_word() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    cluster.kill(2).await;
    record(&lab, 1).await;
    cluster.kill(1).await;
    cluster.boot(1).await;
    assert!(lab.record_deposit(deposit(2)).await.is_err());
    assert!(cluster.status(1).waiting_for.contains("slots [2]"));

    persist(|| admin.force_recovery(vec![2])).await;
    assert_eq!(record(&lab, 2).await, 2);
    cluster.swap_disk(2, &Disk::default());
    cluster.boot(2).await;
    assert_ledger(&cluster.lab_through(&[2]), [1, 2]).await;
}

#[tokio::test]
async fn a_majority_of_empty_disks_takes_the_operators_word() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    record(&lab, 1).await;
    assert_ledger(&cluster.lab_through(&[0]), [1]).await;
    for slot in [1, 2] {
        cluster.kill(slot).await;
    }
    for slot in [1, 2] {
        cluster.swap_disk(slot, &Disk::default());
        cluster.boot(slot).await;
    }
    assert!(lab.ledger(0).await.is_err());
    persist(|| admin.force_recovery(Vec::new())).await;
    assert_ledger(&lab, [1]).await;
}
