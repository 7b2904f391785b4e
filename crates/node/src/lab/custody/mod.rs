//! The whole life of a lab's deposits: taking them in, having them recorded, copying them to the
//! lab's other nodes, noticing their loss and restoring them.
//!
//! A request's way is `http`, `upload`, `intake`, `deposit`. Whatever a crash, a time-out or a bad
//! disk leaves undone, `upkeep` finishes. The rest of the lab sees only the [`Holdings`].

mod deposit;
mod health;
mod http;
mod indexing;
mod intake;
mod learning;
mod lease;
pub(crate) mod ledger;
pub(crate) mod names;
mod owner;
pub(crate) mod peers;
mod policy_endpoint;
mod refusal;
pub(crate) mod search_log;
mod upkeep;
mod upload;
mod withdrawal;

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, ensure};
use directory::{DirectoryClient, Era, News};
use index::Snapshot;
use lease::PeerLeases;
use ledger::Ledger;
use ledger::file::LedgerFile;
use library::{Digest, Library};
use names::Names;
use net::Endpoint;
use net::http::HttpListener;
use peers::Peer;
use search::{CatchUpHint, FrameActions};
use search_log::SearchLog;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::access::AccessStore;
use super::leaf_links::LeafLinks;
use super::load::Load;
use crate::config::LabConfig;
use crate::dual_clock::DualClockInstant;

const MAX_UPLOADS: usize = 32;
/// Bounds the segments that wait in memory while the directory is away.
const MAX_UNSETTLED: usize = 64;
/// Each takes a thread, and memory for a run of the index.
const MAX_PARSERS: usize = 2;

const CATCHING_UP: &str = "it is starting, refilling or rebuilding its index";

/// What this node can search.
#[derive(Clone)]
pub struct Holdings {
    /// It may also hold deposits beyond `through`, which are not to be searched.
    pub snapshot: Arc<Snapshot>,
    /// The snapshot holds every deposit from 1 to this that is not retired. It falls when damage
    /// is found.
    pub through: u32,
    /// In order of retirement.
    pub retired: Arc<[u32]>,
    /// Every search must leave out the first so many of those. The rest are still in the snapshot.
    pub retired_at_least: usize,
    /// A recorded deposit is lost, and waits for the operator to restore it.
    pub damaged: bool,
    /// The node has not had all its lab's deposits since it started, or has lost some.
    pub is_catching_up: bool,
}

pub struct Custody {
    pub has_new_complaint: Arc<Notify>,
    pub leaf_links: LeafLinks,
    pub access: Arc<AccessStore>,
    pub load: Load,
    lab: String,
    curators: Vec<blake3::Hash>,
    library: Library,
    names: Names,
    /// Held while the file is written. With it, whether the last write failed.
    ledger_file: Arc<tokio::sync::Mutex<(LedgerFile, bool)>>,
    searches: Arc<SearchLog>,
    queries_received: AtomicU64,
    endpoint: Endpoint,
    directory: DirectoryClient,
    peers: Vec<Arc<Peer>>,
    state: Mutex<State>,
    holdings: watch::Sender<Holdings>,
    /// The directory has been read since boot, and has recorded all that earlier boots left.
    is_open: watch::Sender<bool>,
    /// The directory's era, once this node has found that it lacks nothing of the ledger.
    era: watch::Sender<Option<Era>>,
    /// Held while the directory is read and the ledger compared with it.
    reconciling: tokio::sync::Mutex<()>,
    is_nudged: Notify,
    has_erasures: Notify,
    /// Only the latest is kept, for gateways repeat them.
    catch_up_hint: watch::Sender<Option<CatchUpHint>>,
    has_gaps: Notify,
    has_unsettled: Notify,
    has_merges: Notify,
    uploads: Arc<Semaphore>,
    parsing: Semaphore,
    /// Apart from `parsing`, so that a peer's small deposit does not wait for a large one here.
    adopting: Semaphore,
    /// Held from a change to the index until the ledger knows of it.
    installing: tokio::sync::Mutex<()>,
}

