//! Which deposits' numbers are sure to mean the same in several eras.
//!
//! Within one history a record never changes. So if an era ended in this history when a lab had
//! published N deposits, then 1 to N mean now what they meant then. A restore shows as an era that
//! ended with fewer deposits than a client has seen in it, or as one that is not known at all.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::era::{Era, REMEMBERED};

/// The latest eras that have ended, each with the counts that labs had published by then.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EraEnds(VecDeque<(Era, BTreeMap<String, u32>)>);

impl EraEnds {
    pub(crate) fn push(&mut self, era: Era, published: BTreeMap<String, u32>) {
        self.0.push_back((era, published));
        if self.0.len() > REMEMBERED {
            self.0.pop_front();
        }
    }

    /// The lab's numbers beyond `count` are to be given to other files.
    pub(crate) fn lower(&mut self, lab: &str, count: u32) {
        let counts = self.0.iter_mut().filter_map(|(_, published)| published.get_mut(lab));
        counts.for_each(|published| *published = count.min(*published));
    }

    pub(crate) fn latest(&self) -> Option<&BTreeMap<String, u32>> {
        self.0.back().map(|(_, published)| published)
    }

    /// The counts with which an era began that has ended, or else is the current one.
    pub fn before(&self, era: Era) -> Option<&BTreeMap<String, u32>> {
        self.0.iter().take_while(|(ended, _)| *ended != era).last().map(|(_, published)| published)
    }

    /// Nothing if the era is forgotten, or of another history.
    pub fn of(&self, era: Era) -> Option<&BTreeMap<String, u32>> {
        self.0.iter().find(|(ended, _)| *ended == era).map(|(_, published)| published)
    }
}
