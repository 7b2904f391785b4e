//! Memory that comes straight from the system, in huge pages if it has them, and goes straight back.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use memmap2::MmapMut;

use crate::room::Claim;

const HUGE_PAGE: usize = 2 << 20;
/// Memory goes back in steps of this. Hundreds of runs are read at one pace, and each lags by a step.
const RELEASED: usize = 256 << 10;

/// When the system gives huge pages. It is empty if the system has none.
static SETTING: LazyLock<String> = LazyLock::new(|| {
    std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").unwrap_or_default()
});

/// Its bytes start on a page.
pub(crate) struct Memory {
    map: MmapMut,
    bytes: Range<usize>,
    claim: Claim,
    /// It should have them, and the system has neither confirmed that nor refused them for good.
    may_lack_huge_pages: AtomicBool,
}

impl Memory {
    pub fn zeroed(bytes: usize) -> io::Result<Memory> {
        // Pages that are never touched cost nothing, so there is room to start on a huge one.
        let slack = if bytes < HUGE_PAGE { 1 } else { HUGE_PAGE };
        let map = MmapMut::map_anon(bytes + slack)?;
        let start = map.as_ptr().align_offset(slack);
        // The tail stays in small pages, for half a huge one would be wasted on every segment.
        #[cfg(target_os = "linux")]
        if let whole @ 1.. = bytes / HUGE_PAGE * HUGE_PAGE {
            allow_huge_pages(whole);
            // Only a hint: not every system has huge pages.
            let _ = map.advise_range(memmap2::Advice::HugePage, start, whole);
        }
        let mut claim = Claim::default();
        claim.set(bytes, bytes);
        let may_lack_huge_pages = (bytes >= HUGE_PAGE
            && ["[always]", "[madvise]"].iter().any(|it| SETTING.contains(it)))
        .into();
        Ok(Memory { map, bytes: start..start + bytes, claim, may_lack_huge_pages })
    }

    /// The bytes of a file that lies in memory itself, without a second copy.
    pub fn shared_with(file: &File) -> io::Result<Memory> {
        // Left to itself, the system would not start the file on a huge page.
        let mut memory = Memory::zeroed(file.metadata()?.len() as usize)?;
        let (start, length) = (memory.as_mut_ptr().cast(), memory.len());
        let (access, kind) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_FIXED);
        // SAFETY: this replaces only pages that `memory` owns and will unmap. The file is in a folder
        // of this process alone, which never changes a finished one.
        #[allow(unsafe_code)]
        if unsafe { libc::mmap(start, length, access, kind, file.as_raw_fd(), 0) } != start {
            // The failure may have left a gap, which another thread's memory could fill.
            std::mem::forget(memory.map);
            return Err(io::Error::last_os_error());
        }
        // A `tmpfs` gives huge pages only if it was mounted for that, and `/dev/shm` seldom is. Since
        // Linux 6.1 a program may ask for them afterwards, and they then stay with the file.
        *memory.may_lack_huge_pages.get_mut() = cfg!(target_os = "linux");
        memory.gather_huge_pages();
        Ok(memory)
    }

    pub fn may_lack_huge_pages(&self) -> bool {
        self.may_lack_huge_pages.load(Relaxed)
    }

    /// Has the system replace small pages with huge ones, which Linux does since 6.1. Says no if it
    /// is worth another try later.
    pub fn gather_huge_pages(&self) -> bool {
        #[cfg(target_os = "linux")]
        if self.may_lack_huge_pages() {
            /// The `libc` crate lacks it for musl.
            const MADV_COLLAPSE: libc::c_int = 25;
            let (start, whole) = (self.as_ptr().cast_mut(), self.len() / HUGE_PAGE * HUGE_PAGE);
            // SAFETY: this changes no byte. It is only a hint, and may fail.
            #[allow(unsafe_code)]
            let has_failed = unsafe { libc::madvise(start.cast(), whole, MADV_COLLAPSE) } != 0;
            let may_pass = matches!(
                io::Error::last_os_error().raw_os_error(),
                Some(libc::EAGAIN | libc::ENOMEM | libc::EBUSY)
            );
            self.may_lack_huge_pages.store(has_failed && may_pass, Relaxed);
        }
        !self.may_lack_huge_pages()
    }

    /// Says how much the spectra of the segment that this holds may come to take.
    pub fn expect_growth(&mut self, spectra: usize, has_sheets: bool) {
        /// While a spectrum waits in a rebuild. With many replicates, sheets take less than that.
        const PACKED_BYTES: usize = 200;
        // Without replicates, rows nearly double as a merge turns them into sheets.
        let (now, most) = (self.len(), 2 * self.len());
        let expected = if has_sheets { (spectra * PACKED_BYTES).clamp(now, most) } else { most };
        self.claim.set(now, expected);
    }

    /// It has no bytes, and stands in the accounts for so many that stay in a file.
    pub fn left_on_disk(bytes: usize) -> io::Result<Memory> {
        Ok(Memory { claim: Claim::on_disk(bytes), ..Memory::zeroed(0)? })
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.claim.bytes_on_disk()
    }

    pub fn copy_of(bytes: &[u8]) -> io::Result<Memory> {
        let mut memory = Memory::zeroed(bytes.len())?;
        memory.copy_from_slice(bytes);
        Ok(memory)
    }

    /// Hands back the pages that a reader has left behind by passing over `read`.
    pub fn release(&mut self, read: Range<usize>) {
        let [start, end] = [read.start, read.end].map(|offset| offset / RELEASED * RELEASED);
        if start < end {
            let (advice, offset) = (memmap2::UncheckedAdvice::DontNeed, self.bytes.start + start);
            // SAFETY: this zeroes the bytes, which `&mut self` allows.
            #[allow(unsafe_code)]
            let _ = unsafe { self.map.unchecked_advise_range(advice, offset, end - start) };
            self.claim.set(self.len() - end, self.len() - end);
        }
    }
}

