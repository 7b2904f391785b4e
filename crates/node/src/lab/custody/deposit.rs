//! The steps of a deposit, in the order on which its promises rest:
//!
//! 1. It is durable on this disk, and its segment is built.
//! 2. In a lab of several nodes, the same holds at a second.
//! 3. The directory records it, and gives it its number.
//! 4. It is searchable here, and in a lab of several nodes a second knows the number.
//! 5. The curator gets a receipt.
//!
//! Every step may be repeated. A deposit that stops after step 1 is *unsettled*: its record may
//! exist or still be on its way, so the file is never deleted, and the upkeep takes it through the
//! other steps later.

use std::sync::Arc;
use std::time::Duration;

use api::DepositReceipt;
use directory::{DirectoryClient, DirectoryError, NewDeposit, RecordedDeposit};
use library::{Digest, Manifest};
use tokio::time::{Instant, timeout};

use super::intake::{self, Remarks, Submission};
use super::refusal::Refusal;
use super::{Custody, MAX_UNSETTLED, peers};

/// How long the upkeep leaves a deposit to the request that brought it, on whichever node.
const GRACE: Duration = Duration::from_secs(10);
/// How long a deposit waits for a node that has just booted.
const BOOT_PATIENCE: Duration = Duration::from_secs(3);
/// How long it waits for this node to check its records, after the directory has restarted.
pub const DIRECTORY_PATIENCE: Duration = Duration::from_secs(5);

pub struct Saved {
    pub receipt: DepositReceipt,
    /// False if this node already knew these bytes by their number.
    pub is_new: bool,
}

impl Custody {
    /// Refuses early what would be refused in the end, before any of it is kept.
    pub(super) async fn admit(self: &Arc<Self>) -> Result<(), Refusal> {
        self.refuse_if_left()?;
        let mut is_open = self.is_open.subscribe();
        if timeout(BOOT_PATIENCE, is_open.wait_for(|is_open| *is_open)).await.is_err() {
            return Err(Refusal::NotReconciled);
        }
        if self.state().unsettled.len() >= MAX_UNSETTLED {
            return Err(Refusal::Backlog);
        }
        peers::find_one(self).await
    }

    pub(super) async fn deposit(self: Arc<Self>, submission: Submission) -> Result<Saved, Refusal> {
        let digest = submission.upload.digest;
        let known = self.state().ledger.find(&digest).cloned();
        self.refuse_withdrawn(&digest)?;
        if let Some(record) = &known {
            self.refuse_retired(record)?;
        }
        let is_new = known.is_none();

        let turn = self.parsing.acquire().await;
        let staged = self.on_disk(|library| intake::stage(library, submission, known)).await;
        drop(turn);
        self.take_note_of(digest);
        let (manifest, Remarks { decoys, skipped, problems, warnings }) = staged?;

        let record = self.settle(digest, manifest).await?;
        self.refuse_retired(&record)?;
        let RecordedDeposit { number: deposit, spectra, .. } = record;
        tracing::info!(deposit, spectra, is_new, "saved a deposit");
        let lab = self.lab.clone();
        let receipt = DepositReceipt { lab, deposit, spectra, decoys, skipped, problems, warnings };
        Ok(Saved { receipt, is_new })
    }

    /// Steps 2 to 4, for a deposit that is durable here.
    pub(super) async fn settle(
        self: &Arc<Self>,
        digest: Digest,
        manifest: Manifest,
    ) -> Result<RecordedDeposit, Refusal> {
        self.refuse_withdrawn(&digest)?;
        peers::copy_to_one(self, digest).await?;

        let known = self.state().ledger.find(&digest).cloned();
        let record = match known {
            Some(record) => record,
            None => self.record(digest, manifest).await?,
        };
        // The deposit is saved even if the index fails now: the upkeep rebuilds it from the log.
        if let Err(error) = self.install(&record).await {
            tracing::warn!(deposit = record.number, %error, "a deposit is not yet searchable");
        }
        self.publish();
        self.save_ledger().await;
        peers::tell_one(self, &record).await?;
        Ok(record)
    }

    async fn record(&self, digest: Digest, manifest: Manifest) -> Result<RecordedDeposit, Refusal> {
        let deposit = self.new_deposit(digest, manifest);
        let (name, spectra) = (deposit.name.clone(), deposit.spectra);
        let recording = self.in_this_era(|directory| {
            let deposit = deposit.clone();
            async move { directory.record_deposit(deposit).await }
        });
        let number = recording.await?;
        let record = RecordedDeposit { number, digest, name, spectra };
        if self.learn([record.clone()]) { Ok(record) } else { Err(Refusal::NotReconciled) }
    }

    pub(super) fn new_deposit(&self, digest: Digest, manifest: Manifest) -> NewDeposit {
        let Manifest { name, spectra, bins, .. } = manifest;
        NewDeposit { digest, name: self.names.seal(&digest, &name), spectra, bins }
    }

    /// Makes a change in the era for which this node has checked its records. Otherwise a directory
    /// from a backup could give out a number that the lab has had already.
    pub(super) async fn in_this_era<T, Change: Future<Output = Result<T, DirectoryError>>>(
        &self,
        change: impl Fn(DirectoryClient) -> Change,
    ) -> Result<T, Refusal> {
        let (mut eras, mut ended) = (self.era.subscribe(), None);
        loop {
            self.refuse_if_left()?;
            let checked =
                timeout(DIRECTORY_PATIENCE, eras.wait_for(|era| era.is_some() && *era != ended));
            let era =
                checked.await.ok().and_then(|era| *era.ok()?).ok_or(Refusal::NotReconciled)?;
            match change(self.directory.in_era(era)).await {
                // Only a directory that was emptied does not know a lab that it knew.
                Err(DirectoryError::NewEra | DirectoryError::NotAMember) => {
                    ended = Some(era);
                    self.nudge();
                }
                // The reply may be older than a backup that has been restored since.
                Ok(_) if *self.era.borrow() != Some(era) => {}
                outcome => return Ok(outcome?),
            }
        }
    }

    fn refuse_withdrawn(&self, digest: &Digest) -> Result<(), Refusal> {
        if self.state().ledger.is_withdrawn(digest) { Err(Refusal::Withdrawn) } else { Ok(()) }
    }

    /// A receipt says that a deposit will be searched, which a retired one will not.
    fn refuse_retired(&self, record: &RecordedDeposit) -> Result<(), Refusal> {
        match self.state().ledger.is_retired(record.number) {
            true => Err(Refusal::Retired(record.number)),
            false => Ok(()),
        }
    }

    /// Brings the state in line with the log, after a deposit's file was written or read.
    pub(super) fn take_note_of(&self, digest: Digest) {
        let mut state = self.state();
        if state.ledger.is_withdrawn(&digest) {
            return self.has_erasures.notify_one();
        }
        let number = state.ledger.find(&digest).map(|record| record.number);
        match (number, self.library.holds(&digest)) {
            (None, false) => {}
            (None, true) => {
                state.unsettled.entry(digest).or_insert(Instant::now() + GRACE);
                self.has_unsettled.notify_one();
            }
            // Two copies were staged at once.
            (Some(number), true) if state.ledger.is_searchable(number) => {
                self.library.unstage(&digest);
            }
            (Some(number), _) => {
                state.ledger.mark_unsearchable(number);
                self.has_gaps.notify_one();
            }
        }
    }
}
