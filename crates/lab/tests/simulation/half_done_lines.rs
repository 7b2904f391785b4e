//! Scenes in which a lab meets a half-done replacement. Those that 0.3.0 left have no marks.

use context::DepositContext;
use directory::{Command, LabChange};
use library::Digest;
use spectra::{Provenance, shorten};
use spectramesh_lab::machine::{
    ContextOf, DepositName, Event, Fact, LabMachine, Refusal, Request, Sender,
};

use crate::files::{describe_as, digest};
use crate::two_histories::worlds;
use crate::world::{World, ms};

pub fn of_a_replacement() -> Provenance {
    Provenance { replaces: Some(shorten(&digest(1))), ..Default::default() }
}

impl World {
    pub fn first_machine(&self) -> &LabMachine {
        &self.nodes[0].running.as_ref().unwrap().machine
    }

    /// The first node starts again, with these facts and a file that is to replace file 1, and adopts it.
    pub fn find_replacement(&mut self, file: Digest, facts: impl IntoIterator<Item = Fact>) {
        self.stop_node(0, false);
        self.nodes[0].disk.write_file(file, of_a_replacement());
        self.nodes[0].disk.ledger.extend(facts);
        self.promises[0].asked_to_withdraw.extend([digest(1), file]);
        self.start_node(0);
        self.run_for(ms(3000));
        self.request(0, Request::Adopt, |_, _| ());
        self.run_for(ms(27_000));
    }

    fn store_and_commit(&mut self, file: Digest, provenance: Provenance) {
        self.store_file(0, (file, provenance), move |world, _| {
            world.request(0, Request::Deposit(describe_as(file, provenance)), |_, _| ());
        });
    }

    pub fn mean_to_replace(&mut self, file: Digest) {
        self.request(0, Request::MeanToReplace(file, shorten(&digest(1)), None), |_, _| ());
        self.run_for(ms(3000));
    }

    pub fn withdraw_number(&mut self, number: u32, expected: Option<Refusal>) {
        let request = Request::Withdraw(DepositName { number, digest: None });
        self.request(0, request, move |_, outcome| assert_eq!(outcome.err(), expected));
        self.run_for(ms(30_000));
    }

    /// Files 2 and 3 both replace file 1, and both are published, as a node of 0.3.0 would do.
    fn find_rivals(&mut self) {
        [3, 2].into_iter().for_each(|file| self.mean_to_replace(digest(file)));
        self.find_replacement(digest(2), None);
        self.record_replacement(3);
        self.change_lab(0, None, LabChange::Publish(3)).unwrap();
        self.find_replacement(digest(3), None);
    }

    /// Each node but the first takes its peers for nodes of 0.3.0.
    fn mix_releases(&mut self) {
        for node in 1..self.nodes.len() {
            (0..self.nodes.len() - 1)
                .for_each(|peer| self.send(node, Event::PeerRelease { peer, is_030: true }));
        }
    }

    /// The count of deposits, and the withdrawn ones.
    pub fn published(&self) -> (u32, Vec<u32>) {
        let page = self.directory.page(0).unwrap();
        (page.published, page.withdrawn)
    }
}

#[test]
fn a_new_reading_of_the_same_files_is_finished() {
    for mut world in worlds() {
        world.save([1]);
        let next = world.first_machine().recognise(digest(1), None).next;
        world.find_replacement(next, None);
        assert_eq!(world.published(), (2, vec![1]));
        world.withdraw_number(1, Some(Refusal::Replaced(2, next)));
        assert_eq!(world.published(), (2, vec![1]));
    }
}

#[test]
fn what_may_be_another_run_withdraws_nothing_and_either_can_be_withdrawn_alone() {
    for (mut world, unwanted) in worlds().zip([1, 2].into_iter().cycle()) {
        world.save([1]);
        world.find_replacement(digest(2), None);
        assert_eq!(world.published(), (2, vec![]));
        assert_eq!(world.first_machine().report().half_replaced, [(1, 2)]);
        world.withdraw_number(unwanted, (unwanted == 1).then_some(Refusal::Replaced(2, digest(2))));
        assert_eq!(world.published(), (2, vec![unwanted]));
        assert_eq!(world.first_machine().report().half_replaced, []);
    }
}

