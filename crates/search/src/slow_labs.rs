//! What a gateway knows of which labs are slow, from the answers that lacked them.

use rustc_hash::FxHashMap;
use spectra::LabId;

use crate::{Answer, Reason, Target};

/// A lab's shed share is an average over about so many batches.
const RECENT_BATCHES: f32 = 32.0;
/// Below this share a lab is forgotten, some sixty batches after the one that it shed.
const FORGOTTEN_BELOW: f32 = 0.005;
/// A lab that sheds more than this has little coverage to lose by a short time-out.
const VERY_SLOW_FROM: f32 = 0.25;
/// Among this many very slow labs, one is late for nearly every batch. Fewer are waited for.
const MANY: usize = 16;
/// In a large mesh they must also be one lab in this many, since some are always stalled.
const MANY_ONE_IN: usize = 40;

/// The share of recent batches that each lab has shed or been stalled for, if any.
#[derive(Default)]
pub(crate) struct SlowLabs(FxHashMap<LabId, f32>);

impl SlowLabs {
    pub fn contains(&self, lab: LabId) -> bool {
        self.0.contains_key(&lab)
    }

    pub fn note(&mut self, answer: &Answer) {
        for (&ordinal, &reason) in &answer.missing {
            let lab = answer.roster[usize::from(ordinal)].id;
            // A lab with very little CPU stalls again and again, before its leaf can shed for it.
            if matches!(reason, Reason::Overloaded | Reason::Stalled) {
                *self.0.entry(lab).or_default() += 1.0 / RECENT_BATCHES;
            } else if let Some(share) = self.0.get_mut(&lab) {
                // A lab that is missing for another reason has shown nothing, so this undoes the decay.
                *share /= 1.0 - 1.0 / RECENT_BATCHES;
            }
        }
        self.0.retain(|_, share| {
            *share *= 1.0 - 1.0 / RECENT_BATCHES;
            *share >= FORGOTTEN_BELOW
        });
    }

    /// Marks the labs that their leaves should wait for only briefly, unless they are most of what
    /// the batch asks for.
    pub fn mark(&self, targets: &mut [Target]) {
        if self.0.len() < MANY {
            return;
        }
        let is_very_slow = |target: &Target| self.0.get(&target.lab) >= Some(&VERY_SLOW_FROM);
        let count = targets.iter().filter(|target| is_very_slow(target)).count();
        if (MANY.max(targets.len() / MANY_ONE_IN)..=targets.len() / 2).contains(&count) {
            targets.iter_mut().for_each(|target| target.is_slow = is_very_slow(target));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Member, Pin};

    /// An answer from 40 labs, of which the first few are missing.
    fn lacking(labs: u16, reason: Reason) -> Answer {
        let member = |number| Member {
            id: LabId(number),
            name: "".into(),
            contact: "".into(),
            deposits: 0,
            retired: [].into(),
            latest: [].into(),
            is_confirmed: true,
        };
        Answer {
            counts: Default::default(),
            roster: Arc::new((0..40).map(member).collect()),
            missing: (0..labs).map(|ordinal| (ordinal, reason)).collect(),
            hits: Default::default(),
            latency: None,
        }
    }

    #[test]
    fn labs_are_marked_while_many_shed_much_and_being_left_out_does_not_clear_them() {
        let mut slow_labs = SlowLabs::default();
        let mut marked_after = |labs, reason| {
            (0..100).for_each(|_| slow_labs.note(&lacking(labs, reason)));
            let target = |ordinal: u16| Target::new(LabId(ordinal.into()), ordinal, Pin::default());
            let mut targets: Vec<Target> = (0..40).map(target).collect();
            slow_labs.mark(&mut targets);
            targets.iter().filter(|target| target.is_slow).count()
        };
        assert_eq!(marked_after(20, Reason::Suspended), 0);
        assert_eq!(marked_after(3, Reason::Overloaded), 0);
        assert_eq!(marked_after(20, Reason::Overloaded), 20);
        assert_eq!(marked_after(20, Reason::Excluded), 20);
        assert_eq!(marked_after(30, Reason::Overloaded), 0);
        assert_eq!(marked_after(0, Reason::Overloaded), 0);
        assert_eq!(marked_after(18, Reason::Stalled), 18);
    }
}
