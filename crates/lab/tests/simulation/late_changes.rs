//! Scenes in which the lab changes while an upload's or an adoption's record is on its way.

use std::cell::RefCell;
use std::rc::Rc;

use api::{Answer, Replace};
use spectramesh_lab::machine::*;

use crate::files::digest;
use crate::node::Outcome;
use crate::two_histories::worlds;
use crate::world::{World, ms};

type Reply = Rc<RefCell<Option<Outcome>>>;

/// These share a scan.
const ORIGINAL: u8 = 200;
const COPY: u8 = 201;
const RIVAL: u8 = 202;

impl World {
    fn save_original_among(&mut self, others: impl IntoIterator<Item = u8>) {
        [ORIGINAL, COPY, RIVAL].into_iter().for_each(|it| self.copies.share_scan(digest(it), 0));
        self.save([ORIGINAL].into_iter().chain(others));
    }

    fn send_as_seen(&mut self, file: u8, sender: Sender, answer: Answer) -> Reply {
        self.reply_to(0, self.upload_as_seen(file, sender, answer))
    }

    fn upload_as_seen(&self, file: u8, sender: Sender, answer: Answer) -> Request {
        let machine = self.first_machine();
        let (tag, deposits) = (Some(machine.removals_tag()), Some(machine.deposits_so_far()));
        let seen = Seen { tag, deposits, kept: Some(machine.kept_so_far()) };
        let upload = Upload { bytes: digest(file), sender, answer, seen, ..Upload::default() };
        Request::Upload(Box::new(upload))
    }

    /// The next record reaches the directory only after `meanwhile`.
    fn overtake_next_record(&mut self, meanwhile: impl FnOnce(&mut World)) {
        self.copies.held_records = Some(Vec::new());
        self.run_until(|it| it.copies.held_records.as_ref().is_some_and(|all| !all.is_empty()));
        let held = self.copies.held_records.take().unwrap();
        meanwhile(self);
        held.into_iter().for_each(|(node, record)| self.perform(node, record));
    }

    /// At the last node, and until that is confirmed.
    fn withdraw_at_once(&mut self, number: u32) {
        let digest = self.directory.present_history(0)[number as usize - 1];
        self.promises[0].asked_to_withdraw.insert(digest);
        let request = Request::Withdraw(DepositName { number, digest: Some(digest) });
        let reply = self.reply_to(self.nodes.len() - 1, request);
        self.run_until(|_| reply.borrow().is_some());
        reply.take().unwrap().unwrap();
    }

    fn is_saved_within(&mut self, milliseconds: u64, reply: &Reply) -> bool {
        self.run_for(ms(milliseconds));
        let outcome = reply.take().expect("the upload has ended");
        matches!(outcome, Ok(Response::Uploaded(it)) if matches!(*it, UploadOutcome::Saved(_)))
    }
}

#[test]
fn a_repeated_withdrawal_calls_off_a_revival_whose_record_is_on_its_way() {
    for (mut world, is_repeated) in worlds().zip([true, true, false].into_iter().cycle()) {
        world.save_original_among([]);
        world.withdraw_at_once(1);
        world.run_for(ms(3000));
        let answer = Answer { revive: vec![1], ..Answer::default() };
        let reply = world.send_as_seen(COPY, Sender::Command, answer);
        world.overtake_next_record(|it| {
            if is_repeated {
                it.withdraw_at_once(1)
            }
        });
        assert_eq!(world.is_saved_within(3000, &reply), !is_repeated);
        assert_eq!(world.directory.present_history(0).len(), if is_repeated { 1 } else { 2 });
    }
}

