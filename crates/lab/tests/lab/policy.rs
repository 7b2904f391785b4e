//! How a node keeps its lab's policy.

use net::DualClockInstant;
use search::{Decisions, Permission, PolicyEdit};
use spectramesh_lab::machine::*;

fn edit(names: impl IntoIterator<Item = String>, given: Option<Permission>) -> PolicyEdit {
    let researchers = names.into_iter().map(|name| (name.into(), given)).collect();
    PolicyEdit { researchers, ..PolicyEdit::default() }
}

/// A node whose peers and directory never answer, and whose disk answers at once.
struct Node {
    machine: LabMachine,
    now: DualClockInstant,
    disk: Result<(), String>,
    saved: Decisions,
    in_force: Decisions,
}

impl Node {
    fn start(peers: usize, decisions: Decisions) -> Node {
        let (saved, in_force, now) =
            (decisions.clone(), decisions.clone(), DualClockInstant::now());
        let boot = Boot { peers, decisions, author: "own".into(), ..Boot::default() };
        Node { machine: LabMachine::new(boot, now), now, disk: Ok(()), saved, in_force }
    }

    /// Returns the reply, if there is one.
    fn handle(&mut self, event: Event) -> Option<Result<Response, Refusal>> {
        let (mut events, mut reply) = (vec![event], None);
        while let Some(event) = events.pop() {
            for action in self.machine.handle(event, self.now) {
                match action {
                    Action::SavePolicy(decisions) => {
                        if self.disk.is_ok() {
                            self.saved = decisions;
                        }
                        events.push(Event::PolicySaved(self.disk.clone()));
                    }
                    Action::SaveLedger { .. } => events.push(Event::LedgerSaved(Ok(()))),
                    Action::EnforcePolicy(decisions) => self.in_force = decisions,
                    Action::Reply(_, outcome) => reply = Some(outcome),
                    _ => {}
                }
            }
        }
        reply
    }

    /// As a peer that has saved `theirs`.
    fn compare(&mut self, theirs: &Decisions) -> SyncMessage {
        let mut question = SyncMessage::default();
        question.summary.policy = theirs.version().clone();
        question.decisions = Some(Box::new(theirs.clone()));
        match self.handle(Event::Request(RequestId(0), Request::Compare(question))) {
            Some(Ok(Response::Compared(answer))) => *answer,
            other => panic!("{other:?}"),
        }
    }

    fn wait(&mut self, seconds: u64) -> Option<Result<Response, Refusal>> {
        self.now.monotonic += std::time::Duration::from_secs(seconds);
        self.handle(Event::Timer)
    }
}

#[test]
fn a_peers_block_that_cannot_be_saved_is_enforced_passed_on_and_saved_later() {
    let none = Decisions::default();
    let block = none.edited(&edit(["ada".into()], Some(Permission::Blocked)), "peer");
    let mut node = Node { disk: Err("the disk is full".into()), ..Node::start(2, none.clone()) };
    let answer = node.compare(&block);
    assert_eq!(node.in_force, block);
    assert_eq!(
        answer.summary.policy,
        *none.version(),
        "the curator would be told that it is saved"
    );
    assert_eq!(node.compare(&none).decisions.as_deref(), Some(&block));
    node.wait(2);
    assert_eq!(node.machine.report().cannot_save_policy.as_deref(), Some("the disk is full"));

    node.disk = Ok(());
    node.wait(2);
    assert_eq!((node.saved, node.machine.report().cannot_save_policy), (block, None));
}

#[test]
fn a_write_of_the_policy_that_hangs_is_reported_until_it_ends() {
    let block = Request::ChangePolicy(edit(["ada".into()], Some(Permission::Blocked)));
    let mut node = Node::start(0, Decisions::default());
    node.machine.handle(Event::Request(RequestId(0), block), node.now);
    node.wait(9);
    assert_eq!(node.machine.report().cannot_save_policy, None);
    node.wait(2);
    assert!(node.machine.report().cannot_save_policy.is_some());
    node.handle(Event::PolicySaved(Ok(())));
    assert_eq!(node.machine.report().cannot_save_policy, None);
}

#[test]
fn names_that_were_removed_long_ago_leave_room_for_a_block() {
    let guests = (0..30_000).map(|number| format!("guest-{number}"));
    let full = Decisions::default().edited(&edit(guests, None), "earlier");
    let mut node = Node::start(0, full);
    let block = Request::ChangePolicy(edit(["ada".into()], Some(Permission::Blocked)));
    let reply = node.handle(Event::Request(RequestId(0), block));
    assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    assert_eq!((node.saved.names(), node.in_force.names()), (1, 1));
}

#[test]
fn a_removal_is_forgotten_only_when_it_has_nothing_left_to_outweigh() {
    let [trust, remove] = [Some(Permission::Trusted), None].map(|it| edit(["ada".into()], it));
    let before = Decisions::default().edited(&trust, "a");
    let (own, unaware) = (before.edited(&remove, "a"), before.edited(&trust, "b"));
    for (peer, names_left) in [(&before, 1), (&unaware, 1), (&unaware.merged(&own), 1), (&own, 0)] {
        let mut own = own.clone();
        own.forget_removals(&[peer.version()]);
        assert_eq!(own.names(), names_left);
        for other in [peer, &before] {
            assert!(own.merged(other).policy(Permission::Standard).researchers.is_empty());
        }
    }
}

#[test]
fn a_change_that_was_held_up_loosens_nothing_that_came_meanwhile() {
    let give = |given| edit(["ada".into()], given);
    let everyone = |given| PolicyEdit { everyone: Some(given), ..PolicyEdit::default() };
    let budget = |spectra| PolicyEdit { daily_budget: Some(spectra), ..PolicyEdit::default() };
    for (strict, loose) in [
        (give(Some(Permission::Blocked)), give(Some(Permission::Trusted))),
        (give(Some(Permission::Blocked)), give(None)),
        (give(None), give(Some(Permission::Standard))),
        (everyone(Permission::Blocked), everyone(Permission::Standard)),
        (budget(5), budget(6)),
    ] {
        for (late, meanwhile) in [(&loose, &strict), (&strict, &loose)] {
            let mut node = Node::start(0, Decisions::default());
            let send = |node: &mut Node, edit: &PolicyEdit, known| {
                let based_on = Some(known);
                let change = Request::ChangePolicy(PolicyEdit { based_on, ..edit.clone() });
                node.handle(Event::Request(RequestId(0), change)).unwrap().err()
            };
            let mut theirs = Decisions::default();
            node.wait(1);
            let known = node.machine.policy_version().clone();
            for each in std::iter::once(meanwhile).chain([&edit(["bo".into()], None); 100]) {
                node.wait(1);
                theirs = theirs.edited(each, "peer");
                node.compare(&theirs);
            }
            let refusal = (*late == loose).then_some(Refusal::PolicyOvertaken);
            assert_eq!(send(&mut node, late, known), refusal);
            assert!(strict.holds_in(&node.in_force.policy(Permission::Trusted)));

            node.wait(1);
            let known = node.machine.policy_version().clone();
            assert_eq!(send(&mut node, &loose, known), None, "a later change counts");
        }
    }
}
