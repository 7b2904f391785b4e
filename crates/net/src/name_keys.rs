//! The keys with which a lab's node encrypts names and contexts. Each follows from a private key, and
//! must outlast it, since the directory's copies may be the only ones.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::{NetConfig, replace_file};

pub fn name_key_of(private_key_pem: &str) -> [u8; 32] {
    // Without white space, which an editor or a backup may change.
    let secret: String = private_key_pem.split_whitespace().collect();
    blake3::derive_key("spectramesh deposit names 1", secret.as_bytes())
}

fn read_if_present(path: &Path) -> io::Result<String> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

pub fn read_name_keys(path: &Path) -> io::Result<Vec<[u8; 32]>> {
    let text = read_if_present(path)?;
    Ok(text.split_whitespace().flat_map(blake3::Hash::from_hex).map(Into::into).collect())
}

/// Writes the file only if it lacks one of the `keys`.
pub fn add_name_keys(path: &Path, keys: &[[u8; 32]]) -> io::Result<()> {
    let kept = read_name_keys(path)?;
    let new = Vec::from_iter(keys.iter().filter(|key| !kept.contains(key)));
    if new.is_empty() {
        return Ok(());
    }
    let lines = new.into_iter().chain(&kept).map(|key| format!("{}\n", blake3::Hash::from(*key)));
    replace_file(path, &String::from_iter(lines), 0o600).map_err(io::Error::other)
}

impl NetConfig {
    pub fn former_name_keys_path(&self) -> PathBuf {
        self.key.with_extension("former")
    }

    /// To be called before the private key is replaced.
    pub fn keep_name_key(&self) -> io::Result<()> {
        add_name_keys(&self.former_name_keys_path(), &[name_key_of(&read_if_present(&self.key)?)])
    }
}
