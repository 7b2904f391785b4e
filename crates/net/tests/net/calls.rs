use std::sync::Arc;
use std::time::Duration;

use axum::routing::post;
use net::http::HttpListener;
use net::{NetError, Role, Service, rpc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Barrier, Semaphore, mpsc};

use crate::members::Members;

const PATIENT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn calls_share_a_connection_and_each_gets_its_own_reply() {
    let members = Members::new();
    let mut listener =
        members.node(Role::Directory, "replica").listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().to_string();
    let client =
        rpc::Client::<u32, String>::new(members.lab("lab", 1), address, Service::Directory, 100);
    // No call is answered until all have arrived.
    let all_arrived = Arc::new(Barrier::new(50));
    let handler = move |number: u32| {
        let all_arrived = all_arrived.clone();
        async move {
            all_arrived.wait().await;
            number.to_string()
        }
    };
    tokio::spawn(async move { rpc::serve(listener.accept().await, 100, handler).await });
    let call = |number| {
        let client = client.clone();
        tokio::spawn(async move { client.call(&number, PATIENT).await })
    };
    for (number, reply) in (0..50).map(call).collect::<Vec<_>>().into_iter().enumerate() {
        assert_eq!(reply.await.unwrap().unwrap(), number.to_string());
    }
    assert!(matches!(client.call(&0, Duration::from_millis(20)).await, Err(NetError::TimedOut)));
}

#[tokio::test]
async fn a_lost_connection_fails_its_call_and_the_next_dials_again() {
    let members = Members::new();
    let mut listener =
        members.node(Role::Directory, "replica").listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().to_string();
    let client =
        rpc::Client::<u32, u32>::new(members.lab("lab", 1), address, Service::Directory, 100);
    tokio::spawn(async move {
        let _ = listener.accept().await.split(100).1.next().await;
        rpc::serve(listener.accept().await, 100, async |number: u32| number + 1).await
    });
    assert!(matches!(client.call(&1, PATIENT).await, Err(NetError::Closed)));
    assert_eq!(client.call(&1, PATIENT).await.unwrap(), 2);
}

#[tokio::test]
async fn a_node_that_is_revoked_or_has_another_role_hides_no_other_address() {
    let members = Members::new();
    let roles = [(Role::Directory, "revoked"), (Role::Gateway, "other"), (Role::Directory, "heir")];
    let (nodes, mut listeners) = (roles.map(|(role, name)| members.node(role, name)), Vec::new());
    for node in &nodes {
        listeners.push(node.listen("127.0.0.1:0").await.unwrap());
    }
    let addresses = Vec::from_iter(listeners.iter().map(|it| it.local_addr().to_string()));
    let lab = members.lab("lab", 1);
    lab.shut_out(net::Revoked {
        serials: [nodes[0].identity().serial].into(),
        ..Default::default()
    });
    assert_eq!(lab.dial_any(&addresses, Service::Directory).await.unwrap().peer().name, "heir");
    assert!(matches!(lab.dial(&addresses[0], Service::Directory).await, Err(NetError::Revoked(_))));
}

async fn echo_server(address: &str) -> (String, u16) {
    let members = Members::new();
    let listener =
        HttpListener::bind(address, &members.node(Role::Gateway, "gateway")).await.unwrap();
    let place = (listener.url(), listener.local_addr().port());
    tokio::spawn(listener.serve(axum::Router::new().route("/", post(async |body: String| body))));
    place
}

async fn exchange(port: u16, request: &str) -> String {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = Vec::new();
    let _ = socket.read_to_end(&mut response).await;
    String::from_utf8_lossy(&response).into_owned()
}

const REQUEST: &str =
    "POST / HTTP/1.1\r\nhost: a\r\nconnection: close\r\ncontent-length: 4\r\n\r\nping";

#[tokio::test]
async fn http_is_plain_only_on_loopback() {
    let (url, port) = echo_server("127.0.0.1:0").await;
    assert!(url.starts_with("http://") && exchange(port, REQUEST).await.ends_with("ping"));
    let (url, port) = echo_server("0.0.0.0:0").await;
    assert!(url.starts_with("https://") && !exchange(port, REQUEST).await.contains("HTTP"));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_stalls_is_cut_off() {
    let (_, port) = echo_server("127.0.0.1:0").await;
    for unfinished in [&REQUEST[..20], &REQUEST[..REQUEST.len() - 1]] {
        assert!(!exchange(port, unfinished).await.contains("200 OK"));
    }
}

#[tokio::test]
async fn a_connection_that_sends_requests_ahead_of_its_answers_is_closed() {
    let (_, port) = echo_server("127.0.0.1:0").await;
    let requests = REQUEST.replace("connection: close\r\n", "").repeat(5) + REQUEST;
    assert_eq!(exchange(port, &requests).await.matches("ping").count(), 2);
}

#[tokio::test]
async fn a_call_is_charged_for_until_its_reply_has_left() {
    let members = Members::new();
    let mut listener =
        members.node(Role::Directory, "replica").listen("127.0.0.1:0").await.unwrap();
    let (lab, address) = (members.lab("lab", 1), listener.local_addr().to_string());
    let (sender, mut receiver) =
        lab.dial(&address, Service::Directory).await.unwrap().split(32 << 20);
    let (permits, (calls, mut answered)) = (Arc::new(Semaphore::new(1)), mpsc::unbounded_channel());
    let charged = permits.clone();
    let handler = move |(): ()| {
        let (permit, calls) = (charged.clone().try_acquire_owned().unwrap(), calls.clone());
        // More than the sockets hold, and less than the queue does.
        async move { calls.send(()).map(|()| ("x".repeat(30 << 20), permit)).unwrap() }
    };
    tokio::spawn(async move { rpc::serve_charging(listener.accept().await, 100, handler).await });
    sender.send(vec![1].into()).await.unwrap();
    // The runtime has one thread, so the reply is queued by now.
    answered.recv().await;
    assert_eq!(permits.available_permits(), 0);
    receiver.next().await.unwrap().unwrap();
    assert_eq!(permits.available_permits(), 1);
}

#[tokio::test]
async fn a_labs_node_keeps_only_its_newest_links_to_a_leaf() {
    let members = Members::new();
    let mut listener = members.node(Role::Aggregator, "leaf").listen("127.0.0.1:0").await.unwrap();
    let (other, lab) = (members.lab("other", 1), members.lab("lab", 2));
    let (address, mut links) = (listener.local_addr().to_string(), Vec::new());
    for node in [&other].into_iter().chain([&lab; 6]) {
        let dialled = node.dial(&address, Service::Search).await.unwrap();
        links.push((dialled, listener.accept().await.split(100)));
    }
    let are_closed = Vec::from_iter(links.iter().map(|(_, (sender, _))| sender.is_closed()));
    assert_eq!(are_closed, [false, true, true, false, false, false, false]);
}
