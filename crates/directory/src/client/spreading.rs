//! Waiting until a retirement has left the directory. In an outage that began before then, no node
//! could know of it, and its hits would go on.

use std::time::Duration;

use net::Role;
use tokio::time::{sleep, timeout};

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::{Cursor, DirectoryError, LastCheckIn};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A gateway that has not checked in for so long is down or cut off.
const GONE_AFTER: Duration = Duration::from_secs(10);

impl DirectoryClient {
    /// Returns once the notice of the lab's retirements so far is with the lab, or with every gateway.
    /// Those that have not heard after `patience` are down or cut off, if the directory still answers.
    pub async fn wait_until_heard(
        &self,
        lab: &str,
        patience: Duration,
    ) -> Result<(), DirectoryError> {
        let latest = self.cursor().await?;
        let heard = async {
            while !is_heard(&self.last_check_ins().await, lab, latest) {
                sleep(LOOK_EVERY).await;
            }
        };
        if timeout(patience, heard).await.is_err() {
            self.cursor().await?;
        }
        Ok(())
    }

    pub(super) async fn cursor(&self) -> Result<Cursor, DirectoryError> {
        match self.call(Request::Cursor).await? {
            Reply::Cursor(cursor) => Ok(cursor),
            _ => Err(out_of_turn()),
        }
    }
}

fn is_heard(all: &[LastCheckIn], lab: &str, latest: Cursor) -> bool {
    let has_heard =
        |one: &LastCheckIn| one.heard.era == latest.era && one.heard.revision >= latest.revision;
    let is_of_lab = |one: &&LastCheckIn| one.node.lab.as_ref().is_some_and(|(_, name)| name == lab);
    let is_gateway = |one: &&LastCheckIn| one.node.role == Role::Gateway && one.age < GONE_AFTER;
    let mut gateways = all.iter().filter(is_gateway).peekable();
    all.iter().filter(is_of_lab).any(has_heard)
        || gateways.peek().is_some() && gateways.all(has_heard)
}
