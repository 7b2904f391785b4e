//! One deposit's file: a header, blocks of entries, and a manifest, each in a checksummed frame.
//!
//! A frame is a kind (1 byte), a length (4 bytes, little-endian), the payload and a CRC-32. The CRC
//! also covers the deposit's digest and the frame's place in the file, so a frame that is whole but
//! misplaced is caught too. The manifest comes last, so a file that was cut short has none.

use std::io::{self, BufReader, Read};

use serde::{Deserialize, Serialize};
use spectra::{Bins, Entry, ReadingRules};

use super::block::{self, BlockEncoder};
use crate::drafts::TempFile;
use crate::format::{rules_of, version_for};
use crate::{Damage, Digest, Error};

pub const MAGIC: &[u8] = b"SpectraMesh deposit";
/// More than a block that ends in the largest entry can take.
const MAX_FRAME_BYTES: u32 = 40 << 20;

pub const HEADER: u8 = b'H';
pub const BLOCK: u8 = b'B';
pub const MANIFEST: u8 = b'M';

/// What the directory needs to record a deposit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub name: String,
    pub spectra: u64,
    pub bins: Bins,
    /// Deposits that are found unrecorded at boot are recorded in this order.
    pub order: u32,
    /// The header has it, as the file's format.
    #[serde(skip)]
    pub rules: ReadingRules,
}

fn checksum(digest: &Digest, place: u64, kind: u8, payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    for part in [&digest[..], &place.to_le_bytes(), &[kind], payload] {
        hasher.update(part);
    }
    hasher.finalize().to_le_bytes()
}

pub fn frame(digest: &Digest, place: u64, kind: u8, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_le_bytes();
    [&[kind][..], &length, payload, &checksum(digest, place, kind, payload)].concat()
}

pub struct DepositWriter {
    temp_file: TempFile,
    pub digest: Digest,
    frames: u64,
    block: BlockEncoder,
}

impl DepositWriter {
    pub fn new(
        temp_file: TempFile,
        digest: Digest,
        rules: ReadingRules,
    ) -> io::Result<DepositWriter> {
        DepositWriter::of_version(temp_file, digest, version_for(rules))
    }

    pub fn of_version(
        temp_file: TempFile,
        digest: Digest,
        version: u8,
    ) -> io::Result<DepositWriter> {
        let mut writer =
            DepositWriter { temp_file, digest, frames: 0, block: BlockEncoder::default() };
        writer.write_frame(HEADER, &[MAGIC, &[version]].concat())?;
        Ok(writer)
    }

    pub fn push(&mut self, entry: &Entry) -> io::Result<()> {
        self.block.push(entry);
        if self.block.is_full() { self.write_block() } else { Ok(()) }
    }

    pub fn finish(mut self, manifest: &Manifest) -> io::Result<TempFile> {
        if !self.block.is_empty() {
            self.write_block()?;
        }
        self.write_frame(MANIFEST, &postcard::to_stdvec(manifest).map_err(io::Error::other)?)?;
        Ok(self.temp_file)
    }

    fn write_block(&mut self) -> io::Result<()> {
        let block = self.block.take()?;
        self.write_frame(BLOCK, &block)
    }

    fn write_frame(&mut self, kind: u8, payload: &[u8]) -> io::Result<()> {
        let frame = frame(&self.digest, self.frames, kind, payload);
        self.frames += 1;
        self.temp_file.append(&frame)
    }
}

/// Checks every checksum, without decoding the entries.
pub fn verify(file: impl Read, digest: &Digest) -> Result<Manifest, Error> {
    read_blocks(file, digest, |_| Some(()))
}

/// Visits the entries in order. Those visited before an error are to be thrown away.
pub fn replay(
    file: impl Read,
    digest: &Digest,
    mut visit: impl FnMut(&Entry),
) -> Result<Manifest, Error> {
    let mut spectra = 0;
    let manifest = read_blocks(file, digest, |block| {
        block::decode(block, &mut visit).map(|entries| spectra += u64::from(entries))
    })?;
    if spectra == manifest.spectra { Ok(manifest) } else { Err(Damage::Corrupt.into()) }
}

fn read_blocks(
    file: impl Read,
    digest: &Digest,
    mut visit: impl FnMut(&[u8]) -> Option<()>,
) -> Result<Manifest, Error> {
    let mut file = BufReader::new(file);
    let rules = read_header(&mut file, digest)?;
    let mut payload = Vec::new();
    let mut place = 1;
    loop {
        match read_frame(&mut file, digest, place, &mut payload)? {
            BLOCK => visit(&payload).ok_or(Damage::Corrupt)?,
            MANIFEST if file.read(&mut [0])? == 0 => {
                let manifest = postcard::from_bytes(&payload).map_err(|_| Damage::Corrupt)?;
                return Ok(Manifest { rules, ..manifest });
            }
            _ => return Err(Damage::Corrupt.into()),
        }
        place += 1;
    }
}

pub fn read_header(file: &mut impl Read, digest: &Digest) -> Result<ReadingRules, Error> {
    let mut payload = Vec::new();
    match (read_frame(file, digest, 0, &mut payload)?, payload.strip_prefix(MAGIC)) {
        (HEADER, Some(&[version, ..])) => rules_of(version).ok_or(Error::Version(version)),
        _ => Err(Damage::Corrupt.into()),
    }
}

/// Fills `payload` and gives the frame's kind.
fn read_frame(
    file: &mut impl Read,
    digest: &Digest,
    place: u64,
    payload: &mut Vec<u8>,
) -> Result<u8, Error> {
    let mut head = [0; 5];
    read_exact(file, &mut head)?;
    let [kind, length @ ..] = head;
    let length = u32::from_le_bytes(length);
    if length > MAX_FRAME_BYTES {
        return Err(Damage::Corrupt.into());
    }
    payload.resize(length as usize, 0);
    read_exact(file, payload)?;
    let mut stored = [0; 4];
    read_exact(file, &mut stored)?;
    if stored == checksum(digest, place, kind, payload) {
        Ok(kind)
    } else {
        Err(Damage::Corrupt.into())
    }
}

fn read_exact(file: &mut impl Read, into: &mut [u8]) -> Result<(), Error> {
    file.read_exact(into).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => Damage::Corrupt.into(),
        _ => error.into(),
    })
}
