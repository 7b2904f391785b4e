//! Writing the small files that other processes read: keys, certificates, faults.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::{NetError, Result};

/// By a rename, so that a reader never sees half a file.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        if let Some(dir) = path.parent() {
            fs::create_dir_all(dir)?;
        }
        let draft = path.with_added_extension("new");
        let mut options = fs::OpenOptions::new();
        let mut file = options.write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        // A power cut must not leave a node with an empty key or certificate.
        file.sync_data()?;
        fs::rename(draft, path)
    };
    write().map_err(|error| NetError::file(path, error))
}
