//! Cheap ways into lists, for loops in which a check would cost as much as the work.
#![allow(unsafe_code)]

use super::vectors::Words;

/// The first `count` of a list that only grows.
#[inline(always)]
pub(super) fn room_for<T: Copy + Default>(list: &mut Vec<T>, count: usize) -> &mut [T] {
    #[cold]
    fn grow<T: Copy + Default>(list: &mut Vec<T>, count: usize) {
        list.resize(count + count / 2, T::default());
    }
    if list.len() < count {
        grow(list, count);
    }
    &mut list[..count]
}

/// The `N` items from `start` on. In a loop this is one comparison, where slicing makes two.
#[inline(always)]
pub(super) fn window<T, const N: usize>(list: &[T], start: usize) -> Option<&[T; N]> {
    // SAFETY: they lie in the list.
    fits::<N>(list.len(), start).then(|| unsafe { &*list.as_ptr().add(start).cast() })
}

#[inline(always)]
pub(super) fn window_mut<T, const N: usize>(list: &mut [T], start: usize) -> &mut [T; N] {
    assert!(fits::<N>(list.len(), start));
    // SAFETY: they lie in the list.
    unsafe { &mut *list.as_mut_ptr().add(start).cast() }
}

#[inline(always)]
pub(super) fn vector_at(list: &mut [u32], start: usize) -> &mut Words {
    window_mut(list, start)
}

#[inline(always)]
fn fits<const N: usize>(length: usize, start: usize) -> bool {
    start < length.saturating_sub(const { N - 1 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_is_what_slicing_gives() {
        let all: Vec<u8> = (0..10).collect();
        for list in (0..=all.len()).map(|length| &all[..length]) {
            for start in (0..12).chain(usize::MAX - 5..=usize::MAX) {
                assert_eq!(
                    window::<_, 4>(list, start),
                    list.get(start..).and_then(<[u8]>::first_chunk)
                );
            }
        }
    }
}
