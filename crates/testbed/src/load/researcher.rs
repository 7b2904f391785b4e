//! A researcher's searches.

use std::time::Duration;

use bytes::Bytes;

use super::Clock;
use crate::http::{Http, NoReply, Reply};

/// A token, and the gateways to try it at.
pub struct Researcher {
    token: String,
    search_urls: Vec<String>,
}

impl Researcher {
    /// `gateways` are in the order to try them.
    pub fn new<'a>(token: &str, gateways: impl IntoIterator<Item = &'a String>) -> Researcher {
        let search_urls = gateways.into_iter().map(|url| format!("{url}/v1/search")).collect();
        Researcher { token: token.to_owned(), search_urls }
    }

    /// Goes on to the next gateway only if a connection breaks, and gives up at `until`.
    pub async fn search(
        &self,
        http: &Http,
        body: Bytes,
        clock: Clock,
        until: Duration,
    ) -> Result<Reply, NoReply> {
        let mut reply = Err(NoReply::TimedOut);
        for url in &self.search_urls {
            let Some(limit) = until.checked_sub(clock.now()) else { break };
            reply = http.post(url, &self.token, body.clone(), limit).await;
            if !matches!(reply, Err(NoReply::Broken(_))) {
                break;
            }
        }
        reply
    }
}
