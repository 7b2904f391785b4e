//! A revoked key gets nowhere, even at a node that has only just started.

use std::time::{Duration, Instant};

use net::{Identity, NetError, Role, Service, rpc};

use super::cluster::*;
use crate::protocol::{MAX_REPLY, Reply, Request, Response};
use crate::state::LabChange;
use crate::*;

/// Waits until the replica has the keys' revocation in its state, and so in its log.
async fn revoke(cluster: &Cluster, slot: usize, nodes: &[&Identity]) {
    let admin = cluster.admin();
    for node in nodes {
        match &node.lab {
            Some((_, lab)) => persist(|| admin.revoke_lab(lab)).await,
            None => persist(|| admin.revoke_certificate(node.serial)).await,
        }
    }
    let revision = persist(|| admin.roster()).await.revision;
    eventually("it is applied", || (cluster.status(slot).revision >= revision).then_some(())).await;
}

async fn assert_refused(cluster: &Cluster, node: &Identity, address: &str, service: Service) {
    let dialled = cluster.endpoint(node).dial(address, service).await;
    let is_refused = matches!(&dialled, Err(NetError::Refused(why)) if why.contains("revoked"));
    assert!(is_refused, "{node}: {dialled:?}");
}

#[tokio::test]
async fn a_replica_that_starts_alone_keeps_to_the_revocations_in_its_log() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (deputy, lab) = (Identity::node(Role::Admin, "deputy"), lab_identity(0));
    let replica = Identity::node(Role::Directory, "stolen");
    revoke(&cluster, 0, &[&deputy, &lab, &replica]).await;
    for slot in 0..3 {
        cluster.kill(slot).await;
    }
    cluster.boot(0).await;
    let address = &cluster.addresses[0];
    assert_refused(&cluster, &deputy, address, Service::Directory).await;
    assert_refused(&cluster, &lab, address, Service::Directory).await;
    assert_refused(&cluster, &replica, address, Service::Raft).await;
}

#[tokio::test]
async fn a_replica_that_may_have_missed_a_revocation_tells_only_administrators_its_status() {
    let mut cluster = Cluster::start(3, 1000).await;
    let status_for = async |client: DirectoryClient| client.status().await.remove(2);
    cluster.healed().await;
    status_for(cluster.lab(1)).await.unwrap();
    cluster.kill(2).await;
    revoke(&cluster, 0, &[&lab_identity(0)]).await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.boot(2).await;
    persist(|| status_for(cluster.admin())).await;
    let status = status_for(cluster.lab(0)).await;
    assert!(status.is_err(), "{status:?}");
}

#[tokio::test]
async fn a_replica_on_an_empty_disk_hears_of_revocations_though_there_is_no_majority() {
    let mut cluster = Cluster::start(3, 1000).await;
    let replica = Identity::node(Role::Directory, "stolen");
    revoke(&cluster, 0, &[&replica]).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.swap_disk(1, &Disk::default());
    cluster.boot(1).await;
    assert_refused(&cluster, &replica, &cluster.addresses[1], Service::Raft).await;
}

#[tokio::test]
async fn an_open_connection_gets_no_command_through_after_its_revocation() {
    let cluster = Cluster::start(3, 1000).await;
    let identity = Identity::node(Role::Admin, "deputy");
    let (admin, deputy) = (cluster.admin(), cluster.client(&identity));
    persist(|| deputy.roster()).await;
    persist(|| admin.revoke_certificate(identity.serial)).await;
    assert!(deputy.revoke_lab("lab-0").await.is_err());
    assert!(!persist(|| admin.roster()).await.labs[0].revoked);
}

#[tokio::test]
async fn a_node_that_was_down_neither_accepts_nor_dials_a_peer_that_was_revoked_meanwhile() {
    let cluster = Cluster::start(1, 1000).await;
    let stolen = Identity::node(Role::Aggregator, "stolen");
    revoke(&cluster, 0, &[&stolen]).await;
    let start = |replicas: &[String]| {
        let endpoint = cluster.endpoint(&Identity::node(Role::Aggregator, "leaf"));
        HeldRevocations::open(tempfile::tempdir().unwrap().path(), &endpoint, replicas).unwrap();
        endpoint
    };

    let listener = start(&cluster.addresses).listen("127.0.0.1:0").await.unwrap();
    assert_refused(&cluster, &stolen, &listener.local_addr().to_string(), Service::Search).await;
    let listener = cluster.endpoint(&stolen).listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().to_string();
    let dialled = start(&cluster.addresses).dial(&address, Service::Search).await;
    assert!(matches!(dialled, Err(NetError::Revoked(_))), "{dialled:?}");

    // A directory that says nothing does not keep it from starting.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = start(&[silent.local_addr().unwrap().to_string()]);
    cut_off.dial(&address, Service::Search).await.unwrap();
}

#[tokio::test]
async fn what_a_node_heard_without_a_check_in_holds_when_it_restarts() {
    let cluster = Cluster::start(1, 1000).await;
    let (stolen, folder) = (Identity::node(Role::Gateway, "stolen"), tempfile::tempdir().unwrap());
    revoke(&cluster, 0, &[&stolen]).await;
    let leaf = || cluster.endpoint(&Identity::node(Role::Aggregator, "leaf"));
    HeldRevocations::open(folder.path(), &leaf(), &cluster.addresses).unwrap();
    eventually("it is saved", || folder.path().join("revocations").metadata().ok()).await;

    let cut_off = leaf();
    HeldRevocations::open(folder.path(), &cut_off, &[]).unwrap();
    assert!(cut_off.has_shut_out(&stolen));
}

