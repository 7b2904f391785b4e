//! What one lab can make the replicas keep.

use std::time::Instant;

use spectra::{Bins, LabId, Provenance, Revision};

use super::cluster::*;
use crate::state::{Command, LabChange, State};
use crate::*;

#[test]
fn no_change_of_a_lab_is_larger_than_its_weight() {
    let name = SealedName(vec![0; MAX_SEALED_NAME]);
    let [entries, converted, replaces] = [Some([0; 16]); 3];
    let provenance = Provenance { revision: Revision(u16::MAX), entries, converted, replaces };
    let named = NewDeposit {
        name: name.clone(),
        reading: Reading::new(u64::MAX, provenance),
        ..deposit(0)
    };
    let restore = |restoration| LabChange::Restore(restoration, u32::MAX);
    for change in [
        restore(Restoration { retired: vec![u32::MAX; 2048], ..Restoration::default() }),
        restore(Restoration { withdrawn: vec![u32::MAX; 2048], ..Restoration::default() }),
        restore(Restoration { deposits: vec![named.clone(); 128], ..Restoration::default() }),
        LabChange::Name(vec![([0; 32], name); 128]),
        LabChange::Record(NewDeposit { bins: Bins::all(), ..named }),
    ] {
        let command = Command::ForLab { lab: LabId(0), era: None, change };
        assert!(postcard::to_stdvec(&command).unwrap().len() <= command.weight());
    }
}

#[tokio::test]
async fn a_restoration_with_bins_in_its_deposits_is_never_logged() {
    let cluster = Cluster::start(1, 1000).await;
    let (lab, before) = (cluster.lab(0), cluster.status(0).last_log_index);
    let hostile = Restoration { first: 7, deposits: vec![deposit(1)], ..Restoration::default() };
    let refusal = settled(|| lab.restore(hostile.clone(), 0)).await;
    assert!(matches!(refusal, Err(DirectoryError::Invalid(_))));
    assert_eq!(cluster.status(0).last_log_index, before);
}

#[tokio::test]
async fn a_few_large_entries_bring_a_snapshot_and_a_replica_that_was_away_catches_up() {
    // The log may take 6 MB, and gets 10 MB in a fifth of the entries between two snapshots.
    let mut cluster = Cluster::start(3, 1000).await;
    let (lab, away) = (cluster.lab(0), (cluster.healed().await + 1) % 3);
    record(&lab, 1).await;
    cluster.kill(away).await;
    let large = Restoration { bins: Bins::all(), ..Restoration::default() };
    for _ in 0..200 {
        persist(|| lab.restore(large.clone(), 0)).await;
    }
    cluster.boot(away).await;
    cluster.healed().await;
    let is_short = |slot| cluster.copy_disk(slot).0["log"].len() <= 6_000_000;
    eventually("every log is short", || (0..3).all(is_short).then_some(())).await;
    assert_ledger(&cluster.lab_through(&[away]), [1]).await;
}

/// A search of the list makes the last thousands of times dearer than the first.
#[test]
fn a_retirement_costs_the_same_wherever_it_is_in_a_long_list() {
    const COUNT: u32 = 100_000;
    let mut state = State::default();
    state.apply(Command::AddLabs(vec![new_lab(0)])).unwrap();
    let restore = |restoration| Command::ForLab {
        lab: LabId(0),
        era: None,
        change: LabChange::Restore(restoration, 0),
    };
    let deposits = (0..COUNT).map(|seed| NewDeposit { bins: Bins::default(), ..deposit(seed) });
    let (deposits, retired) = (deposits.collect(), (1..=COUNT).collect());
    state
        .apply(restore(Restoration { first: 1, deposits, retired, ..Default::default() }))
        .unwrap();
    let mut state: State = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
    state.rebuild_lookups();

    let revision = state.revision();
    let [first, last] = [1, COUNT].map(|number| {
        let again = restore(Restoration { retired: vec![number; 200], ..Restoration::default() });
        let time = |_| {
            let began = Instant::now();
            state.apply(again.clone()).unwrap();
            began.elapsed()
        };
        (0..100).map(time).min().unwrap()
    });
    assert!(last < 30 * first, "{last:?} against {first:?}");
    assert_eq!(state.revision(), revision);
}
