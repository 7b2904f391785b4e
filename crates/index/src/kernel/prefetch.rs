//! Asking for memory before it is needed. A line takes 300 ns to arrive, and 5 ns when many do.

const LINE: usize = 64;
const CAPACITY: usize = 4096;
/// Addresses are queued eight at a time, which is one vector store, and the surplus is overwritten.
const BURST: usize = 8;

#[inline(always)]
fn line(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch reads nothing, whatever the address.
    #[allow(unsafe_code, unused_unsafe)]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::without_provenance(address));
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch reads nothing, whatever the address.
    #[allow(unsafe_code)]
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly));
    }
    let _ = address;
}

#[inline(always)]
fn address_of<T: ?Sized>(value: &T) -> usize {
    std::ptr::from_ref(value).addr()
}

/// Asks for the line in which `value` starts.
#[inline(always)]
pub(super) fn start<T: ?Sized>(value: &T) {
    line(address_of(value));
}

/// Asks for all of `value`.
#[inline(always)]
pub(super) fn whole<T: ?Sized>(value: &T) {
    let (start, bytes) = (address_of(value), size_of_val(value));
    (0..bytes).step_by(LINE).for_each(|offset| line(start + offset));
    line(start + bytes.saturating_sub(1));
}

/// Lines to ask for a few at a time, in the midst of other work. A core has only 16 requests under
/// way at once, so asking for hundreds in a row would leave it idle.
pub(super) struct Backlog {
    lines: Box<[usize; CAPACITY + BURST]>,
    asked: usize,
    queued: usize,
}

impl Default for Backlog {
    fn default() -> Backlog {
        Backlog { lines: Box::new([0; CAPACITY + BURST]), asked: 0, queued: 0 }
    }
}

impl Backlog {
    pub fn clear(&mut self) {
        (self.asked, self.queued) = (0, 0);
    }

    /// Queues the lines of `value`. What does not fit is left to the hardware.
    #[inline(always)]
    pub fn push<T: ?Sized>(&mut self, value: &T) {
        let (start, bytes) = (address_of(value), size_of_val(value));
        let lines = (start % LINE + bytes).div_ceil(LINE) * usize::from(bytes > 0);
        let (mut place, mut address) = (self.queued.min(CAPACITY), start);
        self.queued = (place + lines).min(CAPACITY);
        loop {
            let burst: [usize; BURST] = std::array::from_fn(|step| address + step * LINE);
            self.lines[place..place + BURST].copy_from_slice(&burst);
            (place, address) = (place + BURST, address + BURST * LINE);
            if place >= self.queued {
                return;
            }
        }
    }

    /// Queues the lines at these `offsets` into `value`.
    #[inline(always)]
    pub fn push_all<T>(&mut self, offsets: &[u16], value: &T) {
        let room = &mut self.lines[self.queued..CAPACITY];
        self.queued += offsets.len().min(room.len());
        for (line, &offset) in room.iter_mut().zip(offsets) {
            *line = address_of(value) + usize::from(offset);
        }
    }

    /// Queues the line in which `value` starts.
    #[inline(always)]
    pub fn push_start<T>(&mut self, value: &T) {
        self.lines[self.queued.min(CAPACITY)] = address_of(value);
        self.queued = (self.queued + 1).min(CAPACITY);
    }

    /// Asks for the next `N` lines, if any are left.
    #[inline(always)]
    pub fn ask<const N: usize>(&mut self) {
        if self.asked < self.queued {
            let lines = &self.lines[self.asked.min(CAPACITY)..][..N];
            lines.iter().for_each(|&address| line(address));
            self.asked = (self.asked + N).min(self.queued);
        }
    }

    #[inline]
    pub fn ask_for_all(&mut self) {
        while self.asked < self.queued {
            self.ask::<2>();
        }
    }
}
