//! A directory that is recovering holds the calls that it can serve in a moment. A node that was
//! turned away would try the other replicas, pause, and lose seconds.

use std::time::{Duration, Instant};

use net::{Identity, Role, Service, rpc};

use super::cluster::*;
use crate::protocol::{MAX_REPLY, Reply, Request, Response};
use crate::raft::{Incarnation, Vote};
use crate::replica::peers::{Lane, PeerReply, PeerRequest, Peers, Prepare};
use crate::*;

const NO_LIMIT: Duration = Duration::from_secs(60);

async fn call_as_a_lab(cluster: &Cluster, slot: usize, request: Request) -> Response {
    let (lab, address) = (cluster.endpoint(&lab_identity(0)), &cluster.addresses[slot]);
    let link = rpc::Client::new(lab, address, Service::Directory, MAX_REPLY);
    link.call(&request, NO_LIMIT).await.unwrap()
}

#[tokio::test]
async fn a_replica_that_has_pledged_holds_a_check_in_for_as_long_as_an_election_may_take() {
    let mut cluster = Cluster::start(3, 1000).await;
    for slot in 0..3 {
        cluster.kill(slot).await;
    }
    cluster.boot(0).await;
    let stand_in = cluster.endpoint(&Identity::node(Role::Directory, "stand-in"));
    let peers = Peers::new(&stand_in, &crate::ReplicaConfig::new(0, cluster.addresses.clone()));
    let ask = async |request| peers.call(0, Lane::Control, &request, NO_LIMIT).await.unwrap();
    let PeerReply::PeerStatus(status) = ask(PeerRequest::PeerStatus).await else { panic!() };
    let (from, last_log, era) = (status.id, status.last_log, Era::fresh());
    let vote = Vote::new(status.term + 1, Incarnation::of_recovery());

    let began = Instant::now();
    ask(PeerRequest::Prepare(Prepare { from, vote, last_log, era })).await;
    let (report, cursor, wait) = Default::default();
    let news = call_as_a_lab(&cluster, 0, Request::CheckIn { report, cursor, wait }).await;
    assert!(news.is_err_and(|error| error.is_transient()), "no leader has been elected");
    assert!(began.elapsed() >= Duration::from_millis(1500));
}

#[tokio::test]
async fn a_read_during_the_probation_is_answered_when_that_ends() {
    let mut cluster = Cluster::start(1, 1000).await;
    let began = Instant::now();
    cluster.restart(&[(0, None)]).await;
    cluster.healed().await;
    let page = call_as_a_lab(&cluster, 0, Request::DepositPage { after: 0 }).await;
    assert!(matches!(page, Ok(Reply::DepositPage(_))), "{page:?}");
    assert!(began.elapsed() >= Duration::from_secs(2));
}
