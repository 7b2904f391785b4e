//! Scenes in which a node finds files that have no number.

use spectra::Provenance;
use spectramesh_lab::machine::{DepositName, Health, Request, Response, Submission};

use crate::files::{describe, digest};
use crate::two_histories::{EMPTY, worlds};
use crate::world::{World, ms};

impl World {
    fn set_aside_at_the_first_node(&self) -> Vec<library::Digest> {
        self.first_machine().set_aside().copied().collect()
    }
}

#[test]
fn a_file_that_is_found_after_a_power_cut_waits_for_its_retry_and_troubles_nobody() {
    for mut world in worlds() {
        world.save([1]);
        world.nodes[0].disk.write_file(digest(2), Provenance::default());
        world.directory.begin_era();
        world.start_lab_on(world.copy_disks());
        world.save([3]);
        world.run_for(ms(30_000));
        assert_eq!(world.first_machine().status().health, Health::Sound);
        assert_eq!(world.set_aside_at_the_first_node(), [digest(2)]);
        world.save([2]);
        assert_eq!(world.directory.present_history(0), [1, 3, 2].map(digest));
    }
}

#[test]
fn a_log_without_its_ledger_keeps_the_lab_damaged_until_the_curator_decides() {
    for mut world in worlds() {
        world.save([1, 2]);
        let mut disks = world.copy_disks();
        for disk in &mut disks {
            (disk.ledger, disk.synced_ledger, disk.is_ledger_whole, disk.tip) = Default::default();
        }
        world.go_back(EMPTY, Some(disks));
        world.start_lab();
        // The doubt outlasts a power cut.
        world.directory.begin_era();
        world.start_lab_on(world.copy_disks());
        assert_eq!(world.first_machine().status().health, Health::Damaged);
        world.request(0, Request::Adopt, |_, outcome| assert!(outcome.is_err()));
        world.run_for(ms(3000));
        assert!(world.directory.present_history(0).is_empty());
        world.accept_losses(0);
        world.request(0, Request::Adopt, |_, it| assert!(matches!(it, Ok(Response::Adopted(_)))));
        world.await_recovery();
        assert_eq!(world.directory.present_history(0)[..2], [1, 2].map(digest));
    }
}

#[test]
fn a_withdrawal_erases_the_unfinished_uploads_of_its_run_and_no_others() {
    let converted = |bytes, origin| Provenance {
        converted: Some(Provenance::name_conversion(&[bytes; 32], Some(&[origin; 32]))),
        ..Provenance::default()
    };
    for mut world in worlds() {
        world.deposit_as(0, digest(1), converted(1, 7));
        world.run_for(ms(3000));
        world.store_file(0, (digest(2), converted(2, 7)), |_, _| ());
        world.store_file(0, (digest(3), converted(3, 8)), |_, _| ());
        world.run_for(ms(20_000));
        assert_eq!(world.set_aside_at_the_first_node().len(), 2);
        world.promises[0].asked_to_withdraw.insert(digest(1));
        let withdrawal = Request::Withdraw(DepositName { number: 1, digest: None });
        world.request(0, withdrawal, |_, outcome| assert!(outcome.is_ok()));
        world.run_for(ms(12_000));
        assert!(world.nodes[0].disk.files.keys().eq([&digest(3)]));
    }
}

#[test]
fn a_file_that_is_sent_again_while_it_is_discarded_gets_no_receipt_without_being_kept() {
    for (mut world, moment) in worlds().zip(0..) {
        world.nodes[0].disk.write_file(digest(1), Provenance::default());
        world.start_lab_on(world.copy_disks());
        world.promises[0].has_lost_a_disk = false;
        world.request(0, Request::Discard(digest(1)), |_, _| ());
        world.run_for(ms(moment));
        world.request(
            0,
            Request::Deposit(Submission::of(describe(digest(1)))),
            |world, outcome| {
                assert!(outcome.is_err() || world.nodes[0].disk.files.contains_key(&digest(1)));
            },
        );
        world.run_for(ms(5000));
        world.save([1]);
    }
}
