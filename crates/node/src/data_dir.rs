//! A node's folders and its policy belong to one process, and the folders to one user.
//!
//! The locks are the kernel's. So they end with the process however it ends, and a copy of the
//! folder is not locked.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use library::{INDEX_FOLDER, LOG_FOLDER};

use crate::config::{NodeConfig, RoleConfig};

/// A node that has just been killed keeps its locks until the kernel has taken back its memory.
const PATIENCE: Duration = Duration::from_secs(10);
const TRY_EVERY: Duration = Duration::from_millis(20);
/// NFS shows the lock of a file to other machines, but not that of a folder.
const LOCK_FILE: &str = "node.lock";
const OWNER_ONLY: u32 = 0o700;
const GROUP_AND_OTHERS: u32 = 0o077;
/// Marks a folder such as `/tmp`, which is meant for everybody.
const STICKY: u32 = 0o1000;

/// Makes the node's folders, closes them to other users, and locks them until the process ends.
pub(crate) fn claim(config: &NodeConfig) -> anyhow::Result<()> {
    let has_index = || config.data_dir.join(INDEX_FOLDER).try_exists();
    let inner: &[&str] = match &config.role {
        RoleConfig::Lab(lab) if lab.index_in_memory && !has_index()? => &[LOG_FOLDER],
        RoleConfig::Lab(_) => &[LOG_FOLDER, INDEX_FOLDER],
        _ => &[],
    };
    let mut locks = lock_all(&config.data_dir, inner, PATIENCE)?;
    if let RoleConfig::Lab(lab) = &config.role {
        locks.extend(lock_policy(&lab.policy_path(&config.net.certificate), PATIENCE)?);
    }
    // They are never dropped, for threads may write until the very end.
    std::mem::forget(locks);
    Ok(())
}

/// Keeps every node out of `data_dir`, for work on it before its own node starts. The locks end when
/// the files are dropped.
pub fn lock_data_dir(data_dir: &Path) -> anyhow::Result<Vec<File>> {
    lock_all(data_dir, &[], PATIENCE)
}

/// Whether a node holds `data_dir`, if the file system can say. One that starts just now waits a moment.
pub fn is_in_use(data_dir: &Path) -> Option<bool> {
    match File::open(data_dir).map(|folder| folder.try_lock_shared()) {
        Ok(Ok(())) => Some(false),
        Ok(Err(TryLockError::WouldBlock)) => Some(true),
        Ok(Err(TryLockError::Error(_))) => None,
        Err(error) => (error.kind() == io::ErrorKind::NotFound).then_some(false),
    }
}

/// Each save replaces the policy's file, so the lock is on another beside it.
fn lock_policy(policy: &Path, patience: Duration) -> anyhow::Result<Option<File>> {
    let mut path = policy.as_os_str().to_owned();
    path.push(".lock");
    let folder = policy.parent().map_or(Ok(()), fs::create_dir_all);
    let file = folder.and_then(|()| open_lock_file(path.as_ref()));
    lock(file, policy, "policy_file", Instant::now() + patience)
}

