//! The Raft log: in memory for reading, and in an append-only file for the next boot.
//!
//! One thread writes the file and syncs once for all that is waiting. Any prefix of the file is a
//! state that the replica once had, so damage makes it an old disk and nothing worse.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::File;
use std::io::{self, Write};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use serde::{Deserialize, Serialize};
use spectra::LabId;
use tokio::sync::{mpsc, oneshot};

use super::file;
use super::spare::{Spare, SpareRoom};
use super::volatile_witness::VolatileWitness;
use crate::raft::{Entry, LeaderId, LogEnd, LogId, Types, Vote, weight};
use crate::state::Command;

/// The most that one replication message carries.
const REPLICATION_BYTES: usize = 8 << 20;
const QUEUED_WRITES: usize = 4096;

#[derive(Serialize, Deserialize)]
enum Record {
    Vote(Vote),
    Entry(Arc<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
}

#[derive(Default)]
struct RaftLogState {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Arc<Entry>>,
    spare: Spare,
    /// Where a log began that did not follow the snapshot. The file keeps that until there is a new
    /// entry, so that every start finds the gap again.
    dropped: Option<LogId>,
    /// A damaged record and all after it, if that has later entries. The file keeps this likewise.
    cut_off: Vec<u8>,
    last_cut_off: Option<LogId>,
}

impl RaftLogState {
    fn apply(&mut self, record: &Record) {
        match record {
            Record::Vote(vote) => self.vote = Some(*vote),
            Record::Entry(entry) => {
                self.entries.insert(entry.log_id.index, entry.clone());
                (self.dropped, self.cut_off, self.last_cut_off) = Default::default();
            }
            Record::TruncateAfter(last) => {
                self.entries.split_off(&last.map_or(0, |last| last.index + 1));
            }
            Record::Purge(last) => {
                let kept = self.entries.split_off(&(last.index + 1));
                self.spare.extend(std::mem::replace(&mut self.entries, kept).into_values(), *last);
                self.purged = Some(*last);
            }
        }
    }

    fn erase_names(&mut self, is_erased: impl Fn(LabId, &[u8; 32]) -> bool) {
        for entry in self.spare.entries.iter_mut().chain(self.entries.values_mut()) {
            if let EntryPayload::Normal(command) = &mut Arc::make_mut(entry).payload {
                command.erase_names(&is_erased);
            }
        }
    }

    /// Forgets every entry, so that the log begins after `snapshot`.
    fn begin_after(&mut self, snapshot: Option<LogId>) {
        self.entries.clear();
        (self.purged, self.spare) = (snapshot, Spare { after: snapshot, ..Spare::default() });
    }

    fn has_gap(&self) -> bool {
        self.dropped.is_some() || !self.cut_off.is_empty()
    }

    fn last_log_id(&self) -> Option<LogId> {
        self.entries.values().next_back().map(|entry| entry.log_id).or(self.purged)
    }

    fn end(&self) -> Option<LogEnd> {
        Some(LogEnd { vote: self.vote?, last: self.last_log_id()? })
    }

    fn in_file(&self) -> impl DoubleEndedIterator<Item = &Arc<Entry>> {
        self.spare.entries.iter().chain(self.entries.values())
    }

    fn records(&self) -> Vec<Record> {
        let entries = self.in_file().cloned().map(Record::Entry);
        let (vote, purged) =
            (self.vote.map(Record::Vote), self.dropped.or(self.spare.after).map(Record::Purge));
        vote.into_iter().chain(purged).chain(entries).collect()
    }
}

struct Job {
    records: Vec<Record>,
    /// The records and then these bytes replace the file's, and do not follow them.
    rewrite: Option<Vec<u8>>,
    /// Where the log ends afterwards.
    end: Option<LogEnd>,
    done: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Clone)]
pub struct Log {
    contents: Arc<Mutex<RaftLogState>>,
    jobs: mpsc::Sender<Job>,
    witness: Arc<VolatileWitness>,
}

