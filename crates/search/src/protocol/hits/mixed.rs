//! A lab's hits, before they are sorted out by request.

use super::Hits;

/// The hits of several requests, in the order in which a lab finds them. One list is quicker to write
/// than one for each request, whose ends a search keeps pushing out of the processor's cache.
pub struct MixedHits {
    hits: Hits,
    runs: Vec<Run>,
}

/// Where some hits of one request begin.
#[derive(Clone, Copy)]
struct Run {
    request: usize,
    byte: usize,
    hit: usize,
}

impl MixedHits {
    /// With room for about so many hits.
    pub fn with_capacity(hits: usize) -> MixedHits {
        MixedHits { hits: Hits::with_capacity(hits), runs: Vec::with_capacity(hits / 4) }
    }

    pub fn memory_bytes(&self) -> usize {
        self.hits.bytes.capacity() + self.runs.capacity() * size_of::<Run>()
    }

    /// The list to which the next hit of `request` is to be pushed.
    #[inline]
    pub fn of(&mut self, request: usize) -> &mut Hits {
        if self.runs.last().is_none_or(|run| run.request != request) {
            self.runs.push(self.next_run(request));
        }
        &mut self.hits
    }

    #[inline]
    fn next_run(&self, request: usize) -> Run {
        Run { request, byte: self.hits.byte_count(), hit: self.hits.len() }
    }

    /// Each run's request, bytes and count of hits.
    fn runs(&self) -> impl Iterator<Item = (usize, &[u8], usize)> {
        self.runs.iter().enumerate().map(|(place, run)| {
            let end = self.runs.get(place + 1).copied().unwrap_or(self.next_run(0));
            (run.request, &self.hits.bytes[run.byte..end.byte], end.hit - run.hit)
        })
    }

    /// The hits of each of so many requests.
    pub fn sort_out(lists: &[MixedHits], requests: usize) -> Vec<Hits> {
        let (runs, mut lengths) = (|| lists.iter().flat_map(MixedHits::runs), vec![0; requests]);
        runs().for_each(|(request, bytes, _)| lengths[request] += bytes.len());
        let empty = |length| Hits { bytes: Vec::with_capacity(length), count: 0 };
        let mut sorted = Vec::from_iter(lengths.into_iter().map(empty));
        runs().for_each(|(request, bytes, count)| {
            sorted[request].bytes.extend_from_slice(bytes);
            sorted[request].count += count;
        });
        sorted
    }
}
