//! Finding out whether counts of deposits still hold after the directory has restarted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use api::{Renumbered, RenumberedRequest};
use reqwest::header::CONTENT_TYPE;

use crate::failover::exchange;
use crate::{Error, Gateways};

const TIMEOUT: Duration = Duration::from_secs(30);

/// The `era` of a run whose batches were of several: all their names, with commas between them.
pub(crate) fn join_eras(one: Option<&str>, other: Option<&str>) -> Option<String> {
    Some(Vec::from_iter(eras_in(one, other)?).join(","))
}

fn eras_in(one: Option<&str>, other: Option<&str>) -> Option<BTreeSet<String>> {
    Some(one?.split(',').chain(other?.split(',')).map(str::to_owned).collect())
}

impl Gateways {
    /// The labs whose `counts` may mean other deposits in the era `now` than `then`. If either era
    /// is not known, that is every lab with a deposit.
    pub async fn renumbered(
        &self,
        counts: &BTreeMap<String, u32>,
        then: Option<&str>,
        now: Option<&str>,
    ) -> Result<BTreeSet<String>, Error> {
        let mut counts = counts.clone();
        counts.retain(|_, count| *count > 0);
        let eras = match eras_in(then, now) {
            Some(eras) if eras.len() > 1 && !counts.is_empty() => eras,
            None if then != now => return Ok(counts.into_keys().collect()),
            _ => return Ok(BTreeSet::new()),
        };
        let body =
            &serde_json::to_vec(&RenumberedRequest { eras, counts }).expect("it is plain data");
        let attempt = self.failover.call(|attempt| async move {
            let post = self.failover.http.post(format!("{}/v1/renumbered", attempt.url));
            let post = post.header(CONTENT_TYPE, "application/json").body(body.clone());
            exchange(&attempt.url, post.timeout(TIMEOUT)).await
        });
        attempt.await.map(|Renumbered { labs }| labs)
    }
}
