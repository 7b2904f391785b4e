//! Deadlines, over real sockets. A test that blocks its runtime's only thread has paused the server.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Instant;

use axum::Extension;
use axum::extract::Path;
use axum::routing::{get, post};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::version::{TLS12, TLS13};
use rustls::{
    ClientConfig, ClientConnection, HandshakeKind, SignatureAlgorithm, StreamOwned,
    SupportedProtocolVersion,
};

use super::*;
use crate::{Authority, Identity, Role};

type Version = Option<&'static SupportedProtocolVersion>;

const VERSIONS: [Version; 3] = [None, Some(&TLS12), Some(&TLS13)];
const PAUSE: Duration = Duration::from_millis(600);
/// From a server's start until the responses of `/soon` expire.
const SOON: Duration = Duration::from_secs(5);
/// The kernel starts that in the background.
const UNTIL_PACKETS_ARE_DATED: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct Server {
    address: SocketAddr,
    tls: Option<Arc<ClientConfig>>,
    stop: CancellationToken,
}

trait Link: Read + Write + Send {}
impl<T: Read + Write + Send> Link for T {}

fn router() -> Router {
    let refusal = hyper::Response::builder().status(503).body("{}".to_owned()).unwrap();
    let refusal = &*Box::leak(Box::new(refusal));
    let (now, later) = (Instant::now(), Instant::now() + Duration::from_secs(600));
    let fates = Arc::new(Mutex::new(Vec::new()));
    let respond = |at| {
        let fates = fates.clone();
        let witness = Arc::new(move |fate: Fate| fates.lock().push(fate));
        get(async move |Path(length): Path<usize>| {
            let guard = Extension(MemoryGuard(Arc::new(())));
            (Extension(Expiry { at, refusal, witnesses: vec![witness] }), guard, "x".repeat(length))
        })
    };
    let age = async |Extension(Arrival(arrival))| arrival.elapsed().as_millis().to_string();
    Router::new()
        .route("/fresh/{length}", respond(later))
        .route("/soon/{length}", respond(now + SOON))
        .route("/stale/{length}", respond(now))
        .route("/room", get(async |Extension(Outlet { room, .. })| room.to_string()))
        .route("/age", get(age).post(age))
        .route(
            "/fates",
            get(async move || {
                wait_for_witnesses();
                format!("{:?}", fates.lock())
            }),
        )
        .route(
            "/wait/{seconds}",
            get(async |Path(seconds)| tokio::time::sleep(Duration::from_secs(seconds)).await),
        )
        .route("/echo", post(async |body: String| body))
}

impl Server {
    async fn start(version: Version) -> Self {
        Self::start_with(version, tls::provider()).await
    }

    /// Its clients offer what `provider` has.
    async fn start_with(version: Version, provider: CryptoProvider) -> Self {
        Self::start_holding(version, provider, MAX_CONNECTIONS).await
    }

    /// A client's name is their token.
    async fn start_holding(version: Version, provider: CryptoProvider, connections: usize) -> Self {
        let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::node(Role::Gateway, "g"));
        let credentials = Authority::generate().unwrap().issue(&identity, &["localhost".into()]);
        let config = credentials.unwrap().save(folder.path()).unwrap();
        let endpoint = Endpoint::new(&config).unwrap();
        let mut listener = HttpListener::bind("127.0.0.1:0", &endpoint).await.unwrap();
        // Packets as on a real path. With loopback's large ones a socket's buffer begins large too.
        socket2::SockRef::from(&listener.socket).set_tcp_mss(1400).unwrap();
        let tls = version.map(|version| {
            let mut roots = rustls::RootCertStore::empty();
            roots.add(CertificateDer::from_pem_file(&config.authority).unwrap()).unwrap();
            let client = ClientConfig::builder_with_provider(Arc::new(provider));
            let client = client.with_protocol_versions(&[version]).unwrap();
            Arc::new(client.with_root_certificates(roots).with_no_client_auth())
        });
        if tls.is_some() {
            let files = TlsFiles { certificate: config.certificate, key: config.key };
            listener = listener.with_tls(files).unwrap();
        }
        listener.connections = ConnectionLimit::new(connections);
        let listener = listener.with_clients(|headers| bearer_token(headers).map(Arc::from));
        let address = listener.local_addr();
        let stop = CancellationToken::new();
        let signal = stop.clone().cancelled_owned();
        tokio::spawn(listener.noting_pauses().serve_until(router(), signal));
        Self { address, tls, stop }
    }

    /// Over TLS, the first message of the handshake has been sent when this returns.
    fn dial(&self) -> Box<dyn Link> {
        let mut socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let Some(config) = self.tls.clone() else { return Box::new(socket) };
        let mut tls = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
        tls.write_tls(&mut socket).unwrap();
        Box::new(StreamOwned::new(tls, socket))
    }

    /// It blocks.
    fn shake_hands(&self) -> StreamOwned<ClientConnection, TcpStream> {
        let name = "localhost".try_into().unwrap();
        let mut tls = ClientConnection::new(self.tls.clone().unwrap(), name).unwrap();
        let mut socket = TcpStream::connect(self.address).unwrap();
        tls.complete_io(&mut socket).unwrap();
        StreamOwned::new(tls, socket)
    }

    async fn get(&self, path: &str) -> (String, String) {
        finish(self.dial(), format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n")).await
    }
}

