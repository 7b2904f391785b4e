//! Clients and peers that mean harm.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use flate2::write::GzEncoder;
use net::{Authority, Endpoint, Identity, Service};
use node::config::{NodeConfig, RoleConfig};
use spectra::LabId;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::lab::*;

#[tokio::test]
async fn bad_requests_get_problems_and_leave_nothing_behind() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    for token in ["", &lab.mesh.file.researchers[0].token] {
        let stranger = Curator { token: token.to_owned(), ..curator.clone() };
        assert_eq!(stranger.post("name=a.mgf", file(1)).await.unwrap().status, 401);
        for path in ["/v1/deposits", "/v1/searches"] {
            assert_eq!(stranger.get(path).await.unwrap().status, 401);
        }
    }

    let mut member = GzEncoder::new(Vec::new(), flate2::Compression::best());
    member.write_all(&b"# and so on\n".repeat(1 << 19)).unwrap();
    let mut bomb = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    bomb.write_all(&file(1)).unwrap();
    let bomb = [bomb.finish().unwrap(), member.finish().unwrap().repeat(1000)].concat();
    let cut_short = file(1)[..file(1).len() / 2].to_vec();
    for (query, bytes) in [
        ("name=bomb.mgf.gz&skip_invalid=true", bomb),
        ("name=noise.mgf&skip_invalid=true", (0..=255).cycle().take(100_000).collect()),
        ("name=empty.mgf", Vec::new()),
        ("name=short.mgf", cut_short),
        ("name=two%0Alines.mgf", file(1)),
        ("name=a.mgf&skip=true", file(1)),
    ] {
        let reply = curator.post(query, bytes).await.unwrap();
        assert_eq!(reply.status, 400, "{query}: {}", problem(&reply));
    }
    assert!(files_in(&lab.data(LAB).join("log")).is_empty());
    assert!(files_in(&lab.data(LAB).join("drafts")).is_empty());
    assert_eq!(curator.deposit(1).await, 1);
}

/// Sends a request's head and the start of its body.
async fn stall(curator: &Curator) -> TcpStream {
    let mut socket = TcpStream::connect(curator.url.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "POST /v1/deposits?name=slow.mgf HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {}\r\n\
         Content-Length: 1000000\r\n\r\n",
        curator.token
    );
    socket.write_all(&[head.as_bytes(), &file(9)].concat()).await.unwrap();
    socket
}

#[tokio::test]
async fn stalled_uploads_are_bounded_hold_up_no_search_and_are_never_deposited() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    let mut stalled = futures::future::join_all((0..8).map(|_| stall(&curator))).await;
    assert_eq!(curator.deposit(1).await, 1);

    stalled.extend(futures::future::join_all((0..60).map(|_| stall(&curator))).await);
    eventually(async || match curator.post("name=1.mgf", file(1)).await.unwrap() {
        reply if reply.status == 503 && problem(&reply).contains("busy") => Ok(()),
        reply => Err(format!("{reply:?}")),
    })
    .await;
    assert!(files_in(&lab.data(LAB).join("drafts")).len() <= 32);
    lab.await_covered(&[1]).await;

    // Each has sent a whole file, but less than it announced.
    drop(stalled);
    assert_eq!(curator.deposit(2).await, 2);
    lab.await_covered(&[1, 2]).await;
    assert_eq!(curator.list().await.deposits.len(), 2);
}

#[tokio::test]
async fn only_the_labs_own_nodes_are_peers_and_their_garbage_does_no_harm() {
    let lab = Lab::of_nodes(2).await;
    lab.curator(LAB).deposit(1).await;
    let RoleConfig::Lab(config) = NodeConfig::load(&lab.mesh.folder.config(NODES[1])).unwrap().role
    else {
        panic!("not a lab")
    };
    let authority = Authority::load(&lab.mesh.folder.authority()).unwrap();
    let dial = async |identity: Identity| {
        let keys = tempfile::tempdir().unwrap();
        let credentials = authority.issue(&identity, &[]).unwrap().save(keys.path()).unwrap();
        Endpoint::new(&credentials).unwrap().dial(&config.peers[0], Service::Replication).await
    };
    assert!(dial(Identity::lab("spy", LabId(1), "lab-0001")).await.is_err());

    // Version 1; then an offer and a file that is no deposit, or messages out of turn, or noise.
    let offer = [&[1, 2][..], &[7; 32]].concat();
    let conversations: [&[&[u8]]; 4] =
        [&[&offer, &[1, 6, 3, 1, 2, 3], &[1, 7]], &[&[1, 5]], &[&[1, 255, 255]], &[&[0; 600_000]]];
    for frames in conversations {
        let connection = dial(Identity::lab("broken", LabId(0), LAB)).await.unwrap();
        let (sender, mut receiver) = connection.split(1 << 20);
        for frame in frames {
            let _ = sender.send(Bytes::copy_from_slice(frame)).await;
        }
        let until_closed = async {
            while let Ok(Some(frame)) = receiver.next().await {
                assert_ne!(frame[..], [1, 5], "the node said that it kept garbage");
            }
        };
        tokio::time::timeout(Duration::from_secs(90), until_closed).await.unwrap();
    }
    assert_eq!(lab.curator(LAB).deposit(2).await, 2);
    assert_eq!(files_in(&lab.data(LAB).join("log")).len(), 2);
    lab.await_covered(&[1, 2]).await;
}
