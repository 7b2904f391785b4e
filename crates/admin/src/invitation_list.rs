//! What has become of the invitations that the folder has written.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use directory::Roster;
use net::{Identity, Role};
use serde::Serialize;

use crate::{AdminFolder, Purpose};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum InvitationState {
    /// It would work now.
    Open,
    Expired,
    Cancelled,
    Used,
    /// It has expired or is cancelled, and the lab has joined by another, or the node has a later one.
    Superseded,
}

pub struct InvitationLine {
    pub lab: String,
    pub node: String,
    pub contact: Option<String>,
    pub purpose: Purpose,
    pub state: InvitationState,
    /// The number by which `admin revoke-certificate` cancels it.
    pub serial: u64,
    pub made: SystemTime,
    pub ends: SystemTime,
}

impl AdminFolder {
    /// In order of lab, node and age.
    pub async fn invitations(&self) -> anyhow::Result<Vec<InvitationLine>> {
        let roster = self.directory().await?.roster().await?;
        self.invitations_among(&self.all_certified()?, &roster)
    }

    pub(crate) fn invitations_among(
        &self,
        certified: &[Identity],
        roster: &Roster,
    ) -> anyhow::Result<Vec<InvitationLine>> {
        // A restored folder may have forgotten a use, and a restored directory a cancellation.
        let used = BTreeMap::from_iter(roster.used_invitations.iter().copied());
        let mut revoked = self.known_revoked()?;
        revoked.merge(roster.revoked());
        let mut all = Vec::new();
        for guest in certified.iter().filter(|it| it.role == Role::Guest) {
            let Some(stub) = self.invitation_record(guest)? else { continue };
            let state = match stub.purpose {
                _ if stub.redeemed.is_some() || used.contains_key(&guest.serial) => {
                    InvitationState::Used
                }
                _ if revoked.covers(guest) => InvitationState::Cancelled,
                Some(_) if !stub.has_expired() => InvitationState::Open,
                _ => InvitationState::Expired,
            };
            all.push(InvitationLine {
                made: stub.made(),
                ends: stub.ends(),
                purpose: stub.purpose.unwrap_or(Purpose::NewLab),
                lab: stub.terms.lab,
                node: stub.terms.node,
                contact: stub.terms.contact,
                state,
                serial: guest.serial,
            });
        }
        all.sort_by(|a, b| (&a.lab, &a.node, a.made).cmp(&(&b.lab, &b.node, b.made)));
        let members = BTreeSet::from_iter(roster.labs.iter().map(|lab| &lab.name));
        for at in 0..all.len() {
            let one = &all[at];
            let has_later =
                all.get(at + 1).is_some_and(|it| (&it.lab, &it.node) == (&one.lab, &one.node));
            let has_joined = one.purpose == Purpose::NewLab && members.contains(&one.lab);
            // One that is open may still work, so it is never hidden.
            if matches!(one.state, InvitationState::Expired | InvitationState::Cancelled)
                && (has_later || has_joined)
            {
                all[at].state = InvitationState::Superseded;
            }
        }
        Ok(all)
    }
}