fn open_lock_file(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

/// The `inner` folders have locks of their own, since a link or a mount may put them elsewhere.
fn lock_all(data_dir: &Path, inner: &[&str], patience: Duration) -> anyhow::Result<Vec<File>> {
    let give_up_at = Instant::now() + patience;
    let own =
        make_private(data_dir).with_context(|| format!("cannot use {}", data_dir.display()))?;
    let lock = |file, folder: &Path| lock(file, folder, "data_dir", give_up_at);
    let mut locks = Vec::from_iter(lock(File::open(&own), data_dir)?);
    locks.extend(lock(open_lock_file(&own.join(LOCK_FILE)), data_dir)?);
    let mut locked = BTreeSet::from([own]);
    for name in inner {
        let folder = data_dir.join(name);
        let real =
            make_private(&folder).with_context(|| format!("cannot use {}", folder.display()))?;
        if locked.insert(real.clone()) {
            locks.extend(lock(File::open(&real), &real)?);
        }
    }
    Ok(locks)
}

/// Returns the folder's path without links.
fn make_private(folder: &Path) -> io::Result<PathBuf> {
    folder.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(folder)?;
    let mode = fs::metadata(folder)?.permissions().mode();
    if mode & GROUP_AND_OTHERS != 0
        && mode & STICKY == 0
        && let Err(error) =
            fs::set_permissions(folder, Permissions::from_mode(mode & !GROUP_AND_OTHERS))
    {
        tracing::warn!(%error, folder = %folder.display(), "cannot close a folder to other users");
    }
    fs::canonicalize(folder)
}

/// `None` if the disk is too full for the file, or its file system has no locks. The lock stands for
/// `path`, which follows from `setting`.
fn lock(
    file: io::Result<File>,
    path: &Path,
    setting: &str,
    give_up_at: Instant,
) -> anyhow::Result<Option<File>> {
    let error = match file {
        Ok(file) => loop {
            match file.try_lock() {
                Ok(()) => return Ok(Some(file)),
                Err(TryLockError::Error(error)) => break error,
                Err(TryLockError::WouldBlock) if Instant::now() >= give_up_at => bail!(
                    "another node is using {}; stop it, or give each node a `{setting}` of its own",
                    path.display()
                ),
                Err(TryLockError::WouldBlock) => std::thread::sleep(TRY_EVERY),
            }
        },
        Err(error) => error,
    };
    tracing::warn!(%error, path = %path.display(), "cannot take one of the node's locks");
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use tempfile::tempdir;

    use super::*;

    const INNER: [&str; 2] = [LOG_FOLDER, INDEX_FOLDER];

    fn lock_now(data_dir: &Path) -> anyhow::Result<Vec<File>> {
        lock_all(data_dir, &INNER, Duration::ZERO)
    }

    fn is_in_use(data_dir: &Path) -> bool {
        lock_now(data_dir).is_err_and(|error| error.to_string().contains("another node is using"))
    }

    #[test]
    fn a_folder_has_one_node_under_any_name_and_even_if_it_is_emptied() {
        let machine = tempdir().unwrap();
        let [data, link] = ["data", "link"].map(|name| machine.path().join(name));
        let _first = lock_all(&data, &[], Duration::ZERO).unwrap();
        symlink(&data, &link).unwrap();
        assert!(is_in_use(&data) && is_in_use(&link));
        fs::remove_file(data.join(LOCK_FILE)).unwrap();
        assert!(is_in_use(&data));
    }

    #[test]
    fn two_nodes_cannot_share_a_log_or_an_index_that_lies_elsewhere() {
        for name in INNER {
            let [one, other, elsewhere] = [(); 3].map(|()| tempdir().unwrap());
            for data in [&one, &other] {
                symlink(elsewhere.path(), data.path().join(name)).unwrap();
            }
            let _first = lock_now(one.path()).unwrap();
            assert!(is_in_use(other.path()), "{name}");
        }
    }

    #[test]
    fn a_copy_of_a_running_nodes_folder_is_free() {
        let [data, copy] = [(); 2].map(|()| tempdir().unwrap());
        let _first = lock_now(data.path()).unwrap();
        fs::copy(data.path().join(LOCK_FILE), copy.path().join(LOCK_FILE)).unwrap();
        lock_now(copy.path()).unwrap();
    }

    #[test]
    fn a_node_waits_for_one_that_is_ending() {
        let data = tempdir().unwrap();
        let first = lock_now(data.path()).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(5 * TRY_EVERY);
            drop(first);
        });
        lock_all(data.path(), &INNER, Duration::from_secs(600)).unwrap();
    }

    #[test]
    fn new_and_old_folders_are_closed_to_others_unless_they_are_meant_for_all() {
        let mode_of = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o7777;
        for (before, after) in [(0o755, 0o700), (0o1777, 0o1777)] {
            let data = tempdir().unwrap();
            fs::set_permissions(data.path(), Permissions::from_mode(before)).unwrap();
            lock_now(data.path()).unwrap();
            assert_eq!(mode_of(data.path()), after);
            assert_eq!(INNER.map(|name| mode_of(&data.path().join(name))), [0o700; 2]);
        }
    }
}
