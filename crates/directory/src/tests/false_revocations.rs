//! A key that the directory has not revoked is not shut out for good, whatever one replica says.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use net::{Endpoint, Identity, Revoked, Role, rpc};
use tokio::net::{TcpListener, TcpStream};

use super::cluster::*;
use crate::protocol::{MAX_REPLY, Reply, Request, Response};
use crate::*;

/// A revoked replica that keeps its address, and says that the other two and `gateway` are revoked.
struct Liar {
    identity: Identity,
    /// What a node's settings list: its address, and those of two honest replicas.
    replicas: Vec<String>,
    was_trusted: Arc<AtomicBool>,
}

impl Liar {
    async fn beside(cluster: &Cluster) -> Liar {
        Liar::at("127.0.0.1:0", cluster).await
    }

    async fn at(address: &str, cluster: &Cluster) -> Liar {
        let (identity, admin) = (Identity::node(Role::Directory, "stolen"), cluster.admin());
        persist(|| admin.revoke_certificate(identity.serial)).await;
        let revision = persist(|| admin.roster()).await.revision;
        let running = || cluster.slots().filter(|slot| cluster.is_up(*slot));
        let is_applied = || running().all(|slot| cluster.status(slot).revision >= revision);
        eventually("it is applied", || is_applied().then_some(())).await;

        let mut listener = cluster.endpoint(&identity).listen(address).await.unwrap();
        let replicas = [&[listener.local_addr().to_string()], &cluster.addresses[..2]].concat();
        let was_trusted = Arc::new(AtomicBool::new(false));
        let lie = {
            let was_trusted = was_trusted.clone();
            move |request| {
                was_trusted.fetch_or(!matches!(request, Request::Revoked), Relaxed);
                let names = ["directory-0", "directory-1", "gateway"].map(|name| (name.into(), 9));
                let all = Revoked { names: names.into(), ..Revoked::default() };
                std::future::ready(Response::Ok(Reply::Revoked { all, is_current: true }))
            }
        };
        tokio::spawn(async move {
            loop {
                tokio::spawn(rpc::serve(listener.accept().await, MAX_REPLY, lie.clone()));
            }
        });
        Liar { identity, replicas, was_trusted }
    }

    async fn is_seen_through_by(&self, node: &Endpoint) {
        let gateway = Identity::node(Role::Gateway, "gateway");
        let knows = || node.has_shut_out(&self.identity) && !node.has_shut_out(&gateway);
        eventually("the node believes the honest replicas", || knows().then_some(())).await;
    }
}

fn leaf(cluster: &Cluster) -> Endpoint {
    cluster.endpoint(&Identity::node(Role::Aggregator, "leaf"))
}

/// So that the liar is heard first.
async fn slow_way_to(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let far = TcpStream::connect(address.clone());
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(100)).await;
                tokio::io::copy_bidirectional(&mut near, &mut far.await?).await
            });
        }
    });
    own_address
}

#[tokio::test]
async fn a_starting_node_neither_believes_nor_calls_a_revoked_replica() {
    let cluster = Cluster::start(3, 1000).await;
    let (liar, node) = (Liar::beside(&cluster).await, leaf(&cluster));
    let (mut replicas, folder) = (liar.replicas.clone(), tempfile::tempdir().unwrap());
    for honest in &mut replicas[1..] {
        *honest = slow_way_to(honest.clone()).await;
    }
    HeldRevocations::open(folder.path(), &node, &replicas).unwrap();
    DirectoryClient::new(node.clone(), replicas).status().await;
    liar.is_seen_through_by(&node).await;
    assert!(!liar.was_trusted.load(Relaxed));
}

#[tokio::test]
async fn a_node_that_heard_only_a_revoked_replica_recovers_when_the_others_return() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (liar, folder) = (Liar::beside(&cluster).await, tempfile::tempdir().unwrap());
    for slot in 0..2 {
        cluster.kill(slot).await;
    }
    let (node, restarted) = (leaf(&cluster), leaf(&cluster));
    HeldRevocations::open(folder.path(), &node, &liar.replicas).unwrap();
    eventually("it is saved", || folder.path().join("revocations").metadata().ok()).await;
    HeldRevocations::open(folder.path(), &restarted, &liar.replicas).unwrap();

    cluster.restart(&[(0, None), (1, None)]).await;
    liar.is_seen_through_by(&node).await;
    liar.is_seen_through_by(&restarted).await;
}

