//! Finding out who has heard of a removal. Nothing crosses a total cut, so whoever made the removal
//! must be told which nodes may still act as before.

use std::collections::BTreeSet;
use std::time::Duration;

use net::{Identity, Role};
use tokio::time::{Instant, sleep};

use super::{DirectoryClient, out_of_turn};
use crate::keepers::{Awaited, KeeperCall, has_restarted};
use crate::protocol::{Reply, Request};
use crate::{Cursor, DirectoryError, Era, LastCheckIn};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A keeper that still checks in is only busy, as with the records of a large sheet.
const MORE_FOR_A_SLOW_DISK: u32 = 6;
/// A lab's node checks in every 4 s.
const WAIT_FOR_A_LABS_NODES: Duration = Duration::from_secs(6);

/// The nodes that are not known to have heard of a removal, by name.
#[derive(Debug, PartialEq, Eq)]
pub struct Unheard {
    /// Every gateway has it. For a retirement, it is also enough that every node of the lab does,
    /// unless the lab has a revoked key.
    pub have_hits_stopped: bool,
    pub gateways: BTreeSet<String>,
    pub lab_nodes: BTreeSet<String>,
    /// Those that have not saved it, unless enough have.
    pub keepers: Awaited,
}

impl Unheard {
    /// Whether the removal is in force everywhere, and outlasts a restore.
    pub fn is_settled(&self) -> bool {
        self.have_hits_stopped && self.keepers.is_empty()
    }
}

