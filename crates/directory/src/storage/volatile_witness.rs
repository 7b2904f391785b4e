//! What a replica leaves in its machine's memory, so that its next process can check the disk.
//!
//! A backup, a disk image and an empty disk all leave that memory as it is, and a reboot empties it.
//! So a log that ends where the witness says has all that the witness's *names* ever acknowledged.
//! Those are the incarnations that have run on it, one after the other.
//!
//! Invariant: before a replica acknowledges anything, the witness has dropped every end that lacks it.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

use super::file;
use crate::raft::{Incarnation, LogEnd, LogId};

/// With these bounds the record fits in one page, which a dying process writes whole or not at all.
const MAX_NAMES: usize = 64;
const MAX_ENDS: usize = 32;
const PAGE_BYTES: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
struct Testimony {
    /// Oldest first.
    names: Vec<Incarnation>,
    /// The end that is durable, and those of the writes under way.
    ends: Vec<LogEnd>,
}

#[derive(Default)]
struct State {
    testimony: Testimony,
    /// It joins the names with its first write. So a start on the wrong disk destroys nothing.
    unlisted: Option<Incarnation>,
    /// The end of a leader's snapshot, which is acknowledged before the log has caught up with it.
    floor: Option<LogId>,
    /// With none, the names last only as long as this process.
    file: Option<File>,
    renew: Option<Box<dyn Fn() -> Option<File> + Send>>,
}

#[derive(Default)]
pub struct VolatileWitness(Mutex<State>);

impl VolatileWitness {
    /// Takes up a file in memory, which this process alone may use. The log ends at `end`, unless it
    /// is empty or has lost entries.
    pub fn consult(&self, file: File, end: Option<LogEnd>) -> io::Result<()> {
        let mut page = [0; PAGE_BYTES];
        let length = file.read_at(&mut page, 0)?;
        let left = file::take_record::<Testimony>(&mut &page[..length]);
        let mut state = self.state();
        state.file = Some(file);
        match (left, end) {
            (Some(left), Some(end)) if left.ends.contains(&end) => {
                tracing::info!("the disk is as this replica's last process left it");
                state.testimony = Testimony { names: left.names, ends: vec![end] };
                state.save()
            }
            _ => Ok(()),
        }
    }

    /// The incarnations whose every word this disk keeps, including the present one.
    pub fn names(&self) -> Vec<Incarnation> {
        let state = self.state();
        state.testimony.names.iter().copied().chain(state.unlisted).collect()
    }

    /// For the incarnation with which a process begins.
    pub fn begin_with(&self, name: Incarnation) {
        self.state().unlisted = Some(name);
    }

    /// For any later one, which a recovery may seat before it has written anything.
    pub fn go_on_as(&self, name: Incarnation) -> io::Result<()> {
        let mut state = self.state();
        state.unlisted = Some(name);
        state.list_and_save()
    }

    /// No process can speak for the incarnations so far any more.
    pub fn disown(&self) -> io::Result<()> {
        let mut state = self.state();
        (state.testimony.names, state.unlisted, state.floor) = Default::default();
        state.save()
    }

    pub fn renew_with(&self, renew: Box<dyn Fn() -> Option<File> + Send>) {
        self.state().renew = Some(renew);
    }

    /// Says whether the next process can find the file. systemd deletes it when its user logs out.
    pub fn keep_in_place(&self) -> bool {
        let mut state = self.state();
        if state.file.as_ref().is_some_and(|it| it.metadata().is_ok_and(|it| it.nlink() == 0)) {
            state.file = state.renew.as_ref().and_then(|renew| renew());
            // After a failure the file stays in use, so the log's next write must mend it or fail too.
            return state.save().is_ok() && state.file.is_some();
        }
        state.file.is_some()
    }

    /// Before the log's file is written.
    pub fn expect(&self, ends: impl IntoIterator<Item = LogEnd>) -> io::Result<()> {
        let mut state = self.state();
        state.testimony.ends.extend(ends);
        state.list_and_save()
    }

    /// Once it is durable, and before anybody hears of that.
    pub fn confirm(&self, end: Option<LogEnd>) -> io::Result<()> {
        let mut state = self.state();
        state.testimony.ends = Vec::from_iter(end);
        state.list_and_save()
    }

    /// Before a leader's snapshot is installed.
    pub fn require(&self, last: Option<LogId>) -> io::Result<()> {
        let mut state = self.state();
        state.floor = last.max(state.floor);
        state.list_and_save()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the witness")
    }
}

impl State {
    fn list_and_save(&mut self) -> io::Result<()> {
        let Testimony { names, ends } = &mut self.testimony;
        if let Some(name) = self.unlisted.take() {
            names.retain(|it| *it != name);
            names.push(name);
        }
        ends.retain(|end| Some(end.last) >= self.floor);
        ends.dedup();
        names.drain(..names.len().saturating_sub(MAX_NAMES));
        ends.drain(..ends.len().saturating_sub(MAX_ENDS));
        self.save()
    }

    /// A witness that cannot be kept up is emptied for good. It fails only if that cannot be done.
    fn save(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let mut bytes = Vec::new();
        file::push_record(&mut bytes, &self.testimony);
        if let Err(error) = file.write_all_at(&bytes, 0) {
            tracing::warn!(%error, "cannot write to `witness_dir`, and goes on without it");
            file.set_len(0)?;
            self.file = None;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::Vote;

    fn end(index: u64) -> LogEnd {
        let vote = Vote::new(u64::MAX, u64::MAX.into());
        LogEnd { vote, last: LogId::new(vote.leader_id, u64::MAX - 1000 + index) }
    }

    /// Runs `act` as incarnation 1 on a log that ends at 5. Returns the ends that the next may find.
    fn accepted_after(act: impl Fn(&VolatileWitness) -> io::Result<()>) -> Vec<u64> {
        let accepts = |index: &u64| {
            let file = tempfile::tempfile().unwrap();
            let [first, next] = [(); 2].map(|()| VolatileWitness::default());
            first.consult(file.try_clone().unwrap(), None).unwrap();
            first.begin_with(1.into());
            first.confirm(Some(end(5))).and_then(|()| act(&first)).unwrap();
            next.consult(file, Some(end(*index))).unwrap();
            next.names().contains(&1.into())
        };
        (0..10).filter(accepts).collect()
    }

    #[test]
    fn a_crash_may_leave_any_end_but_one_that_lacks_what_was_acknowledged() {
        assert_eq!(accepted_after(|_| Ok(())), [5]);
        assert_eq!(accepted_after(|it| it.expect([end(6), end(8)])), [5, 6, 8]);
        assert_eq!(accepted_after(|it| it.expect([end(8)]).and(it.confirm(Some(end(8))))), [8]);
        assert_eq!(
            accepted_after(|it| it.require(Some(end(7).last)).and(it.expect([end(6)]))),
            [0; 0]
        );
        assert_eq!(accepted_after(VolatileWitness::disown), [0; 0]);
    }

    #[test]
    fn the_longest_testimony_fits_in_a_page() {
        let (file, witness) = (tempfile::tempfile().unwrap(), VolatileWitness::default());
        witness.consult(file.try_clone().unwrap(), None).unwrap();
        (0..200).for_each(|nth| witness.go_on_as((u64::MAX - nth).into()).unwrap());
        witness.expect((0..200).map(end)).unwrap();
        assert!(file.metadata().unwrap().len() <= PAGE_BYTES as u64);
    }
}
