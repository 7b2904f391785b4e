//! A client whose link cannot carry a large page in time.

use net::{Identity, Role, rpc};

use super::cluster::*;
use super::relay::{thin_line, thin_uplink};
use crate::protocol::{MAX_MEMBER_REQUEST, Reply, Request, Response};
use crate::*;

const PAGES: u64 = 2;

/// What a client sees of a replica whose pages come too late if they are over 200 KB.
async fn far_replica(request: Request) -> Response {
    match request {
        Request::Changes { cursor, page_bytes: ..200_000 } => {
            let cursor = Cursor { revision: cursor.revision + 1, ..cursor };
            let complete = cursor.revision == PAGES;
            Ok(Reply::Delta(Delta { cursor, complete, ..Delta::default() }))
        }
        _ => Err(DirectoryError::unavailable("too late")),
    }
}

#[tokio::test]
async fn a_gateway_asks_for_less_when_a_page_does_not_arrive() {
    let mut cluster = Cluster::start(1, 1000).await;
    cluster.kill(0).await;
    let endpoint = cluster.endpoint(&Identity::node(Role::Directory, "directory-0"));
    let mut listener = endpoint.listen(&cluster.addresses[0]).await.unwrap();
    tokio::spawn(async move {
        loop {
            tokio::spawn(rpc::serve(listener.accept().await, MAX_MEMBER_REQUEST, far_replica));
        }
    });
    let (gateway, mut cursor) =
        (cluster.client(&Identity::node(Role::Gateway, "gateway")), Cursor::default());
    for _ in 0..PAGES {
        cursor = persist(|| gateway.changes_since(cursor)).await.cursor;
    }
    assert_eq!(cursor.revision, PAGES);
}

/// Each takes 73 bytes in a reply.
async fn revoke_tokens(cluster: &Cluster, seeds: std::ops::Range<u32>) {
    let (admin, hashes) = (cluster.admin(), Vec::from_iter(seeds.map(|seed| deposit(seed).digest)));
    persist(|| admin.revoke_replaced_tokens(hashes.clone())).await;
}

fn tokens_in(page: Delta) -> impl Iterator<Item = Revocation> {
    let all = page.revocations.into_iter().map(|sealed| sealed.revocation);
    all.filter(|one| matches!(one, Revocation::Token(_)))
}

#[tokio::test]
async fn a_reply_that_keeps_coming_is_not_given_up() {
    let cluster = Cluster::start(1, 1000).await;
    revoke_tokens(&cluster, 0..5000).await;
    let line = thin_line(cluster.addresses[0].clone(), 80_000).await;
    let endpoint = cluster.endpoint(&Identity::node(Role::Gateway, "gateway"));
    let gateway = DirectoryClient::new(endpoint, vec![line]);
    // Calls that time out behind it must not close the connection either.
    let impatient = async {
        loop {
            gateway.has_no_labs_beyond(Census::default()).await;
        }
    };
    let page = tokio::select! {
        page = gateway.changes_since(Cursor::default()) => page.unwrap(),
        never = impatient => never,
    };
    assert_eq!(tokens_in(page).count(), 5000);
}

#[tokio::test]
async fn a_long_request_gets_the_time_to_cross_a_thin_line() {
    let cluster = Cluster::start(1, 1000).await;
    let admin = cluster.admin();
    persist(|| admin.add_labs(vec![new_lab(0)])).await;
    let line = thin_uplink(cluster.addresses[0].clone(), 12_000).await;
    let lab = DirectoryClient::new(cluster.endpoint(&lab_identity(0)), vec![line]);
    let digests = Vec::from_iter((0..1500).map(|seed| deposit(seed).digest));
    assert!(persist(|| lab.bar(&digests)).await);
}

#[tokio::test]
async fn revocations_count_towards_a_page_of_changes() {
    let cluster = Cluster::start(1, 1000).await;
    revoke_tokens(&cluster, 0..10_000).await;
    let gateway = cluster.client(&Identity::node(Role::Gateway, "gateway"));
    let first = persist(|| gateway.changes_since(Cursor::default())).await;
    assert!(!first.complete && postcard::to_stdvec(&first).unwrap().len() < 513 << 10);
    let second = persist(|| gateway.changes_since(first.cursor)).await;
    assert!(second.complete);
    let heard = tokens_in(first).chain(tokens_in(second));
    assert!(heard.eq((0..10_000).map(|seed| Revocation::Token(deposit(seed).digest))));
}

#[tokio::test]
async fn news_come_in_pages_and_what_none_of_them_lists_is_given_back() {
    let mut cluster = Cluster::start(1, 1000).await;
    revoke_tokens(&cluster, 0..3000).await;
    let backup = cluster.copy_disk(0);
    revoke_tokens(&cluster, 3000..3001).await;
    let (identity, folder) = (Identity::node(Role::Gateway, "g"), tempfile::tempdir().unwrap());
    let (endpoint, gateway) = (cluster.endpoint(&identity), cluster.client(&identity));
    let first = || gateway.check_in(NodeStatus::default(), Cursor::default(), Default::default());
    assert!(postcard::to_stdvec(&persist(first).await).unwrap().len() < News::PAGE_BYTES + 1024);

    let held = HeldRevocations::open(folder.path(), &endpoint, &[]).unwrap();
    let notices = NoticeBoard::new(endpoint.clone());
    let report = NodeStatus::default;
    tokio::spawn(check_in::forever(endpoint, gateway.clone(), held.clone(), notices, report));
    let has_all = || (0..3001).all(|seed| held.has_token(deposit(seed).digest)).then_some(());
    eventually("the node has every page", has_all).await;

    cluster.restart(&[(0, Some(&backup))]).await;
    let page = persist(|| gateway.changes_since(Cursor::default())).await;
    assert_eq!(tokens_in(page).count(), 3001);
}
