//! Which blocks of a segment may hold a peptide, for look-ups.
//!
//! A peptide's mass cannot say: a modification may hide it, and release 0.1 took any precursor.

use super::layout::Layout;
use crate::sheet::Damaged;

/// For each block, 16 bits of a hash of each of its peptides.
pub(super) struct Fingerprints {
    all: Box<[u16]>,
    /// Where each block's start, and where the last block's end.
    bounds: Box<[u32]>,
}

impl Fingerprints {
    pub fn of(layout: &Layout, body: &[u8]) -> Result<Fingerprints, Damaged> {
        let (mut all, mut bounds) = (Vec::new(), vec![0]);
        // For each fingerprint, the last block that had it, counted from 1.
        let mut last_block = vec![0; 1 << u16::BITS];
        for block in 0..layout.block_count() {
            let number = block as u32 + 1;
            layout.visit_peptides(body, block, |peptide| {
                let fingerprint = fingerprint(peptide);
                if std::mem::replace(&mut last_block[usize::from(fingerprint)], number) != number {
                    all.push(fingerprint);
                }
            })?;
            bounds.push(all.len() as u32);
        }
        Ok(Fingerprints { all: all.into(), bounds: bounds.into() })
    }

    pub fn may_hold(&self, block: usize, fingerprint: u16) -> bool {
        self.all[self.bounds[block] as usize..self.bounds[block + 1] as usize]
            .contains(&fingerprint)
    }
}

pub(super) fn fingerprint(peptide: &[u8]) -> u16 {
    crc32fast::hash(peptide) as u16
}
