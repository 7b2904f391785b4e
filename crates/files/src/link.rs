//! Finding the file that a name stands for.

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// As many as Linux follows.
const MOST_LINKS: usize = 40;

/// Follows symbolic links to the name that is to be replaced, which need not exist yet.
///
/// A link must be root's, the writer's, or belong to the owner of the folder that it leads to.
/// Otherwise a user could have root overwrite any file.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..MOST_LINKS {
        let Some(link) = find(&path)?.filter(Metadata::is_symlink) else { return Ok(path) };
        let target = folder_of(&path).join(path.read_link()?);
        if !is_trusted(&link) && link.uid() != folder_of(&target).metadata()?.uid() {
            let (path, target) = (path.display(), target.display());
            let message =
                format!("{path} is another user's link to {target}; name that file itself");
            return Err(io::Error::new(ErrorKind::PermissionDenied, message));
        }
        path = target;
    }
    Err(nix::errno::Errno::ELOOP.into())
}

/// Whether it is root's or the writer's own.
pub fn is_trusted(found: &Metadata) -> bool {
    [0, nix::unistd::geteuid().as_raw()].contains(&found.uid())
}

/// What has this very name, without following a link.
pub fn find(path: &Path) -> io::Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
