//! What a node's links to its leaves share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use directory::NoticeBoard;
use search::FrameActions;
use spectra::LabId;

use super::capacity_report::CapacityReport;
use super::link_health::LinkHealth;
use super::peaks_service::PeaksService;
use super::search_threads::SearchThreads;
use crate::access::AccessStore;
use crate::chores::losses::LossWatch;
use crate::config::LabConfig;
use crate::driver::Driver;
use crate::machine::Event;
use crate::search_log::SearchLog;

pub struct Lab {
    pub id: LabId,
    /// Tells this node from the lab's others in its routes.
    pub node: u32,
    pub driver: Arc<Driver>,
    pub notices: Arc<NoticeBoard>,
    pub access: Arc<AccessStore>,
    pub searches: Arc<SearchLog>,
    pub losses: Arc<LossWatch>,
    pub search_threads: Arc<SearchThreads>,
    pub peaks_service: PeaksService,
    pub link_health: LinkHealth,
    pub load: CapacityReport,
    pub queries_received: AtomicU64,
    pub publishes_summary: bool,
}

impl Lab {
    pub fn new(
        id: LabId,
        config: &LabConfig,
        driver: Arc<Driver>,
        notices: Arc<NoticeBoard>,
        access: Arc<AccessStore>,
        searches: Arc<SearchLog>,
        losses: Arc<LossWatch>,
    ) -> Arc<Lab> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Lab {
            id,
            node: rand::random(),
            driver,
            notices,
            access,
            searches,
            losses,
            search_threads: SearchThreads::new(config.search_threads.unwrap_or(cores.min(16))),
            peaks_service: PeaksService::new(if config.public {
                u32::MAX
            } else {
                config.peaks_shown_per_hour
            }),
            link_health: LinkHealth::default(),
            load: CapacityReport::default(),
            queries_received: AtomicU64::new(0),
            publishes_summary: !config.withhold_summary,
        })
    }

    /// Hands the machine each notice for this lab, whoever brought it.
    pub async fn follow_notices(self: Arc<Self>) {
        let mut seen = 0;
        loop {
            let posted = self.notices.next(&mut seen).await;
            if let Some(notice) = posted.notice.for_lab(self.id) {
                self.driver.send(Event::Notice(notice.clone()));
            }
        }
    }

    /// Adds what one frame brought to the log of who searched.
    pub fn note_searches(&self, actions: &FrameActions) {
        self.searches.note(&actions.log, &actions.declined_fetches);
        let searched = actions.log.iter().filter(|entry| entry.outcome.is_ok());
        let spectra = searched.map(|entry| u64::from(entry.spectra)).sum();
        self.queries_received.fetch_add(spectra, Relaxed);
    }
}
