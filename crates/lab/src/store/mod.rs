//! What the tasks of a lab's node share: its library, its ledger, and what follows from the two.

pub mod indexing;
mod owner;
mod records;
mod state;
mod tasks;

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, ensure};
use directory::{DirectoryClient, Era, News};
use library::Library;
use net::http::HttpListener;
use net::{DualClockInstant, Endpoint};
use search::{CatchUpHint, FrameActions, Pin};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

pub use self::state::{Health, Searchable, State};
use self::tasks::{Permits, Wakeups};
use crate::access::AccessStore;
use crate::config::LabConfig;
use crate::deposits::http;
use crate::deposits::names::Names;
use crate::ledger::Ledger;
use crate::ledger::file::LedgerFile;
use crate::replication::Peer;
use crate::replication::lease::{PastCounts, PeerLeases};
use crate::search_log::SearchLog;
use crate::serving::leaf_links::LeafLinks;
use crate::serving::load::Load;
use crate::{repair, replication};

/// Bounds the segments that wait in memory while the directory is away.
pub const MAX_UNCOMMITTED: usize = 64;

pub struct DepositStore {
    pub leaf_links: LeafLinks,
    pub access: Arc<AccessStore>,
    pub load: Load,
    pub lab: String,
    pub curators: Vec<blake3::Hash>,
    pub library: Library,
    pub names: Names,
    /// Held while the file is written. With it, whether the last write failed.
    pub ledger_file: Arc<tokio::sync::Mutex<(LedgerFile, bool)>>,
    pub searches: Arc<SearchLog>,
    pub queries_received: AtomicU64,
    pub endpoint: Endpoint,
    pub directory: DirectoryClient,
    pub peers: Vec<Arc<Peer>>,
    pub state: Mutex<State>,
    pub searchable: watch::Sender<Searchable>,
    /// The directory has been read since boot, and has recorded all that earlier boots left.
    pub is_open: watch::Sender<bool>,
    /// The lab has left the mesh, and this node has heard of it since boot.
    pub has_left: watch::Sender<bool>,
    /// The directory's era, once this node has found that it lacks nothing of the ledger.
    pub era: watch::Sender<Option<Era>>,
    /// Held while the directory is read and the ledger compared with it.
    pub reconciling: tokio::sync::Mutex<()>,
    /// Only the latest is kept, for gateways repeat them.
    pub catch_up_hint: watch::Sender<Option<CatchUpHint>>,
    /// Held from a change to the index until the ledger knows of it.
    pub installing: tokio::sync::Mutex<()>,
    /// As of the latest [`publish`](Self::publish).
    pub health: Mutex<Health>,
    pub wakeups: Wakeups,
    pub permits: Permits,
}

impl DepositStore {
    /// Opens the lab's disk, and serves its curators and its other nodes.
    /// What is searchable stay empty until the directory has been read.
    pub async fn start(
        config: &LabConfig,
        library: Option<Library>,
        endpoint: Endpoint,
        directory: DirectoryClient,
        data_dir: &Path,
        access: Arc<AccessStore>,
    ) -> anyhow::Result<Arc<DepositStore>> {
        ensure!(
            config.peers.is_empty() || config.peer_listen.is_some(),
            "a lab's node with `peers` needs `peer_listen` too"
        );
        // Before the disk is touched: a second copy of a running node must stop here.
        let curators = HttpListener::bind(&config.http_listen, &endpoint).await?;
        let store = Arc::new(
            DepositStore::open(config, library, endpoint, directory, data_dir, access).await?,
        );
        if let Some(address) = &config.peer_listen {
            tokio::spawn(replication::serve(store.clone(), store.endpoint.listen(address).await?));
        }
        for peer in &store.peers {
            tokio::spawn(replication::compare_forever(store.clone(), peer.clone()));
            tokio::spawn(replication::follow_access_forever(store.clone(), peer.clone()));
        }
        tokio::spawn(repair::run(store.clone()));
        tokio::spawn(indexing::merge_forever(store.clone()));
        tokio::spawn(indexing::scrub_forever(store.clone(), config.scrub_every_s));
        tokio::spawn(store.searches.clone().save_forever());
        let curators = curators.with_clients(http::curator_of(store.clone()));
        tokio::spawn(store.access.clone().save_budgets_forever());
        tokio::spawn(curators.serve(http::router(store.clone())));
        Ok(store)
    }

