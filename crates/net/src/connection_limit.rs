//! A bound on the connections at one port, which closes old ones instead of refusing new ones.
//!
//! Refusing would let whoever fills the port keep everybody else out. An address cannot tell an
//! honest client from another, since a whole university may share one. What does tell them apart is
//! that an honest client says who it is within moments. So the oldest anonymous connection goes
//! first, and after those the least recently used one of the client who has the most.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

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
    by_client: HashMap<Client, BTreeMap<u64, CancellationToken>>,
    ticks: u64,
}

/// One connection's place. Its holder must close the connection once `evicted` is cancelled.
pub(crate) struct Slot {
    pub evicted: CancellationToken,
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
        let evicted = CancellationToken::new();
        let key = Mutex::new(self.table.lock().insert(None, evicted.clone()));
        Slot { evicted, key, table: self.table.clone(), _permit: permit }
    }

    pub async fn all_closed(&self) {
        let _ = self.permits.acquire_many(self.limit as u32).await;
    }
}

impl Slot {
    /// Notes that this client has just used the connection, and has proved who it is.
    pub fn used_by(&self, client: Arc<str>) {
        let (mut key, mut table) = (self.key.lock(), self.table.lock());
        if let Some(evicted) = table.remove(&key) {
            *key = table.insert(Some(client), evicted);
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.lock().remove(self.key.get_mut());
    }
}

impl Table {
    fn insert(&mut self, client: Client, evicted: CancellationToken) -> (Client, u64) {
        self.ticks += 1;
        self.by_client.entry(client.clone()).or_default().insert(self.ticks, evicted);
        (client, self.ticks)
    }

    fn remove(&mut self, (client, tick): &(Client, u64)) -> Option<CancellationToken> {
        let connections = self.by_client.get_mut(client)?;
        let removed = connections.remove(tick);
        if connections.is_empty() {
            self.by_client.remove(client);
        }
        removed
    }

    /// Anonymous connections may keep a quarter of the port, or newcomers would close each other.
    fn evict_one(&mut self, limit: usize) {
        let anonymous = self.by_client.get_key_value(&None);
        let victim =
            anonymous.filter(|(_, connections)| connections.len() > limit / 4).or_else(|| {
                let known = self.by_client.iter().filter(|(client, _)| client.is_some());
                known.max_by_key(|(_, connections)| connections.len()).or(anonymous)
            });
        let oldest = victim.and_then(|(client, all)| Some((client.clone(), *all.keys().next()?)));
        if let Some(evicted) = oldest.and_then(|key| self.remove(&key)) {
            evicted.cancel();
        }
    }
}
