//! A leader that nobody can call. Its own heartbeats still go out, so Raft would never replace it.

use super::Core;
use super::peers::PeerStatus;

/// Whether this slot and those that it can both call and be called by are a majority.
fn is_well_connected(one: &PeerStatus, all: &[Option<PeerStatus>]) -> bool {
    let calls = |from: &PeerStatus, to: &PeerStatus| from.reaches.contains(&to.id.slot());
    let is_linked =
        |other: &&PeerStatus| other.id == one.id || calls(one, other) && calls(other, one);
    2 * all.iter().flatten().filter(is_linked).count() > all.len()
}

impl Core {
    pub async fn hand_over_if_out_of_reach(&self, all: &[Option<PeerStatus>]) {
        let others = || all.iter().flatten().filter(|one| one.id.slot() != self.slot);
        // A slot that gave no answer may only be slow, so it takes one that says so.
        let is_missed = others().any(|one| !one.reaches.contains(&self.slot));
        let own = all[self.slot].as_ref();
        let own = own.filter(|own| own.leading && is_missed && !is_well_connected(own, all));
        self.notes().is_out_of_reach = own.is_some();
        let Some(own) = own else { return };

        let is_voter = |one: &PeerStatus| own.voters.iter().all(|set| set.contains(&one.id));
        let heirs = others().filter(|one| is_voter(one) && is_well_connected(one, all));
        if let Some(heir) = heirs.max_by_key(|one| one.last_log) {
            tracing::warn!(heir = heir.id.slot(), "too few replicas can reach this leader");
            let _ = self.instance().raft.trigger().transfer_leader(heir.id).await;
        }
    }
}
