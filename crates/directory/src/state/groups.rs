//! Groups of researchers, which labs name in their policies. A group exists while it has a member.

use std::collections::BTreeMap;

use super::State;
use super::rules::require;
use crate::{DirectoryError, Exclusion};

/// A researcher's groups travel with each of their batches.
pub(super) const MAX_GROUPS_PER_RESEARCHER: usize = 16;

impl State {
    /// Changes all of the researchers, or none.
    pub(super) fn set_group(
        &mut self,
        group: &str,
        names: &[String],
        is_member: bool,
    ) -> Result<(), DirectoryError> {
        for name in names {
            let unknown = || DirectoryError::UnknownResearcher(name.clone());
            let groups = &self.researchers.get(name).ok_or_else(unknown)?.groups;
            require(
                !is_member || groups.contains(group) || groups.len() < MAX_GROUPS_PER_RESEARCHER,
                format_args!("{name} is in {MAX_GROUPS_PER_RESEARCHER} groups, which is the most"),
            )?;
        }
        for name in names {
            let subject =
                Exclusion::FromGroup { researcher: name.clone(), group: group.to_owned() };
            self.set_excluded(subject, !is_member);
            if self.researchers[name].groups.contains(group) != is_member {
                self.change_researcher(name.clone(), |researcher| {
                    if !researcher.groups.remove(group) {
                        researcher.groups.insert(group.to_owned());
                    }
                });
            }
        }
        Ok(())
    }

    pub(super) fn groups(&self) -> BTreeMap<String, Vec<String>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (name, researcher) in self.researchers.iter().filter(|(_, one)| !one.revoked) {
            for group in &researcher.groups {
                groups.entry(group.clone()).or_default().push(name.clone());
            }
        }
        groups
    }
}
