//! Asking for memory before it is needed. A line takes 300 ns to arrive, and 5 ns when many do.

const LINE: usize = 64;
const CAPACITY: usize = 4096;
const HEAD_START: usize = 128;

#[inline(always)]
pub(crate) fn line(address: usize) {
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

/// Draws a line that has already arrived into the first-level cache.
#[inline(always)]
pub(crate) fn near(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as for `line`.
    #[allow(unsafe_code, unused_unsafe)]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address));
    }
    let _ = address;
}

/// The same for all of a `value` that starts on a line.
#[inline(always)]
pub(crate) fn all_near<T: ?Sized>(value: &T) {
    (0..size_of_val(value) / LINE).for_each(|line| near(address_of(value) + line * LINE));
}

#[inline(always)]
fn address_of<T: ?Sized>(value: &T) -> usize {
    std::ptr::from_ref(value).addr()
}

/// Asks for the line in which `value` starts.
#[inline(always)]
pub(crate) fn start<T: ?Sized>(value: &T) {
    line(address_of(value));
}

/// Asks for all of `value`.
#[inline(always)]
pub(crate) fn whole<T: ?Sized>(value: &T) {
    let (start, bytes) = (address_of(value), size_of_val(value));
    (0..bytes).step_by(LINE).for_each(|offset| line(start + offset));
    line(start + bytes.saturating_sub(1));
}

/// Lines to ask for a few at a time, in the midst of other work. A core has only 16 requests under
/// way at once, so asking for hundreds in a row would leave it idle.
pub(crate) struct Backlog {
    lines: Box<[usize; CAPACITY]>,
    asked: usize,
    due: usize,
    queued: usize,
    scattered: Vec<usize>,
}

impl Default for Backlog {
    fn default() -> Backlog {
        Backlog {
            lines: Box::new([0; CAPACITY]),
            asked: 0,
            due: 0,
            queued: 0,
            scattered: Vec::new(),
        }
    }
}

impl Backlog {
    /// Queues a small `value` that lies far from any other.
    #[inline(always)]
    pub fn push_scattered<T: ?Sized>(&mut self, value: &T) {
        let (start, bytes) = (address_of(value), size_of_val(value));
        self.scattered.extend((0..bytes.div_ceil(LINE)).map(|line| start + line * LINE));
        self.scattered.push(start + bytes.saturating_sub(1));
    }

    /// Queues the one line in which such a `value` starts.
    #[inline(always)]
    pub fn push_scattered_start<T>(&mut self, value: &T) {
        self.scattered.push(address_of(value));
    }

    /// Queues a line in every 32 KB of `value`, for the sake of their page table entries, eight of
    /// which share a line. A virtual machine's host may use small pages whatever its guest does.
    #[inline(always)]
    pub fn push_page_tables<T: ?Sized>(&mut self, value: &T) {
        const STRIDE: usize = 8 * 4096;
        let strides = 0..size_of_val(value).div_ceil(STRIDE);
        self.scattered.extend(strides.map(|stride| address_of(value) + stride * STRIDE));
    }

    /// A request that must walk the page tables stalls the work around it, so those go together.
    #[inline]
    pub fn ask_for_scattered(&mut self) {
        self.scattered.drain(..).for_each(line);
    }

    /// Queues, for each of `items`, the line of `value` whose number `line_of` gives. What does
    /// not fit is left to the hardware.
    #[inline(always)]
    pub fn push_lines<T: ?Sized, I>(
        &mut self,
        value: &T,
        items: impl IntoIterator<Item = I>,
        line_of: impl Fn(I) -> usize,
    ) {
        let mut queued = self.queued;
        for (line, item) in self.lines[queued..CAPACITY].iter_mut().zip(items) {
            *line = address_of(value) + LINE * line_of(item);
            queued += 1;
        }
        self.queued = queued;
    }

    /// Queues all of a `value` that starts on a line.
    #[inline(always)]
    pub fn push<T: ?Sized>(&mut self, value: &T) {
        self.push_lines(value, 0..size_of_val(value).div_ceil(LINE), |line| line);
    }

    /// Asks for the next few lines.
    #[inline(always)]
    pub fn ask(&mut self, lines: usize) {
        let until = (self.asked + lines).min(self.queued);
        self.lines[self.asked..until].iter().for_each(|&address| line(address));
        self.asked = until;
    }

    /// Calls `work` on each of `items`, and with each asks for a line if any is left.
    #[inline(always)]
    pub fn ask_during<T>(&mut self, items: &[T], mut work: impl FnMut(usize, &T)) {
        let lines = &self.lines[self.asked..self.queued];
        let asked = lines.len().min(items.len());
        for (place, item) in items.iter().enumerate() {
            if place < asked {
                line(lines[place]);
            }
            work(place, item);
        }
        self.asked += asked;
    }

    /// What is queued so far will be read at the next turn's start.
    #[inline]
    pub fn mark_due(&mut self) {
        self.due = self.queued;
    }

    /// Asks for what is due, and for a head start on the rest. A walk asks for lines faster than
    /// it reads them, so the next turn's walk keeps ahead of itself.
    #[inline]
    pub fn end_turn(&mut self) {
        self.ask((self.due + HEAD_START).saturating_sub(self.asked));
        self.lines.copy_within(self.asked..self.queued, 0);
        (self.asked, self.queued) = (0, self.queued - self.asked);
        self.mark_due();
    }
}
