//! The curators' decisions, from which a lab's policy follows, and how its nodes merge them.
//!
//! Each setting is a multi-value register. A decision replaces those on the same setting that its
//! node had seen, and no others. Where that leaves several, the strictest counts. No clock is read.

use std::collections::{BTreeMap, BTreeSet};

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use super::{Permission, Policy};

/// What a curator asks for. A name with `None` loses its entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PolicyEdit {
    pub everyone: Option<Permission>,
    pub daily_budget: Option<u64>,
    pub groups: BTreeMap<CompactString, Option<Permission>>,
    pub researchers: BTreeMap<CompactString, Option<Permission>>,
    /// The edits that came before the curator asked. Without it, that is all of them.
    pub based_on: Option<PolicyVersion>,
}

impl PolicyEdit {
    /// Whether `policy` says all that this edit asks for.
    pub fn holds_in(&self, policy: &Policy) -> bool {
        let lists = [(&self.groups, &policy.groups), (&self.researchers, &policy.researchers)];
        self.everyone.is_none_or(|everyone| everyone == policy.everyone)
            && self.daily_budget.is_none_or(|budget| Some(budget) == policy.daily_budget)
            && lists.iter().all(|(asked, entries)| {
                asked.iter().all(|(name, given)| entries.get(name) == given.as_ref())
            })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Decision<T> {
    author: CompactString,
    number: u64,
    /// `None` for an entry that was removed.
    value: Option<T>,
}

/// The decisions on one setting that nothing has replaced.
type Setting<T> = BTreeSet<Decision<T>>;
type List = BTreeMap<CompactString, Setting<Permission>>;

/// Which edits a node has seen: the number of each author's latest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PolicyVersion(pub BTreeMap<CompactString, u64>);

impl PolicyVersion {
    /// Whether every edit of `other` is among these.
    pub fn includes(&self, other: &PolicyVersion) -> bool {
        other.0.iter().all(|(author, number)| self.0.get(author) >= Some(number))
    }
}

/// All that one node knows of its curators' decisions. Nodes that have merged the same edits have
/// the same policy, whatever the order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decisions {
    /// A decision that is within this and is not held has been replaced.
    seen: PolicyVersion,
    everyone: Setting<Permission>,
    daily_budget: Setting<u64>,
    groups: List,
    researchers: List,
}

impl Decisions {
    /// A whole policy as one edit. It replaces any other by that author with a lower number.
    pub fn of_whole(policy: Policy, author: &str, number: u64) -> Decisions {
        let Policy { everyone, daily_budget, groups, researchers } = policy;
        let [groups, researchers] = [groups, researchers]
            .map(|list| list.into_iter().map(|(name, given)| (name, Some(given))).collect());
        let edit = PolicyEdit {
            everyone: Some(everyone),
            daily_budget,
            groups,
            researchers,
            based_on: None,
        };
        Decisions::default().with_edit(&edit, author, number)
    }

    /// These decisions, and then `edit`. An author must never forget its own edits, so a node takes
    /// a new name whenever it starts: its file may have come from a backup.
    pub fn edited(&self, edit: &PolicyEdit, author: &str) -> Decisions {
        self.clone().with_edit(edit, author, self.latest_of(author).saturating_add(1))
    }

    /// Whether `edit` would loosen a decision that it is not based on. An edit that was held up on
    /// its way must not.
    pub fn have_overtaken(&self, edit: &PolicyEdit) -> bool {
        let Some(known) = &edit.based_on else { return false };
        let is_stricter = |setting: &Setting<Permission>, asked| {
            later_than(known, setting).any(|value| looseness(value) < looseness(asked))
        };
        let lists = [(&edit.groups, &self.groups), (&edit.researchers, &self.researchers)];
        edit.everyone.is_some() && is_stricter(&self.everyone, edit.everyone)
            || later_than(known, &self.daily_budget).any(|budget| budget < edit.daily_budget)
            || lists.iter().any(|(asked, list)| {
                asked
                    .iter()
                    .any(|(name, given)| list.get(name).is_some_and(|it| is_stricter(it, *given)))
            })
    }

    fn with_edit(mut self, edit: &PolicyEdit, author: &str, number: u64) -> Decisions {
        fn only<T: Ord>(author: &str, number: u64, value: Option<T>) -> Setting<T> {
            [Decision { author: author.into(), number, value }].into()
        }
        self.seen.0.insert(author.into(), number);
        if edit.everyone.is_some() {
            self.everyone = only(author, number, edit.everyone);
        }
        if edit.daily_budget.is_some() {
            self.daily_budget = only(author, number, edit.daily_budget);
        }
        let decide = |(name, given): (&CompactString, &Option<Permission>)| {
            (name.clone(), only(author, number, *given))
        };
        self.groups.extend(edit.groups.iter().map(decide));
        self.researchers.extend(edit.researchers.iter().map(decide));
        self
    }

