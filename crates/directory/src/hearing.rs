//! Asking every replica whom it turns away, as each node does before it serves anybody.
//!
//! Unlike a check-in this needs no majority, and it takes little time if there is no answer. So a
//! node starts during an outage of the directory, and still learns all that can be learnt then.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::rpc::Client;
use net::{Endpoint, Service};

use crate::protocol::{MAX_REPLY, Reply, Request, Response, TIMEOUT};

/// Twice what a new connection and a call take on the longest way, with slack.
const PATIENCE: Duration = Duration::from_millis(2500);

pub struct Hearing {
    endpoint: Endpoint,
    replicas: Vec<Client<Request, Response>>,
}

impl Hearing {
    pub fn new(endpoint: &Endpoint, replicas: &[String]) -> Hearing {
        let link = |address| Client::new(endpoint.clone(), address, Service::Directory, MAX_REPLY);
        Hearing { endpoint: endpoint.clone(), replicas: replicas.iter().map(link).collect() }
    }

    /// Has the endpoint shut out all whom any replica does. It returns once a majority has
    /// answered, one of them in touch with a leader, or no more answers are to be expected soon.
    pub async fn ask(&self) {
        // Each call has a task, so that an answer counts even if it comes late.
        let calls = self.replicas.iter().cloned().map(|replica| {
            let endpoint = self.endpoint.clone();
            tokio::spawn(async move {
                let response = replica.call(&Request::Revoked, TIMEOUT).await;
                let Ok(Ok(Reply::Revoked { all, is_current })) = response else { return None };
                endpoint.shut_out(all);
                Some(is_current)
            })
        });
        let mut calls: FuturesUnordered<_> = calls.collect();
        let enough = async {
            let mut answers = Vec::new();
            while let Some(answer) = calls.next().await {
                answers.extend(answer.ok().flatten());
                if 2 * answers.len() > self.replicas.len() && answers.contains(&true) {
                    break;
                }
            }
        };
        let _ = tokio::time::timeout(PATIENCE, enough).await;
    }

    /// Asks in the background, and holds the endpoint's other connections back meanwhile.
    pub(crate) fn before_serving(self) {
        self.endpoint.clone().hold_back_during(async move { self.ask().await });
    }
}
