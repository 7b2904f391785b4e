//! A lab sends a long reply in pieces, so that its other frames can go between them. The leaf
//! answers each piece with [`TAKEN`], by which the lab keeps the link's queue short.
//!
//! From level 18 on, a long outline goes in pieces of its own kind, between those of the replies.

use std::mem::take;

use bytes::Bytes;

use super::wire::{FULL_FRAME_BYTES, MAX_FRAME_BYTES, WireError};

/// The whole of a frame from a leaf. A frame's first byte says what kind it is.
pub const TAKEN: &[u8] = &[0xFD];
/// The whole of a frame from a lab: the rest of its outline will not come. It counts as a piece.
pub const OUTLINE_ABANDONED: &[u8] = &[0xF9];

/// One kind of long frame.
pub struct Kind {
    more: u8,
    last: u8,
    /// Every piece but the last has this size.
    piece_bytes: usize,
    most_bytes: usize,
}

pub const REPLY: Kind =
    Kind { more: 0xFE, last: 0xFF, piece_bytes: 32 << 10, most_bytes: FULL_FRAME_BYTES };
/// It can take a thin line many seconds, in which no reply should wait long behind a piece.
pub const OUTLINE: Kind =
    Kind { more: 0xFA, last: 0xFB, piece_bytes: 8 << 10, most_bytes: MAX_FRAME_BYTES };

impl Kind {
    /// Takes the next piece off a frame.
    pub fn cut(&self, rest: &mut Bytes) -> Bytes {
        let piece = rest.split_to(rest.len().min(self.piece_bytes));
        [&[if rest.is_empty() { self.last } else { self.more }], &piece[..]].concat().into()
    }

    pub fn has(&self, frame: &[u8]) -> bool {
        frame.first().is_some_and(|tag| [self.more, self.last].contains(tag))
    }

    fn join(&self, so_far: &mut Vec<u8>, piece: &[u8]) -> Result<Joined, WireError> {
        let (&tag, bytes) = piece.split_first().ok_or(WireError::Malformed)?;
        if tag == self.more && bytes.len() != self.piece_bytes
            || so_far.len() + bytes.len() > self.most_bytes
        {
            return Err(WireError::Malformed);
        }
        so_far.extend_from_slice(bytes);
        Ok(if tag == self.last { Joined::Frame(take(so_far).into()) } else { Joined::Part })
    }
}

pub fn is_piece(frame: &[u8]) -> bool {
    REPLY.has(frame) || OUTLINE.has(frame) || frame == OUTLINE_ABANDONED
}

#[derive(Debug, PartialEq, Eq)]
pub enum Joined {
    Part,
    Frame(Bytes),
    /// So many bytes have come in vain.
    Abandoned(usize),
}

/// The pieces so far of one link's long frames.
#[derive(Default)]
pub struct Joiner {
    reply: Vec<u8>,
    outline: Vec<u8>,
}

impl Joiner {
    pub fn add(&mut self, piece: &[u8]) -> Result<Joined, WireError> {
        match piece {
            OUTLINE_ABANDONED => Ok(Joined::Abandoned(take(&mut self.outline).len())),
            _ if OUTLINE.has(piece) => OUTLINE.join(&mut self.outline, piece),
            _ => REPLY.join(&mut self.reply, piece),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_that_are_short_or_never_end_are_refused() {
        for Kind { more, piece_bytes, most_bytes, .. } in [REPLY, OUTLINE] {
            assert_eq!(Joiner::default().add(&[more, 1]), Err(WireError::Malformed));
            let (mut joiner, piece) = (Joiner::default(), vec![more; 1 + piece_bytes]);
            (0..most_bytes / piece_bytes)
                .for_each(|_| assert_eq!(joiner.add(&piece), Ok(Joined::Part)));
            assert_eq!(joiner.add(&piece), Err(WireError::Malformed));
        }
    }
}
