//! One lab's retired deposits. The list only grows, so no batch may have to go through it.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

/// As a slice, it has the deposits in order of retirement. Clones share them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retirements {
    checksum: u32,
    in_order: Arc<[u32]>,
    ascending: Arc<[u32]>,
}

impl Retirements {
    pub fn in_order(&self) -> &Arc<[u32]> {
        &self.in_order
    }

    pub fn checksum(&self) -> u32 {
        self.checksum
    }

    pub fn contains(&self, deposit: &u32) -> bool {
        self.ascending.binary_search(deposit).is_ok()
    }

    /// How many of deposits 1 to `last` are retired.
    pub fn count_through(&self, last: u32) -> usize {
        self.ascending.partition_point(|&deposit| deposit <= last)
    }

    /// The retired among deposits 1 to `last`: in order of retirement, or ascending if most lie
    /// beyond `last`, so that the work is in proportion to the result.
    pub fn through(&self, last: u32) -> Vec<u32> {
        match self.count_through(last) {
            count if count < self.len() / 2 => self.ascending[..count].to_vec(),
            _ => self.iter().copied().filter(|&deposit| deposit <= last).collect(),
        }
    }

    /// The first `count` that were retired, in ascending order.
    pub fn first_ascending(&self, count: usize) -> Cow<'_, [u32]> {
        if count == self.len() {
            return Cow::Borrowed(&self.ascending);
        }
        let mut first = self[..count].to_vec();
        first.sort();
        Cow::Owned(first)
    }

    /// The list as it was when it had this length and checksum, if it ever had.
    pub fn as_it_was(&self, length: usize, checksum: u32) -> Option<&[u32]> {
        self.get(..length).filter(|first| retired_checksum(first) == checksum)
    }

    /// By length and checksum, as a pin is compared.
    pub(crate) fn is_same_as(&self, other: &Retirements) -> bool {
        (self.len(), self.checksum) == (other.len(), other.checksum)
    }

    /// Nothing if one of the `next` is no deposit's number, or would be retired twice. Finding that
    /// out takes no longer for a long list, since a lab can say it for every batch.
    pub(crate) fn followed_by(&self, next: &[u32]) -> Option<Retirements> {
        if next.is_empty() {
            return Some(self.clone());
        }
        let added = BTreeSet::from_iter(next.iter().copied());
        if added.len() < next.len() || added.iter().any(|one| *one == 0 || self.contains(one)) {
            return None;
        }
        let mut ascending = Vec::from_iter(self.ascending.iter().copied().chain(added));
        // It merges the two runs.
        ascending.sort();
        Some(Retirements {
            checksum: next.iter().fold(self.checksum, mix),
            in_order: [self, next].concat().into(),
            ascending: ascending.into(),
        })
    }
}

impl From<Arc<[u32]>> for Retirements {
    fn from(in_order: Arc<[u32]>) -> Retirements {
        let mut ascending = in_order.to_vec();
        ascending.sort();
        Retirements { checksum: retired_checksum(&in_order), in_order, ascending: ascending.into() }
    }
}

impl From<Vec<u32>> for Retirements {
    fn from(in_order: Vec<u32>) -> Retirements {
        Arc::<[u32]>::from(in_order).into()
    }
}

impl From<&[u32]> for Retirements {
    fn from(in_order: &[u32]) -> Retirements {
        Arc::<[u32]>::from(in_order).into()
    }
}

impl Deref for Retirements {
    type Target = [u32];

    fn deref(&self) -> &[u32] {
        &self.in_order
    }
}

/// Tells one list of retired deposits from another of the same length. It is 0 for the empty list.
pub(crate) fn retired_checksum(retired: &[u32]) -> u32 {
    retired.iter().fold(0, mix)
}

fn mix(checksum: u32, &number: &u32) -> u32 {
    (checksum.rotate_left(13) ^ number).wrapping_mul(0x9E37_79B1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_can_be_read_by_number_and_as_it_was() {
        let earlier = Retirements::from(vec![7, 2]);
        let retired = earlier.followed_by(&[5]).unwrap();
        assert!(retired.contains(&5) && !retired.contains(&3));
        assert_eq!([1, 5, 9].map(|last| retired.count_through(last)), [0, 2, 3]);
        assert_eq!(retired.first_ascending(2)[..], [2, 7]);
        assert_eq!(retired.first_ascending(3)[..], [2, 5, 7]);
        assert_eq!(retired.as_it_was(2, earlier.checksum()), Some(&[7, 2][..]));
        assert_eq!(retired.as_it_was(2, retired.checksum()), None);
        assert_eq!(earlier.as_it_was(3, retired.checksum()), None);
    }

    #[test]
    fn only_new_numbers_of_deposits_can_follow() {
        let retired = Retirements::from(vec![7, 2]);
        assert_eq!(retired.followed_by(&[9, 1]), Some(vec![7, 2, 9, 1].into()));
        for next in [[9, 2], [9, 9], [9, 0]] {
            assert_eq!(retired.followed_by(&next), None);
        }
    }
}
