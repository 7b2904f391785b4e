//! Reading all changes from the beginning, and when a gateway has to do that again.
//!
//! A replica of 0.3.0 may have skipped a withdrawal. It then counts its revisions otherwise than the
//! rest, and a reader that changes over to it misses a change for good. Nothing shows that, since such
//! a replica compares its state with no other, and its upgrade may mend it.

use std::collections::BTreeMap;
use std::time::Duration;

use net::Level;
use tokio::time::sleep;

use super::DirectoryClient;
use crate::{Delta, DirectoryError};

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl DirectoryClient {
    /// Reads on from `so_far` to the end, and joins all in one complete page of one era. Begin with
    /// the default page. After a transient error, a second call goes on where this one has ended.
    pub async fn read_on(&self, so_far: &mut Delta) -> Result<(), DirectoryError> {
        loop {
            let is_first = so_far.cursor.revision == 0;
            match self.changes_since(so_far.cursor).await {
                Ok(page) if is_first || page.cursor.era == so_far.cursor.era => so_far.append(page),
                Ok(_) | Err(DirectoryError::Rewound) => *so_far = Delta::default(),
                Err(error) => return Err(error),
            }
            if so_far.complete {
                return Ok(());
            }
        }
    }

    /// Ready once some replica has been seen to run 0.3.0, and then none that answers does. It gives
    /// all changes, as read after that.
    pub(crate) async fn reread_after_0_3_0(&self) -> Delta {
        let mut has_seen_one = false;
        loop {
            let statuses = Vec::from_iter(self.status().await.into_iter().flatten());
            if statuses.iter().any(|it| it.build.versions.newest == Level::FIRST) {
                has_seen_one = true;
            } else if has_seen_one && !statuses.is_empty() {
                break;
            } else if !has_seen_one && self.0.endpoint.level().heard() > Level::FIRST {
                return std::future::pending().await;
            }
            sleep(LOOK_EVERY).await;
        }
        let mut all = Delta::default();
        while self.read_on(&mut all).await.is_err() {
            sleep(LOOK_EVERY).await;
        }
        all
    }

    /// One with connections of its own, whose long replies hold up no call of this one.
    pub(crate) fn sibling(&self) -> DirectoryClient {
        DirectoryClient::new(self.0.endpoint.clone(), self.0.replicas.clone())
    }
}

impl Delta {
    /// Afterwards it does what the two would do in turn.
    fn append(&mut self, next: Delta) {
        let mut labs = BTreeMap::new();
        self.labs.drain(..).chain(next.labs).for_each(|update| update.join(&mut labs));
        self.labs = labs.into_values().collect();
        self.researchers.extend(next.researchers);
        self.revocations.extend(next.revocations);
        (self.cursor, self.complete) = (next.cursor, next.complete);
    }
}
