//! Which labs, and which of their deposits, a researcher wants searched.

use std::collections::{BTreeMap, BTreeSet};

/// Labs are given by name. The default is every deposit of every lab.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    pub labs: Option<BTreeSet<String>>,
    pub exclude_labs: BTreeSet<String>,
    /// Only these labs, each up to this deposit.
    pub as_of: Option<BTreeMap<String, u32>>,
    /// Of these labs, only the deposits beyond this one.
    pub after: BTreeMap<String, u32>,
}

impl Selection {
    pub fn includes(&self, lab: &str) -> bool {
        self.labs.as_ref().is_none_or(|labs| labs.contains(lab))
            && self.as_of.as_ref().is_none_or(|counts| counts.contains_key(lab))
            && !self.exclude_labs.contains(lab)
    }

    /// Every lab that is named, with the option that names it.
    pub fn names(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let labs = self.labs.iter().flatten().map(|lab| ("labs", lab));
        let excluded = self.exclude_labs.iter().map(|lab| ("exclude_labs", lab));
        let as_of = self.as_of.iter().flat_map(BTreeMap::keys).map(|lab| ("as_of", lab));
        let after = self.after.keys().map(|lab| ("after", lab));
        labs.chain(excluded).chain(as_of).chain(after).map(|(option, lab)| (option, lab.as_str()))
    }
}
