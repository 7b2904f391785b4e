//! The calls that concern [keepers].

use std::time::Duration;

use net::Endpoint;
use tokio::time::{Instant, sleep, timeout};

use super::{DirectoryClient, out_of_turn};
use crate::keepers::{self, Awaited, KeeperCall};
use crate::protocol::{Reply, Request};
use crate::{Cursor, DirectoryError, Notice};

const LOOK_AGAIN: Duration = Duration::from_millis(100);

impl DirectoryClient {
    /// Opens the era, and makes a panel of the keepers that are present. **A removal that only the
    /// others have saved is undone until one of them returns.**
    pub async fn give_up_silent_keepers(&self) -> Result<(), DirectoryError> {
        self.ask_of_keepers(KeeperCall::GoOnWithoutTheRest).await.map(drop)
    }

    /// Those of these gateways and aggregators that have still to get a seat. Until none has, a new
    /// mesh bears the loss of fewer nodes than it should.
    pub async fn unseated_among(&self, names: Awaited) -> Result<Awaited, DirectoryError> {
        self.ask_of_keepers(KeeperCall::WhoIsUnseated(names)).await
    }

    /// Waits until some of `all` keepers have a seat, and each of those that are `running`. A backup
    /// then knows them. Returns those that are still awaited when `patience` ends.
    pub async fn await_seats(
        &self,
        all: &Awaited,
        running: &Awaited,
        patience: Duration,
    ) -> Result<Awaited, DirectoryError> {
        let deadline = Instant::now() + patience;
        loop {
            let unseated = self.unseated_among(all.clone()).await?;
            let awaited = if unseated == *all { unseated } else { &unseated & running };
            if awaited.is_empty() || Instant::now() >= deadline {
                return Ok(awaited);
            }
            sleep(LOOK_AGAIN).await;
        }
    }

    /// A keeper calls this before it stops on purpose, and goes on saving meanwhile. It takes at most a second.
    pub async fn take_leave(&self, keeper: &Endpoint) {
        let _ = timeout(keepers::TIME_TO_LEAVE, self.announce_leave(keeper)).await;
    }

    /// It tries once, so that a directory which is down holds up no stop.
    pub(crate) async fn announce_leave(&self, keeper: &Endpoint) -> Result<(), DirectoryError> {
        let leaving = KeeperCall::Leaving(keeper.identity().clone().into());
        self.ask_preferred(&Request::Keepers(leaving)).await.map(drop)
    }

    /// For a lab: the gateways that may lack a revocation so far, such as that of the caller's earlier
    /// keys. It needs level 17. The replicas may never have heard of those that are `named`.
    pub async fn gateways_lacking_revocations(
        &self,
        named: Awaited,
    ) -> Result<Awaited, DirectoryError> {
        self.ask_of_keepers(KeeperCall::GatewaysLacking(named)).await
    }

    /// The latest signed notices of removals, for an administrator to hand on.
    pub async fn notices(&self) -> Result<Vec<Vec<u8>>, DirectoryError> {
        match self.call(Request::Notices).await? {
            Reply::Notices(all) => Ok(all),
            _ => Err(out_of_turn()),
        }
    }

    pub(crate) async fn bring_word(&self, word: &[u8]) -> Result<(), DirectoryError> {
        let (_, signed) = Notice::read(word).ok_or_else(out_of_turn)?;
        self.ask_of_keepers(KeeperCall::Word(signed)).await.map(drop)
    }

    /// The keepers that a quorum still lacks to have saved all up to the cursor. It fails if the era
    /// is no longer the cursor's.
    pub async fn awaited_to_save(&self, cursor: Cursor) -> Result<Awaited, DirectoryError> {
        self.ask_of_keepers(KeeperCall::WhoHasSaved(cursor)).await
    }

    pub(super) async fn ask_of_keepers(&self, call: KeeperCall) -> Result<Awaited, DirectoryError> {
        match self.call(Request::Keepers(call)).await? {
            Reply::Awaited(names) => Ok(names),
            _ => Err(out_of_turn()),
        }
    }
}
