//! A mesh's folder:
//!
//! ```text
//! mesh.json        addresses, tokens and processes; there only while the mesh can answer
//! options.json     what the mesh was started with
//! example.mgf      queries that the generated labs have hits for
//! authority/       the certificate authority
//! admin/           an administrator's certificate
//! admin.toml       what `spectramesh admin` and `status` need to know
//! nodes/NAME/      a node's configuration, keys and log
//! data/NAME/       its state
//! ```

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::{LaunchError, MeshOptions};

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

/// The contents of `options.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    pub options: MeshOptions,
    pub base_port: u16,
}

impl Folder {
    pub fn new(path: &Path) -> Result<Folder, LaunchError> {
        std::path::absolute(path).map(Folder).map_err(LaunchError::at(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn authority(&self) -> PathBuf {
        self.0.join("authority")
    }

    pub fn admin(&self) -> PathBuf {
        self.0.join("admin")
    }

    pub fn example(&self) -> PathBuf {
        self.0.join("example.mgf")
    }

    pub fn faults(&self) -> PathBuf {
        self.0.join("faults.toml")
    }

    pub fn node(&self, name: &str) -> PathBuf {
        self.0.join("nodes").join(name)
    }

    pub fn config(&self, name: &str) -> PathBuf {
        self.node(name).join("node.toml")
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.node(name).join("node.log")
    }

    /// Where the state really is, if a link leads to another disk.
    pub fn data(&self, name: &str) -> PathBuf {
        let path = self.0.join("data").join(name);
        fs::read_link(&path).unwrap_or(path)
    }

    /// Makes the folder, and keeps other launchers out of it for as long as the file is open.
    pub(super) fn lock(&self) -> Result<File, LaunchError> {
        fs::create_dir_all(&self.0).map_err(LaunchError::at(&self.0))?;
        let path = self.0.join("lock");
        let file = File::create(&path).map_err(LaunchError::at(&path))?;
        file.try_lock().map_err(|_| LaunchError::AlreadyUp(self.0.clone()))?;
        Ok(file)
    }

    pub fn last_launch(&self) -> Result<Option<Launch>, LaunchError> {
        let path = self.0.join("options.json");
        let launch = match fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        launch.map(Some).map_err(LaunchError::at(&path))
    }

    pub(super) fn note_launch(&self, launch: &Launch) -> Result<(), LaunchError> {
        self.replace("options.json", launch)
    }

    /// By a rename, so that a reader never sees half a file; and private, as it may hold tokens.
    pub(super) fn replace(&self, name: &str, value: &impl Serialize) -> Result<(), LaunchError> {
        let path = self.0.join(name);
        let write = || {
            let json = serde_json::to_string_pretty(value)?;
            net::replace_file(&path, &json, 0o600).map_err(io::Error::other)
        };
        write().map_err(LaunchError::at(&path))
    }
}