/// Sends this, and returns the head and all that follows it.
async fn finish(mut link: Box<dyn Link>, request: impl Into<String>) -> (String, String) {
    let request = request.into();
    let exchange = tokio::task::spawn_blocking(move || {
        link.write_all(request.as_bytes()).unwrap();
        let mut reply = Vec::new();
        let _ = link.read_to_end(&mut reply);
        String::from_utf8(reply).unwrap()
    });
    let reply = exchange.await.unwrap();
    let (head, body) = reply.split_once("\r\n\r\n").expect("a reply");
    (head.into(), body.into())
}

#[tokio::test]
async fn a_full_batchs_answer_goes_out_in_one_write_on_a_new_connection() {
    for version in VERSIONS {
        let server = Server::start(version).await;
        let room: usize = server.get("/room").await.1.parse().unwrap();
        for length in [300_000, room.min(3_000_000)] {
            let mut link = server.dial();
            let begun = tokio::task::spawn_blocking(move || {
                write!(link, "GET /fresh/{length} HTTP/1.1\r\n\r\n").unwrap();
                link.read_exact(&mut [0; 1]).unwrap();
                link
            });
            let mut link = begun.await.unwrap();
            // This blocks the server's only thread, so what it has not written yet never comes.
            link.read_exact(&mut vec![0; length]).unwrap();
        }
    }
}

