//! The small files of an administrator's folder, and of a lab that joins.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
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
