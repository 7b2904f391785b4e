//! The bug that the tests must be able to catch: a replica that trusts its disk, as in plain Raft.

use std::path::Path;

use crate::raft::Incarnation;

const FILE: &str = "trusted-identity";

/// Makes the replica in this folder boot under its old name.
pub fn plant(data_dir: &Path, id: Incarnation) {
    std::fs::write(data_dir.join(FILE), postcard::to_stdvec(&id).unwrap()).unwrap();
}

pub fn identity_from_disk(data_dir: &Path) -> Option<Incarnation> {
    postcard::from_bytes(&std::fs::read(data_dir.join(FILE)).ok()?).ok()
}
