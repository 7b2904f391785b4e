//! One list names all that a curator must send again.

use directory::{DepositPage, Era, Reading, RecordedDeposit, extend_running_hash};
use net::DualClockInstant;
use spectramesh_lab::machine::{Action, Boot, DepositName, Event, LabMachine, Request, RequestId};

/// What the directory has: one deposit.
fn read(after: u32, published: u32) -> Event {
    let digest = [1; 32];
    let record =
        RecordedDeposit { number: 1, digest, name: Default::default(), reading: Reading::of(1) };
    Event::Read(Ok(DepositPage {
        count: 1,
        published,
        running_hash: extend_running_hash(&[0; 32], &digest),
        deposits: [record][after as usize..].to_vec(),
        era: Era::numbered(1),
        is_confirmed: true,
        ..DepositPage::default()
    }))
}

/// The node stopped before it could publish its deposit, and has come back on an older disk.
fn node_on_an_older_disk(now: DualClockInstant) -> LabMachine {
    let mut machine = LabMachine::new(Boot { is_ledger_whole: true, ..Boot::default() }, now);
    let (mut events, mut is_publishing) = (vec![Event::Timer], false);
    while let Some(event) = events.pop() {
        for action in machine.handle(event, now) {
            match action {
                Action::Read { after, .. } => events.push(read(after, 0)),
                Action::SaveLedger { .. } => events.push(Event::LedgerSaved(Ok(()))),
                Action::Publish(..) => is_publishing = true,
                _ => {}
            }
        }
    }
    assert!(is_publishing && machine.status().is_ready);
    machine
}

#[test]
fn a_list_waits_until_a_lost_deposit_is_published() {
    let now = DualClockInstant::now();
    let mut machine = node_on_an_older_disk(now);
    assert!(machine.list().is_err(), "the list would lack the lost deposit");

    machine.handle(Event::Published(Ok(())), now);
    assert!(machine.list().unwrap()[0].is_lost);
}

#[test]
fn a_list_does_not_ask_for_a_file_that_is_being_withdrawn() {
    let now = DualClockInstant::now();
    let mut machine = node_on_an_older_disk(now);
    machine.handle(Event::Published(Ok(())), now);
    let withdrawal = Request::Withdraw(DepositName { number: 1, digest: None });
    for action in machine.handle(Event::Request(RequestId(1), withdrawal), now) {
        if let Action::Read { after, .. } = action {
            machine.handle(read(after, 1), now);
        }
    }
    let row = &machine.list().unwrap()[0];
    assert!(row.is_withdrawn && !row.is_retired);
    assert!(!row.is_lost);
}
