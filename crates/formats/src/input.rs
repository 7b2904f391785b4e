//! A file's bytes, gunzipped if need be.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use flate2::bufread::GzDecoder;

use crate::expansion::Expansion;
use crate::problem::Fault;

pub(crate) type Input<'a> = Box<dyn Read + Send + 'a>;

pub(crate) fn open<'a>(
    mut source: impl Read + Send + 'a,
    expansion: Expansion,
) -> Result<Input<'a>, Fault> {
    let mut magic = Vec::new();
    source.by_ref().take(2).read_to_end(&mut magic).map_err(|error| Fault::from_io(&error))?;
    let gzipped = magic == [0x1f, 0x8b];
    let source = Stored { source: Cursor::new(magic).chain(source), expansion, failed: false };
    if !gzipped {
        return Ok(Box::new(source));
    }
    let member = Some(GzDecoder::new(BufReader::with_capacity(32 << 10, source)));
    Ok(Box::new(Gunzip { member, bytes: 0 }))
}

struct Stored<R> {
    source: R,
    expansion: Expansion,
    /// Tells a broken upload, which must never be skipped over, from a file that ends early.
    failed: bool,
}

impl<R: Read> Read for Stored<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let outcome = self.source.read(buffer);
        self.failed = outcome.is_err();
        self.expansion.add_stored(*outcome.as_ref().unwrap_or(&0));
        outcome
    }
}

struct Gunzip<R> {
    /// A file may be several, one after another. There is always one between two reads.
    member: Option<GzDecoder<BufReader<Stored<R>>>>,
    bytes: u64,
}

impl<R: Read> Gunzip<R> {
    fn member(&mut self) -> &mut GzDecoder<BufReader<Stored<R>>> {
        self.member.as_mut().expect("it is taken only to be replaced")
    }

    fn decode(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let count = self.member().read(buffer)?;
            if count > 0 || buffer.is_empty() || has_ended(self.member().get_mut())? {
                return Ok(count);
            }
            self.member = self.member.take().map(|ended| GzDecoder::new(ended.into_inner()));
        }
    }
}

/// Tapes and some archives fill a file's last block with zeros, which `gzip` allows too.
fn has_ended(rest: &mut impl BufRead) -> io::Result<bool> {
    if rest.fill_buf()?.first().is_some_and(|&byte| byte != 0) {
        return Ok(false);
    }
    let more = rest.bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?;
    more.map_or(Ok(true), |_| Err(io::Error::other("more follows a run of zero bytes")))
}

impl<R: Read> Read for Gunzip<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let outcome = self.decode(buffer);
        self.bytes += *outcome.as_ref().unwrap_or(&0) as u64;
        let bytes = self.bytes;
        let compressed = self.member().get_ref().get_ref();
        let fault = match outcome {
            Ok(count) => match compressed.expansion.check("the gzip data", bytes) {
                Ok(()) => return Ok(count),
                Err(excess) => excess,
            },
            Err(error) if compressed.failed => return Err(error),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Fault::CutOff,
            Err(error) => Fault::Io(format!("the gzip data is damaged ({error}); copy it again")),
        };
        Err(io::Error::other(fault))
    }
}
