//! The operations in plain Rust, which define what the others must give.

use super::{Filter, Match, Vectors};
use crate::compact::posting::Line;
use crate::compact::{GROUPS, GroupSet, LANES, ones};

#[derive(Clone, Copy)]
pub(in crate::kernel) struct Portable;

impl Vectors for Portable {
    #[inline(never)]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        work()
    }

    #[inline(always)]
    fn bytes_between(self, bytes: &[u8; GROUPS], lowest: u8, highest: u8) -> GroupSet {
        select(bytes, |byte| (lowest <= byte) & (byte <= highest))
    }

    #[inline(always)]
    fn at_least(self, bounds: &[u16; GROUPS], least: u16) -> GroupSet {
        select(bounds, |bound| bound >= least)
    }

    #[inline(always)]
    fn match_line(
        self,
        line: &Line,
        filter: Filter,
        visit: u8,
        out: &mut [Match; Line::SLOTS],
    ) -> usize {
        let [.., lowest_group, lowest_bin] = filter.lowest.to_le_bytes();
        let [.., group_width, bin_width] = filter.widths.to_le_bytes();
        let mut count = 0;
        for slot in ones((filter.postings & ((1 << Line::POSTINGS) - 1)).into()) {
            let posting = line.postings[slot];
            let product = ((u16::from(posting.weight) * filter.weight as u16) | 15) + 1;
            out[count % Line::SLOTS] =
                Match { product: product + slot as u16, group: posting.group, visit };
            count += usize::from(
                (posting.group.wrapping_sub(lowest_group) <= group_width)
                    & (posting.bin.wrapping_sub(lowest_bin) <= bin_width),
            );
        }
        count
    }

    #[inline(always)]
    fn keep_chosen(
        self,
        matches: &[Match; Line::SLOTS],
        present: u16,
        chosen: &GroupSet,
        out: &mut [Match; Line::SLOTS],
    ) -> usize {
        let mut count = 0;
        for (slot, &one) in matches.iter().enumerate() {
            out[count % Line::SLOTS] = one;
            let is_chosen = chosen[usize::from(one.group / 64)] >> (one.group % 64);
            count += is_chosen as usize & usize::from(present >> slot) & 1;
        }
        count
    }

    #[inline(always)]
    fn sum_lanes<'a>(
        self,
        columns: impl Iterator<Item = (u16, &'a [u8; LANES], u32)>,
    ) -> [u32; LANES] {
        let mut sums = [0u32; LANES];
        for (lanes, weights, factor) in columns {
            for (lane, &weight) in ones(lanes.into()).zip(weights) {
                sums[lane] = sums[lane].wrapping_add(u32::from(weight) * factor);
            }
        }
        sums
    }
}

#[inline(always)]
fn select<T: Copy>(values: &[T; GROUPS], is_selected: impl Fn(T) -> bool) -> GroupSet {
    let mut flags = [0u8; GROUPS];
    for (flag, &value) in flags.iter_mut().zip(values) {
        *flag = is_selected(value).into();
    }
    let mut bits = [0u8; GROUPS / 8];
    for (bits, &flags) in bits.iter_mut().zip(flags.as_chunks().0) {
        // The product gathers the low bit of each byte in its top byte.
        *bits = (u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    }
    bytemuck::cast(bits)
}
