//! Taking what the directory or a peer says into the ledger, and the ledger to the disk.

use directory::RecordedDeposit;
use library::Digest;
use tokio::task::spawn_blocking;

use super::DepositStore;
use crate::ledger::Contradiction;
use crate::replication::lease::PastCounts;

impl DepositStore {
    /// Takes in records of the directory's. If they contradict the ledger, nothing in it can be
    /// trusted: the node starts over as after a boot, and this returns false.
    pub(crate) fn learn(&self, records: impl IntoIterator<Item = RecordedDeposit>) -> bool {
        let mut state = self.state();
        state.note_counts();
        for record in records {
            state.uncommitted.remove(&record.digest);
            match state.ledger.learn(record) {
                Ok(true) => self.wakeups.catch_up.notify_one(),
                Ok(false) => {}
                Err(Contradiction(deposit)) => {
                    drop(state);
                    self.start_over(deposit);
                    return false;
                }
            }
        }
        if state.ledger.listed() < state.ledger.highest() {
            self.request_sync();
        }
        true
    }

    pub(crate) fn learn_retirements(&self, retired: &[u32], withdrawn: &[Digest]) {
        let mut state = self.state();
        state.note_counts();
        let before = (state.ledger.retired().len(), state.ledger.withdrawals());
        state.ledger.learn_retired(retired);
        state.ledger.learn_withdrawn(withdrawn);
        if before != (state.ledger.retired().len(), state.ledger.withdrawals()) {
            drop(state);
            self.publish();
            self.wakeups.retired.notify_one();
            self.wakeups.erase.notify_one();
        }
    }

    /// The directory and this node have both lost records, and a number has been given twice. The
    /// directory's word stands, and files that it does not know get new numbers.
    pub(crate) fn start_over(&self, deposit: u32) {
        tracing::error!(deposit, "the directory has gone back, and given a number to another file");
        let mut state = self.state();
        state.ledger.start_over();
        state.past_counts = PastCounts::default();
        state.resets += 1;
        drop(state);
        self.era.send_replace(None);
        self.publish();
        self.request_sync();
    }

    /// Says whether the file now has all that the ledger had. If not, the next call tries again.
    pub(crate) async fn save_ledger(&self) -> bool {
        let mut held = self.ledger_file.clone().lock_owned().await;
        let (facts, replaces) = self.state().ledger.take_unsaved(held.0.is_whole);
        if facts.is_empty() {
            return true;
        }
        let saving = spawn_blocking(move || {
            let (file, has_failed) = &mut *held;
            let outcome = if replaces { file.replace(&facts) } else { file.append(&facts) };
            if !std::mem::replace(has_failed, outcome.is_err())
                && let Err(error) = outcome
            {
                tracing::warn!(%error, "cannot save the lab's own copy of its records");
            }
            !*has_failed
        });
        saving.await.unwrap_or(false)
    }
}