    /// What two nodes know together. It is commutative, associative and idempotent.
    pub fn merged(&self, other: &Decisions) -> Decisions {
        let both = [self, other];
        let list = |lists: [&List; 2]| -> List {
            let none = Setting::new();
            let names: BTreeSet<_> = lists.into_iter().flat_map(List::keys).collect();
            let of = |name| standing(both, lists.map(|list| list.get(name).unwrap_or(&none)));
            let merged = names.into_iter().map(|name| (name.clone(), of(name)));
            merged.filter(|(_, setting)| !setting.is_empty()).collect()
        };
        let latest = |author| self.latest_of(author).max(other.latest_of(author));
        let authors = self.seen.0.keys().chain(other.seen.0.keys());
        Decisions {
            seen: PolicyVersion(authors.map(|author| (author.clone(), latest(author))).collect()),
            everyone: standing(both, both.map(|one| &one.everyone)),
            daily_budget: standing(both, both.map(|one| &one.daily_budget)),
            groups: list(both.map(|one| &one.groups)),
            researchers: list(both.map(|one| &one.researchers)),
        }
    }

    /// Forgets the names whose removal is within the version of each of the lab's `other_nodes`.
    ///
    /// A removal is held only to outweigh what another node decided without knowing of it. There is
    /// no such decision left once all have seen the removal, and this node has all their edits.
    pub fn forget_removals(&mut self, other_nodes: &[&PolicyVersion]) {
        if !other_nodes.iter().all(|theirs| self.seen.includes(theirs)) {
            return;
        }
        let is_spent = |Decision { author, number, value }: &Decision<Permission>| {
            value.is_none() && other_nodes.iter().all(|seen| seen.0.get(author) >= Some(number))
        };
        for list in [&mut self.groups, &mut self.researchers] {
            list.retain(|_, setting| !setting.iter().all(is_spent));
        }
    }

    /// Whether every edit of `other` is among these.
    pub fn includes(&self, other: &Decisions) -> bool {
        self.seen.includes(&other.seen)
    }

    /// Which edits these are the outcome of.
    pub fn version(&self) -> &PolicyVersion {
        &self.seen
    }

    /// How many researchers and groups are remembered, whether or not they still have an entry.
    pub fn names(&self) -> usize {
        self.groups.len() + self.researchers.len()
    }

    /// The policy that follows, with `everyone` unless a curator has decided otherwise.
    pub fn policy(&self, everyone: Permission) -> Policy {
        let entries = |list: &List| {
            let given =
                list.iter().map(|(name, setting)| Some((name.clone(), strictest(setting)?)));
            given.flatten().collect()
        };
        Policy {
            everyone: strictest(&self.everyone).unwrap_or(everyone),
            daily_budget: self.daily_budget.iter().filter_map(|decision| decision.value).min(),
            groups: entries(&self.groups),
            researchers: entries(&self.researchers),
        }
    }

    fn latest_of(&self, author: &str) -> u64 {
        self.seen.0.get(author).copied().unwrap_or(0)
    }
}

/// The decisions on one setting that neither of two nodes has seen replaced.
fn standing<T: Clone + Ord>(nodes: [&Decisions; 2], settings: [&Setting<T>; 2]) -> Setting<T> {
    let stands = |decision: &&Decision<T>| {
        nodes.iter().zip(settings).all(|(node, setting)| {
            setting.contains(decision) || node.latest_of(&decision.author) < decision.number
        })
    };
    settings[0].union(settings[1]).filter(stands).cloned().collect()
}

/// The values of the decisions that are not within `known`.
fn later_than<T: Copy>(
    known: &PolicyVersion,
    setting: &Setting<T>,
) -> impl Iterator<Item = Option<T>> {
    setting.iter().filter(|it| known.0.get(&it.author) < Some(&it.number)).map(|it| it.value)
}

fn strictest(setting: &Setting<Permission>) -> Option<Permission> {
    setting.iter().map(|decision| decision.value).min_by_key(|value| looseness(*value))?
}

fn looseness(value: Option<Permission>) -> u8 {
    match value {
        Some(Permission::Blocked) => 0,
        // To remove an entry is to take back what it allowed.
        None => 1,
        Some(Permission::Standard) => 2,
        Some(Permission::Trusted) => 3,
    }
}