impl Log {
    /// `snapshot` is where the snapshot beside the log ends. `lock` is held while writes may come.
    pub fn open(path: &Path, snapshot: Option<LogId>, lock: Arc<File>) -> io::Result<Log> {
        let bytes = file::read_if_present(path)?;
        let (version, mut unread) = file::body(&bytes)?;
        let mut contents = RaftLogState::default();
        while let Some(record) = file::take_record(&mut unread) {
            contents.apply(&record);
        }
        file::refuse_unknown_record(unread, path)?;
        if version == 1 {
            // They were stored as plain text.
            contents.erase_names(|_, _| true);
        }
        if !unread.is_empty() {
            tracing::warn!(bytes = unread.len(), "dropping the damaged end of the directory's log");
        }
        // A crash tears only the last write. With a damaged header, nothing has been read.
        let rest = if bytes.starts_with(&file::header_of(version)) { unread } else { &bytes };
        let kept = contents.entries.keys().last().copied().max(snapshot.map(|end| end.index));
        let ids = file::records_among(rest).filter_map(|record| match record {
            Record::Entry(entry) => Some(entry.log_id),
            _ => None,
        });
        contents.last_cut_off = ids.filter(|id| Some(id.index) > kept).max();
        if contents.last_cut_off.is_some() {
            tracing::error!("the directory's log is damaged before its end");
            contents.cut_off = rest.to_vec();
        }
        if contents.purged > snapshot {
            tracing::warn!("the directory's snapshot is lost, and its log is of no use without it");
            contents.dropped = contents.purged;
            contents.begin_after(None);
        }
        if let Some(end) = snapshot
            && contents.entries.get(&end.index).is_none_or(|entry| entry.log_id != end)
            && contents.purged != snapshot
        {
            // The snapshot came from a leader, and a crash kept what it overrules in the log.
            contents.begin_after(snapshot);
        }
        // A lost vote must not leave the term below the log's.
        if let Some(leader_id) = contents.last_log_id().map(|last| last.leader_id)
            && contents.vote.is_none_or(|vote| vote.leader_id < leader_id)
        {
            contents.vote = Some(Vote { leader_id, committed: false });
        }

        let file = file::replace_with_records(path, &contents.records(), &contents.cut_off)?;
        let (jobs, queue) = mpsc::channel(QUEUED_WRITES);
        let witness = Arc::<VolatileWitness>::default();
        let writer = Writer { path: path.to_owned(), file, witness: witness.clone(), _lock: lock };
        std::thread::Builder::new().name("directory-log".into()).spawn(|| writer.run(queue))?;
        Ok(Log { contents: Arc::new(Mutex::new(contents)), jobs, witness })
    }

    /// It hears of every write.
    pub fn witness(&self) -> &VolatileWitness {
        &self.witness
    }

    pub fn end(&self) -> Option<LogEnd> {
        self.contents().end()
    }

    pub fn make_room_for_spare_entries(&self, room: SpareRoom) {
        self.contents().spare.room = room;
    }

    /// Whether this disk has lost entries in plain sight, and got none since.
    pub fn was_dropped(&self) -> bool {
        self.contents().has_gap()
    }

    /// The last entry that this disk is known to have had behind a damaged record.
    pub fn last_cut_off(&self) -> Option<LogId> {
        self.contents().last_cut_off
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.contents().last_log_id()
    }

    /// The last entry of the file that is not among the newest so many `bytes`.
    pub fn last_index_beyond(&self, bytes: usize) -> Option<u64> {
        let (contents, mut total) = (self.contents(), 0);
        let beyond = contents.in_file().rev().find(|entry| {
            total += weight(entry);
            total > bytes
        });
        beyond.map(|entry| entry.log_id.index)
    }

    /// Nothing if the log ends before `index`, or has dropped that entry.
    pub fn id_at(&self, index: u64) -> Option<LogId> {
        self.contents().entries.get(&index).map(|entry| entry.log_id)
    }

    pub fn visit_commands_after(&self, last: Option<LogId>, mut visit: impl FnMut(&Command)) {
        for (_, entry) in self.contents().entries.range(last.map_or(0, |last| last.index + 1)..) {
            if let EntryPayload::Normal(command) = &entry.payload {
                visit(command);
            }
        }
    }

    /// Raft takes this entry for committed, since a membership changes only once the last has been.
    pub fn membership_before_last(&self) -> Option<LogId> {
        let contents = self.contents();
        let is_membership =
            |entry: &&Arc<Entry>| matches!(entry.payload, EntryPayload::Membership(_));
        contents.entries.values().rev().filter(is_membership).nth(1).map(|entry| entry.log_id)
    }

    pub fn term(&self) -> u64 {
        self.leader().map_or(0, |leader| leader.term)
    }

    /// The latest that this replica has voted for or followed.
    pub fn leader(&self) -> Option<LeaderId> {
        self.vote().map(|vote| vote.leader_id)
    }

    pub fn vote(&self) -> Option<Vote> {
        self.contents().vote
    }

    /// Oldest first, committed or not.
    pub fn commands(&self) -> impl Iterator<Item = Command> + use<> {
        self.commands_from(0)
    }

