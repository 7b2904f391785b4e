//! The operations in plain Rust, which define what the others must give.

use bytemuck::cast;

use super::{VECTOR, Vectors, Words};
use crate::compact::posting::Posting;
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
        select_groups(bytes, |byte| (lowest <= byte) & (byte <= highest))
    }

    #[inline(always)]
    fn at_least(self, bounds: &[u16; GROUPS], least: u16) -> GroupSet {
        select_groups(bounds, |bound| bound >= least)
    }

    #[inline(always)]
    fn within(self, words: &Words, among: u16, lowest: u32, widths: u32) -> u16 {
        let bytes: [u8; 4 * VECTOR] = cast(*words);
        let [lowest, widths]: [[u8; 4 * VECTOR]; 2] = cast([[lowest; VECTOR], [widths; VECTOR]]);
        let mut beyond = [0; 4 * VECTOR];
        for (place, beyond) in beyond.iter_mut().enumerate() {
            *beyond = bytes[place].wrapping_sub(lowest[place]).saturating_sub(widths[place]);
        }
        among & select(&cast(beyond), |beyond: u32| beyond == 0)
    }

    #[inline(always)]
    fn of_groups(self, postings: &Words, groups: &GroupSet) -> u16 {
        let mut set = 0;
        for &posting in postings.iter().rev() {
            let group = Posting(posting).group() as usize;
            set = 2 * set + (groups[group / 64] >> (group % 64) & 1) as u16;
        }
        set
    }

    #[inline(always)]
    fn compress(self, words: &Words, kept: u16, out: &mut Words) {
        for (out, place) in out.iter_mut().zip(ones(kept.into())) {
            *out = words[place];
        }
    }

    #[inline(always)]
    fn highest_below(self, words: &Words, limit: u32) -> u32 {
        words.iter().map(|&word| if word < limit { word } else { 0 }).fold(0, u32::max)
    }

    #[inline(always)]
    fn add_column(self, lanes: u16, weights: &[u8; LANES], factor: u32, sums: &mut Words) {
        for (lane, &weight) in ones(lanes.into()).zip(weights) {
            sums[lane] = sums[lane].wrapping_add(u32::from(weight) * factor);
        }
    }
}

#[inline(always)]
fn select_groups<T: Copy>(values: &[T; GROUPS], is_selected: impl Fn(T) -> bool) -> GroupSet {
    let mut set = [0; GROUPS / VECTOR];
    for (bits, some) in set.iter_mut().zip(values.as_chunks().0) {
        *bits = select(some, &is_selected);
    }
    cast(set)
}

#[inline(always)]
fn select<T: Copy>(values: &[T; VECTOR], is_selected: impl Fn(T) -> bool) -> u16 {
    let mut set = 0;
    for (place, &value) in values.iter().enumerate() {
        set |= u16::from(is_selected(value)) << place;
    }
    set
}
