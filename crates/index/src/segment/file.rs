//! A segment's bytes, which are the same in its file and in memory.
//!
//! ```text
//! body | block table | sampled places | footer | CRC-32 of all that
//! ```

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, cast_slice, pod_read_unaligned};

use crate::checksum;
use crate::stamp::Stamp;
use crate::stored::{ALL_PLACES, Place};
use crate::{Error, Result};

const MAGIC: [u8; 8] = *b"SMESHSEG";
const VERSION: u32 = 15;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Footer {
    stamp: Stamp,
    places: [Place; 2],
    body_bytes: u64,
    table_bytes: u64,
    layout: u32,
    version: u32,
    magic: [u8; 8],
}

/// What follows a segment's body.
pub(super) struct Trailer {
    pub stamp: Stamp,
    pub places: Range<Place>,
    pub layout: u32,
    pub body_bytes: usize,
    pub table: Vec<u8>,
    pub samples: Vec<Place>,
}

impl Trailer {
    pub fn append_to(&self, body: &mut Vec<u8>) {
        let footer = Footer {
            stamp: self.stamp,
            places: [self.places.start, self.places.end],
            body_bytes: self.body_bytes as u64,
            table_bytes: self.table.len() as u64,
            layout: self.layout,
            version: VERSION,
            magic: MAGIC,
        };
        for part in [&self.table, cast_slice(&self.samples), bytes_of(&footer)] {
            body.extend_from_slice(part);
        }
        checksum::append(body);
    }

    pub fn decode(file: &[u8]) -> Result<Trailer> {
        let malformed = || Error::Damaged("its parts do not add up");
        let (rest, footer) = checksum::strip(file)?
            .split_last_chunk::<{ size_of::<Footer>() }>()
            .ok_or_else(malformed)?;
        let Footer { stamp, places: [start, end], body_bytes, table_bytes, layout, version, magic } =
            pod_read_unaligned(footer);
        if (magic, version) != (MAGIC, VERSION) {
            return Err(Error::Damaged("another version of SpectraMesh wrote it"));
        }
        let body_bytes = body_bytes as usize;
        let tables = rest.get(body_bytes..).ok_or_else(malformed)?;
        let (table, samples) =
            tables.split_at_checked(table_bytes as usize).ok_or_else(malformed)?;
        let samples: Vec<Place> = read_table(samples);
        let is_inside = |place| (start..end).contains(place);
        if start >= end || end > ALL_PLACES.end || !samples.iter().all(is_inside) {
            return Err(malformed());
        }
        Ok(Trailer {
            stamp,
            places: start..end,
            layout,
            body_bytes,
            table: table.to_vec(),
            samples,
        })
    }
}

/// The code of the layout that a file claims to have. Nothing is checked.
pub(super) fn layout_of(file: &File) -> Option<u32> {
    let mut footer = Footer::zeroed();
    let start =
        file.metadata().ok()?.len().checked_sub((size_of::<Footer>() + checksum::BYTES) as u64)?;
    file.read_exact_at(bytes_of_mut(&mut footer), start).ok()?;
    (footer.magic == MAGIC).then_some(footer.layout)
}

pub(super) fn read_table<T: Pod>(bytes: &[u8]) -> Vec<T> {
    bytes.chunks_exact(size_of::<T>()).map(pod_read_unaligned).collect()
}
