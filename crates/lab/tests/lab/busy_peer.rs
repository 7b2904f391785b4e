//! What a peer tells a node while it reads the directory must not keep that pass from ending.

use directory::{DepositPage, Era, Reading, RecordedDeposit, extend_running_hash};
use net::DualClockInstant;
use spectramesh_lab::machine::{
    Action, Boot, DepositName, Event, LabMachine, Refusal, Request, RequestId, SyncMessage,
};

const WITHDRAWAL: RequestId = RequestId(0);

/// The directory's answer when so many deposits are published.
fn page(count: u32, after: u32) -> DepositPage {
    let (name, reading) = (Default::default, Reading::of(1));
    let record =
        |number| RecordedDeposit { number, digest: [number as u8; 32], name: name(), reading };
    let extend = |hash, one: RecordedDeposit| extend_running_hash(&hash, &one.digest);
    DepositPage {
        count,
        published: count,
        running_hash: (1..=count).map(record).fold([0; 32], extend),
        deposits: (after + 1..=count).map(record).collect(),
        era: Era::numbered(1),
        is_confirmed: true,
        ..DepositPage::default()
    }
}

/// From a peer that has published so many deposits.
fn message(count: u32) -> SyncMessage {
    let DepositPage { published, running_hash, deposits, era, .. } = page(count, 0);
    let mut message = SyncMessage { records: deposits, ..SyncMessage::default() };
    (message.summary.count, message.summary.published) = (count, published);
    message.summary.running_hash = running_hash;
    (message.standing.is_reconciled, message.standing.numbered_in) = (true, Some(era));
    message
}

/// A withdrawal begins with a pass, after which a number that the directory lacks is refused.
/// The `news` comes while the directory's reply, with one deposit, is on its way.
fn is_answered_after_one_read(news: SyncMessage) -> bool {
    let now = DualClockInstant::now();
    let mut machine = LabMachine::new(Boot { is_ledger_whole: true, ..Boot::default() }, now);
    machine.handle(Event::Timer, now);
    machine.handle(Event::Read(Ok(page(1, 0))), now);

    let withdrawal = Request::Withdraw(DepositName { number: 2, digest: None });
    let actions = machine.handle(Event::Request(WITHDRAWAL, withdrawal), now);
    assert!(actions.iter().any(|action| matches!(action, Action::Read { after: 1, .. })));
    machine.handle(Event::Request(RequestId(1), Request::Compare(news)), now);
    let actions = machine.handle(Event::Read(Ok(page(1, 1))), now);
    actions.iter().any(|it| matches!(it, Action::Reply(WITHDRAWAL, Err(Refusal::NoSuchDeposit(_)))))
}

#[test]
fn a_pass_ends_although_a_peer_has_published_more_meanwhile() {
    assert!(is_answered_after_one_read(message(2)));
}

#[test]
fn a_pass_ends_although_a_peer_has_withdrawn_a_deposit_meanwhile() {
    let news = SyncMessage { withdrawn: Some(vec![[1; 32]].into()), ..message(1) };
    assert!(is_answered_after_one_read(news));
}
