//! A node's place on the network: it dials, listens, and turns revoked peers away.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::connection_limit::{ConnectionLimit, Slot, within_open_file_limit};
use crate::dialling::{KnownHosts, NO_ADDRESS, NO_ANSWER, race_with, unreachable};
use crate::handshake::{Hello, Secured, Welcome};
use crate::identity::der_of;
use crate::level::Level;
use crate::link::{Link, LinkEnd};
use crate::session::Session;
use crate::tls::Tls;
use crate::traffic::Counters;
use crate::versions::{Build, WireVersions};
use crate::wan::{Route, Wan};
use crate::{
    Connection, Identity, Metrics, NetConfig, NetError, Result, Revoked, Role, Service, Signed,
    Traffic, socket,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A node's better address has so long to itself, which is enough for TLS on the longest way.
const HEAD_START: Duration = Duration::from_secs(1);
const MAX_HANDSHAKES: usize = 4096;
/// So that no member can use up a node's memory or descriptors by dialling it again and again.
const MAX_LINKS_PER_PEER: usize = 256;
/// A lab's node needs one link to each. Every further one could hold a frame, or unread replies.
const LAB_LINKS_TO_A_LEAF: usize = 4;
const LAB_LINKS_TO_A_REPLICA: usize = 16;

#[derive(Clone)]
pub struct Endpoint(Arc<Shared>, Purpose);

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Ordinary,
    /// See [`Endpoint::for_hearing`].
    Hearing,
}

struct Shared {
    config: NetConfig,
    versions: WireVersions,
    level: Level,
    identity: Identity,
    tls: Mutex<Arc<Tls>>,
    wan: Option<Wan>,
    counters: Arc<Counters>,
    hosts: KnownHosts,
    started: Instant,
    last_silent_link: Mutex<Option<std::time::Instant>>,
    /// One lock, so that no link slips in between a revocation and its enforcement.
    peers: Mutex<Peers>,
    is_held_back: watch::Sender<bool>,
}

#[derive(Default)]
struct Peers {
    revoked: Revoked,
    /// Said to be revoked, by a source that may be wrong.
    suspected: Revoked,
    dialled: Vec<Weak<Link>>,
    accepted: Vec<Weak<Link>>,
    /// Dialled for a hearing.
    asked: Vec<Weak<Link>>,
    /// By certificate, so only the authority can make it grow.
    too_old: BTreeMap<u64, TooOld>,
}

impl Peers {
    fn turns_away(&self, peer: &Identity, purpose: Purpose) -> bool {
        self.revoked.covers(peer) || (purpose == Purpose::Ordinary && self.suspected.covers(peer))
    }

    fn break_forbidden_links(&self) {
        use Purpose::{Hearing, Ordinary};
        let lists = [(&self.dialled, Ordinary), (&self.accepted, Ordinary), (&self.asked, Hearing)];
        for (links, purpose) in lists {
            let links = links.iter().filter_map(Weak::upgrade);
            let forbidden = links.filter(|link| self.turns_away(&link.peer, purpose));
            forbidden.for_each(|link| link.end(LinkEnd::Broken));
        }
    }
}

/// A member that dialled with no version that this node speaks.
#[derive(Clone, Debug)]
pub struct TooOld {
    pub node: Identity,
    pub newest: u16,
    pub last_try: Instant,
}

impl Endpoint {
    pub fn new(config: &NetConfig) -> Result<Self> {
        Self::speaking(WireVersions::SPOKEN, config)
    }

    /// For tests, in which one process stands for several releases.
    pub fn speaking(versions: WireVersions, config: &NetConfig) -> Result<Self> {
        let tls = Tls::load(config)?;
        let wan = config.wan.as_ref().map(|wan| Wan::new(wan, &tls.identity.name)).transpose()?;
        let shared = Shared {
            config: config.clone(),
            versions,
            level: Level::default(),
            identity: tls.identity.clone(),
            tls: Mutex::new(Arc::new(tls)),
            wan,
            counters: Arc::default(),
            hosts: KnownHosts::default(),
            started: Instant::now(),
            last_silent_link: Mutex::default(),
            peers: Mutex::default(),
            is_held_back: watch::Sender::new(false),
        };
        Ok(Self(Arc::new(shared), Purpose::Ordinary))
    }

