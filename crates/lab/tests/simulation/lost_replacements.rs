//! Scenes in which a replacement is lost, or is retired before it is published.

use directory::{Command, Losses};
use spectra::{LabId, Provenance};
use spectramesh_lab::machine::{Event, Fact, Health, Refusal};

use crate::files::digest;
use crate::two_histories::{EMPTY, worlds};
use crate::world::{Host, World, ms};

impl World {
    /// File 2 is to replace file 1.
    fn record_replacement(&mut self) {
        self.save([1]);
        let link = self.link_to_file(1);
        self.begin_replacing(0, link, 2, "");
        self.run_until(|it| it.directory.present_history(0).len() == 2);
    }

    /// A file that is `is_damaged` is missed only when it is read.
    fn lose_replacement(&mut self, is_damaged: bool, restarts_directory: bool) {
        self.record_replacement();
        self.promises[0].has_lost_a_disk = true;
        for node in 0..self.nodes.len() {
            self.stop_node(node, false);
            let disk = &mut self.nodes[node].disk;
            if is_damaged {
                disk.damaged.insert(digest(2));
            } else {
                disk.files.remove(&digest(2));
            }
        }
        if restarts_directory {
            self.directory.begin_era();
        }
        self.start_lab();
        self.run_for(ms(20_000));
        self.expect_first_deposit();
        let lost = self.first_machine().list().unwrap().into_iter().filter(|it| it.is_lost);
        assert!(lost.map(|it| it.record.number).eq([2]));
        assert_eq!(self.first_machine().status().health, Health::Damaged);
    }

    fn expect_first_deposit(&self) {
        assert!(!self.directory.page(0).unwrap().retired.contains(&1), "it is searched no more");
        assert!(self.nodes.iter().all(|it| it.disk.files.contains_key(&digest(1))), "it is erased");
    }

    fn retire_replacement(&mut self) {
        self.promises[0].asked_to_retire.insert(digest(2));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 2 };
        self.directory.state.apply(retirement).unwrap();
    }
}

fn worlds_with_a_lost_replacement() -> impl Iterator<Item = World> {
    worlds().zip(0..).map(|(mut world, case)| {
        world.lose_replacement(case & 1 == 1, case & 2 == 2);
        world
    })
}

#[test]
fn a_lost_replacement_takes_over_only_once_it_is_sent_again() {
    for mut world in worlds_with_a_lost_replacement() {
        let other = world.begin_upload(0, (digest(3), Provenance::default()), Default::default());
        world.run_for(ms(10_000));
        assert_eq!(other.take().unwrap().err(), Some(Refusal::BehindLostReplacement(2)));
        world.await_recovery();
        assert_eq!(world.published(), (4, vec![1]));
    }
}

#[test]
fn a_lost_replacement_that_is_retired_leaves_the_old_deposit_to_be_replaced_later() {
    for mut world in worlds_with_a_lost_replacement() {
        world.retire_replacement();
        world.run_for(ms(30_000));
        world.expect_first_deposit();
        assert_eq!(world.first_machine().status().health, Health::Sound);
        world.replace(1, 3);
        assert_eq!(world.published(), (3, vec![1]));
    }
}

#[test]
fn a_lost_replacement_can_be_withdrawn_with_its_run() {
    for mut world in worlds_with_a_lost_replacement() {
        world.promises[0].asked_to_withdraw.insert(digest(2));
        world.withdraw_number(1, Some(Refusal::Replaced(2, digest(2))));
        world.withdraw_number(2, None);
        assert_eq!(world.published(), (2, vec![1, 2]));
    }
}

#[test]
fn a_replacement_that_is_retired_at_any_moment_before_it_is_published_erases_nothing() {
    let mut seen = 0;
    for delay in (0..240).step_by(20) {
        for (mut world, case) in worlds().take(8).zip(0..) {
            world.record_replacement();
            if case % 2 == 1 {
                (0..world.nodes.len()).for_each(|node| world.stop_node(node, false));
                world.directory.begin_era();
                (0..world.nodes.len()).for_each(|node| world.start_node(node));
                world.run_for(ms(3 * delay));
            }
            world.run_for(ms(delay));
            if world.published().0 == 1 {
                world.retire_replacement();
                world.run_for(ms(30_000));
                world.expect_first_deposit();
                assert_eq!(world.published(), (2, vec![]));
                seen += 1;
            }
        }
    }
    assert!(seen > 30, "the scene did not come about");
}

#[test]
fn a_withdrawal_that_outlasts_its_replacements_record_makes_the_lab_damaged() {
    for (mut world, case) in worlds().zip(0..) {
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        world.replace(1, 2);
        let mut later = world.copy_disks();
        world.go_back(backup, earlier);
        if case % 2 == 0 {
            // Its number goes to another file, and then its disks turn up.
            world.start_lab();
            world.save([3]);
        } else {
            for disk in &mut later {
                disk.ledger.retain(|it| !matches!(it, Fact::Recorded(it) if it.number == 2));
                disk.files.clear();
            }
        }
        (0..world.nodes.len()).for_each(|node| world.stop_node(node, false));
        world.nodes.iter_mut().zip(later).for_each(|(node, disk)| node.disk = disk);
        (0..world.nodes.len()).for_each(|node| world.start_node(node));
        world.run_until(|it| it.published().1 == [1]);
        let losses = Losses::from_iter(world.directory.state.losses_of(LabId(0)));
        assert!(losses.open().next().is_some(), "the run has no reading, and nobody is told");
        world.await_recovery();
        world.adopt_set_aside_files();
        assert_eq!(world.directory.present_history(0).contains(&digest(2)), case % 2 == 0);
    }
}

