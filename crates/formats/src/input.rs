//! A file's bytes, gunzipped if need be.

use std::io::{self, Cursor, Read};

use flate2::read::MultiGzDecoder;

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
    let decoder = MultiGzDecoder::new(source);
    Ok(Box::new(Gunzip { decoder, bytes: 0 }))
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
    decoder: MultiGzDecoder<Stored<R>>,
    bytes: u64,
}

impl<R: Read> Read for Gunzip<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let outcome = self.decoder.read(buffer);
        let compressed = self.decoder.get_ref();
        let fault = match outcome {
            Ok(count) => {
                self.bytes += count as u64;
                match compressed.expansion.check("the gzip data", self.bytes) {
                    Ok(()) => return Ok(count),
                    Err(excess) => excess,
                }
            }
            Err(error) if compressed.failed => return Err(error),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Fault::CutOff,
            Err(error) => Fault::Io(format!("the gzip data is damaged ({error}); copy it again")),
        };
        Err(io::Error::other(fault))
    }
}
