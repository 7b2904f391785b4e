//! Serves an axum router: plain on loopback, TLS anywhere else, and proof against slow clients.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{Instant, Sleep, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

pub use crate::arrival::Arrival;
use crate::arrival::{DatedStream, date_packets};
pub use crate::expiry::Expiry;
use crate::expiry::PunctualStream;
use crate::{Endpoint, Result, socket, tls};

const MAX_CONNECTIONS: u32 = 8192;
/// For a TLS handshake or a request's head, and so also for an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
/// A body may keep the server waiting this long, and earns the time back at [`SLOWEST_BODY`].
const BODY_PATIENCE: Duration = Duration::from_secs(20);
/// Bytes a second.
const SLOWEST_BODY: f64 = 8192.0;
/// How long the rest of a refused request is read and thrown away.
const LINGER: Duration = Duration::from_secs(10);
const SHUTDOWN_GRACE: Duration = Duration::from_secs(2);
const CERTIFICATE_REFRESH: Duration = Duration::from_secs(10);

/// A certificate chain and its key, as PEM files. They are read again when they are renewed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

pub struct HttpListener {
    socket: TcpListener,
    address: SocketAddr,
    https: Option<Https>,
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
        let socket = socket::listen(address, socket::Patience::CLIENT).await?;
        date_packets(&socket)?;
        let address = socket.local_addr()?;
        let https = (!address.ip().is_loopback()).then(|| Https::read(files)).transpose()?;
        Ok(Self { socket, address, https })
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

    /// Handlers can extract `ConnectInfo<SocketAddr>` and `Extension<Arrival>`, and give an [`Expiry`].
    pub async fn serve(self, router: Router) {
        self.serve_until(router, std::future::pending()).await;
    }

    /// Once `shutdown` is ready, takes no more requests and gives those under way 2 s to finish.
    pub async fn serve_until(mut self, router: Router, shutdown: impl Future<Output = ()>) {
        let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS as usize));
        let stopping = CancellationToken::new();
        let mut shutdown = pin!(shutdown);
        loop {
            let (socket, from) = tokio::select! {
                accepted = socket::accept(&self.socket) => accepted,
                () = &mut shutdown => break,
            };
            let Ok(slot) = slots.clone().try_acquire_owned() else { continue };
            let acceptor = self.https.as_mut().map(Https::acceptor);
            let (router, stopping) = (router.clone(), stopping.child_token());
            tokio::spawn(async move {
                let (socket, arrival) = DatedStream::new(socket);
                match acceptor {
                    None => serve_connection(socket, from, arrival, router, stopping).await,
                    Some(acceptor) => {
                        if let Ok(Ok(stream)) = timeout(HEAD_TIMEOUT, acceptor.accept(socket)).await
                        {
                            serve_connection(stream, from, arrival, router, stopping).await;
                        }
                    }
                }
                drop(slot);
            });
        }
        drop(self.socket);
        stopping.cancel();
        let _ = timeout(SHUTDOWN_GRACE, slots.acquire_many(MAX_CONNECTIONS)).await;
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

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    from: SocketAddr,
    arrival: Arc<Mutex<Arrival>>,
    router: Router,
    stopping: CancellationToken,
) {
    let (stream, expiry) = PunctualStream::new(stream);
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(ConnectInfo(from));
        request.extensions_mut().insert(*arrival.lock());
        let (response, expiry) = (router.clone().call(request.map(PacedBody::new)), expiry.clone());
        async move {
            response.await.inspect(|response| *expiry.lock() = response.extensions().get().copied())
        }
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if stopping.run_until_cancelled(&mut connection).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}

/// A request body that fails if it trickles. Time that the handler spends on other things is free.
struct PacedBody {
    /// `None` once it has ended or failed.
    body: Option<Incoming>,
    patience: Duration,
    waiting: Option<Pin<Box<Sleep>>>,
}

impl PacedBody {
    fn new(body: Incoming) -> Self {
        Self { body: Some(body), patience: BODY_PATIENCE, waiting: None }
    }
}

/// Many clients send all of a request before they look for an answer. Closing the connection on
/// them would show a broken pipe in place of the reason for a refusal.
impl Drop for PacedBody {
    fn drop(&mut self) {
        let Some(mut body) = self.body.take().filter(|body| !body.is_end_stream()) else { return };
        let drain = async move {
            while let Some(Ok(_)) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await
            {
            }
        };
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async { timeout(LINGER, drain).await });
        }
    }
}

impl Body for PacedBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Some(body) = &mut self.body else { return Poll::Ready(None) };
        let Poll::Ready(frame) = Pin::new(body).poll_frame(context) else {
            let patience = self.patience;
            ready!(
                self.waiting
                    .get_or_insert_with(|| Box::pin(sleep(patience)))
                    .as_mut()
                    .poll(context)
            );
            self.body = None;
            let error =
                io::Error::new(io::ErrorKind::TimedOut, "the request's body came too slowly");
            return Poll::Ready(Some(Err(error)));
        };
        if let Some(waiting) = self.waiting.take() {
            self.patience = waiting.deadline().saturating_duration_since(Instant::now());
        }
        if let Some(data) = frame.iter().flatten().find_map(Frame::data_ref) {
            let earned = Duration::from_secs_f64(data.len() as f64 / SLOWEST_BODY);
            self.patience = BODY_PATIENCE.min(self.patience + earned);
        }
        self.body.take_if(|_| frame.is_none());
        Poll::Ready(frame.map(|frame| frame.map_err(io::Error::other)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map_or_else(SizeHint::default, Incoming::size_hint)
    }
}

#[cfg(test)]
mod tests {
    use axum::Extension;
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_response_that_expires_before_it_is_written_becomes_a_refusal() {
        let lasting = |time| {
            let expiry = Expiry { at: std::time::Instant::now() + time, problem: "{}" };
            get(async move || (Extension(expiry), "the answer"))
        };
        let router = Router::new()
            .route("/fresh", lasting(Duration::from_secs(600)))
            .route("/stale", lasting(Duration::ZERO));
        let (mut client, server) = tokio::io::duplex(4096);
        let (from, arrival) = (([127, 0, 0, 1], 1).into(), Arrival(std::time::Instant::now()));
        let arrival = Arc::new(Mutex::new(arrival));
        tokio::spawn(serve_connection(server, from, arrival, router, CancellationToken::new()));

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
