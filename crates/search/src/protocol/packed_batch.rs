//! A batch's queries as bytes, which every tier passes on without decoding the peaks.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};
use spectra::{MalformedQuery, PackedQuery, Peaks, Query};

use super::bars::{self, PackedBars};

/// A query entry's number is one byte.
pub const MAX_QUERY_ENTRIES: usize = 256;
/// The number, and the threshold in three bytes.
const PREFIX_BYTES: usize = 4;
/// A bit of the prefix's last byte, which no score reaches. After the query then come the length of
/// its bars, in one byte, and the bars.
const HAS_BARS: u8 = 0x80;

/// One query spectrum on its way to the labs.
#[derive(Clone, Copy, Debug)]
pub struct QueryEntry<'a> {
    /// The spectrum's place in its batch.
    pub number: u8,
    /// Hits that score below this cannot matter.
    pub threshold: u32,
    pub query: PackedQuery<'a>,
    pub bars: PackedBars<'a>,
}

impl<'a> QueryEntry<'a> {
    #[inline]
    fn split(bytes: &'a [u8]) -> Result<(QueryEntry<'a>, &'a [u8]), MalformedQuery> {
        let (&(mut prefix), rest) =
            bytes.split_first_chunk::<PREFIX_BYTES>().ok_or(MalformedQuery)?;
        let (query, mut rest) = PackedQuery::split(rest)?;
        let mut bars = PackedBars::default();
        if prefix[PREFIX_BYTES - 1] & HAS_BARS != 0 {
            prefix[PREFIX_BYTES - 1] ^= HAS_BARS;
            let length = rest.split_off_first().map(|&length| usize::from(length));
            let length = length.filter(|&it| it <= bars::MAX_BYTES).ok_or(MalformedQuery)?;
            bars = PackedBars(rest.split_off(..length).ok_or(MalformedQuery)?);
        }
        let threshold = u32::from_le_bytes(prefix) >> 8;
        Ok((QueryEntry { number: prefix[0], threshold, query, bars }, rest))
    }

    fn write(self, bytes: &mut Vec<u8>) {
        let mut prefix = (self.threshold << 8 | u32::from(self.number)).to_le_bytes();
        prefix[PREFIX_BYTES - 1] |= if self.bars.is_empty() { 0 } else { HAS_BARS };
        bytes.extend(prefix);
        bytes.extend_from_slice(self.query.bytes());
        if !self.bars.is_empty() {
            bytes.push(self.bars.0.len() as u8);
            bytes.extend_from_slice(self.bars.0);
        }
    }
}

/// Well-formed query entries, end to end.
#[derive(Clone, Debug)]
pub struct PackedBatch {
    bytes: Bytes,
    /// Where each query entry starts, and where the last one ends. The fullest batch takes 45 KB,
    /// or 65 KB with bars.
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

    /// The same query entries, each with its threshold, and with those of its `bars` that it has
    /// room for. They are a query entry's number, a peptide and a score, in order of number.
    pub fn with_limits<'a>(
        &self,
        thresholds: &[u32],
        bars: impl Iterator<Item = (u8, &'a [u8], u32)>,
    ) -> PackedBatch {
        let (mut bytes, mut bounds) = (Vec::with_capacity(self.bytes.len() * 9 / 8), smallvec![0]);
        let (mut bars, mut own) = (bars.peekable(), Vec::new());
        for (entry, &threshold) in self.iter().zip(thresholds) {
            own.clear();
            while let Some((_, peptide, score)) = bars.next_if(|bar| bar.0 == entry.number) {
                bars::push(&mut own, peptide, score);
            }
            QueryEntry { threshold, bars: PackedBars(&own), ..entry }.write(&mut bytes);
            bounds.push(bytes.len() as u16);
        }
        PackedBatch { bytes: bytes.into(), bounds }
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

    /// The chosen query entries' bytes for a link that knows no bars, unless they have none anyway.
    pub(crate) fn without_bars(&self) -> Option<Bytes> {
        let packed = self.pack();
        let mut starts = packed.bounds[..packed.len()].iter().map(|&start| usize::from(start));
        if starts.all(|start| packed.bytes[start + PREFIX_BYTES - 1] & HAS_BARS == 0) {
            return None;
        }
        let mut bytes = Vec::with_capacity(packed.bytes.len());
        for run in self.runs() {
            let mut rest = &run[..];
            while let Ok((entry, after)) = QueryEntry::split(rest) {
                QueryEntry { bars: PackedBars::default(), ..entry }.write(&mut bytes);
                rest = after;
            }
        }
        Some(bytes.into())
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The fullest batch. Each query is offered a bar that fills its room, and one more.
    fn barred() -> PackedBatch {
        let peaks = (0..50).map(|peak| (151_000 + 78_000 * peak, 255)).collect();
        let plain = PackedBatch::new(&vec![Query { key: 1, charge: 2, peaks }; MAX_QUERY_ENTRIES]);
        let bars = (0..=u8::MAX).flat_map(|it| [(it, &[b'K'; 73][..], 1_000_000), (it, b"R", 7)]);
        plain.with_limits(&[999_999; MAX_QUERY_ENTRIES], bars)
    }

    #[test]
    fn the_fullest_batch_keeps_the_bars_that_fit() {
        let parsed = PackedBatch::parse(barred().bytes).unwrap();
        assert_eq!(parsed.len(), MAX_QUERY_ENTRIES);
        for (entry, number) in parsed.iter().zip(0..=u8::MAX) {
            assert_eq!((entry.number, entry.threshold), (number, 999_999));
            assert_eq!(Vec::from_iter(entry.bars.iter()), [(&[b'K'; 73][..], 1_000_000)]);
        }
    }

    #[test]
    fn bars_that_are_cut_off_or_too_long_are_malformed() {
        let packed = barred();
        let (mut bytes, end) = (packed.bytes.to_vec(), usize::from(packed.bounds[1]));
        assert!(PackedBatch::parse(packed.bytes.slice(..end - 1)).is_err());
        bytes[end - 1 - bars::MAX_BYTES] += 1;
        assert!(PackedBatch::parse(Bytes::from(bytes).slice(..end + 1)).is_err());
    }

    #[test]
    fn without_its_bars_a_subset_is_as_if_it_had_never_had_any() {
        let plain = barred().with_limits(&[999_999; MAX_QUERY_ENTRIES], std::iter::empty());
        let [plain, barred] =
            [plain, barred()].map(|it| QuerySubset::some(Arc::new(it), [0b1011, 0, 1 << 63, 1]));
        assert_eq!(plain.without_bars(), None);
        assert_eq!(barred.without_bars().unwrap(), Vec::from_iter(plain.runs()).concat());
    }
}
