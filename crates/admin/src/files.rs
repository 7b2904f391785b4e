//! The small files of an administrator's folder, and of a lab that joins.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use node::config::NodeConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Unlike `Path::exists`, it does not take a disk's error for absence.
pub(crate) fn is_present(path: &Path) -> anyhow::Result<bool> {
    match path.try_exists() {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(false),
        found => found.with_context(|| format!("cannot read {}", path.display())),
    }
}

pub(crate) fn read_text(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    parse_toml(&read_text(path)?, path)
}

pub(crate) fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> anyhow::Result<T> {
    toml::from_str(text).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> net::Result<()> {
    net::replace_file(path, &toml::to_string_pretty(value).expect("records are plain data"), 0o600)
}

/// Without the tuning, so that the node gets the defaults of whichever release it runs.
pub(crate) fn write_node_config(path: &Path, config: &NodeConfig) -> anyhow::Result<()> {
    let mut table = toml::Table::try_from(config)?;
    table.remove("tuning");
    Ok(write_toml(path, &table)?)
}

/// None if there is no such folder.
pub(crate) fn files_in(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let paths = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
    };
    paths.with_context(|| format!("cannot read {}", folder.display()))
}

/// The folder's user and group, if root is at work in a folder that is not its own.
pub(crate) fn other_owner_of(folder: &Path) -> io::Result<Option<(u32, u32)>> {
    let folder = folder.metadata()?;
    let is_other = rustix::process::geteuid().is_root() && folder.uid() != 0;
    Ok(is_other.then(|| (folder.uid(), folder.gid())))
}
