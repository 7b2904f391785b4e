//! Lists of *pairs*: a posting that a query peak may reach, and a tag that says which peak.

use std::ops::Range;

use super::vectors::{VECTOR, Vectors, Words};
use crate::compact::posting::Posting;

/// A [`Writer`] takes this many vectors at most.
pub(super) const WRITER_VECTORS: usize = 256;
const WRITER_PAIRS: usize = WRITER_VECTORS * VECTOR;

/// `the base of the posting's line | lookup | the lookup's weight in a bound`
#[derive(Clone, Copy)]
pub(super) struct Tag(pub u32);

impl Tag {
    #[inline(always)]
    pub fn weight(self) -> u32 {
        self.0 & 255
    }

    #[inline(always)]
    pub fn lookup(self) -> usize {
        (self.0 >> 8 & 255) as usize
    }

    /// Where the column of its posting starts.
    #[inline(always)]
    pub fn column(self, posting: Posting) -> u32 {
        posting.column(self.0)
    }
}

#[derive(Default)]
pub(super) struct Pairs {
    /// Both only grow, and have room for a vector after the last pair.
    postings: Vec<u32>,
    tags: Vec<u32>,
    len: usize,
}

/// Room at the end of a list. It is of a fixed size, so that no write needs a check.
pub(super) struct Writer<'a> {
    postings: &'a mut [u32; WRITER_PAIRS + VECTOR],
    tags: &'a mut [u32; WRITER_PAIRS + VECTOR],
    count: usize,
}

/// Some pairs as whole vectors. What the last has beyond them means nothing.
#[derive(Clone, Copy)]
pub(super) struct PairVectors<'a> {
    pub postings: &'a [Words],
    pub tags: &'a [Words],
    count: usize,
}

impl Pairs {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.len = 0;
    }

    #[inline(always)]
    pub fn iter(&self, places: Range<usize>) -> impl Iterator<Item = (Posting, Tag)> {
        let pairs = self.postings[places.clone()].iter().zip(&self.tags[places]);
        pairs.map(|(&posting, &tag)| (Posting(posting), Tag(tag)))
    }

    #[inline(always)]
    pub fn vectors(&self, places: Range<usize>) -> PairVectors<'_> {
        let padded = places.start..places.start + places.len().next_multiple_of(VECTOR);
        let (postings, tags) = (&self.postings[padded.clone()], &self.tags[padded]);
        PairVectors {
            postings: postings.as_chunks().0,
            tags: tags.as_chunks().0,
            count: places.len(),
        }
    }

    /// Adds what `write` pushes.
    #[inline(always)]
    pub fn write(&mut self, write: impl FnOnce(&mut Writer<'_>)) {
        let room = self.len + WRITER_PAIRS + VECTOR;
        if self.postings.len() < room {
            self.grow(room);
        }
        let postings = self.postings[self.len..].first_chunk_mut().expect("it has grown");
        let tags = self.tags[self.len..].first_chunk_mut().expect("it has grown");
        let mut writer = Writer { postings, tags, count: 0 };
        write(&mut writer);
        self.len += writer.count;
    }

    #[cold]
    fn grow(&mut self, room: usize) {
        self.postings.resize(room + WRITER_PAIRS / 4, 0);
        self.tags.resize(room + WRITER_PAIRS / 4, 0);
    }

    /// Adds those of `others` that `select` picks from each vector of postings.
    #[inline(always)]
    pub fn extend_selected(
        &mut self,
        vectors: impl Vectors,
        others: PairVectors<'_>,
        select: impl Fn(&Words) -> u16,
    ) {
        let mut left = others.count;
        for (postings, tags) in
            others.postings.chunks(WRITER_VECTORS).zip(others.tags.chunks(WRITER_VECTORS))
        {
            self.write(
                #[inline(always)]
                |writer| {
                    let whole = (left / VECTOR).min(postings.len());
                    for (postings, tags) in postings[..whole].iter().zip(tags) {
                        writer.push(vectors, postings, tags, select(postings));
                    }
                    left -= whole * VECTOR;
                    if let Some((postings, tags)) = postings.get(whole).zip(tags.get(whole)) {
                        writer.push(vectors, postings, tags, select(postings) & first(left));
                    }
                },
            );
        }
    }
}

impl Writer<'_> {
    #[inline(always)]
    pub fn push(&mut self, vectors: impl Vectors, postings: &Words, tags: &Words, kept: u16) {
        let (start, postings, tags) = (self.count % WRITER_PAIRS, *postings, *tags);
        vectors.compress(
            &postings,
            kept,
            self.postings[start..].first_chunk_mut().expect("it fits"),
        );
        vectors.compress(&tags, kept, self.tags[start..].first_chunk_mut().expect("it fits"));
        self.count += kept.count_ones() as usize;
    }

    /// The same for pairs that share a tag.
    #[inline(always)]
    pub fn push_tagged(&mut self, vectors: impl Vectors, postings: &Words, tag: Tag, kept: u16) {
        let start = self.count % WRITER_PAIRS;
        vectors.compress(
            postings,
            kept,
            self.postings[start..].first_chunk_mut().expect("it fits"),
        );
        self.tags[start..][..VECTOR].fill(tag.0);
        self.count += kept.count_ones() as usize;
    }
}

/// The set of a vector's first words.
#[inline(always)]
pub(super) fn first(count: usize) -> u16 {
    ((1u32 << count.min(VECTOR)) - 1) as u16
}
