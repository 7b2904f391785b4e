//! Writing the small files that other processes read, such as keys, certificates and faults.

use std::path::Path;

use files::Access;

use crate::{NetError, Result};

/// Does [`files::replace`], after making the file's folder. An error names the file.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    replace_file_for(Access::Mode(mode), path, text)
}

/// Likewise, for a file that is not to keep its owner.
pub fn replace_file_for(access: Access, path: &Path, text: &str) -> Result<()> {
    let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
    let written = folder.and_then(|()| files::replace(path, text.as_bytes(), access));
    written.map_err(|error| NetError::file(path, error))
}
