//! Serves an axum router: plain on loopback, TLS anywhere else, and proof against slow clients.

mod arrival;
mod expiry;
mod paced_body;
mod status;
mod unsent;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use axum::http::header::CONNECTION;
use axum::http::{HeaderMap, HeaderValue};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

pub use self::arrival::{Arrival, receive_timestamped};
use self::arrival::{TimestampedStream, enable_timestamps};
use self::expiry::DeadlineStream;
pub use self::expiry::Expiry;
use self::paced_body::PacedBody;
pub use self::status::{Monitored, bearer_token, serve_status, status_router};
pub use self::unsent::MemoryGuard;
use self::unsent::limit_unsent_bytes;
use crate::connection_limit::{ConnectionLimit, Slot, within_open_file_limit};
use crate::{Endpoint, Result, socket, tls};

const MAX_CONNECTIONS: usize = 8192;
/// Each connection's buffer, and so the longest head of a request.
const READ_BUFFER_BYTES: usize = 16 << 10;
/// For a TLS handshake or a request's head, and so also for an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
const SHUTDOWN_GRACE: Duration = Duration::from_secs(2);
const CERTIFICATE_REFRESH: Duration = Duration::from_secs(10);

/// A certificate chain and its key, as PEM files. They are read again when they are renewed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// An extension of every request. Cancelling it resets the request's connection.
#[derive(Clone, Debug)]
pub struct Disconnect(pub CancellationToken);

/// Who sent a request, if its headers prove that.
type Identify = Arc<dyn Fn(&HeaderMap) -> Option<Arc<str>> + Send + Sync>;

pub struct HttpListener {
    socket: TcpListener,
    address: SocketAddr,
    https: Option<Https>,
    connections: ConnectionLimit,
    identify: Identify,
}

struct Https {
    files: TlsFiles,
    acceptor: TlsAcceptor,
    read_at: Instant,
}

impl HttpListener {
    /// Off loopback, this serves TLS with the node's own certificate.
    pub async fn bind(address: &str, endpoint: &Endpoint) -> Result<Self> {
        let config = endpoint.config();
        let files = TlsFiles { certificate: config.certificate.clone(), key: config.key.clone() };
        let socket = socket::listen(address, socket::SocketTimeouts::CLIENT).await?;
        enable_timestamps(&socket)?;
        limit_unsent_bytes((&socket).into());
        let address = socket.local_addr()?;
        let https = (!address.ip().is_loopback()).then(|| Https::read(files)).transpose()?;
        let connections = ConnectionLimit::new(within_open_file_limit(MAX_CONNECTIONS, 2));
        Ok(Self { socket, address, https, connections, identify: Arc::new(|_| None) })
    }

    /// Tells whose connection is whose. When the port is full, anonymous ones are closed first.
    pub fn with_clients(
        self,
        identify: impl Fn(&HeaderMap) -> Option<Arc<str>> + Send + Sync + 'static,
    ) -> Self {
        Self { identify: Arc::new(identify), ..self }
    }

    /// Serves TLS with this certificate instead, such as one that browsers trust, on any address.
    pub fn with_tls(self, files: TlsFiles) -> Result<Self> {
        Ok(Self { https: Some(Https::read(files)?), ..self })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    pub fn url(&self) -> String {
        format!("{}://{}", if self.https.is_some() { "https" } else { "http" }, self.address)
    }

    /// Handlers can extract `ConnectInfo<SocketAddr>`, an [`Arrival`] and a [`Disconnect`], and
    /// give an [`Expiry`] and a [`MemoryGuard`].
    pub async fn serve(self, router: Router) {
        self.serve_until(router, std::future::pending()).await;
    }

    /// Once `shutdown` is ready, takes no more requests and gives those under way 2 s to finish.
    pub async fn serve_until(mut self, router: Router, shutdown: impl Future<Output = ()>) {
        let stopping = CancellationToken::new();
        let mut shutdown = pin!(shutdown);
        loop {
            let (socket, from) = tokio::select! {
                accepted = socket::accept(&self.socket) => accepted,
                () = &mut shutdown => break,
            };
            let slot = Arc::new(self.connections.admit().await);
            let acceptor = self.https.as_mut().map(Https::acceptor);
            let (router, stopping) = (router.clone(), stopping.child_token());
            let identify = self.identify.clone();
            tokio::spawn(async move {
                let (mut socket, arrival) = TimestampedStream::new(socket);
                let served = Served {
                    from,
                    arrival,
                    guards: socket.next_guards(),
                    slot: slot.clone(),
                    identify,
                    router,
                    stopping,
                };
                let serve = async {
                    let Some(acceptor) = acceptor else {
                        return serve_connection(&mut socket, served).await;
                    };
                    if let Ok(Ok(tls)) = timeout(HEAD_TIMEOUT, acceptor.accept(&mut socket)).await {
                        serve_connection(tls, served).await;
                    }
                };
                if slot.evicted.run_until_cancelled(serve).await.is_none() || socket.has_unsent() {
                    socket.reset();
                }
            });
        }
        drop(self.socket);
        stopping.cancel();
        let _ = timeout(SHUTDOWN_GRACE, self.connections.all_closed()).await;
    }
}

impl Https {
    fn read(files: TlsFiles) -> Result<Self> {
        let acceptor = tls::public_server(&files.certificate, &files.key)?.into();
        Ok(Self { files, acceptor, read_at: Instant::now() })
    }

