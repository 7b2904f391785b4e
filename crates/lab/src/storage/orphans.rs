//! Files that would have no name on a local disk, and so would not outlast their process.
//!
//! NFS renames an open file to `.nfs...` in place of removing it, and a scratch file is made as
//! `.tmp...` there. After a power cut they stay, with spectra that no withdrawal would reach.

use std::fs;
use std::path::Path;

use library::{INDEX_FOLDER, LOG_FOLDER};

/// Blocks. Call it before the library is opened, which empties the folder of its drafts by itself.
pub fn remove(data_dir: &Path) {
    let mut folders = vec![data_dir.join(LOG_FOLDER), data_dir.join(INDEX_FOLDER)];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let (name, path) = (entry.file_name(), entry.path());
            let is_orphan =
                [b".nfs", b".tmp"].iter().any(|it| name.as_encoded_bytes().starts_with(*it));
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                folders.extend(path.starts_with(data_dir.join(INDEX_FOLDER)).then_some(path));
            } else if is_orphan && let Err(error) = fs::remove_file(&path) {
                tracing::warn!(%error, path = %path.display(), "cannot remove a file that a crash has left");
            }
        }
    }
}
