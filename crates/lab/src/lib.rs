//! A lab's node: it takes deposits, copies them to the lab's other nodes, repairs what a crash or a
//! bad disk has left undone, and searches the deposits for its leaves.
//!
//! [`machine`] decides. `driver` carries that out with `storage` and `replication`. Above the driver,
//! `curators`, `peer_service` and `serving` face those who ask, and `chores` look after the disk.

mod access;
mod ailments;
mod chores;
mod config;
mod curators;
mod driver;
#[doc(hidden)]
pub mod fuzzing;
mod health;
mod live_hashes;
pub mod machine;
mod memory;
mod niceness;
mod peer_service;
mod replication;
mod report;
mod search_log;
mod serving;
mod storage;
mod synced_file;
mod unlisted_nodes;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use directory::tree::{Tree, Wishes};
use directory::{DirectoryClient, HeldRevocations, NoticeBoard};
use library::Library;
use net::Endpoint;
use net::http::HttpListener;
use spectra::LabId;
use tokio::task::spawn_blocking;

use crate::access::AccessStore;
use crate::chores::index::ScrubCounts;
pub use crate::config::LabConfig;
use crate::curators::context::{CuratorApi, Curators};
use crate::driver::Driver;
use crate::health::LabMonitor;
use crate::live_hashes::LiveHashes;
use crate::machine::{Boot, Event};
pub use crate::memory::release_memory_by;
use crate::replication::peer::Peer;
use crate::replication::{budgets, notices};
use crate::search_log::SearchLog;
use crate::serving::lab::Lab;
use crate::serving::leaves;
use crate::storage::Storage;
pub use crate::storage::adoption_order::order_adoption;
pub use crate::storage::disk_space::FreeSpace;
pub use crate::storage::owner::check_folder;

/// Without it, the directory takes a stop for a crash. That is not worth a long wait.
const TIME_FOR_A_GOODBYE: Duration = Duration::from_millis(500);

/// Runs until `shutdown` is ready. It opens its own `library`, unless the caller has just filled one.
pub async fn run(
    config: &LabConfig,
    data_dir: &Path,
    open_tree: impl FnOnce(Wishes) -> Arc<Tree>,
    library: Option<Library>,
    endpoint: Endpoint,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let (id, name) = endpoint.identity().lab.clone().context("the certificate names no lab")?;
    check_config(config)?;
    let curators = Curators::from_hex(&config.curator_token_hashes)?;
    let tree = open_tree(leaves::wishes(config));
    let revocations = HeldRevocations::open(data_dir, &endpoint, tree.replicas.clone())?;
    // Before the disk is touched: a second copy of a running node must stop here.
    let listener = HttpListener::bind(&config.http_listen, &endpoint).await?;
    let directory = DirectoryClient::new(endpoint.clone(), tree.replicas.clone());
    let quickest = tokio::spawn(directory.clone().quickest());
    let (storage, boot) = open_disk(config, data_dir, library, &endpoint, (id, &name)).await?;
    // 0.2.0 would take the ledger's newer lines for damage, and drop them.
    revocations.bar_earlier_releases();
    let peer_listener = match &config.peer_listen {
        Some(address) => Some(endpoint.listen(address).await?),
        None => None,
    };

    let access =
        AccessStore::open(config, data_dir, &storage.policy_file.path, &endpoint, &boot.decisions)?;
    let peers = config.peers.iter().map(|peer| Peer::at(peer, &endpoint, &storage)).collect();
    let generated = boot.to_adopt.iter().copied().collect();
    let driver = Driver::start(
        id,
        boot,
        storage.clone(),
        directory.clone(),
        quickest,
        peers,
        access.clone(),
    );
    directory::founding::era_of(endpoint.config()).inspect(|era| driver.send(Event::Founded(*era)));
    let (disk, asking) = (storage.clone(), directory.clone());
    tokio::spawn(async move { disk.old_machines.see_handover_through(&asking).await });
    tokio::spawn(unlisted_nodes::review_callers_forever(driver.clone(), directory.clone()));
    let board = NoticeBoard::new(endpoint.clone());
    if let Some(listener) = peer_listener {
        let own = endpoint.identity().clone();
        tokio::spawn(peer_service::serve(
            listener,
            own,
            driver.clone(),
            access.clone(),
            board.clone(),
        ));
    }
    for peer in driver.peers() {
        tokio::spawn(budgets::follow_forever(peer.clone(), access.clone()));
        tokio::spawn(notices::follow_forever(peer.clone(), board.clone()));
    }

    let searches = Arc::new(SearchLog::in_folder(data_dir.join("searches")));
    let scrubs = Arc::new(ScrubCounts::default());
    tokio::spawn(searches.clone().save_forever());
    tokio::spawn(access.clone().save_budgets_forever());
    tokio::spawn(storage.space.clone().measure_forever(data_dir.to_owned()));
    tokio::spawn(storage.clone().try_writes_forever());
    tokio::spawn(storage.memory.clone().review_forever());
    tokio::spawn(chores::index::merge_forever(driver.clone(), scrubs.clone()));
    tokio::spawn(chores::unidentified::tend_forever(driver.clone()));
    tokio::spawn(chores::index::gather_pages_forever(driver.clone()));
    tokio::spawn(chores::index::scrub_forever(storage, scrubs.clone(), config.scrub_every_s));
    tokio::spawn(chores::lost_records::give_back_forever(driver.clone(), directory.clone()));
    tokio::spawn(curators::bare_numbers::vouch_forever(id, driver.clone(), directory.clone()));
    tokio::spawn(chores::withdrawn_hashes::gather_forever(driver.clone()));
    let live_hashes = LiveHashes::new(driver.clone(), generated);
    tokio::spawn(live_hashes.clone().keep_up_forever());
    tokio::spawn(chores::log_scrub::run(driver.clone()));
    tokio::spawn(chores::names::run(driver.clone(), directory.clone()));

    let losses = chores::losses::LossWatch::start(id, directory.clone(), driver.clone());
    let lab = Lab::new(
        id,
        config,
        driver.clone(),
        board,
        access.clone(),
        searches.clone(),
        losses.clone(),
    );
    tokio::spawn(lab.clone().follow_notices());
    let monitor = Arc::new(LabMonitor { lab: lab.clone(), scrubs });
    let api = CuratorApi::new(
        name,
        curators,
        driver.clone(),
        access.clone(),
        searches.clone(),
        directory.clone(),
        live_hashes,
    );
    let (linked, own) = (lab.clone(), endpoint.identity().clone());
    let is_revoked = Arc::new(move || linked.link_health.is_revoked(&own));
    let router = curators::router(
        api.clone(),
        losses,
        is_revoked,
        net::http::status_router(endpoint.clone(), monitor),
    );
    tokio::spawn(listener.with_clients(move |headers: &_| api.curator_of(headers)).serve(router));

    let reporting = tokio::spawn(report::report_forever(
        lab.clone(),
        endpoint.clone(),
        directory.clone(),
        revocations,
        tree.clone(),
    ));
    // The time that the peers get must not run while they cannot be dialled.
    endpoint.released().await;
    budgets::catch_up(driver.peers(), &access).await;
    tokio::spawn(leaves::keep_linked(lab, tree, endpoint));
    shutdown.await;
    reporting.abort();
    let _ = tokio::time::timeout(TIME_FOR_A_GOODBYE, directory.say_goodbye()).await;
    // The last minute of the budgets and the search log. Deposits need no such care.
    let _ = spawn_blocking(move || (access.save_budgets(), searches.save())).await;
    Ok(())
}

