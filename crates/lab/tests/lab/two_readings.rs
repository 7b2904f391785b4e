//! One file that was read twice, before an upgrade and after it.

use std::time::Duration;

use directory::{DepositPage, Era, NewDeposit, Reading, RecordedDeposit};
use library::Digest;
use net::DualClockInstant;
use spectra::{Provenance, Revision};
use spectramesh_lab::machine::*;

const FILE: Digest = [1; 32];

/// Two readings of one file, by the same revision and with the same count.
const RECORDED: u8 = 1;
const OTHER: u8 = 2;

fn read_by(entries: u8) -> NewDeposit {
    let (name, bins) = Default::default();
    let provenance =
        Provenance { entries: Some([entries; 16]), ..Provenance::of(Revision::CURRENT) };
    NewDeposit { digest: FILE, name, reading: Reading::new(1, provenance), bins }
}

/// Runs a node whose peer never lets go of the other reading, and whose directory is empty.
/// Returns what the node did.
fn run(boot: Boot, mut deposit: Option<NewDeposit>) -> Vec<Action> {
    let (mut now, mut done) = (DualClockInstant::now(), Vec::new());
    let mut machine = LabMachine::new(boot, now);
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let mut due = Vec::new();
    for step in 0..40 {
        now.monotonic += Duration::from_millis(100);
        let sent = deposit.take_if(|_| step == 10);
        due.extend(sent.iter().map(|it| Event::File { digest: it.digest, is_held: true }));
        let request = sent.map(Submission::of).map(Request::Deposit);
        due.extend(request.map(|request| Event::Request(RequestId(1), request)));
        let events = std::mem::replace(&mut due, vec![Event::Timer]);
        for action in events.into_iter().flat_map(|event| machine.handle(event, now)) {
            due.extend(match action {
                Action::Read { .. } => Some(Event::Read(Ok(page.clone()))),
                Action::SaveLedger { .. } => Some(Event::LedgerSaved(Ok(()))),
                Action::ReadNames { .. } => {
                    let names = NamesPage { page: page.clone(), contexts: Vec::new() };
                    Some(Event::NamesRead(Ok(names)))
                }
                Action::Describe(reason, _) => {
                    let file = FileDescription { deposit: read_by(OTHER), order: 1 };
                    Some(Event::Described(reason, vec![file]))
                }
                Action::Compare(peer, ref own) => {
                    let same = SyncMessage { is_saved: true, ..own.clone() };
                    Some(Event::Compared(peer, Ok(("peer".into(), same))))
                }
                Action::Offer(peer, digest) => Some(Event::Offered {
                    peer,
                    digest,
                    kept: Some(read_by(OTHER).reading.provenance),
                }),
                Action::Record(era, ..) => {
                    Some(Event::Recorded { digest: FILE, context: None, era, number: Ok(1) })
                }
                _ => None,
            });
            done.push(action);
        }
    }
    done
}

#[test]
fn a_peer_that_holds_the_other_reading_is_no_second_copy() {
    let done = run(Boot { peers: 1, ..Boot::default() }, Some(read_by(RECORDED)));
    let steps = done.iter().filter_map(|action| match action {
        Action::Offer(..) => Some("offer"),
        Action::Record(..) => Some("record"),
        Action::Reply(_, Err(Refusal::NoPeer)) => Some("no peer"),
        _ => None,
    });
    assert_eq!(Vec::from_iter(steps), ["offer", "record", "offer", "no peer"]);
}

#[test]
fn a_restored_directory_gets_the_recorded_reading_and_not_that_of_a_stray_copy() {
    let NewDeposit { digest, name, reading, .. } = read_by(RECORDED);
    let record = Fact::Recorded(RecordedDeposit { number: 1, digest, name, reading });
    let boot = Boot { facts: vec![Fact::Joined, record], files: vec![FILE], ..Boot::default() };
    let given = run(boot, None).into_iter().find_map(|action| match action {
        Action::Change(DirectoryChange::Restore(_, lost, ..)) => Some(lost.deposits[0].reading),
        _ => None,
    });
    assert_eq!(given, Some(reading));
}
