//! A node's disk: the library of deposits, the ledger file and the policy file.

pub mod adoption_order;
pub mod disk_space;
pub mod disk_watch;
pub mod encrypted_names;
pub mod ledger_file;
pub mod name_keys;
pub mod old_machines;
mod orphans;
pub mod owner;
pub mod policy_file;
pub mod read_alike;
mod ready_hashes;
mod scans;
pub mod tip_file;
pub mod withdrawn_hashes;
pub mod write_watch;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use directory::{NewDeposit, Reading};
use index::Index;
use library::{Digest, HashIndex, INDEX_FOLDER, Library, Manifest};
use net::Endpoint;
use spectra::LabId;
use tokio::task::spawn_blocking;

use self::disk_space::SpaceWatch;
use self::disk_watch::{DiskHangs, DiskWatch};
use self::encrypted_names::EncryptedNames;
use self::ledger_file::LedgerFile;
use self::name_keys::{NameKey, NameKeys};
use self::policy_file::PolicyFile;
use self::tip_file::TipFile;
use self::withdrawn_hashes::WithdrawnHashes;
use crate::config::LabConfig;
use crate::memory::MemoryWatch;
use crate::niceness;

/// The largest file that a deposit may have.
pub const MAX_DEPOSIT_BYTES: u64 = 64 << 30;

pub struct Storage {
    pub library: Library,
    pub names: EncryptedNames,
    pub ledger_file: LedgerFile,
    pub policy_file: PolicyFile,
    pub tip_file: TipFile,
    pub read_alike: read_alike::ReadAlike,
    pub old_machines: old_machines::OldMachines,
    pub withdrawn_hashes: WithdrawnHashes,
    pub ready_hashes: ready_hashes::ReadyHashes,
    /// One withdrawn deposit is hashed at a time.
    keeping_hashes: Arc<tokio::sync::Mutex<()>>,
    /// Of the deposits in the log.
    pub held_index: HashIndex,
    /// Of the withdrawn ones, in which every upload is looked up.
    pub withdrawn_index: HashIndex,
    pub watch: DiskWatch,
    pub writes: write_watch::WriteWatch,
    pub space: Arc<SpaceWatch>,
    pub memory: Arc<MemoryWatch>,
}

impl Storage {
    /// Blocks. It opens its own `library`, unless the caller has just filled one.
    pub fn open(
        config: &LabConfig,
        data_dir: &Path,
        library: Option<Library>,
        endpoint: &Endpoint,
        (id, lab): (LabId, &str),
    ) -> anyhow::Result<Storage> {
        let memory =
            MemoryWatch::new(config.memory_mb, config.grow_onto_disk && !config.index_in_memory);
        let certificate = &endpoint.config().certificate;
        let ledger_file = LedgerFile::of(id, data_dir, &config.policy_path(certificate));
        let open_library = || {
            owner::claim_folder(data_dir, lab, || Ok(ledger_file.read()?.0))?;
            if library.is_none() {
                orphans::remove(data_dir);
            }
            anyhow::Ok(match library {
                Some(library) => library,
                None if config.index_in_memory => config.open_library(data_dir)?,
                None => {
                    drop_index_that_does_not_fit(&data_dir.join(INDEX_FOLDER), &memory)?;
                    config.open_library(data_dir)?
                }
            })
        };
        let mut library = open_library()
            .with_context(|| format!("cannot open the lab's data in {}", data_dir.display()))?;
        library.keep_within(memory.room_for_accepted());
        let read = |path: &Path| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let (key, authority) = (read(&endpoint.config().key)?, read(&endpoint.config().authority)?);
        let policy_file = PolicyFile::of(config, certificate, data_dir);
        ledger_file.erase_unfinished_copies();
        let names = EncryptedNames { keys: NameKeys::open(&key, endpoint.config(), data_dir) };
        let withdrawn_hashes = WithdrawnHashes::open(data_dir, &policy_file.path)
            .context("cannot list the spectrum hashes of the withdrawn deposits")?;
        let (files, own) = (endpoint.config(), endpoint.identity());
        let old_machines = old_machines::OldMachines::open(data_dir, &policy_file.path, files, own);
        Ok(Storage {
            library,
            names,
            ledger_file,
            tip_file: TipFile::of(id, &authority, &policy_file.path),
            policy_file,
            read_alike: read_alike::ReadAlike::open(data_dir),
            old_machines,
            withdrawn_hashes,
            ready_hashes: ready_hashes::ReadyHashes::in_folder(data_dir.join("hashes/ready")),
            keeping_hashes: Arc::default(),
            held_index: HashIndex::in_folder(data_dir.join("hashes/held")),
            withdrawn_index: HashIndex::in_folder(data_dir.join("hashes/withdrawn")),
            watch: DiskWatch::default(),
            writes: Default::default(),
            space: Arc::default(),
            memory,
        })
    }

    /// They count at once, and are saved without holding up the peer that has brought them.
    pub fn add_name_keys(self: &Arc<Self>, keys: &[NameKey]) {
        if self.names.keys.add(keys) {
            let storage = self.clone();
            spawn_blocking(move || storage.names.keys.save());
        }
    }

    /// What the directory is told of a file, if that is deposited today.
    pub fn describe(&self, digest: Digest, manifest: Manifest) -> NewDeposit {
        let Manifest { name, spectra, bins, provenance, .. } = manifest;
        let today = time::UtcDateTime::now();
        let month = spectra::Month::new(today.year(), today.month().into());
        let reading = Reading::new(spectra, provenance).dated(month);
        NewDeposit { digest, name: self.names.seal(&digest, &name), reading, bins }
    }

    /// Waits for `work`, which writes about so many `bytes`, unless the disk is found to hang.
    pub async fn unless_hung<T>(
        self: &Arc<Self>,
        bytes: u64,
        work: impl Future<Output = T>,
    ) -> Result<T, DiskHangs> {
        let trial = || {
            let storage = self.clone();
            // A disk that fails does not hang, and the work meets the error by itself.
            async move { drop(storage.blocking(|disk| disk.library.try_write()).await) }
        };
        self.watch.guard(bytes, work, trial).await
    }

    pub async fn try_writes_forever(self: Arc<Self>) {
        let trial =
            || self.blocking(|disk| disk.library.try_write().err().map(|it| it.to_string()));
        self.writes.try_forever(trial).await;
    }

    /// As [`blocking`](Self::blocking), for long work that no client waits for.
    pub async fn in_background<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Storage) -> T + Send + 'static,
    ) -> T {
        self.blocking(move |disk| niceness::run(|| work(disk))).await
    }

    /// Runs work that blocks, away from the lab's one async thread.
    pub async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Storage) -> T + Send + 'static,
    ) -> T {
        let storage = self.clone();
        match spawn_blocking(move || work(&storage)).await {
            Ok(outcome) => outcome,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Reading it would kill the node at every start. The node builds it again from the log, and leaves on
/// the disk what has no room in memory.
fn drop_index_that_does_not_fit(folder: &Path, memory: &MemoryWatch) -> index::Result<()> {
    let Err(reason) = memory.check_room_for(Index::bytes_to_open(folder)) else { return Ok(()) };
    tracing::warn!(reason, "the index does not fit, and is built again, partly for the disk");
    Index::remove(folder)
}