#[test]
fn the_replacement_of_a_withdrawn_run_is_not_searched_and_a_second_withdrawal_erases_it() {
    for mut world in worlds() {
        world.save([1]);
        let next = world.first_machine().recognise(digest(1), None).next;
        // A lone node then numbers its files as it confirms the lab.
        world.directory.begin_era();
        world.find_replacement(next, Some(Fact::Withdrawn(digest(1))));
        assert_eq!(world.published(), (1, vec![1]));
        assert_eq!(world.first_machine().report().set_aside, 1);
        assert!(world.nodes[0].disk.files.contains_key(&next));
        world.withdraw_number(1, None);
        assert!(world.nodes.iter().all(|node| node.disk.files.is_empty()));
        assert_eq!(world.first_machine().report().set_aside, 0);
    }
}

#[test]
fn an_abandoned_replacement_spares_a_later_one_and_either_can_be_withdrawn_alone() {
    for (mut world, (unwanted, kept)) in worlds().zip([(2, 3), (3, 2)].into_iter().cycle()) {
        world.save([1]);
        world.find_rivals();
        assert_eq!(world.published(), (3, vec![1]));
        assert_eq!(world.first_machine().report().rivals, [(2, 3)]);
        world.promises[0].asked_to_withdraw.remove(&digest(kept));
        world.withdraw_number(unwanted, Some(Refusal::RivalStays(u32::from(kept), digest(kept))));
        assert_eq!(world.published(), (3, vec![1, unwanted]));
        assert_eq!(world.first_machine().report().rivals, []);
    }
}

#[test]
fn a_record_that_follows_a_withdrawal_is_withdrawn_only_if_it_is_known_to_be_no_revival() {
    for (mut world, is_marked) in worlds().zip([false, true].into_iter().cycle()) {
        world.save([1]);
        let next = world.first_machine().recognise(digest(1), None).next;
        if is_marked {
            world.mean_to_replace(next);
        }
        world.promises[0].asked_to_withdraw.extend([digest(1), next]);
        world.withdraw_number(1, None);
        let era = world.directory.page(0).unwrap().era;
        let record = LabChange::Record(describe_as(next, of_a_replacement()));
        world.change_lab(0, Some(era), record).unwrap();
        world.find_replacement(next, None);
        assert_eq!(world.published(), (2, if is_marked { vec![1, 2] } else { vec![1] }));
    }
}

#[test]
fn peers_leave_a_replacement_alone_whose_node_dies_before_it_has_a_number() {
    for mut world in worlds().filter(|world| world.nodes.len() == 3) {
        world.save([1]);
        world.promises[0].asked_to_withdraw.insert(digest(1));
        world.request(
            0,
            Request::MeanToReplace(digest(2), shorten(&digest(1)), None),
            |world, _| {
                world.store_file(0, (digest(2), of_a_replacement()), |world, _| {
                    let deposit = describe_as(digest(2), of_a_replacement());
                    world.request(0, Request::Deposit(deposit), |_, _| ());
                });
            },
        );
        world.run_until(|it| it.nodes[1..].iter().any(|it| it.disk.files.contains_key(&digest(2))));
        world.stop_node(0, false);
        world.run_for(ms(120_000));
        assert_eq!(world.published(), (1, vec![]));
    }
}

