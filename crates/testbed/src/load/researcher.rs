//! A researcher's searches.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{Clock, TimedClient};
use crate::http::{NoReply, Reply};

/// A token, and the gateways to try it at.
pub struct Researcher {
    token: String,
    gateways: Vec<Arc<TimedClient>>,
}

impl Researcher {
    /// `gateways` are in the order to try them.
    pub fn new(token: &str, gateways: impl IntoIterator<Item = Arc<TimedClient>>) -> Researcher {
        Researcher { token: token.to_owned(), gateways: gateways.into_iter().collect() }
    }

    /// Goes on to the next gateway only if a connection breaks, and gives up at `until`. The time is
    /// that which the gateway took for its reply.
    pub async fn search(
        &self,
        body: Bytes,
        clock: Clock,
        until: Duration,
    ) -> Result<(Reply, Duration), NoReply> {
        let mut reply = Err(NoReply::TimedOut);
        for gateway in &self.gateways {
            let Some(limit) = until.checked_sub(clock.now()) else { break };
            reply = gateway.post("/v1/search", &self.token, body.clone(), limit).await;
            if !matches!(reply, Err(NoReply::Broken(_))) {
                break;
            }
        }
        reply
    }
}
