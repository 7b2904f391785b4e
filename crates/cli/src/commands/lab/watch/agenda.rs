//! Which steps of a plan are still to be taken, and in which order.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use super::pairing::Step;

const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A step holds its files' stamps, so it is taken again when they change.
#[derive(Default)]
pub struct Agenda {
    done: HashSet<Step>,
    /// When each failed step is due again, and how long the pause until then is.
    failed: HashMap<Step, (Instant, Duration)>,
}

impl Agenda {
    /// Steps that have failed come last, so that no file holds the others up.
    pub fn due(&mut self, mut plan: Vec<Step>, now: Instant) -> Vec<Step> {
        let current: HashSet<&Step> = plan.iter().collect();
        self.done.retain(|step| current.contains(step));
        self.failed.retain(|step, _| current.contains(step));
        let due_at = |step: &Step| self.failed.get(step).map(|&(due_at, _)| due_at);
        plan.retain(|step| !self.done.contains(step) && due_at(step) <= Some(now));
        plan.sort_by_cached_key(due_at);
        plan
    }

    /// Whether a step that has failed waits to be taken again.
    pub fn has_failures(&self) -> bool {
        self.failed.keys().any(|step| !self.done.contains(step))
    }

    pub fn finish(&mut self, step: Step) {
        self.done.insert(step);
    }

    pub fn reopen(&mut self, is_to_be_taken_again: impl Fn(&Step) -> bool) {
        self.done.retain(|step| !is_to_be_taken_again(step));
    }

    pub fn postpone(&mut self, step: Step, now: Instant) {
        let last_pause = self.failed.get(&step).map(|&(_, pause)| pause);
        let pause = last_pause.map_or(Duration::from_secs(1), |last| LONGEST_PAUSE.min(last * 2));
        self.failed.insert(step, (now + pause, pause));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_fails_is_taken_again_after_the_others() {
        let step = |name: &str| Step::Leave {
            file: name.into(),
            stamp: Default::default(),
            reason: String::new(),
            fate: super::super::pairing::Fate::Unused,
        };
        let (mut agenda, now) = (Agenda::default(), Instant::now());
        let plan = vec![step("failing"), step("done"), step("new")];
        agenda.postpone(step("failing"), now);
        agenda.finish(step("done"));
        assert_eq!(agenda.due(plan.clone(), now), [step("new")]);
        assert_eq!(agenda.due(plan, now + LONGEST_PAUSE), [step("new"), step("failing")]);
    }
}
