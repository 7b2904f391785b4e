//! How long a queue a researcher may build, given who else uses the labs.
//!
//! Whoever comes next shares a lab with all that is queued for it. A request
//! with a long deadline therefore counts as having no more time than the other researchers have
//! lately had. Its own deadline is unchanged, and once it is sent it may take all of it.

use std::time::{Duration, Instant};

use compact_str::CompactString;

use super::backlog::USUAL_BUDGET;
use crate::tuning::ms;

/// Budgets are told apart by how often they double the usual one, up to so many times. A queue that
/// was measured against more would answer a cut too slowly, and keep a newcomer out for long.
const DOUBLINGS: usize = 4;
pub(crate) const LONGEST_BUDGET: Duration = USUAL_BUDGET.saturating_mul(1 << DOUBLINGS);
/// From here on a budget is long. No batch with the usual deadline has that much.
pub(crate) const LONG_BUDGET: Duration = USUAL_BUDGET.saturating_mul(2);
const REMEMBERED_FOR: Duration = ms(600_000);
/// A batch that was let in before a newcomer came has sent its second wave by then.
const NOTICE: Duration = ms(1000);

/// Who has lately asked a leaf's labs, for each length of budget.
#[derive(Default)]
pub(crate) struct Company([Option<Askers>; DOUBLINGS]);

struct Askers {
    since: Instant,
    latest: (CompactString, Instant),
    /// When anybody but the latest researcher last asked.
    other: Option<Instant>,
}

impl Company {
    /// Notes a request, and returns the time against which its wait is measured.
    pub fn bearable(&mut self, researcher: &str, budget: Duration, now: Instant) -> Duration {
        let length = |doublings: usize| USUAL_BUDGET * (1 << doublings);
        let own = (0..DOUBLINGS).take_while(|&fewer| length(fewer + 1) <= budget).count();
        if let Some(askers) = self.0.get_mut(own) {
            Askers::note(askers, researcher, now);
        }
        let shortest = self.0[..own].iter().position(|askers| {
            askers.as_ref().is_some_and(|it| it.include_other_than(researcher, now))
        });
        shortest.map_or(budget.min(LONGEST_BUDGET), length)
    }
}

impl Askers {
    fn note(askers: &mut Option<Askers>, researcher: &str, now: Instant) {
        askers.take_if(|it| now - it.latest.1 > REMEMBERED_FOR);
        let latest = (researcher.into(), now);
        let Some(askers) = askers else {
            return *askers = Some(Askers { since: now, latest, other: None });
        };
        let (before, asked) = std::mem::replace(&mut askers.latest, latest);
        if before != researcher {
            askers.other = Some(asked);
        }
    }

    fn include_other_than(&self, researcher: &str, now: Instant) -> bool {
        let asked = if self.latest.0 == researcher { self.other } else { Some(self.latest.1) };
        now - self.since >= NOTICE && asked.is_some_and(|at| now - at <= REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_budget_counts_as_the_shortest_that_somebody_else_has_lately_had() {
        let (mut company, start) = (Company::default(), Instant::now());
        let mut ask = |researcher, budget, second: u64| {
            company.bearable(researcher, ms(budget), start + ms(1000 * second)).as_millis()
        };
        assert_eq!([ask("a", 900, 0), ask("a", 4000, 2), ask("a", 60_000, 4)], [900, 4000, 9600]);
        assert_eq!([ask("b", 800, 6), ask("a", 900, 8), ask("a", 60_000, 10)], [800, 900, 600]);
        assert_eq!([ask("b", 3000, 700), ask("a", 60_000, 700)], [3000, 9600]);
        assert_eq!([ask("a", 60_000, 702), ask("b", 60_000, 702)], [2400, 9600]);
        // A short request of one's own hides nobody.
        assert_eq!([ask("a", 900, 2000), ask("b", 3000, 2002)], [900, 600]);
        assert_eq!(ask("a", 60_000, 2004), 2400);
    }
}
