use std::fs;
use std::time::Duration;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftSnapshotBuilder, StorageError};
use tempfile::TempDir;

use super::*;
use crate::raft::{Entry, LogId, Types, Vote};
use crate::{Command, NewResearcher};

struct InTemporaryFolder;

impl StoreBuilder<Types, Log, Driver, TempDir> for InTemporaryFolder {
    async fn build(&self) -> Result<(TempDir, Log, Driver), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let (log, machine) = open(folder.path()).unwrap();
        Ok((folder, log, machine.driver().await))
    }
}

#[tokio::test]
async fn passes_the_storage_suite_of_openraft() {
    Suite::test_all(InTemporaryFolder).await.unwrap();
}

fn blank(term: u64, index: u64) -> Entry {
    let log_id = LogId::new(Vote::new(term, 0.into()).leader_id, index);
    Entry { log_id, payload: EntryPayload::Blank }
}

/// Opens a copy, since the original is locked.
fn open_log_of(bytes: &[u8]) -> io::Result<Log> {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("log"), bytes).unwrap();
    Ok(open(folder.path())?.0)
}

#[tokio::test]
async fn a_log_cut_or_damaged_anywhere_opens_as_a_state_that_it_once_had() {
    let folder = TempDir::new().unwrap();
    let (mut log, _machine) = open(folder.path()).unwrap();
    log.save_vote(&Vote::new(1, 0.into())).await.unwrap();
    log.blocking_append([blank(1, 0), blank(1, 1)]).await.unwrap();
    log.save_vote(&Vote::new(2, 0.into())).await.unwrap();
    log.truncate_after(Some(blank(1, 0).log_id)).await.unwrap();
    log.blocking_append([blank(2, 1)]).await.unwrap();

    let end = |term, index| Some(blank(term, index).log_id);
    let history =
        [(0, None), (1, None), (1, end(1, 0)), (1, end(1, 1)), (2, end(1, 1)), (2, end(1, 0))];
    let state = |bytes: &[u8]| open_log_of(bytes).map(|log| (log.term(), log.last_log_id()));
    let whole = fs::read(folder.path().join("log")).unwrap();
    assert_eq!(state(&whole).unwrap(), (2, end(2, 1)));
    for at in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[at] ^= 0x80;
        assert!(history.contains(&state(&damaged).unwrap()), "damaged at {at}");
        assert!(history.contains(&state(&whole[..at]).unwrap()), "cut at {at}");
    }
}

#[test]
fn another_format_is_named_and_left_alone() {
    let error = open_log_of(&file::header_of(11)).err().unwrap();
    assert!(error.to_string().contains("format 11"), "{error}");
}

#[test]
fn a_whole_record_of_a_later_release_is_not_taken_for_damage() {
    let mut bytes = file::header();
    file::push_encoded(&mut bytes, &[99]);
    for name in ["log", "snapshot"] {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join(name), &bytes).unwrap();
        let error = open(folder.path()).err().unwrap().to_string();
        assert!(error.contains("run the release that wrote it"), "{error}");
        assert_eq!(fs::read(folder.path().join(name)).unwrap(), bytes);
    }
}

#[tokio::test]
async fn a_snapshot_cut_or_damaged_anywhere_is_left_out() {
    let folder = TempDir::new().unwrap();
    let mut driver = open(folder.path()).unwrap().1.driver().await;
    let seal = Command::SetSealKey(postcard::from_bytes(&[0; 32]).unwrap());
    for (index, command) in (0..).zip([seal, Command::RaiseLevel(net::Level::SECOND)]) {
        let entry = Entry { payload: EntryPayload::Normal(command), ..blank(1, index) };
        driver.apply(futures::stream::iter([Ok((entry, None))])).await.unwrap();
    }
    let whole = driver.get_snapshot_builder().await.build_snapshot().await.unwrap().snapshot;
    let level_in = |bytes: &[u8]| {
        let path = folder.path().join("copy");
        fs::write(&path, bytes).unwrap();
        let machine = Machine::open(&path, Arc::new(File::open(&path).unwrap())).unwrap();
        machine.saved_through().map(|_| machine.read().state.level())
    };

    assert_eq!(level_in(&whole), Some(net::Level::SECOND));
    for at in 0..whole.len() {
        let mut damaged = whole.to_vec();
        damaged[at] ^= 0x40;
        assert_eq!(level_in(&damaged), None, "damaged at {at}");
        assert_eq!(level_in(&whole[..at]), None, "cut at {at}");
    }
}

#[test]
fn two_replicas_cannot_share_a_folder() {
    let folder = TempDir::new().unwrap();
    let _first = open(folder.path()).unwrap();
    assert_eq!(open(folder.path()).err().unwrap().kind(), io::ErrorKind::ResourceBusy);
}

/// The draft is a pipe that nobody reads, so the writing of the second snapshot does not end.
#[tokio::test]
async fn the_last_snapshot_can_be_had_while_the_next_is_written() {
    let folder = TempDir::new().unwrap();
    let mut driver = open(folder.path()).unwrap().1.driver().await;
    let researcher = |number| NewResearcher { name: format!("r{number}"), token_hash: [1; 32] };
    let command = Command::AddResearchers((0..30_000).map(researcher).collect());
    let entry = Entry { payload: EntryPayload::Normal(command), ..blank(1, 0) };
    driver.apply(futures::stream::iter([Ok((entry, None))])).await.unwrap();
    let mut builder = driver.get_snapshot_builder().await;
    let first = builder.build_snapshot().await.unwrap();

    let draft = folder.path().join("snapshot.draft");
    assert!(std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success());
    tokio::spawn(async move { builder.build_snapshot().await });
    let _unread = tokio::task::spawn_blocking(|| File::open(draft)).await.unwrap().unwrap();
    let current =
        tokio::time::timeout(Duration::from_secs(30), driver.get_current_snapshot()).await;
    assert_eq!(current.unwrap().unwrap().unwrap().snapshot, first.snapshot);
}
