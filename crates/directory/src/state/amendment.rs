//! The administrator's changes that a later one can reverse.
//!
//! A copy of a command may be held up on its way, and reach the log after the command has succeeded
//! through another replica and has been reversed. So each goes with the cursor that its sender had
//! read, and is refused if the opposite has been done since.

use std::ops::Bound::{Excluded, Unbounded};

use net::Level;
use serde::{Deserialize, Serialize};

use super::{Command, State};
use crate::{Admission, Cursor, DirectoryError, Entrant, Exclusion, NewResearcher, Revocation};

const CAME_BACK: &str = "came back after a restore of the directory";

/// Logs hold this type: add variants at the end, and change no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    SetGroup {
        group: String,
        researchers: Vec<String>,
        is_member: bool,
    },
    SetSuspended {
        lab: String,
        suspended: bool,
    },
    AddResearchers(Vec<NewResearcher>),
    /// Only in logs of earlier releases.
    RevokeResearcher(String),
    AdmitResearcher(Admission),
    DismissResearcher(String),
    AdmitResearchers(Vec<Entrant>),
}

impl Amendment {
    /// Whether it takes something away and gives nothing.
    pub fn is_removal(&self) -> bool {
        matches!(
            self,
            Amendment::SetGroup { is_member: false, .. }
                | Amendment::SetSuspended { suspended: true, .. }
                | Amendment::RevokeResearcher(_)
                | Amendment::DismissResearcher(_)
        )
    }

    pub(super) fn to_command(&self) -> Command {
        match self.clone() {
            Amendment::SetGroup { group, researchers, is_member } => {
                Command::SetGroup { group, researchers, is_member }
            }
            Amendment::SetSuspended { lab, suspended } => Command::SetSuspended { lab, suspended },
            Amendment::AddResearchers(all) => Command::AddResearchers(all),
            Amendment::AdmitResearcher(admission) => Command::AdmitResearcher(admission),
            Amendment::AdmitResearchers(all) => Command::AdmitResearchers(all),
            Amendment::DismissResearcher(name) => Command::DismissResearcher(name),
            Amendment::RevokeResearcher(name) => Command::RevokeResearcher(name),
        }
    }
}

impl DirectoryError {
    /// Whether a grant was refused because it would end a removal that has come back.
    pub fn is_for_returned_removal(&self) -> bool {
        matches!(self, DirectoryError::Invalid(why) if why.contains(CAME_BACK))
    }
}

impl State {
    /// For each exclusion that it undoes, the [lifting of this era](Revocation::lifted_in), unless
    /// that is recorded. A dismissal must be lifted by its names too, since no admission does that.
    pub(crate) fn liftings_for(&self, amendment: &Amendment) -> Vec<Revocation> {
        let subjects = self.exclusions_undone_by(amendment);
        let dismissals = subjects.iter().filter(|it| matches!(it, Exclusion::Dismissal(_)));
        let by_name = dismissals.filter_map(|subject| {
            let names = self.revocations.in_force(subject);
            (!names.is_empty()).then(|| Revocation::Lifted(subject.clone(), names))
        });
        let all = subjects.iter().map(|one| Revocation::lifted_in(self.eras.current, one.clone()));
        // In this order, or the dismissal would be enforced again, against the new token.
        by_name.chain(all).filter(|lifting| !self.holds(lifting)).collect()
    }

