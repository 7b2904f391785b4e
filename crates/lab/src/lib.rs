//! A lab's node: it takes deposits, copies them to the lab's other nodes, repairs what a crash or a
//! bad disk has left undone, and searches the deposits for its leaves.

mod access;
mod config;
mod deposits;
#[doc(hidden)]
pub mod fuzzing;
mod health;
mod ledger;
mod repair;
mod replication;
mod search_log;
mod serving;
mod store;
mod synced_file;

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use directory::{DirectoryClient, HeldRevocations};
use library::Library;
use net::{Endpoint, redial_and_report};
use search::Route;
use spectra::LabId;

use crate::access::AccessStore;
pub use crate::config::LabConfig;
use crate::serving::peaks_service::PeaksService;
use crate::serving::route_costs::RouteCosts;
use crate::serving::scheduler::Scheduler;
use crate::serving::uplink;
use crate::store::DepositStore;

struct Lab {
    id: LabId,
    store: Arc<DepositStore>,
    scheduler: Scheduler,
    peaks_service: PeaksService,
    route_costs: RouteCosts,
    publishes_summary: bool,
}

/// Runs until `shutdown` is ready. It opens its own `library`, unless the caller has just filled one.
pub async fn run(
    config: &LabConfig,
    data_dir: &Path,
    directory: &[String],
    library: Option<Library>,
    endpoint: Endpoint,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let id = endpoint.identity().lab_id().context("the certificate names no lab")?;
    let revocations = HeldRevocations::open(data_dir, &endpoint)?;
    let directory = DirectoryClient::new(endpoint.clone(), directory.to_vec());
    let access = AccessStore::open(config, data_dir, &endpoint)?;
    let store =
        DepositStore::start(config, library, endpoint.clone(), directory.clone(), data_dir, access)
            .await?;
    // Before any leaf is dialled: the policy may have changed while this node was down.
    store.catch_up_on_access().await;
    tokio::spawn(health::report_forever(store.clone(), directory, revocations));
    let scheduler = Scheduler::new(config.search_threads.unwrap_or(cores().min(16)));
    let peaks_service = PeaksService::new(config.peaks_shown_per_hour);
    let lab = Arc::new(Lab {
        id,
        store,
        scheduler,
        peaks_service,
        route_costs: RouteCosts::default(),
        publishes_summary: !config.withhold_summary,
    });
    for (leaf, place) in config.leaves.iter().zip(0..Route::DOWN / 2) {
        let (lab, store) = (lab.clone(), lab.store.clone());
        let departure = store.departure();
        let link = redial_and_report(
            endpoint.clone(),
            leaf.clone(),
            1,
            move |mut stripes| uplink::serve(lab.clone(), stripes.remove(0), place),
            move |error| store.leaf_links.note_failure(error),
        );
        // A gateway that is cut off from the directory would go on asking a lab that has left.
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = departure => {}
                _ = link => {}
            }
        });
    }
    shutdown.await;
    lab.store.close().await;
    Ok(())
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
