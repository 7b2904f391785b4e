//! Asking again the labs that were missing only because their pins had just changed.

use std::sync::Arc;

use spectra::{LabId, SearchOptions};

use crate::protocol::hits::TopKMerger;
use crate::{Answer, Batch, Member, Reason, Reply, Target};

impl Batch {
    /// The batch for those labs that `answer` lacks and may yet get, if there are any. Its own answer
    /// means nothing until it has been [added](Answer::add_next_try) to that one.
    ///
    /// A lab that was ahead is pinned to the state that it named. It named it after the batch came,
    /// so what it has gained since then may be excused, whatever its clocks do. A lab that was behind
    /// keeps its pin, and is worth another try if that `is_new`.
    pub fn next_try(mut self, answer: &Answer, is_new: impl Fn(LabId) -> bool) -> Option<Batch> {
        let mut has_heard_all = true;
        self.targets.retain_mut(|target| match answer.missing.get(&target.ordinal) {
            Some(&Reason::Ahead(deposits)) if !self.params.has_fresh_pins => {
                let member = &mut Arc::make_mut(&mut self.roster)[usize::from(target.ordinal)];
                let deposits = if self.params.as_of { member.deposits } else { deposits };
                let next = answer.also_retired_by(target.ordinal);
                let has_moved = move_pin(target, member, deposits, next);
                has_heard_all &= !has_moved || next.len() < Reply::MAX_ALSO_RETIRED;
                has_moved
            }
            Some(Reason::Behind) if is_new(target.lab) => {
                has_heard_all = false;
                true
            }
            _ => false,
        });
        let is_asked =
            |ordinal| self.targets.binary_search_by_key(ordinal, |it| it.ordinal).is_ok();
        let left_out = answer.missing.iter().filter(|(ordinal, _)| !is_asked(ordinal));
        self.left_out = left_out.map(|(&ordinal, &reason)| (ordinal, reason)).collect();
        self.ruled_out.clear();
        Arc::make_mut(&mut self.params).has_fresh_pins |= has_heard_all;
        (!self.targets.is_empty()).then_some(self)
    }
}

impl Answer {
    /// No lab was searched for both, so the best of their hits are the top k over all their labs.
    pub fn add_next_try(&mut self, next: Answer, options: &SearchOptions) {
        let earlier = std::mem::replace(self, next);
        let mut hits = TopKMerger::default();
        hits.add(earlier.hits, options);
        hits.add(std::mem::take(&mut self.hits), options);
        self.hits = hits.take(options);
        self.counts.extend(earlier.counts);
    }
}

/// Says whether the lab's word was news, and made sense.
fn move_pin(target: &mut Target, member: &mut Member, deposits: u32, next: &[u32]) -> bool {
    if !next.is_empty() {
        let Some(longer) = member.retired.followed_by(next) else { return false };
        member.retired = longer;
    }
    let before = target.pin;
    member.deposits = member.deposits.max(deposits);
    (target.pin.deposits, target.pin.retired) = (member.deposits, member.retired.len() as u32);
    target.retired_checksum = member.retired.checksum();
    target.pin != before
}
