//! Finding replicas that have all moved since a node's copy of the tree was saved. The registrar has
//! followed them.

use std::sync::Arc;
use std::time::Duration;

use directory::tree::{Tree, Wishes};
use directory::{OwnAddresses, Replicas};
use futures::future::join_all;
use net::enrolment::WHERE_ARE_THE_REPLICAS;
use net::{Endpoint, NetError, Role, Service};

use crate::config::NodeConfig;
use crate::enrolment;

const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A node whose check-ins have had no reply for so long looks for the replicas.
const LOST_AFTER: Duration = Duration::from_secs(15);

/// The node's copy of the tree, which the registrar corrects if it leads to no replica.
pub(crate) fn open_tree(node: &NodeConfig, endpoint: &Endpoint, wishes: Wishes) -> Arc<Tree> {
    let tree = Tree::open(&node.data_dir, &node.directory, wishes);
    if let Some(registrar) = node.registrar.clone() {
        tokio::spawn(find(tree.clone(), endpoint.clone(), registrar));
    }
    tree
}

async fn find(tree: Arc<Tree>, endpoint: Endpoint, registrar: String) {
    let look = || async {
        if tree.has_heard_within(LOST_AFTER) {
            return Contact::ChecksIn;
        }
        if reaches_another(&tree.replicas, &endpoint).await {
            return Contact::Reaches;
        }
        match ask(&registrar, &endpoint).await {
            Ok(told) if tree.replicas.learn(&told) => {
                tracing::info!(replicas = ?told, "the registrar has said where the replicas are");
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "cannot ask the registrar for the replicas"),
        }
        Contact::Lost
    };
    keep_looking(endpoint.identity().role, look).await;
}

enum Contact {
    ChecksIn,
    /// Another node answers as a replica, and will tell of the rest.
    Reaches,
    Lost,
}

/// A node can miss all moves while it is paused or cut off. A replica cannot, since its own restarts it.
async fn keep_looking<Look: Future<Output = Contact>>(role: Role, look: impl Fn() -> Look) {
    let mut pause = FIRST_PAUSE;
    loop {
        tokio::time::sleep(pause).await;
        pause = match look().await {
            Contact::ChecksIn => FIRST_PAUSE,
            Contact::Reaches if role == Role::Directory => return,
            Contact::Reaches | Contact::Lost => LONGEST_PAUSE.min(2 * pause),
        };
    }
}

async fn reaches_another(replicas: &Replicas, endpoint: &Endpoint) -> bool {
    let mut needed = if endpoint.identity().role == Role::Directory { 2 } else { 1 };
    for addresses in replicas.candidates() {
        needed -= u8::from(answers(&addresses, endpoint).await);
        if needed == 0 {
            return true;
        }
    }
    false
}

/// The registrar's folder may be an old backup too, so only an address that answers counts.
async fn ask(registrar: &str, endpoint: &Endpoint) -> anyhow::Result<OwnAddresses> {
    let reply = enrolment::apply(endpoint, registrar, WHERE_ARE_THE_REPLICAS.to_owned()).await?;
    let told = serde_json::from_str(&reply)?;
    Ok(choose(told, |address| async { answers(&[address], endpoint).await }).await)
}

/// Of each slot's [`Replicas::candidates`], the last that answers: the first may be the registrar's tunnel.
async fn choose<Answers: Future<Output = bool>>(
    told: Vec<Vec<String>>,
    answers: impl Fn(String) -> Answers,
) -> OwnAddresses {
    let tried = told.into_iter().map(|candidates| async {
        for address in candidates.into_iter().rev() {
            if answers(address.clone()).await {
                return Some(address);
            }
        }
        None
    });
    join_all(tried).await
}

async fn answers(addresses: &[String], endpoint: &Endpoint) -> bool {
    let outcome = endpoint.for_hearing().dial_any(addresses, Service::Directory).await;
    matches!(outcome, Ok(_) | Err(NetError::Refused(_)))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_has_reached_a_replica_goes_on_looking() {
        for (role, wanted) in [(Role::Lab, 4), (Role::Directory, 1)] {
            let looks = Cell::new(0);
            let look = || {
                looks.set(looks.get() + 1);
                ready(Contact::Reaches)
            };
            let _ = tokio::time::timeout(Duration::from_secs(45), keep_looking(role, look)).await;
            assert_eq!(looks.get(), wanted);
        }
    }

    #[tokio::test]
    async fn an_address_that_the_registrar_lists_counts_if_the_learnt_one_is_dead() {
        let replicas = Replicas::from(&["corrected", "tunnel", "dead-1"].map(String::from));
        replicas.learn(&["dead-2", "own", "dead-3"].map(|it| Some(it.to_owned())));
        let chosen = choose(replicas.candidates(), |it| ready(!it.starts_with("dead"))).await;
        assert_eq!(chosen, [Some("corrected".into()), Some("own".into()), None]);
    }
}
