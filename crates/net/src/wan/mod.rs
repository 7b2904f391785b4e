//! The seam between real connections and the WAN simulator.
//!
//! The rest of the crate knows only the types here. An endpoint has a `Wan` if its configuration
//! asks for one. Each link has a `Route` of two directions, and frames wait in a direction's
//! `Line` until they have arrived. Without the feature `simulator`, no frame waits for anything.

#[cfg(not(feature = "simulator"))]
mod plain;
#[cfg(feature = "simulator")]
mod simulator;

#[cfg(not(feature = "simulator"))]
pub(crate) use plain::{Line, Route, Wan};
use serde::{Deserialize, Serialize};
#[cfg(feature = "simulator")]
pub use simulator::{ClientConnection, Cut, Faults, Profile, Reset, SlowLink};
#[cfg(feature = "simulator")]
pub(crate) use simulator::{Line, Route, Wan};

/// What a dialer tells the acceptor about its place. It is part of the greeting in every build.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Site {
    region: u32,
    name: String,
    mbit_per_s: f64,
}

/// A link, as the simulator's faults see it.
#[cfg_attr(not(feature = "simulator"), allow(dead_code))]
pub(crate) trait Breakable: Send + Sync {
    fn peer_name(&self) -> &str;
    fn route(&self) -> &Route;
    fn reset(&self);
}
