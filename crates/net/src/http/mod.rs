//! Serves an axum router: plain on loopback, TLS anywhere else, and proof against slow clients.

mod arrival;
mod boot_clock;
mod countdown;
mod expiry;
mod first_wake;
mod give_way;
mod lapses;
mod outlet;
mod paced_body;
mod progress;
mod reseal;
mod shutdown;
mod status;
#[cfg(test)]
mod tests;
mod timed_write;
mod tls_turns;
mod unsent;

use std::future::poll_fn;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use api::{Problem, Refusal};
use axum::Router;
use axum::extract::ConnectInfo;
use axum::http::header::CONNECTION;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::IntoResponse;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

pub use self::arrival::{Arrival, receive_timestamped};
use self::arrival::{Handshake, TimestampedStream, enable_timestamps};
use self::boot_clock::Moment;
use self::countdown::{Countdown, CountdownTimer};
use self::expiry::NextExpiry;
pub use self::expiry::{Expiry, Fate, wait_for_witnesses};
use self::first_wake::FirstWake;
pub use self::give_way::give_way;
use self::lapses::Lapses;
pub use self::lapses::SHORTEST_LAPSE;
pub use self::outlet::Outlet;
use self::outlet::widen_send_buffers;
use self::paced_body::PacedBody;
use self::progress::{Plaintext, Progress, SharedProgress};
use self::shutdown::{BACKLOG_IS_EMPTY, Shutdown, TIME_TO_ACCEPT, TIME_TO_READ};
use self::status::IsLocal;
pub use self::status::{Monitored, bearer_token, serve_status, status_router};
pub use self::timed_write::{check_all_timers, check_timer};
use self::tls_turns::{HandshakeTurns, in_large_reads};
pub use self::unsent::MemoryGuard;
use self::unsent::limit_unsent_bytes;
use crate::connection_limit::{ConnectionLimit, Slot, within_open_file_limit};
use crate::{Endpoint, Result, socket, tls};

