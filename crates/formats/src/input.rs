//! A file's bytes, gunzipped if need be.

use std::io::{self, Cursor, Read};

use flate2::read::MultiGzDecoder;

use crate::problem::Fault;

/// Real files shrink 3 to 20 times. Only long runs of a few bytes come near deflate's limit of 1,032.
const MAX_EXPANSION: u64 = 500;
/// What any gzip stream may expand to before its ratio is judged.
const FREE_BYTES: u64 = 64 << 20;

pub(crate) type Input<'a> = Box<dyn Read + Send + 'a>;

pub(crate) fn open<'a>(mut source: impl Read + Send + 'a) -> Result<Input<'a>, Fault> {
    let mut magic = Vec::new();
    source.by_ref().take(2).read_to_end(&mut magic).map_err(|error| Fault::from_io(&error))?;
    let gzipped = magic == [0x1f, 0x8b];
    let source = Cursor::new(magic).chain(source);
    if !gzipped {
        return Ok(Box::new(source));
    }
    let decoder = MultiGzDecoder::new(Compressed { source, bytes: 0, failed: false });
    Ok(Box::new(Gunzip { decoder, bytes: 0 }))
}

struct Compressed<R> {
    source: R,
    bytes: u64,
    /// Tells a broken upload, which must never be skipped over, from a file that ends early.
    failed: bool,
}

impl<R: Read> Read for Compressed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let outcome = self.source.read(buffer);
        self.failed = outcome.is_err();
        self.bytes += *outcome.as_ref().unwrap_or(&0) as u64;
        outcome
    }
}

struct Gunzip<R> {
    decoder: MultiGzDecoder<Compressed<R>>,
    bytes: u64,
}

impl<R: Read> Read for Gunzip<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let outcome = self.decoder.read(buffer);
        let compressed = self.decoder.get_ref();
        let fault = match outcome {
            Ok(count) => {
                self.bytes += count as u64;
                if self.bytes <= FREE_BYTES + compressed.bytes * MAX_EXPANSION {
                    return Ok(count);
                }
                Fault::Excess(format!("the gzip data has a ratio of over {MAX_EXPANSION} to 1"))
            }
            Err(error) if compressed.failed => return Err(error),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Fault::CutOff,
            Err(error) => Fault::Io(format!("the gzip data is damaged ({error}); copy it again")),
        };
        Err(io::Error::other(fault))
    }
}
