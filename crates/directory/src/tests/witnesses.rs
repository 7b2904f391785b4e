//! Replicas that find their machines' memory again, while a third is down.

use std::time::Duration;

use super::cluster::*;
use crate::Era;

/// With deposit 1 on every disk, and the slots of the leader and of its two followers.
async fn three() -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::start(3, 1000).await;
    cluster.give_witnesses().await;
    record(&cluster.lab(0), 1).await;
    let leader = cluster.healed().await;
    (cluster, [0, 1, 2].map(|distance| (leader + distance) % 3))
}

async fn era(cluster: &Cluster) -> Era {
    let lab = cluster.lab(0);
    persist(|| lab.ledger(0)).await.era
}

/// The others answer nothing until `absent` is back, and then have both deposits.
async fn assert_wait_for(cluster: &mut Cluster, absent: usize) {
    let others = Vec::from_iter(cluster.slots().filter(|slot| *slot != absent));
    let command = format!("`spectramesh admin recover --without {absent} --accept-data-loss`");
    let waits = || others.iter().all(|it| cluster.status(*it).waiting_for.contains(&command));
    eventually("they name the command", || waits().then_some(())).await;
    assert!(cluster.lab(0).ledger(0).await.is_err());
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(waits());
    cluster.boot(absent).await;
    cluster.healed().await;
    assert_ledger(&cluster.lab(0), 1..=2).await;
}

#[tokio::test]
async fn a_follower_and_a_leader_that_crash_take_their_seats_again_in_the_same_era() {
    let (mut cluster, [leader, follower, down]) = three().await;
    let before = era(&cluster).await;
    cluster.kill(down).await;
    for (slot, seed) in [(follower, 2), (leader, 3), (follower, 4)] {
        cluster.healed().await;
        cluster.restart(&[(slot, None)]).await;
        assert_eq!(record(&cluster.lab(0), seed).await, seed);
    }
    assert_eq!(era(&cluster).await, before);
    cluster.boot(down).await;
    assert_ledger(&cluster.lab_through(&[down]), 1..=4).await;
}

#[tokio::test]
async fn after_an_orderly_shutdown_any_two_go_on_in_a_new_era() {
    let (mut cluster, _) = three().await;
    for (absent, seed) in (0..3).zip(2..) {
        let before = era(&cluster).await;
        cluster.stop(0).await;
        assert_eq!(record(&cluster.lab(0), seed).await, seed);
        cluster.stop(1).await;
        cluster.stop(2).await;
        for slot in (0..3).filter(|slot| *slot != absent) {
            cluster.boot(slot).await;
        }
        assert_ledger(&cluster.lab(0), 1..=seed).await;
        assert_ne!(era(&cluster).await, before);
        cluster.boot(absent).await;
        cluster.healed().await;
    }
}

/// Only `second` and `third` get deposit 2. Then `third` dies, and `second` starts after the `fault`.
async fn after_a_deposit_that_one_missed(fault: fn(&mut Cluster, usize, &Disk)) {
    for has_first_crashed in [false, true] {
        let (mut cluster, [third, second, first]) = three().await;
        let old = cluster.copy_disk(second);
        cluster.isolate(&[first]);
        record(&cluster.lab_through(&[third]), 2).await;
        cluster.kill(third).await;
        cluster.kill(second).await;
        cluster.isolate(&[]);
        fault(&mut cluster, second, &old);
        if has_first_crashed {
            cluster.restart(&[(first, None)]).await;
        }
        cluster.boot(second).await;
        assert_wait_for(&mut cluster, third).await;
    }
}

#[tokio::test]
async fn an_old_disk_waits() {
    after_a_deposit_that_one_missed(|cluster, slot, old| cluster.swap_disk(slot, old)).await;
}

#[tokio::test]
async fn an_empty_disk_waits() {
    after_a_deposit_that_one_missed(|cluster, slot, _| cluster.swap_disk(slot, &Disk::default()))
        .await;
}

#[tokio::test]
async fn a_machine_that_has_rebooted_waits() {
    after_a_deposit_that_one_missed(|cluster, slot, _| cluster.machines[slot] += 1).await;
}

/// Its disk and its witness agree, but the slot has gone on elsewhere.
#[tokio::test]
async fn a_machine_that_the_slot_has_left_waits() {
    for have_all_restarted in [false, true] {
        let (mut cluster, [third, second, first]) = three().await;
        cluster.kill(second).await;
        let old = cluster.copy_disk(second);
        cluster.machines[second] += 1;
        if have_all_restarted {
            cluster.restart(&[(first, None), (third, None)]).await;
        }
        cluster.boot(second).await;
        cluster.healed().await;
        cluster.kill(first).await;
        record(&cluster.lab(0), 2).await;
        cluster.kill(third).await;
        cluster.machines[second] -= 1;
        cluster.restart(&[(second, Some(&old)), (first, None)]).await;
        assert_wait_for(&mut cluster, third).await;
    }
}

#[tokio::test]
async fn a_replica_that_tells_the_leader_leaves_no_second_witness() {
    let (mut cluster, [leader, follower, down]) = three().await;
    cluster.outlasts_a_stop = || false;
    cluster.restart(&[(follower, None)]).await;
    cluster.healed().await;
    cluster.kill(down).await;
    cluster.stop(follower).await;
    let as_left = cluster.copy_disk(follower);
    cluster.machines[follower] += 1;
    cluster.boot(follower).await;
    assert_eq!(record(&cluster.lab(0), 2).await, 2);

    cluster.kill(leader).await;
    cluster.machines[follower] -= 1;
    cluster.restart(&[(follower, Some(&as_left)), (down, None)]).await;
    assert_wait_for(&mut cluster, leader).await;
}

#[tokio::test]
async fn a_witness_that_is_deleted_is_made_again() {
    let (mut cluster, [_, follower, down]) = three().await;
    cluster.kill(down).await;
    std::fs::remove_file(cluster.witness_path(follower)).unwrap();
    let is_back = || std::fs::read(cluster.witness_path(follower)).is_ok_and(|it| !it.is_empty());
    eventually("the witness is back", || is_back().then_some(())).await;
    cluster.restart(&[(follower, None)]).await;
    assert_eq!(record(&cluster.lab(0), 2).await, 2);
}
