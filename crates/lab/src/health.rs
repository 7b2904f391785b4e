//! What a lab says at `/healthz` and `/metrics`, and to the mesh's administrator.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use directory::{DirectoryClient, HeldRevocations, NodeStatus, check_in};
use net::Metrics;
use net::http::Monitored;

use crate::deposits::error::DepositError;
use crate::store::indexing::Scrubs;
use crate::store::{DepositStore, Health};

/// How many deposits a health report names.
const MAX_NAMED: usize = 20;

/// Checks in with the directory, and at once whenever the node's health changes.
pub async fn report_forever(
    store: Arc<DepositStore>,
    directory: DirectoryClient,
    revocations: Arc<HeldRevocations>,
) {
    let report = || NodeStatus {
        problem: summary(store.health()).map(String::from),
        ..NodeStatus::default()
    };
    let report_changed = || store.wakeups.report_health.notified();
    let on_reply = |reply: &_| store.handle_check_in_reply(reply);
    check_in::forever_with_hooks(
        store.endpoint.clone(),
        directory,
        revocations,
        report,
        report_changed,
        on_reply,
    )
    .await;
}

/// What the mesh's administrator is told. `/healthz` has the details.
fn summary(health: Health) -> Option<&'static str> {
    match health {
        Health::Sound => None,
        Health::CatchingUp => Some("it is starting, refilling or rebuilding its index"),
        Health::Stuck => Some("it lacks deposits, and cannot catch up"),
        Health::Damaged => Some("deposits must be restored"),
    }
}

impl Monitored for DepositStore {
    /// Needs no token, so it gives the numbers of lost deposits and not their names.
    fn problem(&self) -> Option<String> {
        let state = self.state();
        if state.ledger.has_left() {
            return Some(DepositError::Left.to_string());
        }
        if let Some(reason) = &state.cannot_erase {
            return Some(format!("a withdrawn deposit cannot be erased: {reason}"));
        }
        let lost = state.ledger.lost();
        if !lost.is_empty() {
            let named: Vec<_> = lost.iter().take(MAX_NAMED).map(u32::to_string).collect();
            return Some(format!(
                "the lab is damaged: {} of its deposits must be restored ({}{}); \
                 `spectramesh deposits` names their files, to be deposited again in any order",
                lost.len(),
                named.join(", "),
                if lost.len() > MAX_NAMED { ", ..." } else { "" },
            ));
        }
        let cut_off = || self.leaf_links.problem();
        state.catch_up_problem().or_else(cut_off).or_else(|| {
            match (*self.is_open.borrow(), state.has_caught_up) {
                (true, true) => None,
                (true, false) => Some("the lab is refilling or rebuilding its index".to_owned()),
                (false, _) => Some(DepositError::NotReconciled.to_string()),
            }
        })
    }

    fn warning(&self) -> Option<String> {
        self.load.warning()
    }

    fn measure(&self, metrics: &mut Metrics) {
        let (state, queries) = (self.state(), self.queries_received.load(Relaxed));
        let ledger = &state.ledger;
        metrics.gauge("deposits_recorded", "The highest deposit known.", ledger.highest());
        metrics.gauge("deposits_searchable_through", "Deposits before a gap.", ledger.through());
        metrics.gauge("deposits_to_restore", "Deposits that are lost.", ledger.lost().len());
        let is_stuck = u32::from(state.catch_up_error.is_some());
        metrics.gauge("catching_up_stuck", "1 while a peer or the disk prevents it.", is_stuck);
        metrics.gauge("deposits_unsettled", "Deposits without a number.", state.uncommitted.len());
        metrics.gauge("spectra_indexed", "Spectra in the index.", state.snapshot.spectra());
        metrics.gauge("index_bytes", "The memory that the index takes.", state.snapshot.bytes());
        let Scrubs { passes, repaired_files, rebuilds } = state.scrubs;
        metrics.counter("index_scrubs", "Checks of the whole index.", passes);
        metrics.counter("index_files_repaired", "Damaged files written again.", repaired_files);
        metrics.counter("index_rebuilds", "Rebuilds after damage in memory.", rebuilds);
        metrics.counter("queries_received", "Query spectra received.", queries);
        self.load.measure(metrics);
    }
}
