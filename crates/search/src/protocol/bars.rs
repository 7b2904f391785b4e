//! A *bar* is a peptide that has been found already, with its score. A lab need not return a
//! spectrum of that peptide which scores less, so it need not score most of its replicates.
//!
//! A bar only ever allows a lab to leave hits out. So any tier may drop it, as on a link of level 16.

/// The first version of the wire that has them.
pub(super) const SINCE_VERSION: u16 = 17;
/// For all bars of one query entry, so that the fullest batch stays under 64 KiB.
pub(super) const MAX_BYTES: usize = 77;
const HEAD_BYTES: usize = 4;

/// The bars of one query entry. Each is the length of the peptide's name in one byte, the score in
/// three, and the name. A hash in its place could collide, and so hide a hit.
#[derive(Clone, Copy, Debug, Default)]
pub struct PackedBars<'a>(pub(super) &'a [u8]);

impl<'a> PackedBars<'a> {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// Each peptide with its score. One that is cut off is no bar.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], u32)> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let (&head, after) = rest.split_first_chunk::<HEAD_BYTES>()?;
            let peptide;
            (peptide, rest) = after.split_at_checked(head[0].into())?;
            Some((peptide, u32::from_le_bytes(head) >> 8))
        })
    }
}

/// Adds a bar to those of one query entry, unless there is no room for it.
pub(super) fn push(bars: &mut Vec<u8>, peptide: &[u8], score: u32) {
    if bars.len() + HEAD_BYTES + peptide.len() <= MAX_BYTES {
        bars.extend((score << 8 | peptide.len() as u32).to_le_bytes());
        bars.extend(peptide);
    }
}
