//! A fetch gets the peaks of one hit from its lab, over the links that searches use.
//!
//! Someone is looking at a plot, and can ask again: so a fetch of peaks takes the best path once,
//! and is neither hedged nor retried.

use std::time::Duration;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use spectra::LabId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeaksFetch {
    pub researcher: CompactString,
    pub groups: Vec<CompactString>,
    pub lab: LabId,
    pub deposit: u32,
    pub index: u32,
}

impl PeaksFetch {
    /// After this long nobody waits for it any more.
    pub const TIMEOUT: Duration = Duration::from_secs(3);
}

/// What a fetch of peaks brings back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeaksReply {
    /// Prepared (position, weight) pairs.
    Peaks(Vec<(u32, u8)>),
    /// The lab shows no peaks.
    Withheld,
    /// The lab does not trust the researcher.
    Declined,
    /// The lab shows no more peaks for so many seconds.
    OverQuota(u32),
    NotHeld,
    Unavailable,
}
