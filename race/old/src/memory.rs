//! Memory that comes straight from the system, in huge pages if it has them, and goes straight back.

use std::io;
use std::ops::{Deref, DerefMut, Range};

use memmap2::MmapMut;

const HUGE_PAGE: usize = 2 << 20;
/// Memory goes back in steps of this. Hundreds of runs are read at one pace, and each lags by a step.
const RELEASED: usize = 256 << 10;

/// Its bytes start on a page.
pub(crate) struct Memory {
    map: MmapMut,
    bytes: Range<usize>,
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
        Ok(Memory { map, bytes: start..start + bytes })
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
        }
    }
}

/// An allocator may have turned huge pages off for the whole process, as ours does, because in its
/// heap they would cost each of 2,000 thin labs megabytes. That can happen only on a system that
/// gives them unasked, and there a process gets them back only once its index is large.
#[cfg(target_os = "linux")]
fn allow_huge_pages(bytes: usize) {
    use std::sync::{LazyLock, Once};

    const LARGE_BYTES: usize = 4 * HUGE_PAGE;
    static COME_UNASKED: LazyLock<bool> = LazyLock::new(|| {
        let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
        setting.is_ok_and(|setting| setting.contains("[always]"))
    });
    static ALLOWED: Once = Once::new();
    if bytes >= LARGE_BYTES || !*COME_UNASKED {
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
