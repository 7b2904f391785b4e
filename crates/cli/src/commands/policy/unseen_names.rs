//! Noticing a misspelt name in a block, which would block nobody.
//!
//! The names are compared with the lab's own log of searches. Asking the directory would tell it
//! whom the lab blocks.

use std::collections::BTreeSet;
use std::time::Duration;

use api::PolicyChange;
use client::Lab;
use client::report::printable;

/// The block is in force already, so a slow disk must not hold the command up for long.
const PATIENCE: Duration = Duration::from_secs(10);
const MOST_OFFERED: usize = 3;
/// Of Jaro's similarity, from 0 to 1.
const LEAST_SIMILARITY: f64 = 0.7;
const ADVICE: &str = "A misspelt name blocks nobody. `spectramesh lab log` shows who has searched. If you are sure of the spelling, add --ahead.";

/// Nothing if the lab has seen everybody whom the change names.
pub async fn warning(lab: &Lab, change: &PolicyChange) -> Option<String> {
    if change.researchers.is_empty() && change.groups.is_empty() {
        return None;
    }
    let Ok(Ok(seen)) = tokio::time::timeout(PATIENCE, lab.seen_names()).await else {
        return Some(format!(
            "the block is saved, but the lab does not say which names it has seen. {ADVICE}"
        ));
    };
    let kinds = [
        ("researcher", &change.researchers, &seen.researchers),
        ("group", &change.groups, &seen.groups),
    ];
    let mut unseen = Vec::new();
    for (kind, blocked, seen) in kinds {
        for name in blocked.keys().filter(|name| !seen.contains(*name)) {
            let mut offers = Vec::new();
            for (kind, _, seen) in kinds {
                offers.extend(nearest(name, seen).map(|near| format!("{kind} {near}")));
            }
            unseen.push(match offers.is_empty() {
                true => format!("{kind} {name}"),
                false => format!("{kind} {name} (did you mean {}?)", offers.join(" or ")),
            });
        }
    }
    let listed = unseen.join(", ");
    (!unseen.is_empty()).then(|| {
        format!(
            "the block is saved, but this node has seen no search by {}. {ADVICE}",
            printable(&listed)
        )
    })
}

fn nearest<'a>(
    name: &str,
    seen: &'a BTreeSet<String>,
) -> impl Iterator<Item = &'a String> + use<'a> {
    let name = name.to_lowercase();
    let rated = seen.iter().map(|other| (strsim::jaro(&name, &other.to_lowercase()), other));
    let mut near = Vec::from_iter(rated.filter(|it| it.0 >= LEAST_SIMILARITY));
    near.sort_by(|a, b| b.0.total_cmp(&a.0));
    near.into_iter().take(MOST_OFFERED).map(|it| it.1)
}
