//! A replica's part in the reads of [`crate::glance`]. It asks no other replica.

use std::collections::BTreeSet;

use openraft::ReadPolicy;

use super::Core;
use crate::glance::{Agreement, Census, Glance, Lead};
use crate::{Command, Cursor, Delta, State};

/// Glances overlap, and each repeats what the others carry. More than this is for an ordinary read.
const MOST_BYTES: usize = 256 << 10;

impl Core {
    pub fn agree_on_labs(&self, known: Census) -> Option<Agreement> {
        self.agree_with(known, |state, unapplied| {
            known.is_whole(state, unapplied.into_iter()).then(BTreeSet::new)
        })
    }

    pub fn agree_on_labs_and_removals(&self, known: Census) -> Option<Agreement> {
        self.agree_with(known, |state, unapplied| {
            let changed = known.changed_researchers(state, &unapplied);
            changed.filter(|_| known.is_current(state, unapplied.into_iter()))
        })
    }

    fn agree_with(
        &self,
        known: Census,
        holds_except: impl FnOnce(&State, Vec<Command>) -> Option<BTreeSet<String>>,
    ) -> Option<Agreement> {
        let is_admitted = self.is_admitted();
        // In this order, so that an entry which is applied meanwhile is not overlooked.
        let applied = *self.machine.progress().borrow();
        let unapplied = Vec::from_iter(self.log.commands_from(applied));
        let now = self.machine.read();
        let except = holds_except(&now.state, unapplied)?;
        (is_admitted && !now.state.awaits_keepers() && !now.has_lost(known.cursor))
            .then(|| Agreement { slot: self.slot, slots: self.peers.slots(), except })
    }

    pub async fn glance(&self, cursor: Cursor) -> Glance {
        // In this order, since a vote must not pass for that of an earlier life.
        let follows = self.log.leader();
        let replica = self.instance().id;
        let leads = follows.is_some_and(|leader| leader.node_id == replica);
        Glance { replica, follows, lead: if leads { self.lead(cursor).await } else { None } }
    }

    async fn lead(&self, cursor: Cursor) -> Option<Lead> {
        // Nothing rests on the lease, for the reader finds out whether this replica still leads.
        let (committed, _) =
            self.instance().raft.get_read_log_id(ReadPolicy::LeaseRead).await.ok()?;
        self.await_applied(*committed.log_id()).await.ok()?;
        let mut voters =
            self.metrics(|metrics| metrics.membership_config.get_joint_config().clone());
        let applied = self.machine.read();
        voters.extend(applied.meta.last_membership.get_joint_config().iter().cloned());
        let page = applied.changes_since(cursor, MOST_BYTES)?;
        (page.complete && lab_bytes(&page) <= MOST_BYTES).then_some(Lead { voters, page })
    }
}

fn lab_bytes(page: &Delta) -> usize {
    page.labs.iter().map(|lab| lab.new_bins.serialized_size() + 4 * lab.retired.len()).sum()
}
