//! The index's settings.

/// A large layer has at least this many segments, so that rewriting one takes little room.
const SEGMENTS_PER_LAYER: u64 = 128;

/// Sizes that change speed and never an answer. Tests shrink them, to reach with a few thousand
/// spectra what a full lab reaches.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Each thread that takes in entries sorts this much at a time.
    pub run_bytes: usize,
    /// A layer of this many spectra, or a segment as dense as one, is a fragment index, in sheets.
    /// Below that, scanning rows is quicker.
    pub fragment_index_rows: u64,
    /// The spectra in a segment of a small layer. A large layer's have up to four times as many.
    pub segment_spectra: u64,
    /// The unidentified spectra that share an index of their fragments.
    pub disk_group_spectra: usize,
    /// A file of so many is merged no further, since a withdrawal rewrites its whole file.
    pub disk_file_spectra: u64,
    /// A search of unidentified spectra holds at most four times so many pairs of peaks, of 12 bytes.
    pub disk_search_pairs: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            run_bytes: 32 << 20,
            fragment_index_rows: 800_000,
            segment_spectra: 32_000,
            disk_group_spectra: 1 << 15,
            disk_file_spectra: 16_000_000,
            disk_search_pairs: 1 << 18,
        }
    }
}

impl Tuning {
    pub(crate) fn spectra_per_segment(&self, layer_spectra: u64) -> u64 {
        (layer_spectra / SEGMENTS_PER_LAYER).clamp(self.segment_spectra, 4 * self.segment_spectra)
    }
}
