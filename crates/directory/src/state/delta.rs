//! Pages of changes. A page costs what it holds, however large the state.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use net::Identity;

use super::{State, Subject};
use crate::{Cursor, Delta, LabUpdate, Loss, News, ResearcherUpdate, Revocation};

/// What an update weighs without its bins and its lists, roughly.
const UPDATE_BYTES: usize = 128;

/// What one revision stands for.
enum Change<'a> {
    Of(&'a Subject),
    Revoked(&'a Revocation),
}

impl State {
    /// The changes after `revision`, oldest first, until they pass `budget` bytes.
    pub fn changes_since(&self, revision: u64, budget: usize) -> Delta {
        let mut delta = Delta { cursor: self.cursor(), complete: true, ..Delta::default() };
        let mut labs = BTreeMap::<_, LabUpdate>::new();
        let mut spent = 0;
        for (changed_at, change) in self.changes_after(revision) {
            if spent > budget {
                (delta.cursor.revision, delta.complete) = (changed_at - 1, false);
                break;
            }
            match change {
                Change::Revoked(revocation) => spent += self.sealed_size(changed_at, revocation),
                Change::Of(Subject::Lab(id)) => {
                    let lab = &self.labs[id];
                    let step = lab.steps.iter().find(|step| step.revision == changed_at);
                    let update = lab.update_at(*id, step.expect("a change names its step"));
                    spent += UPDATE_BYTES + update.contact.len();
                    spent += update.new_bins.serialized_size() + 4 * update.retired.len();
                    update.join(&mut labs);
                }
                Change::Of(Subject::Researcher(name)) => {
                    let researcher = &self.researchers[name];
                    spent +=
                        UPDATE_BYTES + researcher.groups.iter().map(String::len).sum::<usize>();
                    delta.researchers.push(ResearcherUpdate {
                        name: name.clone(),
                        token_hash: researcher.token_hash,
                        revoked: researcher.revoked,
                        groups: researcher.groups.iter().cloned().collect(),
                    });
                }
            }
        }
        delta.labs = labs.into_values().collect();
        let page = (Excluded(revision.min(delta.cursor.revision)), Included(delta.cursor.revision));
        delta.revocations = self.sealed_in(page, |_| true);
        delta
    }

    fn changes_after(&self, revision: u64) -> impl Iterator<Item = (u64, Change<'_>)> {
        let later = (Excluded(revision), Unbounded);
        let mut subjects = self.changes.range(later).peekable();
        let mut revocations = self.revocations.made_in(later).peekable();
        std::iter::from_fn(move || {
            let next_subject = subjects.peek().map_or(u64::MAX, |(at, _)| **at);
            match revocations.next_if(|(at, _)| *at < next_subject) {
                Some((at, revocation)) => Some((at, Change::Revoked(revocation))),
                None => subjects.next().map(|(at, subject)| (*at, Change::Of(subject))),
            }
        })
    }

    /// Those that have left or were revoked too.
    pub fn lab_count(&self) -> usize {
        self.labs.len()
    }

    /// Whether a node at `cursor` has seen revisions that this state lacks. A replica compares the
    /// cursor's entry too.
    pub fn lacks(&self, cursor: Cursor) -> bool {
        self.eras.have_lost(cursor) || cursor.revision > self.revision
    }

    /// The state may be a moment old, so a cursor that is ahead within the era proves no loss.
    /// The replica adds the notices, which it must sign.
    pub fn news_since(&self, cursor: Cursor, has_gone_back: bool, node: &Identity) -> News {
        let seen = if has_gone_back { 0 } else { cursor.revision };
        let after = if cursor.era == self.eras.current { seen } else { 0 };
        let role = self.told_as(node.role);
        let lab = node.lab_id().and_then(|id| self.labs.get(&id));
        let is_wanted = |one: &Revocation| {
            one.concerns(role)
                || Loss::read(one).is_some_and(|(loss, _)| Some(loss.lab) == node.lab_id())
        };
        let (later, mut spent) = (self.revocations.made_in((Excluded(after), Unbounded)), 0);
        let full_at = later.filter(|(_, one)| is_wanted(one)).find_map(|(revision, one)| {
            spent += self.sealed_size(revision, one);
            (spent > News::PAGE_BYTES).then_some(revision)
        });
        let revision = full_at.unwrap_or(self.revision.max(seen));
        News {
            tree: Default::default(),
            cursor: Cursor { revision, ..self.cursor() },
            revocations: self.sealed_in((Excluded(after), Included(revision)), is_wanted),
            has_gone_back,
            withdrawn: lab.map_or(0, |lab| lab.withdrawn.len() as u32),
            retired: lab.map_or(0, |lab| lab.retired.len() as u32),
            has_left: lab.is_some_and(|lab| lab.has_left),
            notices: Vec::new(),
            roll_call: 0,
            bars: node.lab_id().map(|id| self.bar_count(id)),
        }
    }
}
