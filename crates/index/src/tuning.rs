//! The index's two settings.

/// Sizes that change speed and never an answer. Tests shrink them, to reach with a few thousand
/// spectra what a full lab reaches.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A builder sorts this much in memory, at most 1 GiB, and spills it to disk as a run.
    pub run_bytes: usize,
    /// A segment of this many spectra gets a fragment index. Below a million, sweeping is quicker.
    pub fragment_index_rows: u64,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning { run_bytes: 64 << 20, fragment_index_rows: 1_000_000 }
    }
}
