//! Researchers and their tokens.
//!
//! Labs trust a researcher by name, so a name is given once. Only the administrator's word that it
//! is the same person gives it again.

use super::{Researcher, State, Subject};
use crate::{Admission, DirectoryError, Exclusion, NewResearcher, ResearcherSummary, Revocation};

impl State {
    /// Those whose tokens are not revoked, in order of name.
    pub fn researchers(&self) -> Vec<ResearcherSummary> {
        let summary = |(name, one): (&String, &Researcher)| ResearcherSummary {
            name: name.clone(),
            groups: one.groups.iter().cloned().collect(),
            expires: self.revocations.expiry_of(one.token_hash),
        };
        self.researchers.iter().filter(|(_, one)| !one.revoked).map(summary).collect()
    }

    pub(super) fn admit_researcher(&mut self, admission: Admission) -> Result<(), DirectoryError> {
        let Admission { researcher, is_same_person, expires } = admission;
        let NewResearcher { name, token_hash } = &researcher;
        let holder = self.researchers.get(name).map(|one| (one.token_hash, one.revoked));
        if holder.is_some_and(|(held, _)| held == *token_hash) {
            return Ok(());
        }
        let taken = Revocation::TakenName(name.clone());
        if !is_same_person && (holder.is_some() || self.holds(&taken)) {
            return Err(DirectoryError::TakenName(name.clone()));
        }
        self.note(taken);
        match holder {
            Some((held, false)) => _ = self.note(Revocation::Replaced(held)),
            // A revocation by an earlier release, or one that was given back, has left groups behind.
            // Those of a replaced token must stay, since a lab may block one of them.
            Some((held, true)) if !self.holds(&Revocation::Replaced(held)) => {
                self.leave_all_groups(name)
            }
            _ => {}
        }
        // Before the token, so that no gateway has that without its end.
        if let Some(time) = expires {
            self.note(Revocation::Expiry(*token_hash, time));
        }
        self.add_researcher(researcher);
        Ok(())
    }

    pub(super) fn dismiss_researcher(&mut self, name: String) -> Result<(), DirectoryError> {
        self.revoke_researcher(name.clone())?;
        self.leave_all_groups(&name);
        Ok(())
    }

    /// Each is a removal of its own, which outlasts a restore.
    fn leave_all_groups(&mut self, name: &str) {
        for group in self.researchers[name].groups.clone() {
            let subject = Exclusion::FromGroup { researcher: name.to_owned(), group };
            self.revoke(Revocation::Excluded(subject, self.cursor().stamp()));
        }
    }

    /// A revoked token stays revoked when it is added again, as `up` does whenever it resumes.
    pub(super) fn add_researcher(&mut self, new: NewResearcher) {
        let old = self.researchers.get(&new.name).map(|old| old.token_hash);
        if old != Some(new.token_hash) && !self.holds(&Revocation::Token(new.token_hash)) {
            old.into_iter().for_each(|replaced| _ = self.note(Revocation::Token(replaced)));
            self.set_researcher(new.name, new.token_hash, false);
        }
    }

    pub(super) fn revoke_researcher(&mut self, name: String) -> Result<(), DirectoryError> {
        let unknown = || DirectoryError::UnknownResearcher(name.clone());
        let token_hash = self.researchers.get(&name).ok_or_else(unknown)?.token_hash;
        self.note(Revocation::Token(token_hash));
        self.set_researcher(name, token_hash, true);
        Ok(())
    }

    fn set_researcher(&mut self, name: String, token_hash: [u8; 32], revoked: bool) {
        self.change_researcher(name, |one| (one.token_hash, one.revoked) = (token_hash, revoked));
    }

    pub(super) fn change_researcher(&mut self, name: String, change: impl FnOnce(&mut Researcher)) {
        self.revision += 1;
        self.changes.insert(self.revision, Subject::Researcher(name.clone()));
        let researcher = self.researchers.entry(name).or_default();
        self.changes.remove(&std::mem::replace(&mut researcher.revision, self.revision));
        change(researcher);
    }
}
