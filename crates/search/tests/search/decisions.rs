//! How the nodes of a lab merge their curators' decisions.

use std::collections::BTreeSet;

use proptest::prelude::*;
use spectramesh_search::Permission::{Blocked, Standard, Trusted};
use spectramesh_search::{Decisions, Permission, PolicyEdit};

const NAMES: [&str; 2] = ["ada", "bo"];
const STRICTEST_FIRST: [Option<Permission>; 4] =
    [Some(Blocked), None, Some(Standard), Some(Trusted)];

fn give(name: &str, permission: Option<Permission>) -> PolicyEdit {
    PolicyEdit { researchers: [(name.into(), permission)].into(), ..PolicyEdit::default() }
}

#[test]
fn changes_to_different_settings_are_all_kept() {
    let edits = [
        give("ada", Some(Blocked)),
        PolicyEdit { daily_budget: Some(500), ..PolicyEdit::default() },
        PolicyEdit { everyone: Some(Trusted), ..PolicyEdit::default() },
        PolicyEdit { groups: [("ada".into(), Some(Trusted))].into(), ..PolicyEdit::default() },
    ];
    let apart = edits.iter().zip(["a", "b", "c", "d"]);
    let apart = apart.map(|(edit, author)| Decisions::default().edited(edit, author));
    let policy = apart.reduce(|all, one| all.merged(&one)).unwrap().policy(Standard);
    assert!(edits.iter().all(|edit| edit.holds_in(&policy)), "{policy:?}");
    assert!(!edits.iter().any(|edit| edit.holds_in(&Decisions::default().policy(Standard))));
}

#[derive(Clone, Debug)]
enum Step {
    Edit { name: usize, strictness: usize },
    HearFrom(usize),
    Restore(prop::sample::Index),
}

fn steps() -> impl Strategy<Value = Vec<(usize, Step)>> {
    let step = prop_oneof![
        3 => (0..2usize, 0..4usize).prop_map(|(name, strictness)| Step::Edit { name, strictness }),
        3 => (0..3usize).prop_map(Step::HearFrom),
        1 => any::<prop::sample::Index>().prop_map(Step::Restore),
    ];
    prop::collection::vec((0..3usize, step), 0..40)
}

proptest! {
    /// The model keeps every edit for ever, with the edits that its node had seen.
    #[test]
    fn only_an_edit_that_has_seen_another_replaces_it(steps in steps()) {
        let mut nodes: [(Decisions, BTreeSet<usize>); 3] = Default::default();
        let (mut backups, mut edits) = (vec![nodes[0].clone()], Vec::new());
        let mut authors = ["a", "b", "c"].map(String::from);
        for (node, step) in steps {
            let (own, mut known) = nodes[node].clone();
            nodes[node] = match step {
                Step::Edit { name, strictness } => {
                    edits.push((name, strictness, known.clone()));
                    known.insert(edits.len() - 1);
                    let edit = give(NAMES[name], STRICTEST_FIRST[strictness]);
                    (own.edited(&edit, &authors[node]), known)
                }
                Step::HearFrom(peer) => {
                    let (theirs, they_know) = &nodes[peer];
                    prop_assert_eq!(own.merged(theirs), theirs.merged(&own));
                    prop_assert_eq!(own.includes(theirs), known.is_superset(they_know));
                    (own.merged(theirs), &known | they_know)
                }
                Step::Restore(backup) => {
                    authors[node].push('+');
                    backup.get(&backups).clone()
                }
            };
            backups.push(nodes[node].clone());

            let (decisions, known) = &nodes[node];
            let policy = decisions.policy(Standard);
            for (place, name) in NAMES.into_iter().enumerate() {
                let on_it = known.iter().filter(|edit| edits[**edit].0 == place);
                let is_replaced = |edit| on_it.clone().any(|later| edits[*later].2.contains(edit));
                let standing = on_it.clone().filter(|edit| !is_replaced(*edit));
                let strictest = standing.map(|edit| edits[*edit].1).min();
                let expected = strictest.and_then(|strictness| STRICTEST_FIRST[strictness]);
                prop_assert_eq!(policy.researchers.get(name).copied(), expected);
            }
        }
    }
}
