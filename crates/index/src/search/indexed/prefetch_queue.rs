//! Cache lines to ask for a few at a time, in the midst of other work.
//!
//! A core has room for only a few dozen requests, and drops any more. And a request for a page that
//! the core must first look up stops all work until it has, and a virtual machine's host may use small
//! pages. So the pages of many lines are *touched* together, which lets their look-ups overlap, before
//! any of the lines is asked for.

use std::ops::Range;
use std::time::Instant;

use super::hint_choice::HintChoice;
use super::lists::{room_for, vector_at, window};
use super::vectors::{PLACES, VECTOR, Vector, Vectors};
use crate::prefetch::{self, Hint, LINE};

const LINES_PER_PAGE: u32 = 64;
/// When a step begins, this many lines should have been asked for, from its own first on. A step with more asks
/// for the rest as it works.
const LEAD: usize = 96;
/// A Zen 3 drops all but about 26 lines of those that are asked for in a row.
const BURST: usize = 24;

/// A queue of lines, each as its signed distance from an origin. One that is over 128 GB away is
/// not asked for, which only costs time.
#[derive(Default)]
pub(super) struct PrefetchQueue {
    origin: Origin,
    hint_choice: HintChoice,
    /// It only grows. The queue is `asked..queued`, and the pages before `touched` have been.
    lines: Vec<u32>,
    asked: usize,
    touched: usize,
    queued: usize,
    /// The lines that were once before the first.
    forgotten: usize,
    /// The marks between which lie the lines of the step that has begun last.
    read: Range<usize>,
    /// A line of each page that is still to touch. It only grows.
    pages: Vec<u32>,
    page_count: usize,
}

/// The end of the queue at some moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark(usize);

impl PrefetchQueue {
    /// Empties the queue, for lines near this address.
    pub fn start_near(&mut self, address: usize) {
        self.hint_choice.end_search(self.mark().0);
        let address = address / (LINE * LINES_PER_PAGE as usize) * (LINE * LINES_PER_PAGE as usize);
        self.origin = Origin { address, hint: self.hint_choice.hint() };
        (self.asked, self.touched, self.queued) = (0, 0, 0);
        (self.page_count, self.forgotten, self.read) = (0, 0, 0..0);
    }

    /// To be called between queries.
    #[inline(always)]
    pub fn review_hint(&mut self) {
        if self.hint_choice.is_due(self.mark().0) {
            self.hint_choice.advance(self.mark().0, Instant::now());
            self.origin.hint = self.hint_choice.hint();
        }
    }

    #[inline(always)]
    pub fn mark(&self) -> Mark {
        Mark(self.forgotten + self.queued)
    }

    /// Prepares for a step that reads the lines from the last such mark to this one.
    #[inline(always)]
    pub fn prepare(&mut self, Mark(end): Mark) {
        let start = self.read.end;
        self.read = start..end;
        self.asked = self.asked.max(start - self.forgotten);
        if (end + LEAD - self.forgotten).min(self.queued) > self.touched {
            self.touch_pages();
        }
        let end = (start + LEAD - self.forgotten).min(self.touched);
        if self.asked < end {
            self.ask_for_all(self.asked..end);
            self.asked = end;
        }
    }

    /// Asks once more for the first few between two marks of the present step, and leaves the rest there.
    #[inline(always)]
    pub fn ask_again(&self, [Mark(start), Mark(end)]: &mut [Mark; 2]) {
        let first = *start - self.forgotten;
        *start = (*start + BURST).min(*end);
        self.ask_for_all(first..*start - self.forgotten);
    }

    #[inline(never)]
    fn ask_for_all(&self, places: Range<usize>) {
        // The list is longer than the queue, and a few more lines cost less than another loop.
        let lines = &self.lines[places.start..][..places.len().next_multiple_of(4)];
        lines.as_chunks::<4>().0.iter().for_each(|four| self.origin.ask_for(four));
    }

