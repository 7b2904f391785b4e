//! The nodes of a lab share its policy, and the day's use of the budgets.
//!
//! Each node keeps a question open at each peer, which answers at once if it has urgent news and
//! otherwise within a second. A change of policy is also pushed, so that its curator can be told
//! which nodes have it.

use std::sync::Arc;
use std::time::Duration;

use api::{PolicyChange, Problem};
use futures::future::join_all;
use search::Decisions;
use tokio::time::{sleep, timeout};

use super::link::{Link, LinkError, Message, TIMEOUT};
use super::{COMPARE_EVERY, Peer};
use crate::access::{Cursor, policy_change};
use crate::store::DepositStore;

/// For how long a node that starts, or changes the policy, waits to hear from its peers first.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(1500);

impl Peer {
    /// Takes in all that the peer knows beyond `cursor`.
    async fn pull_access(&self, store: &DepositStore, cursor: &mut Cursor) -> anyhow::Result<()> {
        let mut is_partial = false;
        loop {
            let question = Message::AskAccess { cursor: *cursor, waits: !is_partial };
            let (link, answer) = self.request(store, question).await?;
            let Message::Access(news) = answer else { anyhow::bail!(LinkError::Unexpected) };
            self.put_back(link);
            is_partial = news.is_partial();
            *cursor = store.access.learn(*news).await?;
            if !is_partial {
                return Ok(());
            }
        }
    }

    /// Returns the decisions that the peer has saved, which may include some of its own.
    async fn push_policy(&self, store: &DepositStore, own: Decisions) -> Option<Decisions> {
        let (link, answer) = self.request(store, Message::MergePolicy(Box::new(own))).await.ok()?;
        let Message::PolicySaved(theirs) = answer else { return None };
        self.put_back(link);
        Some(*theirs)
    }
}

pub async fn follow_access_forever(store: Arc<DepositStore>, peer: Arc<Peer>) {
    let mut cursor = Cursor::default();
    loop {
        if let Err(error) = peer.pull_access(&store, &mut cursor).await {
            tracing::debug!(peer = peer.address, %error, "cannot take in a peer's policy");
            sleep(COMPARE_EVERY).await;
        }
    }
}

pub(super) async fn answer_question(
    store: &DepositStore,
    link: &Link,
    cursor: Cursor,
    waits: bool,
) -> Result<(), LinkError> {
    if waits {
        let _ = timeout(COMPARE_EVERY, store.access.urgent_news(cursor)).await;
    }
    link.send(Message::Access(Box::new(store.access.news(cursor)))).await
}

pub(super) async fn save_policy(
    store: &DepositStore,
    link: &Link,
    theirs: &Decisions,
) -> Result<(), LinkError> {
    if let Err(error) = link.while_working(store.access.adopt(theirs)).await {
        tracing::error!(%error, "cannot save the lab's new policy, so the old one stays in force");
    }
    link.send(Message::PolicySaved(Box::new(store.access.decisions()))).await
}

impl DepositStore {
    /// Takes in the policy and the budgets of each peer that answers soon.
    pub async fn catch_up_on_access(self: &Arc<Self>) {
        // Tasks of their own, so that the timeout cannot stop one while it saves a policy.
        let pulls = self.peers.iter().map(|peer| {
            let (store, peer, mut cursor) = (self.clone(), peer.clone(), Cursor::default());
            tokio::spawn(async move { peer.pull_access(&store, &mut cursor).await })
        });
        let _ = timeout(CATCH_UP_TIMEOUT, join_all(pulls)).await;
    }

    /// Returns the addresses of the peers that do not have the new policy.
    pub async fn change_policy(
        self: &Arc<Self>,
        change: PolicyChange,
    ) -> Result<Vec<String>, Problem> {
        let edit = policy_change::to_edit(change)?;
        self.catch_up_on_access().await;
        let new = self.access.change(&edit).await?;
        let push = |peer| timeout(TIMEOUT, Peer::push_policy(peer, self, new.clone()));
        let saved = join_all(self.peers.iter().map(Arc::as_ref).map(push)).await;
        let saved: Vec<_> = saved.into_iter().map(|outcome| outcome.ok().flatten()).collect();
        let all = saved.iter().flatten().fold(self.access.decisions(), |all, one| all.merged(one));
        // A stricter decision that this one had not seen outweighs it.
        if !edit.holds_in(&all.policy(Default::default())) {
            return Err(Problem::unavailable(
                "another node of the lab changed the same setting at the same moment; try again",
            ));
        }
        let has_it =
            |theirs: &Option<Decisions>| theirs.as_ref().is_some_and(|it| it.includes(&new));
        let unreached = self.peers.iter().zip(saved).filter(|(_, theirs)| !has_it(theirs));
        Ok(unreached.map(|(peer, _)| peer.address.clone()).collect())
    }
}