#[tokio::test]
async fn a_response_that_has_been_begun_is_finished() {
    let server = Server::start(None).await;
    let length = 2 * server.get("/room").await.1.parse::<usize>().unwrap() + (16 << 20);
    let mut socket = TcpStream::connect(server.address).unwrap();
    write!(socket, "GET /soon/{length} HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    tokio::time::sleep(SOON + PAUSE).await;
    let (head, body) = finish(Box::new(socket), "").await;
    assert!(head.starts_with("HTTP/1.1 200") && body.len() == length, "{head}");
}

#[tokio::test]
async fn a_response_that_expires_before_it_is_written_becomes_a_refusal() {
    for (version, length) in VERSIONS.into_iter().flat_map(|each| [(each, 9), (each, 300_000)]) {
        let mut link = Server::start(version).await.dial();
        let first = tokio::task::spawn_blocking(move || {
            link.write_all(b"GET /fresh/3 HTTP/1.1\r\n\r\n").unwrap();
            let mut reply = [0; 1000];
            let size = link.read(&mut reply).unwrap();
            assert!(reply.starts_with(b"HTTP/1.1 200") && reply[..size].ends_with(b"xxx"));
            link
        });
        let stale = format!("GET /stale/{length} HTTP/1.1\r\n\r\n");
        let (head, body) = finish(first.await.unwrap(), stale).await;
        assert!(head.starts_with("HTTP/1.1 503") && body == "{}", "{version:?}: {head}");
    }
}

#[tokio::test]
async fn a_refusal_can_be_read_under_every_cipher_suite() {
    let suites = tls::provider().cipher_suites.into_iter();
    for suite in suites.filter(|it| it.usable_for_signature_algorithm(SignatureAlgorithm::ECDSA)) {
        let provider = CryptoProvider { cipher_suites: vec![suite], ..tls::provider() };
        let server = Server::start_with(Some(suite.version()), provider).await;
        let (head, body) = server.get("/stale/100000").await;
        assert!(head.starts_with("HTTP/1.1 503") && body == "{}", "{suite:?}: {head}");
    }
}

/// The server's own change of keys goes out with its next response. If that is taken back, the
/// client could read nothing under the new keys, and the old ones are gone.
#[tokio::test]
async fn no_refusal_is_sealed_across_a_change_of_keys() {
    let server = Server::start(Some(&TLS13)).await;
    let reply_after = move |earlier_requests: usize| {
        let mut link = server.shake_hands();
        link.conn.refresh_traffic_keys().unwrap();
        for _ in 0..earlier_requests {
            link.write_all(b"GET /fresh/3 HTTP/1.1\r\n\r\n").unwrap();
            assert!(link.read(&mut [0; 1000]).unwrap() > 0);
        }
        link.write_all(b"GET /stale/100000 HTTP/1.1\r\n\r\n").unwrap();
        let mut reply = String::new();
        link.read_to_string(&mut reply).map(|_| reply).map_err(|error| error.kind())
    };
    let [across, after] =
        tokio::task::spawn_blocking(move || [0, 1].map(reply_after)).await.unwrap();
    assert_eq!(across, Err(std::io::ErrorKind::ConnectionReset));
    assert!(after.unwrap().starts_with("HTTP/1.1 503"));
}

#[tokio::test]
async fn a_usual_client_gets_the_cheap_key_exchange_that_it_begins_with() {
    // As OpenSSL and browsers offer them.
    let kx_groups = vec![X25519, SECP256R1, SECP384R1];
    let server =
        Server::start_with(Some(&TLS13), CryptoProvider { kx_groups, ..tls::provider() }).await;
    let tls = tokio::task::spawn_blocking(move || server.shake_hands().conn).await.unwrap();
    assert_eq!(tls.negotiated_key_exchange_group().unwrap().name(), X25519.name());
    assert_eq!(tls.handshake_kind(), Some(HandshakeKind::Full));
}

async fn age_of(link: Box<dyn Link>, unsent: &str) -> Duration {
    Duration::from_millis(finish(link, unsent).await.1.parse().unwrap())
}

#[tokio::test]
async fn a_pause_during_the_handshake_counts_against_the_first_request() {
    for version in VERSIONS.into_iter().flatten() {
        let server = Server::start(Some(version)).await;
        tokio::time::sleep(UNTIL_PACKETS_ARE_DATED).await;
        let link = server.dial();
        sleep(PAUSE);
        assert!(
            age_of(link, "GET /age HTTP/1.1\r\nconnection: close\r\n\r\n").await >= PAUSE * 9 / 10
        );
    }
}

#[tokio::test]
async fn a_request_that_comes_in_pieces_during_a_pause_is_as_old_as_its_first() {
    let mut link = Server::start(None).await.dial();
    tokio::time::sleep(UNTIL_PACKETS_ARE_DATED).await;
    link.write_all(b"GET /age").unwrap();
    sleep(PAUSE);
    link.write_all(b" HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    assert!(age_of(link, "").await >= PAUSE * 9 / 10);
}

const ASK_AGE: &str = "GET /age HTTP/1.1\r\nconnection: close\r\n\r\n";

#[tokio::test]
async fn a_pause_of_a_few_dozen_milliseconds_counts_too() {
    let (mut link, pause) = (Server::start(None).await.dial(), Duration::from_millis(40));
    tokio::time::sleep(UNTIL_PACKETS_ARE_DATED).await;
    link.write_all(&ASK_AGE.as_bytes()[..8]).unwrap();
    sleep(pause);
    link.write_all(&ASK_AGE.as_bytes()[8..]).unwrap();
    assert!(age_of(link, "").await >= pause);
}

#[tokio::test]
async fn a_head_that_comes_slowly_is_as_old_as_its_first_byte() {
    let mut link = Server::start(None).await.dial();
    link.write_all(&ASK_AGE.as_bytes()[..8]).unwrap();
    tokio::time::sleep(PAUSE).await;
    assert!(age_of(link, &ASK_AGE[8..]).await >= PAUSE * 9 / 10);
}

#[tokio::test]
async fn a_record_that_comes_slowly_is_as_old_as_its_first_byte_even_behind_the_handshake() {
    let server = Server::start(Some(&TLS13)).await;
    for is_behind_handshake in [false, true] {
        let server = server.clone();
        let asking = tokio::task::spawn_blocking(move || {
            let name = "localhost".try_into().unwrap();
            let mut tls = ClientConnection::new(server.tls.unwrap(), name).unwrap();
            let (mut socket, mut wire) = (TcpStream::connect(server.address).unwrap(), Vec::new());
            while tls.is_handshaking() {
                tls.write_tls(&mut socket).unwrap();
                tls.read_tls(&mut socket).unwrap();
                tls.process_new_packets().unwrap();
            }
            if !is_behind_handshake {
                tls.write_tls(&mut socket).unwrap();
                sleep(PAUSE);
            }
            tls.writer().write_all(ASK_AGE.as_bytes()).unwrap();
            while tls.write_tls(&mut wire).unwrap() > 0 {}
            let (early, late) = wire.split_at(wire.len() - 10);
            socket.write_all(early).unwrap();
            sleep(PAUSE);
            socket.write_all(late).unwrap();
            StreamOwned::new(tls, socket)
        });
        assert!(age_of(Box::new(asking.await.unwrap()), "").await >= PAUSE * 9 / 10);
    }
}

#[tokio::test]
async fn neither_a_handshake_nor_the_rest_of_an_unread_body_makes_a_later_request_older() {
    const IDLE: Duration = Duration::from_secs(4);
    let age_after = async |version, has_body| {
        let mut link = Server::start(version).await.dial();
        let idling = tokio::task::spawn_blocking(move || {
            link.flush().unwrap();
            if has_body {
                link.write_all(b"POST /age HTTP/1.1\r\ncontent-length: 4\r\n\r\n").unwrap();
                assert!(link.read(&mut [0; 1000]).unwrap() > 0);
                link.write_all(b"rest").unwrap();
            }
            sleep(IDLE);
            link
        });
        age_of(idling.await.unwrap(), ASK_AGE).await
    };
    let cases = VERSIONS.into_iter().flat_map(|it| [age_after(it, false), age_after(it, true)]);
    let ages = futures::future::join_all(cases).await;
    assert!(ages.iter().all(|age| *age < IDLE * 9 / 10), "{ages:?}");
}

#[tokio::test]
async fn neither_an_empty_line_nor_a_change_of_keys_makes_a_later_request_older() {
    const IDLE: Duration = Duration::from_secs(4);
    let age_after = async |version, is_change_of_keys| {
        let server = Server::start(version).await;
        let idling = tokio::task::spawn_blocking(move || {
            let mut link: Box<dyn Link> = if is_change_of_keys {
                let mut link = server.shake_hands();
                sleep(PAUSE);
                link.conn.refresh_traffic_keys().unwrap();
                Box::new(link)
            } else {
                let mut link = server.dial();
                link.write_all(b"GET /fresh/3 HTTP/1.1\r\n\r\n").unwrap();
                assert!(link.read(&mut [0; 1000]).unwrap() > 0);
                link.write_all(b"\r\n").unwrap();
                link
            };
            link.flush().unwrap();
            sleep(IDLE);
            link
        });
        age_of(idling.await.unwrap(), ASK_AGE).await
    };
    let cases = VERSIONS.into_iter().map(|it| age_after(it, false));
    let ages = futures::future::join_all(cases.chain([age_after(Some(&TLS13), true)])).await;
    assert!(ages.iter().all(|age| *age < IDLE * 9 / 10), "{ages:?}");
}

#[tokio::test]
async fn a_full_port_closes_the_oldest_idle_connection_and_refuses_a_request_only_if_none_is_idle()
{
    let server = Server::start_holding(None, tls::provider(), 8).await;
    let ask = async |client: usize, seconds: u64| {
        let mut link = server.dial();
        let head =
            format!("GET /wait/{seconds} HTTP/1.1\r\nauthorization: Bearer {client}\r\n\r\n");
        link.write_all(head.as_bytes()).unwrap();
        move_clock([Duration::from_millis(10); 3]).await;
        link
    };
    let mut links = VecDeque::new();
    // The first client has the most connections, and the oldest.
    for (client, seconds) in
        [(0, 600), (0, 600), (1, 0), (2, 0), (3, 600), (4, 600), (5, 600), (6, 600)]
    {
        links.push_back(ask(client, seconds).await);
    }
    for (newcomer, (place, status)) in (7..).zip([(2, "200"), (2, "200"), (0, "503")]) {
        links.push_back(ask(newcomer, 600).await);
        let (head, _) = finish(links.remove(place).unwrap(), "").await;
        assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{head}");
        assert_eq!(head.contains("connection: close"), status == "503");
    }
}

/// Lets the server take what has been sent, and then moves its clock on by each of these.
async fn move_clock(steps: impl IntoIterator<Item = Duration>) {
    let rest = || tokio::task::spawn_blocking(|| sleep(Duration::from_millis(20)));
    tokio::time::pause();
    rest().await.unwrap();
    for step in steps {
        tokio::time::advance(step).await;
        rest().await.unwrap();
    }
    tokio::time::resume();
}

const ECHO: &str = "POST /echo HTTP/1.1\r\nconnection: close\r\ncontent-length: 4\r\n\r\nword";

#[tokio::test]
async fn a_leap_of_the_clock_ends_no_handshake_head_or_body() {
    for (version, sent) in [(Some(&TLS13), 0), (None, 0), (None, 9), (None, ECHO.len() - 2)] {
        let mut link = Server::start(version).await.dial();
        link.write_all(&ECHO.as_bytes()[..sent]).unwrap();
        move_clock([2 * HEAD_TIMEOUT]).await;
        assert_eq!(finish(link, &ECHO[sent..]).await.1, "word");
    }
}

#[tokio::test]
async fn a_silent_client_is_still_cut_off() {
    for (version, sent) in [(Some(&TLS13), 0), (None, 0), (None, ECHO.len() - 2)] {
        let mut socket = TcpStream::connect(Server::start(version).await.address).unwrap();
        socket.write_all(&ECHO.as_bytes()[..sent]).unwrap();
        move_clock([Duration::from_secs(1); 35]).await;
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let end = tokio::task::spawn_blocking(move || socket.read_to_end(&mut Vec::new()));
        end.await.unwrap().expect("the server has closed the connection");
    }
}

#[tokio::test]
async fn a_server_that_stops_finishes_a_long_request_and_refuses_an_endless_one() {
    let server = Server::start(None).await;
    let links = [(5, "200"), (3600, "503")].map(|(seconds, status)| {
        let mut socket = TcpStream::connect(server.address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        socket.write_all(format!("GET /wait/{seconds} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
        (socket, status)
    });
    move_clock([]).await;
    server.stop.cancel();
    move_clock([Duration::from_secs(1); 14]).await;
    for (socket, status) in links {
        let (head, _) = finish(Box::new(socket), "").await;
        assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{head}");
    }
}

#[tokio::test]
async fn a_server_that_stops_answers_the_requests_that_it_had_not_read() {
    let server = Server::start(None).await;
    let mut links = vec![server.dial()];
    move_clock([]).await;
    links.extend((0..40).map(|_| server.dial()));
    links.iter_mut().for_each(|link| link.write_all(ECHO.as_bytes()).unwrap());
    server.stop.cancel();
    for link in links {
        assert_eq!(finish(link, "").await.1, "word");
    }
}

#[tokio::test]
async fn a_witness_is_told_once_what_the_client_got() {
    for version in VERSIONS {
        let server = Server::start(version).await;
        assert!(server.get("/fresh/10").await.0.contains("200"));
        assert!(server.get("/stale/10").await.0.contains("503"));
        assert_eq!(server.get("/fates").await.1, "[Written, Expired]");
    }
}