#[test]
fn the_mark_of_an_abandoned_upload_stops_no_revival_at_a_node_of_030() {
    for mut world in worlds().filter(|world| world.nodes.len() == 3) {
        world.save([1]);
        let next = world.first_machine().recognise(digest(1), None).next;
        world.mean_to_replace(next);
        world.promises[0].asked_to_withdraw.extend([digest(1), next]);
        world.withdraw_number(1, None);
        world.mix_releases();
        // The scene plays the first node's part.
        world.stop_node(0, false);
        let era = world.directory.page(0).unwrap().era;
        let record = LabChange::Record(describe_as(next, of_a_replacement()));
        world.store_file(1, (next, of_a_replacement()), |_, _| ());
        world.change_lab(0, Some(era), record).unwrap();
        world.send(1, Event::SyncRequested);
        world.run_for(ms(30_000));
        assert_eq!(world.published(), (2, vec![1]));
    }
}

#[test]
fn a_deposit_that_was_kept_since_is_withdrawn_only_if_its_replacement_is_sent_again() {
    for mut world in worlds() {
        world.save([1]);
        world.mean_to_replace(digest(2));
        world.request(0, Request::Keep(digest(1)), |_, outcome| assert!(outcome.is_ok()));
        world.run_for(ms(5000));
        world.find_replacement(digest(2), None);
        assert_eq!(world.published(), (2, vec![]));
        assert_eq!(world.first_machine().report().half_replaced, [(1, 2)]);
        world.mean_to_replace(digest(2));
        assert_eq!(world.published(), (2, vec![1]));
    }
}

#[test]
fn a_replacement_overrules_no_keeping_that_its_sender_has_not_seen() {
    for mut world in worlds() {
        let send = |world: &mut World, seen, expected: Option<Refusal>| {
            let request = Request::MeanToReplace(digest(2), shorten(&digest(1)), Some(seen));
            world.request(0, request, move |_, outcome| assert_eq!(outcome.err(), expected));
            world.run_for(ms(3000));
        };
        world.save([1]);
        world.keep_first_deposit();
        world.find_replacement(digest(2), None);
        send(&mut world, 0, Some(Refusal::KeptSince(1)));
        assert_eq!(world.published(), (2, vec![]));
        send(&mut world, 1, None);
        assert_eq!(world.published(), (2, vec![1]));
        // A repeat has nothing left to overrule.
        send(&mut world, 0, None);
    }
}

#[test]
fn a_withdrawn_reading_knows_of_the_revival_of_an_earlier_one() {
    for mut world in worlds() {
        world.save([1]);
        world.mean_to_replace(digest(2));
        world.find_replacement(digest(2), None);
        world.withdraw_number(2, None);
        let next = world.first_machine().recognise(digest(1), None).next;
        let replaces = world.first_machine().revival_of(1).map(|it| it.1);
        world.store_and_commit(next, Provenance { replaces, ..Default::default() });
        world.run_for(ms(30_000));
        assert_eq!(world.published(), (3, vec![1, 2]));
        assert_eq!(world.first_machine().recognise(digest(2), None).replaced_by, Some(3));
    }
}

#[test]
fn from_level_16_empty_disks_forget_no_file_that_was_withdrawn_without_a_number() {
    for (mut world, is_at_level_15) in worlds().zip([false, true].into_iter().cycle()) {
        world.directory.is_at_level_15 = is_at_level_15;
        let empty = world.nodes[0].disk.clone();
        world.promises[0].asked_to_withdraw.insert(digest(2));
        world.request(0, Request::WithdrawFile(digest(2)), |_, outcome| assert!(outcome.is_ok()));
        world.run_for(ms(20_000));
        assert_eq!(world.first_machine().keeps_bars_alone(), is_at_level_15);
        (0..world.nodes.len()).for_each(|node| world.stop_node(node, false));
        world.nodes.iter_mut().for_each(|node| node.disk = empty.clone());
        (0..world.nodes.len()).for_each(|node| world.start_node(node));
        world.run_for(ms(5000));
        assert_eq!(world.first_machine().is_withdrawn(&digest(2)), !is_at_level_15);
    }
}

