//! The directory was restored from a backup that is older than the lab.

use directory::DirectoryError;
use net::DualClockInstant;
use spectramesh_lab::machine::{Action, Boot, DirectoryChange, Event, LabMachine};

#[test]
fn a_node_that_has_never_run_makes_its_lab_a_member_again() {
    let now = DualClockInstant::now();
    let mut machine = LabMachine::new(Boot::default(), now);
    machine.handle(Event::Timer, now);
    let actions = machine.handle(Event::Read(Err(DirectoryError::NotAMember)), now);
    assert!(actions.iter().any(|it| matches!(it, Action::Change(DirectoryChange::Rejoin))));
    assert!(!actions.iter().any(|it| matches!(it, Action::ReportLoss)));
}
