//! Memory maps of segment files.

use std::fs::File;
use std::io;

use memmap2::Mmap;

#[allow(unsafe_code)]
pub(super) fn map(file: &File) -> io::Result<Mmap> {
    // SAFETY: the folder belongs to this process, which never shortens a segment and never
    // changes the bytes of its blocks.
    let bytes = unsafe { Mmap::map(file) }?;
    // Only a hint: not every file system has huge pages.
    #[cfg(target_os = "linux")]
    let _ = bytes.advise(memmap2::Advice::HugePage);
    Ok(bytes)
}

/// Makes all of a map resident, so that no query waits for the disk. An unreadable sector is an
/// error here, where touching its page would raise SIGBUS.
pub(super) fn read_in(bytes: &Mmap) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if let Err(error) = bytes.advise(memmap2::Advice::PopulateRead)
        // Linux before 5.14 lacks this advice.
        && error.kind() != io::ErrorKind::InvalidInput
    {
        return Err(error);
    }
    let _ = bytes;
    Ok(())
}
