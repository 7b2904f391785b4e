//! What a node's links to its leaves share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use search::FrameActions;
use spectra::LabId;

use super::leaf_links::LeafLinks;
use super::load::Load;
use super::peaks_service::PeaksService;
use super::route_costs::RouteCosts;
use super::scheduler::Scheduler;
use crate::access::AccessStore;
use crate::config::LabConfig;
use crate::driver::Driver;
use crate::search_log::SearchLog;

pub struct Lab {
    pub id: LabId,
    pub driver: Arc<Driver>,
    pub access: Arc<AccessStore>,
    pub searches: Arc<SearchLog>,
    pub scheduler: Scheduler,
    pub peaks_service: PeaksService,
    pub route_costs: RouteCosts,
    pub leaf_links: LeafLinks,
    pub load: Load,
    pub queries_received: AtomicU64,
    pub publishes_summary: bool,
}

impl Lab {
    pub fn new(
        id: LabId,
        config: &LabConfig,
        driver: Arc<Driver>,
        access: Arc<AccessStore>,
        searches: Arc<SearchLog>,
    ) -> Arc<Lab> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Lab {
            id,
            driver,
            access,
            searches,
            scheduler: Scheduler::new(config.search_threads.unwrap_or(cores.min(16))),
            peaks_service: PeaksService::new(config.peaks_shown_per_hour),
            route_costs: RouteCosts::default(),
            leaf_links: LeafLinks::default(),
            load: Load::default(),
            queries_received: AtomicU64::new(0),
            publishes_summary: !config.withhold_summary,
        })
    }

    /// Adds what one frame brought to the log of who searched.
    pub fn note_searches(&self, actions: &FrameActions) {
        self.searches.note(&actions.log, &actions.declined_fetches);
        let searched = actions.log.iter().filter(|entry| entry.outcome.is_ok());
        let spectra = searched.map(|entry| u64::from(entry.spectra)).sum();
        self.queries_received.fetch_add(spectra, Relaxed);
    }
}
