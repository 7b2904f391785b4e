//! Researchers and their tokens.
//!
//! Labs trust a researcher by name, so a name is given once. Only the administrator's word that it
//! is the same person gives it again.

use std::collections::{BTreeMap, BTreeSet};

use super::groups::MAX_GROUPS_PER_RESEARCHER;
use super::rules::{MAX_ADMIN_REQUEST, check_name, require};
use super::{Amendment, Researcher, State, Subject};
use crate::{
    Admission, DirectoryError, Entrant, Exclusion, NewResearcher, ResearcherSummary, Revocation,
};

/// Researchers who are admitted together.
pub const MAX_ENTRANTS: usize = 5000;

pub fn check_entrants(all: &[Entrant]) -> Result<(), DirectoryError> {
    require(
        all.len() <= MAX_ENTRANTS && size_of_entrants(all) < MAX_ADMIN_REQUEST - 1024,
        "that is too many researchers and groups at once; split the list",
    )?;
    let (mut names, mut tokens) = (BTreeSet::new(), BTreeSet::new());
    all.iter().try_for_each(|Entrant { admission, groups }| {
        let NewResearcher { name, token_hash } = &admission.researcher;
        groups.iter().chain([name]).try_for_each(|name| check_name(name))?;
        require(
            names.insert(name) && tokens.insert(token_hash),
            format_args!("the name or the token of {name} is listed twice"),
        )
    })
}

/// What is said of a new name that differs from a `taken` one only in its capitals.
pub fn misspelt(name: &str, taken: &str) -> String {
    format!("{name} was added as {taken}; write it so, or give a new person another name")
}

pub(super) fn size_of_entrants(all: &[Entrant]) -> usize {
    postcard::experimental::serialized_size(all).expect("they are plain data")
}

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

    /// A token that was given before is passed over, even if it has been revoked or replaced since.
    /// So a repetition undoes nothing.
    pub(super) fn admit_researchers(
        &mut self,
        mut all: Vec<Entrant>,
    ) -> Result<(), DirectoryError> {
        all.retain(|entrant| {
            let NewResearcher { name, token_hash } = &entrant.admission.researcher;
            let ends = [Revocation::Token(*token_hash), Revocation::Replaced(*token_hash)];
            self.researchers.get(name).is_none_or(|held| held.token_hash != *token_hash)
                && !ends.iter().any(|end| self.holds(end))
        });
        for Entrant { admission, groups } in &all {
            self.check_name_is_free(admission)?;
            let name = &admission.researcher.name;
            let held = self.researchers.get(name);
            require(
                held.map_or(groups.len(), |held| held.groups.union(groups).count())
                    <= MAX_GROUPS_PER_RESEARCHER,
                format_args!("{name} would be in more than {MAX_GROUPS_PER_RESEARCHER} groups"),
            )?;
        }
        for Entrant { admission, groups } in all {
            let name = [admission.researcher.name.clone()];
            self.admit_researcher(admission)?;
            groups.iter().try_for_each(|group| self.set_group(group, &name, true))?;
        }
        Ok(())
    }

    /// Under other capitals, somebody who is revoked or blocked would pass for a newcomer. This is
    /// asked before the entry is logged, since the logs of 0.3.0 may have such pairs.
    pub(crate) fn check_spellings(&self, amendment: &Amendment) -> Result<(), DirectoryError> {
        let admissions = match amendment {
            Amendment::AdmitResearcher(one) => vec![one],
            Amendment::AdmitResearchers(all) => all.iter().map(|one| &one.admission).collect(),
            _ => return Ok(()),
        };
        let names = admissions.into_iter().map(|one| &one.researcher.name);
        let new = names.filter(|name| !self.is_taken(name));
        let new = BTreeMap::from_iter(new.map(|name| (name.to_ascii_lowercase(), name)));
        let forgotten = self.revocations.sorted().filter_map(|record| match record {
            Revocation::TakenName(name) => Some(name),
            _ => None,
        });
        let mut taken = self.researchers.keys().chain(forgotten);
        match taken.find_map(|old| Some((new.get(&old.to_ascii_lowercase())?, old))) {
            Some((new, old)) => Err(DirectoryError::Invalid(misspelt(new, old))),
            None => Ok(()),
        }
    }

    fn is_taken(&self, name: &str) -> bool {
        self.researchers.contains_key(name) || self.holds(&Revocation::TakenName(name.to_owned()))
    }

    fn check_name_is_free(&self, admission: &Admission) -> Result<(), DirectoryError> {
        let name = &admission.researcher.name;
        if self.is_taken(name) && !admission.is_same_person {
            return Err(DirectoryError::TakenName(name.clone()));
        }
        Ok(())
    }

    pub(super) fn admit_researcher(&mut self, admission: Admission) -> Result<(), DirectoryError> {
        let NewResearcher { name, token_hash } = &admission.researcher;
        let holder = self.researchers.get(name).map(|one| (one.token_hash, one.revoked));
        if holder.is_some_and(|(held, _)| held == *token_hash) {
            return Ok(());
        }
        self.check_name_is_free(&admission)?;
        self.note(Revocation::TakenName(name.clone()));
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
        if let Some(time) = admission.expires {
            self.note(Revocation::Expiry(*token_hash, time));
        }
        self.add_researcher(admission.researcher);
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
