//! Whole meshes of real processes: planned from a few options, filled with generated spectra,
//! started, and stopped. A launcher only ever starts processes on its own machine.

mod collection;
mod cores;
mod error;
mod folder;
mod launcher;
mod local;
mod options;
mod overrides;
mod packing;
mod plan;
mod ports;
mod prefill;
mod process;
mod readiness;
mod setup;
mod throttle;

pub use collection::{Collection, LIVE_DEPOSIT_SPECTRA};
pub use cores::{Cores, Pinned};
pub use error::LaunchError;
pub use folder::{Folder, Launch};
pub use launcher::Mesh;
pub use local::LocalMesh;
pub use options::{MeshOptions, StoredPeaks};
pub use plan::{Duty, NodeId, Plan, PlannedLab, PlannedNode};
pub use ports::PortReservation;
pub use prefill::prefill_own_lab;
pub use process::follow_launcher;
pub use throttle::{Stop, Stopper, Throttle, cpu_time};
