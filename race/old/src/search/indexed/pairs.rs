//! Lists of *pairs*: a posting that a query peak may reach, and a tag that says which peak.

use bytemuck::{Pod, Zeroable};

use super::vectors::{VECTOR, Vector, Vectors, Words, first};
use crate::sheet::posting::Posting;

/// As a word, it is `line << 16 | run << 8 | weight`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(super) struct Tag {
    /// That of the run's peak.
    weight: u8,
    /// The run of the query's bins that holds the posting.
    run: u8,
    /// The line that holds it.
    line: u16,
}

impl Tag {
    pub const LINE_SHIFT: u32 = 16;
    pub const WEIGHT: u32 = 255;

    /// Read through a reference, each part is one load.
    #[inline(always)]
    pub fn of(word: &u32) -> &Tag {
        bytemuck::must_cast_ref(word)
    }

    #[inline(always)]
    pub fn line(&self) -> usize {
        self.line.into()
    }

    #[inline(always)]
    pub fn run(&self) -> usize {
        self.run.into()
    }

    #[inline(always)]
    pub fn weight(&self) -> u32 {
        self.weight.into()
    }
}

#[derive(Default)]
pub(super) struct Pairs {
    /// Both only grow, and have room for a vector after the last pair.
    postings: Vec<u32>,
    tags: Vec<u32>,
    len: usize,
}

/// Room at the end of a list for 15 vectors of pairs, or 16 lines' worth. A byte counts them, so no
/// write needs a check.
pub(super) struct Writer<'a> {
    postings: &'a mut [u32; WRITER_ROOM],
    tags: &'a mut [u32; WRITER_ROOM],
    count: u8,
}

const WRITER_ROOM: usize = 256 + VECTOR;

impl Pairs {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn postings(&self) -> &[u32] {
        &self.postings[..self.len]
    }

    #[inline(always)]
    pub fn tags(&self) -> &[u32] {
        &self.tags[..self.len]
    }

    #[inline(always)]
    pub fn get(&self, place: usize) -> (Posting, &Tag) {
        (Posting(self.postings[place]), Tag::of(&self.tags[place]))
    }

    /// The postings and the tags as whole vectors. Any tags beyond the last pair's are 0.
    #[inline(always)]
    pub fn padded(&self) -> (&[Words], &[Words]) {
        let padded = self.len.next_multiple_of(VECTOR);
        (self.postings[..padded].as_chunks().0, self.tags[..padded].as_chunks().0)
    }

    /// Which words of one of those vectors are pairs.
    #[inline(always)]
    pub fn in_vector(&self, vector: usize) -> u16 {
        first(self.len - VECTOR * vector)
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.len = 0;
    }

    /// Call [`Self::keep`] afterwards.
    #[inline(always)]
    pub fn writer(&mut self) -> Writer<'_> {
        let end = self.len + WRITER_ROOM;
        let postings = room_for(&mut self.postings, end).last_chunk_mut().expect("it has room");
        let tags = room_for(&mut self.tags, end).last_chunk_mut().expect("it has room");
        Writer { postings, tags, count: 0 }
    }

    /// Adds what [`Writer::finish`] returned.
    #[inline(always)]
    pub fn keep(&mut self, count: usize) {
        self.len += count;
    }

    /// Ends the list, for [`Self::padded`].
    #[inline(always)]
    pub fn pad(&mut self) {
        *vector_at(self.writer().tags, 0) = [0; VECTOR];
    }
}

impl Writer<'_> {
    #[inline(always)]
    pub fn push<V: Vectors>(&mut self, postings: Vector<V>, tags: Vector<V>, kept: u16) {
        postings.compress(kept, vector_at(self.postings, self.count.into()));
        tags.compress(kept, vector_at(self.tags, self.count.into()));
        self.count += kept.count_ones() as u8;
    }

    /// The same for pairs that share a tag.
    #[inline(always)]
    pub fn push_tagged<V: Vectors>(&mut self, postings: Vector<V>, tag: Vector<V>, kept: u16) {
        postings.compress(kept, vector_at(self.postings, self.count.into()));
        *vector_at(self.tags, self.count.into()) = tag.words();
        self.count += kept.count_ones() as u8;
    }

    #[inline(always)]
    pub fn finish(self) -> usize {
        self.count.into()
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
pub(super) fn vector_at(list: &mut [u32], start: u32) -> &mut Words {
    let start = start as usize;
    list[start..start + VECTOR].as_mut_array().expect("it is one vector long")
}
