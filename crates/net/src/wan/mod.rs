//! The WAN simulator: latency, jitter, bandwidth, loss and cuts between sites.
//!
//! The side that accepts a connection simulates both of its directions, so a lab, which only
//! dials, needs no timers. `docs/design/wan.md` states the model and its limits.

mod bottleneck;
mod faults;
mod line;
mod profile;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use bottleneck::Bottleneck;
pub use faults::{Cut, Faults, Reset, SlowLink};
use line::Pipe;
pub(crate) use line::{Line, Path};
pub use profile::Profile;
use serde::{Deserialize, Serialize};

use crate::{Result, WanConfig};

/// What a dialer tells the acceptor about its place.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Site {
    region: u32,
    name: String,
    mbit_per_s: f64,
}

pub(crate) struct Wan {
    profile: Profile,
    site: Site,
    uplink: Arc<Pipe>,
    downlink: Arc<Pipe>,
}

/// Both directions of a connection, as its acceptor sees them.
pub(crate) struct Route {
    pub outward: Path,
    pub inward: Path,
}

impl Wan {
    pub fn new(config: &WanConfig) -> Result<Self> {
        Ok(Self {
            profile: Profile::named(&config.profile)?,
            site: Site {
                region: config.region,
                name: config.site.clone(),
                mbit_per_s: config.mbit_per_s,
            },
            uplink: Arc::new(Pipe::new(bytes_per_s(config.mbit_per_s))),
            downlink: Arc::new(Pipe::new(bytes_per_s(config.mbit_per_s))),
        })
    }

    pub fn site(&self) -> Site {
        self.site.clone()
    }

    /// `None` if there is nothing to simulate.
    pub fn route_to(&self, peer: &Site) -> Option<Route> {
        if self.profile == Profile::lan() || peer.name == self.site.name {
            return None;
        }
        let round_trip =
            self.profile.round_trip((self.site.region, &self.site.name), (peer.region, &peer.name));
        let window = self.profile.window_bytes;
        let rate = bytes_per_s(peer.mbit_per_s)
            .min(bytes_per_s(self.profile.connection_mbit_per_s))
            .min(window as f64 / round_trip.as_secs_f64());
        let path = |shared: &Arc<Pipe>| Path {
            round_trip,
            jitter: Duration::from_secs_f64(self.profile.jitter_ms / 1e3),
            loss: self.profile.loss,
            window,
            shared: shared.clone(),
            own: Pipe::new(rate),
        };
        Some(Route { outward: path(&self.uplink), inward: path(&self.downlink) })
    }
}

impl Route {
    /// A round trip each for TCP, TLS and the greetings.
    pub fn handshake_time(&self) -> Duration {
        3 * self.outward.round_trip
    }
}

/// Zero stands for no limit. So does nonsense, which may come from a peer.
fn bytes_per_s(mbit_per_s: f64) -> f64 {
    if mbit_per_s >= 0.001 { mbit_per_s * 1e6 / 8.0 } else { f64::INFINITY }
}
