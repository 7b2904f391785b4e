//! The calls about [the tree](crate::tree). Each goes to every replica, and needs no majority.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{DirectoryClient, out_of_turn};
use crate::DirectoryError;
use crate::protocol::{Reply, Request};
use crate::tree::{Chart, DrainState, Orders, Registration};

impl DirectoryClient {
    /// Returns within a second, with the replies that have come.
    pub(crate) async fn register(&self, own: Registration) -> Vec<Orders> {
        let request = Request::Register(own);
        let (mut responses, mut all) = (self.ask_each(&request), Vec::new());
        while let Some(response) = responses.next().await {
            if let Ok(Reply::Orders(orders)) = response {
                all.push(orders);
            }
        }
        all
    }

    /// That of the first replica to answer. For administrators.
    pub async fn chart(&self) -> Option<Arc<Chart>> {
        let calls = (0..self.replicas().len()).map(|slot| self.ask(slot, &Request::Chart));
        let mut responses = FuturesUnordered::from_iter(calls);
        loop {
            if let Ok(Reply::Chart(chart)) = responses.next().await? {
                return Some(chart);
            }
        }
    }

    /// Tells an aggregator, or those of a region, to begin or end draining. Repeat it until they have.
    pub async fn drain(
        &self,
        what: &str,
        is_region: bool,
        drain: bool,
    ) -> Result<Vec<DrainState>, DirectoryError> {
        let responses =
            self.ask_all(Request::Drain { what: what.to_owned(), is_region, drain }).await;
        let lists = responses.into_iter().map(|response| match response? {
            Reply::Draining(states) => Ok(states),
            _ => Err(out_of_turn()),
        });
        let longest = lists.max_by_key(|list| list.as_ref().ok().map(Vec::len));
        longest.unwrap_or_else(|| Err(out_of_turn()))
    }
}
