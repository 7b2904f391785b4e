//! A peer whose disk hangs neither answers a comparison nor fails it.

use std::time::Duration;

use directory::{DepositPage, Era};
use net::DualClockInstant;
use spectramesh_lab::machine::*;

#[test]
fn a_deposit_does_not_wait_for_ever_for_a_peer_to_answer() {
    let mut now = DualClockInstant::now();
    let mut machine = LabMachine::new(Boot { peers: 1, ..Boot::default() }, now);
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let (mut due, mut replies) = (Vec::new(), Vec::new());
    for second in 0..60 {
        now.monotonic += Duration::from_secs(1);
        due.push(match second {
            20 => Event::Request(RequestId(0), Request::Admit),
            _ => Event::Timer,
        });
        while let Some(event) = due.pop() {
            for action in machine.handle(event, now) {
                match action {
                    Action::Read { .. } => due.push(Event::Read(Ok(page.clone()))),
                    Action::SaveLedger { .. } => due.push(Event::LedgerSaved(Ok(()))),
                    Action::SaveTip(_) => due.push(Event::TipSaved(Ok(()))),
                    Action::Compare(peer, own) if second < 20 => {
                        let theirs = SyncMessage { is_saved: true, ..own };
                        due.push(Event::Compared(peer, Ok(("peer".into(), theirs))));
                    }
                    Action::Reply(_, outcome) => replies.push((second, outcome.err())),
                    _ => {}
                }
            }
        }
    }
    assert_eq!(replies, [(50, Some(Refusal::NoPeer))]);
}