#[test]
fn a_rival_that_is_retired_during_the_withdrawal_is_erased_too() {
    for mut world in worlds() {
        world.save([1]);
        world.find_rivals();
        world.request(0, Request::WithdrawFile(digest(2)), |_, outcome| assert!(outcome.is_ok()));
        world.run_until(|it| it.first_machine().is_withdrawn(&digest(2)));
        world.promises[0].asked_to_retire.insert(digest(3));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 3 };
        world.directory.state.apply(retirement).unwrap();
        world.run_for(ms(30_000));
        assert!(world.nodes.iter().all(|node| node.disk.files.is_empty()));
    }
}

#[test]
fn two_nodes_know_that_the_replaced_number_is_retired_before_the_receipt() {
    for mut world in worlds().filter(|world| world.nodes.len() > 1) {
        world.save([1]);
        world.promises[0].asked_to_withdraw.insert(digest(1));
        world.mean_to_replace(digest(2));
        world.store_file(0, (digest(2), of_a_replacement()), |world, _| {
            let deposit = describe_as(digest(2), of_a_replacement());
            world.request(0, Request::Deposit(deposit), |world, outcome| {
                let told =
                    world.nodes.iter().filter(|it| it.disk.ledger.contains(&Fact::Retired(1)));
                assert!(outcome.is_ok() && told.count() >= 2);
            });
        });
        world.run_for(ms(60_000));
        assert_eq!(world.published(), (2, vec![1]));
    }
}

#[test]
fn a_barred_replacement_leaves_the_context_of_a_revival_alone() {
    for mut world in worlds() {
        world.save([1]);
        let (old, new) = (digest(1), world.first_machine().recognise(digest(1), None).next);
        world.promises[0].asked_to_withdraw.insert(old);
        world.withdraw_number(1, None);
        let revival = world.first_machine().revival_of(1).unwrap().1;
        let given = DepositContext::decode("mouse").unwrap();
        for (name, context) in [(revival, given.clone()), (shorten(&old), Default::default())] {
            let subject = ContextOf::Replacement { new, old, name, emptied: Vec::new() };
            world.request(0, Request::MeanToReplace(new, name, None), |_, _| ());
            world.request(0, Request::SetContext(subject, context), |_, _| ());
            world.run_for(ms(2000));
            assert_eq!(world.first_machine().context_of(&new).unwrap().context, given);
        }
    }
}

impl World {
    pub fn give_first_deposit(&mut self, text: &str) -> DepositContext {
        let subject = ContextOf::Deposit(DepositName { number: 1, digest: Some(digest(1)) }, None);
        let context = DepositContext::decode(text).unwrap();
        self.request(0, Request::SetContext(subject, context.clone()), |_, it| assert!(it.is_ok()));
        self.run_for(ms(3000));
        context
    }

    /// File 2 is abandoned, and file 1 is then kept.
    pub fn keep_first_deposit(&mut self) {
        self.mean_to_replace(digest(2));
        self.request(0, Request::Keep(digest(1)), |_, outcome| assert!(outcome.is_ok()));
        self.run_for(ms(5000));
    }
}

#[test]
fn a_deposit_that_has_outlived_its_replacement_is_like_any_other() {
    for mut world in worlds() {
        world.save([1]);
        world.keep_first_deposit();
        world.find_replacement(digest(2), None);
        assert_eq!(world.first_machine().to_compare(Sender::Command).unwrap().held.len(), 2);
        world.withdraw_number(2, None);
        let compared = world.first_machine().to_compare(Sender::Command).unwrap().held;
        assert_eq!(Vec::from_iter(compared.iter().map(|it| it.0)), [digest(1)]);
        let tag = world.first_machine().removals_tag();
        world.withdraw_number(1, None);
        assert_ne!(world.first_machine().removals_tag(), tag);
    }
}

