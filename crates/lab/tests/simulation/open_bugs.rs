//! Scenes of bugs that are still open. Each is expected to fail, with the words that it names.

use directory::Command;
use spectramesh_lab::machine::{Fact, Health, Mark, Request};

use crate::files::digest;
use crate::readings::reading;
use crate::two_histories::{EMPTY, worlds};
use crate::world::{World, ms};

fn lone_lab() -> World {
    worlds().find(|it| it.nodes.len() == 1).unwrap()
}

/// HI1.
#[test]
#[should_panic(expected = "the correction is undone")]
fn a_replacement_that_comes_back_after_its_loss_was_accepted_has_the_later_correction() {
    let mut world = lone_lab();
    let later = world.lose_confirmed_replacement();
    world.accept_losses(0);
    world.run_for(ms(10_000));
    let corrected = world.give_first_deposit("mouse\tblood");
    world.start_lab_on(later);
    let searched = if world.published().1.contains(&1) { 2 } else { 1 };
    assert!(world.context_of_file(searched) == corrected, "the correction is undone");
}

/// HI1, JN2.
#[test]
#[should_panic(expected = "a retirement has erased a replacement")]
fn nor_does_a_retirement_erase_it() {
    let mut world = lone_lab();
    let later = world.lose_confirmed_replacement();
    world.accept_losses(0);
    world.promises[0].asked_to_retire.insert(digest(1));
    world.promises[0].contested.insert(digest(2));
    world.directory.state.apply(Command::RetireDeposit { lab: "lab-0".into(), number: 1 }).unwrap();
    world.run_for(ms(15_000));
    world.start_lab_on(later);
    world.run_for(ms(15_000));
    assert!(
        world.nodes[0].disk.files.contains_key(&digest(2)),
        "a retirement has erased a replacement"
    );
}

/// W651. File 2 stands for the run's next reading, which has the same digest in every history.
#[test]
#[should_panic(expected = "another history's withdrawal has erased it")]
fn an_abandoned_disk_erases_no_deposit_that_has_a_receipt() {
    let mut world = lone_lab();
    world.save([1]);
    let (backup, earlier) = world.back_up_all();
    world.replace(1, 2);
    world.withdraw_file_as(2, 2);
    let abandoned = world.copy_disks();
    world.go_back(backup, earlier);
    world.start_lab();
    world.replace(1, 2);
    world.start_lab_on(abandoned);
    assert!(!world.published().1.contains(&2), "another history's withdrawal has erased it");
}

/// W575.
#[test]
#[should_panic(expected = "the abandoned history stands")]
fn an_abandoned_machine_does_not_outrank_two_damaged_ledgers() {
    let mut world = worlds().find(|it| it.nodes.len() == 3).unwrap();
    world.save([1]);
    let (backup, earlier) = world.back_up_all();
    world.save([2]);
    let abandoned = world.copy_disks().remove(2);
    world.go_back(backup, earlier);
    world.start_lab();
    world.save([3, 4]);
    let mut disks = world.copy_disks();
    for disk in &mut disks {
        disk.ledger.retain(|it| !matches!(it, Fact::Recorded(it) if it.number == 3));
        (disk.synced_ledger, disk.is_ledger_whole) = (disk.ledger.clone(), false);
    }
    disks[2] = abandoned;
    world.go_back(backup, Some(disks));
    world.start_lab();
    world.run_for(ms(30_000));
    let second = world.directory.present_history(0).get(1).copied();
    assert!(second != Some(digest(2)), "the abandoned history stands");
}

/// WR3. The operator is shown only the first number.
#[test]
#[should_panic(expected = "the reading that has the receipt is dropped")]
fn a_settlement_drops_no_reading_that_has_a_later_number() {
    let mut world = lone_lab();
    world.directory.begin_era();
    world.run_for(ms(5000));
    let empty = world.copy_disks();
    let [abandoned, _] = [1, 2].map(|file| {
        world.go_back(EMPTY, Some(empty.clone()));
        world.start_lab();
        world.save([file]);
        world.deposit_as(0, digest(3), reading(file));
        world.run_for(ms(3000));
        world.copy_disks()
    });
    let (backup, _) = world.back_up_all();
    world.go_back(backup, Some(abandoned));
    world.start_lab();
    world.promises[0].receipts.clear();
    world.ask(Request::Settle { number: 1, keep: digest(1) });
    let mut records = world.directory.page(0).unwrap().deposits.into_iter();
    let is_kept = records.any(|it| it.reading.provenance == reading(2));
    assert!(is_kept, "the reading that has the receipt is dropped");
}

/// JN1.
#[test]
#[should_panic(expected = "the run has no reading, and nobody is told")]
fn a_ledger_that_has_lost_a_replacement_and_its_mark_makes_the_lab_damaged() {
    let mut world = lone_lab();
    world.save([1]);
    let (backup, earlier) = world.back_up_all();
    world.replace(1, 2);
    let (mut disks, mut ledger) = (earlier.unwrap(), world.nodes[0].disk.ledger.clone());
    ledger.retain(|fact| match fact {
        Fact::Recorded(it) => it.number < 2,
        _ => !matches!(fact, Fact::Marked(Mark::Replaced(_))),
    });
    (disks[0].ledger, disks[0].synced_ledger) = (ledger.clone(), ledger);
    world.go_back(backup, Some(disks));
    world.start_lab();
    let is_damaged = world.first_machine().status().health == Health::Damaged;
    assert!(
        world.published().1.is_empty() || is_damaged,
        "the run has no reading, and nobody is told"
    );
}
