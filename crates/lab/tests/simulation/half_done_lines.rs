//! Scenes in which a lab meets a replacement that has no marks, as 0.3.0 left them.

use library::Digest;
use spectra::{Provenance, shorten};
use spectramesh_lab::machine::{DepositName, Fact, LabMachine, Refusal, Request};

use crate::files::digest;
use crate::two_histories::worlds;
use crate::world::{World, ms};

impl World {
    fn first_machine(&self) -> &LabMachine {
        &self.nodes[0].running.as_ref().unwrap().machine
    }

    /// The first node starts again, with a file that is to replace file 1, and with these facts.
    fn find_replacement(&mut self, file: Digest, facts: impl IntoIterator<Item = Fact>) {
        self.stop_node(0, false);
        let replaces = Some(shorten(&digest(1)));
        self.nodes[0].disk.write_file(file, Provenance { replaces, ..Default::default() });
        self.nodes[0].disk.ledger.extend(facts);
        self.promises[0].asked_to_withdraw.extend([digest(1), file]);
        self.start_node(0);
        self.run_for(ms(30_000));
    }

    fn withdraw_number(&mut self, number: u32, expected: Option<Refusal>) {
        let request = Request::Withdraw(DepositName { number, digest: None });
        self.request(0, request, move |_, outcome| assert_eq!(outcome.err(), expected));
        self.run_for(ms(30_000));
    }

    /// The count of deposits, and the withdrawn ones.
    fn published(&self) -> (u32, Vec<u32>) {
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
        assert_eq!(world.first_machine().report().withheld, [1]);
        assert!(world.nodes[0].disk.files.contains_key(&next));
        world.withdraw_number(1, None);
        assert!(world.nodes.iter().all(|node| node.disk.files.is_empty()));
        assert!(world.first_machine().report().withheld.is_empty());
    }
}
