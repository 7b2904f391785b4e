//! Cache lines to ask for a few at a time, in the midst of other work.
//!
//! A core has room for only a few dozen requests. Asked for hundreds in a row, it waits or drops some.

use crate::prefetch::{self, LINE};

/// Before a flight's turn, this many lines are asked for beyond its own. Its last lines arrive
/// while they wait for room.
const MARGIN: usize = 16;
/// What has been asked for is forgotten in batches of this many.
const MAX_ASKED: usize = 1024;

/// A queue of addresses.
#[derive(Default)]
pub(super) struct PrefetchQueue {
    /// It only grows. The queue is `asked..queued`.
    lines: Vec<usize>,
    asked: usize,
    queued: usize,
    forgotten: usize,
}

/// The end of the queue at some moment.
#[derive(Clone, Copy)]
pub(super) struct Mark(usize);

impl PrefetchQueue {
    #[inline(always)]
    pub fn mark(&self) -> Mark {
        Mark(self.forgotten + self.queued)
    }

    #[inline(always)]
    pub fn ask_through(&mut self, Mark(end): Mark) {
        self.ask_until((end + MARGIN).saturating_sub(self.forgotten));
        if self.asked > MAX_ASKED {
            self.lines.copy_within(self.asked..self.queued, 0);
            (self.forgotten, self.queued) = (self.forgotten + self.asked, self.queued - self.asked);
            self.asked = 0;
        }
    }

    /// Asks for the next `LINES`. The kernel does so in proportion to its work, since memory is
    /// then never idle and never waited for: about one line in 10 ns.
    #[inline(always)]
    pub fn ask<const LINES: usize>(&mut self) {
        match self.lines[self.asked..self.queued].first_chunk::<LINES>() {
            Some(lines) => {
                lines.iter().copied().for_each(prefetch::line);
                self.asked += LINES;
            }
            None => self.ask_until(self.queued),
        }
    }

    #[inline(always)]
    fn ask_until(&mut self, end: usize) {
        let end = end.min(self.queued).max(self.asked);
        self.lines[self.asked..end].iter().copied().for_each(prefetch::line);
        self.asked = end;
    }

    /// Queues, for each of `items`, the line of `value` whose number `line_of` gives.
    #[inline(always)]
    pub fn push_lines<T: ?Sized, I>(
        &mut self,
        value: &T,
        items: &[I],
        line_of: impl Fn(&I) -> usize,
    ) {
        for (line, item) in self.room(items.len()).iter_mut().zip(items) {
            *line = prefetch::address_of(value) + LINE * line_of(item);
        }
        self.queued += items.len();
    }

    /// Queues the lines of `value` that the first `count` of `numbers` name.
    #[inline(always)]
    pub fn push_first_lines<T: ?Sized, const N: usize>(
        &mut self,
        value: &T,
        numbers: &[u32; N],
        count: usize,
    ) {
        self.push_lines(value, numbers, |&number| number as usize);
        self.queued -= N - count;
    }

    /// Queues a line in every 32 KB of `value`, for the sake of their page table entries, eight of
    /// which share a line. A virtual machine's host may use small pages whatever its guest does.
    #[inline(always)]
    pub fn push_page_tables(&mut self, value: &[u8]) {
        const STRIDE: usize = 8 * 4096;
        self.push_strides::<16>(prefetch::address_of(value), STRIDE, value.len().div_ceil(STRIDE));
    }

    /// Queues all of `value`.
    #[inline(always)]
    pub fn push<T: ?Sized>(&mut self, value: &T) {
        self.push_span::<4>(prefetch::address_of(value), size_of_val(value));
    }

    /// Queues the lines of some bytes, or the first `MOST` of them.
    #[inline(always)]
    pub fn push_span<const MOST: usize>(&mut self, start: usize, bytes: usize) {
        self.push_strides::<MOST>(start, LINE, (start % LINE + bytes).div_ceil(LINE));
    }

    #[inline(always)]
    fn push_strides<const MOST: usize>(&mut self, start: usize, stride: usize, count: usize) {
        for (line, nth) in self.room(MOST).iter_mut().zip(0..) {
            *line = start + stride * nth;
        }
        self.queued += count.min(MOST);
    }

    #[inline(always)]
    fn room(&mut self, lines: usize) -> &mut [usize] {
        if self.lines.len() < self.queued + lines {
            self.lines.resize(2 * (self.queued + lines), 0);
        }
        &mut self.lines[self.queued..][..lines]
    }
}
