//! The figures that machines cannot know beforehand: when the labs were ready, and how each step went.
//!
//! Only machines with researchers see either. Each of those writes what it knows to whoever connects,
//! and reads nothing from them. Readers keep the earliest time and every count, so they come to the
//! same view in any order, and no one machine is needed.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::super::Share;
use super::super::report::ratio;
use crate::mesh::LocalMesh;

const READ_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_BYTES: u64 = 1 << 20;
/// From how many others a machine without researchers reads at a time.
const FEW: usize = 3;

/// Of the batches of one step.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub offered: u64,
    pub good: u64,
    pub refused: u64,
    /// Pairs of a batch and a healthy lab, and those that were covered in time.
    pub healthy: u64,
    pub covered: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Known {
    /// In Unix seconds.
    ready_at: Option<u64>,
    /// By step, and then by machine.
    counts: BTreeMap<usize, BTreeMap<usize, Counts>>,
}

/// This machine's copy of those figures, which it shares with the others.
pub struct Rendezvous {
    known: Arc<Mutex<Known>>,
    machine: usize,
    /// Those of the machines with researchers.
    addresses: Vec<String>,
    has_researchers: bool,
    _server: JoinSet<()>,
}

impl Rendezvous {
    pub async fn open(mesh: &LocalMesh) -> anyhow::Result<Rendezvous> {
        let (plan, machine) = (&mesh.plan, mesh.plan.options.machine);
        let machines = plan.machines_with_researchers();
        let port = |machine| mesh.base_port + plan.spare_port(machine);
        let address =
            |&machine: &usize| format!("{}:{}", plan.options.hosts[machine], port(machine));
        let (known, mut server) = (Arc::<Mutex<Known>>::default(), JoinSet::new());
        let has_researchers = machines.contains(&machine);
        if has_researchers {
            let listener = TcpListener::bind(("0.0.0.0", port(machine))).await;
            let listener =
                listener.with_context(|| format!("cannot listen on port {}", port(machine)))?;
            server.spawn(serve(listener, known.clone()));
        }
        let addresses = machines.iter().map(address).collect();
        Ok(Rendezvous { known, machine, addresses, has_researchers, _server: server })
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("noting a figure does not panic")
    }

    pub fn ready_at(&self) -> Option<u64> {
        self.known().ready_at
    }

    pub fn post_ready(&self, time: u64) {
        self.known().absorb(Known { ready_at: Some(time), ..Default::default() });
    }

    pub fn post_counts(&self, step: usize, counts: Counts) {
        if self.has_researchers {
            self.known().counts.entry(step).or_default().insert(self.machine, counts);
        }
    }

    /// Learns what other machines know.
    pub async fn refresh(&self) {
        let count = if self.has_researchers { self.addresses.len() } else { FEW };
        let chosen: Vec<_> = self.addresses.choose_multiple(&mut rand::rng(), count).collect();
        let reads = chosen.into_iter().map(|address| timeout(READ_TIMEOUT, read(address)));
        for theirs in futures::future::join_all(reads).await.into_iter().flatten().flatten() {
            self.known().absorb(theirs);
        }
    }

    /// For each of the first `steps`, the sum over all machines that are heard of by `deadline`.
    pub async fn counts_of_steps(&self, steps: usize, deadline: SystemTime) -> Vec<Counts> {
        let heard = |step| self.known().counts.get(&step).map_or(0, BTreeMap::len);
        loop {
            self.refresh().await;
            let is_complete = (0..steps).all(|step| heard(step) == self.addresses.len());
            if is_complete || SystemTime::now() + READ_TIMEOUT > deadline {
                break;
            }
            tokio::time::sleep(READ_TIMEOUT / 2).await;
        }
        let known = self.known();
        let of_step = |step| known.counts.get(&step).into_iter().flat_map(BTreeMap::values);
        (0..steps).map(|step| of_step(step).fold(Counts::default(), Counts::plus)).collect()
    }
}

impl Known {
    fn absorb(&mut self, other: Known) {
        self.ready_at = self.ready_at.into_iter().chain(other.ready_at).min();
        for (step, counts) in other.counts {
            self.counts.entry(step).or_default().extend(counts);
        }
    }
}

async fn serve(listener: TcpListener, known: Arc<Mutex<Known>>) {
    loop {
        let Ok((mut reader, _)) = listener.accept().await else {
            tokio::time::sleep(READ_TIMEOUT).await;
            continue;
        };
        let text = serde_json::to_vec(&*known.lock().expect("noting a figure does not panic"));
        let text = text.expect("figures are plain data");
        tokio::spawn(async move { timeout(READ_TIMEOUT, reader.write_all(&text)).await });
    }
}

async fn read(address: &str) -> Option<Known> {
    let mut text = Vec::new();
    TcpStream::connect(address).await.ok()?.take(MAX_BYTES).read_to_end(&mut text).await.ok()?;
    serde_json::from_slice(&text).ok()
}

impl Counts {
    pub fn of(Share { batches, .. }: &Share) -> Counts {
        let [offered, good, refused] =
            [&batches.offered, &batches.good, &batches.refused].map(|counts| counts.values().sum());
        let pairs = batches.coverage.pairs();
        Counts { offered, good, refused, healthy: pairs.healthy, covered: pairs.covered }
    }

    fn plus(self, other: &Counts) -> Counts {
        Counts {
            offered: self.offered + other.offered,
            good: self.good + other.good,
            refused: self.refused + other.refused,
            healthy: self.healthy + other.healthy,
            covered: self.covered + other.covered,
        }
    }

    pub fn good_share(&self) -> f64 {
        ratio(self.good as f64, self.offered as f64)
    }

    pub fn refused_share(&self) -> f64 {
        ratio(self.refused as f64, self.offered as f64)
    }

    pub fn coverage_share(&self) -> f64 {
        ratio(self.covered as f64, self.healthy as f64)
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [good, covered, refused] =
            [self.good_share(), self.coverage_share(), self.refused_share()].map(|s| 100.0 * s);
        let offered = self.offered;
        write!(
            f,
            "{offered} batches, {good:.2}% good, {covered:.2}% covered, {refused:.2}% refused"
        )
    }
}
