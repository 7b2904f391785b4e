//! Replacing a file all at once, for nodes, commands and the Python package alike.
//!
//! The rule is that **a file is replaced where it really lies, and a stranger gains nothing by
//! having been there first.** So a symbolic link stays and its target is replaced, but only if the
//! link's owner could have written there too. And in a folder that users share, such as `/tmp`,
//! another user's file passes on neither its owner nor its mode.

mod draft;
mod link;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

pub use draft::{Access, Draft};
pub use link::resolve;

/// A reader never sees half a file, and a power cut afterwards does not bring the old one back.
pub fn replace(path: &Path, bytes: &[u8], access: Access) -> io::Result<()> {
    let mut draft = Draft::open(path, access)?;
    draft.write_all(bytes)?;
    draft.commit()
}

/// For the files in a node's private folder. The draft has a fixed name, so a crash leaves at most
/// one. The folder is not synced, so a power cut may bring the old file back, but never half of one.
pub fn replace_through(
    draft: &Path,
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let target = resolve(path)?;
    // A link may lead to another disk, and no rename crosses disks.
    let draft = if target == path { draft } else { &target.with_added_extension("draft") };
    let mut file = File::create(draft)?;
    fill(&mut file)?;
    file.sync_all()?;
    fs::rename(draft, &target)?;
    Ok(file)
}

/// A [`replace`] that fails or is killed may leave its text beside the file, as `.NAME.XXXXXX`.
/// Only the file's one writer may call this, since it would break another's write.
pub fn remove_unfinished_copies(path: &Path) -> io::Result<()> {
    let target = resolve(path)?;
    let prefix = format!(".{}.", target.file_name().unwrap_or_default().display());
    for entry in fs::read_dir(link::folder_of(&target))? {
        let entry = entry?;
        let name = entry.file_name();
        if name.to_string_lossy().strip_prefix(&prefix).is_some_and(|rest| rest.len() == 6) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
