//! Finding out whether counts of deposits still hold after the directory has restarted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use api::{Renumbered, RenumberedRequest};

use crate::summary::eras_in;
use crate::{Error, Gateways};

const TIMEOUT: Duration = Duration::from_secs(30);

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
        Ok(self
            .post::<Renumbered>("renumbered", &RenumberedRequest { eras, counts }, TIMEOUT)
            .await?
            .labs)
    }
}
