//! The keys with which a lab's node encrypts names and contexts. Each follows from a private key, and
//! must outlast it, since the directory's copies may be the only ones.

use std::path::PathBuf;
use std::{fs, io};

use crate::{NetConfig, replace_file};

pub fn name_key_of(private_key_pem: &str) -> [u8; 32] {
    // Without white space, which an editor or a backup may change.
    let secret: String = private_key_pem.split_whitespace().collect();
    blake3::derive_key("spectramesh deposit names 1", secret.as_bytes())
}

fn read_if_present(path: PathBuf) -> io::Result<String> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

impl NetConfig {
    pub fn former_name_keys_path(&self) -> PathBuf {
        self.key.with_extension("former")
    }

    /// To be called before the private key is replaced.
    pub fn keep_name_key(&self) -> io::Result<()> {
        let (key, path) = (read_if_present(self.key.clone())?, self.former_name_keys_path());
        let (kept, own) = (read_if_present(path.clone())?, blake3::Hash::from(name_key_of(&key)));
        replace_file(&path, &format!("{own}\n{kept}"), 0o600).map_err(io::Error::other)
    }

    pub fn former_name_keys(&self) -> io::Result<Vec<[u8; 32]>> {
        let text = read_if_present(self.former_name_keys_path())?;
        Ok(text.split_whitespace().flat_map(blake3::Hash::from_hex).map(Into::into).collect())
    }
}
