//! A batch's queries as bytes, which every tier passes on without decoding the peaks.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};
use spectra::{MalformedQuery, PackedQuery, Peaks, Query};

/// A query entry's number is one byte.
pub const MAX_QUERY_ENTRIES: usize = 256;
/// The number, and the threshold in three bytes.
const PREFIX_BYTES: usize = 4;

/// One query spectrum on its way to the labs.
#[derive(Clone, Copy, Debug)]
pub struct QueryEntry<'a> {
    /// The spectrum's place in its batch.
    pub number: u8,
    /// Hits that score below this cannot matter.
    pub threshold: u32,
    pub query: PackedQuery<'a>,
}

impl<'a> QueryEntry<'a> {
    #[inline]
    fn split(bytes: &'a [u8]) -> Result<(QueryEntry<'a>, &'a [u8]), MalformedQuery> {
        let (&prefix, rest) = bytes.split_first_chunk::<PREFIX_BYTES>().ok_or(MalformedQuery)?;
        let (query, rest) = PackedQuery::split(rest)?;
        Ok((
            QueryEntry { number: prefix[0], threshold: u32::from_le_bytes(prefix) >> 8, query },
            rest,
        ))
    }
}

/// Well-formed query entries, end to end.
#[derive(Clone, Debug)]
pub struct PackedBatch {
    bytes: Bytes,
    /// Where each query entry starts, and where the last one ends. The fullest batch takes 45 KB.
    bounds: SmallVec<[u16; 16]>,
}

impl PackedBatch {
    /// # Panics
    /// With more than [`MAX_QUERY_ENTRIES`] queries.
    pub fn new(queries: &[Query]) -> PackedBatch {
        assert!(queries.len() <= MAX_QUERY_ENTRIES, "a batch is limited before it is packed");
        let (mut bytes, mut bounds) = (Vec::with_capacity(queries.len() * 176), smallvec![0]);
        for (number, query) in queries.iter().enumerate() {
            bytes.extend([number as u8, 0, 0, 0]);
            query.pack(&mut bytes);
            bounds.push(bytes.len() as u16);
        }
        PackedBatch { bytes: bytes.into(), bounds }
    }

    /// The one query entry that stands for a look-up.
    pub fn for_lookup() -> PackedBatch {
        PackedBatch::new(&[Query { key: 0, charge: 0, peaks: Peaks::default() }])
    }

    pub fn parse(bytes: Bytes) -> Result<PackedBatch, MalformedQuery> {
        let mut bounds = SmallVec::with_capacity(2 + (bytes.len() / 128).min(MAX_QUERY_ENTRIES));
        bounds.push(0);
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            if bounds.len() > MAX_QUERY_ENTRIES {
                return Err(MalformedQuery);
            }
            rest = QueryEntry::split(rest)?.1;
            bounds.push((bytes.len() - rest.len()) as u16);
        }
        Ok(PackedBatch { bytes, bounds })
    }

    /// The same query entries, each with its threshold.
    pub(crate) fn with_thresholds(&self, thresholds: &[u32]) -> PackedBatch {
        let mut bytes = self.bytes.to_vec();
        for (&start, threshold) in self.bounds[..self.len()].iter().zip(thresholds) {
            let prefix = &mut bytes[usize::from(start)..][..PREFIX_BYTES];
            prefix[1..].copy_from_slice(&threshold.to_le_bytes()[..PREFIX_BYTES - 1]);
        }
        PackedBatch { bytes: bytes.into(), bounds: self.bounds.clone() }
    }

    pub fn len(&self) -> usize {
        self.bounds.len() - 1
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn all_places(&self) -> EntryMask {
        let in_word = |word: usize| self.len().saturating_sub(64 * word).min(64);
        std::array::from_fn(|word| ((1u128 << in_word(word)) - 1) as u64)
    }

    pub fn iter(&self) -> impl Iterator<Item = QueryEntry<'_>> {
        (0..self.len()).map(|place| self.entry(place))
    }

    #[inline]
    pub fn entry(&self, place: usize) -> QueryEntry<'_> {
        let bytes = &self.bytes[self.bounds[place] as usize..];
        QueryEntry::split(bytes).expect("a packed batch holds well-formed entries").0
    }
}

/// Some of a packed batch's query entries. A leaf makes one for each lab, and copies no bytes until
/// it sends it.
#[derive(Clone, Debug)]
pub struct QuerySubset(Subset);

#[derive(Clone, Debug)]
enum Subset {
    Shared(Arc<PackedBatch>, EntryMask),
    /// All that came off the wire. A lab shares them with nobody, and so saves an allocation.
    Received(PackedBatch),
}

/// A bit for each place in a packed batch.
pub(crate) type EntryMask = [u64; MAX_QUERY_ENTRIES / 64];

impl QuerySubset {
    pub fn all(packed: Arc<PackedBatch>) -> QuerySubset {
        let chosen = packed.all_places();
        QuerySubset::some(packed, chosen)
    }

    pub(crate) fn received(packed: PackedBatch) -> QuerySubset {
        QuerySubset(Subset::Received(packed))
    }

    pub(crate) fn some(packed: Arc<PackedBatch>, chosen: EntryMask) -> QuerySubset {
        QuerySubset(Subset::Shared(packed, chosen))
    }

    /// The whole packed batch. Query entries that came off the wire are all of theirs.
    pub fn pack(&self) -> &PackedBatch {
        match &self.0 {
            Subset::Shared(packed, _) => packed,
            Subset::Received(packed) => packed,
        }
    }

    pub(crate) fn into_pack(self) -> Arc<PackedBatch> {
        match self.0 {
            Subset::Shared(packed, _) => packed,
            Subset::Received(packed) => Arc::new(packed),
        }
    }

    pub fn len(&self) -> usize {
        match &self.0 {
            Subset::Shared(_, chosen) => chosen.iter().map(|word| word.count_ones() as usize).sum(),
            Subset::Received(packed) => packed.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The chosen query entries' bytes, in the longest runs possible.
    pub(crate) fn runs(&self) -> impl Iterator<Item = Bytes> {
        let (packed, chosen) = match &self.0 {
            Subset::Shared(packed, chosen) => (&**packed, *chosen),
            Subset::Received(packed) => (packed, packed.all_places()),
        };
        chosen.into_iter().enumerate().flat_map(move |(word, bits)| {
            let mut bits = u128::from(bits);
            std::iter::from_fn(move || {
                let first = (bits != 0).then(|| bits.trailing_zeros())?;
                let end = first + (bits >> first).trailing_ones();
                bits = bits >> end << end;
                let bound = |bit: u32| packed.bounds[64 * word + bit as usize] as usize;
                Some(packed.bytes.slice(bound(first)..bound(end)))
            })
        })
    }
}
