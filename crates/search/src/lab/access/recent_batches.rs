//! The batches that a node saw last, by their random numbers.
//!
//! A lab looks for every batch of the mesh here, nearly always in vain, and on a shared machine its
//! caches are cold each time. A hash map then waits for memory three times a batch: to look, to
//! insert and to forget. This reads one page from end to end, and writes in order.

/// Five seconds of a full mesh. A hedge follows its batch within a fraction of one.
const CAPACITY: usize = 2048;
/// So many tags are compared without a branch.
const TAGS_AT_ONCE: usize = 128;

/// A value for each of the last [`CAPACITY`] batches.
pub(super) struct RecentBatches<T> {
    /// The low bits of the batch at the same place in `entries`.
    tags: Vec<u16>,
    entries: Vec<(u64, T)>,
    /// The place to overwrite next, once all are taken.
    oldest: usize,
}

impl<T> RecentBatches<T> {
    pub fn new() -> Self {
        RecentBatches { tags: Vec::new(), entries: Vec::new(), oldest: 0 }
    }

    pub fn get_mut(&mut self, batch: u64) -> Option<&mut T> {
        let tag = batch as u16;
        let has_tag = |tags: &[u16]| tags.iter().fold(false, |found, &one| found | (one == tag));
        let place = (self.tags.chunks(TAGS_AT_ONCE).zip((0..).step_by(TAGS_AT_ONCE)))
            .filter(|(tags, _)| has_tag(tags))
            .flat_map(|(tags, first)| first..first + tags.len())
            .find(|&place| self.tags[place] == tag && self.entries[place].0 == batch)?;
        Some(&mut self.entries[place].1)
    }

    /// `batch` must not be here yet.
    pub fn push(&mut self, batch: u64, value: T) {
        if self.entries.len() < CAPACITY {
            self.tags.push(batch as u16);
            self.entries.push((batch, value));
        } else {
            (self.tags[self.oldest], self.entries[self.oldest]) = (batch as u16, (batch, value));
            self.oldest = (self.oldest + 1) % CAPACITY;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &(u64, T)> {
        self.entries.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.entries.iter_mut().map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_last_batches_are_found_though_many_share_a_tag() {
        let batch = |nth: usize| ((nth << 16) + nth % 7) as u64;
        let mut recent = RecentBatches::new();
        for pushed in [1, TAGS_AT_ONCE + 1, CAPACITY, 2 * CAPACITY + 5] {
            let next = recent.iter().map(|&(_, nth)| nth + 1).max().unwrap_or(0);
            (next..pushed).for_each(|nth| recent.push(batch(nth), nth));
            let kept = pushed.saturating_sub(CAPACITY)..pushed;
            for nth in 0..pushed + 7 {
                assert_eq!(recent.get_mut(batch(nth)).copied(), kept.contains(&nth).then_some(nth));
            }
        }
    }
}
