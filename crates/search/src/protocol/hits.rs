//! Hits as bytes, from the lab that finds them to the gateway that prints them.
//!
//! Most hits are beaten on the way, and decoding each at every tier once took a third of all the
//! mesh's time. So tiers read them in place, and copy only the winners.

mod compact;
mod mixed;

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spectra::{Distinct, HitRef, SearchOptions};

pub use self::mixed::MixedHits;
use crate::MAX_QUERY_ENTRIES;

/// A record is these little-endian fields, and then the peptide, the USI and the context of
/// the deposit, which is empty unless the batch asks for it.
///
/// ```text
/// 0 query entry | 1 matched peaks | 2 lab | 4 score | 8 deposit | 12 index | 16 precursor m/z |
/// 24 charge | 25 the lengths of the three texts, in 11, 11 and 10 bits
/// ```
const HEAD_BYTES: usize = 29;
const LENGTH_BITS: usize = 11;
const CACHE_LINE: usize = 64;
const MARKS: usize = 1024;

/// A spectrum's lab, deposit and index, which order the hits of one score.
type Identity = u128;

/// The hits of one request, each with its query entry's number, in any order.
///
/// Invariant: `bytes` is exactly `count` records.
#[derive(Clone, Default, PartialEq)]
pub struct Hits {
    bytes: Vec<u8>,
    count: usize,
}

#[derive(Clone, Copy)]
struct Record<'a> {
    head: &'a [u8; HEAD_BYTES],
    whole: &'a [u8],
}

impl<'a> Record<'a> {
    #[inline]
    fn split(bytes: &mut &'a [u8]) -> Option<Record<'a>> {
        let head = Record { head: bytes.first_chunk()?, whole: bytes };
        let length = HEAD_BYTES + head.text_lengths().iter().sum::<usize>();
        Some(Record { whole: bytes.split_off(..length)?, ..head })
    }

    #[inline]
    fn field<const BYTES: usize>(self, at: usize) -> [u8; BYTES] {
        *self.head[at..].first_chunk().expect("a field lies within the head")
    }

    #[inline]
    fn entry(self) -> u8 {
        self.head[0]
    }

    #[inline]
    fn score(self) -> u32 {
        u32::from_le_bytes(self.field(4))
    }

    #[inline]
    fn identity(self) -> Identity {
        let [deposit, index] = [8, 12].map(|at| u32::from_le_bytes(self.field(at)));
        let lab = u16::from_le_bytes(self.field(2));
        u128::from(lab) << 64 | u128::from(deposit) << 32 | u128::from(index)
    }

    #[inline]
    fn text_lengths(self) -> [usize; 3] {
        let all = u32::from_le_bytes(self.field(25)) as usize;
        [0, 1, 2].map(|text| all >> (text * LENGTH_BITS) & ((1 << LENGTH_BITS) - 1))
    }

    /// Two numbers under [`MARKS`]. Hits of one spectrum share the first, and of one peptide the second.
    #[inline]
    fn marks(self) -> [usize; 2] {
        let peptide = self.hit().peptide;
        let [first, last] = [peptide.first_chunk(), peptide.last_chunk()]
            .map(|letters| u64::from(letters.map_or(0, |&it| u32::from_le_bytes(it))));
        [u64::from_le_bytes(self.field(8)), first << 32 | last]
            .map(|word| (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - MARKS.ilog2())) as usize)
    }

    fn context(self) -> &'a [u8] {
        &self.whole[self.whole.len() - self.text_lengths()[2]..]
    }

    #[inline]
    fn hit(self) -> HitRef<'a> {
        let [peptide, usi, _] = self.text_lengths();
        let (peptide, usi) = self.whole[HEAD_BYTES..][..peptide + usi].split_at(peptide);
        HitRef {
            matched_peaks: self.head[1],
            lab: u16::from_le_bytes(self.field(2)),
            score: self.score(),
            deposit: u32::from_le_bytes(self.field(8)),
            index: u32::from_le_bytes(self.field(12)),
            precursor_mz: f64::from_le_bytes(self.field(16)),
            charge: self.head[24],
            peptide,
            usi,
        }
    }
}

impl Hits {
    #[inline]
    pub fn push(&mut self, entry: u8, hit: HitRef) {
        self.push_with_context(entry, hit, &[]);
    }

