//! Blocks that are made at one node of a lab, whether or not the others can be told.
//!
//! Each block is of a new name, and none is ever lifted. So a node must never be seen without a block
//! that it once had, and in the end every node must have them all.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{LabPolicy, Permission, PolicyChange};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::curator;
use crate::chaos::stage::{Lab, Stage};
use crate::checker::Promise;

/// The blocks that each of a lab's nodes is known to have saved.
struct Blocks(Vec<BTreeSet<String>>);

impl Blocks {
    /// Takes note of a node's policy, and names a block that the node has lost.
    fn see(&mut self, node: usize, policy: &LabPolicy) -> Option<String> {
        let lost = first_lacking(&self.0[node], policy);
        let entries = policy.researchers.iter();
        let blocked = entries.filter(|(_, permission)| **permission == Permission::Blocked);
        self.0[node].extend(blocked.map(|(name, _)| name.clone()));
        lost
    }

    /// A node has accepted a block, and has told all the others unless its reply says otherwise.
    fn accept(&mut self, node: usize, name: &str, reply: &LabPolicy) {
        for (other, saved) in self.0.iter_mut().enumerate() {
            if other == node || reply.unreached_nodes.is_empty() {
                saved.insert(name.to_owned());
            }
        }
    }

    fn all(&self) -> BTreeSet<String> {
        self.0.iter().flatten().cloned().collect()
    }
}

fn first_lacking(blocks: &BTreeSet<String>, policy: &LabPolicy) -> Option<String> {
    blocks.iter().find(|name| policy.researchers.get(*name) != Some(&Permission::Blocked)).cloned()
}

/// The second replicated lab, whose policy nothing else changes.
pub fn chosen_lab(stage: &Stage) -> Option<&Lab> {
    stage.labs[..stage.labs.len() - 1].iter().filter(|lab| lab.nodes.len() > 1).nth(1)
}

/// Until the stage is closed, and then until the lab's nodes agree.
pub async fn keep_blocking(stage: &Stage, lab: &Lab, seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(201);
    let mut blocks = Blocks(vec![BTreeSet::new(); lab.nodes.len()]);
    let broken = |detail| stage.history().violations.push(Promise::Access.broken(detail));
    for name in (0..).map(|turn| format!("stranger-{turn}")).take_while(|_| !stage.is_closed()) {
        sleep(Duration::from_millis(random.random_range(200..800))).await;
        let researchers = [(name.clone(), Some(Permission::Blocked))].into();
        let change = PolicyChange { researchers, ..Default::default() };
        let first = random.random_range(0..lab.nodes.len());
        for node in (first..lab.nodes.len()).chain(0..first) {
            let Ok(policy) = curator(stage, lab).change_policy(node, &change).await else {
                continue;
            };
            stage.history().blocks += 1;
            blocks.accept(node, &name, &policy);
            if let Some(lost) = blocks.see(node, &policy) {
                let (node, now) = (&lab.nodes[node], stage.now());
                broken(format!("at {now:.3?}, {node} had lost its block of {lost}"));
            }
            break;
        }
    }
    let all = blocks.all();
    for (node, name) in lab.nodes.iter().enumerate() {
        let has_all = stage.eventually(async || {
            let policy = curator(stage, lab).policy(node).await.map_err(|_| "a policy to show")?;
            first_lacking(&all, &policy).map_or(Ok(()), |lost| Err(format!("the block of {lost}")))
        });
        if let Err(lack) = has_all.await {
            return broken(format!("at the end, {name} lacks {lack}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn policy(blocked: &[&str], has_reached_all: bool) -> LabPolicy {
        LabPolicy {
            lab: "lab".into(),
            everyone: Permission::Trusted,
            groups: Default::default(),
            researchers: blocked.iter().map(|&name| (name.into(), Permission::Blocked)).collect(),
            daily_budget: 0,
            unrecorded: false,
            lost_changes: false,
            sightings: Default::default(),
            unreached_nodes: if has_reached_all { Vec::new() } else { vec!["peer".into()] },
        }
    }

    #[test]
    fn only_a_node_that_was_not_told_may_lack_a_block_and_only_for_a_while() {
        for (has_reached_all, lost_at_peer) in [(false, None), (true, Some("ada".into()))] {
            let mut blocks = Blocks(vec![BTreeSet::new(); 2]);
            blocks.accept(0, "ada", &policy(&["ada"], has_reached_all));
            assert_eq!(blocks.see(1, &policy(&["bo"], true)), lost_at_peer);
            assert_eq!(blocks.see(0, &policy(&["bo"], true)), Some("ada".into()));
            assert_eq!(first_lacking(&blocks.all(), &policy(&["ada"], true)), Some("bo".into()));
            assert_eq!(first_lacking(&blocks.all(), &policy(&["ada", "bo"], true)), None);
        }
    }
}