#[test]
fn an_abandoned_replacement_of_a_kept_deposit_inherits_until_it_is_published() {
    for mut world in worlds() {
        world.save([1]);
        world.keep_first_deposit();
        let corrected = world.give_first_deposit("mouse");
        world.find_replacement(digest(2), None);
        world.give_first_deposit("human");
        let inherited = world.first_machine().context_of(&digest(2));
        assert_eq!(inherited.map(|it| &it.context), Some(&corrected));
    }
}

#[test]
fn a_revival_by_030_inherits_no_context() {
    let all = [false, true].into_iter().flat_map(|it| worlds().map(move |world| (world, it)));
    for (mut world, was_one_abandoned) in all {
        world.save([1]);
        let next = world.first_machine().recognise(digest(1), None).next;
        if was_one_abandoned {
            world.mean_to_replace(next);
        }
        world.give_first_deposit("mouse");
        world.promises[0].asked_to_withdraw.insert(digest(1));
        world.send(0, Event::Bars(None, vec![digest(1)]));
        world.send(0, Event::SyncRequested);
        world.run_for(ms(2000));
        let era = world.directory.page(0).unwrap().era;
        let record = LabChange::Record(describe_as(next, of_a_replacement()));
        world.store_file(0, (next, of_a_replacement()), |_, _| ());
        world.change_lab(0, Some(era), record).unwrap();
        world.send(0, Event::SyncRequested);
        world.run_for(ms(20_000));
        assert_eq!(world.published(), (2, vec![1]));
        assert_eq!(world.first_machine().context_of(&next), None);
    }
}

#[test]
fn a_replacement_that_loses_a_race_gives_the_winner_no_context() {
    for (mut world, given) in worlds().zip(["mouse", ""].into_iter().cycle()) {
        world.save([1]);
        let (old, inherited) = (digest(1), world.give_first_deposit("human"));
        let given = DepositContext::decode(given).unwrap();
        let refused = DepositContext::decode("rat").unwrap();
        for (new, context) in [(digest(2), given.clone()), (digest(3), refused)] {
            world.mean_to_replace(new);
            let subject =
                ContextOf::Replacement { new, old, name: shorten(&old), emptied: Vec::new() };
            world.request(0, Request::SetContext(subject, context), |_, it| assert!(it.is_ok()));
            world.run_for(ms(3000));
        }
        world.promises[0].contested.insert(digest(3));
        [2, 3].into_iter().for_each(|file| world.record_replacement(file));
        world.find_replacement(digest(2), None);
        assert_eq!(world.published(), (3, vec![1, 3]));
        let kept = &world.first_machine().context_of(&digest(2)).unwrap().context;
        assert_eq!(*kept, if given.is_empty() { inherited } else { given });
    }
}

#[test]
fn the_revival_of_a_reading_that_never_took_over_withdraws_the_one_that_stayed() {
    for mut world in worlds() {
        world.save([1]);
        let of_second = Provenance { replaces: Some(shorten(&digest(2))), ..Default::default() };
        world.mean_to_replace(digest(2));
        world.request(0, Request::MeanToReplace(digest(3), shorten(&digest(2)), None), |_, _| ());
        world.run_for(ms(3000));
        world.promises[0].asked_to_withdraw.extend([1, 2, 3].map(digest));
        world.record_replacement(2);
        world.change_lab(0, None, LabChange::Record(describe_as(digest(3), of_second))).unwrap();
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 2 };
        world.directory.state.apply(retirement).unwrap();
        world.send(0, Event::SyncRequested);
        world.run_for(ms(30_000));
        assert_eq!(world.published(), (3, vec![3]));

        let next = world.first_machine().recognise(digest(3), None).next;
        let name = world.first_machine().revival_of(3).unwrap().1;
        world.request(0, Request::MeanToReplace(next, name, None), |_, _| ());
        let revival = Provenance { replaces: Some(name), ..Default::default() };
        world.store_and_commit(next, revival);
        world.run_for(ms(30_000));
        assert_eq!(world.published(), (4, vec![1, 2, 3]));
    }
}
