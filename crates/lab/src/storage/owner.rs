//! Whose disk this is.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};

const MARK: &str = "belongs-to-";

/// Refuses another lab's disk, whose deposits would otherwise be recorded as this lab's own. The
/// owner is a file's name and not its content, which corruption could turn into a false alarm.
/// Says whether the folder has its mark.
pub fn check_folder(folder: &Path, lab: &str) -> anyhow::Result<bool> {
    if !folder.try_exists()? {
        return Ok(false);
    }
    let mut is_marked = false;
    for file in fs::read_dir(folder)? {
        if let Some(owner) = file?.file_name().to_string_lossy().strip_prefix(MARK) {
            ensure!(owner == lab, "it belongs to {owner}, not {lab}; correct `data_dir`");
            is_marked = true;
        }
    }
    Ok(is_marked)
}

pub fn claim_folder(folder: &Path, lab: &str) -> anyhow::Result<()> {
    fs::create_dir_all(folder)?;
    // A disk that has its mark may be full or read-only. The first deposit's sync covers a new one.
    if !check_folder(folder, lab)? {
        fs::write(folder.join(format!("{MARK}{lab}")), [])
            .context("cannot mark it as this lab's")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_not_used_without_its_mark_and_need_not_be_written_if_it_has_one() {
        let folder = tempfile::tempdir().unwrap();
        // Not even root can make a file with so long a name, or write to a folder.
        assert!(claim_folder(folder.path(), &"a".repeat(300)).is_err());
        fs::create_dir(folder.path().join("belongs-to-a")).unwrap();
        claim_folder(folder.path(), "a").unwrap();
    }
}
