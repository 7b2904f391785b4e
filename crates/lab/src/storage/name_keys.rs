//! The keys that open a lab's names and contexts. Each follows from a private key that one of its
//! nodes has had, and **the lab never loses one**: the set only grows, peers merge theirs, and each
//! node saves it both in `data_dir` and beside its private key. So nothing is ever encrypted anew.

use std::path::{Path, PathBuf};

use net::NetConfig;
use parking_lot::{Mutex, RwLock};

pub type NameKey = [u8; 32];

/// Bounds what a faulty peer can make a node try for each name.
const MAX_KEYS: usize = 1024;

pub struct NameKeys {
    /// The one with which this node encrypts.
    pub own: NameKey,
    /// It is the first of these.
    all: RwLock<Vec<NameKey>>,
    /// Each with how many of the first keys it need not have. It is locked while they are written.
    files: Mutex<Vec<(PathBuf, usize)>>,
}

impl NameKeys {
    pub fn in_memory(private_key_pem: &str) -> NameKeys {
        let own = net::name_key_of(private_key_pem);
        NameKeys { own, all: RwLock::new(vec![own]), files: Mutex::default() }
    }

    /// Blocks.
    pub fn open(private_key_pem: &str, config: &NetConfig, data_dir: &Path) -> NameKeys {
        let files = vec![(data_dir.join("name-keys"), 0), (config.former_name_keys_path(), 1)];
        let keys = NameKeys::in_memory(private_key_pem);
        for (path, _) in &files {
            match net::read_name_keys(path) {
                Ok(kept) => _ = keys.add(&kept),
                Err(error) => {
                    tracing::warn!(?path, %error, "cannot read the keys of the lab's names")
                }
            }
        }
        *keys.files.lock() = files;
        keys.save();
        keys
    }

    pub fn all(&self) -> Vec<NameKey> {
        self.all.read().clone()
    }

    pub fn count(&self) -> usize {
        self.all.read().len()
    }

    pub fn find_map<T>(&self, attempt: impl FnMut(&NameKey) -> Option<T>) -> Option<T> {
        self.all.read().iter().find_map(attempt)
    }

    /// Says whether any was new.
    pub fn add(&self, keys: &[NameKey]) -> bool {
        let mut all = self.all.write();
        let before = all.len();
        for key in keys {
            if all.len() < MAX_KEYS && !all.contains(key) {
                all.push(*key);
            }
        }
        all.len() > before
    }

    /// Blocks. Either folder may be full or read-only, and the next start tries again.
    pub fn save(&self) {
        for (path, skipped) in self.files.lock().iter() {
            if let Err(error) = net::add_name_keys(path, &self.all()[*skipped..]) {
                tracing::warn!(?path, %error, "cannot save the keys of the lab's names");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn either_folder_gives_back_the_keys_of_peers_and_of_former_selves() {
        for lost in ["data", "keys"] {
            let home = tempfile::tempdir().unwrap();
            let [data, keys] = ["data", "keys"].map(|it| home.path().join(it));
            let open = |key| {
                [&data, &keys].into_iter().for_each(|it| fs::create_dir_all(it).unwrap());
                NameKeys::open(key, &NetConfig::in_dir(&keys), &data)
            };
            let first = open("first");
            assert!(first.add(&[[7; 32]]) && !first.add(&[first.own]));
            first.save();
            let second = open("second");
            fs::remove_dir_all(home.path().join(lost)).unwrap();
            let mut all = open("second").all();
            all[1..].sort_by_key(|it| *it != first.own);
            assert_eq!(all, [second.own, first.own, [7; 32]]);
        }
    }
}
