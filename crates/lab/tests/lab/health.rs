//! What a node of two tells its operator while its peer is away, and when that is back.

use std::time::Duration;

use directory::{DepositPage, Era, Reading, RecordedDeposit, extend_running_hash};
use net::DualClockInstant;
use spectramesh_lab::machine::*;

/// A node on an empty disk, whose lab has two deposits.
struct Node {
    machine: LabMachine,
    now: DualClockInstant,
    due: Vec<Event>,
}

impl Node {
    fn new() -> Node {
        let now = DualClockInstant::now();
        let machine = LabMachine::new(Boot { peers: 1, ..Boot::default() }, now);
        Node { machine, now, due: vec![Event::Timer] }
    }

    /// Runs for 15 s. A peer that is up sends the first file, and is still sending the second.
    fn run(&mut self, is_peer_up: bool) {
        for _ in 0..150 {
            self.now.monotonic += Duration::from_millis(100);
            for event in std::mem::replace(&mut self.due, vec![Event::Timer]) {
                let actions = self.machine.handle(event, self.now).into_iter();
                self.due.extend(actions.filter_map(|action| outcome_of(action, is_peer_up)));
            }
        }
    }
}

fn outcome_of(action: Action, is_peer_up: bool) -> Option<Event> {
    Some(match action {
        Action::Read { after, .. } => Event::Read(Ok(records_after(after))),
        Action::SaveLedger { .. } => Event::LedgerSaved(Ok(())),
        Action::Compare(peer, own) if is_peer_up => {
            Event::Compared(peer, Ok(("peer".into(), SyncMessage { is_saved: true, ..own })))
        }
        Action::Compare(peer, _) => Event::Compared(peer, Err("silent".into())),
        Action::Fetch(..) if !is_peer_up => Event::Fetched(Err("silent".into())),
        Action::Fetch(_, [1, ..]) => Event::Fetched(Ok(true)),
        _ => return None,
    })
}

fn records_after(after: u32) -> DepositPage {
    let record = |number: u32| {
        let (digest, name) = ([number as u8; 32], Default::default());
        RecordedDeposit { number, digest, name, reading: Reading::of(1) }
    };
    DepositPage {
        count: 2,
        published: 2,
        running_hash: [[1; 32], [2; 32]]
            .iter()
            .fold([0; 32], |so_far, digest| extend_running_hash(&so_far, digest)),
        deposits: (after + 1..=2).map(record).collect(),
        era: Era::numbered(1),
        is_confirmed: true,
        ..DepositPage::default()
    }
}

#[test]
fn a_peer_that_sends_files_again_is_no_longer_blamed() {
    let mut node = Node::new();
    node.run(false);
    assert_eq!(node.machine.report().cannot_catch_up.as_deref(), Some("silent"));
    node.run(true);
    assert_eq!(node.machine.report().cannot_catch_up, None);
    assert_eq!(node.machine.status().health, Health::CatchingUp);
}

#[test]
fn a_node_knows_when_it_has_no_peer_to_copy_a_deposit_to() {
    let mut node = Node::new();
    for is_peer_up in [true, false, true] {
        node.run(is_peer_up);
        assert_eq!(node.machine.status().lacks_peer, !is_peer_up);
    }
}
