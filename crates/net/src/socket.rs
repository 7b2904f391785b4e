//! TCP sockets, set up alike everywhere.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use crate::{NetError, Result};

/// Enough for every lab to come back at once. The kernel caps it.
const BACKLOG: u32 = 8192;

/// How soon the kernel gives up on a peer that has gone without a word, or takes nothing.
#[derive(Clone, Copy)]
pub(crate) struct SocketTimeouts {
    probe_after: Duration,
    give_up_after: Duration,
}

impl SocketTimeouts {
    /// Idle links send nothing, so these probes tell a [`crate::silence::SilenceWatch`] that the path lives.
    const DIALLED: Self = Self { probe_after: Duration::from_secs(1), ..Self::NODE };
    pub const NODE: Self =
        Self { probe_after: Duration::from_secs(2), give_up_after: Duration::from_secs(8) };
    pub const CLIENT: Self =
        Self { probe_after: Duration::from_secs(15), give_up_after: Duration::from_secs(60) };
}

pub(crate) async fn listen(address: &str, time_limit: SocketTimeouts) -> Result<TcpListener> {
    let bind = async {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = socket_for(address, time_limit)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let failure =
        |error: io::Error| NetError::Listen { address: address.into(), problem: error.to_string() };
    bind.await.map_err(failure)
}

/// Waits out errors such as a full table of file descriptors, which pass.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

pub(crate) async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    socket_for(address, SocketTimeouts::DIALLED)?.connect(address).await
}

/// Accepted sockets inherit all of this from their listener.
fn socket_for(address: SocketAddr, time_limit: SocketTimeouts) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // On dialling sockets too, or one that was given a dead node's port would keep it from restarting.
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    let keepalive = TcpKeepalive::new().with_time(time_limit.probe_after);
    options.set_tcp_keepalive(
        &keepalive.with_interval((time_limit.probe_after / 2).max(Duration::from_secs(1))),
    )?;
    #[cfg(target_os = "linux")]
    {
        options.set_tcp_user_timeout(Some(time_limit.give_up_after))?;
        // Loss-based congestion control collapses on long, lossy paths, so ask for BBR. Loopback
        // loses nothing, and there BBR's pacing only costs timers. The kernel may say no.
        let algorithm: &[u8] = if address.ip().is_loopback() { b"reno" } else { b"bbr" };
        if let Err(error) = options.set_tcp_congestion(algorithm) {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    %error,
                    "the kernel does not grant BBR, so far links that lose packets will be slow; \
                     run `modprobe tcp_bbr` as root, and restart the node"
                )
            });
        }
    }
    Ok(socket)
}
