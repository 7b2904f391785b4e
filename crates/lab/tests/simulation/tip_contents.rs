//! Scenes about what each node's tip must have, and about tips that cannot be written.

use context::DepositContext;
use spectra::Provenance;
use spectramesh_lab::machine::{ContextOf, DepositName, Request};

use crate::files::digest;
use crate::replacing::giving;
use crate::two_histories::worlds;
use crate::world::{World, ms};

fn mouse() -> DepositContext {
    DepositContext::decode("mouse").unwrap()
}

impl World {
    fn give_by_upload(&mut self) {
        let reply = self.reply_to(0, Request::SetContext(ContextOf::Upload(digest(1)), mouse()));
        self.run_for(ms(3000));
        reply.take().unwrap().unwrap();
    }

    fn lose_the_first_tip(&mut self) {
        self.stop_node(0, false);
        self.nodes[0].tip = None;
    }
}

#[test]
fn nothing_is_confirmed_while_the_tip_fails_or_hangs_and_a_withdrawal_holds_all_the_same() {
    for (mut world, case) in worlds().zip(0..) {
        world.save([1, 2]);
        match case % 2 {
            0 => world.nodes[0].is_tip_unwritable = true,
            _ => world.late_tips = ms(40_000),
        }
        world.promises[0].asked_to_withdraw.insert(digest(2));
        world.deposit(0, digest(3));
        let withdrawal = Request::Withdraw(DepositName { number: 2, digest: None });
        let replies = [world.reply_to(0, withdrawal), world.begin_correcting("mouse")];
        world.run_for(ms(30_000));
        assert!(replies.iter().all(|reply| reply.take().unwrap().is_err()));
        assert_eq!((world.promises[0].receipts.len(), world.published().1), (2, vec![2]));
        assert!(world.first_machine().report().cannot_save_tip.is_some());

        (world.nodes[0].is_tip_unwritable, world.late_tips) = (false, ms(0));
        world.run_for(ms(15_000));
        assert_eq!(world.first_machine().report().cannot_save_tip, None);
        world.save([3, 4]);
        world.withdraw_number(2, None);
    }
}

#[test]
fn a_tip_that_has_failed_is_written_again_unasked() {
    for mut world in worlds().filter(|it| it.nodes.len() == 1) {
        world.lose(|world| {
            world.nodes[0].is_tip_unwritable = true;
            world.begin_correcting("mouse");
            world.run_for(ms(3000));
            world.nodes[0].is_tip_unwritable = false;
            world.run_for(ms(2000));
        });
        world.expect_lost_context();
    }
}

#[test]
fn a_first_context_that_an_old_deposit_is_given_is_missed_after_a_restore() {
    for mut world in worlds() {
        world.lose(World::give_by_upload);
        world.expect_lost_context();
    }
}

#[test]
fn a_correction_is_missed_although_the_machine_that_took_it_is_lost() {
    for (mut world, case) in worlds().filter(|it| it.nodes.len() > 1).zip(0..) {
        world.lose(match case % 2 {
            0 => |world| (world.give_first_deposit("mouse"), world.lose_the_first_tip()).1,
            _ => |world| (world.give_by_upload(), world.lose_the_first_tip()).1,
        });
        world.expect_lost_context();
    }
}

#[test]
fn a_context_that_comes_with_its_deposit_takes_no_room_in_a_tip() {
    for mut world in worlds() {
        let reply = world.begin_upload(0, (digest(1), Provenance::default()), giving("mouse"));
        world.run_for(ms(10_000));
        reply.take().unwrap().unwrap();
        assert!(!world.context_of_file(1).is_empty());
        assert!(world.nodes.iter().all(|it| it.tip.as_ref().unwrap().corrections.is_empty()));
    }
}

#[test]
fn a_withdrawal_of_a_file_without_a_number_outlasts_a_restore_in_any_tip() {
    for mut world in worlds() {
        world.nodes[0].disk.write_file(digest(2), Provenance::default());
        world.start_lab_on(world.copy_disks());
        world.lose(|world| {
            world.promises[0].asked_to_withdraw.insert(digest(2));
            world.ask(Request::WithdrawFile(digest(2)));
            if world.nodes.len() > 1 {
                world.lose_the_first_tip();
            }
        });
        world.run_for(ms(10_000));
        assert!(world.first_machine().is_withdrawn(&digest(2)));
        assert!(!world.nodes[0].disk.files.contains_key(&digest(2)));
        world.save([3]);
    }
}
