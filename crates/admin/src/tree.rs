//! The administrator's part in the tree: following moved replicas, and draining aggregators.

use std::time::{Duration, Instant};

use anyhow::ensure;
use directory::tree::{Chart, DrainState};

use crate::AdminFolder;
use crate::moved_replicas::FILE;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl AdminFolder {
    /// Says whether a replica is at an address that was not known. A failure to save that stops
    /// nothing, since `status` must work in a folder that cannot be written.
    pub(crate) fn follow_replicas(&self, chart: &Chart) -> bool {
        let is_listed = |address: &String| self.settings.directory.contains(address);
        if !self.replicas.learn(&chart.replicas) {
            return false;
        }
        let text = serde_json::to_string(&self.replicas.learnt()).expect("it is plain data");
        if let Err(error) = self.write(&self.path.join(FILE), &text, 0o644) {
            tracing::debug!(%error, "cannot note where the replicas are");
        }
        !chart.replicas.iter().flatten().all(is_listed)
    }

    /// Has an aggregator, or all of a region, begin or end draining. Returns when that is done, and
    /// no node is linked to a draining one from below, or after `patience`. It says which it was.
    pub async fn drain(
        &self,
        what: &str,
        is_region: bool,
        drain: bool,
        patience: Duration,
    ) -> anyhow::Result<(bool, Vec<DrainState>)> {
        let (directory, began) = (self.directory().await?, Instant::now());
        loop {
            let states = directory.drain(what, is_region, drain).await?;
            let kind = if is_region { "region" } else { "running aggregator" };
            ensure!(
                !states.is_empty(),
                "no {kind} is named {what}; `spectramesh status` lists them"
            );
            let is_done = states
                .iter()
                .all(|it| it.is_draining == drain && (!drain || it.children.is_empty()));
            if is_done || began.elapsed() >= patience {
                return Ok((is_done, states));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
