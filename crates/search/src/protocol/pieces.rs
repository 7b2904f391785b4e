//! A lab sends a long reply in pieces, so that its other frames can go between them. The leaf
//! answers each piece with [`TAKEN`], by which the lab keeps the link's queue short.

use bytes::Bytes;

use super::wire::{FULL_FRAME_BYTES, WireError};

/// The whole of a frame from a leaf. A frame's first byte says what kind it is.
pub const TAKEN: &[u8] = &[0xFD];
const MORE: u8 = 0xFE;
const LAST: u8 = 0xFF;
/// Every piece but the last has this size.
const PIECE_BYTES: usize = 32 << 10;

/// Takes the next piece off a frame.
pub fn cut(rest: &mut Bytes) -> Bytes {
    let piece = rest.split_to(rest.len().min(PIECE_BYTES));
    [&[if rest.is_empty() { LAST } else { MORE }], &piece[..]].concat().into()
}

pub fn is_piece(frame: &[u8]) -> bool {
    matches!(frame, [MORE | LAST, ..])
}

/// The pieces so far of one link's long frame.
#[derive(Default)]
pub struct Joiner(Vec<u8>);

impl Joiner {
    /// Returns the whole frame with its last piece.
    pub fn add(&mut self, piece: &[u8]) -> Result<Option<Bytes>, WireError> {
        let (&kind, bytes) = piece.split_first().ok_or(WireError::Malformed)?;
        if kind == MORE && bytes.len() != PIECE_BYTES
            || self.0.len() + bytes.len() > FULL_FRAME_BYTES
        {
            return Err(WireError::Malformed);
        }
        self.0.extend_from_slice(bytes);
        Ok((kind == LAST).then(|| std::mem::take(&mut self.0).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_that_are_short_or_never_end_are_refused() {
        assert_eq!(Joiner::default().add(&[MORE, 1]), Err(WireError::Malformed));
        let (mut joiner, piece) = (Joiner::default(), [MORE; 1 + PIECE_BYTES]);
        (0..FULL_FRAME_BYTES / PIECE_BYTES).for_each(|_| assert_eq!(joiner.add(&piece), Ok(None)));
        assert_eq!(joiner.add(&piece), Err(WireError::Malformed));
    }
}
