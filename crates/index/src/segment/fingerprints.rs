//! Where in a segment a sequence may be, for look-ups.
//!
//! A peptide's mass cannot say: a modification may hide it, and release 0.1 took any precursor.

use spectra::SequenceKey;

use super::layout::Layout;
use crate::sheet::Damaged;

/// A bucket is read in one go, and its bound adds half a byte to each word.
const BUCKET_WORDS: usize = 8;

/// A hash table with a word for each of a layout's labels. A key's high bits choose the bucket.
/// The word has the label's number in its low bits, and more of the key in the others.
pub(super) struct Fingerprints {
    words: Box<[u32]>,
    /// Where each bucket starts, and where the last one ends.
    bounds: Box<[u32]>,
    label_mask: u32,
}

impl Fingerprints {
    pub fn of(layout: &Layout, body: &[u8]) -> Result<Fingerprints, Damaged> {
        let mut labels = Vec::new();
        layout.visit_peptides(body, |label, peptide| {
            labels.push((SequenceKey::of(peptide), label))
        })?;
        // A piece has one label for all its spectra, among which are many replicates.
        if let Layout::Pieces(_) = layout {
            labels.sort_unstable_by_key(|&(key, label)| (label, key));
            labels.dedup();
        }
        let highest = labels.last().map_or(0, |&(_, label)| label);
        let label_mask = u32::MAX.unbounded_shr(highest.leading_zeros());
        let buckets = labels.len() / BUCKET_WORDS + 1;
        let mut bounds = vec![0; buckets + 1];
        labels.iter().for_each(|&(key, _)| bounds[bucket_of(key, buckets)] += 1);
        (1..=buckets).for_each(|bucket| bounds[bucket] += bounds[bucket - 1]);
        // Each bucket is filled from its end, which leaves its bound at its start.
        let mut words = vec![0; labels.len()];
        for (key, label) in labels {
            let bound = &mut bounds[bucket_of(key, buckets)];
            *bound -= 1;
            words[*bound as usize] = key.0 as u32 & !label_mask | label;
        }
        Ok(Fingerprints { words: words.into(), bounds: bounds.into(), label_mask })
    }

    /// Each label of this sequence once, and seldom one of another.
    pub fn labels(&self, key: SequenceKey) -> impl Iterator<Item = u32> {
        let bucket = bucket_of(key, self.bounds.len() - 1);
        let words = &self.words[self.bounds[bucket] as usize..self.bounds[bucket + 1] as usize];
        let (mask, wanted) = (self.label_mask, key.0 as u32);
        words.iter().filter(move |&word| (word ^ wanted) & !mask == 0).map(move |word| word & mask)
    }
}

/// Rising keys have rising buckets, so a sorted list reads the table from end to end.
fn bucket_of(key: SequenceKey, buckets: usize) -> usize {
    ((u128::from(key.0) * buckets as u128) >> 64) as usize
}
