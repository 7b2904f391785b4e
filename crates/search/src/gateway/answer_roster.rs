//! The members of one answer, each in the state in which it is covered.

use std::collections::BTreeMap;
use std::ops::Index;

use crate::{Member, Roster};

/// Among thousands of labs some always differ from the view, whose roster is too long to be copied
/// for each answer. A lab's place is its ordinal.
#[derive(Debug, PartialEq)]
pub struct AnswerRoster {
    pub(super) viewed: Roster,
    pub(super) moved: BTreeMap<u16, Member>,
}

impl AnswerRoster {
    pub fn len(&self) -> usize {
        self.viewed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.viewed.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Member> + Clone {
        let mut moved = self.moved.iter().peekable();
        self.viewed.iter().enumerate().map(move |(place, viewed)| {
            moved.next_if(|&(&lab, _)| usize::from(lab) == place).map_or(viewed, |(_, own)| own)
        })
    }
}

impl Index<usize> for AnswerRoster {
    type Output = Member;

    fn index(&self, place: usize) -> &Member {
        self.moved.get(&(place as u16)).unwrap_or(&self.viewed[place])
    }
}
