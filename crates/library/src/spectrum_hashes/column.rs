//! Sorted numbers, in memory or in a part of a file. A file has them as postcard writes a `u64`.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use itertools::{Either, Itertools};

const LONGEST_NUMBER: usize = 10;
const READ_BYTES: usize = 16 << 10;

pub enum Column {
    Memory(Vec<u64>),
    File { file: Arc<File>, start: u64, count: usize },
}

impl Default for Column {
    fn default() -> Column {
        Column::Memory(Vec::new())
    }
}

impl Column {
    /// Writes the `numbers` at the file's cursor.
    pub fn append_to(
        file: &Arc<File>,
        numbers: impl Iterator<Item = io::Result<u64>>,
    ) -> io::Result<Column> {
        let (start, mut count) = (io::Seek::stream_position(&mut &**file)?, 0);
        let mut out = io::BufWriter::with_capacity(4 * READ_BYTES, &**file);
        for number in numbers {
            write_number(&mut out, number?)?;
            count += 1;
        }
        out.flush()?;
        Ok(Column::File { file: file.clone(), start, count })
    }

    pub fn len(&self) -> usize {
        match self {
            Column::Memory(all) => all.len(),
            Column::File { count, .. } => *count,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = io::Result<u64>> {
        match self {
            Column::Memory(all) => Either::Left(all.iter().copied().map(Ok)),
            Column::File { file, start, count } => {
                let mut reader = NumberReader::at(file, *start);
                Either::Right((0..*count).map(move |_| reader.read()))
            }
        }
    }
}

/// A failure comes out at once.
pub fn merged<T: Ord>(
    sorted: impl IntoIterator<Item: Iterator<Item = io::Result<T>>>,
) -> impl Iterator<Item = io::Result<T>> {
    let is_less =
        |one: &io::Result<T>, other: &io::Result<T>| one.as_ref().ok() < other.as_ref().ok();
    sorted.into_iter().kmerge_by(is_less)
}

pub fn write_number(out: &mut impl Write, number: u64) -> io::Result<()> {
    out.write_all(postcard::to_slice(&number, &mut [0; LONGEST_NUMBER]).map_err(io::Error::other)?)
}

pub struct NumberReader<'a> {
    file: &'a File,
    /// Where the buffer begins in the file.
    start: u64,
    buffer: Vec<u8>,
    taken: usize,
}

impl<'a> NumberReader<'a> {
    pub fn at(file: &'a File, start: u64) -> NumberReader<'a> {
        NumberReader { file, start, buffer: Vec::new(), taken: 0 }
    }

    pub fn position(&self) -> u64 {
        self.start + self.taken as u64
    }

    pub fn read(&mut self) -> io::Result<u64> {
        if self.buffer.len() - self.taken < LONGEST_NUMBER {
            (self.start, self.taken) = (self.position(), 0);
            self.buffer.resize(READ_BYTES, 0);
            let length = self.file.read_at(&mut self.buffer, self.start)?;
            self.buffer.truncate(length);
        }
        let (number, rest) = postcard::take_from_bytes(&self.buffer[self.taken..])
            .map_err(|_| io::Error::from(ErrorKind::InvalidData))?;
        self.taken = self.buffer.len() - rest.len();
        Ok(number)
    }
}
