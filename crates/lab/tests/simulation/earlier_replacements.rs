//! Scenes in which a lab finds the half-done replacements of a release up to 0.4.

use directory::LabChange;
use library::Digest;
use spectra::{Provenance, shorten};
use spectramesh_lab::machine::{Fact, Refusal};

use crate::files::{describe_as, digest};
use crate::two_histories::worlds;
use crate::world::{World, ms};

/// As 0.4.0 wrote it among the withdrawn digests. Without a `note`, it is about replacing file 1.
fn mark(kind: u8, subject: &[u8], note: Option<[u8; 12]>) -> Fact {
    let mut hasher = blake3::Hasher::new();
    let mut mark = Digest::from(hasher.update(&[kind]).update(subject).finalize());
    mark[..8].copy_from_slice(b"\0\0\0\0line");
    hasher.update(&shorten(&digest(1))).finalize_xof().fill(&mut mark[20..]);
    note.inspect(|it| mark[20..].copy_from_slice(it));
    Fact::Withdrawn(mark)
}

fn meant(file: u8) -> Fact {
    mark(1, &digest(file), None)
}

impl World {
    /// These files are recorded as replacements of file 1, and so many deposits are published. The lab
    /// starts with these facts in its ledgers.
    fn find_replacements(&mut self, files: &[Digest], published: u32, facts: &[Fact]) {
        let provenance = Provenance { replaces: Some(shorten(&digest(1))), ..Default::default() };
        self.promises[0].asked_to_withdraw.extend(files.iter().chain([&digest(1)]));
        (0..self.nodes.len()).for_each(|node| self.stop_node(node, false));
        for &file in files {
            self.nodes.iter_mut().for_each(|node| node.disk.write_file(file, provenance));
            self.change_lab(0, None, LabChange::Record(describe_as(file, provenance))).unwrap();
        }
        self.change_lab(0, None, LabChange::Publish(published)).unwrap();
        self.nodes.iter_mut().for_each(|node| node.disk.ledger.extend_from_slice(facts));
        self.start_lab();
        self.run_for(ms(10_000));
    }
}

#[test]
fn a_replacement_of_the_same_files_or_with_its_mark_is_finished_and_inherits() {
    for (mut world, case) in worlds().zip((0..4).cycle()) {
        world.save([1]);
        let given = world.give_first_deposit("mouse");
        let next = world.first_machine().recognise(digest(1), None).next;
        let (file, facts) = if case < 2 { (next, vec![]) } else { (digest(2), vec![meant(2)]) };
        world.find_replacements(&[file], 1 + case % 2, &facts);
        assert_eq!(world.published(), (2, vec![1]));
        assert_eq!(world.first_machine().context_of(&file).map(|it| &it.context), Some(&given));
        world.withdraw_number(1, Some(Refusal::Replaced(2, file)));
    }
}

#[test]
fn what_may_be_another_run_or_was_kept_stays_and_either_can_be_withdrawn_alone() {
    for (mut world, case) in worlds().zip((0..4).cycle()) {
        world.save([1]);
        let kept = [meant(2), mark(5, &digest(1), Some([7; 12]))];
        world.find_replacements(&[digest(2)], 2, if case < 2 { &[] } else { &kept });
        assert_eq!(world.published(), (2, vec![]));
        assert_eq!(world.first_machine().report().half_replaced, [(1, 2)]);
        let unwanted = 1 + case % 2;
        world.withdraw_number(unwanted, (unwanted == 1).then_some(Refusal::Replaced(2, digest(2))));
        assert_eq!(world.published(), (2, vec![unwanted]));
        assert_eq!(world.first_machine().report().half_replaced, []);
    }
}

#[test]
fn of_two_replacements_only_the_first_is_published() {
    for mut world in worlds() {
        world.save([1]);
        world.find_replacements(&[digest(2), digest(3)], 1, &[meant(2), meant(3)]);
        assert_eq!(world.published(), (3, vec![1, 3]));
    }
}

#[test]
fn two_replacements_that_were_both_published_stay_and_either_can_be_withdrawn_alone() {
    for (mut world, (unwanted, kept)) in worlds().zip([(2, 3), (3, 2)].into_iter().cycle()) {
        world.save([1]);
        world.find_replacements(&[digest(2), digest(3)], 3, &[meant(2), meant(3)]);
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
        let closed = mark(0, &shorten(&digest(1)), None);
        let facts = [Fact::Withdrawn(digest(1)), closed, meant(2)];
        world.find_replacements(&[digest(2)], 1, &facts[..2 + usize::from(is_marked)]);
        assert_eq!(world.published(), (2, if is_marked { vec![1, 2] } else { vec![1] }));
    }
}