    fn acceptor(&mut self) -> TlsAcceptor {
        if self.read_at.elapsed() > CERTIFICATE_REFRESH {
            self.read_at = Instant::now();
            match Self::read(self.files.clone()) {
                Ok(renewed) => *self = renewed,
                Err(error) => tracing::warn!(%error, "keeping the previous HTTPS certificate"),
            }
        }
        self.acceptor.clone()
    }
}

/// What the requests of one connection share.
struct Served {
    from: SocketAddr,
    arrival: Arc<Mutex<Arrival>>,
    guards: Arc<Mutex<Vec<MemoryGuard>>>,
    slot: Arc<Slot>,
    identify: Identify,
    router: Router,
    stopping: CancellationToken,
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    Served { from, arrival, guards, slot, identify, router, stopping }: Served,
) {
    let (stream, expiry) = DeadlineStream::new(stream);
    let previous_arrival = Mutex::new(None);
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        if let Some(client) = identify(request.headers()) {
            slot.used_by(client);
        }
        request.extensions_mut().insert(Disconnect(slot.evicted.clone()));
        request.extensions_mut().insert(ConnectInfo(from));
        let arrival = *arrival.lock();
        request.extensions_mut().insert(arrival);
        // A few bytes of pipelined requests buy a client much work, and no usual client sends any.
        let is_pipelined = previous_arrival.lock().replace(arrival.0) == Some(arrival.0);
        let (response, expiry) = (router.clone().call(request.map(PacedBody::new)), expiry.clone());
        let guards = guards.clone();
        async move {
            response.await.map(|mut response| {
                if is_pipelined {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                *expiry.lock() = response.extensions().get().copied();
                guards.lock().extend(response.extensions().get().cloned());
                response
            })
        }
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT);
    builder.max_buf_size(READ_BUFFER_BYTES).writev(true);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if stopping.run_until_cancelled(&mut connection).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}

#[cfg(test)]
mod tests {
    use axum::Extension;
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const LONG: usize = 1 << 20;

    /// A client's end of a connection, which holds far less than a long response.
    async fn connect() -> tokio::io::DuplexStream {
        let refusal = hyper::Response::builder().status(503).body("{}".to_owned()).unwrap();
        let refusal = &*Box::leak(Box::new(refusal));
        let now = std::time::Instant::now();
        let later = now + Duration::from_secs(600);
        let respond = |at, cut_at, body: String| {
            get(async move || (Extension(Expiry { at, cut_at, refusal }), body))
        };
        let router = Router::new()
            .route("/fresh", respond(later, now, "the answer".into()))
            .route("/stale", respond(now, now, "the answer".into()))
            .route("/long", respond(later, later, "x".repeat(LONG)))
            .route("/long-and-late", respond(later, now, "x".repeat(LONG)));
        let (client, server) = tokio::io::duplex(4096);
        let (from, arrival) = (([127, 0, 0, 1], 1).into(), Arrival(std::time::Instant::now()));
        let arrival = Arc::new(Mutex::new(arrival));
        let slot = Arc::new(ConnectionLimit::new(1).admit().await);
        let (identify, stopping): (Identify, _) = (Arc::new(|_| None), CancellationToken::new());
        let served =
            Served { from, arrival, guards: Arc::default(), slot, identify, router, stopping };
        tokio::spawn(serve_connection(server, served));
        client
    }

    #[tokio::test]
    async fn a_long_response_is_cut_short_rather_than_finished_late() {
        for (path, is_whole) in [("long", true), ("long-and-late", false)] {
            let (mut client, mut reply) = (connect().await, Vec::new());
            let request = format!("GET /{path} HTTP/1.1\r\nconnection: close\r\n\r\n");
            client.write_all(request.as_bytes()).await.unwrap();
            client.read_to_end(&mut reply).await.unwrap();
            assert!(reply.starts_with(b"HTTP/1.1 200"));
            assert_eq!(reply.len() > LONG, is_whole, "{path}");
        }
    }

    #[tokio::test]
    async fn a_response_that_expires_before_it_is_written_becomes_a_refusal() {
        let mut client = connect().await;
        let mut reply = Vec::new();
        client.write_all(b"GET /fresh HTTP/1.1\r\n\r\n").await.unwrap();
        client.read_buf(&mut reply).await.unwrap();
        client.write_all(b"GET /stale HTTP/1.1\r\n\r\n").await.unwrap();
        client.read_to_end(&mut reply).await.unwrap();
        let reply = String::from_utf8(reply).unwrap();
        let (first, second) = reply.split_once("the answer").unwrap();
        assert!(first.starts_with("HTTP/1.1 200"), "{reply}");
        assert!(second.starts_with("HTTP/1.1 503") && second.ends_with("\r\n\r\n{}"), "{reply}");
    }
}