impl DirectoryClient {
    /// Returns once all removals so far [are settled](Unheard::is_settled), or after `patience` if the
    /// directory still answers. The replicas forget a silent node, so all that were `certified` count
    /// too, unless they are revoked.
    ///
    /// It fails unless `era`, which was read before the removal was made, has lasted. Otherwise the
    /// nodes might confirm a history that lacks the removal.
    pub async fn wait_until_heard(
        &self,
        era: Era,
        retired_at: Option<&str>,
        certified: &[Identity],
        patience: Duration,
    ) -> Result<Unheard, DirectoryError> {
        let in_era = async || match self.cursor().await? {
            cursor if cursor.era == era => Ok(cursor),
            _ => Err(has_restarted()),
        };
        let (latest, roster) = tokio::try_join!(in_era(), self.roster())?;
        let (revoked, began) = (roster.revoked(), Instant::now());
        // A gateway that lacks the retirement may lack that revocation too, and ask the old machine.
        let needs_gateways = retired_at.is_some_and(|lab| revoked.has_key_of(lab, certified));
        loop {
            let mut check_ins = self.last_check_ins().await;
            check_ins.retain(|seen| !revoked.covers(&seen.node));
            let certified = Vec::from_iter(certified.iter().filter(|node| !revoked.covers(node)));
            let (keepers, silent) = tokio::try_join!(
                self.awaited_to_save(latest),
                self.ask_of_keepers(KeeperCall::SilentGateways(latest, began.elapsed()))
            )?;
            let mut unheard = Unheard {
                keepers,
                ..unheard_among(&certified, &check_ins, silent, retired_at, latest)
            };
            unheard.have_hits_stopped &= !needs_gateways || unheard.gateways.is_empty();
            if unheard.is_settled() {
                return Ok(unheard);
            }
            let is_at_work = check_ins.iter().any(|LastCheckIn { node, age, .. }| {
                *age < began.elapsed().min(patience) && unheard.keepers.contains(&node.name)
            });
            if began.elapsed() >= patience * if is_at_work { MORE_FOR_A_SLOW_DISK } else { 1 } {
                return in_era().await.map(|_| unheard);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Those through which a revoked machine of the certificate's lab may still answer: the
    /// [gateways](Self::gateways_lacking_revocations), and those of its `peers` that are not revoked too.
    pub async fn unaware_of_revocations(
        &self,
        named: Awaited,
        peers: &[Identity],
    ) -> Result<Awaited, DirectoryError> {
        let gateways = self.gateways_lacking_revocations(named).await?;
        let live = peers.iter().filter(|key| !self.endpoint().has_shut_out(key));
        let mut silent = Awaited::from_iter(live.map(|key| key.name.clone()));
        if silent.is_empty() || !gateways.is_empty() {
            return Ok(gateways);
        }
        let (latest, began) = (self.cursor().await?, Instant::now());
        loop {
            for seen in self.own_lab().await?.check_ins {
                if seen.node.role == Role::Lab && has_heard(&seen, latest) {
                    silent.remove(&seen.node.name);
                }
            }
            if silent.is_empty() || began.elapsed() >= WAIT_FOR_A_LABS_NODES {
                return Ok(silent);
            }
            sleep(5 * LOOK_EVERY).await;
        }
    }

    /// The gateways and aggregators that may not know that the certificate's lab blocks somebody, as
    /// it has done for `so_long`. Nothing if no replica can name any gateway.
    pub async fn unaware_of_block(&self, so_long: Duration) -> Option<BTreeSet<String>> {
        let all = self.gather_check_ins(Request::TierCheckIns).await;
        let is_gateway = |seen: &LastCheckIn| seen.node.role == Role::Gateway;
        // These reports list no lab but the caller's. An old one cannot say what is known now.
        let is_unaware = |seen: &&LastCheckIn| {
            let has_a_part = is_gateway(seen) || !seen.report.labs_up.is_empty();
            !seen.report.labs_blocking_nobody.is_empty() || has_a_part && seen.age > so_long
        };
        let unaware = all.iter().filter(is_unaware).map(|seen| seen.node.name.clone());
        // A gateway that every replica has forgotten rules no lab out, since its view has expired.
        // A forgotten aggregator does, but only for a node above that reports it.
        let below = all.iter().flat_map(|seen| &seen.report.aggregators_below);
        let forgotten = below.filter(|name| all.iter().all(|seen| seen.node.name != **name));
        all.iter().any(is_gateway).then(|| unaware.chain(forgotten.cloned()).collect())
    }

    /// The present one. For administrators.
    pub async fn era(&self) -> Result<Era, DirectoryError> {
        Ok(self.cursor().await?.era)
    }

    /// How far the directory has got. For administrators and labs.
    pub async fn cursor(&self) -> Result<Cursor, DirectoryError> {
        match self.call(Request::Cursor).await? {
            Reply::Cursor(cursor) => Ok(cursor),
            _ => Err(out_of_turn()),
        }
    }
}

fn has_heard(seen: &LastCheckIn, latest: Cursor) -> bool {
    seen.heard.era == latest.era && seen.heard.revision >= latest.revision
}

/// Check-ins go by names and are soon forgotten. The keepers' panel knows each of the `silent_gateways` by its key.
fn unheard_among(
    certified: &[&Identity],
    check_ins: &[LastCheckIn],
    silent_gateways: Awaited,
    lab: Option<&str>,
    latest: Cursor,
) -> Unheard {
    let has_heard = |seen: &&LastCheckIn| has_heard(seen, latest);
    // With whether all have heard, which a kind of node that nobody knows of has not.
    let unheard = |is_meant: &dyn Fn(&&Identity) -> bool| {
        let known = certified.iter().copied().chain(check_ins.iter().map(|seen| &seen.node));
        let mut names = BTreeSet::from_iter(known.filter(is_meant).map(|node| node.name.clone()));
        let is_any_known = !names.is_empty();
        for node in check_ins.iter().filter(has_heard).map(|seen| &seen.node).filter(is_meant) {
            names.remove(&node.name);
        }
        (is_any_known && names.is_empty(), names)
    };
    let (mut all_gateways, mut gateways) = unheard(&|node| node.role == Role::Gateway);
    all_gateways &= silent_gateways.is_empty();
    gateways.extend(silent_gateways);
    let (all_lab_nodes, lab_nodes) = unheard(&|node| {
        node.role == Role::Lab
            && node.lab.as_ref().is_some_and(|(_, name)| Some(name.as_str()) == lab)
    });
    let have_hits_stopped = all_gateways || all_lab_nodes || lab.is_none() && gateways.is_empty();
    Unheard { have_hits_stopped, gateways, lab_nodes, keepers: Awaited::new() }
}
