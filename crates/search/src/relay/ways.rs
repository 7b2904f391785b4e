//! Labs that the same children offer at the same costs share a *way*.
//!
//! A gateway has thousands of labs and a few dozen ways, so it chooses a path once for each way.

use std::cell::Cell;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use spectra::LabId;

use crate::MAX_LABS;

pub(super) struct Ways {
    /// By a lab's id. A lab that has no number here is asked about by itself.
    numbers: Vec<Option<u8>>,
    count: usize,
}

impl Ways {
    pub const NONE: &Ways = &Ways { numbers: Vec::new(), count: 0 };

    /// Labs with equal `paths` get the same number, for as long as there are numbers.
    pub fn of<Paths: Hash + Eq>(labs: impl Iterator<Item = (LabId, Paths)>) -> Ways {
        let (mut known, mut numbers) = (FxHashMap::default(), Vec::new());
        for (lab, paths) in labs {
            let (place, next) = (lab.0 as usize, known.len());
            if place < MAX_LABS {
                numbers.resize(numbers.len().max(place + 1), None);
                numbers[place] = u8::try_from(*known.entry(paths).or_insert(next)).ok();
            }
        }
        Ways { numbers, count: known.len().min(1 << u8::BITS) }
    }

    /// Puts `question` only for the first lab of each way.
    pub fn remember<Answer: Copy>(
        &self,
        question: impl Fn(LabId) -> Answer,
    ) -> impl Fn(LabId) -> Answer {
        let answers = vec![Cell::new(None); self.count];
        move |lab| {
            let Some(&Some(way)) = self.numbers.get(lab.0 as usize) else { return question(lab) };
            let known = &answers[usize::from(way)];
            known.get().unwrap_or_else(|| {
                let answer = question(lab);
                known.set(Some(answer));
                answer
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::relay::child::Child;
    use crate::relay::children::Children;
    use crate::{ChildId, GuardedSearches, Route};

    proptest! {
        #[test]
        fn each_lab_gets_the_path_that_it_would_get_alone(
            changes in vec((0..3u64, vec((0..4usize, any::<[bool; 2]>()), 0..90), 0..400u32), 1..9),
        ) {
            let (mut children, now) = (Children::default(), Instant::now());
            (0..3).for_each(|id| children.insert(ChildId(id), Child::new((), Duration::ZERO, now)));
            for (id, offers, shunned) in changes {
                let routes = offers.into_iter().zip(0..).map(|((cost, [is_abroad, blocks]), lab)| {
                    let guard = if blocks { GuardedSearches::Any } else { GuardedSearches::None };
                    Route { is_abroad, guard, ..Route::new(LabId(lab), [0, 0, 1, Route::DOWN][cost]) }
                });
                children.set_routes(ChildId(id), routes.collect());
                let shunned = (shunned < 90).then_some((LabId(shunned), now));
                children.get_mut(ChildId(id)).unwrap().shunned_until = shunned.into_iter().collect();
                let alone = |lab| (children.best(lab, |_| true), children.round_trip_toward(lab));
                let together = children.for_each_way(alone);
                prop_assert!((0..91).map(LabId).all(|lab| together(lab) == alone(lab)));
            }
        }
    }
}
