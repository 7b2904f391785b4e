//! Whoever fills a port with connections loses their own, and keeps nobody else out.
//!
//! This is a program of its own, with one test, because it lowers the limit on open files.

#[allow(dead_code)]
#[path = "net/members.rs"]
mod members;

use std::net::SocketAddr;

use axum::routing::get;
use members::Members;
use net::http::HttpListener;
use net::{Role, Service};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// An HTTP port takes half of these, and a port for nodes a quarter.
const OPEN_FILES: u64 = 128;
const CROWD: usize = 100;

async fn is_served(connection: &mut TcpStream, client: &str) -> bool {
    let request = format!("GET / HTTP/1.1\r\nclient: {client}\r\n\r\n");
    let mut reply = Vec::with_capacity(4096);
    connection.write_all(request.as_bytes()).await.is_ok()
        && connection.read_buf(&mut reply).await.is_ok()
        && reply.starts_with(b"HTTP/1.1 200")
}

async fn crowd(address: SocketAddr, client: Option<&str>) -> Vec<TcpStream> {
    let mut connections = Vec::new();
    for _ in 0..CROWD {
        let mut connection = TcpStream::connect(address).await.unwrap();
        if let Some(client) = client {
            assert!(is_served(&mut connection, client).await);
        }
        connections.push(connection);
    }
    connections
}

#[tokio::test]
async fn a_full_port_closes_the_connections_of_whoever_filled_it() {
    let members = Members::new();
    let (replica, usual) = (members.node(Role::Directory, "replica"), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: Some(OPEN_FILES), ..usual }).unwrap();
    let http = HttpListener::bind("127.0.0.1:0", &replica).await.unwrap();
    let for_nodes = replica.listen("127.0.0.1:0").await.unwrap();
    setrlimit(Resource::Nofile, usual).unwrap();

    let address = http.local_addr();
    let http = http.with_clients(|headers| Some(headers.get("client")?.to_str().ok()?.into()));
    tokio::spawn(http.serve(axum::Router::new().route("/", get(async || ()))));
    let mut kept = TcpStream::connect(address).await.unwrap();
    assert!(is_served(&mut kept, "honest").await);
    for client in [None, Some("greedy")] {
        let mut crowd = crowd(address, client).await;
        assert!(is_served(&mut TcpStream::connect(address).await.unwrap(), "new").await);
        assert!(is_served(&mut kept, "honest").await);
        assert!(!is_served(&mut crowd[0], "greedy").await);
    }

    let _crowd = crowd(for_nodes.local_addr(), None).await;
    let address = for_nodes.local_addr().to_string();
    members.lab("lab", 1).dial(&address, Service::Directory).await.unwrap();
}