const MAX_CONNECTIONS: usize = 8192;
/// The longest head of a request, and the usual buffer of a connection.
const HEAD_BYTES: usize = 16 << 10;
/// Each piece of a body costs a call and a pass through the handler.
const LARGE_BUFFER_BYTES: usize = 64 << 10;
/// For a TLS handshake or a request's head, and so also for an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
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
    handshakes: HandshakeTurns,
    connections: ConnectionLimit,
    identify: Identify,
    lapses: Option<Arc<Mutex<Lapses>>>,
    buffer_bytes: usize,
    /// When the port last woke its task. The connections that it accepts may have waited since.
    woken: std::time::Instant,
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
        widen_send_buffers(&socket);
        let address = socket.local_addr()?;
        let https = (!address.ip().is_loopback()).then(|| Https::read(files)).transpose()?;
        let connections = ConnectionLimit::new(within_open_file_limit(MAX_CONNECTIONS, 2));
        let (identify, lapses): (Identify, _) = (Arc::new(|_| None), None);
        let (buffer_bytes, woken) = (HEAD_BYTES, std::time::Instant::now());
        let handshakes = HandshakeTurns::new();
        Ok(Self {
            socket,
            address,
            https,
            handshakes,
            connections,
            identify,
            lapses,
            buffer_bytes,
            woken,
        })
    }

    /// For a port whose requests have deadlines: one that came while this process was paused has
    /// the start of that pause as its [`Arrival`], and its [`Outlet`] has the lag. It takes a timer
    /// that never rests.
    pub fn noting_pauses(self) -> Self {
        Self { lapses: Some(Lapses::watch()), ..self }
    }

    /// For a port that must refuse many large bodies cheaply. A connection that has carried one takes
    /// four times the memory.
    pub fn with_large_buffers(self) -> Self {
        Self { buffer_bytes: LARGE_BUFFER_BYTES, ..self }
    }

    /// Tells whose connection is whose. A full port goes by that.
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

    /// Handlers can extract `ConnectInfo<SocketAddr>`, an [`Arrival`], an [`Outlet`] and a
    /// [`Disconnect`], and give an [`Expiry`] and a [`MemoryGuard`].
    pub async fn serve(self, router: Router) {
        self.serve_until(router, std::future::pending()).await;
    }

    /// Once `signal` is ready, finishes the requests that have come, or refuses them after 10 s.
    pub async fn serve_until(mut self, router: Router, signal: impl Future<Output = ()>) {
        let (shutdown, mut signal) = (Shutdown::default(), pin!(signal));
        let wake = FirstWake::default();
        loop {
            tokio::select! {
                accepted = self.accept(&wake) => self.spawn(accepted, &router, &shutdown).await,
                () = &mut signal => break,
            };
        }
        shutdown.begun.cancel();
        // Closing the port resets the connections that wait there.
        let empty_backlog = async {
            while let Ok(accepted) = timeout(BACKLOG_IS_EMPTY, socket::accept(&self.socket)).await {
                self.spawn(accepted, &router, &shutdown).await;
            }
        };
        Countdown::new(TIME_TO_ACCEPT).limit(empty_backlog).await;
        drop(self.socket);
        shutdown.finish(self.connections.all_closed()).await;
    }

    async fn accept(&mut self, wake: &FirstWake) -> (TcpStream, SocketAddr) {
        let (mut accept, mut was_empty) = (pin!(socket::accept(&self.socket)), false);
        let (accepted, woken) = poll_fn(|context| {
            let polled = wake.poll(context, |context| accept.as_mut().poll(context));
            was_empty |= polled.is_pending();
            polled
        })
        .await;
        // The task may have been woken for something else, just as the connection came.
        self.woken =
            woken.or_else(|| was_empty.then(std::time::Instant::now)).unwrap_or(self.woken);
        accepted
    }

    /// Serves one connection, in a task of its own.
    async fn spawn(
        &mut self,
        (socket, from): (TcpStream, SocketAddr),
        router: &Router,
        shutdown: &Shutdown,
    ) {
        let slot = Arc::new(self.connections.admit().await);
        let acceptor = self.https.as_mut().map(|it| (it.acceptor(), self.handshakes.clone()));
        let (router, shutdown) = (router.clone(), shutdown.child());
        let (identify, lapses) = (self.identify.clone(), self.lapses.clone());
        let (buffer_bytes, queued) = (self.buffer_bytes, self.woken);
        tokio::spawn(async move {
            let outlet = Outlet::of(&socket);
            let is_own = |own: SocketAddr| own.ip() == from.ip();
            let is_local =
                from.ip().to_canonical().is_loopback() || socket.local_addr().is_ok_and(is_own);
            let progress = Progress::shared(slot.clone());
            let mut socket =
                TimestampedStream::new(socket, queued, progress.clone(), lapses.clone());
            let served = Served {
                from,
                is_local: IsLocal(is_local),
                outlet,
                progress,
                lapses,
                handshake: None,
                expiry: socket.next_expiry(),
                guards: socket.next_guards(),
                slot: slot.clone(),
                identify,
                router,
                shutdown,
                buffer_bytes,
            };
            let serve = async {
                let refusal = match acceptor {
                    Some(acceptor) => serve_tls(&mut socket, acceptor, served).await,
                    None => serve_plain(&mut socket, served).await,
                };
                if let Some(refusal) = refusal {
                    socket.end_with(&refusal).await;
                }
            };
            until_evicted(&slot, serve).await;
            if (slot.evicted.is_cancelled() && !slot.is_idle()) || socket.has_unsent() {
                socket.reset();
            }
        });
    }
}

/// An evicted connection is served once more, which lets it refuse its request. It waits for nothing.
async fn until_evicted(slot: &Slot, serve: impl Future<Output = ()>) {
    let mut serve = pin!(serve);
    tokio::select! {
        biased;
        () = slot.evicted.cancelled() => drop(futures::poll!(serve)),
        () = &mut serve => {}
    }
}

