//! The reader's part in the reads of [`crate::glance`].

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{DirectoryClient, TRAVEL};
use crate::glance::{Agreement, Census, take_confirmed_page};
use crate::protocol::{Reply, Request, Response};
use crate::{Cursor, Delta};

impl DirectoryClient {
    /// A complete page of changes, in one round trip. If there is none, because the leader is out
    /// of reach or has too much to tell, [`changes_since`](Self::changes_since) must be called.
    pub async fn glance(&self, cursor: Cursor) -> Option<Delta> {
        let request = Request::Glance(cursor);
        let (mut responses, mut glances) = (self.ask_each(&request), Vec::new());
        loop {
            if let Ok(Reply::Glance(glance)) = responses.next().await? {
                glances.push(*glance);
                if let Some(page) = take_confirmed_page(&mut glances) {
                    return Some(page);
                }
            }
        }
    }

    /// Whether no lab had joined when this was called, but those of `known`. It needs no leader: a
    /// lab that has joined is in the logs of a majority.
    pub async fn has_no_labs_beyond(&self, known: Census) -> bool {
        self.majority_agrees(Request::HasNoLabsBeyond(known), None).await
    }

    /// Likewise, and whether nothing had been removed or reinstated since `known`, and the
    /// `researcher` had joined no group.
    pub async fn has_no_labs_or_removals_beyond(&self, known: Census, researcher: &str) -> bool {
        self.majority_agrees(Request::HasNoLabsOrRemovalsBeyond(known), Some(researcher)).await
    }

    async fn majority_agrees(&self, request: Request, researcher: Option<&str>) -> bool {
        let (mut responses, mut agreeing) = (self.ask_each(&request), BTreeSet::new());
        while let Some(response) = responses.next().await {
            if let Ok(Reply::Agreement(Some(Agreement { slot, slots, except }))) = response
                && researcher.is_none_or(|name| !except.contains(name))
                && agreeing.insert(slot)
                && 2 * agreeing.len() > slots
            {
                return true;
            }
        }
        false
    }

    pub(super) fn ask_each<'a>(
        &'a self,
        request: &'a Request,
    ) -> FuturesUnordered<impl Future<Output = Response> + 'a> {
        let replicas = self.replicas().iter();
        replicas.map(|replica| async move { replica.call(request, TRAVEL).await? }).collect()
    }
}
