//! Open bugs that about one random schedule in a million reaches.

use directory::LabChange;

use crate::files::{PRECURSORS, digest};
use crate::two_histories::{EMPTY, worlds};
use crate::world::{World, ms};

fn lab_of(nodes: usize) -> World {
    worlds().find(|world| world.nodes.len() == nodes).unwrap()
}

#[test]
fn a_deposit_whose_withdrawal_is_lost_everywhere_is_searched_like_any_other() {
    let mut world = lab_of(1);
    let empty = world.copy_disks();
    world.save([1, 2]);
    // A lab that has contexts to give back does so before it gives back its withdrawals.
    world.give_first_deposit("mouse");
    world.promises[0].asked_to_withdraw.insert(digest(2));
    world.withdraw_number(2, None);
    world.go_back(EMPTY, None);
    world.start_node(0);
    world.run_until(|it| it.directory.page(0).is_ok_and(|page| page.count == 2));
    world.directory.backups.push(world.directory.state.clone());
    world.go_back(EMPTY + 1, Some(empty));
    world.restart_gateway(0);
    world.start_lab();
    world.save([1, 2]);
    world.search_for(0, "bo", &[digest(2)[0] % PRECURSORS], 100);
    world.run_for(ms(1000));
}

#[test]
fn a_late_write_under_a_lost_key_loses_no_context() {
    let mut world = lab_of(1);
    let empty = world.copy_disks();
    world.save([1]);
    let given = world.give_first_deposit("mouse");
    let late = world.directory.page(0).unwrap().deposits[0].name.clone();
    world.give_new_key(0);
    world.start_lab();
    world.change_lab(0, None, LabChange::Name(vec![(digest(1), late)])).unwrap();
    world.start_lab_on(empty);
    assert_eq!(world.first_machine().context_of(&digest(1)).unwrap().context, given);
}
