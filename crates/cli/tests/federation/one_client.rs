//! What one researcher holds of a gateway and its labs is bounded, and comes back when they go.
//! `audit.floods` plays the same cases at full size.

use std::time::Duration;

use api::{MAX_SEARCH_BODY_BYTES, SearchRequest, Status};
use futures::future::select_all;
use testbed::mesh::MeshOptions;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::costly::costly;
use crate::fixture::{Federation, eventually, request, spectrum};

/// One lab, and an ordinary request that it has answered for the first of two researchers.
async fn mesh(spectra: u64) -> (Federation, SearchRequest) {
    let (lab_sizes, set) = (vec![spectra], vec!["lab.search_threads=1".to_owned()]);
    let options = MeshOptions { labs: 1, researchers: 2, lab_sizes, set, ..Default::default() };
    let federation = Federation::with(options).await;
    let peaks: Vec<f64> = (0..50).map(|peak| 201.1 + 17.0 * f64::from(peak)).collect();
    let ordinary = request(spectrum(700.0, &peaks));
    eventually("an answer", async || federation.search(&ordinary).await).await;
    (federation, ordinary)
}

/// Posts as the second researcher, and reads nothing.
async fn post(federation: &Federation, announced: usize, body: &[u8]) -> TcpStream {
    let file = &federation.mesh.file;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let address = file.gateways[0].trim_start_matches("http://").parse().unwrap();
    let mut connection = socket.connect(address).await.unwrap();
    let token = &file.researchers[1].token;
    let head = format!(
        "POST /v1/search HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: {announced}\r\n\r\n"
    );
    connection.write_all(head.as_bytes()).await.unwrap();
    connection.write_all(body).await.unwrap();
    connection
}

async fn first_status(connections: &mut [TcpStream]) -> String {
    let read = async |connection: &mut TcpStream| {
        let mut line = [0; 12];
        connection.read_exact(&mut line).await.unwrap();
        String::from_utf8_lossy(&line[9..]).into_owned()
    };
    select_all(connections.iter_mut().map(|connection| Box::pin(read(connection)))).await.0
}

async fn await_metric(federation: &Federation, name: &str, is_so: impl Fn(f64) -> bool) {
    let mut nodes = federation.mesh.file.nodes.iter();
    let gateway =
        nodes.find(|node| node.status_url.as_ref() == federation.mesh.file.gateways.first());
    let gateway = &gateway.unwrap().name;
    eventually(name, async || {
        let value = federation.mesh.metrics(gateway).await.ok_or("no metrics")?[name];
        is_so(value).then_some(()).ok_or(value.to_string())
    })
    .await;
}

#[tokio::test]
async fn unfinished_bodies_and_unread_answers_count_against_their_own_researcher() {
    let (federation, ordinary) = mesh(2000).await;
    let (most, mut unfinished) = (vec![b' '; MAX_SEARCH_BODY_BYTES / 2 + 1], Vec::new());
    for _ in 0..5 {
        unfinished.push(post(&federation, MAX_SEARCH_BODY_BYTES, &most).await);
    }
    assert_eq!(first_status(&mut unfinished).await, "429");
    assert_eq!(federation.search(&ordinary).await.unwrap().status, Status::Complete);
    drop(unfinished);
    await_metric(&federation, "request_memory_bytes", |bytes| bytes == 0.0).await;

    // The smaller answer fits into the kernel's buffer, and the larger does not.
    for spectra in [20, 200] {
        let request = serde_json::to_vec(&costly(&ordinary, spectra, 60_000)).unwrap();
        let mut unread = [post(&federation, request.len(), &request).await];
        assert_eq!(first_status(&mut unread).await, "200");
        let answer_bytes = 10_000.0 * spectra as f64;
        await_metric(&federation, "request_memory_bytes", |bytes| bytes > answer_bytes).await;
        let ([mut connection], mut nowhere) = (unread, tokio::io::sink());
        tokio::select! {
            _ = tokio::io::copy(&mut connection, &mut nowhere) => panic!("it stayed charged"),
            () = await_metric(&federation, "request_memory_bytes", |bytes| bytes == 0.0) => {}
        }
    }
}

#[tokio::test]
async fn costly_searches_beyond_a_share_are_refused_and_abandoned_ones_are_cancelled() {
    let (federation, ordinary) = mesh(300_000).await;
    let mut slow = costly(&ordinary, 200, 60_000);
    slow.spectra.iter_mut().for_each(|spectrum| spectrum.charge = None);
    let (body, mut abandoned) = (serde_json::to_vec(&slow).unwrap(), Vec::new());
    for _ in 0..12 {
        abandoned.push(post(&federation, body.len(), &body).await);
    }
    assert_eq!(first_status(&mut abandoned).await, "429");
    for request in [&ordinary, &costly(&ordinary, 1, 60_000)] {
        assert_eq!(federation.search(request).await.unwrap().status, Status::Complete);
    }

    drop(abandoned);
    await_metric(&federation, "costly_batches_in_flight", |batches| batches == 0.0).await;
    // The work that was asked for would take the lab a minute.
    let abandoned_at = lab_cpu_seconds(&federation);
    let idle_at = eventually("the lab to rest", async || {
        let before = lab_cpu_seconds(&federation);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let after = lab_cpu_seconds(&federation);
        (after - before < 0.02).then_some(after).ok_or(format!("{after} s of CPU"))
    })
    .await;
    assert!(idle_at - abandoned_at < 5.0, "it worked on from {abandoned_at} to {idle_at} s");
}

fn lab_cpu_seconds(federation: &Federation) -> f64 {
    let pid = federation.mesh.node("lab-0000").unwrap().pid;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let user_and_system = stat.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}
