//! What a lab says at `/healthz` and `/metrics`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use net::Metrics;
use net::http::Monitored;

use crate::ailments::ailments;
use crate::chores::index::ScrubCounts;
use crate::machine::{LabMachine, OperatorReport};
use crate::serving::lab::Lab;

pub const LACKS_PEER: &str = "it reaches none of the lab's other nodes, and so refuses deposits";

/// The first of the replacements that the node can neither finish nor undo by itself.
pub fn half_replaced(report: &OperatorReport) -> Option<String> {
    let live = report.half_replaced.iter().map(|(old, new)| {
        format!("deposit {old} is still searched, although deposit {new} was to replace it")
    });
    let rivals = report.rivals.iter().map(|(one, other)| {
        format!("deposits {one} and {other} have replaced the same deposit, and both are searched until one is withdrawn")
    });
    let first = live.chain(rivals).next()?;
    Some(match report.half_replaced.len() + report.rivals.len() {
        1 => first,
        all => format!("{first}; there are {all} such cases"),
    })
}

pub struct LabMonitor {
    pub lab: Arc<Lab>,
    pub scrubs: Arc<ScrubCounts>,
}

impl Monitored for LabMonitor {
    fn problem(&self) -> Option<String> {
        ailments(&self.lab).into_iter().next().map(|it| it.details.unwrap_or(it.summary))
    }

    fn warning(&self) -> Option<String> {
        // It can still be searched, and restarting it would not help.
        let lacks_peer = self.lab.driver.status().borrow().lacks_peer;
        let of_memory = || self.lab.driver.storage().memory.warning().borrow().clone();
        lacks_peer
            .then(|| LACKS_PEER.to_owned())
            .or_else(|| self.lab.load.warning())
            .or_else(of_memory)
            .or_else(|| self.lab.driver.storage().space.latest()?.warning())
    }

    fn measure(&self, metrics: &mut Metrics) {
        let OperatorReport {
            recorded,
            searchable_through,
            unsettled,
            set_aside,
            lost,
            cannot_catch_up,
            ..
        } = self.lab.driver.query(LabMachine::report);
        metrics.gauge("deposits_recorded", "The highest deposit known.", recorded);
        metrics.gauge("deposits_searchable_through", "Deposits before a gap.", searchable_through);
        metrics.gauge("deposits_to_restore", "Deposits that are lost.", lost.len());
        let is_stuck = u32::from(cannot_catch_up.is_some());
        metrics.gauge("catching_up_stuck", "1 while a peer or the disk prevents it.", is_stuck);
        metrics.gauge("deposits_unsettled", "Deposits that await a number.", unsettled);
        metrics.gauge("files_set_aside", "Files that get no number unasked.", set_aside);
        let snapshot = self.lab.driver.searchable().borrow().snapshot.clone();
        metrics.gauge("spectra_indexed", "Spectra in the index.", snapshot.spectra());
        metrics.gauge("index_bytes", "The memory that the index takes.", snapshot.bytes());
        let (all, on_disk) =
            (snapshot.unidentified(), self.lab.driver.storage().library.unidentified().size());
        metrics.gauge("unidentified_spectra", "Spectra that only sightings count.", all);
        let lacking = all.saturating_sub(on_disk.spectra);
        metrics.gauge("unidentified_to_index", "Those that sightings still wait for.", lacking);
        metrics.gauge("unidentified_disk_bytes", "The disk of their index.", on_disk.disk_bytes);
        metrics.gauge("unidentified_memory_bytes", "Its memory.", on_disk.memory_bytes);
        let ScrubCounts { passes, repaired_files, rebuilds } = &*self.scrubs;
        let [passes, repaired_files, rebuilds, queries] =
            [passes, repaired_files, rebuilds, &self.lab.queries_received].map(|n| n.load(Relaxed));
        metrics.counter("index_scrubs", "Checks of the whole index.", passes);
        metrics.counter("index_files_repaired", "Damaged files written again.", repaired_files);
        metrics.counter("index_rebuilds", "Rebuilds after damage in memory.", rebuilds);
        metrics.counter("queries_received", "Query spectra received.", queries);
        self.lab.driver.storage().memory.measure(metrics);
        if let Some(free) = self.lab.driver.storage().space.latest() {
            metrics.gauge("disk_free_bytes", "The room that is left on the node's disk.", free.0);
        }
        metrics.gauge(
            "leaves",
            "Leaves that the node has a link to.",
            u32::from(self.lab.link_health.count()),
        );
        self.lab.load.measure(metrics);
    }
}
