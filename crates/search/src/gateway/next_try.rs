//! Asking a batch again, when labs were missing only because their pins had just changed.

use std::sync::Arc;

use spectra::LabId;

use crate::{Answer, Batch, Member, Reason, Reply, Target};

impl Batch {
    /// The batch that may cover more labs than `answer` to this one did, if there is one.
    ///
    /// A lab that was ahead is pinned to the state that it named. It named it after the batch came,
    /// so what it has gained since then may be excused, whatever its clocks do. A lab that was behind
    /// keeps its pin, and is worth another try if that `is_new`.
    pub fn next_try(mut self, answer: &Answer, is_new: impl Fn(LabId) -> bool) -> Option<Batch> {
        let (mut is_worth_it, mut has_heard_all) = (false, true);
        for mut target in std::mem::take(&mut self.targets) {
            match answer.missing.get(&target.ordinal) {
                None => {}
                Some(&Reason::Ahead(deposits)) if self.params.excuses_nothing => {
                    let member = &mut Arc::make_mut(&mut self.roster)[usize::from(target.ordinal)];
                    let deposits = if self.params.as_of { member.deposits } else { deposits };
                    let next = answer.also_retired_by(target.ordinal);
                    let has_moved = move_pin(&mut target, member, deposits, next);
                    is_worth_it |= has_moved;
                    has_heard_all &= has_moved && next.len() < Reply::MAX_ALSO_RETIRED;
                }
                Some(Reason::Behind) if is_new(target.lab) => {
                    (is_worth_it, has_heard_all) = (true, false);
                }
                Some(&reason) => {
                    self.left_out.push((target.ordinal, reason));
                    continue;
                }
            }
            self.targets.push(target);
        }
        self.left_out.sort_by_key(|&(ordinal, _)| ordinal);
        Arc::make_mut(&mut self.params).excuses_nothing &= !has_heard_all;
        is_worth_it.then_some(self)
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
