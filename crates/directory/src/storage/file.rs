//! The shape of the files: a header with a version, then checksummed records.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

const MAGIC: &[u8; 8] = b"SMDIRECT";
/// The format that this release writes. It reads every earlier one too.
pub const VERSION: u32 = 10;
const CHECKSUM_BYTES: usize = 16;
/// The version has a checksum of its own, so that damage is not mistaken for another release.
const HEADER_BYTES: usize = MAGIC.len() + 4 + CHECKSUM_BYTES;

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}

pub fn header() -> Vec<u8> {
    header_of(VERSION)
}

pub fn header_of(version: u32) -> Vec<u8> {
    [MAGIC.as_slice(), &version.to_le_bytes(), &checksum(&version.to_le_bytes())].concat()
}

/// The file's format, and what follows the header: nothing if the header is damaged.
pub fn body(bytes: &[u8]) -> io::Result<(u32, &[u8])> {
    let version = bytes.get(MAGIC.len()..).and_then(<[u8]>::first_chunk);
    match version.map(|version| u32::from_le_bytes(*version)) {
        Some(version) if !bytes.starts_with(&header_of(version)) => Ok((VERSION, &[])),
        None => Ok((VERSION, &[])),
        Some(version @ 1..=VERSION) => Ok((version, &bytes[HEADER_BYTES..])),
        Some(other) => Err(io::Error::other(format!(
            "the directory's files are in format {other} and this release reads 1 to {VERSION}; \
             run the release that wrote them, or empty this replica's folder and let it catch up"
        ))),
    }
}

pub fn push_record(out: &mut Vec<u8>, record: &impl Serialize) {
    push_with(out, |out| _ = postcard::to_io(record, out).expect("records hold only plain data"));
}

pub fn push_encoded(out: &mut Vec<u8>, encoded: &[u8]) {
    push_with(out, |out| out.extend_from_slice(encoded));
}

/// The record is encoded in place, since a snapshot's is too large to be held twice.
fn push_with(out: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    let (start, body) = (out.len(), out.len() + 8 + CHECKSUM_BYTES);
    out.resize(body, 0);
    encode(out);
    let (head, encoded) = out[start..].split_at_mut(body - start);
    head[..8].copy_from_slice(&(encoded.len() as u64).to_le_bytes());
    head[8..].copy_from_slice(&checksum(encoded));
}

/// Takes the next record off `bytes`, unless it is cut short or damaged.
pub fn take_record<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    take_older_record(bytes, &[])
}

/// Likewise, for a record written before its last fields existed. `missing` encodes those.
pub fn take_older_record<T: DeserializeOwned>(bytes: &mut &[u8], missing: &[u8]) -> Option<T> {
    let (encoded, rest) = split_record(bytes)?;
    let record = match missing {
        [] => postcard::from_bytes(encoded).ok()?,
        _ => postcard::from_bytes(&[encoded, missing].concat()).ok()?,
    };
    *bytes = rest;
    Some(record)
}

/// The first record's encoding and what follows it, if its checksum holds.
fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (expected, rest) = rest.split_first_chunk()?;
    let (encoded, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    (checksum(encoded) == *expected).then_some((encoded, rest))
}

/// The records that are whole, wherever they lie among damaged bytes.
pub fn records_among<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        loop {
            match take_record(&mut bytes) {
                None => bytes = bytes.get(1..)?,
                record => return record,
            }
        }
    })
}

/// For what is left when a record could not be taken. One that is whole is no damage, and dropping
/// it could lose what was acknowledged.
pub fn refuse_unknown_record(unread: &[u8], path: &Path) -> io::Result<()> {
    match split_record(unread) {
        None => Ok(()),
        Some(_) => Err(io::Error::other(format!(
            "{} holds a record that this release does not know; run the release that wrote it",
            path.display()
        ))),
    }
}

pub fn read_if_present(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        other => other,
    }
}

pub fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

/// Replaces the file, durably and all at once. The result is positioned for appending.
///
/// Unlike [`files::replace`], this gives the draft a fixed name on every file system. One that a
/// crash leaves may hold names that are to be erased, so it must be found again.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<File> {
    replace_through(&path.with_extension("draft"), path, bytes)
}

/// Likewise with a header and these records, of which only one is ever in memory, and then `tail`.
pub fn replace_with_records(
    path: &Path,
    records: &[impl Serialize],
    tail: &[u8],
) -> io::Result<File> {
    write_through(&path.with_extension("draft"), path, |file| {
        let (mut out, mut bytes) = (BufWriter::with_capacity(1 << 18, file), header());
        for record in records {
            out.write_all(&bytes)?;
            bytes.clear();
            push_record(&mut bytes, record);
        }
        out.write_all(&bytes)?;
        out.write_all(tail)?;
        out.flush()
    })
}

pub fn replace_through(draft: &Path, path: &Path, bytes: &[u8]) -> io::Result<File> {
    write_through(draft, path, |file| file.write_all(bytes))
}

fn write_through(
    draft: &Path,
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let file = files::replace_through(draft, path, fill)?;
    sync_parent(&files::resolve(path)?)?;
    Ok(file)
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}