    /// As of the node's start.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    pub fn build(&self) -> Build {
        Build { versions: self.0.versions, release: env!("CARGO_PKG_VERSION").into() }
    }

    pub fn level(&self) -> &Level {
        &self.0.level
    }

    /// The newest level of the release that made the mesh's authority.
    pub fn founding_level(&self) -> u16 {
        self.tls().founding_level
    }

    /// When the certificate in use ends.
    pub fn expires(&self) -> SystemTime {
        self.tls().expires
    }

    /// What every node's `/metrics` starts with.
    pub fn metrics(&self) -> Metrics {
        let mut metrics = Metrics::default();
        let build = vec![
            ("version", env!("CARGO_PKG_VERSION").to_owned()),
            ("oldest_wire", self.0.versions.oldest.to_string()),
            ("newest_wire", self.0.versions.newest.to_string()),
        ];
        let help = "The release, and the wire versions that it speaks.";
        metrics.gauges("build_info", help, std::iter::once((build, 1)));
        metrics.gauge(
            "level",
            "The mesh's level, as this node knows it.",
            u32::from(self.level().heard()),
        );
        self.traffic().measure(&mut metrics);
        let expiry = self.expires().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        metrics.gauge("certificate_expiry_timestamp_seconds", "When the certificate ends.", expiry);
        metrics
    }

    pub fn uptime(&self) -> Duration {
        self.0.started.elapsed()
    }

    /// The members that it has turned away for their releases.
    pub fn too_old(&self) -> Vec<TooOld> {
        self.0.peers.lock().too_old.values().cloned().collect()
    }

    pub fn config(&self) -> &NetConfig {
        &self.0.config
    }

    pub fn traffic(&self) -> Traffic {
        self.0.counters.read()
    }

    /// When a connection was last closed because its calls got no answer. Others that take the same
    /// way may be dead too.
    pub fn last_silent_link(&self) -> Option<std::time::Instant> {
        *self.0.last_silent_link.lock()
    }

    pub(crate) fn note_silent_link(&self) {
        *self.0.last_silent_link.lock() = Some(std::time::Instant::now());
    }

    /// Reads the certificate files again, for new connections. Open ones are not disturbed.
    pub fn reload(&self) -> Result<Identity> {
        let tls = Tls::load(&self.0.config)?;
        let renewed = tls.identity.clone();
        let Identity { serial, generation, .. } = self.0.identity;
        if (Identity { serial, generation, ..renewed.clone() }) != self.0.identity {
            return Err(NetError::file(&self.0.config.certificate, format!("it is for {renewed}")));
        }
        *self.0.tls.lock() = Arc::new(tls);
        Ok(renewed)
    }

    /// Whether the certificate in use is good now, by this machine's clock.
    pub fn is_valid(&self) -> bool {
        self.tls().verify().is_ok()
    }

    /// Puts a renewal in the place of the certificate's file and reloads, unless it is worse than
    /// the one in use. A node whose certificate is not accepted could never ask for another.
    pub fn install(&self, renewal: &str) -> Result<()> {
        let (old, new) = (self.tls(), Tls::with_chain(&self.0.config, vec![der_of(renewal)?])?);
        new.verify()
            .map_err(|error| NetError::certificate(format!("{error}; check the clocks")))?;
        if new.identity != old.identity {
            return Err(NetError::certificate(format!("the renewal is for {}", new.identity)));
        }
        if new.expires < old.expires && self.is_valid() {
            return Err(NetError::certificate("the renewal ends before the certificate in use"));
        }
        crate::replace_file(&self.0.config.certificate, renewal, 0o644)?;
        self.reload().map(drop)
    }

    /// With the key of the node's certificate.
    pub fn sign(&self, content: Vec<u8>) -> Result<Signed> {
        Signed::new(content, &self.tls())
    }

    /// Fails unless it was signed by a member that this node would let in now.
    pub fn signer_of(&self, signed: &Signed) -> Result<Identity> {
        let signer = signed.signer(&self.tls())?;
        if self.has_shut_out(&signer) {
            return Err(NetError::Revoked(signer.to_string()));
        }
        Ok(signer)
    }

    /// Turns these peers away too from now on, and breaks every connection with one of them.
    pub fn shut_out(&self, more: Revoked) {
        let mut peers = self.0.peers.lock();
        peers.revoked.merge(more);
        peers.break_forbidden_links();
    }

    /// Like [`Endpoint::shut_out`], but only until [`Endpoint::drop_suspicions`].
    pub fn suspect(&self, more: Revoked) {
        let mut peers = self.0.peers.lock();
        peers.suspected.merge(more);
        peers.break_forbidden_links();
    }

    pub fn drop_suspicions(&self) {
        self.0.peers.lock().suspected = Revoked::default();
    }

    pub fn suspected(&self) -> Revoked {
        self.0.peers.lock().suspected.clone()
    }

    /// All whom it turns away for good.
    pub fn revoked(&self) -> Revoked {
        self.0.peers.lock().revoked.clone()
    }

    pub fn has_shut_out(&self, peer: &Identity) -> bool {
        self.0.peers.lock().turns_away(peer, self.1)
    }

    /// A handle for asking about revocations, and for nothing else. It is not held back, and it dials
    /// suspects too, since only they can clear each other.
    pub fn for_hearing(&self) -> Endpoint {
        Endpoint(self.0.clone(), Purpose::Hearing)
    }

    /// Makes every new connection wait until `hearing` of revocations has ended, apart from those
    /// of hearings. A replica cannot tell these from its other callers', so it accepts them all.
    pub fn hold_back_during(&self, hearing: impl Future<Output = ()> + Send + 'static) {
        self.0.is_held_back.send_replace(true);
        let endpoint = self.clone();
        tokio::spawn(async move {
            hearing.await;
            endpoint.0.is_held_back.send_replace(false);
        });
    }

    /// Ready unless connections are being held back.
    pub async fn released(&self) {
        let _ = self.0.is_held_back.subscribe().wait_for(|is_held_back| !is_held_back).await;
    }

    /// Connects to `host:port`, or gives up 5 s after the name has been looked up.
    pub async fn dial(&self, address: &str, service: Service) -> Result<Connection> {
        self.dial_any(&[address.to_owned()], service).await
    }

    /// Likewise for a node that may be at any of these, best first.
    pub async fn dial_any(&self, addresses: &[String], service: Service) -> Result<Connection> {
        // A replica says nothing until it is called, so that handshake can overlap with a hearing.
        if !matches!(service, Service::Directory | Service::Raft) {
            self.held_back().await;
        }
        // Only the winner greets, so the peer never sees two links.
        let places = (0..addresses.len()).collect();
        let attempt = |place: usize| self.secure(&addresses[place], service);
        let first = Box::pin(race_with(HEAD_START, places, attempt));
        let (address, mut secured, deadline) =
            first.await.ok_or_else(|| unreachable("the node", NO_ADDRESS))??;
        let dial = async {
            let peer = secured.session.peer()?;
            let (ours, site) = (self.0.versions, self.0.wan.as_ref().map(Wan::site));
            secured.greet(ours.newest, &Hello { service, site }).await?;
            let (version, welcome) =
                secured.greeting::<Welcome>(|chosen| ours.accept(chosen)).await?;
            welcome.map_err(NetError::Refused)?;
            Ok::<_, NetError>((secured, peer, version))
        };
        let outcome = timeout_at(deadline, Box::pin(dial)).await;
        let (secured, peer, version) = outcome.map_err(|_| unreachable(address, NO_ANSWER))??;
        self.held_back().await;
        let list: fn(&mut Peers) -> &mut _ = match self.1 {
            Purpose::Ordinary => |peers| &mut peers.dialled,
            Purpose::Hearing => |peers| &mut peers.asked,
        };
        let connection =
            self.register(secured, peer, (service, version), Route::default(), list)?;
        Ok(Connection { dialled_at: Some(address.to_owned()), ..connection })
    }

    /// Finds out whether a node that offers `service` is at `address`. It hangs up before the
    /// greeting, so that node gets no link.
    pub async fn knock(&self, address: &str, service: Service) -> Result<()> {
        self.secure(address, service).await.map(drop)
    }

    /// Sets TLS up, and says by when the greetings must be over. A peer that is of no use fails
    /// here, so that it wins no race against one that is.
    async fn secure<'a>(
        &self,
        address: &'a str,
        service: Service,
    ) -> Result<(&'a str, Secured, Instant)> {
        let secure = |socket| async move {
            let secured = Secured::establish(socket, Session::dialer(&self.tls())?).await?;
            let peer = secured.session.peer()?;
            service.check(self.identity(), &peer)?;
            if self.has_shut_out(&peer) {
                return Err(NetError::Revoked(peer.to_string()));
            }
            Ok(secured)
        };
        let (secured, deadline) = self.0.hosts.reach(address, HANDSHAKE_TIMEOUT, secure).await?;
        Ok((address, secured, deadline))
    }

    pub async fn listen(&self, address: &str) -> Result<Listener> {
        let socket = socket::listen(address, socket::SocketTimeouts::NODE).await?;
        if let Some(wan) = &self.0.wan {
            wan.start();
        }
        let (ready, connections) = mpsc::channel(64);
        let address = socket.local_addr()?;
        let handshakes = ConnectionLimit::new(within_open_file_limit(MAX_HANDSHAKES, 4));
        tokio::spawn(self.clone().accept_all(socket, handshakes, ready));
        Ok(Listener { address, connections })
    }

    async fn held_back(&self) {
        if self.1 == Purpose::Ordinary {
            self.released().await;
        }
    }

    fn tls(&self) -> Arc<Tls> {
        self.0.tls.lock().clone()
    }

    async fn accept_all(
        self,
        listener: TcpListener,
        handshakes: ConnectionLimit,
        ready: mpsc::Sender<Connection>,
    ) {
        loop {
            let (socket, from) = tokio::select! {
                accepted = socket::accept(&listener) => accepted,
                () = ready.closed() => return,
            };
            let slot = handshakes.admit().await;
            let (endpoint, ready) = (self.clone(), ready.clone());
            tokio::spawn(async move {
                let serve = async {
                    let outcome = timeout(HANDSHAKE_TIMEOUT, endpoint.welcome(socket, &slot)).await;
                    match outcome.unwrap_or(Err(NetError::TimedOut)) {
                        Ok(connection) => drop(ready.send(connection).await),
                        Err(error) => tracing::debug!(%from, %error, "turned a connection away"),
                    }
                };
                slot.evicted.run_until_cancelled(serve).await;
            });
        }
    }

    async fn welcome(&self, socket: TcpStream, slot: &Slot) -> Result<Connection> {
        let mut secured = Secured::establish(socket, Session::acceptor(&self.tls())?).await?;
        let peer = secured.session.peer()?;
        // Nodes of different labs may bear one name.
        slot.used_by(format!("{:?} {}", peer.lab_id(), peer.name).into());
        let ours = self.0.versions;
        let greeting = secured.greeting::<Hello>(|theirs| ours.agree_with(theirs)).await;
        if let Err(NetError::Version { theirs, .. }) = greeting {
            let old = TooOld { node: peer.clone(), newest: theirs, last_try: Instant::now() };
            self.0.peers.lock().too_old.insert(peer.serial, old);
            // In its own version, or it would read no further.
            let advice = format!(
                "this release is too old for the peer, which speaks wire version {ours}; install \
                 the newest `spectramesh`, as docs/guide/upgrading.md says"
            );
            secured.greet(theirs, &Welcome::Err(advice)).await?;
            return Err(NetError::Version { ours, theirs });
        }
        let version = greeting.as_ref().map_or(ours.newest, |(version, _)| *version);
        let hello = greeting.map(|(_, hello)| hello);
        let route = match (&self.0.wan, &hello) {
            (Some(wan), Ok(hello)) => wan.delay_handshake(&peer.name, hello.site.clone()).await,
            _ => Route::default(),
        };
        if hello.as_ref().is_ok_and(|hello| hello.service != Service::Directory) {
            self.released().await;
        }
        let hello = match hello.and_then(|hello| self.admit(&peer, hello)) {
            Ok(hello) => hello,
            Err(error) => {
                secured.greet(version, &Welcome::Err(error.to_string())).await?;
                return Err(error);
            }
        };
        secured.greet(version, &Welcome::Ok(())).await?;
        let connection =
            self.register(secured, peer, (hello.service, version), route, |peers| {
                &mut peers.accepted
            })?;
        self.break_surplus_links(connection.peer(), hello.service);
        if let Some(wan) = &self.0.wan {
            wan.attach(connection.link.clone());
        }
        Ok(connection)
    }

    /// Keeps a lab's newest links, so that those which a crash left behind never shut its node out.
    fn break_surplus_links(&self, peer: &Identity, service: Service) {
        let kept = match (peer.role, service) {
            (Role::Lab, Service::Search) => LAB_LINKS_TO_A_LEAF,
            (Role::Lab, Service::Directory) => LAB_LINKS_TO_A_REPLICA,
            _ => return,
        };
        let peers = self.0.peers.lock();
        let links = peers.accepted.iter().rev().filter_map(Weak::upgrade);
        let own = links.filter(|link| link.peer.name == peer.name && link.peer.lab == peer.lab);
        own.skip(kept).for_each(|link| link.end(LinkEnd::Broken));
    }

    fn admit(&self, peer: &Identity, hello: Hello) -> Result<Hello> {
        hello.service.check(peer, self.identity())?;
        let peers = self.0.peers.lock();
        if peers.turns_away(peer, self.1) {
            return Err(NetError::Revoked(peer.to_string()));
        }
        let links = peers.accepted.iter().filter_map(Weak::upgrade);
        if links.filter(|link| link.peer.serial == peer.serial).count() >= MAX_LINKS_PER_PEER {
            return Err(NetError::Refused(format!("{peer} has too many connections open")));
        }
        Ok(hello)
    }

    fn register(
        &self,
        secured: Secured,
        peer: Identity,
        (service, version): (Service, u16),
        route: Route,
        list: fn(&mut Peers) -> &mut Vec<Weak<Link>>,
    ) -> Result<Connection> {
        // Only labs may lag. Any other such node is about to stop, once it hears the directory.
        let has_lab = [peer.role, self.identity().role].contains(&Role::Lab);
        if service == Service::Search && !has_lab && version < self.level().heard() {
            return Err(NetError::Refused(format!("{peer} is too old for the mesh's level")));
        }
        let mut peers = self.0.peers.lock();
        if peers.turns_away(&peer, self.1) {
            return Err(NetError::Revoked(peer.to_string()));
        }
        let peer_certificate = secured.session.peer_certificate()?.to_vec();
        let (records, inbox) = secured.session.into_records(&secured.plaintext)?;
        let link = Arc::new(Link::new(peer, version, records, self.0.counters.clone(), route));
        let links = list(&mut peers);
        links.retain(|link| link.strong_count() > 0);
        links.push(Arc::downgrade(&link));
        Ok(Connection {
            socket: secured.socket,
            link,
            service,
            dialled_at: None,
            peer_certificate,
            inbox,
        })
    }
}

/// Handshakes run in the background, so a slow or hostile dialer holds nobody up.
pub struct Listener {
    address: SocketAddr,
    connections: mpsc::Receiver<Connection>,
}

impl Listener {
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// The next peer that has proved who it is. Cancelling this loses nothing.
    pub async fn accept(&mut self) -> Connection {
        match self.connections.recv().await {
            Some(connection) => connection,
            // The runtime is shutting down.
            None => std::future::pending().await,
        }
    }
}
