//! Writing the small files that other processes read, such as keys, certificates and faults.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt as _;
use std::path::Path;

use atomic_write_file::AtomicWriteFile;
use atomic_write_file::unix::OpenOptionsExt as _;

use crate::{NetError, Result};

/// A reader never sees half a file, and a power cut afterwards does not bring the old one back.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    replace_file_for(None, path, text, mode)
}

/// Likewise, and gives the file to this user and group, which only root can do.
pub fn replace_file_for(
    owner: Option<(u32, u32)>,
    path: &Path,
    text: &str,
    mode: u32,
) -> Result<()> {
    let write = || {
        if let Some(dir) = path.parent() {
            fs::create_dir_all(dir)?;
        }
        let mut options = AtomicWriteFile::options();
        let mut file = options.preserve_mode(false).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        if let Some((user, group)) = owner {
            std::os::unix::fs::fchown(file.as_file(), Some(user), Some(group))?;
        }
        file.commit()
    };
    write().map_err(|error| NetError::file(path, error))
}

/// A [`replace_file`] that fails or is killed leaves its text beside the file, as `.NAME.XXXXXX`.
/// Only the file's one writer may call this, since it would break another's write.
pub fn remove_unfinished_copies(path: &Path) -> Result<()> {
    let prefix = format!(".{}.", path.file_name().unwrap_or_default().display());
    let remove = || {
        for entry in fs::read_dir(path.with_file_name("."))? {
            let entry = entry?;
            let name = entry.file_name();
            if name.to_string_lossy().strip_prefix(&prefix).is_some_and(|rest| rest.len() == 6) {
                fs::remove_file(entry.path())?;
            }
        }
        std::io::Result::Ok(())
    };
    remove().map_err(|error| NetError::file(path, error))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn what_a_failed_rename_has_left_is_removed_and_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("ledger");
        let kept =
            ["ledger/in-the-way", "ledger.backup", ".ledger.swp"].map(|it| folder.path().join(it));
        kept.iter().for_each(|file| replace_file(file, "", 0o600).unwrap());
        replace_file(&path, "secret", 0o600).unwrap_err();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 4);

        remove_unfinished_copies(&path).unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 3);
        assert!(kept.iter().all(|file| file.exists()));
    }

    #[test]
    fn a_key_does_not_inherit_the_permissions_of_the_file_that_it_replaces() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.key");
        replace_file(&path, "old", 0o644).unwrap();
        replace_file(&path, "new", 0o600).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
