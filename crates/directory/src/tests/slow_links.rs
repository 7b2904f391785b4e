//! A client whose link cannot carry a large page in time.

use net::{Identity, Role, rpc};

use super::cluster::*;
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
