//! A folder in a place where everybody may make one, such as `/dev/shm`.
//!
//! Whenever it is removed, a stranger can put another in its place. So it is checked each time
//! that it is opened, and its files are reached through that handle.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

/// Makes the folder if there is none. Refuses a link, and a folder that is not this user's alone.
pub fn open(path: &Path) -> io::Result<File> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let folder =
        File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(path)?;
    let found = folder.metadata()?;
    if found.uid() != rustix::process::geteuid().as_raw() || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!(
            "other users can reach {}, so remove it",
            path.display()
        )));
    }
    Ok(folder)
}

/// Gives `work` a path of the folder. On Linux it leads to the very one that was checked, whatever
/// happens to its name meanwhile.
pub(crate) fn within<T>(path: &Path, work: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let folder = open(path)?;
    let by_handle = format!("/proc/self/fd/{}", folder.as_raw_fd());
    work(if cfg!(target_os = "linux") { by_handle.as_ref() } else { path })
}