    /// After a restore, the administrator repeats the lost commands. A removal that has come back by
    /// itself may be later than the grant that is being repeated.
    pub(crate) fn refuse_to_undo_returned_removal(
        &self,
        amendment: &Amendment,
    ) -> Result<(), DirectoryError> {
        let has_returned = |subject: &Exclusion| {
            self.revocations.in_force(subject).into_iter().any(|name| {
                let noted =
                    self.revocations.revision_of(&Revocation::Excluded(subject.clone(), name));
                noted.is_some_and(|noted| self.eras.had_ended(name, noted))
            })
        };
        let (what, command) =
            match self.exclusions_undone_by(amendment).into_iter().find(has_returned) {
                None => return Ok(()),
                Some(Exclusion::Suspension(id)) => {
                    let lab = &self.labs[&id].name;
                    (format!("the suspension of {lab}"), format!("reinstate-lab {lab}"))
                }
                Some(Exclusion::FromGroup { researcher, group }) => (
                    format!("the removal of {researcher} from group {group}"),
                    format!("add-to-group {group} {researcher}"),
                ),
                Some(Exclusion::Dismissal(name)) => (
                    format!("the revocation of {name}"),
                    format!("add-researcher {name} --replace"),
                ),
            };
        Err(DirectoryError::Invalid(format!(
            "{what} {CAME_BACK}, and was not undone since, so it stands. If you are repeating an \
             earlier command, leave that one out. To end it now, run `spectramesh admin {command} \
             --lift`"
        )))
    }

    fn exclusions_undone_by(&self, amendment: &Amendment) -> Vec<Exclusion> {
        match amendment {
            // A late copy, whose token has been revoked since, lifts nothing. Nor does any sheet.
            Amendment::AdmitResearcher(Admission { researcher, is_same_person: true, .. })
                if self.level() >= Level::SECOND
                    && !self.holds(&Revocation::Token(researcher.token_hash)) =>
            {
                vec![Exclusion::Dismissal(researcher.name.clone())]
            }
            Amendment::SetGroup { group, researchers, is_member: true } => (researchers.iter())
                .map(|name| Exclusion::FromGroup { researcher: name.clone(), group: group.clone() })
                .collect(),
            Amendment::SetSuspended { lab, suspended: false } => {
                Vec::from_iter(self.lab_ids.get(lab).copied().map(Exclusion::Suspension))
            }
            Amendment::AdmitResearchers(all) => {
                all.iter().flat_map(exclusions_from_groups).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether it would reverse something that was done after `read`. Its own first copy is no such
    /// thing, so it may be applied twice.
    pub(super) fn has_overtaken(&self, read: Cursor, amendment: &Amendment) -> bool {
        let later = || self.revocations.made_in((Excluded(read.revision), Unbounded));
        let is_reversed = |is_subject: &dyn Fn(&Exclusion) -> bool| {
            later().any(|(_, revocation)| match revocation {
                Revocation::Excluded(subject, _) => !amendment.is_removal() && is_subject(subject),
                Revocation::Lifted(subject, _) => amendment.is_removal() && is_subject(subject),
                _ => false,
            })
        };
        let changed = |name: &str| {
            self.researchers.get(name).filter(|researcher| researcher.revision > read.revision)
        };
        let has_another_token = |new: &NewResearcher| {
            changed(&new.name).is_some_and(|now| now.token_hash != new.token_hash)
        };
        self.lacks(read)
            || match amendment {
                Amendment::SetGroup { group: own, researchers, .. } => is_reversed(&|subject| {
                    matches!(subject, Exclusion::FromGroup { researcher, group }
                        if group == own && researchers.contains(researcher))
                }),
                Amendment::SetSuspended { lab, .. } => is_reversed(&|subject| {
                    self.lab_ids.get(lab).is_some_and(|id| *subject == Exclusion::Suspension(*id))
                }),
                Amendment::AddResearchers(all) => all.iter().any(has_another_token),
                // Any other is refused because the name is taken.
                Amendment::AdmitResearcher(new) => {
                    new.is_same_person && has_another_token(&new.researcher)
                }
                // Once its first copy is applied, it changes nobody's groups again.
                Amendment::AdmitResearchers(all) => {
                    all.iter().any(|Entrant { admission, .. }| {
                        admission.is_same_person && has_another_token(&admission.researcher)
                    })
                }
                Amendment::RevokeResearcher(name) | Amendment::DismissResearcher(name) => {
                    changed(name).is_some_and(|now| !now.revoked)
                }
            }
    }
}

fn exclusions_from_groups(entrant: &Entrant) -> impl Iterator<Item = Exclusion> {
    let name = &entrant.admission.researcher.name;
    entrant
        .groups
        .iter()
        .map(|group| Exclusion::FromGroup { researcher: name.clone(), group: group.clone() })
}
