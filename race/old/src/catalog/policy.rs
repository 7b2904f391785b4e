//! Which layers to merge.

/// A layer is rewritten once those smaller than it add up to this fraction of it.
const GROWTH: u64 = 6;
/// The same for a large one. Few replicates meet in a small layer, so it costs a query far more
/// than its share: with a sixteenth of a full lab in small layers, queries took 1.35 times as long.
const LARGE_GROWTH: u64 = 40;
const LARGE_ROWS: u64 = 2_000_000;
/// A layer this small is rewritten for any newcomer: it takes a few milliseconds.
const SMALL_ROWS: u64 = 4096;

/// Given the layers' rows, largest first: the place from which all should become one layer.
pub(crate) fn first_to_merge(rows: &[u64]) -> Option<usize> {
    let mut smaller_rows: u64 = rows.iter().sum();
    rows[..rows.len().saturating_sub(1)].iter().position(|&own_rows| {
        smaller_rows -= own_rows;
        let growth = if own_rows < LARGE_ROWS { GROWTH } else { LARGE_GROWTH };
        own_rows <= SMALL_ROWS || own_rows <= smaller_rows * growth
    })
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use super::*;

    /// The most layers that a query ever meets, and how often a deposited row is written.
    fn simulate(start_rows: u64, deposit_rows: u64, deposits: u64) -> (usize, u64) {
        let (mut rows, mut most_layers, mut written) = (vec![start_rows], 0, 0);
        for _ in 0..deposits {
            rows.push(deposit_rows);
            written += deposit_rows;
            rows.sort_by_key(|&rows| Reverse(rows));
            if let Some(first) = first_to_merge(&rows) {
                let merged = rows.drain(first..).sum();
                rows.push(merged);
                written += merged;
            }
            assert_eq!(first_to_merge(&rows), None, "one merge settles the layers");
            most_layers = most_layers.max(rows.len());
        }
        (most_layers, written / (deposit_rows * deposits))
    }

    #[test]
    fn a_thin_lab_keeps_two_layers() {
        assert_eq!(simulate(20_000, 1000, 10).0, 2);
    }

    #[test]
    fn a_full_lab_keeps_few_layers_at_a_bounded_cost() {
        let (layers, writes) = simulate(20_000_000, 50_000, 1000);
        assert!(layers <= 4 && writes <= 45, "{layers} layers, {writes} writes a row");
    }
}
