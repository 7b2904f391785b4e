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

/// A label whose checksum is not yet verified. That is good enough to pass a spectrum over.
#[derive(Clone, Copy)]
pub(crate) struct Label<'a> {
    group: u8,
    header: &'a Header,
    bytes: &'a [u8],
    /// For each lane, the squared norm and below it the key's distance from the lowest. They run
    /// on past the group's last lane.
    facts: &'a [[u8; 4]; LANES],
    pub peptide: &'a [u8],
    rest: &'a [u8],
}

/// A label that is fit to be handed on.
#[derive(Clone, Copy)]
pub(crate) struct VerifiedLabel<'a>(Label<'a>);

impl<'a> Label<'a> {
    /// This much is read from the start of any label, however short.
    pub const READ_BYTES: usize = size_of::<Header>() + 4 * LANES;

    /// `onward` starts where `bytes` do, and runs to the end of the block.
    #[inline(always)]
    pub(super) fn parse(
        group: u8,
        bytes: &'a [u8],
        onward: &'a [u8],
    ) -> Result<Label<'a>, Damaged> {
        let (header, rest) = bytes.split_at_checked(size_of::<Header>()).ok_or(Damaged)?;
        let header: &Header = from_bytes(header);
        let lanes = usize::from(header.lanes).min(LANES);
        let facts = onward.get(size_of::<Header>()..Label::READ_BYTES).ok_or(Damaged)?;
        let facts = facts.as_chunks().0.first_chunk().expect("a word for each lane");
        let rest = rest.get(4 * lanes..).ok_or(Damaged)?;
        let (peptide, rest) = rest.split_at_checked(header.peptide_bytes.into()).ok_or(Damaged)?;
        Ok(Label { group, header, bytes, facts, peptide, rest })
    }

    #[inline(always)]
    pub fn lanes(&self) -> usize {
        usize::from(self.header.lanes).min(LANES)
    }

    #[inline(always)]
    pub fn facts(&self) -> [u32; LANES] {
        bytemuck::cast(*self.facts)
    }

    /// The key and the squared norm in one of [`Self::facts`].
    #[inline(always)]
    pub fn unpack(&self, facts: u32) -> (u32, u32) {
        (self.header.lowest_key.wrapping_add(facts % KEY_SPAN), facts >> KEY_BITS)
    }

    #[inline(always)]
    pub fn key_and_norm(&self, lane: usize) -> (u32, u32) {
        self.unpack(u32::from_le_bytes(self.facts[lane]))
    }

    /// A lane's deposit and index.
    #[inline]
    pub fn identity(&self, lane: usize) -> Result<(u32, u32), Damaged> {
        let (deposit_bytes, index_bytes) = self.identity_bytes();
        let both = deposit_bytes + index_bytes;
        let bytes = self.rest.get(lane * both..(lane + 1) * both).ok_or(Damaged)?;
        let (deposit, index) = bytes.split_at(deposit_bytes);
        Ok((read_number(deposit), read_number(index)))
    }

    #[inline]
    pub fn verify(self) -> Result<VerifiedLabel<'a>, Damaged> {
        let is_sound = checksum(self.group, self.bytes) == self.header.checksum;
        is_sound.then_some(VerifiedLabel(self)).ok_or(Damaged)
    }

    #[inline(always)]
    fn identity_bytes(&self) -> (usize, usize) {
        (usize::from(self.header.shape & 7), usize::from(self.header.shape >> 3 & 7))
    }
}

impl<'a> VerifiedLabel<'a> {
    pub fn lanes(&self) -> usize {
        self.0.lanes()
    }

    pub fn peptide(&self) -> &'a [u8] {
        self.0.peptide
    }

    pub fn spectrum<'peaks>(
        &self,
        lane: usize,
        charge: u8,
        peaks: &'peaks Peaks,
    ) -> Result<Prepared<'a, 'peaks>, Damaged> {
        let label = &self.0;
        let ((key, _), (deposit, index)) = (label.key_and_norm(lane), label.identity(lane)?);
        let (deposit_bytes, index_bytes) = label.identity_bytes();
        let mut rest = label.rest;
        let mut take =
            |bytes_each: usize| rest.split_off(..label.lanes() * bytes_each).ok_or(Damaged);
        take(deposit_bytes + index_bytes)?;
        let precursor_mz = match label.header.shape & HAS_PRECURSORS {
            0 => precursor_of(key),
            _ => f64::from_le_bytes(take(8)?.as_chunks().0[lane]),
        };
        let mut usi: &[u8] = &[];
        if label.header.shape & HAS_USIS != 0 {
            for &length in &take(2)?.as_chunks().0[..=lane] {
                usi = rest.split_off(..usize::from(u16::from_le_bytes(length))).ok_or(Damaged)?;
            }
        }
        let peptide = label.peptide;
        Ok(Prepared { charge, key, peaks, precursor_mz, deposit, index, peptide, usi })
    }
}

pub(super) fn write(group: u8, peptide: &[u8], members: &[Member<'_>], out: &mut Vec<u8>) {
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

fn checksum(group: u8, label: &[u8]) -> u32 {
    // One more than the number, so that a label of zeros never passes.
    let mut hasher = crc32fast::Hasher::new_with_initial(u32::from(group) + 1);
    hasher.update(&label[4..]);
    hasher.finalize()
}

fn precursor_of(key: u32) -> f64 {
    f64::from(key) / 1e5
}

#[inline]
fn read_number(bytes: &[u8]) -> u32 {
    bytes.iter().rev().fold(0, |number, &byte| number << 8 | u32::from(byte))
}
