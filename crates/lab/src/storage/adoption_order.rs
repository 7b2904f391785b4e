//! `data_dir/generated`: the digests of the files that a generator has put into the log, one a line.
//! It is the node's order to number them.

use std::io;
use std::path::Path;

use library::Digest;

use crate::synced_file;

const FILE: &str = "generated";

/// For a lab that has never run.
pub fn order_adoption(data_dir: &Path, files: impl Iterator<Item = Digest>) -> io::Result<()> {
    let text = String::from_iter(files.map(|digest| library::hex(&digest) + "\n"));
    net::replace_file(&data_dir.join(FILE), &text, 0o600).map_err(io::Error::other)
}

pub fn read(data_dir: &Path) -> io::Result<Vec<Digest>> {
    let bytes = synced_file::read(&data_dir.join(FILE))?.unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.lines().flat_map(blake3::Hash::from_hex).map(Digest::from).collect())
}
