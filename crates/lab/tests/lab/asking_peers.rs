//! A node of three does not wait for its next regular comparison when a search needs a peer's word.

use std::time::Duration;

use directory::{DepositPage, Era};
use net::DualClockInstant;
use spectramesh_lab::machine::*;

/// Lets no time pass, and counts the peers that are asked.
fn peers_asked(machine: &mut LabMachine, event: Event, now: DualClockInstant) -> usize {
    let mut asked = 0;
    for action in machine.handle(event, now) {
        if let Action::Compare(peer, _) = action {
            machine.handle(Event::Compared(peer, Err("silent".into())), now);
            asked += 1;
        }
    }
    asked
}

#[test]
fn a_node_that_wants_a_lease_asks_its_peers_at_once() {
    let now = DualClockInstant::now();
    let mut machine = LabMachine::new(Boot { peers: 2, ..Boot::default() }, now);
    let events = [Event::Timer, Event::Timer, Event::LeaseWanted];
    assert_eq!(events.map(|event| peers_asked(&mut machine, event, now)), [2, 0, 2]);
}

/// A node of three that has read the directory. Its disk never ends a write, and its first
/// comparisons are still under way.
fn node_with_a_slow_disk(now: DualClockInstant) -> LabMachine {
    let boot = Boot { peers: 2, is_ledger_whole: true, ..Boot::default() };
    let page = DepositPage { era: Era::numbered(1), is_confirmed: true, ..DepositPage::default() };
    let mut machine = LabMachine::new(boot, now);
    machine.handle(Event::Timer, now);
    machine.handle(Event::Read(Ok(page)), now);
    machine
}

fn answer(
    peer: &mut LabMachine,
    question: SyncMessage,
    now: DualClockInstant,
) -> Option<SyncMessage> {
    let id = RequestId(question.is_hurried.into());
    let actions = peer.handle(Event::Request(id, Request::Compare(question)), now);
    actions.into_iter().find_map(|action| match action {
        Action::Reply(_, Ok(Response::Compared(answer))) => Some(*answer),
        _ => None,
    })
}

#[test]
fn a_search_gets_a_peers_word_without_waiting_for_its_disk() {
    let mut now = DualClockInstant::now();
    let [mut node, mut peer] = [now; 2].map(node_with_a_slow_disk);
    let news = SyncMessage { withdrawn: Some(vec![[1; 32]].into()), ..SyncMessage::default() };
    assert_eq!(answer(&mut peer, news, now), None, "an ordinary answer waits");

    let round = node.lease().next_round;
    let mut actions = node.handle(Event::LeaseWanted, now);
    now.monotonic += Duration::from_millis(50);
    actions.extend(node.handle(Event::Timer, now));
    let later_round = node.lease().next_round;
    for action in actions {
        if let Action::Hurry(0, question) = action {
            let theirs = answer(&mut peer, question, now).unwrap();
            assert!(!theirs.is_saved);
            node.handle(Event::LeaseWanted, now);
            node.handle(Event::Hurried(0, Ok(("peer".into(), theirs))), now);
        }
    }
    assert!(node.lease().heard >= round);
    assert!(node.lease().heard < later_round, "it says nothing to a search that came later");
}

#[test]
fn a_change_of_policy_is_confirmed_without_waiting_for_a_peers_ledger() {
    let mut now = DualClockInstant::now();
    let [mut node, mut peer] = [now; 2].map(node_with_a_slow_disk);
    let edit = search::PolicyEdit { daily_budget: Some(1), ..Default::default() };
    node.handle(Event::Request(RequestId(7), Request::ChangePolicy(edit)), now);
    let mut actions = Vec::new();
    let lacking = loop {
        match actions.pop() {
            Some(Action::Reply(_, Ok(Response::PolicyChanged(lacking)))) => break lacking,
            Some(Action::Reply(..)) => panic!("the change is refused"),
            Some(Action::SavePolicy(_)) => {
                actions.extend(node.handle(Event::PolicySaved(Ok(())), now))
            }
            Some(Action::Hurry(0, question)) => {
                let is_news = question.decisions.is_some() && peer.policy_version().0.is_empty();
                let theirs = answer(&mut peer, question, now).unwrap();
                if is_news {
                    assert!(theirs.summary.policy.0.is_empty(), "it claims only what is saved");
                    peer.handle(Event::PolicySaved(Ok(())), now);
                }
                actions.extend(node.handle(Event::Hurried(0, Ok(("peer".into(), theirs))), now));
            }
            Some(_) => {}
            None => {
                now.monotonic += Duration::from_millis(50);
                actions = node.handle(Event::Timer, now);
            }
        }
    };
    assert_eq!(lacking, [1], "only the silent peer lacks it");
}
