//! A node of three does not wait for its next regular comparison when a search needs a peer's word.

use net::DualClockInstant;
use spectramesh_lab::machine::*;

/// Lets no time pass, and counts the peers that are asked.
fn peers_asked(machine: &mut LabMachine, event: Event, now: DualClockInstant) -> usize {
    let mut asked = 0;
    for action in machine.handle(event, now) {
        if let Action::Compare(peer, _) = action {
            machine.handle(Event::Compared(peer, Err("silent".into())), now);
            asked += 1;
        }
    }
    asked
}

#[test]
fn a_node_that_wants_a_lease_asks_its_peers_at_once() {
    let now = DualClockInstant::now();
    let mut machine = LabMachine::new(Boot { peers: 2, ..Boot::default() }, now);
    let events = [Event::Timer, Event::Timer, Event::LeaseWanted];
    assert_eq!(events.map(|event| peers_asked(&mut machine, event, now)), [2, 0, 2]);
}
