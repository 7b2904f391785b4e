//! What the way to a gateway and back adds to a researcher's wait, where no real link takes that time.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use net::wan::{ClientConnection, Profile};

use crate::http::IDLE_LIMIT;
use crate::mesh::LocalMesh;

/// By gateway, each with the time of its last use.
type Idle = HashMap<String, Vec<(ClientConnection, Instant)>>;

/// A machine's researchers share their simulated connections as they do their real ones: each takes
/// the one that was used last.
pub struct ClientLinks {
    profile: Profile,
    /// By researcher: their gateway, and the round trip to it.
    ways: Vec<(String, Duration)>,
    idle: Mutex<Idle>,
}

impl ClientLinks {
    pub fn new(mesh: &LocalMesh) -> Self {
        let ways = (0..).zip(&mesh.file.researchers).map(|(number, listed)| {
            // Another machine's researchers may have no gateway in reach, and never ask from here.
            let gateway = listed.gateways.first().cloned().unwrap_or_default();
            (gateway, mesh.researcher_round_trip(number))
        });
        Self { profile: mesh.plan.wan.clone(), ways: ways.collect(), idle: Mutex::default() }
    }

    pub fn take(&self, researcher: u32) -> ClientConnection {
        let (gateway, _) = &self.ways[researcher as usize];
        let last = self.idle().get_mut(gateway).and_then(Vec::pop);
        let open = last.filter(|(_, used)| used.elapsed() < IDLE_LIMIT);
        open.map(|(connection, _)| connection).unwrap_or_default()
    }

    /// Returns how long a request and a reply of so many bytes were on their way.
    pub fn give_back(
        &self,
        researcher: u32,
        mut connection: ClientConnection,
        bytes: [usize; 2],
    ) -> Duration {
        let (gateway, round_trip) = &self.ways[researcher as usize];
        let time = connection.exchange(&self.profile, *round_trip, bytes);
        self.idle().entry(gateway.clone()).or_default().push((connection, Instant::now()));
        time
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().expect("no holder panics")
    }
}
