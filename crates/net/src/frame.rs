//! Frames: a little-endian `u32` length, then that many bytes.

use bytes::{Buf, Bytes};

use crate::records::{Inbox, RECORD, RECORD_OVERHEAD};
use crate::{NetError, Result};

const HEADER: usize = 4;
/// A shorter frame is copied, so that keeping it cannot keep a whole buffer.
const SHORTEST_SHARED: usize = 24 * 1024;

/// What a frame of this length puts into TCP when it travels alone.
pub(crate) fn wire_size(length: usize) -> usize {
    HEADER + length + (HEADER + length).div_ceil(RECORD) * RECORD_OVERHEAD
}

/// Cuts the whole frames off the plaintext, and returns how much the next is known to lack.
pub(crate) fn take_frames(
    Inbox { bytes, opened }: &mut Inbox,
    limit: usize,
    mut emit: impl FnMut(Bytes),
) -> Result<usize> {
    while let Some(&header) = bytes[..*opened].first_chunk() {
        let length = u32::from_le_bytes(header) as usize;
        if length > limit {
            return Err(NetError::FrameTooLarge { length, limit });
        }
        if *opened < HEADER + length {
            return Ok(HEADER + length - *opened);
        }
        *opened -= HEADER + length;
        bytes.advance(HEADER);
        if length < SHORTEST_SHARED {
            emit(Bytes::copy_from_slice(&bytes[..length]));
            bytes.advance(length);
        } else {
            emit(bytes.split_to(length).freeze());
        }
    }
    Ok(0)
}

/// The same for a stream that comes in these pieces, and needs no opening. Returns the bytes left over.
pub(crate) fn cut_into_frames<'a>(
    pieces: impl Iterator<Item = &'a [u8]>,
    limit: usize,
    mut emit: impl FnMut(Bytes),
) -> Result<usize> {
    let mut inbox = Inbox::default();
    for piece in pieces {
        inbox.bytes.extend_from_slice(piece);
        inbox.opened += piece.len();
        take_frames(&mut inbox, limit, &mut emit)?;
    }
    Ok(inbox.opened)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn frames_survive_any_cutting(frames in vec(vec(any::<u8>(), 0..40), 0..10), cut in 1..50usize) {
            let stream: Vec<u8> =
                frames.iter().flat_map(|frame| [&(frame.len() as u32).to_le_bytes()[..], frame].concat()).collect();
            let mut decoded = Vec::new();
            let left = cut_into_frames(stream.chunks(cut), 40, |frame| decoded.push(frame.to_vec()));
            prop_assert_eq!(left.unwrap(), 0);
            prop_assert_eq!(decoded, frames);
        }

        #[test]
        fn garbage_never_yields_a_frame_over_the_limit(stream in vec(prop_oneof![4 => Just(0), 1 => any::<u8>()], 0..400)) {
            let _ = cut_into_frames([&stream[..]].into_iter(), 100, |frame| assert!(frame.len() <= 100));
        }
    }
}