fn port_is_full() -> Problem {
    Problem::unavailable(
        "this node has too many connections, and has closed one of yours; try again, with fewer \
         requests at once",
    )
    .because(Refusal::GatewayFull)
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
    is_local: IsLocal,
    outlet: Outlet,
    progress: SharedProgress,
    lapses: Option<Arc<Mutex<Lapses>>>,
    handshake: Option<Handshake>,
    expiry: NextExpiry,
    guards: Arc<Mutex<Vec<MemoryGuard>>>,
    slot: Arc<Slot>,
    identify: Identify,
    router: Router,
    shutdown: Shutdown,
    buffer_bytes: usize,
}

/// Returns the refusal to end with, if a response has expired.
async fn serve_plain(socket: &mut TimestampedStream, served: Served) -> Option<Vec<u8>> {
    serve_connection(&mut *socket, served).await;
    Some(socket.take_back()?.refusal)
}

/// Like [`serve_plain`], and the refusal is sealed.
async fn serve_tls(
    socket: &mut TimestampedStream,
    (acceptor, turns): (TlsAcceptor, HandshakeTurns),
    served: Served,
) -> Option<Vec<u8>> {
    let shake_hands = async {
        socket.begin_handshake().await?;
        turns.wait().await;
        acceptor.accept(socket).await
    };
    let mut stream = Countdown::new(HEAD_TIMEOUT).limit(shake_hands).await?.ok()?;
    let (socket, tls) = stream.get_mut();
    let handshake = Some(socket.end_handshake(tls));
    serve_connection(in_large_reads(&mut stream), Served { handshake, ..served }).await;
    let (socket, tls) = stream.into_inner();
    reseal::seal_refusal(tls, socket.take_back()?)
}

async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin, served: Served) {
    let Served {
        from,
        is_local,
        outlet,
        progress,
        lapses,
        handshake,
        expiry,
        guards,
        slot,
        identify,
        router,
        shutdown,
        buffer_bytes,
    } = served;
    let (stream, stopping) = (Plaintext(stream, progress.clone()), shutdown.begun.clone());
    let (previous_burst, outlet) = (Mutex::new(None), Arc::new(Mutex::new(outlet)));
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        if let Some(client) = identify(request.headers()) {
            slot.used_by(client);
        }
        request.extensions_mut().insert(Disconnect(slot.evicted.clone()));
        request.extensions_mut().insert(ConnectInfo(from));
        request.extensions_mut().insert(is_local);
        let lag = lapses.as_ref().map_or(Duration::ZERO, |lapses| lapses.lock().lag());
        request.extensions_mut().insert(Outlet { lag, ..*outlet.lock() });
        let (arrival, asked) = (Arrival(progress.lock().begin_answer()), Moment::now());
        let burst = progress.lock().latest;
        let previous = previous_burst.lock().replace(burst);
        let handshake = handshake.filter(|_| previous.is_none());
        request.extensions_mut().insert(handshake.map_or(arrival, |it| it.backdate(arrival)));
        // A few bytes of pipelined requests buy a client much work, and no usual client sends any.
        let is_pipelined = previous == Some(burst);
        let response = router.clone().call(request.map(|body| PacedBody::new(body, &progress)));
        let (expiry, guards, shutdown) = (expiry.clone(), guards.clone(), shutdown.clone());
        let (progress, outlet, evicted) = (progress.clone(), outlet.clone(), slot.evicted.clone());
        async move {
            let response =
                evicted.run_until_cancelled(shutdown.response_or_refusal(response)).await;
            progress.lock().begin_writing();
            response.unwrap_or_else(|| Ok(port_is_full().into_response())).map(|mut response| {
                if is_pipelined || shutdown.begun.is_cancelled() || evicted.is_cancelled() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                outlet.lock().note_response(response.body().size_hint().lower() as usize);
                *expiry.lock() = response.extensions_mut().remove().map(|expiry| (expiry, asked));
                guards.lock().extend(response.extensions().get().cloned());
                response
            })
        }
    });
    let mut builder = http1::Builder::new();
    builder.timer(CountdownTimer::new()).header_read_timeout(HEAD_TIMEOUT);
    builder.max_header_size(HEAD_BYTES).max_buf_size(buffer_bytes).writev(true);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if stopping.run_until_cancelled(&mut connection).await.is_none()
        && Countdown::new(TIME_TO_READ).limit(&mut connection).await.is_none()
    {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}
