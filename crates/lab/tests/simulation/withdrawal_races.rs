//! A withdrawal that is confirmed has ended every revival that began before it. Random schedules
//! hardly ever meet these races, so the scenes sweep their delays.

use api::{Answer, Replace};
use rand::Rng;
use spectramesh_lab::machine::*;

use crate::files::digest;
use crate::two_histories::worlds;
use crate::world::{World, ms};

fn withdrawal(number: u32) -> Request {
    Request::Withdraw(DepositName { number, digest: None })
}

/// Each has saved file 1, and has no fault.
fn labs_of(nodes: std::ops::RangeInclusive<usize>) -> impl Iterator<Item = World> {
    let is_plain = move |it: &World| {
        nodes.contains(&it.nodes.len()) && it.labs.len() == 1 && it.slow_share == 0.0
    };
    (0..).map(World::new).filter(is_plain).map(|mut world| {
        world.start_directory();
        (0..world.nodes.len()).for_each(|node| world.start_node(node));
        world.run_for(ms(2000));
        world.save([1]);
        world.promises[0].asked_to_withdraw.extend([1, 2].map(digest));
        world
    })
}

impl World {
    /// File 2 is to take the place of deposit 1, as the first node shows that now.
    fn revival(&mut self) -> Request {
        [1, 2].into_iter().for_each(|it| self.copies.share_scan(digest(it), 0));
        let machine = self.first_machine();
        let (tag, deposits) = (Some(machine.removals_tag()), Some(machine.deposits_so_far()));
        Request::Upload(Box::new(Upload {
            bytes: digest(2),
            sender: Sender::Command,
            answer: Answer { replace: Some(Replace::Deposit(1)), ..Answer::default() },
            seen: Seen { tag, deposits, kept: Some(machine.kept_so_far()) },
            ..Upload::default()
        }))
    }

    fn is_any_live(&self) -> bool {
        let (count, withdrawn) = self.published();
        count as usize > withdrawn.len()
    }
}

#[test]
fn a_peer_that_has_not_heard_of_a_withdrawal_ends_the_revivals_that_have() {
    for (mut world, is_upload_slow) in
        labs_of(2..=3).take(300).zip([false, true].into_iter().cycle())
    {
        world.reply_to(0, withdrawal(1));
        world.run_until(|it| it.first_machine().is_withdrawn(&digest(1)));
        let [early, late] = [0..200, 1..40].map(|it| ms(world.random.random_range(it)));
        world.run_for(early);
        let mut revival = Some(world.revival());
        revival.take_if(|_| !is_upload_slow).map(|it| world.reply_to(0, it));
        world.run_for(late);
        let second = world.reply_to(1, withdrawal(1));
        world.run_until(|_| second.borrow().is_some());
        revival.map(|it| world.reply_to(0, it));
        world.run_for(ms(15_000));
        assert!(second.take().unwrap().is_err() || !world.is_any_live(), "the run is back");
        if !world.is_any_live() {
            let on_purpose = world.revival();
            world.reply_to(0, on_purpose);
            world.run_for(ms(15_000));
            assert!(world.is_any_live(), "a later revival is refused");
        }
    }
}

#[test]
fn a_files_withdrawal_names_its_live_revival_even_at_a_node_that_has_missed_that() {
    for mut world in worlds().filter(|it| it.nodes.len() == 3) {
        world.save([1]);
        world.withdraw_file_as(1, 1);
        world.stop_node(2, false);
        let revived = successor(&digest(1));
        world.deposit(0, revived);
        world.run_for(ms(10_000));
        world.start_node(2);
        let replies = [2, 0].map(|node| world.reply_to(node, Request::WithdrawFile(digest(1))));
        world.run_for(ms(20_000));
        for reply in replies {
            assert_eq!(reply.take().unwrap().err(), Some(Refusal::RivalStays(2, revived)));
        }
        assert_eq!(world.published(), (2, vec![1]));
    }
}

#[test]
fn a_files_withdrawal_erases_its_revival_that_has_no_number() {
    for mut world in worlds() {
        let revived = successor(&digest(1));
        world.promises[0].asked_to_withdraw.extend([digest(1), revived]);
        world.ask(Request::WithdrawFile(digest(1)));
        world.store_file(0, (revived, Default::default()), |_, _| ());
        world.run_for(ms(1000));
        world.ask(Request::WithdrawFile(digest(1)));
        world.run_for(ms(15_000));
        assert!(!world.nodes[0].disk.files.contains_key(&revived));
    }
}

#[test]
fn a_files_withdrawal_spares_its_revival_that_is_set_aside() {
    for mut world in worlds() {
        let revived = successor(&digest(1));
        world.promises[0].asked_to_withdraw.extend([digest(1), revived]);
        world.nodes[0].disk.write_file(revived, Default::default());
        world.start_lab_on(world.copy_disks());
        world.ask(Request::WithdrawFile(digest(1)));
        world.run_for(ms(15_000));
        assert_eq!(world.set_aside_at_the_first_node(), [revived]);
    }
}

#[test]
fn a_files_withdrawal_spares_the_replacement_that_has_revived_its_run() {
    for mut world in labs_of(1..=3).take(20) {
        world.ask(Request::WithdrawFile(digest(1)));
        world.run_for(ms(2000));
        let revival = world.revival();
        world.reply_to(0, revival);
        world.run_for(ms(15_000));
        let late = world.reply_to(0, Request::WithdrawFile(digest(1)));
        world.run_for(ms(15_000));
        assert_eq!(late.take().unwrap().err(), Some(Refusal::Replaced(2, digest(2))));
        assert_eq!(world.published(), (2, vec![1]));
    }
}

/// It needs no fault, but only a slow write of one node's tip.
#[test]
fn a_withdrawal_does_not_succeed_by_another_that_then_loses_against_a_replacement() {
    let mut seen = 0;
    for mut world in labs_of(2..=2).take(3000) {
        world.reply_to(0, withdrawal(1));
        world.run_for(ms(2000));
        (world.late_tips, world.prompt_node) = (ms(1500), Some(0));
        let [start, early, late] =
            [0..200, 250..650, 20..120].map(|it| world.random.random_range(it));
        let (link, tip) = (world.link_to_file(1), world.nodes[1].tip.clone());
        world.begin_replacing(0, link, 2, "");
        world.run_for(ms(start));
        let first = world.reply_to(1, withdrawal(1));
        world.run_until(|it| it.nodes[1].tip != tip || first.borrow().is_some());
        world.run_for(ms(2300 - early));
        if world.published().0 < 2
            || first.borrow().is_some()
            || !world.first_machine().has_bar(&Mark::Closed(link).packed())
        {
            continue;
        }
        let link = world.link_to_file(2);
        world.begin_replacing(0, link, 3, "");
        world.run_for(ms(early - 50 - late));
        let second = world.reply_to(1, withdrawal(2));
        world.run_for(ms(15_000));
        let has_lost = second.take().unwrap().is_err() && world.published() == (3, vec![1, 2]);
        seen += u32::from(has_lost);
        assert!(!has_lost || first.take().unwrap().is_err(), "a withdrawn run is searched");
    }
    assert!(seen > 0, "the scene did not come about");
}
