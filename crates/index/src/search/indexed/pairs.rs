//! Lists of *pairs*: a posting that a query peak may reach, and a tag that says which peak.

use bytemuck::{Pod, Zeroable};
use spectra::MAX_PEAKS;

use super::lists::{room_for, vector_at, window_mut};
use super::vectors::{VECTOR, Vector, Vectors, Words, parts_of};

pub(super) const PADDED_PEAKS: usize = MAX_PEAKS.next_multiple_of(VECTOR);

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
    /// Both only grow, and have room for two vectors after the last pair.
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

/// The vectors that one turn of a loop takes.
pub(super) const AT_ONCE: usize = 4;
const ROOM: usize = AT_ONCE * VECTOR;

pub(super) struct Room<'a> {
    postings: &'a mut [u32; ROOM],
    tags: &'a mut [u32; ROOM],
    count: usize,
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

    /// The postings and the tags as whole vectors. Any tags beyond the last pair's are 0.
    #[inline(always)]
    pub fn padded(&self) -> (&[Words], &[Words]) {
        let padded = self.len.next_multiple_of(VECTOR);
        (self.postings[..padded].as_chunks().0, self.tags[..padded].as_chunks().0)
    }

    /// The same, two vectors at a time.
    #[inline(always)]
    pub fn in_twos(&self) -> impl Iterator<Item = (&[Words; 2], &[Words; 2])> {
        let padded = self.len.next_multiple_of(2 * VECTOR);
        let [postings, tags] =
            [&self.postings, &self.tags].map(|all| parts_of(&all[..padded]).as_chunks().0);
        postings.iter().zip(tags)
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
        let (postings, tags) =
            (window_mut(self.postings, self.count), window_mut(self.tags, self.count));
        let mut room = Room { postings, tags, count: 0 };
        fill(&mut room);
        self.count += room.count;
    }

    /// Takes the last few back.
    #[inline(always)]
    pub fn pop(&mut self, count: usize) {
        self.count -= count;
    }

    #[inline(always)]
    pub fn finish(self) {
        *window_mut(self.tags, self.count) = [0; 2 * VECTOR];
        *window_mut(self.postings, self.count) = [0; 2 * VECTOR];
        *self.len = self.count;
    }
}
