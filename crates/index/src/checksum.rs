//! Every file of the index ends in a CRC-32 of all its other bytes.

use crate::{Error, Result};

pub(crate) const BYTES: usize = size_of::<u32>();

pub(crate) fn append(bytes: &mut Vec<u8>) {
    bytes.extend(crc32fast::hash(bytes).to_le_bytes());
}

/// The bytes before the checksum, if it is right.
pub(crate) fn strip(bytes: &[u8]) -> Result<&[u8]> {
    match bytes.split_last_chunk() {
        Some((rest, &checksum)) if crc32fast::hash(rest).to_le_bytes() == checksum => Ok(rest),
        _ => Err(Error::Damaged("its checksum is wrong")),
    }
}
