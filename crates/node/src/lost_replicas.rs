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

/// The node's copy of the tree, which the registrar corrects if it leads to no replica.
pub(crate) fn open_tree(node: &NodeConfig, endpoint: &Endpoint, wishes: Wishes) -> Arc<Tree> {
    let tree = Tree::open(&node.data_dir, &node.directory, wishes);
    if let Some(registrar) = node.registrar.clone() {
        tokio::spawn(find(tree.replicas.clone(), endpoint.clone(), registrar));
    }
    tree
}

/// Returns once another node answers as a replica, since that tells of the rest.
async fn find(replicas: Replicas, endpoint: Endpoint, registrar: String) {
    let mut pause = FIRST_PAUSE;
    loop {
        tokio::time::sleep(pause).await;
        if reaches_another(&replicas, &endpoint).await {
            return;
        }
        match ask(&registrar, &endpoint).await {
            Ok(told) if replicas.learn(&told) => {
                tracing::info!(replicas = ?told, "the registrar has said where the replicas are");
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "cannot ask the registrar for the replicas"),
        }
        pause = LONGEST_PAUSE.min(2 * pause);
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
    let told: OwnAddresses = serde_json::from_str(&reply)?;
    let tried = told.into_iter().map(|address| async {
        let address = address?;
        answers(std::slice::from_ref(&address), endpoint).await.then_some(address)
    });
    Ok(join_all(tried).await)
}

async fn answers(addresses: &[String], endpoint: &Endpoint) -> bool {
    let outcome = endpoint.for_hearing().dial_any(addresses, Service::Directory).await;
    matches!(outcome, Ok(_) | Err(NetError::Refused(_)))
}