struct State {
    ledger: Ledger,
    /// Holds every deposit that the ledger calls searchable.
    snapshot: Arc<Snapshot>,
    /// How often the ledger was thrown away. An answer that was asked for before that is void.
    resets: u64,
    /// Deposits that are durable here and have no known record, and when to go and make one.
    unsettled: HashMap<Digest, Instant>,
    peer_leases: PeerLeases,
    /// As in the [`Holdings`], which may say more.
    retired_at_least: usize,
    /// Why the latest try to erase a withdrawn deposit failed.
    cannot_erase: Option<String>,
    /// The ledger has been current since the last boot or rebuild.
    has_caught_up: bool,
    /// Why the latest try to catch up failed, if not because a deposit is lost.
    obstacle: Option<String>,
    scrubs: indexing::Scrubs,
    complaint: Option<&'static str>,
}

impl State {
    /// Where to ask for records from, and the ledger that they are for.
    fn position(&self) -> (u32, u64) {
        (self.ledger.listed(), self.resets)
    }

    /// Deposits that were retired lately can still be searched, but only if the index has them.
    fn retired_at_least(&self) -> usize {
        let retired = self.ledger.retired();
        if self.retired_at_least >= retired.len() {
            return retired.len();
        }
        let indexed = self.snapshot.deposits();
        let is_indexed = |number: &u32| {
            let record = self.ledger.record(*number);
            record.is_some_and(|record| indexed.binary_search(&(*number, record.digest)).is_ok())
        };
        let recent = retired[self.retired_at_least..].iter().rev();
        retired.len() - recent.take_while(|number| is_indexed(number)).count()
    }

    fn hindrance(&self) -> Option<String> {
        self.obstacle.as_ref().map(|obstacle| format!("the node lacks deposits, and {obstacle}"))
    }
}

impl Custody {
    /// Opens the lab's disk, and serves its curators and its other nodes.
    /// The holdings stay empty until the directory has been read.
    pub async fn start(
        config: &LabConfig,
        library: Option<Library>,
        endpoint: Endpoint,
        directory: DirectoryClient,
        data_dir: &Path,
        access: Arc<AccessStore>,
    ) -> anyhow::Result<Arc<Custody>> {
        ensure!(
            config.peers.is_empty() || config.peer_listen.is_some(),
            "a lab's node with `peers` needs `peer_listen` too"
        );
        // Before the disk is touched: a second copy of a running node must stop here.
        let curators = HttpListener::bind(&config.http_listen, &endpoint).await?;
        let custody =
            Arc::new(Custody::open(config, library, endpoint, directory, data_dir, access).await?);
        if let Some(address) = &config.peer_listen {
            tokio::spawn(peers::serve(custody.clone(), custody.endpoint.listen(address).await?));
        }
        for peer in &custody.peers {
            tokio::spawn(peers::compare_forever(custody.clone(), peer.clone()));
            tokio::spawn(peers::follow_access_forever(custody.clone(), peer.clone()));
        }
        tokio::spawn(upkeep::run(custody.clone()));
        tokio::spawn(indexing::merge_forever(custody.clone()));
        tokio::spawn(indexing::scrub_forever(custody.clone(), config.scrub_every_s));
        tokio::spawn(custody.searches.clone().save_forever());
        let curators = curators.with_clients(http::curator_of(custody.clone()));
        tokio::spawn(custody.access.clone().save_budgets_forever());
        tokio::spawn(curators.serve(http::router(custody.clone())));
        Ok(custody)
    }

