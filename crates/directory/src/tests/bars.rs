//! What a lab's bars cost its line, and that none is left out.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::cluster::*;
use super::relay::{Inlet, relay};
use crate::*;

fn digests(seeds: std::ops::Range<u32>) -> Vec<[u8; 32]> {
    seeds.map(|seed| *blake3::hash(&seed.to_le_bytes()).as_bytes()).collect()
}

fn sorted(mut all: Vec<[u8; 32]>) -> Vec<[u8; 32]> {
    all.sort_unstable();
    all
}

/// The lab's client, in the present era.
async fn member_of(cluster: &Cluster, lab: DirectoryClient) -> DirectoryClient {
    let admin = cluster.admin();
    persist(|| admin.add_labs(vec![new_lab(0)])).await;
    lab.in_era(persist(|| lab.ledger(0)).await.era)
}

#[tokio::test]
async fn only_the_stretches_that_differ_are_sent_again() {
    let (cluster, inlet) = (Cluster::start(1, 1000).await, Arc::new(Inlet::default()));
    let (_no_cuts, cuts) = tokio::sync::watch::channel(Vec::new());
    let line = relay([0, 0], cluster.addresses[0].clone(), inlet.clone(), cuts).await;
    let lab = DirectoryClient::new(cluster.endpoint(&lab_identity(0)), vec![line]);
    let lab = member_of(&cluster, lab).await;
    let (earlier, own) = (digests(0..10_000), digests(3..10_003));
    assert!(persist(|| lab.bar(&earlier)).await);

    inlet.carried.store(0, Relaxed);
    assert!(persist(|| lab.bar(&own)).await);
    let sent = inlet.carried.load(Relaxed);
    assert!(sent < 20_000, "{sent} bytes for six differences, where all bars have 320,000");
    assert_eq!(persist(|| lab.bars()).await.1, sorted(digests(0..10_003)));
}

#[tokio::test]
async fn the_bars_of_one_era_do_not_pass_for_those_of_another() {
    let cluster = Cluster::start(1, 1000).await;
    let (lab, all) = (member_of(&cluster, cluster.lab(0)).await, digests(0..1024));
    assert!(persist(|| lab.bar(&all)).await);
    assert_eq!(lab.in_era(Era::default()).bar(&all).await, Err(DirectoryError::NewEra));
}

#[tokio::test]
async fn replicas_of_both_releases_take_all_bars_and_give_just_those_that_begin_alike() {
    for level in [net::WireVersions::SPOKEN.oldest, net::WireVersions::SPOKEN.newest] {
        let cluster = Cluster::of_levels(level, vec![level], 1000).await;
        let lab = member_of(&cluster, cluster.lab(0)).await;
        let mut all = digests(0..7500);
        all.iter_mut().zip(0..).for_each(|(bar, nth)| bar[0] = (nth / 2500) as u8);
        assert!(persist(|| lab.bar(&all)).await);
        let middle = persist(|| lab.bars_beginning_with(&[1])).await;
        assert_eq!(middle, sorted(all[2500..5000].to_vec()));
        assert!(persist(|| lab.bars_beginning_with(&[0, 0, 0, 0])).await.is_empty());
        assert_eq!(persist(|| lab.bars()).await.1, sorted(all));
    }
}
