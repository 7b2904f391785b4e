//! Restores from the folder of a leader that was cut off, with entries that never committed.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::cluster::*;
use crate::Restoration;

#[tokio::test]
async fn a_tail_publishes_none_of_its_own_records_and_the_lab_can_replace_them() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (lab, leader) = (cluster.lab(0), cluster.healed().await);
    let cut_off = cluster.lab_through(&[leader]);
    record(&cut_off, 1).await;
    cluster.isolate(&[leader]);
    // One node has tried a deposit here. Another has got the same number from the next leader.
    let publish = async {
        sleep(Duration::from_millis(50)).await;
        cut_off.publish(2).await
    };
    let both = async { tokio::join!(cut_off.record_deposit(deposit(9)), publish) };
    let _ = timeout(Duration::from_secs(1), both).await;
    let backup = cluster.copy_disk(leader);
    cluster.isolate(&[]);
    cluster.restart(&[0, 1, 2].map(|slot| (slot, Some(&backup)))).await;

    assert_eq!(persist(|| lab.ledger(0)).await.published, 1);
    persist(|| lab.drop_unpublished()).await;
    let mut lost = Restoration { first: 2, confirms: true, ..Restoration::default() };
    lost.push(deposit(2));
    persist(|| lab.restore(lost.clone(), 2)).await;
    assert_ledger(&lab, 1..=2).await;
}

#[tokio::test]
async fn a_volume_that_was_opened_again_is_sealed_and_filed_with_the_labs_records() {
    let mut cluster = Cluster::start(3, 4).await;
    let lab = cluster.lab(0);
    record(&lab, 1).await;
    for seed in 51..=56 {
        persist(|| lab.record_deposit(deposit(seed))).await;
    }
    let is_filed = |seed| {
        let is_in = |file: &Vec<u8>| file.windows(32).any(|bytes| bytes == deposit(seed).digest);
        cluster.slots().all(|slot| cluster.copy_disk(slot).1.values().any(is_in)).then_some(())
    };
    eventually("the first volume is filed", || is_filed(51)).await;
    persist(|| lab.drop_unpublished()).await;
    for seed in 2..=30 {
        assert_eq!(record(&lab, seed).await, seed);
    }
    eventually("it is filed again", || is_filed(2)).await;
    cluster.restart(&[(0, None), (1, None), (2, None)]).await;
    let digests = persist(|| lab.ledger(0)).await.deposits.into_iter().map(|one| one.digest);
    assert!(digests.eq((1..=30).map(|seed| deposit(seed).digest)));
}
