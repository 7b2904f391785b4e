//! Replacing a small file that a node saves now and then, and may lose the last save of.
//!
//! Unlike [`net::replace_file`], this does not sync the folder. That halves the waits for the disk
//! on a machine that many labs share.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// A power cut leaves the old file or the new one, and never an empty one. Blocks.
pub fn replace(path: &Path, draft: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, path)
}
