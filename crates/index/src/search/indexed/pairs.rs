//! Lists of *pairs*: a posting that a query peak may reach, and a tag that says which peak.

use bytemuck::{Pod, Zeroable};

use super::vectors::{VECTOR, Vector, Vectors, Words};

/// As a word, it is `run << 16 | factor`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(super) struct Tag {
    /// That of the run's peak.
    pub factor: u16,
    /// The run of the query that holds the posting.
    run: u16,
}

impl Tag {
    pub const RUN_SHIFT: u32 = 16;
    /// Enough for a fragment tolerance of 2 Da.
    pub const RUNS: usize = 512;

    /// Read through a reference, each part is one load.
    #[inline(always)]
    pub fn of(word: &u32) -> &Tag {
        bytemuck::must_cast_ref(word)
    }

    #[inline(always)]
    pub fn run(&self) -> usize {
        usize::from(self.run) % Tag::RUNS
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
    count: u32,
    len: &'a mut usize,
}

/// The vectors that one turn of a loop takes.
pub(super) const AT_ONCE: usize = 4;
const ROOM: usize = AT_ONCE * VECTOR;

pub(super) struct Room<'a> {
    postings: &'a mut [u32; ROOM],
    tags: &'a mut [u32; ROOM],
    count: u32,
}

impl Room<'_> {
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
}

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

    /// The postings and the tags as whole vectors. Any tags beyond the last pair's are 0.
    #[inline(always)]
    pub fn padded(&self) -> (&[Words], &[Words]) {
        let padded = self.len.next_multiple_of(VECTOR);
        (self.postings[..padded].as_chunks().0, self.tags[..padded].as_chunks().0)
    }

    /// For at most so many pairs.
    #[inline(always)]
    pub fn writer(&mut self, most: usize) -> Writer<'_> {
        let room = most + ROOM;
        let (postings, tags) = (room_for(&mut self.postings, room), room_for(&mut self.tags, room));
        Writer { postings, tags, count: 0, len: &mut self.len }
    }
}

impl Writer<'_> {
    /// Room for [`AT_ONCE`] vectors, which `fill` writes without any more checks.
    #[inline(always)]
    pub fn extend(&mut self, fill: impl FnOnce(&mut Room<'_>)) {
        let places = self.count as usize..self.count as usize + ROOM;
        let postings = self.postings[places.clone()].as_mut_array().expect("it is as long");
        let tags = self.tags[places].as_mut_array().expect("it is as long");
        let mut room = Room { postings, tags, count: 0 };
        fill(&mut room);
        self.count += room.count;
    }

    /// Takes the last few back.
    #[inline(always)]
    pub fn pop(&mut self, count: u32) {
        self.count -= count;
    }

    #[inline(always)]
    pub fn finish(self) {
        *vector_at(self.tags, self.count) = [0; VECTOR];
        *vector_at(self.postings, self.count) = [0; VECTOR];
        *self.len = self.count as usize;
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
