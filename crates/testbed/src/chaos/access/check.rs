//! One lab's answers and declines, held against its changes of policy and its budget.

use api::{DeclineCause, Permission};

use super::{AccessRecord, BUDGET, Change, Search, SearchOutcome};
use crate::chaos::history::Blow;
use crate::chaos::schedule::Harm;
use crate::checker::{Promise, Violation};

pub fn violations(record: &AccessRecord, lab: &str, blows: &[Blow]) -> Vec<Violation> {
    let blows: Vec<_> = blows.iter().filter(|blow| blow.lab == Some(record.lab)).collect();
    let mut found = against_policy(record);
    if !record.passed_midnight {
        found.extend(against_budget(record, &blows));
    }
    found.into_iter().map(|detail| Promise::Access.broken(format!("{lab} {detail}"))).collect()
}

/// Stricter than the promise's 10 s: once a change is confirmed, the one before counts no more.
fn against_policy(record: &AccessRecord) -> Vec<String> {
    let mut found = Vec::new();
    for search in &record.searches {
        let may_hold = |&(place, change): &(usize, &Change)| {
            let next = record.changes.get(place + 1);
            change.during.start <= search.during.end
                && next.is_none_or(|next| search.during.start <= next.during.end)
        };
        let changes = record.changes.iter().enumerate().filter(may_hold);
        let possible: Vec<_> = changes.map(|(_, change)| change.permission).collect();
        if !possible.iter().any(|&permission| fits(search, permission)) {
            found.push(format!("{} under {possible:?}", describe(search)));
        }
    }
    let unfitting = record.budgeted_searches.iter().filter(|one| !fits(one, Permission::Standard));
    found.extend(unfitting.map(|search| format!("{} for an allowed researcher", describe(search))));
    found
}

fn fits(search: &Search, permission: Permission) -> bool {
    let is_allowed = permission == Permission::Standard && search.is_standard;
    match search.outcome {
        SearchOutcome::Unknown => true,
        SearchOutcome::Answered => is_allowed || permission == Permission::Trusted,
        SearchOutcome::Declined(DeclineCause::Budget) => is_allowed,
        SearchOutcome::Declined(DeclineCause::Sightings) => false,
        SearchOutcome::Declined(DeclineCause::Access) => permission == Permission::Blocked,
        SearchOutcome::Declined(DeclineCause::Options) => {
            permission == Permission::Standard && !search.is_standard
        }
    }
}

/// A budget this small is saved and passed on after each search, so a fault can forget only the
/// search under way, or leave its hedge without a refund. A fault that takes the only record of the
/// use, or keeps a lab's nodes from each other, can cost a whole budget.
fn against_budget(record: &AccessRecord, blows: &[&Blow]) -> Vec<String> {
    let (mut found, mut answered) = (Vec::new(), 0);
    for (search, sent) in record.budgeted_searches.iter().zip(1..) {
        let earlier = blows.iter().filter(|blow| blow.during.start <= search.during.end);
        let forgettable = earlier.clone().map(|blow| match blow.fault.harm {
            harm if harm.spoils_disk() && blow.is_outage => BUDGET,
            Harm::Cut(..) if record.nodes > 1 => BUDGET,
            _ => 1,
        });
        let unrefunded = if record.nodes > 1 { earlier.count() as u64 + 1 } else { 0 };
        answered += u64::from(search.outcome == SearchOutcome::Answered);
        let is_wrong = match search.outcome {
            SearchOutcome::Answered => answered > BUDGET + forgettable.sum::<u64>(),
            SearchOutcome::Declined(DeclineCause::Budget) => sent + unrefunded <= BUDGET,
            _ => false,
        };
        found.extend(is_wrong.then(|| {
            format!(
                "{}, with {answered} of {sent} answered and a budget of {BUDGET}",
                describe(search)
            )
        }));
    }
    found
}

fn describe(Search { is_standard, during, outcome }: &Search) -> String {
    let kind = if *is_standard { "standard" } else { "non-standard" };
    format!("gave {outcome:?} for a {kind} search during {during:.3?}")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::SearchOutcome::{Answered, Declined};
    use super::*;

    fn search(second: u64, outcome: SearchOutcome) -> Search {
        let at = Duration::from_secs(second);
        Search { is_standard: true, during: at..at, outcome }
    }

    #[test]
    fn either_policy_may_hold_only_while_a_change_is_unconfirmed() {
        let blocked = Declined(DeclineCause::Access);
        for (second, outcome, expected) in [
            (5, blocked, 1),
            (15, blocked, 0),
            (15, Answered, 0),
            (25, Answered, 1),
            (25, blocked, 0),
        ] {
            let changes = [(Permission::Trusted, 0, 0), (Permission::Blocked, 10, 20)].map(
                |(permission, from, to)| Change {
                    permission,
                    during: Duration::from_secs(from)..Duration::from_secs(to),
                },
            );
            let (changes, searches) = (changes.into(), vec![search(second, outcome)]);
            let record = AccessRecord { changes, searches, ..Default::default() };
            assert_eq!(violations(&record, "lab", &[]).len(), expected, "{second} {outcome:?}");
        }
    }

    #[test]
    fn without_faults_exactly_the_budget_is_answered() {
        for (answered, expected) in [(BUDGET - 1, 1), (BUDGET, 0), (BUDGET + 1, 1)] {
            let outcome = |n| if n < answered { Answered } else { Declined(DeclineCause::Budget) };
            let budgeted_searches = (0..2 * BUDGET).map(|n| search(n, outcome(n))).collect();
            let record = AccessRecord { nodes: 1, budgeted_searches, ..Default::default() };
            assert_eq!(violations(&record, "lab", &[]).len(), expected, "{answered}");
        }
    }
}
