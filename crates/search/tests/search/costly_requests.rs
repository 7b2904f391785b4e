//! Costly requests wait at a leaf for room on a lab's link.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, SequenceKey};
use spectramesh_search::*;

/// Puts 16 full look-ups to a leaf, and cancels so many once the first have left. Returns how many
/// the lab gets in each round trip.
fn flights(budget_ms: u32, cancelled: u64) -> Vec<usize> {
    let (mut now, mut leaf) = (Instant::now(), Aggregator::new(Tuning::default()));
    let (parent, child) = (leaf.add_parent(now), leaf.add_child(ChildKind::Lab(LabId(0)), now));
    let routes = vec![Route::new(LabId(0), 0)];
    leaf.handle_child_message(child, Up::Routes { version: 0, routes }, now);
    let work = Work::Sequences((0..2000).map(SequenceKey).collect());
    let first = Request {
        id: 0,
        budget_ms,
        is_first_wave: false,
        word: Default::default(),
        params: Arc::new(BatchParams { work, ..BatchParams::default() }),
        targets: [Target::new(LabId(0), 0, Pin { deposits: 1, ..Pin::default() })].into(),
        entries: QuerySubset::all(Arc::new(PackedBatch::for_lookup())),
    };
    for id in 0..16 {
        leaf.handle_parent_message(parent, Down::Request(Request { id, ..first.clone() }), now);
    }
    let mut counts = vec![0; 12];
    for count in &mut counts {
        now += Duration::from_millis(40);
        for command in leaf.poll(now) {
            let Command::SendDown(_, messages) = command else { continue };
            for message in messages {
                *count += usize::from(matches!(message, Down::Request(_)));
                if let Down::Timestamp { micros, is_ping: true } = message {
                    leaf.handle_child_message(child, Up::Pong(micros), now);
                }
            }
        }
        (16 - cancelled..16)
            .for_each(|id| leaf.handle_parent_message(parent, Down::Cancel(id), now));
    }
    counts.retain(|&count| count > 0);
    counts
}

#[test]
fn look_ups_leave_no_faster_than_the_lab_reads_their_bytes() {
    for budget_ms in [900, 10_000] {
        assert_eq!(flights(budget_ms, 0), [2, 4, 8, 2]);
    }
}

#[test]
fn one_that_is_cancelled_while_it_waits_never_leaves() {
    assert_eq!(flights(10_000, 11), [2, 3]);
}
