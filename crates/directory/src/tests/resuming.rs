//! A replica that is stopped cleanly and started again, while a third is down.

use std::time::Duration;

use super::cluster::*;

/// With deposit 1, and the slots of the leader, a follower and the one that is down.
async fn with_one_down() -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::start(3, 1000).await;
    let leader = cluster.healed().await;
    let slots = [0, 1, 2].map(|distance| (leader + distance) % 3);
    cluster.kill(slots[2]).await;
    record(&cluster.lab(0), 1).await;
    (cluster, slots)
}

async fn assert_waits_for(cluster: &mut Cluster, [_, follower, down]: [usize; 3]) {
    cluster.boot(follower).await;
    let waits = || cluster.status(follower).waiting_for.starts_with("slots").then_some(());
    eventually("it finds no leader", waits).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(waits(), Some(()));
    cluster.boot(down).await;
    cluster.healed().await;
    assert_ledger(&cluster.lab(0), 1..=2).await;
}

#[tokio::test]
async fn a_follower_and_a_leader_take_their_seats_again() {
    let (mut cluster, [leader, follower, down]) = with_one_down().await;
    for (slot, seed) in [(follower, 2), (leader, 3), (follower, 4)] {
        cluster.healed().await;
        let id = cluster.id(slot);
        cluster.stop(slot).await;
        cluster.boot(slot).await;
        assert_eq!(record(&cluster.lab(0), seed).await, seed);
        assert_eq!(cluster.id(slot), id);
    }
    cluster.boot(down).await;
    assert_ledger(&cluster.lab_through(&[down]), 1..=4).await;
}

#[tokio::test]
async fn an_old_disk_does_not() {
    let (mut cluster, slots @ [_, follower, _]) = with_one_down().await;
    let old = cluster.copy_disk(follower);
    record(&cluster.lab(0), 2).await;
    cluster.stop(follower).await;
    cluster.swap_disk(follower, &old);
    assert_waits_for(&mut cluster, slots).await;
}

#[tokio::test]
async fn nor_does_a_disk_that_has_done_so_before() {
    let (mut cluster, slots @ [_, follower, _]) = with_one_down().await;
    cluster.stop(follower).await;
    let as_left = cluster.copy_disk(follower);
    cluster.boot(follower).await;
    record(&cluster.lab(0), 2).await;
    cluster.kill(follower).await;
    cluster.swap_disk(follower, &as_left);
    assert_waits_for(&mut cluster, slots).await;
}