/// Refuses settings with which the node cannot start.
pub fn check_config(config: &LabConfig) -> anyhow::Result<()> {
    ensure!(
        config.peers.is_empty() || config.peer_listen.is_some(),
        "a lab's node with `peers` needs `peer_listen` too"
    );
    ensure!(
        config.index_in_memory || config.shared_memory_dir.is_none(),
        "a lab's node with `shared_memory_dir` needs `index_in_memory = true` too"
    );
    Curators::from_hex(&config.curator_token_hashes).map(drop)
}

/// Refuses a policy or a log with which the node cannot start. It writes nothing.
pub fn check_disk(config: &LabConfig, data_dir: &Path, certificate: &Path) -> anyhow::Result<()> {
    let log = data_dir.join(library::LOG_FOLDER);
    ensure!(
        log.is_dir() || log.symlink_metadata().is_err(),
        "{} leads to no folder; mount its disk, or correct the link",
        log.display()
    );
    storage::policy_file::PolicyFile::of(config, certificate, data_dir).check()
}

/// It fails on a policy or a ledger that cannot be read, since any guess might undo a removal.
async fn open_disk(
    config: &LabConfig,
    data_dir: &Path,
    library: Option<Library>,
    endpoint: &Endpoint,
    (id, lab): (LabId, &str),
) -> anyhow::Result<(Arc<Storage>, Boot)> {
    let (config, data_dir) = (config.clone(), data_dir.to_owned());
    let (endpoint, lab) = (endpoint.clone(), lab.to_owned());
    let opening = spawn_blocking(move || {
        let storage = Storage::open(&config, &data_dir, library, &endpoint, (id, &lab))?;
        let (facts, is_ledger_whole) = storage.ledger_file.read()?;
        chores::log_scrub::check_at_start(&storage.library, &facts);
        let boot = Boot {
            peers: config.peers.len(),
            author: format!("{:016x}", rand::random::<u64>()),
            decisions: storage.policy_file.read()?,
            tip: storage.tip_file.read(),
            facts,
            is_ledger_whole,
            files: storage.library.digests(),
            to_adopt: storage::adoption_order::read(&data_dir)
                .context("cannot read the list of generated deposits")?,
            ..Boot::default()
        };
        Ok((Arc::new(storage), boot))
    });
    opening.await?
}