    /// A hit keeps the context by which its lab chose it, whatever it is merged with.
    ///
    /// # Panics
    /// If one of the three texts is twice as long as a deposit's may be.
    #[inline]
    pub fn push_with_context(&mut self, entry: u8, hit: HitRef, context: &[u8]) {
        let (peptide, usi) = (hit.peptide.len(), hit.usi.len());
        assert!((peptide | usi | context.len() << 1) >> LENGTH_BITS == 0, "the texts are short");
        let lengths = peptide | usi << LENGTH_BITS | context.len() << (2 * LENGTH_BITS);
        let mut head = [0; HEAD_BYTES];
        (head[0], head[1], head[24]) = (entry, hit.matched_peaks, hit.charge);
        head[2..4].copy_from_slice(&hit.lab.to_le_bytes());
        head[4..8].copy_from_slice(&hit.score.to_le_bytes());
        head[8..12].copy_from_slice(&hit.deposit.to_le_bytes());
        head[12..16].copy_from_slice(&hit.index.to_le_bytes());
        head[16..24].copy_from_slice(&hit.precursor_mz.to_le_bytes());
        head[25..29].copy_from_slice(&(lengths as u32).to_le_bytes());
        self.bytes.extend_from_slice(&head);
        self.bytes.extend_from_slice(hit.peptide);
        if !hit.usi.is_empty() {
            self.bytes.extend_from_slice(hit.usi);
        }
        if !context.is_empty() {
            self.bytes.extend_from_slice(context);
        }
        self.count += 1;
    }

    /// With room for about so many hits.
    pub fn with_capacity(hits: usize) -> Hits {
        Hits { bytes: Vec::with_capacity(hits * (HEAD_BYTES + 19)), count: 0 }
    }

    pub fn append(&mut self, other: Hits) {
        if self.is_empty() {
            *self = other;
        } else {
            self.bytes.extend_from_slice(&other.bytes);
            self.count += other.count;
        }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Each hit, with its query entry's number.
    pub fn iter(&self) -> impl Iterator<Item = (u8, HitRef<'_>)> + Clone {
        self.records().map(|record| (record.entry(), record.hit()))
    }

    /// Each hit, with the encoded context of its deposit.
    pub fn with_contexts(&self) -> impl Iterator<Item = (HitRef<'_>, &[u8])> {
        self.records().map(|record| (record.hit(), record.context()))
    }

    /// The hits for which `renumber` gives a query entry's number.
    pub(crate) fn filter_map(&self, renumber: impl Fn(u8, HitRef) -> Option<u8>) -> Hits {
        let mut kept = Hits::with_capacity(self.count);
        for record in self.records() {
            if let Some(entry) = renumber(record.entry(), record.hit()) {
                kept.bytes.push(entry);
                kept.bytes.extend_from_slice(&record.whole[1..]);
                kept.count += 1;
            }
        }
        kept
    }

    fn records(&self) -> impl Iterator<Item = Record<'_>> + Clone {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || Record::split(&mut rest))
    }
}

/// Lists of hits that are waiting to be merged.
#[derive(Default)]
pub(crate) struct TopKMerger {
    lists: Vec<Hits>,
    count: usize,
    byte_count: usize,
}

