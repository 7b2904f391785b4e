//! The file in which an administrator's folder notes where the replicas have moved to.

use std::path::Path;

use directory::{OwnAddresses, Replicas};

pub(crate) const FILE: &str = "replicas.json";

/// The folder can learn it all again, so a file that cannot be read is left aside.
pub(crate) fn known_replicas(folder: &Path, listed: &[String]) -> Replicas {
    let (replicas, saved) = (Replicas::from(listed), std::fs::read(folder.join(FILE)));
    replicas.learn(
        &serde_json::from_slice::<OwnAddresses>(&saved.unwrap_or_default()).unwrap_or_default(),
    );
    replicas
}
