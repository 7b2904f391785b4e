//! From a precursor key to its place in a segment, in two trips to memory and no search.

use super::Block;
use super::record::RowLabel;
use crate::prefetch;
use crate::sheet::Damaged;

/// Keys that are searched without a branch. A bucket seldom has more.
const STRIDE: usize = 16;

/// About six bytes a spectrum.
pub(crate) struct KeyTable {
    /// Indexed by charge.
    charges: Vec<Keys>,
}

/// The keys of one charge. Its blocks are neighbours, and all but the last are full, so a key's
/// place here gives its block and its row.
#[derive(Default)]
pub(crate) struct Keys {
    pub first_block: usize,
    /// Followed by [`STRIDE`] times `u32::MAX`, which is above every key.
    keys: Vec<u32>,
    /// For each bucket of `1 << shift` keys from `lowest`, the place of its first key.
    starts: Vec<u32>,
    lowest: u32,
    shift: u32,
}

impl KeyTable {
    pub fn new<'a>(blocks: impl Iterator<Item = Block<'a>>) -> Result<KeyTable, Damaged> {
        let mut charges = Vec::new();
        for (number, block) in blocks.enumerate() {
            let first_of_its_charge = || Keys { first_block: number, ..Keys::default() };
            charges.resize_with(usize::from(block.charge()) + 1, first_of_its_charge);
            charges[usize::from(block.charge())]
                .keys
                .extend(block.labels().iter().map(RowLabel::key));
        }
        if !charges.iter().all(|one| one.keys.is_sorted() && one.keys.last() != Some(&u32::MAX)) {
            return Err(Damaged);
        }
        charges.iter_mut().for_each(Keys::make_buckets);
        Ok(KeyTable { charges })
    }

    #[inline]
    pub fn of_charge(&self, charge: u8) -> Option<&Keys> {
        self.charges.get(usize::from(charge))
    }
}

impl Keys {
    fn make_buckets(&mut self) {
        self.lowest = self.keys.first().copied().unwrap_or(0);
        let range = self.keys.last().map_or(0, |highest| highest - self.lowest);
        self.shift = (range / self.keys.len().max(1) as u32).max(1).ilog2() + 1;
        self.shift = self.shift.min(31);
        let mut counts = vec![0; (range >> self.shift) as usize + 1];
        self.keys.iter().for_each(|key| counts[((key - self.lowest) >> self.shift) as usize] += 1);
        let mut start = 0;
        for count in &mut counts {
            start += std::mem::replace(count, start);
        }
        self.starts = counts;
        self.keys.extend([u32::MAX; STRIDE]);
        self.keys.shrink_to_fit();
    }

    #[inline]
    fn start(&self, key: u32) -> &u32 {
        let bucket = (key.saturating_sub(self.lowest) >> self.shift) as usize;
        &self.starts[bucket.min(self.starts.len() - 1)]
    }

    #[inline]
    fn first_stride(&self, key: u32) -> (usize, &[u32]) {
        let start = *self.start(key) as usize;
        (start, &self.keys[start..][..STRIDE])
    }

    #[inline]
    pub fn prefetch_bucket(&self, key: u32) {
        prefetch::start(self.start(key));
    }

    #[inline]
    pub fn prefetch_keys(&self, [low, high]: [u32; 2]) {
        let address =
            |key| self.keys.as_ptr().addr() + *self.start(key) as usize * size_of::<u32>();
        let (first, last) = (address(low), address(high) + (STRIDE - 1) * size_of::<u32>());
        [first, first.midpoint(last), last].into_iter().for_each(prefetch::line);
    }

    /// How many keys are below `key`.
    #[inline(always)]
    pub fn rank(&self, key: u32) -> usize {
        let (start, stride) = self.first_stride(key);
        if stride[STRIDE - 1] < key {
            return self.rank_in_crowd(start, key);
        }
        let step = |below: usize, by: usize| below + by * usize::from(stride[below + by - 1] < key);
        start + [8, 4, 2, 1].into_iter().fold(0, step)
    }

    /// Gallops, so that it reads only lines near the bucket.
    #[cold]
    fn rank_in_crowd(&self, start: usize, key: u32) -> usize {
        let rest = &self.keys[start..];
        let mut end = 2 * STRIDE;
        while end < rest.len() && rest[end - 1] < key {
            end *= 2;
        }
        start + rest[..end.min(rest.len())].partition_point(|&held| held < key)
    }
}
