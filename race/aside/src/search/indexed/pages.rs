//! The pages of the lines that are waiting to be asked for.
//!
//! A request for a page that the core must first look up stops all work until it has, and a virtual machine's
//! host may use small pages. So each page's look-up is *begun* in the midst of other work, in a way that nothing
//! waits for. That fails now and then. So many pages are also *touched* together, which lets the remaining
//! look-ups overlap, before any of their lines is asked for.

use super::lists::window;
use crate::prefetch::{self, LINE};

#[derive(Default)]
pub(super) struct Pages {
    /// A line of each page that is still to touch, as its distance from an origin. It only grows, and has
    /// room after the last.
    pub lines: Vec<u32>,
    pub count: usize,
    begun: usize,
}

impl Pages {
    pub fn clear(&mut self) {
        (self.count, self.begun) = (0, 0);
    }

    #[inline(always)]
    pub fn begin_some(&mut self, origin: usize) {
        if self.begun + crate::p(0) <= self.count
            && let Some(lines) = window::<_, 4>(&self.lines, self.begun)
        {
            let [a, b, c, d] = *lines;
match crate::p(6) {
1 => prefetch::ready::<0>([address_of(origin, a), address_of(origin, b), address_of(origin, c), address_of(origin, d)]),
2 => prefetch::ready::<2>([address_of(origin, a), address_of(origin, b), address_of(origin, c), address_of(origin, d)]), 3 => prefetch::aside::<8, 3>(origin, lines), 4 => if let Some(&[e,f]) = window::<_,2>(&self.lines, self.begun + 4) { prefetch::six([address_of(origin, a), address_of(origin, b), address_of(origin, c), address_of(origin, d), address_of(origin, e), address_of(origin, f)]) },
_ => prefetch::begin_look_ups([address_of(origin, a), address_of(origin, b), address_of(origin, c), address_of(origin, d)]), }
            self.begun += crate::p(0);
        }
    }

    /// Whether touching the first so many would hardly wait.
    #[inline(always)]
    pub fn are_likely_known(&self, count: usize) -> bool {
        count + crate::p(1) <= self.begun + 4
    }

    /// Touches the first so many, and forgets them.
    #[inline(always)]
    pub fn touch(&mut self, origin: usize, count: usize) {
        self.lines[if crate::x(4) { self.begun.min(count) } else { 0 }..count].iter().for_each(|&line| prefetch::line(address_of(origin, line)));
        self.lines.copy_within(count..self.count, 0);
        (self.count, self.begun) = (self.count - count, self.begun.saturating_sub(count));
    }
}

#[inline(always)]
pub(super) fn address_of(origin: usize, distance: u32) -> usize {
    origin.wrapping_add_signed(LINE as isize * distance as i32 as isize)
}
