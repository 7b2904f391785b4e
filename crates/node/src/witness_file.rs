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

/// Nothing if it is turned off or cannot be had. The replica then only waits more often.
pub fn open(node: &NodeConfig, config: &DirectoryConfig) -> Option<WitnessFile> {
    let memory = config.witness_dir.as_deref().unwrap_or(Path::new(DEFAULT_FOLDER));
    if memory.as_os_str().is_empty() {
        return None;
    }
    let file = fs::read(&node.net.authority).context("cannot read the authority's certificate");
    let name = |authority: Vec<u8>| format!("{:.24}-{}", blake3::hash(&authority), config.slot);
    match file.and_then(|authority| claim(memory, &name(authority))) {
        Ok(file) => Some(WitnessFile { file, outlasts_a_stop }),
        Err(error) => {
            let (folder, error) = (memory.display(), format!("{error:#}"));
            tracing::warn!(%folder, error, "cannot use `witness_dir`, and goes on without it");
            None
        }
    }
}

/// A container's memory ends with its first process. A machine that shuts down bars logins first.
fn outlasts_a_stop() -> bool {
    std::process::id() != 1 && !Path::new("/run/nologin").exists()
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
}
