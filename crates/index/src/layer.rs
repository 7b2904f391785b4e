//! A layer: some whole deposits, in segments whose ranges follow one another.
//!
//! A deposit starts as a layer of its own, and merges make larger layers of smaller ones. A finished
//! layer covers all places. During a merge the output covers those below some place, and its inputs
//! the rest.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, cast_slice, pod_read_unaligned};

use crate::folder::Name;
use crate::segment::Segment;
use crate::stamp::Stamp;
use crate::stored::{ALL_PLACES, Place};
use crate::{Error, Result, checksum};

const MAGIC: &[u8] = b"SpectraMesh layer 4\n";
/// With the bytes that each of its deposits has. Those of 0.4.0 and of 0.3.0 lack the last fields.
const FORMATS: [(&[u8], usize); 3] = [
    (MAGIC, size_of::<HeldDeposit>()),
    (b"SpectraMesh layer 3\n", std::mem::offset_of!(HeldDeposit, unidentified)),
    (b"SpectraMesh layer 2\n", std::mem::offset_of!(HeldDeposit, reading)),
];

/// Tells apart two deposits that have one digest and other entries. Zeros stand for an unknown one.
pub type ReadingId = [u8; 16];
/// A deposit's digest, and that of its entries.
pub type DepositKey = ([u8; 32], ReadingId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct HeldDeposit {
    pub number: u32,
    pub spectra: u32,
    pub digest: [u8; 32],
    pub reading: ReadingId,
    /// So many more spectra belong in the [`DiskIndex`](crate::DiskIndex).
    pub unidentified: u32,
}

/// What a layer's own file says. It is written once.
pub(crate) struct Header {
    /// Later layers have higher ones.
    pub id: u64,
    pub stamp: Stamp,
    /// The layers that are merged into this one.
    pub inputs: Vec<u64>,
    /// In order of number.
    pub deposits: Vec<HeldDeposit>,
    pub spectra: u64,
    pub unidentified: u64,
}

impl Header {
    pub fn new(id: u64, stamp: Stamp, inputs: Vec<u64>, mut deposits: Vec<HeldDeposit>) -> Header {
        deposits.sort_unstable_by_key(|deposit| deposit.number);
        let spectra = deposits.iter().map(|deposit| u64::from(deposit.spectra)).sum();
        let unidentified = deposits.iter().map(|deposit| u64::from(deposit.unidentified)).sum();
        Header { id, stamp, inputs, deposits, spectra, unidentified }
    }

    pub fn deposit(&self, number: u32) -> Option<&HeldDeposit> {
        let found = self.deposits.binary_search_by_key(&number, |deposit| deposit.number);
        found.ok().map(|nth| &self.deposits[nth])
    }

    pub fn encode(&self) -> Vec<u8> {
        let counts = [self.id, self.inputs.len() as u64];
        let parts = [
            MAGIC,
            bytes_of(&self.stamp),
            cast_slice(&counts),
            cast_slice(&self.inputs),
            cast_slice(&self.deposits),
        ];
        let mut bytes = parts.concat();
        checksum::append(&mut bytes);
        bytes
    }

    pub fn decode(file: &[u8]) -> Result<Header> {
        let parse = |bytes: &[u8]| {
            let (rest, deposit_bytes) = FORMATS
                .iter()
                .find_map(|&(magic, size)| Some((bytes.strip_prefix(magic)?, size)))?;
            let (stamp, rest) = rest.split_at_checked(size_of::<Stamp>())?;
            let (counts, rest) = rest.split_first_chunk::<16>()?;
            let [id, inputs]: [u64; 2] = pod_read_unaligned(counts);
            let (inputs, deposits) = rest.split_at_checked((inputs as usize).checked_mul(8)?)?;
            let inputs = inputs.chunks_exact(8).map(pod_read_unaligned).collect();
            let padded = |stored: &[u8]| {
                let mut deposit = HeldDeposit::zeroed();
                bytes_of_mut(&mut deposit)[..deposit_bytes].copy_from_slice(stored);
                deposit
            };
            let deposits = deposits.chunks_exact(deposit_bytes).map(padded).collect();
            let header = Header::new(id, pod_read_unaligned(stamp), inputs, deposits);
            let numbers = header.deposits.iter().map(|deposit| deposit.number);
            let is_rising = [0].into_iter().chain(numbers).is_sorted_by(|a, b| a < b);
            (is_rising && !header.deposits.is_empty()).then_some(header)
        };
        parse(checksum::strip(file)?).ok_or(Error::Damaged("it is no layer of this version"))
    }
}

#[derive(Clone)]
pub(crate) struct Layer {
    pub header: Arc<Header>,
    /// The layer answers for nothing below this place, though its first segment may hold some.
    pub start: Place,
    /// Each starts where the one before it ends.
    pub segments: Vec<Arc<Segment>>,
}

impl Layer {
    pub fn new(header: Header, segments: Vec<Segment>) -> Layer {
        let own_deposit = header.deposits[0].number;
        let start = segments.first().map_or(ALL_PLACES.start, |first| first.places().start);
        let segments = segments.into_iter().map(|mut segment| {
            segment.own_deposit = own_deposit;
            Arc::new(segment)
        });
        Layer { header: Arc::new(header), start, segments: segments.collect() }
    }

    pub fn id(&self) -> u64 {
        self.header.id
    }

    /// The places that it answers for.
    pub fn places(&self) -> Range<Place> {
        self.start..self.segments.last().map_or(self.start, |last| last.places().end)
    }

    pub fn is_whole(&self) -> bool {
        self.places() == ALL_PLACES
    }

    /// Whether it is the output of a merge that is under way.
    pub fn is_unfinished(&self) -> bool {
        self.places().end < ALL_PLACES.end
    }

    /// Of the segments that have no room in memory.
    pub fn bytes_on_disk(&self) -> u64 {
        self.segments.iter().map(|segment| segment.memory().bytes_on_disk()).sum()
    }

    pub fn files(&self) -> impl Iterator<Item = Name> {
        let segments = self.segments.iter().map(|segment| segment.file(self.id()));
        [Name::Layer(self.id())].into_iter().chain(segments)
    }

    /// Each segment, with the places that it answers for.
    pub fn ranges(&self) -> impl Iterator<Item = (&Arc<Segment>, Range<Place>)> {
        self.segments.iter().map(|one| (one, one.places().start.max(self.start)..one.places().end))
    }

    /// Stops answering below `start`, and returns the segments that this leaves without a use.
    pub fn advance(&mut self, start: Place) -> Vec<Arc<Segment>> {
        self.start = start;
        let passed = self.segments.partition_point(|segment| segment.places().end <= start);
        self.segments.drain(..passed).collect()
    }
}
