//! Until a lab has joined, its name may have been promised to several. So an invitation for a further
//! node is tied to the lab by its contact, or by the invitation of its first node.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use net::Role;

use crate::purpose::{Purpose, Standing};
use crate::{AdminFolder, InvitationTerms};

impl AdminFolder {
    /// The serial number of the invitation that must found the lab, if one on these `terms` is to work.
    /// It fails if nothing tells which lab is meant.
    pub(crate) fn invitation_to_follow(
        &self,
        terms: &InvitationTerms,
        purpose: Purpose,
        standing: &Standing,
    ) -> anyhow::Result<Option<u64>> {
        let InvitationTerms { lab, node, contact, .. } = terms;
        let mut firsts = self.unused_first_invitations(lab)?;
        firsts.retain(|_, first| contact.is_none() || first.contact == *contact);
        match purpose {
            Purpose::NewKey => {}
            Purpose::NewLab => ensure!(
                contact.is_some() || firsts.values().all(|first| first.node == *node),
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
                1 => return Ok(firsts.into_keys().next()),
                _ if contact.is_some() => {}
                0 => bail!("no lab is named {lab}; invite its first node without --add-node"),
                _ => bail!(
                    "{lab} has been invited several times; give the --contact of the lab that you \
                     mean, or wait until its first node has joined"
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
