//! Whose disk this is.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, bail};
use library::LOG_FOLDER;

const MARK: &str = "belongs-to-";

/// Refuses another lab's disk, whose deposits would otherwise be recorded as this lab's own.
/// The log has a mark of its own, since a link, a mount or a restored backup can bring it alone.
pub fn check_folder(data_dir: &Path, lab: &str) -> anyhow::Result<()> {
    if let Some(owner) = other_owner(data_dir, lab)? {
        bail!("it belongs to {owner}, not {lab}; correct `data_dir`");
    }
    if let Some(owner) = other_owner(&data_dir.join(LOG_FOLDER), lab)? {
        bail!(
            "its {LOG_FOLDER}/ belongs to {owner}, not {lab}; correct the link or the mount, or move \
             that folder aside and restore this lab's own backup. If you know that all its files \
             are this lab's, delete {LOG_FOLDER}/{MARK}{owner}"
        );
    }
    Ok(())
}

pub fn claim_folder(data_dir: &Path, lab: &str) -> anyhow::Result<()> {
    check_folder(data_dir, lab)?;
    mark(data_dir, lab).context("cannot mark it as this lab's")?;
    // Releases up to 0.3.0 did not mark the log, and a node must start on their full disks too.
    if let Err(error) = mark(&data_dir.join(LOG_FOLDER), lab) {
        tracing::warn!(%error, "cannot mark the log as this lab's; the next start tries again");
    }
    Ok(())
}

/// The owner is a file's name and not its content, which corruption could turn into a false alarm.
fn other_owner(folder: &Path, lab: &str) -> io::Result<Option<String>> {
    if !folder.try_exists()? {
        return Ok(None);
    }
    for file in fs::read_dir(folder)? {
        match file?.file_name().to_string_lossy().strip_prefix(MARK) {
            Some(owner) if owner != lab => return Ok(Some(owner.to_owned())),
            _ => {}
        }
    }
    Ok(None)
}

fn mark(folder: &Path, lab: &str) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let mark = folder.join(format!("{MARK}{lab}"));
    // A disk that has its mark may be full or read-only. The first deposit's sync covers a new one.
    if mark.try_exists()? { Ok(()) } else { fs::write(mark, []) }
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

    #[test]
    fn a_log_takes_its_owner_along_also_if_an_earlier_release_made_it() {
        let [hill, dale] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [own, astray] = [&hill, &dale].map(|folder| folder.path().join(LOG_FOLDER));
        fs::write(hill.path().join("belongs-to-hill"), []).unwrap();
        fs::create_dir(&own).unwrap();
        claim_folder(hill.path(), "hill").unwrap();

        std::os::unix::fs::symlink(&own, &astray).unwrap();
        let refusal = claim_folder(dale.path(), "dale").unwrap_err();
        assert!(refusal.to_string().contains("log/ belongs to hill"));
        claim_folder(hill.path(), "hill").unwrap();
    }
}
