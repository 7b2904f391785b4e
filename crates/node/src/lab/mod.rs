//! A lab's node: it keeps the lab's deposits (`custody`), and searches them for its leaves.

pub(crate) mod access;
mod cancellation;
pub(crate) mod custody;
mod leaf_links;
mod load;
mod peaks_service;
mod route_costs;
mod scheduler;
mod search_job;
mod uplink;

use std::sync::Arc;

use anyhow::Context;
use directory::{DirectoryClient, Report};
use library::Library;
use net::Endpoint;
use search::Route;
use spectra::LabId;

use self::access::AccessStore;
use self::custody::Custody;
use self::peaks_service::PeaksService;
use self::route_costs::RouteCosts;
use self::scheduler::Scheduler;
use crate::check_in;
use crate::config::{LabConfig, NodeConfig};
use crate::dialer::keep_dialling_and_report;

struct Lab {
    id: LabId,
    custody: Arc<Custody>,
    scheduler: Scheduler,
    peaks_service: PeaksService,
    route_costs: RouteCosts,
    publishes_summary: bool,
}

pub async fn run(
    node: &NodeConfig,
    config: &LabConfig,
    library: Option<Library>,
    endpoint: Endpoint,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let id = endpoint.identity().lab_id().context("the certificate names no lab")?;
    let directory = DirectoryClient::new(endpoint.clone(), node.directory.clone());
    let access = AccessStore::open(node, config, &endpoint.identity().name)?;
    let custody = Custody::start(
        config,
        library,
        endpoint.clone(),
        directory.clone(),
        &node.data_dir,
        access,
    )
    .await?;
    // Before any leaf is dialled: the policy may have changed while this node was down.
    custody.catch_up_on_access().await;
    let (own, news) = (custody.clone(), custody.has_new_complaint.clone());
    let report = move || Report { trouble: own.complaint().map(String::from), ..Report::default() };
    let own = custody.clone();
    let tell = move |news: &_| own.hear(news);
    tokio::spawn(check_in::forever_and_tell(endpoint.clone(), directory, news, report, tell));
    let scheduler = Scheduler::new(config.search_threads.unwrap_or(crate::cores().min(16)));
    let peaks_service = PeaksService::new(config.peaks_shown_per_hour);
    let lab = Arc::new(Lab {
        id,
        custody,
        scheduler,
        peaks_service,
        route_costs: RouteCosts::default(),
        publishes_summary: !config.withhold_summary,
    });
    for (leaf, place) in config.leaves.iter().zip(0..Route::DOWN / 2) {
        let (lab, custody) = (lab.clone(), lab.custody.clone());
        tokio::spawn(keep_dialling_and_report(
            endpoint.clone(),
            leaf.clone(),
            1,
            move |mut stripes| uplink::serve(lab.clone(), stripes.remove(0), place),
            move |error| custody.leaf_links.note_failure(error),
        ));
    }
    shutdown.await;
    lab.custody.close().await;
    Ok(())
}
