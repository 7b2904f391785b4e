//! Which layers to merge.

use std::time::Duration;

/// A layer is rewritten once those smaller than it add up to this fraction of it.
const GROWTH: u64 = 6;
/// The same for a large one. Few replicates meet in a small layer, so it costs a query far more
/// than its share: with a sixteenth of a full lab in small layers, queries took 1.35 times as long.
const LARGE_GROWTH: u64 = 40;
const LARGE_ROWS: u64 = 2_000_000;
/// A layer this small is rewritten for any newcomer: it takes a few milliseconds.
const SMALL_ROWS: u64 = 4096;
/// Beside sheets, which a layer has from this size on, any further layer costs a query as much as
/// tens of thousands of rows do.
const SHEET_ROWS: u64 = 800_000;
/// So there a layer is rewritten for any newcomer up to this size, which takes a tenth of a second.
const RECENT_ROWS: u64 = 128_000;
/// While there is time for it, the sheets take in the rest once that is so many times the root of
/// their own size. Under the main job's load, scanning the rest has by then taken about as much
/// time as the rewrite does, which makes their sum least. See `journal/serving-costs.md`.
const EAGER_ROOTS: u64 = 12;
/// There is time while merging has taken under one part in this many of a core.
const TIME_SHARE: u32 = 40;
/// While a merge that [may wait](crate::Snapshot::merging_may_wait) runs, it takes one part in this many.
const PACED_SHARE: u32 = 8;
/// However much was merged at once, there is time again after this long.
const LONGEST_DEBT: Duration = Duration::from_secs(6 * 60 * 60);

/// Given the layers' rows, largest first: the place from which all should become one layer.
pub(crate) fn first_to_merge(rows: &[u64]) -> Option<usize> {
    let small_rows = if rows.first() < Some(&SHEET_ROWS) { SMALL_ROWS } else { RECENT_ROWS };
    let mut smaller_rows: u64 = rows.iter().sum();
    rows[..rows.len().saturating_sub(1)].iter().position(|&own_rows| {
        smaller_rows -= own_rows;
        let growth = if own_rows < LARGE_ROWS { GROWTH } else { LARGE_GROWTH };
        own_rows <= small_rows || own_rows <= smaller_rows * growth
    })
}

/// The same while there is time to spare.
pub(crate) fn first_to_merge_eagerly(rows: &[u64]) -> Option<usize> {
    let (&largest, rest) = rows.split_first()?;
    let is_due = largest >= SHEET_ROWS && rest.iter().sum::<u64>() >= EAGER_ROOTS * largest.isqrt();
    if is_due { Some(0) } else { first_to_merge(rows) }
}

/// Whether to rewrite a layer, so that its bytes `on_disk` or a good part of them come into memory.
pub(crate) fn is_worth_reading_back(on_disk: u64, in_memory: u64, spare: u64) -> bool {
    /// What is free in a node varies by less, as merges and uploads come and go.
    const LEAST_GAIN: u64 = 128 << 20;
    spare >= on_disk.min(LEAST_GAIN.max(in_memory / 4))
}

/// Keeps eager merges to a small share of a core, on any machine and at any rate of deposits. Its
/// times count from any one moment.
#[derive(Default)]
pub struct MergeBudget {
    paid_off_at: Duration,
    rested_at: Duration,
}

impl MergeBudget {
    /// Any merge counts, eager or not.
    pub fn spend(&mut self, cpu: Duration, began_at: Duration) {
        let paid_off_at = self.paid_off_at.max(began_at) + cpu * TIME_SHARE;
        self.paid_off_at = paid_off_at.min(began_at + LONGEST_DEBT);
        self.rested_at = began_at + cpu * PACED_SHARE;
    }

    /// How long it is until a merge that may wait takes its next step.
    pub fn rest(&self, now: Duration) -> Duration {
        self.rested_at.saturating_sub(now)
    }

    /// How long it is until a merge may be eager.
    pub fn wait(&self, now: Duration) -> Duration {
        self.paid_off_at.saturating_sub(now)
    }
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

    /// A lab takes a deposit each minute for a day, and rewrites a spectrum of its largest layer
    /// in 4 us. The most spectra and layers outside that, and its share of a core.
    fn a_day(start_rows: u64, deposit_rows: u64) -> (u64, usize, f64) {
        let (mut rows, mut budget) = (vec![start_rows], MergeBudget::default());
        let (mut most_rows, mut most_layers, mut spent) = (0, 0, Duration::ZERO);
        for now in (0..24 * 60).map(Duration::from_mins) {
            rows.push(deposit_rows);
            let is_eager = budget.wait(now).is_zero();
            let policy = if is_eager { first_to_merge_eagerly } else { first_to_merge };
            if let Some(first) = policy(&rows) {
                let merged = rows.drain(first..).sum();
                rows.push(merged);
                let cpu = Duration::from_micros(merged * if first == 0 { 4 } else { 1 });
                budget.spend(cpu, now);
                spent += cpu;
            }
            most_rows = most_rows.max(rows[1..].iter().sum());
            most_layers = most_layers.max(rows.len() - 1);
        }
        (most_rows, most_layers, spent.div_duration_f64(Duration::from_hours(24)))
    }

    #[test]
    fn a_full_lab_keeps_one_small_layer_for_a_small_share_of_a_core() {
        let (rows, layers, share) = a_day(20_000_000, 1000);
        assert!(rows < 65_000 && layers == 1 && share < 0.03, "{rows}, {layers}, {share}");
        let (_, _, share) = a_day(20_000_000, 8000);
        assert!(share < 0.03, "eight times the deposits take {share} of a core");
    }

    #[test]
    fn a_smaller_lab_is_not_rewritten_for_a_few_deposits() {
        assert_eq!(first_to_merge_eagerly(&[1_500_000, 2000]), None);
        let (rows, layers, share) = a_day(1_500_000, 1000);
        assert!(rows < 25_000 && layers == 1 && share < 0.01, "{rows}, {layers}, {share}");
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
