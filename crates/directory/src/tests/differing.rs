//! Replicas whose states differ, though their logs are the same.

use net::{Identity, Role};
use spectra::LabId;

use super::abandoned_disks::restart_all;
use super::cluster::*;
use crate::state::LabChange;
use crate::*;

/// Only the replicas at these distances from the leader apply the withdrawal of deposit 1. Returns the
/// slots, beginning with the leader's.
async fn split(cluster: &Cluster, whole: &[usize]) -> [usize; 3] {
    let (leader, lab) = (cluster.healed().await, cluster.lab(0));
    let slots = [0, 1, 2].map(|step| (leader + step) % 3);
    record(&lab, 1).await;
    for slot in slots {
        assert_ledger(&cluster.lab_through(&[slot]), [1]).await;
    }
    let whole = Vec::from_iter(whole.iter().map(|step| slots[*step]));
    let withdrawal = Command::ForLab { lab: LabId(0), era: None, change: LabChange::Withdraw(1) };
    cluster.apply_only_at(&whole, &withdrawal);
    let _ = lab.note_start().await;
    let is_saved = |slot: &usize| cluster.copy_disk(*slot).0.contains_key("snapshot");
    eventually("the snapshots have it", || whole.iter().all(is_saved).then_some(())).await;
    slots
}

async fn assert_in_doubt(cluster: &Cluster, slot: usize) {
    let look = || Some(cluster.status(slot)).filter(|it| it.waiting_for.contains("state differs"));
    let status = eventually("it knows that its state differs", look).await;
    assert!(!status.phase.is_serving() && !status.waiting_for.contains("empty"));
    let through = cluster.lab_through(&[slot]);
    let check_in = through.check_in(NodeStatus::default(), Cursor::default(), Default::default());
    let (read, news) = tokio::join!(through.ledger(0), check_in);
    assert!(read.unwrap_err().is_transient() && news.unwrap_err().is_transient());
}

#[tokio::test]
async fn a_leader_that_has_skipped_a_change_answers_nothing_and_the_others_go_on() {
    let mut cluster = Cluster::start(3, 1000).await;
    let [short, one, other] = split(&cluster, &[1, 2]).await;
    assert_in_doubt(&cluster, short).await;
    assert_eq!(record(&cluster.lab(0), 2).await, 2);

    // It still votes, so another replica can restart.
    cluster.restart(&[(one, None)]).await;
    for slot in [one, other] {
        let through = cluster.lab_through(&[slot]);
        assert_eq!(persist(|| through.ledger(0)).await.withdrawn, [1]);
    }

    cluster.restart(&[(short, None)]).await;
    assert!(cluster.lab_through(&[short]).ledger(0).await.is_err(), "it answered before comparing");
    assert_in_doubt(&cluster, short).await;
}

#[tokio::test]
async fn a_majority_that_has_skipped_a_change_overrules_nobody_and_a_restore_heals_it() {
    let mut cluster = Cluster::start(3, 1000).await;
    let [one, whole, other] = split(&cluster, &[1]).await;
    cluster.restart(&[(whole, None)]).await;
    let doubts = [one, whole, other].map(|slot| assert_in_doubt(&cluster, slot));
    futures::future::join_all(doubts).await;
    assert_eq!(cluster.status(whole).revision, cluster.status(one).revision + 1);

    let copy = cluster.copy_disk(whole);
    restart_all(&mut cluster, Some(&copy)).await;
    cluster.healed().await;
    let gateway = cluster.client(&Identity::node(Role::Gateway, "gateway"));
    assert_eq!(persist(|| gateway.changes_since(Cursor::default())).await.labs[0].retired, [1]);
}

#[tokio::test]
async fn the_level_is_not_raised_while_the_states_differ() {
    let mut cluster = Cluster::start(3, 1000).await;
    let next = net::WireVersions::SPOKEN.newest + 1;
    cluster.newest = vec![next; 3];
    restart_all(&mut cluster, None).await;
    let [whole, _, short] = split(&cluster, &[0, 1]).await;
    assert_in_doubt(&cluster, short).await;
    let admin = cluster.admin();
    let refusal = settled(|| admin.raise_level(next)).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("[{short}] are not known to have")), "{refusal}");

    let copy = cluster.copy_disk(whole);
    cluster.restart(&[(short, Some(&copy))]).await;
    cluster.healed().await;
    persist(|| admin.raise_level(next)).await;
}

#[tokio::test]
async fn a_replica_that_gets_a_renaming_without_its_name_applies_the_withdrawal_after_it() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (leader, lab) = (cluster.healed().await, cluster.lab(0));
    for seed in 1..=5 {
        record(&lab, seed).await;
    }
    let away = (leader + 1) % 3;
    cluster.kill(away).await;
    let names = [(deposit(1).digest, deposit(99).name)];
    persist(|| lab.name_deposits(&names)).await;
    persist(|| lab.withdraw(1)).await;
    let is_erased = || (!cluster.copy_disk(leader).names().contains(&99)).then_some(());
    eventually("the leader's log has lost the name", is_erased).await;
    cluster.boot(away).await;
    let through = cluster.lab_through(&[away]);
    assert_eq!(persist(|| through.ledger(0)).await.withdrawn, [1]);

    // Under 0.3.0, all might have skipped it. So after a start, nobody is given those entries.
    let has_saved = || cluster.copy_disk(leader).0.remove("snapshot");
    eventually("a snapshot has the withdrawal", has_saved).await;
    assert_eq!(cluster.purged(leader), None);
    cluster.restart(&[(leader, None)]).await;
    eventually("they have left the log", || cluster.purged(leader)).await;
}

#[tokio::test]
async fn a_leader_in_doubt_fills_no_empty_disk() {
    let mut cluster = Cluster::start(3, 4).await;
    let [one, whole, other] = split(&cluster, &[1]).await;
    tokio::join!(assert_in_doubt(&cluster, one), assert_in_doubt(&cluster, whole));
    eventually("the logs are cut", || cluster.purged(one).and(cluster.purged(whole))).await;
    cluster.restart(&[(other, Some(&Disk::default()))]).await;
    assert_in_doubt(&cluster, one).await;
    assert_eq!(cluster.status(other).revision, 0);
}
