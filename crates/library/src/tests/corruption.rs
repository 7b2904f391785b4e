//! Damaged and hostile bytes in the log.

use std::fs;
use std::io::Read;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tempfile::tempdir;

use super::simulated_disk::SimulatedDisk;
use super::*;
use crate::log::block::{self, BlockEncoder};
use crate::log::file::{self, DepositWriter};
use crate::{Damage, hex};

fn file_bytes(count: u32) -> Vec<u8> {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    stage(&library, 1, count).unwrap();
    let mut bytes = Vec::new();
    library.export(&digest(1)).unwrap().read_to_end(&mut bytes).unwrap();
    bytes
}

#[test]
fn every_flipped_bit_every_cut_and_any_addition_is_caught() {
    let bytes = file_bytes(3);
    let is_sound = |bytes: &[u8]| file::verify(bytes, &digest(1)).is_ok();
    assert!(is_sound(&bytes));
    for place in 0..bytes.len() {
        assert!(!is_sound(&bytes[..place]), "a cut at {place}");
        for bit in 0..8 {
            let mut flipped = bytes.clone();
            flipped[place] ^= 1 << bit;
            assert!(!is_sound(&flipped), "bit {bit} of byte {place}");
        }
    }
    assert!(!is_sound(&[&bytes[..], &[0]].concat()));
}

#[test]
fn a_corrupt_deposit_is_given_up_until_it_is_staged_again() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    stage(&library, 1, 20).unwrap();
    let path = folder.path().join("log").join(hex(&digest(1)) + ".deposit");
    let mut bytes = fs::read(&path).unwrap();
    bytes[200] ^= 1;
    fs::write(&path, bytes).unwrap();

    assert!(library.verify(&digest(1)).is_err());
    assert_eq!(library.damage_of(&digest(1)), Damage::Corrupt);
    assert!(!library.holds(&digest(1)));
    let manifest = stage(&library, 1, 20).unwrap();
    assert_eq!(library.name_of(&digest(1)), Some(manifest.name));
    assert_eq!(replayed(&library, 1).unwrap(), entries(1, 20));
}

#[test]
fn every_check_finds_rot_on_the_disk_while_the_cache_has_a_good_copy() {
    for check in [Library::verify, Library::verify_and_sync] {
        let (folder, disk) = (tempdir().unwrap(), Arc::new(SimulatedDisk::default()));
        let library = Library::open_on(disk.clone(), &folder.path().join("data")).unwrap();
        stage(&library, 1, 20).unwrap();
        disk.rot(&library.log.path(&digest(1)));
        assert!(matches!(check(&library, &digest(1)), Err(Error::Damaged(Damage::Corrupt))));
    }
}

#[test]
fn a_later_format_is_told_from_corruption() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    let manifest = stage(&library, 1, 1).unwrap();
    let later = crate::format::VERSION + 1;
    let writer = DepositWriter::of_version(library.temp_file().unwrap(), digest(1), later).unwrap();
    let temp_file = writer.finish(&manifest).unwrap();
    let path = folder.path().join("log").join(hex(&digest(1)) + ".deposit");
    std::io::copy(&mut temp_file.read().unwrap(), &mut fs::File::create(path).unwrap()).unwrap();
    assert!(matches!(library.verify(&digest(1)), Err(Error::Version(version)) if version == later));
    assert!(library.holds(&digest(1)));
}

#[test]
fn a_passing_read_error_is_no_damage() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    stage(&library, 1, 20).unwrap();
    let (path, aside) =
        (folder.path().join("log").join(hex(&digest(1)) + ".deposit"), folder.path().join("aside"));
    // A folder can be opened, and not read.
    fs::rename(&path, &aside).and_then(|()| fs::create_dir(&path)).unwrap();
    assert!(matches!(library.verify(&digest(1)), Err(Error::Disk(_))));
    assert!(library.holds(&digest(1)) && library.unreadable() == [digest(1)]);
    fs::remove_dir(&path).and_then(|()| fs::rename(&aside, &path)).unwrap();
    assert!(library.verify(&digest(1)).is_ok() && library.unreadable().is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// A peer's bytes carry valid checksums, so the decoder cannot lean on them.
    #[test]
    fn a_mangled_block_yields_only_admissible_entries(
        changes in vec((any::<Index>(), any::<u8>()), 1..6),
        cut in proptest::option::weighted(0.2, any::<Index>()),
        version in 3..=4u8,
    ) {
        let (mut encoder, mut all) = (BlockEncoder::default(), super::unidentified::mixed(1, 10));
        all.retain(|entry| block::admits(version, entry));
        all.iter().for_each(|entry| encoder.push(version, entry));
        let mut bytes = encoder.take().unwrap();
        for (place, byte) in changes {
            *place.get_mut(&mut bytes) = byte;
        }
        bytes.truncate(cut.map_or(usize::MAX, |cut| cut.index(bytes.len())));
        block::decode(version, &bytes, |entry| assert!(block::admits(version, entry)));
    }

    #[test]
    fn random_bytes_are_no_deposit(bytes in vec(any::<u8>(), 0..200), version in 3..=4u8) {
        block::decode(version, &bytes, |entry| assert!(block::admits(version, entry)));
        prop_assert!(file::replay(&bytes[..], &digest(1), |_| ()).is_err());
    }
}
