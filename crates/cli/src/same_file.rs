//! Telling whether an output would overwrite an input.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Under any spelling of their paths, and through links.
pub fn is_same_file(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    identity(one).is_some_and(|one| Some(one) == identity(other))
}
