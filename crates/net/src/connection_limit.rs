//! A bound on the connections at one port, which closes old ones instead of refusing new ones.
//!
//! Refusing would let whoever fills the port keep everybody else out. An address cannot tell an
//! honest client from another, since a whole university may share one. What does tell them apart is
//! that an honest client says who it is within moments. So the oldest anonymous connection goes
//! first, and then one of a client who holds much of the port. After those it is the one that has been
//! idle for the longest, and only then one that has a request under way.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// Lets this process open as many files as the system allows it. Call it before listening.
pub fn raise_open_file_limit() {
    let most = getrlimit(Resource::Nofile).maximum;
    // With the lower limit, ports simply hold fewer connections.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
}

/// `wanted`, or the `1 / parts` of the files that this process may open, if that is less.
pub(crate) fn within_open_file_limit(wanted: usize, parts: u64) -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (files / parts).clamp(1, wanted as u64) as usize
}

pub(crate) struct ConnectionLimit {
    limit: usize,
    /// A permit comes back only when its socket has been closed.
    permits: Arc<Semaphore>,
    table: Arc<Mutex<Table>>,
}

/// `None` is everybody who has not said who they are.
type Client = Option<Arc<str>>;

#[derive(Default)]
struct Table {
    /// Each client's connections, by the tick of their last use. None of the maps is empty.
    by_client: HashMap<Client, Connections>,
    ticks: u64,
}

type Connections = BTreeMap<u64, Connection>;

struct Connection {
    evicted: CancellationToken,
    is_idle: Arc<AtomicBool>,
}

/// One connection's place. Its holder must close the connection once `evicted` is cancelled.
pub(crate) struct Slot {
    pub evicted: CancellationToken,
    is_idle: Arc<AtomicBool>,
    key: Mutex<(Client, u64)>,
    table: Arc<Mutex<Table>>,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionLimit {
    pub fn new(limit: usize) -> Self {
        Self { limit, permits: Arc::new(Semaphore::new(limit)), table: Arc::default() }
    }

    /// Makes room for a new, anonymous connection.
    pub async fn admit(&self) -> Slot {
        if self.permits.available_permits() == 0 {
            self.table.lock().evict_one(self.limit);
        }
        let permit = self.permits.clone().acquire_owned().await.expect("it is never closed");
        let (evicted, is_idle) = (CancellationToken::new(), Arc::<AtomicBool>::default());
        let connection = Connection { evicted: evicted.clone(), is_idle: is_idle.clone() };
        let key = Mutex::new(self.table.lock().insert(None, connection));
        Slot { evicted, is_idle, key, table: self.table.clone(), _permit: permit }
    }

    pub async fn all_closed(&self) {
        let _ = self.permits.acquire_many(self.limit as u32).await;
    }
}

impl Slot {
    /// Notes that this client has just used the connection, and has proved who it is.
    pub fn used_by(&self, client: Arc<str>) {
        let (mut key, mut table) = (self.key.lock(), self.table.lock());
        if let Some(connection) = table.remove(&key) {
            *key = table.insert(Some(client), connection);
        }
    }

    /// An idle connection has no request under way, so closing it loses nothing.
    pub fn set_idle(&self, is_idle: bool) {
        self.is_idle.store(is_idle, Relaxed);
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle.load(Relaxed)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.lock().remove(self.key.get_mut());
    }
}

impl Table {
    fn insert(&mut self, client: Client, connection: Connection) -> (Client, u64) {
        self.ticks += 1;
        self.by_client.entry(client.clone()).or_default().insert(self.ticks, connection);
        (client, self.ticks)
    }

    fn remove(&mut self, (client, tick): &(Client, u64)) -> Option<Connection> {
        let connections = self.by_client.get_mut(client)?;
        let removed = connections.remove(tick);
        if connections.is_empty() {
            self.by_client.remove(client);
        }
        removed
    }

    fn evict_one(&mut self, limit: usize) {
        if let Some(connection) = self.victim(limit).and_then(|key| self.remove(&key)) {
            connection.evicted.cancel();
        }
    }

    /// Anonymous connections may keep a quarter of the port, or newcomers would close each other.
    /// A client's may too, or one who keeps theirs busy would have all others lose theirs.
    fn victim(&self, limit: usize) -> Option<(Client, u64)> {
        let oldest_idle = |all: &Connections| {
            all.iter().find(|(_, it)| it.is_idle.load(Relaxed)).map(|(&tick, _)| tick)
        };
        let one_of = |(client, all): (&Client, &Connections)| {
            Some((client.clone(), oldest_idle(all).or(all.keys().next().copied())?))
        };
        let anonymous = self.by_client.get_key_value(&None);
        let known = || self.by_client.iter().filter(|(client, _)| client.is_some());
        let heaviest = known().max_by_key(|(_, all)| all.len());
        if let Some(greedy) =
            anonymous.into_iter().chain(heaviest).find(|it| it.1.len() > limit / 4)
        {
            return one_of(greedy);
        }
        let idle = known().filter_map(|(client, all)| Some((client, oldest_idle(all)?)));
        let idle = idle.min_by_key(|&(_, tick)| tick).map(|(client, tick)| (client.clone(), tick));
        idle.or_else(|| heaviest.or(anonymous).and_then(one_of))
    }
}
