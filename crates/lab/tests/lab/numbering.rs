//! The index gives adopted files their old numbers when the directory and the ledger have both lost them.

use directory::{DepositPage, Era, NewDeposit, Reading};
use library::Digest;
use net::DualClockInstant;
use spectramesh_lab::machine::{
    Action, Boot, DirectoryChange, Event, FileDescription, IndexContents, LabMachine,
};

/// In the order in which they came.
const FILES: [Digest; 3] = [[1; 32], [2; 32], [3; 32]];
/// The last file had number 1 and the second number 2. The first has never had a number.
const AS_SERVED: [Digest; 3] = [FILES[2], FILES[1], FILES[0]];

fn describe(digest: Digest) -> FileDescription {
    let (name, bins) = Default::default();
    FileDescription {
        deposit: NewDeposit { digest, name, reading: Reading::of(1), bins },
        order: digest[0].into(),
    }
}

/// What a lone node with an empty ledger gives to a directory that has none of its deposits.
fn order_of_recording(is_confirmed: bool) -> Vec<Digest> {
    let index = IndexContents { deposits: vec![(1, AS_SERVED[0]), (2, AS_SERVED[1])], spectra: 2 };
    let boot = Boot {
        files: FILES.to_vec(),
        to_adopt: FILES.to_vec(),
        index,
        is_ledger_whole: true,
        ..Boot::default()
    };
    let now = DualClockInstant::now();
    let mut machine = LabMachine::new(boot, now);
    let page = DepositPage { era: Era::numbered(1), is_confirmed, ..DepositPage::default() };
    let (mut events, mut recorded) = (vec![Event::Timer], Vec::new());
    while let Some(event) = events.pop() {
        for action in machine.handle(event, now) {
            match action {
                Action::Read { .. } if recorded.is_empty() => {
                    events.push(Event::Read(Ok(page.clone())))
                }
                Action::Describe(reason, files) => {
                    events
                        .push(Event::Described(reason, files.into_iter().map(describe).collect()));
                }
                Action::Change(DirectoryChange::Restore(_, lost, ..)) => {
                    recorded.extend(lost.deposits.iter().map(|deposit| deposit.digest));
                }
                Action::Record(era, NewDeposit { digest, .. }, _) => {
                    recorded.push(digest);
                    events.push(Event::Recorded {
                        digest,
                        context: None,
                        era,
                        number: Ok(recorded.len() as u32),
                    });
                }
                _ => {}
            }
        }
    }
    recorded
}

#[test]
fn a_restored_directory_is_given_unrecorded_deposits_in_the_order_of_the_index() {
    assert_eq!(order_of_recording(false), AS_SERVED);
}

#[test]
fn deposits_are_settled_in_the_order_of_the_index() {
    assert_eq!(order_of_recording(true), AS_SERVED);
}
