//! The calls by which an administrator changes the members.

use std::collections::BTreeSet;

use net::Identity;
use tokio::time::Instant;

use super::{DirectoryClient, GIVE_UP, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::revocation::SealKey;
use crate::state::{Amendment, Command, MAX_MEMBERS_AT_ONCE};
use crate::{
    Admission, Cursor, DirectoryError, Enrolment, Entrant, Exclusion, NewLab, NewResearcher, Owner,
    ResearcherSummary, Revocation, Roster,
};

impl DirectoryClient {
    /// Adding a lab again only updates its contact.
    pub async fn add_labs(&self, labs: Vec<NewLab>) -> Result<(), DirectoryError> {
        for some in labs.chunks(MAX_MEMBERS_AT_ONCE) {
            self.administer(Command::AddLabs(some.to_vec())).await?;
        }
        Ok(())
    }

    /// As earlier releases added a lab, which then counts as confirmed at once.
    #[cfg(test)]
    pub async fn add_new_lab(&self, lab: NewLab) -> Result<(), DirectoryError> {
        self.administer(Command::AddNewLab(lab)).await
    }

    /// Fails with `TakenName` if anybody has or had the name, unless it is the same person.
    pub async fn admit_researcher(&self, admission: Admission) -> Result<(), DirectoryError> {
        self.amend(Amendment::AdmitResearcher(admission)).await
    }

    /// Admits all of them, or none. Those whose tokens were given before stay as they are.
    /// It replaces the token of nobody who has been revoked or changed since `read`.
    pub async fn admit_researchers(
        &self,
        read: Cursor,
        all: Vec<Entrant>,
    ) -> Result<(), DirectoryError> {
        self.amend_after(read, Amendment::AdmitResearchers(all)).await
    }

    /// The directory need not know them.
    pub async fn revoke_replaced_tokens(
        &self,
        hashes: Vec<[u8; 32]>,
    ) -> Result<(), DirectoryError> {
        self.record_revocations(hashes.into_iter().map(Revocation::Token).collect()).await
    }

    /// Ends tokens as a later one would have, so that their holders do not count as revoked.
    pub async fn supersede_tokens(&self, hashes: Vec<[u8; 32]>) -> Result<(), DirectoryError> {
        let ends = |hash| [Revocation::Replaced(hash), Revocation::Token(hash)];
        self.record_revocations(hashes.into_iter().flat_map(ends).collect()).await
    }

    pub async fn record_owner(&self, owner: &Owner) -> Result<(), DirectoryError> {
        self.record_revocations(vec![owner.record()]).await
    }

    /// It needs level 18.
    pub async fn record_enrolments(&self, all: &[Enrolment]) -> Result<(), DirectoryError> {
        self.record_revocations(all.iter().map(Enrolment::record).collect()).await
    }

    /// Each token's hash comes with its later end, in seconds since 1970. It needs level 17.
    pub async fn extend_tokens(&self, all: Vec<([u8; 32], u64)>) -> Result<(), DirectoryError> {
        let records = all.into_iter().map(|(token, end)| Revocation::Extension(token, end));
        self.record_revocations(records.collect()).await
    }

    /// Those whose tokens are not revoked, in order of name. Linearizable.
    pub async fn researchers(&self) -> Result<Vec<ResearcherSummary>, DirectoryError> {
        match self.call(Request::Researchers).await? {
            Reply::Researchers(all) => Ok(all),
            _ => Err(out_of_turn()),
        }
    }

    /// For the made-up researchers of a trial, whose names are not checked.
    pub async fn add_researchers(&self, all: Vec<NewResearcher>) -> Result<(), DirectoryError> {
        for some in all.chunks(MAX_MEMBERS_AT_ONCE) {
            self.amend(Amendment::AddResearchers(some.to_vec())).await?;
        }
        Ok(())
    }

    /// Gives a deposit up for good. Its number is never used again.
    pub async fn retire_deposit(&self, lab: &str, number: u32) -> Result<(), DirectoryError> {
        self.administer(Command::RetireDeposit { lab: lab.to_owned(), number }).await
    }

    /// Likewise, if the deposit's digest begins with these hexadecimal `digits`.
    pub async fn retire_by_digest(
        &self,
        lab: &str,
        number: u32,
        digits: &str,
    ) -> Result<(), DirectoryError> {
        let (lab, digits) = (lab.to_owned(), digits.to_owned());
        self.call(Request::RetireByDigest { lab, number, digits }).await.map(drop)
    }

    pub async fn revoke_lab(&self, name: &str) -> Result<(), DirectoryError> {
        self.administer(Command::RevokeLab(name.to_owned())).await
    }

    pub async fn set_suspended(&self, lab: &str, suspended: bool) -> Result<(), DirectoryError> {
        self.amend(Amendment::SetSuspended { lab: lab.to_owned(), suspended }).await
    }

    pub async fn revoke_researcher(&self, name: &str) -> Result<(), DirectoryError> {
        self.amend(Amendment::DismissResearcher(name.to_owned())).await
    }

    /// Revokes tokens by their hashes, and keeps their `owner`'s name from anybody else. The
    /// directory need know neither.
    pub async fn revoke_tokens(
        &self,
        owner: &str,
        hashes: Vec<[u8; 32]>,
    ) -> Result<(), DirectoryError> {
        let name = Revocation::TakenName(owner.to_owned());
        self.record_revocations(hashes.into_iter().map(Revocation::Token).chain([name]).collect())
            .await
    }

    /// Shuts out every token of this name that a backup may bring back, until the researcher is
    /// admitted again.
    pub async fn dismiss_by_name(&self, name: &str) -> Result<(), DirectoryError> {
        let (subject, now) = (Exclusion::Dismissal(name.to_owned()), self.cursor().await?.stamp());
        self.record_revocations(vec![Revocation::Excluded(subject, now)]).await
    }

    /// Keeps researchers out of a group, should a backup bring them back into the directory.
    pub async fn exclude_forgotten(
        &self,
        group: &str,
        researchers: Vec<String>,
    ) -> Result<(), DirectoryError> {
        if researchers.is_empty() {
            return Ok(());
        }
        let now = self.cursor().await?.stamp();
        let exclude = |researcher| {
            Revocation::Excluded(Exclusion::FromGroup { researcher, group: group.to_owned() }, now)
        };
        self.record_revocations(researchers.into_iter().map(exclude).collect()).await
    }

    pub(super) async fn record_revocations(
        &self,
        all: Vec<Revocation>,
    ) -> Result<(), DirectoryError> {
        for some in all.chunks(MAX_MEMBERS_AT_ONCE) {
            self.administer(Command::RevokeAgain(some.to_vec())).await?;
        }
        Ok(())
    }

    /// Puts researchers in a group, or takes them out of it.
    pub async fn set_group(
        &self,
        group: &str,
        researchers: &[String],
        is_member: bool,
    ) -> Result<(), DirectoryError> {
        for some in researchers.chunks(MAX_MEMBERS_AT_ONCE) {
            let (group, researchers) = (group.to_owned(), some.to_vec());
            self.amend(Amendment::SetGroup { group, researchers, is_member }).await?;
        }
        Ok(())
    }

    /// Puts researchers in a group, unless one has been taken out of it since `read`.
    pub async fn join_group_after(
        &self,
        read: Cursor,
        group: &str,
        researchers: &[String],
    ) -> Result<(), DirectoryError> {
        for some in researchers.chunks(MAX_MEMBERS_AT_ONCE) {
            let (group, researchers) = (group.to_owned(), some.to_vec());
            let joining = Amendment::SetGroup { group, researchers, is_member: true };
            self.amend_after(read, joining).await?;
        }
        Ok(())
    }

    pub async fn revoke_certificate(&self, serial: u64) -> Result<(), DirectoryError> {
        self.administer(Command::RevokeCertificate(serial)).await
    }

    /// Ends the keys that a lab's node had before `key`. The `known` ones may have its generation.
    pub async fn revoke_keys_before(
        &self,
        key: &Identity,
        known: &BTreeSet<u64>,
    ) -> Result<(), DirectoryError> {
        let all = Revocation::of_keys_before(key);
        let known = known.iter().copied().map(Revocation::Certificate);
        self.record_revocations(all.into_iter().chain(known).collect()).await
    }

    /// Revokes every certificate of this name whose generation is `below` this one, and `serials`.
    pub async fn revoke_name(
        &self,
        name: &str,
        below: u32,
        serials: Vec<u64>,
    ) -> Result<(), DirectoryError> {
        self.administer(Command::RevokeName { name: name.to_owned(), below, serials }).await
    }

    /// After a replica's revocation, so that it cannot make records up.
    pub async fn add_seal_key(&self) -> Result<(), DirectoryError> {
        self.administer(Command::AddSealKey(SealKey::fresh())).await
    }

    /// Records the hash of the `request` for which an invitation was used.
    pub async fn use_invitation(
        &self,
        serial: u64,
        request: [u8; 32],
    ) -> Result<(), DirectoryError> {
        self.administer(Command::UseInvitation { serial, request }).await
    }

    /// The leader refuses unless every replica supports it. The caller must look at the other nodes.
    pub async fn raise_level(&self, level: u16) -> Result<(), DirectoryError> {
        self.administer(Command::RaiseLevel(level)).await
    }

    /// Linearizable; for administrators.
    pub async fn roster(&self) -> Result<Roster, DirectoryError> {
        let roster = self.roster_at_any_level().await?;
        match roster.level < self.endpoint().build().versions.oldest {
            true => Err(DirectoryError::Invalid(net::Level::DROPPED.into())),
            false => Ok(roster),
        }
    }

    /// For the commands that help with raising a level which this release has dropped.
    pub async fn roster_at_any_level(&self) -> Result<Roster, DirectoryError> {
        match self.call(Request::Roster).await? {
            Reply::Roster(roster) => Ok(roster),
            _ => Err(out_of_turn()),
        }
    }

    async fn administer(&self, command: Command) -> Result<(), DirectoryError> {
        self.call(Request::Administer(command)).await.map(drop)
    }

    /// A removal whose sender is still waiting for it is no late copy, so it reads again.
    async fn amend(&self, amendment: Amendment) -> Result<(), DirectoryError> {
        let started = Instant::now();
        loop {
            let read = self.cursor().await?;
            let may_repeat = amendment.is_removal() && started.elapsed() < GIVE_UP;
            match self.amend_after(read, amendment.clone()).await {
                Err(DirectoryError::Overtaken) if may_repeat => {}
                outcome => return outcome,
            }
        }
    }

    pub(crate) async fn amend_after(
        &self,
        read: Cursor,
        amendment: Amendment,
    ) -> Result<(), DirectoryError> {
        self.call(Request::Amend { read, amendment }).await.map(drop)
    }
}
