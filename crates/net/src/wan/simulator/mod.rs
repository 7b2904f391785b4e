//! The WAN simulator: latency, jitter, bandwidth, loss and cuts between sites.
//!
//! The side that accepts a connection simulates both of its directions, so a lab, which only
//! dials, needs no timers. `docs/design/wan.md` states the model and its limits.

mod bottleneck;
mod client;
mod faults;
mod injector;
mod line;
mod profile;
mod route;
mod slow_start;

use std::sync::Arc;

use bottleneck::Bottleneck;
pub use client::ClientConnection;
pub use faults::{Cut, Faults, Reset, SlowLink};
use injector::FaultInjector;
pub(crate) use line::Line;
use line::{Path, Pipe};
pub use profile::Profile;
pub(crate) use route::Route;
use slow_start::SlowStart;

use super::{Breakable, Site};
use crate::{Result, WanConfig};

pub(crate) struct Wan {
    profile: Profile,
    site: Site,
    uplink: Arc<Pipe>,
    downlink: Arc<Pipe>,
    faults: Arc<FaultInjector>,
}

impl Wan {
    pub fn new(config: &WanConfig, node: &str) -> Result<Self> {
        Ok(Self {
            profile: Profile::named(&config.profile)?,
            site: Site {
                region: config.region,
                name: config.site.clone(),
                mbit_per_s: config.mbit_per_s,
            },
            faults: FaultInjector::new(node, config.faults.clone()),
            uplink: Arc::new(Pipe::new(bytes_per_s(config.mbit_per_s))),
            downlink: Arc::new(Pipe::new(bytes_per_s(config.mbit_per_s))),
        })
    }

    pub fn site(&self) -> Site {
        self.site.clone()
    }

    /// Call it when the node starts to listen.
    pub fn start(&self) {
        self.faults.start();
    }

    /// Holds up a handshake for as long as the path would, and returns that path.
    pub async fn delay_handshake(&self, peer: &str, site: Option<Site>) -> Route {
        let paths = site.and_then(|site| self.paths_to(&site));
        if let Some([outward, _]) = &paths {
            // A round trip each for TCP, TLS and the greetings.
            tokio::time::sleep(3 * outward.round_trip).await;
        }
        self.faults.wait_until_reachable(peer).await;
        paths.map(Route::along).unwrap_or_default()
    }

    /// Subjects an accepted link to the faults, now and as they change.
    pub fn attach(&self, link: Arc<dyn Breakable>) {
        self.faults.add(&link);
    }

    /// Outward and inward, or `None` if there is nothing to simulate.
    fn paths_to(&self, peer: &Site) -> Option<[Path; 2]> {
        if self.profile == Profile::lan() || peer.name == self.site.name {
            return None;
        }
        let round_trip =
            self.profile.round_trip((self.site.region, &self.site.name), (peer.region, &peer.name));
        let window = self.profile.window_bytes;
        let rate = bytes_per_s(peer.mbit_per_s)
            .min(bytes_per_s(self.profile.connection_mbit_per_s))
            .min(window as f64 / round_trip.as_secs_f64());
        let path = |shared: &Arc<Pipe>| Path::new(&self.profile, round_trip, shared.clone(), rate);
        Some([path(&self.uplink), path(&self.downlink)])
    }
}

/// Zero stands for no limit. So does nonsense, which may come from a peer.
fn bytes_per_s(mbit_per_s: f64) -> f64 {
    if mbit_per_s >= 0.001 { mbit_per_s * 1e6 / 8.0 } else { f64::INFINITY }
}
