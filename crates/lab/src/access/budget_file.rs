//! The file in which a node keeps the day's use of the budgets.
//!
//! A search never waits for it. It is written at once when some researcher has spent another
//! hundredth of a budget, and otherwise within a minute, so a crash forgets less than that.

use std::io;
use std::path::Path;

use anyhow::Context;
use search::{Usage, UsageOfFormat1};

use crate::synced_file;

const VERSION: u8 = 2;

/// A file that is absent or damaged gives no usage. The lab's other nodes may still have it.
pub fn read(path: &Path) -> anyhow::Result<Usage> {
    let bytes = synced_file::read(path).with_context(|| {
        format!("cannot read {}; delete it to forget the day's use of the budgets", path.display())
    })?;
    let Some(bytes) = bytes else { return Ok(Usage::default()) };
    let body = (bytes.split_first_chunk::<32>())
        .and_then(|(checksum, body)| (blake3::hash(body) == *checksum).then_some(body));
    let usage = match body.and_then(<[u8]>::split_first) {
        Some((&VERSION, usage)) => postcard::from_bytes(usage).ok(),
        Some((1, usage)) => postcard::from_bytes::<UsageOfFormat1>(usage).ok().map(Usage::from),
        _ => None,
    };
    Ok(usage.unwrap_or_else(|| {
        tracing::warn!(?path, "the day's budgets are corrupt or of a later format");
        Usage::default()
    }))
}

pub fn write(path: &Path, usage: &Usage) -> io::Result<()> {
    let body = postcard::to_stdvec(&(VERSION, usage)).map_err(io::Error::other)?;
    let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    synced_file::replace(path, &path.with_added_extension("draft"), &bytes)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use search::Budgets;

    use super::*;

    #[test]
    fn a_file_that_cannot_be_read_does_not_give_the_budgets_back() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(read(&folder.path().join("budgets")).unwrap(), Usage::default());
        assert!(read(folder.path()).is_err());
    }

    #[test]
    fn a_file_of_format_1_is_read_and_saved_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("budgets");
        // On day 7, node 2 has charged ada for 40 spectra.
        let body = b"\x01\x01\x00\x02\x07\x01\x03ada\x01\x02\x28\x00\x00";
        fs::write(&path, [blake3::hash(body).as_bytes(), &body[..]].concat()).unwrap();
        for _ in 0..2 {
            let mut budgets = Budgets::new(100, 2, 7);
            budgets.merge(read(&path).unwrap());
            assert_eq!(budgets.used("ada"), 40);
            write(&path, &budgets.usage_since(0, usize::MAX)).unwrap();
        }
    }
}