    pub fn commands_from(&self, index: u64) -> impl Iterator<Item = Command> + use<> {
        let entries: Vec<_> =
            self.contents().entries.range(index..).map(|(_, it)| it.clone()).collect();
        entries.into_iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => Some(command.clone()),
            _ => None,
        })
    }

    /// Whether there is anything here to lose: false while the mesh is only being founded.
    pub fn holds_commands(&self) -> bool {
        let contents = self.contents();
        let is_command = |entry: &Arc<Entry>| match &entry.payload {
            // A log may begin with these two.
            EntryPayload::Normal(Command::SetSealKey(_) | Command::RaiseLevel(_)) => {
                entry.log_id.index >= 2
            }
            EntryPayload::Normal(command) => !matches!(command, Command::BeginEra(_)),
            _ => false,
        };
        contents.purged.is_some() || contents.entries.values().any(is_command)
    }

    /// Rewrites the file without the names that `is_erased` picks. Raft may go on sending these
    /// entries: a later one erases the same names from the state, so every replica ends alike.
    pub async fn erase_names(
        &self,
        is_erased: impl Fn(LabId, &[u8; 32]) -> bool,
    ) -> io::Result<()> {
        let slot = self.jobs.reserve().await.map_err(|_| writer_stopped())?;
        let (done, written) = oneshot::channel();
        {
            let mut contents = self.contents();
            contents.erase_names(is_erased);
            // Even if no entry changed: the file may hold one that was since overruled.
            let done = Box::new(|result| drop(done.send(result)));
            let rewrite = Some(contents.cut_off.clone());
            slot.send(Job { records: contents.records(), rewrite, end: contents.end(), done });
        }
        written.await.map_err(|_| writer_stopped())?
    }

    /// Ready once a write has failed, even one that Raft does not wait for.
    pub async fn failure(&self) -> io::Error {
        self.jobs.closed().await;
        writer_stopped()
    }

    fn contents(&self) -> MutexGuard<'_, RaftLogState> {
        self.contents.lock().expect("nothing panics while it holds the log")
    }

    async fn submit(
        &self,
        mut records: Vec<Record>,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let slot = self.jobs.reserve().await.map_err(|_| writer_stopped())?;
        let mut contents = self.contents();
        let has_gap = contents.has_gap();
        records.iter().for_each(|record| contents.apply(record));
        let mut rewrite = None;
        if has_gap || matches!(records[..], [Record::Purge(_)]) {
            (records, rewrite) = (contents.records(), Some(contents.cut_off.clone()));
        }
        slot.send(Job { records, rewrite, end: contents.end(), done: Box::new(done) });
        Ok(())
    }

    async fn write_durably(&self, record: Record) -> io::Result<()> {
        let (done, written) = oneshot::channel();
        self.submit(vec![record], |result| drop(done.send(result))).await?;
        written.await.map_err(|_| writer_stopped())?
    }
}

fn writer_stopped() -> io::Error {
    io::Error::other("an earlier write to the directory's log failed")
}

fn encode(records: &[Record]) -> Vec<u8> {
    let mut out = Vec::new();
    records.iter().for_each(|record| file::push_record(&mut out, record));
    out
}

struct Writer {
    path: PathBuf,
    file: File,
    witness: Arc<VolatileWitness>,
    _lock: Arc<File>,
}

impl Writer {
    /// Stops at the first failure: after a failed sync, nobody knows what the file holds.
    fn run(mut self, mut queue: mpsc::Receiver<Job>) {
        let mut jobs = Vec::new();
        while queue.blocking_recv_many(&mut jobs, QUEUED_WRITES) > 0 {
            let result = self.write(&jobs);
            for job in jobs.drain(..) {
                let copy = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
                (job.done)(result.as_ref().copied().map_err(copy));
            }
            if let Err(error) = result {
                tracing::error!(%error, "cannot write the directory's log");
                return;
            }
        }
    }

    fn write(&mut self, jobs: &[Job]) -> io::Result<()> {
        self.witness.expect(jobs.iter().filter_map(|job| job.end))?;
        for job in jobs {
            if let Some(tail) = &job.rewrite {
                self.file = file::replace_with_records(&self.path, &job.records, tail)?;
            } else {
                self.file.write_all(&encode(&job.records))?;
            }
        }
        self.file.sync_data()?;
        self.witness.confirm(jobs.last().and_then(|job| job.end))
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.contents().entries.range(range).map(|(_, entry)| Entry::clone(entry)).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for (_, entry) in self.contents().entries.range(start..end) {
            entries.push(Entry::clone(entry));
            bytes += weight(entry);
            if bytes >= REPLICATION_BYTES {
                break;
            }
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Log;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.contents().purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Log {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_durably(Record::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let records = entries.into_iter().map(Arc::new).map(Record::Entry).collect();
        self.submit(records, |result| flushed.io_completed(result)).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write_durably(Record::TruncateAfter(last)).await
    }

    /// Does not wait for the disk: a purge that a crash undoes only leaves the log longer.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.submit(vec![Record::Purge(last)], drop).await
    }
}
