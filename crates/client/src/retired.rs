//! Fetching the lists of retired deposits that an answer has omitted.

use std::sync::Arc;
use std::time::Duration;

use api::{Coverage, RetiredList, RetiredRequest};
use futures::{StreamExt, TryStreamExt};

use crate::failover::exchange;
use crate::{Error, Gateways};

const AT_ONCE: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(30);

impl Gateways {
    /// Moves the lists of the labs that are `wanted` from `retired_omitted` to `retired`. A list
    /// that the gateway does not know, as after a restore, stays omitted.
    pub async fn list_retired(
        &self,
        coverage: &mut Coverage,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        let requests = (coverage.retired_omitted.iter().filter(|(lab, _)| wanted(lab)))
            .map(|(lab, list)| RetiredRequest { lab: lab.clone(), version: list.version.clone() });
        let mut fetched = futures::stream::iter(Vec::from_iter(requests))
            .map(async |request| self.retired(&request).await.map(|list| (request.lab, list)))
            .buffer_unordered(AT_ONCE);
        while let Some((lab, list)) = fetched.try_next().await? {
            if let (Some(list), Some(&covered)) = (list, coverage.covered.get(&lab)) {
                let within = list.iter().copied().filter(|&deposit| deposit <= covered);
                coverage.retired_omitted.remove(&lab);
                coverage.retired.insert(lab, within.collect());
            }
        }
        Ok(())
    }

    /// `GET /v1/retired`, as it is.
    pub async fn retired_list(&self, request: &RetiredRequest) -> Result<RetiredList, Error> {
        let attempt = self.failover.call(|attempt| async move {
            let get = self.http(&attempt)?.get(format!("{}/v1/retired", attempt.url));
            exchange(&attempt.url, get.query(request).timeout(TIMEOUT)).await
        });
        attempt.await
    }

    async fn retired(&self, request: &RetiredRequest) -> Result<Option<Arc<[u32]>>, Error> {
        let fetched = || self.fetched_lists.lock().expect("keeping a list does not panic");
        if let Some((version, list)) = fetched().get(&request.lab)
            && *version == request.version
        {
            return Ok(Some(list.clone()));
        }
        let list: Arc<[u32]> = match self.retired_list(request).await {
            Ok(RetiredList { retired }) => retired.into(),
            Err(Error::Rejected(problem)) if problem.status == 404 => return Ok(None),
            Err(error) => return Err(error),
        };
        fetched().insert(request.lab.clone(), (request.version.clone(), list.clone()));
        Ok(Some(list))
    }
}
