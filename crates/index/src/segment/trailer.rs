//! The end of a segment file: its blocks, its deposits, its checksums and its format's version.

use std::os::unix::fs::FileExt;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, pod_read_unaligned};

use super::BlockEntry;
use crate::Error;
use crate::folder::Draft;

const MAGIC: [u8; 8] = *b"SMESHSEG";
const VERSION: u32 = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct HeldDeposit {
    pub number: u32,
    pub digest: [u8; 32],
}

pub(crate) struct Trailer {
    pub blocks: Vec<BlockEntry>,
    pub deposits: Vec<HeldDeposit>,
    pub body_bytes: u64,
    pub body_checksum: u32,
}

/// The file's last bytes, but for the checksum of the tables and of this.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Footer {
    body_bytes: u64,
    body_checksum: u32,
    blocks: u32,
    deposits: u32,
    version: u32,
    magic: [u8; 8],
}

impl Trailer {
    pub fn write_to(&self, draft: &Draft) -> crate::Result<()> {
        let footer = Footer {
            body_bytes: self.body_bytes,
            body_checksum: self.body_checksum,
            blocks: self.blocks.len() as u32,
            deposits: self.deposits.len() as u32,
            version: VERSION,
            magic: MAGIC,
        };
        let mut bytes =
            [cast_slice(&self.blocks), cast_slice(&self.deposits), bytes_of(&footer)].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        draft.file.write_all_at(&bytes, self.body_bytes).map_err(Error::at(&draft.path))
    }

    pub fn decode(file: &[u8]) -> Result<Trailer, &'static str> {
        const CUT_SHORT: &str = "it is cut short";
        let (checked, checksum) = file.split_last_chunk::<4>().ok_or(CUT_SHORT)?;
        let (rest, footer) =
            checked.split_last_chunk::<{ size_of::<Footer>() }>().ok_or(CUT_SHORT)?;
        let footer: Footer = pod_read_unaligned(footer);
        if footer.magic != MAGIC {
            return Err("it does not end as a segment does");
        }
        if footer.version != VERSION {
            return Err("another version of SpectraMesh wrote it");
        }
        let tables = rest.get(footer.body_bytes as usize..).ok_or(CUT_SHORT)?;
        if crc32fast::hash(&checked[footer.body_bytes as usize..]).to_le_bytes() != *checksum {
            return Err("a wrong checksum of its tables");
        }
        let block_bytes = footer.blocks as usize * size_of::<BlockEntry>();
        let (blocks, deposits) = tables.split_at_checked(block_bytes).ok_or(CUT_SHORT)?;
        let deposits: Vec<HeldDeposit> = read_table(deposits);
        if deposits.len() != footer.deposits as usize || deposits.is_empty() {
            return Err(CUT_SHORT);
        }
        // A power cut may keep a file's new name and lose the number that was written before it.
        if deposits[0].number == 0 {
            return Err("its deposit has no number");
        }
        let Footer { body_bytes, body_checksum, .. } = footer;
        Ok(Trailer { blocks: read_table(blocks), deposits, body_bytes, body_checksum })
    }
}

fn read_table<T: Pod>(bytes: &[u8]) -> Vec<T> {
    bytes.chunks_exact(size_of::<T>()).map(pod_read_unaligned).collect()
}
