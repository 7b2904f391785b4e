//! A replica that needs the leader's snapshot.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use net::{Identity, Role};
use openraft::network::RPCOption;
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use tokio::time::sleep;

use super::cluster::*;
use crate::raft::{Incarnation, Snapshot, Vote};
use crate::replica::network::Network;
use crate::replica::peers::Peers;
use crate::*;

const SNAPSHOT_EVERY: u64 = 100;

/// Returns the leader, and a slot that was down for more entries than the log keeps.
async fn leave_one_behind(cluster: &mut Cluster) -> (usize, usize) {
    let leader = cluster.healed().await;
    let (away, lab) = ((leader + 1) % 3, cluster.lab(0));
    cluster.kill(away).await;
    for seed in 1..=60 {
        record(&lab, seed).await;
    }
    eventually("a snapshot", || cluster.copy_disk(leader).0.remove("snapshot")).await;
    (leader, away)
}

#[tokio::test]
async fn a_snapshot_that_has_decayed_at_the_leader_keeps_no_replica_out() {
    let mut cluster = Cluster::start(3, SNAPSHOT_EVERY).await;
    let (leader, away) = leave_one_behind(&mut cluster).await;
    let path = cluster.data_dir(leader).join("snapshot");
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&path, bytes).unwrap();

    cluster.restart(&[(away, Some(&Disk::default()))]).await;
    assert_ledger(&cluster.lab_through(&[away]), 1..=60).await;
}

#[tokio::test]
async fn a_replica_catches_up_though_the_leader_takes_several_snapshots_while_one_travels() {
    let mut cluster = Cluster::start(3, SNAPSHOT_EVERY).await;
    let researcher = |number: u32| NewResearcher {
        name: format!("researcher-{number}"),
        token_hash: *blake3::hash(&number.to_le_bytes()).as_bytes(),
    };
    let admin = cluster.admin();
    persist(|| admin.add_researchers((0..12_000).map(researcher).collect())).await;
    let (leader, away) = leave_one_behind(&mut cluster).await;
    cluster.inlets[away].bytes_per_second.store(300_000, Relaxed);
    cluster.boot(away).await;

    let lab = cluster.lab_through(&[leader]);
    let load = async {
        for seed in 61.. {
            // The seeds of `deposit` would soon run out of bins.
            let new = NewDeposit { digest: researcher(seed).token_hash, ..deposit(1) };
            persist(|| lab.record_deposit(new.clone())).await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    let lag = || cluster.status(leader).applied_index.abs_diff(cluster.status(away).applied_index);
    tokio::select! {
        () = load => unreachable!(),
        () = eventually("it has caught up", || (lag() < 10).then_some(())) => {}
    }
}

#[tokio::test]
async fn a_follower_that_hears_heartbeats_and_lags_is_unwell_until_it_has_caught_up() {
    let cluster = Cluster::start(3, SNAPSHOT_EVERY).await;
    let leader = cluster.healed().await;
    let (slow, admin) = ((leader + 1) % 3, Identity::node(Role::Admin, "admin"));
    let admin =
        DirectoryClient::new(cluster.endpoint(&admin), vec![cluster.addresses[leader].clone()]);
    let researcher = |number| NewResearcher { name: format!("r-{number}"), token_hash: [1; 32] };
    let lab = cluster.lab_through(&[slow]);
    let check_in = || lab.check_in(NodeStatus::default(), Cursor::default(), Duration::ZERO);
    persist(check_in).await;

    cluster.inlets[slow].bytes_per_second.store(20_000, Relaxed);
    persist(|| admin.add_researchers((0..40_000).map(researcher).collect())).await;
    sleep(Duration::from_secs(4)).await;
    for _ in 0..3 {
        assert!(!cluster.status(slow).phase.is_serving() && check_in().await.is_err());
    }
    cluster.inlets[slow].bytes_per_second.store(0, Relaxed);
    cluster.healed().await;
    assert_eq!(cluster.status(slow).revision, cluster.status(leader).revision);
    persist(check_in).await;
}

/// It would travel on the connection that the successor's snapshot needs.
#[tokio::test]
async fn no_snapshot_is_sent_to_an_incarnation_that_has_ended() {
    let mut cluster = Cluster::start(1, SNAPSHOT_EVERY).await;
    let ended = cluster.id(0);
    cluster.restart(&[(0, None)]).await;

    let endpoint = cluster.endpoint(&Identity::node(Role::Directory, "directory-1"));
    let peers = Peers::new(&endpoint, &crate::ReplicaConfig::new(0, cluster.routes[0].clone()));
    let mut network =
        Network { peers, stragglers: Default::default(), findings: Default::default() };
    let mut bytes = storage::file::header();
    storage::file::push_encoded(&mut bytes, &vec![0; 1 << 20]);
    let snapshot = Snapshot { meta: Default::default(), snapshot: bytes.into() };
    let (vote, option) = (Vote::new(1, Incarnation::fresh(1)), RPCOption::new(Duration::MAX));
    let mut peer = network.new_client(ended, &EmptyNode {}).await;
    assert!(peer.full_snapshot(vote, snapshot, std::future::pending(), option).await.is_err());
    assert!(cluster.inlets[0].carried.load(Relaxed) < 1 << 19);
}

#[tokio::test]
async fn a_newcomer_that_gets_the_lead_amid_its_admission_finishes_that_itself() {
    let cluster = Cluster::start(3, 1000).await;
    let leader = cluster.healed().await;
    let heir = (leader + 1) % 3;
    cluster.hand_over_amid_a_swap(leader, heir).await;
    let leads = || (cluster.status(heir).phase == Phase::Leading).then_some(());
    eventually("the newcomer leads", leads).await;
    assert_eq!(record(&cluster.lab_through(&[heir]), 1).await, 1);
}
