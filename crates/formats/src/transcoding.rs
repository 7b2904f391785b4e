//! Text as UTF-8, whether the file is that or Latin-1. What a file declares is often untrue.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io::{self, Read};

/// For a text that is there whole.
pub(crate) fn decode(text: &[u8]) -> Cow<'_, str> {
    str::from_utf8(text).map(Cow::Borrowed).unwrap_or_else(|_| {
        let letters = text.utf8_chunks().flat_map(|chunk| {
            chunk.valid().chars().chain(chunk.invalid().iter().copied().map(char::from))
        });
        letters.collect()
    })
}

pub(crate) struct Transcoded<R> {
    pub input: R,
    /// The end of the last read, which may be the start of a character.
    unfinished: Vec<u8>,
    ready: VecDeque<u8>,
}

impl<R: Read> Transcoded<R> {
    pub fn new(input: R) -> Self {
        Self { input, unfinished: Vec::new(), ready: VecDeque::new() }
    }

    /// No bytes mean that the input has ended.
    fn transcode(&mut self, bytes: &[u8]) {
        let text = [&std::mem::take(&mut self.unfinished), bytes].concat();
        let mut chunks = text.utf8_chunks().peekable();
        while let Some(chunk) = chunks.next() {
            self.ready.extend(chunk.valid().as_bytes());
            if chunks.peek().is_none() && !bytes.is_empty() {
                self.unfinished = chunk.invalid().to_vec();
                return;
            }
            for &byte in chunk.invalid() {
                self.ready.extend(char::from(byte).encode_utf8(&mut [0; 2]).as_bytes());
            }
        }
    }
}

impl<R: Read> Read for Transcoded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.ready.is_empty() {
            let count = self.input.read(buffer)?;
            if self.unfinished.is_empty() && buffer[..count].is_ascii() {
                return Ok(count);
            }
            self.transcode(&buffer[..count]);
        }
        self.ready.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_does_not_matter_where_a_read_ends() {
        let mixed = ["1µg 样".as_bytes(), b" \xd6l 1\xb5g \xe9"].concat();
        for end in 0..=mixed.len() {
            let (first, second) = mixed.split_at(end);
            let text = io::read_to_string(Transcoded::new(first.chain(second))).unwrap();
            assert_eq!(text, "1µg 样 Öl 1µg é");
        }
    }
}
