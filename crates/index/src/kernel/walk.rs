//! The walk over a plan's lines, which is the same for every instruction set.

use std::mem::MaybeUninit;

use super::bounds::{Bounds, VECTOR};
use super::plan::{Plan, Visit};
use crate::fragments::{FragmentIndex, PostingLine, StripLine};
use crate::prefetch::{self, Backlog};
use crate::segment::BLOCK_ROWS;

/// The posting lines that are filtered before their products are added.
const LINES_AT_ONCE: usize = 192;
const ROOM: usize = LINES_AT_ONCE * PostingLine::POSTINGS + 32;
/// The visits between drawing a line into the first-level cache and reading it. That queues behind
/// the requests to memory, and takes longer than a processor can look ahead by itself.
const LOOKAHEAD: usize = 16;

/// Fills `sums` with each slot's sum of products. `add_strips` gets a line and the query peak that
/// visits it; `filter_postings` gets those, and a bit for each posting that lies in the peak's cells.
#[inline(always)]
pub(super) fn walk(
    index: FragmentIndex<'_>,
    plan: &Plan,
    sums: &mut Bounds,
    backlog: &mut Backlog,
    add_strips: impl Fn(&StripLine, usize, &mut Bounds),
    filter_postings: impl Fn(&PostingLine, usize, u32, &mut Matches<'_>),
) {
    let visits = plan.strip_visits();
    (0..LOOKAHEAD).for_each(|place| draw_near(index.strips, visits, place));
    sums.0.fill(0);
    backlog.ask_during(
        visits,
        #[inline(always)]
        |place, visit| {
            draw_near(index.strips, visits, place + LOOKAHEAD);
            add_strips(&index.strips[visit.line()], visit.peak(), sums);
        },
    );

    let (visits, lanes) = plan.posting_visits();
    (0..LOOKAHEAD).for_each(|place| draw_near(index.postings, visits, place));
    let (mut slots, mut products) = ([MaybeUninit::uninit(); ROOM], [MaybeUninit::uninit(); ROOM]);
    for (visits, lanes) in visits.chunks(LINES_AT_ONCE).zip(lanes.chunks(LINES_AT_ONCE)) {
        let lanes = &lanes[..visits.len()];
        let mut matches = Matches { slots: &mut slots, products: &mut products, count: 0 };
        backlog.ask_during(
            visits,
            #[inline(always)]
            |place, visit| {
                draw_near(index.postings, visits, place + LOOKAHEAD);
                filter_postings(
                    &index.postings[visit.line()],
                    visit.peak(),
                    lanes[place],
                    &mut matches,
                );
            },
        );
        matches.add_to(sums, backlog);
    }
}

#[inline(always)]
fn draw_near<T>(lines: &[T], visits: &[Visit], place: usize) {
    if let Some(visit) = visits.get(place) {
        prefetch::near(lines.as_ptr().addr() + visit.line() * size_of::<T>());
    }
}

/// Matching postings, gathered so that one long loop can add them up.
///
/// Invariant: the first `count` of each list are written, and those slots lie within a block.
pub(super) struct Matches<'a> {
    slots: &'a mut [MaybeUninit<u16>; ROOM],
    products: &'a mut [MaybeUninit<u16>; ROOM],
    count: usize,
}

impl Matches<'_> {
    /// Appends the first `kept` of some postings' tags and products.
    #[inline(always)]
    pub fn push<const N: usize>(&mut self, mut tags: [u16; N], products: [u16; N], kept: u32) {
        assert!(self.count <= ROOM - N);
        // Not `array::map`, which may be compiled apart, without the caller's vector instructions.
        for tag in &mut tags {
            *tag %= BLOCK_ROWS as u16;
        }
        self.slots[self.count..][..N].write_copy_of_slice(&tags);
        self.products[self.count..][..N].write_copy_of_slice(&products);
        self.count += (kept as usize).min(N);
    }

    #[inline(always)]
    #[allow(unsafe_code)]
    fn add_to(mut self, sums: &mut Bounds, backlog: &mut Backlog) {
        self.push([0; VECTOR], [0; VECTOR], VECTOR as u32 - 1);
        let Matches { slots, products, count } = self;
        // SAFETY: the first `count` are written.
        let (slots, products) =
            unsafe { (slots[..count].assume_init_ref(), products[..count].assume_init_ref()) };
        let (slots, products) = (slots.as_chunks::<VECTOR>().0, products.as_chunks::<VECTOR>().0);
        backlog.ask_during(slots, |place, slots| {
            for (&slot, &product) in slots.iter().zip(&products[place]) {
                // SAFETY: `push` keeps every slot within a block.
                *unsafe { sums.0.get_unchecked_mut(usize::from(slot)) } += u32::from(product);
            }
        });
    }
}