    #[inline(always)]
    pub fn front<const LINES: usize>(&mut self) -> Front<'_, LINES> {
        self.front_and_again([Mark(self.forgotten); 2]).0
    }

    /// The same, and the lines between two marks of the present step, to ask for them once more.
    #[inline(always)]
    pub fn front_and_again<const LINES: usize>(
        &mut self,
        [Mark(start), Mark(end)]: [Mark; 2],
    ) -> (Front<'_, LINES>, Lines<'_, LINES>) {
        let (origin, (front, rest)) =
            (self.origin, self.lines[self.asked..self.touched].as_chunks());
        // As in `ask_for_all`.
        let again = &self.lines[start - self.forgotten..end - self.forgotten + LINES - 1];
        let lines = Lines { origin, left: front.iter() };
        (
            Front { lines, end: self.touched - rest.len(), asked: &mut self.asked },
            Lines { origin, left: again.as_chunks().0.iter() },
        )
    }

    #[inline(always)]
    pub fn ask<const LINES: usize>(&mut self) {
        if self.asked + LINES <= self.touched
            && let Some(lines) = window::<_, LINES>(&self.lines, self.asked)
        {
            self.origin.ask_for(lines);
            self.asked += LINES;
        }
    }

    /// The pages of `value`, which are 17 at most, will be touched before the next queued lines are asked for.
    #[inline(always)]
    pub fn touch<T>(&mut self, vectors: impl Vectors, value: &[T]) {
        let (first, last) = (self.distance_of(value), self.distance_of(&value[value.len()..]));
        let count = (last | (LINES_PER_PAGE - 1)).wrapping_sub(first) / LINES_PER_PAGE;
        let mut pages = Back::new(first, (&mut self.pages, &mut self.page_count), 1);
        pages.push_first(
            vectors.load(&PLACES) << LINES_PER_PAGE.ilog2(),
            VECTOR.min(count as usize),
        );
        pages.push_one(last.wrapping_sub(first), true);
    }

    #[inline(always)]
    fn distance_of<T>(&self, value: &[T]) -> u32 {
        (prefetch::address_of(value).wrapping_sub(self.origin.address) / LINE) as u32
    }

    #[inline(never)]
    fn touch_pages(&mut self) {
        self.origin.ask_for(&self.pages[..self.page_count]);
        self.page_count = 0;
        let over = self.read.start - self.forgotten;
        self.lines.copy_within(over..self.queued, 0);
        (self.forgotten, self.asked) = (self.read.start, self.asked - over);
        self.queued -= over;
        self.touched = self.queued;
        room_for(&mut self.lines, self.touched + VECTOR);
    }

    /// For at most so many lines of `value`, which starts on one.
    #[inline(always)]
    pub fn back<T>(&mut self, value: &[T], most: usize) -> Back<'_> {
        Back::new(self.distance_of(value), (&mut self.lines, &mut self.queued), most)
    }

    /// The same, and room for a line of each page that should be touched before they are asked for.
    #[inline(always)]
    pub fn back_and_pages<T>(
        &mut self,
        value: &[T],
        lines: usize,
        pages: usize,
    ) -> (Back<'_>, Back<'_>) {
        let distance = self.distance_of(value);
        (
            Back::new(distance, (&mut self.lines, &mut self.queued), lines),
            Back::new(distance, (&mut self.pages, &mut self.page_count), pages),
        )
    }

    /// Queues `count` lines of `value` in a row, which are 16 at most.
    #[inline(always)]
    pub fn push_run<T>(&mut self, vectors: impl Vectors, value: &[T], first: usize, count: usize) {
        self.back(value, 0).push_first(vectors.load(&PLACES) + first as u32, count);
    }
}

/// Lines that a loop asks for, `LINES` in each turn.
pub(super) struct Lines<'a, const LINES: usize> {
    origin: Origin,
    left: std::slice::Iter<'a, [u32; LINES]>,
}

impl<const LINES: usize> Lines<'_, LINES> {
    #[inline(always)]
    pub fn ask(&mut self) {
        if let Some(lines) = self.left.next() {
            self.origin.ask_for(lines);
        }
    }
}

/// The front of the queue, held in registers for the length of a loop.
pub(super) struct Front<'a, const LINES: usize> {
    lines: Lines<'a, LINES>,
    end: usize,
    asked: &'a mut usize,
}

impl<const LINES: usize> Front<'_, LINES> {
    /// The kernel asks in proportion to its work, for a line in about 60 instructions. Memory is then
    /// seldom idle, and seldom drops a request.
    #[inline(always)]
    pub fn ask(&mut self) {
        self.lines.ask();
    }
}

impl<const LINES: usize> Drop for Front<'_, LINES> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.asked = self.end - LINES * self.lines.left.len();
    }
}

/// The same for the back. Its lines are counted from the first of some value.
pub(super) struct Back<'a> {
    distance: u32,
    lines: &'a mut [u32],
    end: usize,
    queued: &'a mut usize,
}

impl<'a> Back<'a> {
    #[inline(always)]
    fn new(distance: u32, (lines, queued): (&'a mut Vec<u32>, &'a mut usize), most: usize) -> Self {
        Back { distance, lines: room_for(lines, *queued + most + VECTOR), end: *queued, queued }
    }

    #[inline(always)]
    pub fn push<V: Vectors>(&mut self, lines: Vector<V>, kept: u16) {
        self.end += (lines + self.distance).compress(kept, vector_at(self.lines, self.end));
    }

    /// Queues the first `count`, which are 16 at most.
    #[inline(always)]
    pub fn push_first<V: Vectors>(&mut self, lines: Vector<V>, count: usize) {
        *vector_at(self.lines, self.end) = (lines + self.distance).words();
        self.end += count;
    }

    /// Takes the last few back.
    #[inline(always)]
    pub fn pop(&mut self, count: usize) {
        self.end -= count;
    }

    #[inline(always)]
    pub fn push_one(&mut self, line: u32, is_wanted: bool) {
        self.lines[self.end] = line.wrapping_add(self.distance);
        self.end += usize::from(is_wanted);
    }
}

impl Drop for Back<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.queued = self.end;
    }
}

/// The address from which lines are counted, and how they are asked for.
#[derive(Clone, Copy, Default)]
struct Origin {
    address: usize,
    hint: Hint,
}

impl Origin {
    #[inline(always)]
    fn ask_for(self, lines: &[u32]) {
        let address_of =
            |line: u32| self.address.wrapping_add_signed(LINE as isize * line as i32 as isize);
        // One branch for all of them.
        match self.hint {
            Hint::FirstLevel => lines.iter().for_each(|&line| prefetch::line(address_of(line))),
            hint => lines.iter().for_each(|&line| prefetch::line_with(hint, address_of(line))),
        }
    }
}