    async fn open(
        config: &LabConfig,
        library: Option<Library>,
        endpoint: Endpoint,
        directory: DirectoryClient,
        data_dir: &Path,
        access: Arc<AccessStore>,
    ) -> anyhow::Result<Custody> {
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
        let holdings = Holdings {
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
            cannot_erase: None,
            snapshot: holdings.snapshot.clone(),
            resets: 0,
            unsettled: HashMap::new(),
            peer_leases: PeerLeases::among(config.peers.len()),
            has_caught_up: false,
            obstacle: None,
            complaint: Some(CATCHING_UP),
            scrubs: indexing::Scrubs::default(),
        };
        Ok(Custody {
            has_new_complaint: Arc::default(),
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
            holdings: watch::Sender::new(holdings),
            is_open: watch::Sender::new(false),
            queries_received: AtomicU64::new(0),
            era: watch::Sender::new(None),
            reconciling: tokio::sync::Mutex::new(()),
            is_nudged: Notify::new(),
            has_erasures: Notify::new(),
            catch_up_hint: watch::Sender::new(None),
            has_gaps: Notify::new(),
            has_unsettled: Notify::new(),
            has_merges: Notify::new(),
            uploads: Arc::new(Semaphore::new(MAX_UPLOADS)),
            parsing: Semaphore::new(MAX_PARSERS),
            adopting: Semaphore::new(MAX_PARSERS),
            installing: tokio::sync::Mutex::new(()),
        })
    }

    pub fn holdings(&self) -> watch::Receiver<Holdings> {
        self.holdings.subscribe()
    }

    /// What the mesh's administrator is told. `/healthz` has the details.
    pub fn complaint(&self) -> Option<&'static str> {
        self.state().complaint
    }

    /// Someone expects more than the holdings: the directory will be read soon. Cheap to repeat.
    pub fn nudge(&self) {
        self.is_nudged.notify_one();
    }

    /// What the directory said when the node checked in.
    pub fn hear(&self, news: &News) {
        let state = self.state();
        if *self.era.borrow() != Some(news.cursor.era)
            || news.withdrawn as usize > state.ledger.withdrawals()
            || news.has_left != state.ledger.has_left()
        {
            self.nudge();
        }
    }

    /// A gateway says what the directory recorded lately.
    pub fn hint_catch_up(&self, catch_up_hint: CatchUpHint) {
        self.catch_up_hint.send_replace(Some(catch_up_hint));
    }

    /// `Some(n)`: deposits 1 to `n` are recorded and in the holdings, and no other was acknowledged
    /// more than 4 s ago. It needs no directory; `lease` has the argument.
    pub fn leased_through(&self) -> Option<u32> {
        let state = self.state();
        let highest = state.ledger.highest();
        let holds_all = state.ledger.is_reconciled() && self.holdings.borrow().through == highest;
        (holds_all && state.peer_leases.suffice(DualClockInstant::now())).then_some(highest)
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

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Runs work that blocks, away from the lab's one async thread.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Library) -> T + Send + 'static,
    ) -> T {
        let custody = self.clone();
        match spawn_blocking(move || work(&custody.library)).await {
            Ok(outcome) => outcome,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Shows the rest of the lab what the ledger and the index now say.
    fn publish(&self) {
        let mut state = self.state();
        state.has_caught_up |= state.ledger.is_current();
        let complaint = match state.ledger.lost().is_empty() {
            false => Some("deposits must be restored"),
            true if state.obstacle.is_some() => Some("it lacks deposits, and cannot catch up"),
            true => (!state.has_caught_up).then_some(CATCHING_UP),
        };
        if std::mem::replace(&mut state.complaint, complaint) != complaint {
            self.has_new_complaint.notify_one();
        }
        let ledger = &state.ledger;
        let next = Holdings {
            snapshot: state.snapshot.clone(),
            through: if ledger.is_reconciled() { ledger.through() } else { 0 },
            retired: ledger.retired().clone(),
            retired_at_least: state.retired_at_least(),
            damaged: !ledger.lost().is_empty(),
            is_catching_up: complaint.is_some(),
        };
        self.holdings.send_if_modified(|holdings| {
            let is_same = Arc::ptr_eq(&holdings.snapshot, &next.snapshot)
                && (holdings.through, holdings.damaged) == (next.through, next.damaged)
                && holdings.is_catching_up == next.is_catching_up
                && holdings.retired_at_least == next.retired_at_least
                && holdings.retired == next.retired;
            *holdings = next;
            !is_same
        });
    }
}
