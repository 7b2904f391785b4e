//! A file that takes its name only once it is whole.

use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt as _};
use std::path::{Path, PathBuf};

use atomic_write_file::AtomicWriteFile;
use atomic_write_file::unix::OpenOptionsExt as _;

use crate::link::{find, folder_of, is_trusted, resolve};

/// The mode of a folder in which each user may remove only their own files.
const STICKY: u32 = 0o1000;

/// Who may read the new file.
#[derive(Clone, Copy, Debug)]
pub enum Access {
    /// Those who could read the old one. The umask decides for a first one. This is for results.
    AsBefore,
    /// It has this mode, and keeps its owner, so that root may rewrite a node's key or settings.
    Mode(u32),
    /// The writer alone, whoever had the old one. This is for tokens.
    Secret,
    /// It has this mode and this owner, which only root can give.
    Given { mode: u32, user: u32, group: u32 },
}

/// Dropping it leaves the old file as it was.
pub struct Draft {
    file: AtomicWriteFile,
    target: PathBuf,
}

impl Draft {
    pub fn open(path: &Path, access: Access) -> io::Result<Draft> {
        let target = resolve(path)?;
        let may_inherit = match find(&target)? {
            Some(old) if old.is_dir() => return Err(nix::errno::Errno::EISDIR.into()),
            Some(old) if !old.is_file() => return Err(io::Error::other("it is no plain file")),
            Some(old) => is_trusted(&old) || folder_of(&target).metadata()?.mode() & STICKY == 0,
            None => false,
        };
        let (mode, keeps_mode, keeps_owner) = match access {
            Access::AsBefore => (0o666, may_inherit, may_inherit),
            Access::Mode(mode) => (mode, false, may_inherit),
            Access::Secret => (0o600, false, false),
            Access::Given { mode, .. } => (mode, false, false),
        };
        let mut options = AtomicWriteFile::options();
        options.mode(mode).preserve_mode(keeps_mode).try_preserve_owner(keeps_owner);
        let file = options.open(&target)?;
        if let Access::Given { user, group, .. } = access {
            std::os::unix::fs::fchown(file.as_file(), Some(user), Some(group))?;
        }
        Ok(Draft { file, target })
    }

    /// A full disk may show only now. Sync all drafts that belong together before any is committed.
    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    pub fn commit(self) -> io::Result<()> {
        let inode = self.file.metadata()?.ino();
        let has_its_name = || self.target.metadata().is_ok_and(|found| found.ino() == inode);
        match self.file.commit() {
            // The last step syncs the folder, which some network shares cannot do.
            Err(error) if error.kind() == ErrorKind::InvalidInput && has_its_name() => Ok(()),
            outcome => outcome,
        }
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
