//! Lists of *pairs*: a posting that a query peak may reach, and a tag that says which peak.

use bytemuck::{Pod, Zeroable};

use super::query_runs::PADDED_PEAKS;
use super::vectors::{VECTOR, Vector, Vectors, Words};

/// As a word, it is `factor << 16 | peak << 9 | run`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(super) struct Tag {
    /// The run of the query that holds the posting, and that run's peak.
    peak_and_run: u16,
    /// That of the peak.
    pub factor: u16,
}

impl Tag {
    pub const FACTOR_SHIFT: u32 = 16;
    pub const PEAK_SHIFT: u32 = Tag::RUNS.ilog2();
    /// Enough for a fragment tolerance of 2 Da.
    pub const RUNS: usize = 512;

    /// Read through a reference, each part is one load.
    #[inline(always)]
    pub fn of(word: &u32) -> &Tag {
        bytemuck::must_cast_ref(word)
    }

    #[inline(always)]
    pub fn run(&self) -> usize {
        usize::from(self.peak_and_run) % Tag::RUNS
    }

    #[inline(always)]
    pub fn peak(&self) -> usize {
        usize::from(self.peak_and_run) / Tag::RUNS % PADDED_PEAKS
    }
}

#[derive(Default)]
pub(super) struct Pairs {
    /// Both only grow, and have room for a vector after the last pair.
    postings: Vec<u32>,
    tags: Vec<u32>,
    len: usize,
}

/// Fills a list anew, with its count in a register.
pub(super) struct Writer<'a> {
    postings: &'a mut [u32],
    tags: &'a mut [u32],
    count: usize,
    len: &'a mut usize,
}

impl Pairs {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    /// The postings and the tags as whole vectors. Any tags beyond the last pair's are 0.
    #[inline(always)]
    pub fn padded(&self) -> (&[Words], &[Words]) {
        let padded = self.len.next_multiple_of(VECTOR);
        (self.postings[..padded].as_chunks().0, self.tags[..padded].as_chunks().0)
    }

    /// For at most so many pairs.
    #[inline(always)]
    pub fn writer(&mut self, most: usize) -> Writer<'_> {
        let room = most + VECTOR;
        let (postings, tags) = (room_for(&mut self.postings, room), room_for(&mut self.tags, room));
        Writer { postings, tags, count: 0, len: &mut self.len }
    }
}

impl Writer<'_> {
    #[inline(always)]
    pub fn push<V: Vectors>(&mut self, postings: Vector<V>, tags: Vector<V>, kept: u16) {
        postings.compress(kept, vector_at(self.postings, self.count));
        self.count += tags.compress(kept, vector_at(self.tags, self.count));
    }

    /// The same for pairs that share a tag.
    #[inline(always)]
    pub fn push_tagged<V: Vectors>(&mut self, postings: Vector<V>, tag: Vector<V>, kept: u16) {
        *vector_at(self.tags, self.count) = tag.words();
        self.count += postings.compress(kept, vector_at(self.postings, self.count));
    }

    /// Takes the last few back.
    #[inline(always)]
    pub fn pop(&mut self, count: usize) {
        self.count -= count;
    }

    #[inline(always)]
    pub fn finish(self) {
        *vector_at(self.tags, self.count) = [0; VECTOR];
        *vector_at(self.postings, self.count) = [0; VECTOR];
        *self.len = self.count;
    }
}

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

#[inline(always)]
pub(super) fn vector_at(list: &mut [u32], start: usize) -> &mut Words {
    // In a loop this is one comparison, where slicing makes two and an addition.
    assert!(start < list.len().saturating_sub(VECTOR - 1));
    // SAFETY: the list has a vector's words from `start` on, as was just checked.
    #[allow(unsafe_code)]
    unsafe {
        &mut *list.as_mut_ptr().add(start).cast()
    }
}
