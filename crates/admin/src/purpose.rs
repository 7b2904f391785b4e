//! What an invitation is for. A lab's name stands for one lab, and the name of one of its nodes for
//! one machine with one live key.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use directory::Roster;
use net::Identity;
use serde::{Deserialize, Serialize};
use spectra::LabId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    NewLab,
    FurtherNode,
    /// The node's earlier keys are revoked when the invitation is used.
    NewKey,
}

/// What the invitation is good for. They stay with the administrator.
#[derive(Clone, Serialize, Deserialize)]
pub struct InvitationTerms {
    pub lab: String,
    pub node: String,
    /// Whether the administrator typed that name. It matters only until the invitation is written.
    #[serde(skip)]
    pub is_node_named: bool,
    /// Without one, a lab that is already a member keeps its own.
    pub contact: Option<String>,
    /// The names by which curators reach the node over HTTPS.
    pub hosts: Vec<String>,
    pub days: u16,
}

/// A warning for each, by lab. Release 0.3.0 left such keys, and so can a restore of every record.
pub(crate) fn nodes_with_several_keys<'a>(
    live: impl Iterator<Item = &'a Identity>,
) -> BTreeMap<LabId, Vec<String>> {
    let mut keys = BTreeMap::<_, BTreeSet<u64>>::new();
    for (lab, key) in live.filter_map(|key| Some((key.lab_id()?, key))) {
        keys.entry((lab, &key.name)).or_default().insert(key.serial);
    }
    let mut warnings = BTreeMap::<_, Vec<_>>::new();
    for ((lab, node), serials) in keys.into_iter().filter(|(_, serials)| serials.len() > 1) {
        warnings.entry(lab).or_default().push(format!(
            "its node {node} has several live keys, {serials:?}, so an old machine could speak for \
             the lab. Revoke the old ones, or give the node a new key with `admin invite --replace`"
        ));
    }
    warnings
}

/// What is known of one lab's name.
pub(crate) struct Standing {
    pub is_member: bool,
    /// That machine may still run, whether or not its node has got a new key.
    pub has_revoked_key: bool,
    contact: Option<String>,
    is_contact_shared: bool,
    live: Vec<Identity>,
    revoked: Vec<Identity>,
}

impl Standing {
    /// `keys` may be any node's. It fails for a lab that has been revoked.
    pub fn of(lab: &str, roster: &Roster, mut keys: Vec<Identity>) -> anyhow::Result<Standing> {
        let member = roster.labs.iter().find(|it| it.name == lab);
        ensure!(
            member.is_none_or(|it| !it.revoked),
            "{lab} has been revoked or has left, and its name cannot be used again"
        );
        keys.retain(|key| key.lab.as_ref().is_some_and(|(_, name)| name == lab));
        let is_member = member.is_some() || !keys.is_empty();
        let contact = member.map(|it| it.contact.clone()).filter(|it| !it.is_empty());
        let is_contact_shared =
            roster.labs.iter().any(|it| it.name != lab && Some(&it.contact) == contact.as_ref());
        let all_revoked = roster.revoked();
        let has_revoked_key = all_revoked.has_key_of(lab, &keys);
        let (revoked, live) = keys.into_iter().partition(|key| all_revoked.covers(key));
        Ok(Standing { is_member, has_revoked_key, contact, is_contact_shared, live, revoked })
    }

    /// Whether `contact` tells this lab from all others.
    pub fn has_contact(&self, contact: Option<&str>) -> bool {
        contact.is_some() && contact == self.contact.as_deref() && !self.is_contact_shared
    }

    pub fn live_keys_of(&self, node: &str) -> BTreeSet<u64> {
        self.live.iter().filter(|key| key.name == node).map(|key| key.serial).collect()
    }

    pub fn keys_beside(&self, node: &str) -> Vec<Identity> {
        self.live.iter().filter(|key| key.name != node).cloned().collect()
    }

    pub fn nodes_beside(&self, node: &str) -> Vec<String> {
        let names = self.keys_beside(node).into_iter().map(|key| key.name);
        Vec::from_iter(BTreeSet::from_iter(names))
    }

    /// Whether `contact` is given, and is not this lab's.
    pub fn has_other_contact(&self, contact: Option<&str>) -> bool {
        contact.is_some_and(|it| it != self.contact.as_deref().unwrap_or_default())
    }

    /// Live or revoked.
    pub fn keys(&self) -> impl Iterator<Item = &Identity> {
        self.live.iter().chain(&self.revoked)
    }

    /// Whether `node` would be a new one beside others. After a restore, no node may be known.
    pub fn is_further(&self, node: &str) -> bool {
        !self.live.is_empty() && self.keys().all(|key| key.name != node)
    }

    /// What an invitation for `node` is for, if the administrator has `said` so or there is no doubt.
    /// A new key is meant if the invitation repeats the member's contact, or its lack of one, or
    /// follows the node's revocation. Unless that tells the lab from all others, its folder must.
    pub fn purpose(
        &self,
        terms: &InvitationTerms,
        said: Option<Purpose>,
    ) -> anyhow::Result<Purpose> {
        let (lab, node, contact) = (&terms.lab, terms.node.as_str(), terms.contact.as_deref());
        let nodes: BTreeSet<_> = self.keys().map(|key| key.name.as_str()).collect();
        let is_live = !self.live_keys_of(node).is_empty();
        let was_revoked = !is_live && self.revoked.iter().any(|key| key.name == node);
        let is_further = self.is_further(node);
        let is_repeated = !is_further && contact == self.contact.as_deref();
        match said {
            Some(Purpose::NewKey) if !self.is_member => {
                bail!("no lab is named {lab}; correct the name, or leave out --replace")
            }
            // A name that was typed may be one that a restored folder has forgotten.
            Some(Purpose::NewKey) if !terms.is_node_named && nodes.iter().any(|it| *it != node) => {
                bail!(
                    "say with --node which node of {lab} gets the new key; these are known: {}",
                    Vec::from_iter(nodes).join(", ")
                )
            }
            Some(Purpose::FurtherNode) if self.is_member && self.has_other_contact(contact) => {
                bail!(
                    "{lab} is already a member, with another contact, so give a new lab another name. If \
                 you mean that member, leave out --contact"
                )
            }
            None if self.live_keys_of(node).len() > 1 => bail!(
                "{lab} is already a member, and its node {node} has several live keys; pass --replace \
                 to give it a new one in place of them all"
            ),
            Some(Purpose::FurtherNode) if is_live => bail!(
                "{lab} already has a node named {node}; give --node another name, or pass \
                 --replace to give that node a new key"
            ),
            Some(purpose @ (Purpose::NewKey | Purpose::FurtherNode)) => Ok(purpose),
            _ if !self.is_member => Ok(Purpose::NewLab),
            None if self.has_contact(contact) && is_further => Ok(Purpose::FurtherNode),
            None if is_repeated || (was_revoked && contact.is_none()) => Ok(Purpose::NewKey),
            _ => bail!(
                "{lab} is already a member, so give a new lab another name. If you mean that \
                 member, pass --add-node for a further node, or --replace to give a node a new key \
                 or a new machine"
            ),
        }
    }
}
