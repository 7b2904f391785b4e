//! The calls by which a lab helps to explain its own absence.

use super::{DirectoryClient, latest_of_each, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::{DirectoryError, OwnLab};

impl DirectoryClient {
    /// Tells the replica at which the node checks in that it is stopping on purpose.
    pub async fn say_goodbye(&self) -> Result<(), DirectoryError> {
        self.ask_preferred(&Request::Goodbye).await.map(drop)
    }

    /// The names of the lab's other nodes that have checked in, and have not been revoked.
    pub async fn other_nodes(&self) -> Result<Vec<String>, DirectoryError> {
        let own = self.0.endpoint.identity();
        let nodes = self.own_lab().await?.check_ins.into_iter().map(|seen| seen.node);
        Ok(nodes
            .filter(|it| it.role == own.role && it.name != own.name)
            .map(|it| it.name)
            .collect())
    }

    /// What the replicas know of the certificate's lab. It fails only if none of them says.
    pub async fn own_lab(&self) -> Result<OwnLab, DirectoryError> {
        let (mut views, mut failure) = (Vec::new(), None);
        for response in self.ask_all(Request::OwnLab).await {
            match response {
                Ok(Reply::OwnLab(view)) => views.push(*view),
                other => failure = Some(other.err().unwrap_or_else(out_of_turn)),
            }
        }
        let Some(mut all) = views.pop() else { return Err(failure.unwrap_or_else(out_of_turn)) };
        for view in views {
            all.check_ins.extend(view.check_ins);
            all.remembered = all.remembered.min(view.remembered);
        }
        let remembered = if failure.is_some() { Default::default() } else { all.remembered };
        Ok(OwnLab { check_ins: latest_of_each(all.check_ins), remembered, ..all })
    }
}
