//! Pages of changes. A page costs what it holds, however large the state.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use net::Identity;

use super::{State, Subject};
use crate::{Cursor, Delta, LabUpdate, Loss, News, ResearcherUpdate};

/// What an update weighs without its bins and its lists, roughly.
const UPDATE_BYTES: usize = 128;

impl State {
    /// The changes after `revision`, oldest first, until they pass `budget` bytes.
    pub fn changes_since(&self, revision: u64, budget: usize) -> Delta {
        let mut delta = Delta { cursor: self.cursor(), complete: true, ..Delta::default() };
        let mut labs = BTreeMap::<_, LabUpdate>::new();
        let mut spent = 0;
        for (&changed_at, subject) in self.changes.range((Excluded(revision), Unbounded)) {
            if spent > budget {
                (delta.cursor.revision, delta.complete) = (changed_at - 1, false);
                break;
            }
            spent += UPDATE_BYTES;
            match subject {
                Subject::Lab(id) => {
                    let lab = &self.labs[id];
                    let step = lab.steps.iter().find(|step| step.revision == changed_at);
                    let mut update = lab.update_at(*id, step.expect("a change names its step"));
                    spent += update.new_bins.serialized_size() + 4 * update.retired.len();
                    if let Some(mut earlier) = labs.remove(id) {
                        earlier.new_bins.union_with(&update.new_bins);
                        update.new_bins = earlier.new_bins;
                    }
                    labs.insert(*id, update);
                }
                Subject::Researcher(name) => {
                    let researcher = &self.researchers[name];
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
        let lab = node.lab_id().and_then(|id| self.labs.get(&id));
        News {
            tree: Default::default(),
            cursor: Cursor { revision: self.revision.max(seen), ..self.cursor() },
            revocations: self.sealed_in((Excluded(after), Unbounded), |one| {
                one.concerns(node.role)
                    || Loss::read(one).is_some_and(|(loss, _)| Some(loss.lab) == node.lab_id())
            }),
            has_gone_back,
            withdrawn: lab.map_or(0, |lab| lab.withdrawn.len() as u32),
            retired: lab.map_or(0, |lab| lab.retired.len() as u32),
            has_left: lab.is_some_and(|lab| lab.has_left),
            notices: Vec::new(),
            roll_call: 0,
        }
    }
}
