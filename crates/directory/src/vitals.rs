//! What a node says of its own health. It travels with each check-in, so that a lab can be watched
//! although it has no open port.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use net::Endpoint;
use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr};

use crate::{LabSummary, LastCheckIn};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// The node sends its Unix time. The replica subtracts its own, and so keeps how many seconds
    /// the node's clock is ahead.
    pub clock: i64,
    pub uptime_s: u32,
    /// As a Unix time.
    pub certificate_ends: i64,
    pub symptoms: Vec<Symptom>,
    pub lab: Option<LabFigures>,
    /// The replica's own note, if it knows why no later report has come.
    pub ending: Option<Ending>,
}

/// Something that a lab's node finds wrong with itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Symptom {
    /// A [`Cause`] by its name, so that a later release can add one that this replica lacks.
    pub cause: String,
    pub text: String,
    pub age_s: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabFigures {
    pub leaves: u16,
    pub memory_full_per_mille: u16,
    pub shed_per_mille: u16,
    pub disk_free_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The node said that it was stopping.
    Stopped,
    /// Its connection was closed from the far side, which neither a frozen process nor a dead machine does.
    HungUp,
    /// It dials, but has no wire version in common with the replica. There is then no report.
    TooOld,
}

/// What a lab may know of its own standing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnLab {
    pub summary: LabSummary,
    pub level: u16,
    /// Those of its own nodes, and what gateways and aggregators say of this lab alone.
    pub check_ins: Vec<LastCheckIn>,
    /// For so long, every replica has been listening.
    pub remembered: Duration,
}

/// The kinds of things that can be wrong with a lab. `docs/guide/watching.md` explains each.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumString, IntoStaticStr, Serialize,
)]
#[strum(serialize_all = "snake_case")]
#[serde(into = "&'static str")]
pub enum Cause {
    Left,
    Revoked,
    Suspended,
    Configuration,
    Certificate,
    Clock,
    Proxy,
    Address,
    Stopped,
    Crashed,
    Frozen,
    Silent,
    Unheard,
    Outdated,
    Damaged,
    Handover,
    DiskHangs,
    DiskFails,
    Stuck,
    Behind,
    NoLeaf,
    NoDirectory,
    NoPath,
    Slow,
    Invalid,
    Overloaded,
    LostContexts,
    PolicyUnsaved,
    DiskFull,
    MemoryFull,
    NoPeer,
    MissingPeer,
    OneLeaf,
    HalfReplaced,
    Other,
}

impl Vitals {
    /// With what every node says.
    pub(crate) fn of(self, endpoint: &Endpoint) -> Vitals {
        Vitals {
            clock: unix_time(SystemTime::now()),
            uptime_s: endpoint.uptime().as_secs() as u32,
            certificate_ends: unix_time(endpoint.expires()),
            ..self
        }
    }
}

pub fn unix_time(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64
}
