//! Whose disk this is.

use std::fs;
use std::path::Path;

use anyhow::ensure;

/// Refuses another lab's disk, whose deposits would otherwise be recorded as this lab's own. The
/// owner is a file's name and not its content, which corruption could turn into a false alarm.
pub fn claim_folder(folder: &Path, lab: &str) -> anyhow::Result<()> {
    const MARK: &str = "belongs-to-";
    fs::create_dir_all(folder)?;
    for file in fs::read_dir(folder)? {
        if let Some(owner) = file?.file_name().to_string_lossy().strip_prefix(MARK) {
            ensure!(owner == lab, "it belongs to {owner}, not {lab}; correct `data_dir`");
        }
    }
    if let Err(error) = fs::write(folder.join(format!("{MARK}{lab}")), []) {
        tracing::warn!(%error, "cannot mark the disk as this lab's");
    }
    Ok(())
}
