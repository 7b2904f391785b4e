//! A copy that comes while another upload of its run is under way.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::lab::*;

const WATCHED: &str = "name=copy.mgf&only_new=true";

fn copy_of(seed: u32) -> Vec<u8> {
    [&file(seed)[..], b"\n"].concat()
}

async fn begin_by_hand(lab: &Lab, seed: u32) -> TcpStream {
    begin_upload(lab, "name=original.mgf", &file(seed)).await
}

/// Sends all of a file but its last byte, which is a line break.
async fn begin_upload(lab: &Lab, query: &str, bytes: &[u8]) -> TcpStream {
    let Curator { url, token, .. } = lab.curator(LAB);
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "POST /v1/deposits?{query} HTTP/1.1\r\nHost: lab\r\n\
         Authorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n",
        bytes.len()
    );
    socket.write_all(&[head.as_bytes(), &bytes[..bytes.len() - 1]].concat()).await.unwrap();
    let drafts = lab.data(LAB).join("drafts");
    eventually(async || files_in(&drafts).pop().ok_or("no upload has begun".to_owned())).await;
    socket
}

/// Sends the copy as the watcher does, until the lab decides.
async fn assert_asks_about(curator: &Curator, seed: u32, number: u32) {
    let reply = eventually(async || match curator.post(WATCHED, copy_of(seed)).await {
        Ok(reply) if reply.status != 503 => Ok(reply),
        outcome => Err(format!("{outcome:?}")),
    })
    .await;
    assert_eq!(reply.status, 409, "{reply:?}");
    assert!(problem(&reply).contains(&format!("spectra of deposit {number},")), "{reply:?}");
}

/// Sends eight copies of each of some runs at once, to these nodes in turn.
async fn assert_one_of_racing_copies_is_saved(lab: &Lab, nodes: &[&str]) {
    for seed in 1..=5 {
        let copies = (0..8).zip(nodes.iter().cycle()).map(async |(padding, node)| {
            let (curator, bytes) = (lab.curator(node), [file(seed), vec![b'\n'; padding]].concat());
            eventually(async || match curator.post(WATCHED, bytes.clone()).await {
                Ok(reply) if reply.status != 503 => Ok(reply.status),
                outcome => Err(format!("{outcome:?}")),
            })
            .await
        });
        let statuses = futures::future::join_all(copies).await;
        assert_eq!(statuses.iter().filter(|it| **it == 409).count(), 7, "{statuses:?}");
    }
    lab.await_covered(&[1, 2, 3, 4, 5]).await;
}

#[tokio::test]
async fn of_copies_that_come_at_once_one_is_saved() {
    assert_one_of_racing_copies_is_saved(&Lab::of_nodes(1).await, &[LAB]).await;
    assert_one_of_racing_copies_is_saved(&Lab::of_nodes(3).await, &NODES).await;
}

#[tokio::test]
async fn a_copy_is_compared_with_a_file_that_has_no_number_yet() {
    let mut lab = Lab::of_nodes(2).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let mut original = begin_by_hand(&lab, 2).await;
    lab.mesh.kill(NODES[1]);
    original.write_all(b"\n").await.unwrap();
    let staged = log_file(&lab.data(LAB), &file(2));
    eventually(async || staged.exists().then_some(()).ok_or("not staged".to_owned())).await;
    assert_eq!(curator.post(WATCHED, copy_of(2)).await.unwrap().status, 503);

    lab.mesh.restart(NODES[1]).unwrap();
    assert_eq!(curator.deposit(2).await, 2);
    assert_asks_about(&curator, 2, 2).await;
    lab.await_covered(&[1, 2]).await;
}

#[tokio::test]
async fn a_copy_with_other_heights_is_known_by_the_places_of_its_peaks() {
    let lab = Lab::of_nodes(1).await;
    let (curator, mut bytes) = (lab.curator(LAB), Vec::new());
    curator.deposit(1).await;
    for mut entry in entries(1).into_iter().rev() {
        entry.spectrum.intensity.reverse();
        formats::mgf::write_entry(&mut bytes, &entry).unwrap();
    }
    assert_eq!(curator.post(WATCHED, bytes).await.unwrap().status, 409);
}

#[tokio::test]
async fn a_replacement_under_way_is_called_off_by_keeping_its_deposit() {
    let lab = Lab::of_nodes(3).await;
    let (first, second) = (lab.curator(LAB), lab.curator(NODES[1]));
    first.deposit(1).await;
    for node in NODES {
        lab.curator(node).await_holding(1).await;
    }
    let (query, longer) = ("name=1.mgf&replace=1", [file(1), file(2)].concat());
    let mut replacing = begin_upload(&lab, query, &longer).await;
    NODES[1..].iter().for_each(|node| lab.mesh.pause(node));
    replacing.write_all(b"\n").await.unwrap();
    let staged = log_file(&lab.data(LAB), &longer);
    eventually(async || staged.exists().then_some(()).ok_or("not staged".to_owned())).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    lab.mesh.pause(LAB);
    NODES[1..].iter().for_each(|node| lab.mesh.resume(node));
    assert_eq!(second.save(query, file(1)).await.deposit, 1);
    lab.mesh.resume(LAB);

    let mut status = [0; 12];
    replacing.read_exact(&mut status).await.unwrap();
    assert!(status.ends_with(b"409") || status.ends_with(b"503"));
    assert_eq!(first.list().await.deposits.len(), 1);
    assert_eq!(first.decide(query, longer.clone()).await, 428);
    assert_eq!(first.having_looked().await.save(query, longer).await.replaced, Some(1));
    let deposits = first.list().await.deposits;
    assert_eq!(Vec::from_iter(deposits.iter().map(|it| it.withdrawn)), [true, false]);
}

#[tokio::test]
async fn a_late_replacement_spares_a_deposit_that_was_kept_since_it_was_sent() {
    let lab = Lab::of_nodes(1).await;
    let (curator, longer) = (lab.curator(LAB), [file(1), file(2)].concat());
    curator.deposit(1).await;
    let before = curator.client().removals().await.unwrap();
    assert_eq!(curator.save("name=1.mgf&replace=1", file(1)).await.deposit, 1);
    let after = curator.client().removals().await.unwrap();
    for (api::Removals { tag, deposits, kept, .. }, status) in [(before, 409), (after, 201)] {
        let seen = format!("{}: {tag}/{deposits}/{kept}", api::SEEN);
        let line = "POST /v1/deposits?name=1.mgf&replace=1";
        assert_eq!(curator.status_with(line, &seen, &longer).await, status);
        assert_eq!(curator.list().await.deposits[0].withdrawn, status == 201);
        assert_eq!(log_file(&lab.data(LAB), &longer).exists(), status == 201);
    }
}
