//! Which history of the directory a count of deposits belongs to.

use serde::{Deserialize, Serialize};

/// Names the time between two restarts of the directory. After a restore, a count of deposits may
/// stand for other files, so two nodes are sure to mean the same by it only within one era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraId(pub u64);
