//! Files that an earlier run left without a number.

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
fn settle(peer_starts: Duration, has_room: bool) -> (LabMachine, Vec<Digest>) {
    settle_files(vec![LARGE, SMALL], peer_starts, has_room)
}

fn settle_files(
    files: Vec<Digest>,
    peer_starts: Duration,
    has_room: bool,
) -> (LabMachine, Vec<Digest>) {
    let (mut now, mut recorded) = (DualClockInstant::now(), Vec::new());
    let boot = Boot { peers: 1, files, ..Boot::default() };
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
                        let is_kept = is_up && (has_room || digest == SMALL);
                        Event::Offered { peer, digest, kept: is_kept.then(Default::default) }
                    }
                    Action::Record(era, NewDeposit { digest, .. }, _) => {
                        recorded.push(digest);
                        Event::Recorded { digest, era, number: Ok(recorded.len() as u32) }
                    }
                    _ => return None,
                })
            }));
        }
    }
    (machine, recorded)
}

#[test]
fn a_file_that_the_peer_has_no_room_for_holds_up_no_other() {
    let (machine, recorded) = settle(Duration::ZERO, false);
    assert_eq!(recorded, [SMALL]);
    assert!(machine.status().is_open);
    assert_eq!(machine.report().uncommitted, 1);
}

#[test]
fn files_that_the_peer_has_no_room_for_do_not_fill_the_backlog() {
    let files = Vec::from_iter((100..164).map(|seed| [seed; 32]));
    let (mut machine, _) = settle_files(files, Duration::ZERO, false);
    assert!(machine.status().is_open);
    let mut now = DualClockInstant::now();
    now.monotonic += Duration::from_secs(15);
    let actions = machine.handle(Event::Request(RequestId(1), Request::Admit), now);
    assert!(!actions.iter().any(|action| matches!(action, Action::Reply(_, Err(_)))));
}

#[test]
fn files_keep_their_order_whenever_the_peer_starts() {
    for tenths in 0..100 {
        let (machine, recorded) = settle(Duration::from_millis(100 * tenths), true);
        assert_eq!(recorded, [LARGE, SMALL]);
        assert!(machine.status().is_open);
    }
}

/// What a node that holds these files tells a curator and its peer, who answers as given or not at all.
fn is_unsettled(files: Vec<Digest>, peer_holds_unsettled: Option<bool>) -> [bool; 2] {
    let (mut now, mut told) = (DualClockInstant::now(), [None; 2]);
    let mut machine = LabMachine::new(Boot { peers: 1, files, ..Boot::default() }, now);
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let requests = [Request::CatchUp, Request::Compare(SyncMessage::default())];
    let mut due =
        Vec::from_iter((0..).map(RequestId).zip(requests).map(|(id, it)| Event::Request(id, it)));
    for _ in 0..100 {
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
