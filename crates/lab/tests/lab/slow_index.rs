//! A node whose index is slow to take a new deposit must not have gateways ask for it meanwhile.

use std::time::Duration;

use directory::{DepositPage, Era, NewDeposit, Reading};
use net::DualClockInstant;
use spectramesh_lab::machine::*;

/// A lone node, whose directory and ledger file answer at once.
struct Node {
    machine: LabMachine,
    now: DualClockInstant,
    /// All else that it has asked for.
    asked: Vec<Action>,
}

impl Node {
    fn handle(&mut self, event: Event) {
        for action in self.machine.handle(event, self.now) {
            match action {
                Action::SaveLedger { .. } => self.handle(Event::LedgerSaved(Ok(()))),
                Action::Record(era, NewDeposit { digest, .. }, _) => {
                    self.handle(Event::Recorded { digest, context: None, era, number: Ok(1) });
                }
                other => self.asked.push(other),
            }
        }
    }

    fn has_asked(&self, test: impl Fn(&Action) -> bool) -> bool {
        self.asked.iter().any(test)
    }
}

const DIGEST: [u8; 32] = [1; 32];

fn indexing_a_deposit() -> Node {
    let now = DualClockInstant::now();
    let machine = LabMachine::new(Boot { is_ledger_whole: true, ..Boot::default() }, now);
    let mut node = Node { machine, now, asked: Vec::new() };
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let (name, bins) = Default::default();
    let deposit = NewDeposit { digest: DIGEST, name, reading: Reading::of(1), bins };
    node.handle(Event::Timer);
    node.handle(Event::Read(Ok(page)));
    node.handle(Event::File { digest: DIGEST, is_held: true });
    node.handle(Event::Request(RequestId(0), Request::Deposit(Submission::of(deposit))));
    assert!(node.has_asked(|it| matches!(it, Action::Install(_))));
    node
}

#[test]
fn a_deposit_is_published_when_it_is_indexed_however_long_that_takes() {
    let mut node = indexing_a_deposit();
    node.now.monotonic += Duration::from_secs(60);
    node.handle(Event::Timer);
    assert!(!node.has_asked(|it| matches!(it, Action::Publish(..))));
    assert_eq!(node.machine.lease().published, Some(0), "it vouches for its old pin");

    node.handle(Event::Index(IndexContents { deposits: vec![(1, DIGEST)], spectra: 1 }));
    node.handle(Event::Installed(vec![(1, DIGEST)], Ok(())));
    node.handle(Event::Timer);
    assert!(node.has_asked(|it| matches!(it, Action::Publish(_, it, _) if it.count == 1)));
    assert!(!node.has_asked(|it| matches!(it, Action::Reply(..))), "the curator is not refused");
}

#[test]
fn a_deposit_that_cannot_be_indexed_is_still_published_and_vouched_for() {
    let mut node = indexing_a_deposit();
    node.handle(Event::Installed(vec![(1, DIGEST)], Err("the disk is full".into())));
    assert!(node.has_asked(|it| matches!(it, Action::Publish(_, it, _) if it.count == 1)));
    node.handle(Event::Published(Ok(())));
    assert_eq!((node.machine.status().through, node.machine.lease().published), (0, Some(1)));
}
