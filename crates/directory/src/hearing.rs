//! Asking every replica whom it turns away, as each node does before it serves anybody.
//!
//! Unlike a check-in this needs no majority, and it takes little time if there is no answer. So a
//! node starts during an outage of the directory, and still learns all that can be learnt then.
//!
//! One answer may be wrong. A revoked replica can lie, and one that has just started cannot tell how
//! much of its log is committed. So answers raise only suspicions, until a majority of replicas that
//! are up to date *settles* the matter.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::rpc::Client;
use net::{Endpoint, Identity, Revoked, Service};

use crate::Replicas;
use crate::protocol::{MAX_REPLY, Reply, Request, Response};
use crate::tree::Chart;

/// Twice what a new connection and a call take on the longest way, with slack.
const PATIENCE: Duration = Duration::from_millis(2500);
const ON_AN_OPEN_LINK: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Hearing {
    endpoint: Endpoint,
    replicas: Replicas,
    links: Vec<Client<Request, Response>>,
    doubted: Revoked,
}

struct Answer {
    replica: Identity,
    revoked: Revoked,
    is_current: bool,
}

impl Hearing {
    pub fn new(endpoint: &Endpoint, replicas: impl Into<Replicas>) -> Hearing {
        let replicas: Replicas = replicas.into();
        let link =
            |address| Client::new(endpoint.for_hearing(), address, Service::Directory, MAX_REPLY);
        let links = replicas.slots().map(link).collect();
        Hearing { endpoint: endpoint.clone(), replicas, links, doubted: Revoked::default() }
    }

    /// The answers of these replicas raise no suspicion. Otherwise one that was revoked could make the
    /// rest turn each other away when they restart, and no majority would ever clear them.
    pub(crate) fn doubting(self, doubted: Revoked) -> Hearing {
        Hearing { doubted, ..self }
    }

    /// Has the endpoint turn away whom the replicas do, and says whether that is settled.
    pub async fn ask(&self) -> bool {
        let links = &self.links[..self.replicas.count()];
        let mut calls: FuturesUnordered<_> = links.iter().map(answer_of).collect();
        let mut answers = Vec::<Answer>::new();
        while let Some(answer) = calls.next().await {
            // One replica may answer at several addresses.
            let is_new =
                |new: &Answer| answers.iter().all(|it| it.replica.name != new.replica.name);
            let answer = answer.filter(is_new);
            answers.extend(answer);
            let current = Vec::from_iter(credible(&answers).filter(|one| one.is_current));
            let is_accused =
                |one: &&Answer| current.iter().any(|it| it.revoked.covers(&one.replica));
            if 2 * current.len() > links.len() && !current.iter().any(is_accused) {
                current.iter().for_each(|one| self.endpoint.shut_out(one.revoked.clone()));
                self.endpoint.drop_suspicions();
                return true;
            }
        }
        answers.retain(|one| !self.doubted.covers(&one.replica));
        credible(&answers).for_each(|one| self.endpoint.suspect(one.revoked.clone()));
        false
    }

    /// That of the first replica to answer which is not turned away. For administrators, after `ask`.
    pub async fn chart(&self) -> Option<Arc<Chart>> {
        let mut calls = FuturesUnordered::new();
        for link in &self.links[..self.replicas.count()] {
            calls.push(link.call_and_identify(&Request::Chart, ON_AN_OPEN_LINK));
        }
        let suspected = self.endpoint.suspected();
        loop {
            if let Ok((replica, Ok(Reply::Chart(chart)))) = calls.next().await?
                && !suspected.covers(&replica)
            {
                return Some(chart);
            }
        }
    }

    /// Asks in the background until the matter is settled. The endpoint's other connections are held
    /// back during the first round.
    pub(crate) fn before_serving<Done: Future<Output = ()> + Send>(
        self,
        after_round: impl Fn() -> Done + Send + 'static,
    ) {
        self.endpoint.clone().hold_back_during(async move {
            let mut is_settled = self.ask().await;
            tokio::spawn(async move {
                after_round().await;
                while !is_settled {
                    tokio::time::sleep(ASK_AGAIN_AFTER).await;
                    is_settled = self.ask().await;
                    after_round().await;
                }
            });
        });
    }
}

async fn answer_of(link: &Client<Request, Response>) -> Option<Answer> {
    match link.call_and_identify(&Request::Revoked, PATIENCE).await.ok()? {
        (replica, Ok(Reply::Revoked { all, is_current })) => {
            Some(Answer { replica, revoked: all, is_current })
        }
        _ => None,
    }
}

/// Leaves out a replica that is called revoked by one that has fewer accusers than it has itself.
/// Where it is one's word against another's, both stay, and so both come under suspicion.
fn credible(answers: &[Answer]) -> impl Iterator<Item = &Answer> {
    let accusers = |of| answers.iter().filter(move |answer| answer.revoked.covers(of));
    answers.iter().filter(move |one| {
        let own = accusers(&one.replica).count();
        accusers(&one.replica).all(|accuser| accusers(&accuser.replica).count() >= own)
    })
}