    async fn open(
        config: &LabConfig,
        library: Option<Library>,
        endpoint: Endpoint,
        directory: DirectoryClient,
        data_dir: &Path,
        access: Arc<AccessStore>,
    ) -> anyhow::Result<DepositStore> {
        let (_, lab) = endpoint.identity().lab.clone().context("the certificate is not a lab's")?;
        let curators = (config.curator_token_hashes.iter().map(blake3::Hash::from_hex))
            .collect::<Result<_, _>>()
            .context("each of `curator_token_hashes` must be 64 hexadecimal digits")?;
        let (folder, owner) = (data_dir.to_owned(), lab.clone());
        let is_in_memory = config.index_in_memory;
        let open = move || {
            owner::claim_folder(&folder, &owner)?;
            anyhow::Ok(match library {
                Some(library) => library,
                None if is_in_memory => Library::open_with_index_in_memory(&folder)?,
                None => Library::open(&folder)?,
            })
        };
        let library = spawn_blocking(open)
            .await?
            .with_context(|| format!("cannot open the lab's data in {}", data_dir.display()))?;
        let folder = data_dir.to_owned();
        let (ledger_file, facts) = spawn_blocking(move || LedgerFile::open(&folder)).await?;
        let key = &endpoint.config().key;
        let key =
            fs::read_to_string(key).with_context(|| format!("cannot read {}", key.display()))?;
        let snapshot = library.index().snapshot();
        let searchable = Searchable {
            snapshot,
            through: 0,
            retired: Arc::default(),
            retired_at_least: 0,
            damaged: false,
            is_catching_up: true,
        };
        let state = State {
            ledger: Ledger::from_facts(facts),
            retired_at_least: 0,
            hinted_retired: Arc::default(),
            cannot_erase: None,
            snapshot: searchable.snapshot.clone(),
            resets: 0,
            uncommitted: HashMap::new(),
            peer_leases: PeerLeases::among(config.peers.len()),
            past_counts: PastCounts::default(),
            has_caught_up: false,
            catch_up_error: None,
            scrubs: indexing::Scrubs::default(),
        };
        Ok(DepositStore {
            leaf_links: LeafLinks::default(),
            access,
            load: Load::default(),
            lab,
            curators,
            library,
            names: Names::of_node(&key),
            ledger_file: Arc::new(tokio::sync::Mutex::new((ledger_file, false))),
            searches: Arc::new(SearchLog::in_folder(data_dir.join("searches"))),
            endpoint,
            directory,
            peers: config.peers.iter().map(|address| Peer::at(address)).collect(),
            state: Mutex::new(state),
            searchable: watch::Sender::new(searchable),
            is_open: watch::Sender::new(false),
            has_left: watch::Sender::new(false),
            queries_received: AtomicU64::new(0),
            era: watch::Sender::new(None),
            reconciling: tokio::sync::Mutex::new(()),
            catch_up_hint: watch::Sender::new(None),
            installing: tokio::sync::Mutex::new(()),
            health: Mutex::new(Health::CatchingUp),
            wakeups: Wakeups::default(),
            permits: Permits::default(),
        })
    }

    pub fn searchable(&self) -> watch::Receiver<Searchable> {
        self.searchable.subscribe()
    }

    pub fn health(&self) -> Health {
        *self.health.lock().unwrap()
    }

    /// Someone expects more than what is searchable: the directory will be read soon. Cheap to
    /// repeat.
    pub fn request_sync(&self) {
        self.wakeups.sync.notify_one();
    }

    /// What the directory said when the node checked in.
    pub fn handle_check_in_reply(&self, news: &News) {
        let state = self.state();
        if *self.era.borrow() != Some(news.cursor.era)
            || news.withdrawn as usize > state.ledger.withdrawals()
            || news.has_left != state.ledger.has_left()
        {
            self.request_sync();
        }
    }

    /// A gateway says what the directory recorded lately.
    pub fn hint_catch_up(&self, catch_up_hint: CatchUpHint) {
        self.catch_up_hint.send_replace(Some(catch_up_hint));
    }

    /// `Some(n)`: deposits 1 to `n` are recorded and in what is searchable, and no other was
    /// acknowledged more than 4 s ago. It needs no directory; `lease` has the argument.
    pub fn leased_through(&self) -> Option<u32> {
        let state = self.state();
        let highest = state.ledger.highest();
        let holds_all = state.ledger.is_reconciled() && self.searchable.borrow().through == highest;
        (holds_all && state.peer_leases.suffice(DualClockInstant::now())).then_some(highest)
    }

    /// Whether `pin` lacks nothing that was acknowledged 8 s ago.
    pub fn was_complete_lately(&self, pin: Pin) -> bool {
        self.state().past_counts.excuse(pin, DualClockInstant::now())
    }

    /// Adds what one frame brought to the log of who searched.
    pub fn note_searches(&self, actions: &FrameActions) {
        self.searches.note(&actions.log, &actions.declined_fetches);
        let searched = actions.log.iter().filter(|entry| entry.outcome.is_ok());
        let spectra = searched.map(|entry| u64::from(entry.spectra)).sum();
        self.queries_received.fetch_add(spectra, Ordering::Relaxed);
    }

    /// Saves the last minute of the budgets and the search log. Deposits need no such care.
    pub async fn close(&self) {
        let (access, searches) = (self.access.clone(), self.searches.clone());
        let _ = spawn_blocking(move || (access.save_budgets(), searches.save())).await;
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Runs work that blocks, away from the lab's one async thread.
    pub async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Library) -> T + Send + 'static,
    ) -> T {
        let store = self.clone();
        match spawn_blocking(move || work(&store.library)).await {
            Ok(outcome) => outcome,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Shows the rest of the lab what the ledger and the index now say.
    pub fn publish(&self) {
        let mut state = self.state();
        if state.ledger.is_current() && !std::mem::replace(&mut state.has_caught_up, true) {
            tracing::info!("every deposit is searchable");
        }
        let health = state.health();
        if std::mem::replace(&mut *self.health.lock().unwrap(), health) != health {
            self.wakeups.report_health.notify_one();
        }
        let ledger = &state.ledger;
        let is_hint_ahead = state.hinted_retired.starts_with(ledger.retired());
        let next = Searchable {
            snapshot: state.snapshot.clone(),
            through: if ledger.is_reconciled() { ledger.through() } else { 0 },
            retired: if is_hint_ahead { &state.hinted_retired } else { ledger.retired() }.clone(),
            retired_at_least: state.retired_at_least(),
            damaged: !ledger.lost().is_empty(),
            is_catching_up: health != Health::Sound,
        };
        self.searchable.send_if_modified(|searchable| {
            let is_same = Arc::ptr_eq(&searchable.snapshot, &next.snapshot)
                && (searchable.through, searchable.damaged) == (next.through, next.damaged)
                && searchable.is_catching_up == next.is_catching_up
                && searchable.retired_at_least == next.retired_at_least
                && searchable.retired == next.retired;
            *searchable = next;
            !is_same
        });
    }
}
