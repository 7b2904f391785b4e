//! Which labs hold which bins, inverted so that one look-up routes a query to 64 labs.

use std::ops::RangeInclusive;

use spectra::{Bins, PackedQuery, SearchOptions, bins};

/// Wide windows read one word for this many bins.
const BINS_PER_SPAN: usize = 256;

/// The bins of up to 64 labs, each known by its bit. Bins are only ever added.
pub(crate) struct BinIndex {
    by_bin: Vec<u64>,
    by_span: Vec<u64>,
}

impl Default for BinIndex {
    fn default() -> Self {
        let count = bins::COUNT as usize;
        BinIndex { by_bin: vec![0; count], by_span: vec![0; count / BINS_PER_SPAN] }
    }
}

impl BinIndex {
    pub const LABS: usize = 64;

    /// Adds to the lab at `lab_bit` among `bin_indexes`, which grow to hold it.
    pub fn add(bin_indexes: &mut Vec<BinIndex>, lab_bit: usize, bins: &Bins) {
        if bin_indexes.len() <= lab_bit / BinIndex::LABS {
            bin_indexes.resize_with(lab_bit / BinIndex::LABS + 1, BinIndex::default);
        }
        let (bin_index, bit) =
            (&mut bin_indexes[lab_bit / BinIndex::LABS], 1 << (lab_bit % BinIndex::LABS));
        for bin in bins.iter() {
            bin_index.by_bin[bin as usize] |= bit;
            bin_index.by_span[bin as usize / BINS_PER_SPAN] |= bit;
        }
    }

    /// The labs that have a bin in the query's window.
    pub fn holders(&self, query: PackedQuery, options: &SearchOptions) -> u64 {
        let mut holders = 0;
        bins::visit_window(options, query.key(), query.charge(), |run| holders |= self.in_run(run));
        holders
    }

    /// Brings these bins into the processor's cache. In one tight loop the waits for memory overlap.
    pub fn prefetch(bin_indexes: &[BinIndex], bins: impl Iterator<Item = u32>) {
        let words = bins.flat_map(|bin| bin_indexes.iter().map(move |it| it.by_bin[bin as usize]));
        std::hint::black_box(words.fold(0, |all, word| all | word));
    }

    /// The labs that have one of these bins.
    pub fn in_run(&self, run: RangeInclusive<u32>) -> u64 {
        let union = |words: &[u64]| words.iter().fold(0, |all, word| all | word);
        let (start, end) = (*run.start() as usize, *run.end() as usize + 1);
        let whole_spans = start.div_ceil(BINS_PER_SPAN)..end / BINS_PER_SPAN;
        if whole_spans.is_empty() {
            return self.by_bin.get(start..end).map_or(0, union);
        }
        union(&self.by_bin[start..whole_spans.start * BINS_PER_SPAN])
            | union(&self.by_bin[whole_spans.end * BINS_PER_SPAN..end])
            | union(&self.by_span[whole_spans])
    }
}