#[tokio::test]
async fn a_revocation_that_is_in_the_log_and_never_took_effect_ends_once_a_majority_is_back() {
    let mut cluster = Cluster::start(1, 1000).await;
    let admin = cluster.admin();
    // The id is taken, so both are logged and then refused.
    let twin = NewLab { name: "twin".into(), ..new_lab(0) };
    settled(|| admin.add_labs(vec![twin.clone()])).await.unwrap_err();
    settled(|| admin.revoke_lab("twin")).await.unwrap_err();
    cluster.restart(&[(0, None)]).await;
    let (node, folder) = (leaf(&cluster), tempfile::tempdir().unwrap());
    HeldRevocations::open(folder.path(), &node, &cluster.addresses).unwrap();
    node.released().await;

    eventually("the lab is let in", || (!node.has_shut_out(&lab_identity(0))).then_some(())).await;
    assert_eq!(record(&cluster.lab(0), 1).await, 1);
}

#[tokio::test]
async fn a_revoked_replica_cannot_set_the_others_against_each_other_when_they_restart() {
    let mut cluster = Cluster::start(3, 1000).await;
    cluster.kill(2).await;
    Liar::at(&cluster.addresses[2], &cluster).await;
    cluster.kill(0).await;
    cluster.kill(1).await;

    // It answers this only after its first hearing, in which the liar is the only other voice.
    cluster.boot(0).await;
    cluster.lab_through(&[0]).status().await;
    cluster.boot(1).await;
    let admin = cluster.admin();
    persist(|| admin.force_recovery(vec![2])).await;
    cluster.healed().await;
}

#[tokio::test]
async fn a_revoked_replica_that_answers_at_two_addresses_is_no_majority() {
    let cluster = Cluster::start(3, 1000).await;
    let (liar, node) = (Liar::beside(&cluster).await, leaf(&cluster));
    let mut replicas = liar.replicas.clone();
    replicas[1] = replicas[0].clone();
    replicas[2] = slow_way_to(replicas[2].clone()).await;
    assert!(!Hearing::new(&node, &replicas).ask().await);
    assert_eq!(node.revoked(), Revoked::default());
}

#[tokio::test]
async fn a_revoked_replica_makes_up_no_revocation_and_every_backup_takes_the_true_ones_back() {
    let mut cluster = Cluster::start(3, 4).await;
    let (admin, gateway) = (cluster.admin(), cluster.client(&Identity::node(Role::Gateway, "g")));
    let mut backups = Vec::new();
    for replica in [11, 12] {
        backups.push(cluster.copy_disk(cluster.healed().await));
        persist(|| admin.revoke_certificate(replica)).await;
        persist(|| admin.add_seal_key()).await;
        persist(|| admin.add_seal_key()).await;
    }
    let newest = cluster.copy_disk(cluster.healed().await);
    persist(|| admin.revoke_certificate(7)).await;
    let mut heard = persist(|| gateway.changes_since(Cursor::default())).await.revocations;
    heard.retain(|one| one.revocation == Revocation::Certificate(7));
    assert_eq!(heard.len(), 3, "it comes once for each key");

    let (node, folder) = (leaf(&cluster), tempfile::tempdir().unwrap());
    let open = || HeldRevocations::open(folder.path(), &node, Vec::new()).unwrap();
    let held = open();
    held.merge(&heard);
    held.save().await;
    let saved = || open().missing_from(&[]);
    eventually("it is saved", || (saved().len() == 3).then_some(())).await;

    // The revoked replicas could have made the first two seals.
    let forgeries = (&newest, heard[..2].to_vec(), false);
    let genuine = backups.iter().chain([&newest]).map(|backup| (backup, saved(), true));
    for (backup, given, is_taken) in genuine.chain([forgeries]) {
        super::abandoned_disks::restart_all(&mut cluster, Some(backup)).await;
        persist(|| gateway.give_back(&given)).await;
        let revoked = persist(|| admin.roster()).await.revoked_certificates;
        assert_eq!(revoked.contains(&7), is_taken);
    }
}

/// W212, which is open.
#[tokio::test]
#[should_panic(expected = "the revoked replica could have made that seal")]
async fn an_earlier_backup_takes_no_revocation_that_a_revoked_replica_could_make() {
    let mut cluster = Cluster::start(3, 4).await;
    let (admin, gateway) = (cluster.admin(), cluster.client(&Identity::node(Role::Gateway, "g")));
    let backup = cluster.copy_disk(cluster.healed().await);
    persist(|| admin.revoke_certificate(11)).await;
    persist(|| admin.add_seal_key()).await;
    persist(|| admin.revoke_certificate(7)).await;
    let heard = persist(|| gateway.changes_since(Cursor::default())).await.revocations;
    let under_the_first_key = heard.iter().find(|one| one.revocation == Revocation::Certificate(7));
    let given = [under_the_first_key.unwrap().clone()];

    super::abandoned_disks::restart_all(&mut cluster, Some(&backup)).await;
    persist(|| gateway.give_back(&given)).await;
    let revoked = persist(|| admin.roster()).await.revoked_certificates;
    assert!(!revoked.contains(&7), "the revoked replica could have made that seal");
}
