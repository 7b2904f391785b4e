//! Cache lines to ask for a few at a time, in the midst of other work.
//!
//! A core has room for only a few dozen requests. Asked for hundreds in a row, it waits or drops
//! some. But a request for a page that the core must first look up stops all work until it has, and
//! a virtual machine's host may use small pages. So the pages of many lines are *touched* together,
//! which lets their look-ups overlap, before any of the lines is asked for.

use super::pairs::{room_for, vector_at};
use super::vectors::{PLACES, VECTOR, Vector, Vectors, first};
use crate::prefetch::{self, LINE};

const LINES_PER_PAGE: u32 = 64;
/// A touch stops the core for about 0.3 µs however few its pages. So it comes before it must only
/// if this many lines wait for it,
const FEWEST_UNTOUCHED: usize = 300;
/// and no more than this many are left to ask for.
const FEWEST_TOUCHED: usize = 64;
/// Before a query's turn, this many lines are asked for beyond its own.
const MARGIN: usize = 8;

/// A queue of lines, each as its signed distance from an origin. One that is over 128 GB away is
/// not asked for, which only costs time.
#[derive(Default)]
pub(super) struct PrefetchQueue {
    origin: usize,
    /// It only grows. The queue is `asked..queued`, and the pages before `touched` have been.
    lines: Vec<u32>,
    asked: usize,
    touched: usize,
    queued: u32,
    /// The lines that were once before the first.
    forgotten: usize,
    pages: Vec<u32>,
}

/// The end of the queue at some moment.
#[derive(Clone, Copy)]
pub(super) struct Mark(usize);

impl PrefetchQueue {
    /// Empties the queue, for lines near this address.
    pub fn start_near(&mut self, address: usize) {
        self.origin = address / (LINE * LINES_PER_PAGE as usize) * (LINE * LINES_PER_PAGE as usize);
        (self.asked, self.touched, self.queued) = (0, 0, 0);
    }

    #[inline(always)]
    pub fn mark(&self) -> Mark {
        Mark(self.forgotten + self.queued as usize)
    }

    /// Asks for all that was queued before a mark.
    #[inline(always)]
    pub fn ask_through(&mut self, vectors: impl Vectors, Mark(end): Mark) {
        let is_running_out = self.asked + FEWEST_TOUCHED >= self.touched;
        if end > self.forgotten + self.touched
            || is_running_out && self.queued as usize >= self.touched + FEWEST_UNTOUCHED
        {
            vectors.enable(
                #[inline(always)]
                || self.touch_pages(vectors),
            );
        }
        let end = (end + MARGIN).saturating_sub(self.forgotten).min(self.touched);
        while self.asked + 8 <= end {
            self.ask_exactly(8);
        }
        while self.asked < end {
            self.ask_exactly(1);
        }
    }

    /// Asks for the next `LINES`. The kernel does so in proportion to its work, since memory is
    /// then never idle and never waited for: about one line in 10 ns.
    #[inline(always)]
    pub fn ask<const LINES: usize>(&mut self) {
        self.ask_exactly(LINES);
    }

    #[inline(always)]
    fn ask_exactly(&mut self, count: usize) {
        let end = self.asked + count;
        if end <= self.touched {
            self.lines[self.asked..end].iter().for_each(|&line| ask_for(self.origin, line));
            self.asked = end;
        }
    }

    #[inline(always)]
    fn touch_pages(&mut self, vectors: impl Vectors) {
        let (origin, count) = (self.origin, self.queued as usize - self.touched);
        let untouched = &room_for(&mut self.lines, self.queued as usize + VECTOR)[self.touched..];
        let firsts = room_for(&mut self.pages, count + VECTOR);
        let (mut page_count, mut before) = (0, vectors.splat(u32::MAX));
        for (part, lines) in
            untouched[..count.next_multiple_of(VECTOR)].as_chunks().0.iter().enumerate()
        {
            let lines = vectors.load(lines);
            let pages = lines >> LINES_PER_PAGE.ilog2();
            let new = !pages.equal(pages.after(before)) & first(count - VECTOR * part);
            lines.compress(new, vector_at(firsts, page_count));
            (page_count, before) = (page_count + new.count_ones(), pages);
        }
        firsts[..page_count as usize].iter().for_each(|&line| ask_for(origin, line));

        self.lines.copy_within(self.asked..self.queued as usize, 0);
        self.forgotten += self.asked;
        self.queued -= self.asked as u32;
        (self.asked, self.touched) = (0, self.queued as usize);
    }

    /// Queues the `kept` of some lines of `value`, which are counted from its first.
    #[inline(always)]
    pub fn push<T, V: Vectors>(&mut self, value: &[T], lines: Vector<V>, kept: u16) {
        (lines + self.distance_of(prefetch::address_of(value))).compress(kept, self.room());
        self.queued += kept.count_ones();
    }

    /// The same for the first `count`, which are 16 at most.
    #[inline(always)]
    pub fn push_first<T, V: Vectors>(&mut self, value: &[T], lines: Vector<V>, count: usize) {
        *self.room() = (lines + self.distance_of(prefetch::address_of(value))).words();
        self.queued += count as u32;
    }

    /// Queues `count` lines of `value` in a row, which are 16 at most.
    #[inline(always)]
    pub fn push_run<T>(&mut self, vectors: impl Vectors, value: &[T], first: usize, count: usize) {
        self.push_first(value, vectors.load(&PLACES) + first as u32, count);
    }

    #[inline(always)]
    fn distance_of(&self, address: usize) -> u32 {
        (address.wrapping_sub(self.origin) / LINE) as u32
    }

    #[inline(always)]
    fn room(&mut self) -> &mut [u32; VECTOR] {
        vector_at(room_for(&mut self.lines, self.queued as usize + VECTOR), self.queued)
    }
}

#[inline(always)]
fn ask_for(origin: usize, distance: u32) {
    prefetch::line(origin.wrapping_add_signed(LINE as isize * distance as i32 as isize));
}
