//! A peer hangs up on the offer of a file that it has withdrawn, which looks like any failure.

use std::time::Duration;

use directory::{DepositPage, Era, NewDeposit, Reading};
use library::Digest;
use net::DualClockInstant;
use spectramesh_lab::machine::*;

const FILE: Digest = [1; 32];
const DEPOSIT: RequestId = RequestId(1);

/// Why a deposit is refused whose copy the peer did not keep. From then on, `answer` makes the
/// peer's side of a comparison from the node's own.
fn refusal(answer: fn(SyncMessage) -> Option<Result<SyncMessage, String>>) -> Refusal {
    let (mut now, mut was_offered) = (DualClockInstant::now(), false);
    let mut machine = LabMachine::new(Boot { peers: 1, ..Boot::default() }, now);
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let (name, bins) = Default::default();
    let mut deposit = Some(NewDeposit { digest: FILE, name, reading: Reading::of(1), bins });
    let mut due = Vec::new();
    for step in 0..100 {
        now.monotonic += Duration::from_millis(100);
        let request = deposit.take_if(|_| step == 15).map(Submission::of).map(Request::Deposit);
        due.extend(request.is_some().then_some(Event::File { digest: FILE, is_held: true }));
        due.extend(request.map(|request| Event::Request(DEPOSIT, request)));
        let events = std::mem::replace(&mut due, vec![Event::Timer]);
        for action in events.into_iter().flat_map(|event| machine.handle(event, now)) {
            due.extend(match action {
                Action::Read { .. } => Some(Event::Read(Ok(page.clone()))),
                Action::SaveLedger { .. } => Some(Event::LedgerSaved(Ok(()))),
                Action::Compare(peer, own) => {
                    let same = SyncMessage { is_saved: true, ..own };
                    let theirs = if was_offered { answer(same) } else { Some(Ok(same)) };
                    theirs.map(|it| Event::Compared(peer, it.map(|it| ("peer".into(), it))))
                }
                Action::Offer(peer, digest) => {
                    was_offered = true;
                    Some(Event::Offered { peer, digest, kept: None })
                }
                Action::Reply(DEPOSIT, Err(refusal)) => return refusal,
                _ => None,
            });
        }
    }
    panic!("the deposit was not refused");
}

#[test]
fn a_file_that_the_peer_has_just_withdrawn_is_refused_as_withdrawn() {
    let refusal =
        refusal(|same| Some(Ok(SyncMessage { withdrawn: Some(vec![FILE].into()), ..same })));
    assert_eq!(refusal, Refusal::Withdrawn);
}

#[test]
fn a_peer_that_tells_of_no_withdrawal_is_blamed() {
    assert_eq!(refusal(|same| Some(Ok(same))), Refusal::NoPeer);
    assert_eq!(refusal(|_| Some(Err("gone".into()))), Refusal::NoPeer);
    assert_eq!(refusal(|_| None), Refusal::NoPeer);
}
