//! Lines of bounded length, lent straight from the read buffer.

use std::io::{self, Cursor, Read};

use crate::expansion::Expansion;
use crate::input::{self, Input};
use crate::problem::{Fault, FileError, Finding};

const BUFFER_BYTES: usize = 128 << 10;
/// A consensus spectrum's comment lists every sample behind it, and can reach a megabyte.
const MAX_LINE_BYTES: usize = 8 << 20;
pub(crate) const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// Splits at LF, CRLF or a lone CR. It goes no further than a zero byte, which may hide any number of lines.
pub(crate) struct Lines<'a> {
    input: Input<'a>,
    pub expansion: Expansion,
    buffer: Vec<u8>,
    /// `buffer[start..end]` has been read from the input but not handed out.
    start: usize,
    end: usize,
    /// How the input ended. A failure waits here until the lines before it are used up.
    ending: Option<Result<(), Fault>>,
    number: u64,
    after_carriage_return: bool,
    /// Where the last line handed out began.
    last_start: usize,
}

pub(crate) struct Line<'a> {
    /// Trimmed, and never empty.
    pub text: &'a [u8],
    /// In a table, a leading tab is an empty cell.
    pub untrimmed: &'a [u8],
    pub number: u64,
    /// False for a last line without a line break, which may have been cut.
    pub terminated: bool,
}

impl<'a> Lines<'a> {
    pub fn open(source: impl Read + Send + 'a, file: &str) -> Result<Self, FileError> {
        let expansion = Expansion::default();
        let input = input::open(source, expansion.clone())
            .map_err(|fault| FileError::unreadable(file, fault))?;
        Ok(Self {
            input,
            expansion,
            buffer: vec![0; BUFFER_BYTES],
            start: 0,
            end: 0,
            ending: None,
            number: 0,
            after_carriage_return: false,
            last_start: 0,
        })
    }

    /// The next line that is not blank.
    #[inline]
    pub fn next(&mut self) -> Result<Option<Line<'_>>, Finding> {
        let mut searched = 0;
        loop {
            let start = self.start;
            let unsearched = &self.buffer[start + searched..self.end];
            let found = memchr::memchr3(b'\n', b'\r', 0, unsearched);
            let stop = match (found, &self.ending) {
                (Some(offset), _) if unsearched[offset] == 0 => {
                    return Err(Finding::between_entries(Fault::ZeroBytes, Some(self.number + 1)));
                }
                (Some(offset), _) => start + searched + offset,
                (None, Some(Ok(()))) if start < self.end => self.end,
                (None, Some(Ok(()))) => return Ok(None),
                (None, Some(Err(fault))) => {
                    return Err(Finding::between_entries(fault.clone(), Some(self.number + 1)));
                }
                (None, None) => {
                    searched = self.end - start;
                    self.refill();
                    continue;
                }
            };
            searched = 0;
            let terminated = found.is_some();
            let line_feed = terminated && self.buffer[stop] == b'\n';
            let ends_crlf = line_feed && stop == start && self.after_carriage_return;
            self.number += u64::from(!ends_crlf);
            self.after_carriage_return = !line_feed;
            self.start = stop + usize::from(terminated);
            if !trim(&self.buffer[start..stop]).is_empty() {
                self.last_start = start;
                let untrimmed = &self.buffer[start..stop];
                return Ok(Some(Line {
                    text: trim(untrimmed),
                    untrimmed,
                    number: self.number,
                    terminated,
                }));
            }
        }
    }

    /// Lets `read_line` take line after line straight from the buffer, until it declines. It
    /// gives the length of the line that it took, with its line feed.
    #[inline]
    pub fn take_while(&mut self, mut read_line: impl FnMut(&[u8]) -> Option<usize>) {
        let mut rest = &self.buffer[self.start..self.end];
        if self.after_carriage_return {
            let Some(after_line_feed) = rest.strip_prefix(b"\n") else { return };
            rest = after_line_feed;
            self.after_carriage_return = false;
        }
        while let Some(length) = read_line(rest) {
            rest = &rest[length..];
            self.number += 1;
        }
        self.start = self.end - rest.len();
    }

    /// The number of the last line that was read, blank or not.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Makes `next` repeat the line that it has just given.
    pub fn put_back(&mut self) {
        self.start = self.last_start;
        self.number -= 1;
    }

    /// The coming bytes: a buffer's worth, unless the input ends first.
    pub fn peek(&mut self) -> &[u8] {
        while self.ending.is_none() && self.end - self.start < BUFFER_BYTES {
            self.refill();
        }
        &self.buffer[self.start..self.end]
    }

    /// What went wrong with the input, if anything has so far.
    pub fn failure(&self) -> Option<&Fault> {
        self.ending.as_ref()?.as_ref().err()
    }

    /// The bytes not yet handed out, for a format that does not go by lines.
    pub fn into_input(mut self) -> Input<'a> {
        self.buffer.truncate(self.end);
        self.buffer.drain(..self.start);
        let buffered = Cursor::new(self.buffer);
        match self.ending {
            None => Box::new(buffered.chain(self.input)),
            Some(Ok(())) => Box::new(buffered),
            Some(Err(fault)) => Box::new(buffered.chain(Failing(fault))),
        }
    }

    #[cold]
    fn refill(&mut self) {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            self.end -= self.start;
            self.start = 0;
        }
        if self.end == MAX_LINE_BYTES {
            let excess = format!("there is a line of over {} MiB", MAX_LINE_BYTES >> 20);
            self.ending = Some(Err(Fault::Excess(excess)));
            return;
        }
        if self.end == self.buffer.len() {
            self.buffer.resize(MAX_LINE_BYTES.min(self.end * 2), 0);
        }
        match self.input.read(&mut self.buffer[self.end..]) {
            Ok(0) => self.ending = Some(Ok(())),
            Ok(count) => self.end += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => self.ending = Some(Err(Fault::from_io(&error))),
        }
    }
}

/// Files that were joined with `cat` have byte order marks in the middle too.
#[inline]
fn trim(line: &[u8]) -> &[u8] {
    line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii()
}

struct Failing(Fault);

impl Read for Failing {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::other(self.0.clone()))
    }
}