impl TopKMerger {
    pub fn add(&mut self, hits: Hits, options: &SearchOptions) {
        const MAX_UNMERGED: usize = 1 << 17;
        if self.count > MAX_UNMERGED {
            self.merge(options);
        }
        self.count += hits.len();
        self.byte_count += hits.byte_count();
        self.lists.extend((!hits.is_empty()).then_some(hits));
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Empties the merger into a list of at most k hits for each query entry. A lone list is that
    /// already.
    pub fn take(&mut self, options: &SearchOptions) -> Hits {
        if self.lists.len() > 1 {
            self.merge(options);
        }
        (self.count, self.byte_count) = (0, 0);
        self.lists.pop().unwrap_or_default()
    }

    /// Leaves only the top k.
    pub fn merge(&mut self, options: &SearchOptions) -> &Hits {
        let merged = Hits::top_k(self.lists.iter(), options);
        (self.count, self.byte_count) = (merged.len(), merged.byte_count());
        self.lists = vec![merged];
        &self.lists[0]
    }
}

impl Hits {
    /// The top k of each query entry: by query entry, and then best first. The result
    /// depends neither on the order of the lists nor on repeats, so a hedged reply may be among
    /// them twice.
    pub(crate) fn top_k<'a>(
        lists: impl Iterator<Item = &'a Hits> + Clone,
        options: &SearchOptions,
    ) -> Hits {
        // The lists have left the processor's cache. Here the waits for them overlap, where a walk
        // from record to record would take one after the other.
        let lines = lists.clone().flat_map(|list| list.bytes.iter().step_by(CACHE_LINE));
        std::hint::black_box(lines.fold(0, |all, byte| all | byte));

        let mut records = Vec::with_capacity(lists.clone().map(Hits::len).sum());
        let mut ends = [0; MAX_QUERY_ENTRIES];
        for record in lists.clone().flat_map(Hits::records) {
            ends[usize::from(record.entry())] += 1;
            records.push(record);
        }
        let (k, mut kept_at_most, mut total) = (usize::from(options.k), 0, 0);
        for end in &mut ends {
            kept_at_most += k.min(*end);
            total += std::mem::replace(end, total);
        }
        // Best score first, and then the place in `records`.
        let mut keys = vec![0u64; total];
        for (record, place) in records.iter().zip(0..) {
            let end = &mut ends[usize::from(record.entry())];
            keys[*end] = u64::from(!record.score()) << 32 | place;
            *end += 1;
        }
        let record_of = |key: &u64| records[*key as u32 as usize];

        let (mut merged, mut start) = (Hits::with_capacity(kept_at_most), 0);
        let mut kept = Vec::with_capacity(k);
        // For each mark, the latest query entry of which a kept hit has it.
        let mut marked_by = [u8::MAX; MARKS];
        for (&end, entry) in ends.iter().zip(0..=u8::MAX) {
            let keys = &mut keys[std::mem::replace(&mut start, end)..end];
            keys.sort_unstable();
            if keys.windows(2).any(|pair| pair[0] >> 32 == pair[1] >> 32) {
                keys.sort_by_key(|key| (key >> 32, record_of(key).identity()));
            }
            kept.clear();
            for record in keys.iter().map(record_of) {
                let [of_spectrum, of_peptide] = record.marks();
                let may_be_twin =
                    (marked_by[of_spectrum] == entry) | (marked_by[of_peptide] == entry);
                if may_be_twin && kept.iter().any(|&kept| are_twins(kept, record, options)) {
                    continue;
                }
                (marked_by[of_spectrum], marked_by[of_peptide]) = (entry, entry);
                merged.bytes.extend_from_slice(record.whole);
                kept.push(record);
                if kept.len() == k {
                    break;
                }
            }
            merged.count += kept.len();
            if end == total {
                break;
            }
        }
        merged
    }

    /// For a list that is a top k: the k-th score of each of so many query entries, or else the floor.
    pub(crate) fn thresholds(&self, entries: usize, options: &SearchOptions) -> Vec<u32> {
        let (mut thresholds, mut counts) = (vec![options.floor; entries], vec![0; entries]);
        for (entry, hit) in self.iter() {
            counts[usize::from(entry)] += 1;
            if counts[usize::from(entry)] == options.k {
                thresholds[usize::from(entry)] = hit.score;
            }
        }
        thresholds
    }
}

/// Whether only the better of the two counts. Scores play no part: a lying lab could give one spectrum two.
#[inline]
fn are_twins(one: Record, other: Record, options: &SearchOptions) -> bool {
    one.identity() == other.identity()
        || options.distinct == Distinct::Peptide && is_same(one.hit().peptide, other.hit().peptide)
}

/// Peptides of one mass are often of one length, and seldom start alike.
#[inline]
fn is_same(one: &[u8], other: &[u8]) -> bool {
    one.first_chunk::<4>() == other.first_chunk::<4>() && one == other
}

impl Serialize for Hits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Hits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Hits, D::Error> {
        // Each step of the walk waits for the one before, and the copy is in the nearest cache.
        let bytes = <&[u8]>::deserialize(deserializer)?.to_vec();
        let mut rest = &bytes[..];
        let count = std::iter::from_fn(|| Record::split(&mut rest)).count();
        if !rest.is_empty() {
            return Err(serde::de::Error::custom("a hit is cut off"));
        }
        Ok(Hits { bytes, count })
    }
}

impl fmt::Debug for Hits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
