//! A group's label: all that is known about its spectra except their peaks.
//!
//! ```text
//! header | a word of facts for each lane | peptide | deposits and indices | precursors | USIs
//! ```
//! Deposits and indices take as few bytes as the group's highest needs. Precursors are left out
//! if the keys give them exactly, and USIs if there are none.

use bytemuck::{Pod, Zeroable, bytes_of, from_bytes};
use spectra::Peaks;

use super::{Damaged, LANES, Prepared};

/// The keys of a group's lanes lie less than this far apart, which is 0.01 m/z.
pub(super) const KEY_SPAN: u32 = 1 << KEY_BITS;
const KEY_BITS: u32 = 10;

const HAS_PRECURSORS: u8 = 1 << 6;
const HAS_USIS: u8 = 1 << 7;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Header {
    /// Of the rest of the label, starting from the group's number.
    checksum: u32,
    lowest_key: u32,
    peptide_bytes: u16,
    lanes: u8,
    /// Three bits for the bytes of a deposit, three for those of an index, and the two flags.
    shape: u8,
}

/// One lane, as the writer knows it.
#[derive(Clone, Copy)]
pub(super) struct Member<'a> {
    pub key: u32,
    pub squared_norm: u32,
    pub precursor_mz: f64,
    pub deposit: u32,
    pub index: u32,
    pub usi: &'a [u8],
    /// Each is `position << 8 | weight`.
    pub peaks: &'a [u32],
}

/// A label's header and its words of facts, which run on past the group's last lane. Each is a
/// lane's squared norm, and below that the distance of its key from the lowest.
#[derive(Clone, Copy)]
struct LabelFront<'a> {
    header: &'a Header,
    facts: &'a [[u8; 4]; LANES],
}

/// A label whose checksum is not yet verified. That is good enough to pass a spectrum over.
#[derive(Clone, Copy)]
pub(crate) struct GroupLabel<'a> {
    group: usize,
    front: LabelFront<'a>,
    pub peptide: &'a [u8],
    /// Both run to the end of the sheet: one from the label's start, and one from the identities.
    bytes: &'a [u8],
    rest: &'a [u8],
}

/// A label that is fit to be handed on.
#[derive(Clone, Copy)]
pub(crate) struct VerifiedLabel<'a>(GroupLabel<'a>);

impl<'a> LabelFront<'a> {
    const BYTES: usize = size_of::<Header>() + 4 * LANES;

    #[inline(always)]
    pub(super) fn new(bytes: &'a [u8; LabelFront::BYTES]) -> LabelFront<'a> {
        let (header, facts) = bytes.split_at(size_of::<Header>());
        let facts = facts.as_chunks().0.first_chunk().expect("a word for each lane");
        LabelFront { header: from_bytes(header), facts }
    }

    #[inline(always)]
    pub fn lanes(&self) -> usize {
        usize::from(self.header.lanes).min(LANES)
    }

    #[inline(always)]
    pub fn key_and_norm(&self, lane: usize) -> (u32, u32) {
        let facts = u32::from_le_bytes(self.facts[lane]);
        (self.header.lowest_key.wrapping_add(facts % KEY_SPAN), facts >> KEY_BITS)
    }
}

impl<'a> GroupLabel<'a> {
    /// `bytes` run from the label's start to the end of the sheet.
    #[inline(always)]
    pub(super) fn parse(group: usize, bytes: &'a [u8]) -> Result<GroupLabel<'a>, Damaged> {
        let front = LabelFront::new(bytes.first_chunk().ok_or(Damaged)?);
        let rest = &bytes[size_of::<Header>() + 4 * front.lanes()..];
        let (peptide, rest) =
            rest.split_at_checked(front.header.peptide_bytes.into()).ok_or(Damaged)?;
        Ok(GroupLabel { group, front, peptide, bytes, rest })
    }

    /// The length of a usual label of so many lanes, without precursors and USIs.
    #[inline(always)]
    pub fn usual_bytes(lanes: usize) -> usize {
        size_of::<Header>() + 8 * lanes + 24
    }

    /// A lane's key and squared norm.
    #[inline(always)]
    pub fn key_and_norm(&self, lane: usize) -> (u32, u32) {
        self.front.key_and_norm(lane)
    }

    #[inline(always)]
    pub fn deposit(&self, lane: usize) -> Result<u32, Damaged> {
        let (deposit_bytes, index_bytes) = self.identity_bytes();
        self.number_at(lane * (deposit_bytes + index_bytes), deposit_bytes)
    }

    #[inline]
    pub fn lanes(&self) -> usize {
        self.front.lanes()
    }

    /// A lane's deposit and index.
    #[inline]
    fn identity(&self, lane: usize) -> Result<(u32, u32), Damaged> {
        let (deposit_bytes, index_bytes) = self.identity_bytes();
        let index = lane * (deposit_bytes + index_bytes) + deposit_bytes;
        Ok((self.deposit(lane)?, self.number_at(index, index_bytes)?))
    }

    /// It reads four bytes whatever the number's own, for which the sheet's padding leaves room.
    #[inline(always)]
    fn number_at(&self, start: usize, bytes: usize) -> Result<u32, Damaged> {
        let four = self.rest.get(start..).and_then(<[u8]>::first_chunk).ok_or(Damaged)?;
        Ok(u32::from_le_bytes(*four) & !(u64::MAX << (8 * bytes)) as u32)
    }

    #[inline(always)]
    pub fn verify(self) -> Result<VerifiedLabel<'a>, Damaged> {
        let bytes = self.bytes.get(..self.length()?).ok_or(Damaged)?;
        let is_sound = crate::x(16) || checksum(self.group, bytes) == self.front.header.checksum;
        is_sound.then_some(VerifiedLabel(self)).ok_or(Damaged)
    }

