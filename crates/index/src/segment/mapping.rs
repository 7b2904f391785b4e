//! Memory maps of segment files.

use std::fs::File;
use std::io;

use memmap2::Mmap;

/// Maps a whole file and reads it in, so that no query waits for the disk.
#[allow(unsafe_code)]
pub(super) fn map(file: &File) -> io::Result<Mmap> {
    // SAFETY: the folder belongs to this process, which never shortens a segment and never
    // changes the bytes of its blocks.
    let bytes = unsafe { Mmap::map(file) }?;
    #[cfg(target_os = "linux")]
    read_in(&bytes)?;
    Ok(bytes)
}

#[cfg(target_os = "linux")]
fn read_in(bytes: &Mmap) -> io::Result<()> {
    use memmap2::Advice;

    // Only a hint: not every file system has huge pages.
    let _ = bytes.advise(Advice::HugePage);
    // An unreadable sector is an error here, where touching its page would raise SIGBUS.
    match bytes.advise(Advice::PopulateRead) {
        // Linux before 5.14 lacks this advice.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        outcome => outcome,
    }
}