#[test]
fn a_notice_lets_no_node_vouch_for_a_run_without_its_replacement() {
    let mut seen = 0;
    for mut world in worlds() {
        world.save([1, 2]);
        world.promises[0].asked_to_retire.insert(digest(2));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 2 };
        world.directory.state.apply(retirement).unwrap();
        world.run_for(ms(20_000));
        let link = world.link_to_file(1);
        world.begin_replacing(0, link, 3, "");
        world.run_until(|it| it.published().0 == 3);
        world.directory.is_up = false;
        let notices = world.directory.state.notices_since(Default::default(), net::Role::Gateway);
        world.send(0, Event::Notice(notices[0].clone()));
        world.run_for(ms(2000));
        let machine = world.first_machine();
        assert!(machine.status().retired.contains(&1));
        assert_ne!(machine.lease().published, Some(2), "the run has no reading");
        seen += u32::from(machine.lease().published.is_none());
    }
    assert!(seen > 0, "the scene did not come about");
}

#[test]
fn a_node_that_has_missed_a_replacement_names_no_retirement_from_a_notice() {
    for mut world in worlds().filter(|it| it.nodes.len() == 3) {
        world.save([1, 2]);
        world.promises[0].asked_to_retire.insert(digest(2));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 2 };
        world.directory.state.apply(retirement).unwrap();
        world.run_for(ms(20_000));
        for other in [Host::Node(0), Host::Node(1), Host::Directory] {
            let ways = [(other, Host::Node(2)), (Host::Node(2), other)];
            world.cuts.extend(ways.map(|way| (way, world.now + ms(60_000))));
        }
        world.replace(1, 3);
        let notices = world.directory.state.notices_since(Default::default(), net::Role::Gateway);
        world.send(2, Event::Notice(notices[0].clone()));
        let named = |world: &World| {
            let machine = &world.nodes[2].running.as_ref().unwrap().machine;
            machine.lease().published.map(|count| (count, machine.status().retired.to_vec()))
        };
        assert_eq!(named(&world), None, "the run has no reading");
        world.cuts.retain(|(from, to), _| ![from, to].contains(&&Host::Node(0)));
        world.run_for(ms(8000));
        assert_eq!(named(&world), Some((3, vec![2, 1])));
    }
}

#[test]
fn a_replacement_whose_retirement_is_lost_does_not_double_the_next_one() {
    for mut world in worlds() {
        world.record_replacement();
        world.promises[0].asked_to_retire.insert(digest(2));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 2 };
        world.directory.state.apply(retirement).unwrap();
        world.run_for(ms(20_000));
        world.replace(1, 3);
        let mut disks = world.copy_disks();
        for disk in &mut disks {
            disk.ledger.retain(|fact| *fact != Fact::Retired(2));
        }
        world.go_back_with_tips(EMPTY, Some(disks));
        (0..world.nodes.len()).for_each(|node| world.start_node(node));
        world.run_until(|it| it.directory.page(0).unwrap().is_confirmed);
        let page = world.directory.page(0).unwrap();
        assert_eq!((page.published, page.retired), (3, vec![1, 2]));
    }
}

#[test]
fn a_withdrawal_that_leaves_its_predecessor_searched_says_so() {
    for mut world in worlds() {
        world.save([1]);
        let link = world.link_to_file(1);
        world.begin_replacing(0, link, 2, "");
        world.run_until(|it| it.directory.present_history(0).len() == 2);
        world.promises[0].asked_to_withdraw.insert(digest(2));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 2 };
        world.directory.state.apply(retirement).unwrap();
        world.run_for(ms(20_000));
        world.withdraw_number(2, Some(Refusal::RivalStays(1, digest(1))));
        assert_eq!(world.published(), (2, vec![2]));
        assert!(world.nodes.iter().all(|it| it.disk.files.keys().eq([&digest(1)])));
    }
}

#[test]
fn a_node_that_confirms_alone_gives_no_withdrawal_back_without_its_replacement() {
    for mut world in worlds().filter(|it| it.nodes.len() == 2) {
        world.record_replacement();
        world.run_until(|it| it.published().0 == 2);
        world.cuts.insert((Host::Node(0), Host::Directory), world.now + ms(15_000));
        for way in [(Host::Node(0), Host::Node(1)), (Host::Node(1), Host::Node(0))] {
            world.cuts.insert(way, world.now + ms(100_000));
        }
        world.run_for(ms(2000));
        world.send(1, Event::SyncRequested);
        world.run_for(ms(3000));
        world.directory.restore(EMPTY);
        world.directory.begin_era();
        let bars = |it: &World| it.directory.state.bars_after(LabId(0), None).unwrap();
        world.run_until(|it| bars(it).contains(&digest(1)));
        world.stop_node(1, false);
        world.run_until(|it| it.directory.page(0).unwrap().is_confirmed);
        assert_eq!(world.published(), (2, vec![1]));
    }
}
