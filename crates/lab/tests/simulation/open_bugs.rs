//! Scenes of bugs that are still open. Each is expected to fail, with the words that it names.

use directory::Command;

use crate::files::digest;
use crate::two_histories::worlds;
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

/// HI1.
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