/// An allocator may have turned huge pages off for the whole process, as ours does, because in its
/// heap they would cost each of 2,000 thin labs megabytes. That can happen only on a system that
/// gives them unasked, and there a process gets them back only once its index is large.
#[cfg(target_os = "linux")]
fn allow_huge_pages(bytes: usize) {
    use std::sync::Once;

    const LARGE_BYTES: usize = 4 * HUGE_PAGE;
    static ALLOWED: Once = Once::new();
    if bytes >= LARGE_BYTES || !SETTING.contains("[always]") {
        ALLOWED.call_once(|| _ = rustix::thread::disable_transparent_huge_pages(false));
    }
}

impl Deref for Memory {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.map[self.bytes.clone()]
    }
}

impl DerefMut for Memory {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.map[self.bytes.clone()]
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// By the system's own account of the mapping that starts there.
    fn huge_bytes(memory: &Memory) -> usize {
        let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let own = maps.split_once(&format!("\n{:x}-", memory.as_ptr().addr())).unwrap().1;
        let figure = own.split_once("AnonHugePages:").unwrap().1.split_whitespace().next();
        figure.unwrap().parse::<usize>().unwrap() << 10
    }

    #[test]
    fn small_pages_are_gathered_and_keep_their_bytes() {
        let mut memory = Memory::zeroed(5 * HUGE_PAGE + 100).unwrap();
        let is_offered = memory.may_lack_huge_pages();
        memory.fill(7);
        // That breaks the second huge page up.
        memory.release(HUGE_PAGE..HUGE_PAGE + RELEASED);
        memory.fill(7);
        let is_gathered = memory.gather_huge_pages();
        assert!(memory.iter().all(|&byte| byte == 7));
        assert_eq!(memory.may_lack_huge_pages(), !is_gathered);
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
        let version = Vec::from_iter(release.split('.').take(2).filter_map(|it| it.parse().ok()));
        if is_offered && is_gathered && version >= vec![6, 1] {
            assert_eq!(huge_bytes(&memory), 5 * HUGE_PAGE);
        }
    }
}
