//! Which segments to merge, and the merge itself.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::Result;
use crate::segment::{Segment, SegmentWriter};

/// A segment is rewritten once those smaller than it add up to this fraction of it.
const GROWTH: u64 = 6;
/// The same for a large one. A query pays for a block too many in each segment that has a fragment
/// index, so a second such segment costs far more than a second small one.
const LARGE_GROWTH: u64 = 16;
const LARGE_ROWS: u64 = 2_000_000;
/// A segment this small is rewritten for any newcomer: it takes a few milliseconds.
const SMALL_ROWS: u64 = 4096;

/// Given the segments' rows, largest first: the place from which all should become one segment.
pub(crate) fn first_to_merge(rows: &[u64]) -> Option<usize> {
    let mut smaller_rows: u64 = rows.iter().sum();
    rows[..rows.len().saturating_sub(1)].iter().position(|&own_rows| {
        smaller_rows -= own_rows;
        let growth = if own_rows < LARGE_ROWS { GROWTH } else { LARGE_GROWTH };
        own_rows <= SMALL_ROWS || own_rows <= smaller_rows * growth
    })
}

/// Streams the records of `segments` to `writer`, in order.
pub(crate) fn interleave<'a>(
    segments: impl Iterator<Item = &'a Segment>,
    writer: &mut SegmentWriter,
) -> Result<()> {
    let mut sources: Vec<_> =
        segments.map(|segment| (segment, segment.records().peekable())).collect();
    let mut heads = BinaryHeap::new();
    for (source, (_, records)) in sources.iter_mut().enumerate() {
        heads.extend(records.peek().map(|record| Reverse((record.charge_and_key(), source))));
    }
    while let Some(mut head) = heads.peek_mut() {
        let Reverse((_, source)) = *head;
        let (segment, records) = &mut sources[source];
        let record = records.next().expect("a head has a record");
        writer.push(record, segment.deposit_of(record))?;
        match records.peek() {
            Some(next) => *head = Reverse((next.charge_and_key(), source)),
            None => drop(PeekMut::pop(head)),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most segments that a query ever meets, and how often a deposited row is written.
    fn simulate(start_rows: u64, deposit_rows: u64, deposits: u64) -> (usize, u64) {
        let (mut rows, mut most_segments, mut written) = (vec![start_rows], 0, 0);
        for _ in 0..deposits {
            rows.push(deposit_rows);
            written += deposit_rows;
            rows.sort_by_key(|&rows| Reverse(rows));
            if let Some(first) = first_to_merge(&rows) {
                let merged = rows.drain(first..).sum();
                rows.push(merged);
                written += merged;
            }
            assert_eq!(first_to_merge(&rows), None, "one merge settles the segments");
            most_segments = most_segments.max(rows.len());
        }
        (most_segments, written / (deposit_rows * deposits))
    }

    #[test]
    fn a_thin_lab_keeps_two_segments() {
        assert_eq!(simulate(20_000, 1000, 10).0, 2);
    }

    #[test]
    fn a_full_lab_keeps_few_segments_at_a_bounded_cost() {
        let (segments, writes) = simulate(20_000_000, 50_000, 1000);
        assert!(segments <= 4 && writes <= 30, "{segments} segments, {writes} writes a row");
    }
}
