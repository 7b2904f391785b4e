//! After a power cut everywhere, a node has lost its index, and the directory is not back yet.

use directory::{Reading, RecordedDeposit};
use net::DualClockInstant;
use spectramesh_lab::machine::{Action, Boot, Event, Fact, LabMachine};

/// How many of its two deposits a node begins to index, if its log has these.
fn indexed_at_once(files: &[u8]) -> usize {
    let (now, name, reading) = (DualClockInstant::now(), Default::default, Reading::of(1));
    let record =
        |number| RecordedDeposit { number, digest: [number as u8; 32], name: name(), reading };
    let facts = vec![Fact::Joined, Fact::Recorded(record(1)), Fact::Recorded(record(2))];
    let files = files.iter().map(|&number| [number; 32]).collect();
    let mut machine = LabMachine::new(Boot { facts, files, ..Boot::default() }, now);
    let actions = machine.handle(Event::Timer, now);
    assert!(!machine.status().is_ready);
    let indexed = actions.iter().map(|action| match action {
        Action::Install(deposits) => deposits.len(),
        _ => 0,
    });
    indexed.sum()
}

#[test]
fn the_rebuild_does_not_wait_for_the_directory() {
    assert_eq!(indexed_at_once(&[1, 2]), 2);
}

#[test]
fn a_log_that_lacks_a_file_is_refilled_first() {
    assert_eq!(indexed_at_once(&[1]), 0);
}