#[tokio::test]
async fn a_node_whose_disk_hangs_goes_on_hearing_of_revocations() {
    let cluster = Cluster::start(1, 1000).await;
    let (identity, folder) = (Identity::node(Role::Gateway, "g"), tempfile::tempdir().unwrap());
    // Opening a pipe hangs until it has a reader.
    let draft = folder.path().join("revocations.draft");
    assert!(std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success());
    let node = cluster.endpoint(&identity);
    let held = HeldRevocations::open(folder.path(), &node, &[]).unwrap();
    let (directory, notices) = (cluster.client(&identity), NoticeBoard::new(node.clone()));
    tokio::spawn(check_in::forever(node.clone(), directory, held, notices, NodeStatus::default));

    let hearing = tokio::spawn(async move {
        for name in ["first", "second"] {
            let stolen = Identity::node(Role::Aggregator, name);
            revoke(&cluster, 0, &[&stolen]).await;
            eventually("it is shut out", || node.has_shut_out(&stolen).then_some(())).await;
        }
    });
    let heard = hearing.await;
    // Lets the write end, and no other find the pipe.
    let reader = std::fs::File::options().read(true).write(true).open(&draft).unwrap();
    std::fs::remove_file(draft).unwrap();
    std::mem::forget(reader);
    heard.unwrap();
}

/// A replica that freezes is given up 2 s after the wait that the lab has asked of it.
#[tokio::test]
async fn a_lab_would_get_past_two_frozen_replicas_within_ten_seconds() {
    let cluster = Cluster::start(1, 1000).await;
    let replica = cluster.endpoint(&Identity::node(Role::Directory, "stand-in"));
    let mut listener = replica.listen("127.0.0.1:0").await.unwrap();
    let (lab, folder) = (cluster.endpoint(&lab_identity(0)), tempfile::tempdir().unwrap());
    let held = HeldRevocations::open(folder.path(), &lab, &[]).unwrap();
    let directory = DirectoryClient::new(lab.clone(), vec![listener.local_addr().to_string()]);
    let notices = NoticeBoard::new(lab.clone());
    tokio::spawn(check_in::forever(lab, directory, held, notices, NodeStatus::default));

    let (asked, mut waits) = tokio::sync::mpsc::unbounded_channel();
    let mut news = Some(Reply::News(News::default()));
    tokio::spawn(rpc::serve(listener.accept().await, MAX_REPLY, move |request| {
        if let Request::CheckIn { wait, .. } = request {
            let _ = asked.send(wait);
        }
        std::future::ready(news.take().ok_or(DirectoryError::unavailable("it has frozen")))
    }));
    let mut unheard_for = waits.recv().await.unwrap();
    for _ in 0..2 {
        unheard_for += waits.recv().await.unwrap() + Duration::from_secs(2);
    }
    assert!(unheard_for <= Duration::from_secs(8), "the third replica needs time too");
}

#[tokio::test]
async fn a_restored_directory_obeys_no_key_before_nodes_could_give_its_revocation_back() {
    let mut cluster = Cluster::start(1, 1000).await;
    let (deputy, lab) = (Identity::node(Role::Admin, "deputy"), lab_identity(0));
    let (identity, folder) = (Identity::node(Role::Gateway, "g"), tempfile::tempdir().unwrap());
    let held = HeldRevocations::open(folder.path(), &cluster.endpoint(&identity), &[]).unwrap();
    let (gateway, stolen) = (cluster.client(&identity), Identity::node(Role::Gateway, "stolen"));
    record(&cluster.lab(0), 1).await;
    let backup = cluster.copy_disk(0);
    revoke(&cluster, 0, &[&deputy, &lab, &stolen]).await;
    held.merge(&persist(|| gateway.changes_since(Cursor::default())).await.revocations);

    cluster.restart(&[(0, Some(&backup))]).await;
    persist(|| gateway.check_in(NodeStatus::default(), Cursor::default(), Duration::ZERO)).await;
    let [deputy, lab, stolen] = [deputy, lab, stolen].map(|key| cluster.client(&key));
    let give_back = async {
        // The thieves are quicker than this gateway.
        tokio::time::sleep(Duration::from_millis(200)).await;
        gateway.give_back(&held.missing_from(&[])).await
    };
    let (commanded, read, followed, given) = tokio::join!(
        deputy.revoke_certificate(1),
        lab.ledger(0),
        stolen.changes_since(Cursor::default()),
        give_back
    );
    given.unwrap();
    assert!(commanded.is_err() && read.is_err(), "{commanded:?}, {read:?}");
    assert!(followed.is_err(), "{followed:?}");
}

#[tokio::test]
async fn a_restored_leader_records_nothing_for_a_lab_before_it_has_applied_its_new_era() {
    let mut cluster = Cluster::start(3, 1000).await;
    let admin = cluster.admin();
    let before = persist(|| admin.roster()).await.revision;
    cluster.restart(&[(0, None), (1, None), (2, None)]).await;
    // So many calls that some arrive between the election and the leader's first commit.
    let mut callers = tokio::task::JoinSet::new();
    for (seed, address) in (1..).zip(&cluster.addresses) {
        let lab = cluster.endpoint(&lab_identity(0));
        let link: rpc::Client<Request, Response> =
            rpc::Client::new(lab, address, Service::Directory, MAX_REPLY);
        let record = Request::ForLab(None, LabChange::Record(deposit(seed)));
        callers.spawn(async move {
            loop {
                let _ = link.call(&record, Duration::from_secs(8)).await;
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
    }
    let mut last_down = Instant::now();
    while cluster.slots().all(|slot| cluster.status(slot).phase != Phase::Leading) {
        last_down = Instant::now();
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    let revision = cluster.slots().map(|slot| cluster.status(slot).revision).max().unwrap();
    let is_in_time = last_down.elapsed() < Duration::from_millis(1900);
    assert!(!is_in_time || revision == before);
}
