//! A lab's place in the tree.

use std::sync::Arc;

use directory::tree::{self, Parents, Seeker, Tree, Uplink, Wishes};
use net::{Endpoint, NetError};

use super::lab::Lab;
use super::uplink;
use crate::config::LabConfig;

pub fn wishes(config: &LabConfig) -> Wishes {
    Wishes {
        seeker: Seeker::Lab,
        listed: config.leaves.clone(),
        region: config.region.clone(),
        allowed: config.allowed_leaves.clone(),
        spreads: !config.keeps_leaves,
    }
}

/// Keeps the node linked to leaves for as long as it may serve.
pub async fn keep_linked(lab: Arc<Lab>, tree: Arc<Tree>, endpoint: Endpoint) {
    lab.driver.until(|status| status.may_serve).await;
    // A gateway that is cut off from the directory would go on asking a lab that has left.
    tokio::select! {
        biased;
        () = lab.driver.until(|status| !status.may_serve) => {}
        () = tree::keep_linked(tree, endpoint, Leaves(lab.clone())) => {}
    }
}

struct Leaves(Arc<Lab>);

impl Parents for Leaves {
    async fn serve(&self, link: Uplink) -> anyhow::Result<()> {
        uplink::serve(self.0.clone(), link).await
    }

    fn note_failure(&self, error: &NetError) {
        self.0.link_health.note_failure(error);
    }
}
