//! Until a lab has joined, its name may have been promised to several. So an invitation for a further
//! node is tied to the lab by its contact, or by the invitation of its first node.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use directory::Roster;
use net::Role;

use crate::purpose::{Purpose, Standing};
use crate::{AdminFolder, InvitationTerms};

impl AdminFolder {
    /// The invitation that must found the lab, with its serial number, if one on these `terms` is to work.
    /// It fails if nothing tells which lab is meant.
    pub(crate) fn invitation_to_follow(
        &self,
        terms: &InvitationTerms,
        purpose: Purpose,
        standing: &Standing,
        roster: &Roster,
    ) -> anyhow::Result<Option<(u64, InvitationTerms)>> {
        let InvitationTerms { lab, node, contact, .. } = terms;
        let mut firsts = self.unused_first_invitations(lab)?;
        firsts.retain(|_, first| contact.is_none() || first.contact == *contact);
        let has_own_contact =
            contact.as_ref().is_some_and(|it| roster.labs.iter().all(|other| other.contact != *it));
        match purpose {
            Purpose::NewKey => {}
            Purpose::NewLab => ensure!(
                has_own_contact || firsts.values().all(|first| first.node == *node),
                "a lab named {lab} has been invited already, so give a new lab another name. For a \
                 further node of that lab, pass --add-node"
            ),
            Purpose::FurtherNode if standing.is_member => ensure!(
                !firsts.values().any(|first| standing.has_other_contact(first.contact.as_deref())),
                "{lab} is a member, and another lab has been invited under that name. If you mean the \
                 member, first cancel these invitations with `admin revoke-certificate`: {:?}",
                firsts.keys()
            ),
            Purpose::FurtherNode => match firsts.len() {
                1 => return Ok(firsts.pop_first()),
                0 if contact.is_some() => bail!(
                    "no lab named {lab} is a member, or has been invited with that contact; correct \
                     the name or the contact, or invite its first node without --add-node"
                ),
                0 => bail!("no lab is named {lab}; invite its first node without --add-node"),
                _ if has_own_contact => {}
                _ => bail!(
                    "{lab} has been invited several times; give the --contact of the lab that you \
                     mean, if no other has the same, or wait until its first node has joined"
                ),
            },
        }
        Ok(None)
    }

    /// Those that could still found a lab of this name, by serial number.
    fn unused_first_invitations(
        &self,
        lab: &str,
    ) -> anyhow::Result<BTreeMap<u64, InvitationTerms>> {
        let (revoked, mut firsts) = (self.known_revoked()?, BTreeMap::new());
        for guest in self.all_certified()? {
            // The registrar honours no invitation whose record cannot be read.
            if guest.role == Role::Guest
                && !revoked.covers(&guest)
                && let Ok(Some(stub)) = self.invitation_record(&guest)
                && stub.terms.lab == lab
                && matches!(stub.purpose, None | Some(Purpose::NewLab))
                && stub.redeemed.is_none()
                && !stub.has_expired()
            {
                firsts.insert(guest.serial, stub.terms);
            }
        }
        Ok(firsts)
    }
}
