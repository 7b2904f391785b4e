//! Reading and replacing the small files that a node saves now and then.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

/// Only a file that is not found is absent. Any other error may pass, and the file must still be
/// there when it has. So may a link to a disk that is not mounted. Blocks.
pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        read => read.map(Some),
    }
}

/// A power cut leaves the old file or the new one, and never an empty one. Blocks.
///
/// Unlike [`net::replace_file`], this does not sync the folder, so the last save may be lost. That
/// halves the waits for the disk on a machine that many labs share.
pub fn replace(path: &Path, draft: &Path, bytes: &[u8]) -> io::Result<()> {
    files::replace_through(draft, path, |file| file.write_all(bytes)).map(drop)
}