#[test]
fn an_upload_that_has_lost_once_minds_only_the_withdrawal_of_its_own_scans() {
    let cases = [(Sender::Http, 3), (Sender::Http, 1), (Sender::Command, 3), (Sender::Command, 1)];
    for (mut world, (sender, second)) in worlds().zip(cases.into_iter().cycle()) {
        world.save_original_among([1, 2]);
        let reply =
            world.send_as_seen(COPY, sender, Answer { beside: vec![1], ..Answer::default() });
        world.overtake_next_record(|it| it.withdraw_at_once(2));
        world.overtake_next_record(|it| it.withdraw_at_once(second));
        // A third try would never end.
        world.copies.held_records = Some(Vec::new());
        assert_eq!(world.is_saved_within(3000, &reply), second != 1);
    }
}

/// CH4 is open.
#[test]
#[should_panic(expected = "the upload has ended")]
fn withdrawals_starve_no_plain_upload_at_a_prefilled_lab() {
    let mut world = worlds().next().unwrap();
    world.save_original_among([1, 2]);
    world.nodes[0].disk.generated = vec![digest(ORIGINAL)];
    world.start_lab_on(world.copy_disks());
    let reply = world.send_as_seen(COPY, Sender::Http, Answer::default());
    [2, 3]
        .into_iter()
        .for_each(|number| world.overtake_next_record(|it| it.withdraw_at_once(number)));
    world.copies.held_records = Some(Vec::new());
    assert!(world.is_saved_within(3000, &reply));
}

#[test]
fn a_replacement_that_has_lost_a_race_is_refused_at_once() {
    let answer = || Answer { replace: Some(Replace::Deposit(1)), ..Answer::default() };
    for (mut world, meets_a_rival) in worlds().zip([true, false].into_iter().cycle()) {
        world.save_original_among([]);
        let reply = world.send_as_seen(COPY, Sender::Command, answer());
        world.overtake_next_record(|world| {
            if meets_a_rival {
                world.send_as_seen(RIVAL, Sender::Command, answer());
                world.run_until(|it| it.directory.present_history(0).len() == 2);
            } else {
                world.withdraw_at_once(1);
            }
        });
        assert!(!world.is_saved_within(2000, &reply));
        // Having seen the withdrawal, the curator means to revive the run.
        let upload = world.upload_as_seen(COPY, Sender::Command, answer());
        let repeat = world.reply_to(world.nodes.len() - 1, upload);
        assert_eq!(world.is_saved_within(3000, &repeat), !meets_a_rival);
    }
}

#[test]
fn a_replacement_that_is_sent_twice_at_once_gets_its_receipt_twice() {
    let answer = || Answer { replace: Some(Replace::Deposit(1)), ..Answer::default() };
    for delay in (0..40).step_by(4) {
        for mut world in worlds().take(6) {
            world.save_original_among([]);
            let first = world.send_as_seen(COPY, Sender::Command, answer());
            let twin = world.upload_as_seen(COPY, Sender::Command, answer());
            world.overtake_next_record(|_| ());
            world.run_for(ms(delay));
            let twin = world.reply_to(0, twin);
            assert!(world.is_saved_within(3000, &first) && world.is_saved_within(0, &twin));
        }
    }
}

#[test]
fn an_adoption_takes_only_its_own_files_and_none_once_the_lab_has_removed_another_deposit() {
    for (mut world, is_removed) in worlds().zip([true, false].into_iter().cycle()) {
        world.save_original_among([]);
        [1, 2]
            .into_iter()
            .for_each(|it| world.store_file(0, (digest(it), Default::default()), |_, _| ()));
        world.run_for(ms(20_000));
        let terms = world.first_machine().adoption_terms(&Upload::default(), &[]).unwrap().into();
        let order = AdoptionOrder { files: [digest(1)].into(), terms };
        let reply = world.reply_to(0, Request::Adopt(Some(order)));
        world.overtake_next_record(|it| {
            if is_removed {
                it.withdraw_at_once(1)
            }
        });
        world.run_for(ms(20_000));
        assert_eq!(reply.take().unwrap().err(), is_removed.then_some(Refusal::Outdated));
        let adopted = &world.directory.present_history(0)[1..];
        assert_eq!(adopted, Vec::from_iter((!is_removed).then_some(digest(1))));
    }
}
