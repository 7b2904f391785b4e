//! A machine's results, as compressed JSON. Each file appears whole or not at all.
//!
//! ```text
//! machine-007.json.gz          its vitals, rewritten as the run goes on
//! machine-007-step-2.json.gz   its share of the second step
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::super::Share;
use super::vitals::Vitals;

const ENDING: &str = ".json.gz";

/// Where one machine writes its results.
#[derive(Clone)]
pub struct ResultsFolder {
    dir: PathBuf,
    machine: usize,
}

impl ResultsFolder {
    pub fn create(dir: &Path, machine: usize) -> anyhow::Result<ResultsFolder> {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        Ok(ResultsFolder { dir: dir.to_owned(), machine })
    }

    /// `step` counts from 0.
    pub fn write_share(&self, step: usize, share: &Share) -> anyhow::Result<()> {
        self.write(&format!("-step-{}", step + 1), share)
    }

    pub fn write_vitals(&self, vitals: &Vitals) -> anyhow::Result<()> {
        self.write("", vitals)
    }

    fn write(&self, kind: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let path = self.dir.join(format!("machine-{:03}{kind}{ENDING}", self.machine));
        let write = || {
            let mut packed = GzEncoder::new(Vec::new(), Compression::default());
            packed.write_all(&serde_json::to_vec(value)?)?;
            let draft = path.with_extension("new");
            fs::write(&draft, packed.finish()?)?;
            fs::rename(&draft, &path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The results of all machines.
#[derive(Default)]
pub struct AllResults {
    pub vitals: Vec<Vitals>,
    /// By the step's number, from 1.
    pub shares: BTreeMap<usize, Vec<Share>>,
}

impl AllResults {
    /// Reads the results in `dir` and in all folders under it.
    pub fn read(&mut self, dir: &Path) -> anyhow::Result<()> {
        for entry in fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if path.is_dir() {
                self.read(&path)?;
            } else if let Some(name) =
                name.strip_suffix(ENDING).filter(|n| n.starts_with("machine-"))
            {
                match name.split_once("-step-").and_then(|(_, step)| step.parse().ok()) {
                    Some(step) => self.shares.entry(step).or_default().push(read(&path)?),
                    None => self.vitals.push(read(&path)?),
                }
            }
        }
        Ok(())
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || -> std::io::Result<T> {
        let mut text = Vec::new();
        GzDecoder::new(fs::File::open(path)?).read_to_end(&mut text)?;
        Ok(serde_json::from_slice(&text)?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
