//! One deposit's file: a header, blocks of entries, and a manifest, each in a checksummed frame.
//!
//! A frame is a kind (1 byte), a length (4 bytes, little-endian), the payload and a CRC-32. The CRC
//! also covers the deposit's digest and the frame's place in the file, so a frame that is whole but
//! misplaced is caught too. The manifest comes last, so a file that was cut short has none.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use serde::{Deserialize, Serialize};
use spectra::{Bins, Provenance, Revision, TracedEntry};

use super::block::{self, BlockEncoder};
use crate::drafts::TempFile;
use crate::format::{VERSION, WITH_PROVENANCE, WITH_TRACES};
use crate::{Damage, Digest, EntriesDigest, Error};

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
    /// With the unidentified ones.
    pub spectra: u64,
    /// Those of the identified ones.
    pub bins: Bins,
    /// Deposits that are found unrecorded at boot are recorded in this order.
    pub order: u32,
    /// It follows the other fields. Before format 3, the format stood for it.
    #[serde(skip)]
    pub provenance: Provenance,
    /// From format 4 on, it follows the provenance.
    #[serde(skip)]
    pub unidentified: u64,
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
    version: u8,
    frames: u64,
    /// Of all entries, and of the unidentified ones.
    pub counts: [u64; 2],
    block: BlockEncoder,
    entries: EntriesDigest,
}

impl DepositWriter {
    pub fn of_version(
        temp_file: TempFile,
        digest: Digest,
        version: u8,
    ) -> io::Result<DepositWriter> {
        let (frames, counts, block, entries) = Default::default();
        let mut writer =
            DepositWriter { temp_file, digest, version, frames, counts, block, entries };
        writer.write_frame(HEADER, &[MAGIC, &[version]].concat())?;
        Ok(writer)
    }

    pub fn push(&mut self, traced: &TracedEntry) -> Result<(), Error> {
        if !block::admits(self.version, traced) {
            return Err(Error::Inadmissible(traced.entry.index()));
        }
        self.block.push(self.version, traced);
        self.entries.push(&traced.entry);
        self.counts[0] += 1;
        self.counts[1] += u64::from(traced.entry.identified().is_none());
        if self.block.is_full() { Ok(self.write_block()?) } else { Ok(()) }
    }

    /// The `given` one, with the digest of the entries so far if its revision has one.
    pub fn provenance(&self, given: Provenance) -> Provenance {
        match given.revision.has_digests() {
            true => Provenance { entries: Some(self.entries.finish()), ..given },
            false => given,
        }
    }

    pub fn finish(mut self, manifest: &Manifest) -> io::Result<TempFile> {
        if !self.block.is_empty() {
            self.write_block()?;
        }
        let encoded = match self.version {
            ..WITH_PROVENANCE => postcard::to_stdvec(manifest),
            WITH_PROVENANCE => postcard::to_stdvec(&(manifest, manifest.provenance)),
            _ => postcard::to_stdvec(&(manifest, manifest.provenance, manifest.unidentified)),
        };
        self.write_frame(MANIFEST, &encoded.map_err(io::Error::other)?)?;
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
    read_blocks(file, digest, |_, _| Some(()))
}

/// Visits the entries in order. Those visited before an error are to be thrown away.
pub fn replay(
    file: impl Read,
    digest: &Digest,
    mut visit: impl FnMut(&TracedEntry),
) -> Result<Manifest, Error> {
    let (mut spectra, mut unidentified) = (0, 0);
    let manifest = read_blocks(file, digest, |version, block| {
        let entries = block::decode(version, block, |traced| {
            unidentified += u64::from(traced.entry.identified().is_none());
            visit(traced);
        });
        entries.map(|entries| spectra += u64::from(entries))
    })?;
    let is_whole = (spectra, unidentified) == (manifest.spectra, manifest.unidentified);
    if is_whole { Ok(manifest) } else { Err(Damage::Corrupt.into()) }
}

/// Visits the entry with this index, if there is one. Indexes rise, so only one block is decoded.
pub fn find(
    file: impl Read,
    digest: &Digest,
    index: u32,
    mut visit: impl FnMut(&TracedEntry),
) -> Result<Manifest, Error> {
    let mut last = None;
    let manifest = read_blocks(file, digest, |version, block| {
        let begins_in_time = block::first_index(block)? <= index;
        last = if begins_in_time { Some((version, block.to_vec())) } else { last.take() };
        Some(())
    })?;
    if let Some((version, block)) = last {
        let visit = |it: &TracedEntry| _ = (it.entry.index() == index).then(|| visit(it));
        block::decode(version, &block, visit).ok_or(Damage::Corrupt)?;
    }
    Ok(manifest)
}

fn read_blocks(
    file: impl Read,
    digest: &Digest,
    mut visit: impl FnMut(u8, &[u8]) -> Option<()>,
) -> Result<Manifest, Error> {
    let mut file = BufReader::new(file);
    let version = read_header(&mut file, digest)?;
    let mut payload = Vec::new();
    let mut place = 1;
    loop {
        match read_frame(&mut file, digest, place, &mut payload)? {
            BLOCK => visit(version, &payload).ok_or(Damage::Corrupt)?,
            MANIFEST if file.read(&mut [0])? == 0 => return manifest_in(&payload, version),
            _ => return Err(Damage::Corrupt.into()),
        }
        place += 1;
    }
}

fn manifest_in(payload: &[u8], version: u8) -> Result<Manifest, Error> {
    let (manifest, rest) = postcard::take_from_bytes(payload).map_err(|_| Damage::Corrupt)?;
    let rest = match version {
        WITH_TRACES.. => postcard::from_bytes(rest),
        WITH_PROVENANCE => postcard::from_bytes(rest).map(|provenance| (provenance, 0)),
        _ => Ok((Provenance::of(Revision(version.into())), 0)),
    };
    let (provenance, unidentified) = rest.map_err(|_| Damage::Corrupt)?;
    Ok(Manifest { provenance, unidentified, ..manifest })
}

/// Skips the blocks, and so does not show that they are sound.
pub fn read_manifest(mut file: impl Read + Seek, digest: &Digest) -> Result<Manifest, Error> {
    let version = read_header(&mut file, digest)?;
    let (place, mut payload) = (skip_blocks(&mut file)? + 1, Vec::new());
    read_frame(&mut file, digest, place, &mut payload)?;
    manifest_in(&payload, version)
}

/// Goes from the first block to the frame after the last, and counts them.
fn skip_blocks(file: &mut (impl Read + Seek)) -> Result<u64, Error> {
    let (mut blocks, mut head) = (0, [0; 5]);
    loop {
        read_exact(file, &mut head)?;
        let [BLOCK, length @ ..] = head else {
            file.seek(SeekFrom::Current(-(head.len() as i64)))?;
            return Ok(blocks);
        };
        file.seek(SeekFrom::Current(i64::from(u32::from_le_bytes(length)) + 4))?;
        blocks += 1;
    }
}

/// Gives the file's format.
fn read_header(file: &mut impl Read, digest: &Digest) -> Result<u8, Error> {
    let mut payload = Vec::new();
    match (read_frame(file, digest, 0, &mut payload)?, payload.strip_prefix(MAGIC)) {
        (HEADER, Some(&[version @ 1..=VERSION, ..])) => Ok(version),
        (HEADER, Some(&[version, ..])) => Err(Error::Version(version)),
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
