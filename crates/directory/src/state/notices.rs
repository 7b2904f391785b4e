//! Which [notices](Notice) a node is given when it checks in.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use net::{Level, Role};
use spectra::LabId;

use super::State;
use crate::era::REMEMBERED;
use crate::keepers::is_keeper;
use crate::{
    AcceptanceNotice, Cursor, Era, Exclusion, Loss, LossMark, Losses, Notice, RetirementNotice,
    Revocation,
};

fn names_a_researcher(notice: &Notice) -> bool {
    let Notice::Removals { records, .. } = notice else { return false };
    records.iter().any(|one| match &one.revocation {
        Revocation::Excluded(subject, _) => !matches!(subject, Exclusion::Suspension(_)),
        _ => false,
    })
}

/// How many of a lab's retirements a notice leaves out, and the rest.
fn latest_of(retired: &[u32]) -> (u32, Vec<u32>) {
    let skipped = retired.len().saturating_sub(RetirementNotice::MAX_RETIRED);
    (skipped as u32, retired[skipped..].to_vec())
}

impl State {
    pub(crate) fn all_notices_since(&self, cursor: Cursor, role: Role) -> Vec<Notice> {
        let mut all =
            Vec::from_iter(self.notices_since(cursor, role).into_iter().map(Notice::Retirements));
        if self.has_keepers() {
            // A shortened notice would pass for the whole one, so a lab gets none of such a stretch.
            let removals = self.removals_after(self.noticed_by(cursor, role), role);
            all.extend(removals.filter(|notice| role != Role::Lab || !names_a_researcher(notice)));
            let is_awaited = is_keeper(role) && self.awaits_keepers();
            all.extend(is_awaited.then_some(Notice::Closed(self.eras.current)));
        }
        if is_keeper(role) {
            all.extend(self.acceptances_since(cursor).into_iter().map(Notice::Acceptance));
        }
        all
    }

    /// In a new era, gateways and aggregators get all again. Labs do not, since thousands check in at
    /// once then.
    fn noticed_by(&self, cursor: Cursor, role: Role) -> u64 {
        match role {
            _ if cursor.era == self.eras.current => cursor.revision,
            Role::Lab if cursor == Cursor::default() => self.eras.began_after(),
            Role::Lab => cursor.revision.min(self.eras.began_after()),
            _ => 0,
        }
    }

    /// One for each of the latest stretches that have such a removal, oldest first.
    fn removals_after(&self, after: u64, role: Role) -> impl Iterator<Item = Notice> {
        let takes_away = |record: &Revocation| match record {
            Revocation::Certificate(_) | Revocation::Name(..) | Revocation::Token(_) => true,
            Revocation::Excluded(subject, name) => {
                self.revocations.in_force(subject).contains(name)
            }
            _ => record.former_lab().is_some(),
        };
        let (made, mut ends) =
            (self.revocations.made_in((Excluded(after), Unbounded)), BTreeMap::new());
        for (revision, _) in made.rev().filter(|(_, record)| takes_away(record)) {
            ends.entry(revision / Notice::STRETCH).or_insert(revision);
            if ends.len() == Notice::max_stretches_at(role) {
                break;
            }
        }
        ends.into_iter().map(move |(stretch, revision)| {
            let removals = |revisions| {
                let made = self.revocations.made_in(revisions).map(|(_, record)| record);
                made.filter(|record| takes_away(record)).filter_map(|record| self.sealed(record))
            };
            let first = stretch * Notice::STRETCH;
            let before = removals(0..first).next_back().filter(|_| self.level() >= Level::THIRD);
            let (records, previous) =
                (removals(first..revision + 1).collect(), before.map(|record| record.seal));
            Notice::Removals { era: self.eras.current, revision, records, previous }
        })
    }

    /// One for each lab at which the administrator has retired a deposit since the cursor.
    pub fn notices_since(&self, cursor: Cursor, role: Role) -> Vec<RetirementNotice> {
        let after = self.noticed_by(cursor, role);
        let (made, mut labs) =
            (self.revocations.made_in((Excluded(after), Unbounded)), BTreeSet::new());
        let notices = made.rev().filter_map(|(revision, revocation)| match revocation {
            Revocation::Retirement(id, _) if labs.insert(*id) => self.notice(*id, revision),
            _ => None,
        });
        notices.collect()
    }

    /// One for each lab whose losses have changed since the cursor, if that has left none open.
    pub fn acceptances_since(&self, cursor: Cursor) -> Vec<AcceptanceNotice> {
        let after = self.noticed_by(cursor, Role::Gateway).max(self.eras.began_after());
        let made = self.revocations.made_in((Excluded(after), Unbounded));
        let latest = made.filter_map(|(revision, it)| Some((Loss::read(it)?.0.lab, revision)));
        let latest = BTreeMap::from_iter(latest).into_iter();
        latest.filter_map(|(id, revision)| self.acceptance(id, revision)).collect()
    }

    fn acceptance(&self, id: LabId, revision: u64) -> Option<AcceptanceNotice> {
        let lab = self.labs.get(&id).filter(|lab| lab.confirmed_at.is_some())?;
        let (era, losses) = (self.eras.current, self.losses_of(id));
        let mut accepted = losses.clone();
        accepted.retain(|(loss, mark)| *mark == LossMark::Accepted && loss.era == era);
        // Deposits sort first, and are not to be cut off.
        accepted.sort_by_key(|(loss, _)| loss.what);
        accepted.truncate(AcceptanceNotice::MAX_RECORDS);
        let records =
            Vec::from_iter(accepted.iter().filter_map(|(it, mark)| self.sealed(&it.record(*mark))));
        let (history, (skipped, retired)) =
            (lab.deposits.history_with(lab.published), latest_of(&lab.retired));
        let is_settled = Losses::from_iter(losses).open().next().is_none();
        (is_settled && !records.is_empty() && history.deposits == lab.published).then(|| {
            let earlier_eras = self.earlier_eras();
            AcceptanceNotice {
                lab: id,
                era,
                revision,
                earlier_eras,
                records,
                history,
                skipped,
                retired,
            }
        })
    }

    /// An era runs only once. So one whose opening the keepers have given back was over before this
    /// began, although a restore has taken it out of this history.
    fn earlier_eras(&self) -> Vec<Era> {
        let opened = self.revocations.made_in(..).rev().filter_map(|(_, record)| match record {
            Revocation::Opened(era) if !self.eras.include(*era) => Some(*era),
            _ => None,
        });
        let ended = self.eras.latest_ended().into_iter().map(|(era, _)| era);
        ended.chain(opened.take(REMEMBERED)).collect()
    }

    fn notice(&self, id: LabId, revision: u64) -> Option<RetirementNotice> {
        let lab = self.labs.get(&id).filter(|lab| !lab.revoked)?;
        let (skipped, retired) = latest_of(&lab.retired);
        let digests = retired.iter().map(|&number| Some(lab.deposits.get(number)?.digest));
        let files = RetirementNotice::hash_of(digests.collect::<Option<Vec<_>>>()?);
        Some(RetirementNotice {
            lab: id,
            era: self.eras.current,
            revision,
            skipped,
            retired,
            files,
        })
    }
}
