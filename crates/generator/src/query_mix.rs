//! The kinds of queries in a workload, and their shares.

/// What a stream of queries is made of. The default is that of the standard workload.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct QueryMix {
    /// Streams with different numbers share no spectrum.
    pub stream: u64,
    /// The share of peptides that no lab holds. A few short ones are held by coincidence, so the
    /// default leaves a margin, so that at least 60% are really unheld.
    pub unheld_share: f64,
    /// The share that asks about the hundred most popular peptides, beyond their usual share.
    pub hot_share: f64,
    /// Puts 80% of the queries in a fifth of the precursor range.
    pub crowded: bool,
}

impl Default for QueryMix {
    fn default() -> Self {
        Self { stream: 0, unheld_share: 0.65, hot_share: 0.02, crowded: false }
    }
}
