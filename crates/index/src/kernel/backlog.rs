//! Cache lines to ask for a few at a time, in the midst of other work.
//!
//! A core has room for only a few dozen requests, so asking for hundreds in a row would leave it idle.

use crate::prefetch::{self, LINE};

/// Before a flight's turn, this many lines are asked for beyond its own. Its last lines arrive
/// while they wait for room.
const MARGIN: usize = 32;
/// What has been asked for is forgotten in batches of this many.
const MAX_ASKED: usize = 1024;

/// A queue of addresses.
#[derive(Default)]
pub(super) struct Backlog {
    /// It only grows. The queue is `asked..queued`.
    lines: Vec<usize>,
    asked: usize,
    queued: usize,
    forgotten: usize,
}

/// The end of the queue at some moment.
#[derive(Clone, Copy)]
pub(super) struct Mark(usize);

impl Backlog {
    #[inline(always)]
    pub fn mark(&self) -> Mark {
        Mark(self.forgotten + self.queued)
    }

    #[inline(always)]
    pub fn ask_through(&mut self, Mark(end): Mark) {
        self.ask((end + MARGIN).saturating_sub(self.forgotten + self.asked));
        if self.asked > MAX_ASKED {
            self.lines.copy_within(self.asked..self.queued, 0);
            (self.forgotten, self.queued) = (self.forgotten + self.asked, self.queued - self.asked);
            self.asked = 0;
        }
    }

    #[inline(always)]
    pub fn ask(&mut self, lines: usize) {
        let until = (self.asked + lines).min(self.queued);
        self.lines[self.asked..until].iter().for_each(|&address| prefetch::line(address));
        self.asked = until;
    }

    /// Calls `work` on each number below `count`, and with each asks for a line if any is left.
    #[inline(always)]
    pub fn ask_during(&mut self, count: usize, mut work: impl FnMut(usize)) {
        let lines = &self.lines[self.asked..self.queued.min(self.asked + count)];
        let asked = lines.len().min(count);
        for (nth, &line) in lines[..asked].iter().enumerate() {
            prefetch::line(line);
            work(nth);
        }
        for nth in asked..count {
            work(nth);
        }
        self.asked += asked;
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

    /// Queues all of `value`.
    #[inline(always)]
    pub fn push<T: ?Sized>(&mut self, value: &T) {
        self.push_span::<4>(prefetch::address_of(value), size_of_val(value));
    }

    /// Queues the lines of some bytes, or the first `MOST` of them.
    #[inline(always)]
    pub fn push_span<const MOST: usize>(&mut self, start: usize, bytes: usize) {
        for (line, nth) in self.room(MOST).iter_mut().zip(0..) {
            *line = start + LINE * nth;
        }
        self.queued += (start % LINE + bytes).div_ceil(LINE).min(MOST);
    }

    #[inline(always)]
    fn room(&mut self, lines: usize) -> &mut [usize] {
        if self.lines.len() < self.queued + lines {
            self.lines.resize(2 * (self.queued + lines), 0);
        }
        &mut self.lines[self.queued..][..lines]
    }
}
