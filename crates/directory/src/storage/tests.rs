use std::fs;

use openraft::StorageError;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::*;
use crate::raft::{Entry, LogId, Types, Vote};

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
    Entry { log_id, payload: openraft::EntryPayload::Blank }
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
    let error = open_log_of(&file::header_of(9)).err().unwrap();
    assert!(error.to_string().contains("format 9"), "{error}");
}

#[test]
fn two_replicas_cannot_share_a_folder() {
    let folder = TempDir::new().unwrap();
    let _first = open(folder.path()).unwrap();
    assert_eq!(open(folder.path()).err().unwrap().kind(), io::ErrorKind::ResourceBusy);
}
