//! Which [notices](RetirementNotice) a node is given when it checks in.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use net::Role;
use spectra::LabId;

use super::State;
use crate::{Cursor, RetirementNotice, Revocation};

impl State {
    /// One for each lab at which the administrator has retired a deposit since the cursor. In a new
    /// era, gateways and aggregators get all again. Labs do not, since thousands check in at once then.
    pub fn notices_since(&self, cursor: Cursor, role: Role) -> Vec<RetirementNotice> {
        let after = match role {
            _ if cursor.era == self.eras.current => cursor.revision,
            Role::Lab if cursor == Cursor::default() => self.eras.began_after(),
            Role::Lab => cursor.revision.min(self.eras.began_after()),
            _ => 0,
        };
        let (made, mut labs) =
            (self.revocations.made_in((Excluded(after), Unbounded)), BTreeSet::new());
        let notices = made.rev().filter_map(|(revision, revocation)| match revocation {
            Revocation::Retirement(id, _) if labs.insert(*id) => self.notice(*id, revision),
            _ => None,
        });
        notices.collect()
    }

    fn notice(&self, id: LabId, revision: u64) -> Option<RetirementNotice> {
        let lab = self.labs.get(&id).filter(|lab| !lab.revoked)?;
        let skipped = lab.retired.len().saturating_sub(RetirementNotice::MAX_RETIRED);
        let retired = lab.retired[skipped..].to_vec();
        let digests = retired.iter().map(|&number| Some(lab.deposits.get(number)?.digest));
        let files = RetirementNotice::hash_of(digests.collect::<Option<Vec<_>>>()?);
        let (era, skipped) = (self.eras.current, skipped as u32);
        Some(RetirementNotice { lab: id, era, revision, skipped, retired, files })
    }
}
