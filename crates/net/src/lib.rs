//! How nodes talk: identities, mutual TLS, frames, calls, HTTP, and a simulated WAN.
//!
//! An [`Endpoint`] dials and listens. Either way the result is a [`Connection`] whose peer has
//! proved an [`Identity`], and which splits into a [`FrameSender`] and a [`FrameReceiver`].

mod address;
mod authority;
mod config;
mod congestion;
mod connection;
mod connection_limit;
mod dialling;
mod dual_clock;
mod endpoint;
pub mod enrolment;
mod error;
mod file;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod handshake;
pub mod http;
mod identity;
mod level;
mod link;
mod metrics;
mod name_keys;
mod pulse;
mod receiver;
mod records;
pub mod rpc;
mod sender;
mod session;
mod signed;
mod silence;
mod socket;
pub mod striped;
mod tls;
mod traffic;
mod versions;
pub mod wan;

pub use address::Address;
pub use authority::{Authority, CertificateRequest, Credentials};
pub use config::{NetConfig, WanConfig};
pub use connection::Connection;
pub use connection_limit::raise_open_file_limit;
pub use dual_clock::DualClockInstant;
pub use endpoint::{Endpoint, Listener, TooOld};
pub use error::{NetError, Result};
pub use file::{replace_file, replace_file_for};
pub use identity::{Identity, MESH_HOST, Revoked, Role, Service, hosts_in_pem};
pub use level::Level;
pub use metrics::{Counted, Histogram, Labels, Metrics};
pub use name_keys::{add_name_keys, name_key_of, read_name_keys};
pub use pulse::Pulse;
pub use receiver::{FrameReceiver, Received};
pub use sender::{FrameSender, SendError};
pub use signed::Signed;
pub use tls::provider as tls_provider;
pub use traffic::{SimulatorLag, Traffic};
pub use versions::{Build, WireVersions};
