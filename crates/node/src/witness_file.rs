//! Finds the file in the machine's memory in which a replica leaves word for its next process.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, ensure};
use directory::WitnessFile;

use crate::config::{DirectoryConfig, NodeConfig};

const DEFAULT_FOLDER: &str = "/dev/shm";
/// Each takes a page of memory.
const MOST_KEPT: usize = 512;
const TMPFS_MAGIC: u32 = 0x0102_1994;
/// Linux gives the machine's own namespaces these inodes.
const FIRST_PID_NAMESPACE: u64 = 0xEFFF_FFFC;
const FIRST_IPC_NAMESPACE: u64 = 0xEFFF_FFFF;

/// Nothing if it is turned off or cannot be had. The replica then only waits more often.
pub fn open(node: &NodeConfig, config: &DirectoryConfig) -> Option<WitnessFile> {
    let memory = config.witness_dir.as_deref().unwrap_or(Path::new(DEFAULT_FOLDER));
    if memory.as_os_str().is_empty() {
        return None;
    }
    let (authority, folder, slot) = (node.net.authority.clone(), memory.to_owned(), config.slot);
    let renew = move || {
        let authority = fs::read(&authority).context("cannot read the authority's certificate");
        let name = authority.map(|it| format!("{:.24}-{slot}", blake3::hash(&it)));
        let warn = |error: &anyhow::Error| {
            let (folder, error) = (folder.display(), format!("{error:#}"));
            tracing::warn!(%folder, error, "cannot use `witness_dir`, and goes on without it");
        };
        name.and_then(|name| claim(&folder, &name)).inspect_err(warn).ok()
    };
    let outlasts_a_stop = match ends_with_a_container(memory, Path::new("/proc")) {
        true => || false,
        false => is_machine_staying_up as fn() -> bool,
    };
    Some(WitnessFile { file: renew()?, outlasts_a_stop, renew: Box::new(renew) })
}

/// A machine that shuts down bars logins first.
fn is_machine_staying_up() -> bool {
    std::process::id() != 1 && !Path::new("/run/nologin").exists()
}

/// A container has process ids of its own. Its runtime gives it memory of its own together with a
/// namespace for that. Other tools only mount it, after the container's `proc`.
fn ends_with_a_container(memory: &Path, proc: &Path) -> bool {
    let is_apart = |kind, first| {
        fs::metadata(proc.join("self/ns").join(kind)).is_ok_and(|it| it.ino() != first)
    };
    let is_older = || -> io::Result<bool> {
        Ok(fs::metadata(memory)?.created()? < fs::metadata(proc)?.modified()?)
    };
    is_apart("pid", FIRST_PID_NAMESPACE)
        && (is_apart("ipc", FIRST_IPC_NAMESPACE) || !is_older().unwrap_or(false))
}

fn claim(memory: &Path, name: &str) -> anyhow::Result<File> {
    let is_in_memory = rustix::fs::statfs(memory)?.f_type as u32 == TMPFS_MAGIC;
    ensure!(is_in_memory, "it is no tmpfs, so a backup of the machine could set it back");
    let user = rustix::process::geteuid().as_raw();
    let folder = memory.join(format!("spectramesh-witnesses-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let found = fs::symlink_metadata(&folder)?;
    let is_private = found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0;
    ensure!(is_private, "other users can change {}; remove it", folder.display());
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).mode(0o600).open(folder.join(name))?;
    file.try_lock().context("another process has this slot's file")?;
    let _ = sweep(&folder);
    Ok(file)
}

/// Meshes that come and go, as in tests, would otherwise fill the memory. A lost witness loses no data.
fn sweep(folder: &Path) -> io::Result<()> {
    let dated = |entry: fs::DirEntry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()));
    let mut all = Vec::from_iter(fs::read_dir(folder)?.flatten().filter_map(dated));
    all.sort_unstable();
    for (_, path) in all.iter().rev().skip(MOST_KEPT) {
        let file = File::open(path)?;
        if file.try_lock().is_ok() {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn only_a_private_file_in_memory_will_do_and_only_for_one_process() {
        let refusal = |folder: &Path| claim(folder, "a").unwrap_err().to_string();
        assert!(refusal(Path::new("/proc")).contains("no tmpfs"));

        let memory = tempfile::tempdir_in(DEFAULT_FOLDER).unwrap();
        let first = claim(memory.path(), "a").unwrap();
        assert!(refusal(memory.path()).contains("another process"));
        drop(first);
        let folder = fs::read_dir(memory.path()).unwrap().next().unwrap().unwrap().path();
        fs::set_permissions(folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(refusal(memory.path()).contains("other users"));
    }

    #[test]
    fn new_memory_ends_with_any_process_that_has_process_ids_apart() {
        let proc = tempfile::tempdir().unwrap();
        fs::create_dir_all(proc.path().join("self/ns")).unwrap();
        let memory = tempfile::tempdir_in(DEFAULT_FOLDER).unwrap();
        assert!(!ends_with_a_container(memory.path(), proc.path()));
        fs::write(proc.path().join("self/ns/pid"), "").unwrap();
        assert!(ends_with_a_container(memory.path(), proc.path()));
    }
}
