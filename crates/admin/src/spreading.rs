//! Who has heard of a removal, and handing it to those that are cut off from the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use directory::tree::Chart;
use directory::{DirectoryClient, Era, Unheard};
use net::{Endpoint, Service};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::AdminFolder;

/// Every node that reaches the directory checks in within this time.
const TIME_TO_CHECK_IN: Duration = Duration::from_secs(5);
/// In a mesh with no fault, all have confirmed by then.
const HAND_ON_AFTER: Duration = Duration::from_millis(1500);
const TIME_TO_HAND_ON: Duration = Duration::from_secs(3);
/// The replicas soon forget the address of an aggregator that they do not hear.
const AGGREGATORS: &str = "aggregators.json";

impl AdminFolder {
    /// The directory's present era, which is read before a removal is made.
    pub async fn era(&self) -> anyhow::Result<Era> {
        Ok(DirectoryClient::new(self.endpoint()?, self.replicas.clone()).era().await?)
    }

    /// Waits a few seconds until the removals that were made since a moment in `era` are safe, and
    /// in force everywhere. `retired_at` is the lab, if they are retirements.
    pub async fn await_removals(
        &self,
        era: Era,
        retired_at: Option<&str>,
    ) -> anyhow::Result<Unheard> {
        let (endpoint, certified) = (self.endpoint()?, self.all_certified()?);
        let directory = DirectoryClient::new(endpoint.clone(), self.replicas.clone());
        let handing_on = async {
            sleep(HAND_ON_AFTER).await;
            if let Err(error) = self.hand_notices_on(&directory, &endpoint).await {
                tracing::debug!(%error, "cannot hand the notices on");
            }
            std::future::pending().await
        };
        tokio::select! {
            unheard = directory.wait_until_heard(era, retired_at, &certified, TIME_TO_CHECK_IN) => Ok(unheard?),
            never = handing_on => never,
        }
    }

    /// The administrator's machine may be the only one that reaches both sides of a cut.
    async fn hand_notices_on(
        &self,
        directory: &DirectoryClient,
        endpoint: &Endpoint,
    ) -> anyhow::Result<()> {
        let (notices, mut calls) = (directory.notices().await?, JoinSet::new());
        let known = self.known_aggregators().into_values().chain(self.settings.leaves.clone());
        for address in BTreeSet::from_iter(known) {
            let (endpoint, notices) = (endpoint.clone(), notices.clone());
            calls.spawn(async move {
                let link = net::rpc::Client::<_, ()>::new(endpoint, address, Service::Search, 64);
                link.call(&notices, TIME_TO_HAND_ON).await
            });
        }
        calls.join_all().await;
        Ok(())
    }

    /// A failure stops nothing, since `status` must work in a folder that cannot be written.
    pub(crate) fn note_aggregators(&self, chart: &Chart) {
        let before = self.known_aggregators();
        let mut all = before.clone();
        all.extend(chart.stations.iter().map(|it| (it.name.clone(), it.address.clone())));
        let text = serde_json::to_string(&all).expect("it is plain data");
        if all != before
            && let Err(error) = self.write(&self.path.join(AGGREGATORS), &text, 0o644)
        {
            tracing::debug!(%error, "cannot note where the aggregators are");
        }
    }

    /// Their addresses by name. The folder can learn them again, so a damaged file is left aside.
    fn known_aggregators(&self) -> BTreeMap<String, String> {
        let saved = std::fs::read(self.path.join(AGGREGATORS)).unwrap_or_default();
        serde_json::from_slice(&saved).unwrap_or_default()
    }
}