    #[inline(always)]
    fn length(&self) -> Result<usize, Damaged> {
        let (lanes, shape) = (self.front.lanes(), self.front.header.shape);
        let (deposit_bytes, index_bytes) = self.identity_bytes();
        let precursor_bytes = if shape & HAS_PRECURSORS == 0 { 0 } else { 8 };
        let mut rest = lanes * (deposit_bytes + index_bytes + precursor_bytes);
        if shape & HAS_USIS != 0 {
            let lengths = self.rest.get(rest..rest + 2 * lanes).ok_or(Damaged)?.as_chunks().0;
            rest +=
                lengths.iter().map(|&one| 2 + usize::from(u16::from_le_bytes(one))).sum::<usize>();
        }
        Ok(self.bytes.len() - self.rest.len() + rest)
    }

    #[inline(always)]
    fn identity_bytes(&self) -> (usize, usize) {
        let shape = self.front.header.shape;
        (usize::from(shape & 7), usize::from(shape >> 3 & 7))
    }
}

impl<'a> VerifiedLabel<'a> {
    pub fn lanes(&self) -> usize {
        self.0.front.lanes()
    }

    pub fn squared_norm(&self, lane: usize) -> u32 {
        self.0.front.key_and_norm(lane).1
    }

    pub fn peptide(&self) -> &'a [u8] {
        self.0.peptide
    }

    #[inline(always)]
    pub fn spectrum<'peaks>(
        &self,
        lane: usize,
        charge: u8,
        peaks: &'peaks Peaks,
    ) -> Result<Prepared<'a, 'peaks>, Damaged> {
        let label = &self.0;
        let ((key, _), (deposit, index)) = (label.front.key_and_norm(lane), label.identity(lane)?);
        let (deposit_bytes, index_bytes) = label.identity_bytes();
        let mut rest = label.rest;
        let mut take =
            |bytes_each: usize| rest.split_off(..label.front.lanes() * bytes_each).ok_or(Damaged);
        take(deposit_bytes + index_bytes)?;
        let precursor_mz = match label.front.header.shape & HAS_PRECURSORS {
            0 => precursor_of(key),
            _ => f64::from_le_bytes(take(8)?.as_chunks().0[lane]),
        };
        let mut usi: &[u8] = &[];
        if label.front.header.shape & HAS_USIS != 0 {
            for &length in &take(2)?.as_chunks().0[..=lane] {
                usi = rest.split_off(..usize::from(u16::from_le_bytes(length))).ok_or(Damaged)?;
            }
        }
        let peptide = label.peptide;
        Ok(Prepared { charge, key, peaks, precursor_mz, deposit, index, peptide, usi })
    }
}

pub(super) fn write(group: usize, peptide: &[u8], members: &[Member<'_>], out: &mut Vec<u8>) {
    let bytes_for = |number: fn(&Member<'_>) -> u32| {
        let all_bits = members.iter().fold(0, |bits, member| bits | number(member));
        (u32::BITS - all_bits.leading_zeros()).div_ceil(8) as u8
    };
    let (deposit_bytes, index_bytes) = (bytes_for(|one| one.deposit), bytes_for(|one| one.index));
    let has_precursors = members.iter().any(|one| one.precursor_mz != precursor_of(one.key));
    let has_usis = members.iter().any(|member| !member.usi.is_empty());
    let flags = (u8::from(has_precursors) * HAS_PRECURSORS) | (u8::from(has_usis) * HAS_USIS);
    let header = Header {
        checksum: 0,
        lowest_key: members.iter().map(|member| member.key).min().unwrap_or(0),
        peptide_bytes: peptide.len() as u16,
        lanes: members.len() as u8,
        shape: deposit_bytes | index_bytes << 3 | flags,
    };

    let start = out.len();
    out.extend_from_slice(bytes_of(&header));
    for Member { key, squared_norm, .. } in members {
        out.extend((squared_norm << KEY_BITS | (key - header.lowest_key)).to_le_bytes());
    }
    out.extend_from_slice(peptide);
    for member in members {
        out.extend_from_slice(&member.deposit.to_le_bytes()[..deposit_bytes.into()]);
        out.extend_from_slice(&member.index.to_le_bytes()[..index_bytes.into()]);
    }
    if has_precursors {
        out.extend(members.iter().flat_map(|member| member.precursor_mz.to_le_bytes()));
    }
    if has_usis {
        out.extend(members.iter().flat_map(|member| (member.usi.len() as u16).to_le_bytes()));
        members.iter().for_each(|member| out.extend_from_slice(member.usi));
    }
    let checksum = checksum(group, &out[start..]);
    out[start..][..4].copy_from_slice(&checksum.to_le_bytes());
}

fn checksum(group: usize, label: &[u8]) -> u32 {
    // One more than the number, so that a label of zeros never passes.
    let mut hasher = crc32fast::Hasher::new_with_initial(group as u32 + 1);
    hasher.update(&label[4..]);
    hasher.finalize()
}

fn precursor_of(key: u32) -> f64 {
    f64::from(key) / 1e5
}
