//! Files that a node has an order to adopt when it starts.

use std::time::Duration;

use directory::{DepositPage, Era, NewDeposit, Reading};
use library::Digest;
use net::DualClockInstant;
use spectramesh_lab::machine::*;

const LARGE: Digest = [1; 32];
const SMALL: Digest = [2; 32];

fn describe(digest: Digest) -> FileDescription {
    let (name, bins) = Default::default();
    let deposit = NewDeposit { digest, name, reading: Reading::of(1), bins };
    FileDescription { deposit, order: digest[0].into() }
}

/// Runs a node of two for 15 s, with a peer that starts at `peer_starts`. Returns the files that the
/// node sent to the directory.
fn settle(peer_starts: Duration) -> (LabMachine, Vec<Digest>) {
    let files = vec![LARGE, SMALL];
    let (mut now, mut recorded) = (DualClockInstant::now(), Vec::new());
    let boot = Boot { peers: 1, to_adopt: files.clone(), files, ..Boot::default() };
    let (mut machine, start) = (LabMachine::new(boot, now), now.monotonic);
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let mut due = vec![Event::Timer];
    while now.monotonic - start < Duration::from_secs(15) {
        now.monotonic += Duration::from_millis(100);
        let is_up = now.monotonic - start >= peer_starts;
        for event in std::mem::replace(&mut due, vec![Event::Timer]) {
            due.extend(machine.handle(event, now).into_iter().filter_map(|action| {
                Some(match action {
                    Action::Read { .. } => Event::Read(Ok(page.clone())),
                    Action::SaveLedger { .. } => Event::LedgerSaved(Ok(())),
                    Action::Describe(reason, files) => {
                        Event::Described(reason, files.into_iter().map(describe).collect())
                    }
                    Action::Compare(peer, own) if is_up => {
                        let same = SyncMessage { is_saved: true, ..own };
                        Event::Compared(peer, Ok(("peer".into(), same)))
                    }
                    Action::Compare(peer, _) => Event::Compared(peer, Err("refused".into())),
                    Action::Offer(peer, digest) => {
                        Event::Offered { peer, digest, kept: is_up.then(Default::default) }
                    }
                    Action::Record(era, NewDeposit { digest, .. }, _) => {
                        recorded.push(digest);
                        Event::Recorded {
                            digest,
                            context: None,
                            era,
                            number: Ok(recorded.len() as u32),
                        }
                    }
                    _ => return None,
                })
            }));
        }
    }
    (machine, recorded)
}

#[test]
fn files_keep_their_order_whenever_the_peer_starts() {
    for tenths in 0..100 {
        let (machine, recorded) = settle(Duration::from_millis(100 * tenths));
        assert_eq!(recorded, [LARGE, SMALL]);
        assert!(machine.status().is_open);
    }
}

/// What a node that holds these files tells a curator and its peer, who answers as given or not at all.
fn is_unsettled(files: Vec<Digest>, peer_holds_unsettled: Option<bool>) -> [bool; 2] {
    let (mut now, mut told) = (DualClockInstant::now(), [None; 2]);
    let mut machine =
        LabMachine::new(Boot { peers: 1, to_adopt: files.clone(), files, ..Boot::default() }, now);
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let mut due = vec![Event::Request(RequestId(0), Request::CatchUp)];
    for step in 0..100 {
        let question = Event::Request(RequestId(1), Request::Compare(SyncMessage::default()));
        due.extend((step == 50).then_some(question));
        now.monotonic += Duration::from_millis(100);
        let events = std::mem::replace(&mut due, vec![Event::Timer]);
        for action in events.into_iter().flat_map(|event| machine.handle(event, now)) {
            match action {
                Action::Read { .. } => due.push(Event::Read(Ok(page.clone()))),
                Action::SaveLedger { .. } => due.push(Event::LedgerSaved(Ok(()))),
                Action::Compare(peer, own) => {
                    let answer = peer_holds_unsettled.map(|holds_unsettled| {
                        ("peer".into(), SyncMessage { is_saved: true, holds_unsettled, ..own })
                    });
                    due.push(Event::Compared(peer, answer.ok_or("refused".into())));
                }
                Action::Reply(_, Ok(Response::CaughtUp { is_unsettled })) => {
                    told[0] = Some(is_unsettled)
                }
                Action::Reply(_, Ok(Response::Compared(own))) => {
                    told[1] = Some(own.holds_unsettled)
                }
                _ => {}
            }
        }
    }
    told.map(Option::unwrap)
}

#[test]
fn a_confirmed_list_says_whether_any_node_may_hold_a_file_without_a_number() {
    assert_eq!(is_unsettled(vec![], Some(false)), [false, false]);
    assert_eq!(is_unsettled(vec![SMALL], Some(false)), [true, true]);
    assert_eq!(is_unsettled(vec![], Some(true)), [true, false]);
    assert_eq!(is_unsettled(vec![], None), [true, false]);
}

#[test]
fn files_that_are_set_aside_hold_up_no_deposit() {
    let (files, now) = (Vec::from_iter((100..200).map(|seed| [seed; 32])), DualClockInstant::now());
    let mut machine =
        LabMachine::new(Boot { files, facts: vec![Fact::Joined], ..Boot::default() }, now);
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    machine.handle(Event::Timer, now);
    machine.handle(Event::Read(Ok(page)), now);
    let actions = machine.handle(Event::Request(RequestId(1), Request::Admit), now);
    assert!(actions.iter().any(|action| matches!(action, Action::Reply(_, Ok(_)))));
    assert_eq!(machine.set_aside().count(), 100);
}
