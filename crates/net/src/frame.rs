//! Frames: a little-endian `u32` length, then that many bytes.

use bytes::Bytes;

use crate::session::{RECORD, RECORD_OVERHEAD};
use crate::{NetError, Result};

const HEADER: usize = 4;

/// What a frame of this length puts into TCP when it travels alone.
pub(crate) fn wire_size(length: usize) -> usize {
    HEADER + length + (HEADER + length).div_ceil(RECORD) * RECORD_OVERHEAD
}

/// Cuts a stream into frames.
pub(crate) struct Decoder {
    limit: usize,
    header: [u8; HEADER],
    header_filled: usize,
    /// The frame being received, and its full length.
    body: Option<(Vec<u8>, usize)>,
}

impl Decoder {
    pub fn new(limit: usize) -> Self {
        Self { limit, header: [0; HEADER], header_filled: 0, body: None }
    }

    pub fn is_between_frames(&self) -> bool {
        self.header_filled == 0
    }

    pub fn feed(&mut self, mut bytes: &[u8], mut emit: impl FnMut(Bytes)) -> Result<()> {
        while !bytes.is_empty() {
            let (mut body, length) = match self.body.take() {
                Some(partial) => partial,
                None => match self.read_header(&mut bytes)? {
                    Some(length) => (Vec::with_capacity(length), length),
                    None => break,
                },
            };
            body.extend_from_slice(take_up_to(&mut bytes, length - body.len()));
            if body.len() == length {
                self.header_filled = 0;
                emit(body.into());
            } else {
                self.body = Some((body, length));
            }
        }
        Ok(())
    }

    fn read_header(&mut self, bytes: &mut &[u8]) -> Result<Option<usize>> {
        let piece = take_up_to(bytes, HEADER - self.header_filled);
        self.header[self.header_filled..][..piece.len()].copy_from_slice(piece);
        self.header_filled += piece.len();
        if self.header_filled < HEADER {
            return Ok(None);
        }
        let length = u32::from_le_bytes(self.header) as usize;
        if length > self.limit {
            return Err(NetError::FrameTooLarge { length, limit: self.limit });
        }
        Ok(Some(length))
    }
}

fn take_up_to<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(count.min(bytes.len()));
    *bytes = rest;
    taken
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
            let (mut decoder, mut decoded) = (Decoder::new(40), Vec::new());
            for piece in stream.chunks(cut) {
                decoder.feed(piece, |frame| decoded.push(frame.to_vec())).unwrap();
            }
            prop_assert!(decoder.is_between_frames());
            prop_assert_eq!(decoded, frames);
        }

        #[test]
        fn garbage_never_yields_a_frame_over_the_limit(stream in vec(prop_oneof![4 => Just(0), 1 => any::<u8>()], 0..400)) {
            let _ = Decoder::new(100).feed(&stream, |frame| assert!(frame.len() <= 100));
        }
    }
}
