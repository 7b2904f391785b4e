//! Broken promises, and the lesser ways in which a batch fails to be good.

use std::fmt;

use api::Hit;
use serde::{Deserialize, Serialize};

/// The promises of `docs/reference/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// An acknowledged deposit stays, whole, under its one number.
    Saved,
    /// A query that starts 10 s later includes it, if its lab is covered.
    Fresh,
    /// An answer lists what it covers, and is the exact top k over that.
    Exact,
    /// An answer comes by the deadline or is refused, and is never silently incomplete.
    Timely,
    /// A withdrawn deposit's hits stop within 10 s, and every node erases it.
    Withdrawn,
    /// A lab answers a researcher only as its policy and budget allow, and declines only then.
    Access,
    /// A lab's departure and a revocation stay in force while any record of them is left.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl Promise {
    pub fn broken(self, detail: impl Into<String>) -> Violation {
        Violation { promise: self, detail: detail.into() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// Why a batch was not good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shortfall {
    /// The connection failed, or nothing came in time.
    NoAnswer,
    Refused,
    Late,
    HealthyLabMissing,
    Wrong,
}

/// Describes the first rank at which `given` departs from the oracle's hits, if it does.
pub fn compare_hits(given: &[Hit], expected: &[Hit]) -> Result<(), String> {
    // An answer may give a precursor at the precision of its key.
    let same = |given: &Hit, expected: &Hit| {
        (given.precursor_mz - expected.precursor_mz).abs() <= 1e-5
            && *given == Hit { precursor_mz: given.precursor_mz, ..expected.clone() }
    };
    for rank in 0..given.len().max(expected.len()) {
        match (given.get(rank), expected.get(rank)) {
            (Some(given), Some(expected)) if same(given, expected) => {}
            (given, expected) => {
                return Err(format!("hit {} is {given:?}, and should be {expected:?}", rank + 1));
            }
        }
    }
    Ok(())
}
