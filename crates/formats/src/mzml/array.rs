//! A `<binaryDataArray>`: numbers, perhaps packed, perhaps compressed, in base64.

use std::io::Read;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;

use super::numpress::Numpress;
use crate::expansion::Expansion;
use crate::problem::{Fault, MAX_PEAKS};

const MAX_BYTES: usize = MAX_PEAKS * size_of::<f64>();
/// The number of the latest compression that is known here. Any later term of an array may be one
/// too, and its numbers would then pass for masses.
const LATEST_TERM: u32 = 1_003_785;

#[derive(Clone, Copy)]
pub(super) enum Quantity {
    Mz,
    Intensity,
}

#[derive(Clone, Copy)]
enum Number {
    F32,
    F64,
    I32,
    I64,
}

#[derive(Clone, Copy)]
enum Compression {
    Zlib,
    Zstd,
    /// All first bytes, then all second bytes, and so on.
    ShuffledZstd,
    Unsupported,
}

#[derive(Default)]
pub(crate) struct Array {
    pub(super) quantity: Option<Quantity>,
    number: Option<Number>,
    numpress: Option<Numpress>,
    compression: Option<Compression>,
    big_endian: bool,
    base64: Vec<u8>,
}

impl Array {
    /// From the attributes of mzXML's `<peaks>`, each of which may be missing.
    pub fn of_mzxml(precision: &str, byte_order: &str, compression: &str) -> Self {
        let number = match precision {
            "" | "32" => Some(Number::F32),
            "64" => Some(Number::F64),
            _ => None,
        };
        let compression = match compression {
            "" | "none" => None,
            "zlib" => Some(Compression::Zlib),
            _ => Some(Compression::Unsupported),
        };
        Self { number, compression, big_endian: byte_order != "little", ..Self::default() }
    }

    pub fn add_parameter(&mut self, accession: &str) {
        let Some(term) = accession.strip_prefix("MS:") else { return };
        match term {
            "1000514" => self.quantity = Some(Quantity::Mz),
            "1000515" => self.quantity = Some(Quantity::Intensity),
            "1000521" => self.number = Some(Number::F32),
            "1000523" => self.number = Some(Number::F64),
            "1000519" => self.number = Some(Number::I32),
            "1000522" => self.number = Some(Number::I64),
            "1002312" | "1002746" | "1003783" => self.numpress = Some(Numpress::Linear),
            "1002313" | "1002747" | "1003784" => self.numpress = Some(Numpress::PositiveInteger),
            "1002314" | "1002748" | "1003785" => self.numpress = Some(Numpress::ShortLogged),
            _ => {}
        }
        if matches!(self.compression, Some(Compression::Unsupported)) {
            return;
        }
        // Numpress with zlib is one term in new files, and two in old ones.
        self.compression = Some(match term {
            "1000574" | "1002746" | "1002747" | "1002748" | "1003088" => Compression::Zlib,
            "1003780" | "1003783" | "1003784" | "1003785" => Compression::Zstd,
            "1003781" => Compression::ShuffledZstd,
            "1003089" | "1003090" | "1003782" => Compression::Unsupported,
            _ if term.parse().is_ok_and(|it: u32| it > LATEST_TERM) => Compression::Unsupported,
            _ => return,
        });
    }

    pub fn add_base64(&mut self, text: &str) -> Result<(), Fault> {
        let text = text.trim_ascii().as_bytes();
        if self.base64.len() + text.len() > 2 * MAX_BYTES {
            return Err(Fault::TooManyPeaks);
        }
        self.base64.extend_from_slice(text);
        Ok(())
    }

    pub fn decode(mut self, expansion: &Expansion) -> Result<Vec<f64>, Fault> {
        while self.base64.pop_if(|byte| *byte == b'=').is_some() {}
        let bytes = STANDARD_NO_PAD.decode(&self.base64).or_else(|_| {
            // Rarely, it is wrapped into lines.
            self.base64.retain(|byte| !byte.is_ascii_whitespace());
            STANDARD_NO_PAD.decode(&self.base64)
        });
        let mut bytes = self
            .decompress(bytes.map_err(|error| damaged(format!("base64: {error}")))?, expansion)?;
        if self.big_endian {
            bytes.chunks_exact_mut(self.width()).for_each(<[u8]>::reverse);
        }
        let values = match (self.numpress, self.number) {
            _ if bytes.is_empty() => Some(Vec::new()),
            (Some(numpress), _) => numpress.decode(&bytes),
            (None, Some(Number::F32)) => unpack(&bytes, |bytes| f32::from_le_bytes(bytes).into()),
            (None, Some(Number::F64)) => unpack(&bytes, f64::from_le_bytes),
            (None, Some(Number::I32)) => unpack(&bytes, |bytes| i32::from_le_bytes(bytes).into()),
            (None, Some(Number::I64)) => unpack(&bytes, |bytes| i64::from_le_bytes(bytes) as f64),
            (None, None) => return Err(damaged("its type of number is missing or unknown")),
        };
        let values = values.ok_or_else(|| damaged("it ends in the middle of a number"))?;
        if values.len() > MAX_PEAKS { Err(Fault::TooManyPeaks) } else { Ok(values) }
    }

    fn width(&self) -> usize {
        if matches!(self.number, Some(Number::F32 | Number::I32)) { 4 } else { 8 }
    }

    fn decompress(&self, bytes: Vec<u8>, expansion: &Expansion) -> Result<Vec<u8>, Fault> {
        match self.compression {
            _ if bytes.is_empty() => Ok(bytes),
            None => Ok(bytes),
            Some(Compression::Zlib) => {
                expand(flate2::bufread::ZlibDecoder::new(&bytes[..]), expansion)
            }
            Some(Compression::Zstd) => expand_zstd(&bytes, expansion),
            Some(Compression::ShuffledZstd) => {
                Ok(unshuffle(&expand_zstd(&bytes, expansion)?, self.width()))
            }
            Some(Compression::Unsupported) => {
                Err(damaged("its compression is not supported; convert the file with zlib"))
            }
        }
    }
}

fn damaged(reason: impl ToString) -> Fault {
    Fault::Array(reason.to_string())
}

fn expand(decoder: impl Read, expansion: &Expansion) -> Result<Vec<u8>, Fault> {
    let mut bytes = Vec::new();
    let outcome = decoder.take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes);
    expansion.add_decoded(bytes.len());
    outcome.map_err(damaged)?;
    if bytes.len() > MAX_BYTES { Err(Fault::TooManyPeaks) } else { Ok(bytes) }
}

fn expand_zstd(bytes: &[u8], expansion: &Expansion) -> Result<Vec<u8>, Fault> {
    let mut decoder = zstd::Decoder::with_buffer(bytes).map_err(damaged)?;
    decoder.window_log_max(MAX_BYTES.ilog2() + 2).map_err(damaged)?;
    expand(decoder, expansion)
}

fn unshuffle(bytes: &[u8], width: usize) -> Vec<u8> {
    let count = bytes.len() / width;
    let source =
        |place| if place < count * width { place % width * count + place / width } else { place };
    (0..bytes.len()).map(|place| bytes[source(place)]).collect()
}

fn unpack<const WIDTH: usize>(bytes: &[u8], read: fn([u8; WIDTH]) -> f64) -> Option<Vec<f64>> {
    let (numbers, rest) = bytes.as_chunks();
    rest.is_empty().then(|| numbers.iter().copied().map(read).collect())
}
