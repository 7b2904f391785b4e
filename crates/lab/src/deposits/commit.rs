//! The steps of a deposit, in the order on which its promises rest:
//!
//! 1. It is durable on this disk, and its segment is built.
//! 2. In a lab of several nodes, the same holds at a second.
//! 3. The directory records it, and gives it its number.
//! 4. It is searchable here, and in a lab of several nodes a second knows the number.
//! 5. The curator gets a receipt.
//!
//! Every step may be repeated. A deposit that stops after step 1 is *uncommitted*: its record may
//! exist or still be on its way, so the file is never deleted, and the repair takes it through the
//! other steps later.

use std::sync::Arc;
use std::time::Duration;

use api::DepositReceipt;
use directory::{DirectoryClient, DirectoryError, NewDeposit, RecordedDeposit};
use library::{Digest, Manifest};
use tokio::time::{Instant, timeout};

use super::error::DepositError;
use super::parse;
use super::parse::{DepositRequest, ParseReport};
use crate::replication;
use crate::store::{DepositStore, MAX_UNCOMMITTED};

/// How long the repair leaves a deposit to the request that brought it, on whichever node.
const GRACE: Duration = Duration::from_secs(10);
/// How long a deposit waits for a node that has just booted.
const BOOT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it waits for this node to check its records, after the directory has restarted.
pub const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Saved {
    pub receipt: DepositReceipt,
    /// False if this node already knew these bytes by their number.
    pub is_new: bool,
}

impl DepositStore {
    /// Refuses early what would be refused in the end, before any of it is kept.
    pub(crate) async fn admit(self: &Arc<Self>) -> Result<(), DepositError> {
        self.refuse_if_left()?;
        let mut is_open = self.is_open.subscribe();
        if timeout(BOOT_TIMEOUT, is_open.wait_for(|is_open| *is_open)).await.is_err() {
            return Err(DepositError::NotReconciled);
        }
        if self.state().uncommitted.len() >= MAX_UNCOMMITTED {
            return Err(DepositError::Backlog);
        }
        replication::find_one(self).await
    }

    pub(crate) async fn deposit(
        self: Arc<Self>,
        request: DepositRequest,
    ) -> Result<Saved, DepositError> {
        let digest = request.upload.digest;
        let known = self.state().ledger.find(&digest).cloned();
        self.refuse_withdrawn(&digest)?;
        if let Some(record) = &known {
            self.refuse_retired(record)?;
        }
        let is_new = known.is_none();

        let turn = self.permits.parsing.acquire().await;
        let staged = self.blocking(|library| parse::stage(library, request, known)).await;
        drop(turn);
        self.take_note_of(digest);
        let (manifest, ParseReport { decoys, skipped, problems, warnings }) = staged?;

        let record = self.commit(digest, manifest).await?;
        self.refuse_retired(&record)?;
        let RecordedDeposit { number: deposit, spectra, .. } = record;
        tracing::info!(deposit, spectra, is_new, "saved a deposit");
        let lab = self.lab.clone();
        let receipt = DepositReceipt { lab, deposit, spectra, decoys, skipped, problems, warnings };
        Ok(Saved { receipt, is_new })
    }

    /// Steps 2 to 4, for a deposit that is durable here.
    pub(crate) async fn commit(
        self: &Arc<Self>,
        digest: Digest,
        manifest: Manifest,
    ) -> Result<RecordedDeposit, DepositError> {
        self.refuse_withdrawn(&digest)?;
        replication::copy_to_one(self, digest).await?;

        let known = self.state().ledger.find(&digest).cloned();
        let record = match known {
            Some(record) => record,
            None => self.record(digest, manifest).await?,
        };
        // The deposit is saved even if the index fails now: the repair rebuilds it from the log.
        if let Err(error) = self.install(&record).await {
            tracing::warn!(deposit = record.number, %error, "a deposit is not yet searchable");
        }
        self.publish();
        self.save_ledger().await;
        replication::tell_one(self, &record).await?;
        Ok(record)
    }

    async fn record(
        &self,
        digest: Digest,
        manifest: Manifest,
    ) -> Result<RecordedDeposit, DepositError> {
        let deposit = self.new_deposit(digest, manifest);
        let (name, spectra) = (deposit.name.clone(), deposit.spectra);
        let recording = self.in_this_era(|directory| {
            let deposit = deposit.clone();
            async move { directory.record_deposit(deposit).await }
        });
        let number = recording.await?;
        let record = RecordedDeposit { number, digest, name, spectra };
        if self.learn([record.clone()]) { Ok(record) } else { Err(DepositError::NotReconciled) }
    }

    pub(crate) fn new_deposit(&self, digest: Digest, manifest: Manifest) -> NewDeposit {
        let Manifest { name, spectra, bins, .. } = manifest;
        NewDeposit { digest, name: self.names.seal(&digest, &name), spectra, bins }
    }

    /// Makes a change in the era for which this node has checked its records. Otherwise a directory
    /// from a backup could give out a number that the lab has had already.
    pub(crate) async fn in_this_era<T, Change: Future<Output = Result<T, DirectoryError>>>(
        &self,
        change: impl Fn(DirectoryClient) -> Change,
    ) -> Result<T, DepositError> {
        let (mut eras, mut ended) = (self.era.subscribe(), None);
        loop {
            self.refuse_if_left()?;
            let checked =
                timeout(DIRECTORY_TIMEOUT, eras.wait_for(|era| era.is_some() && *era != ended));
            let era =
                checked.await.ok().and_then(|era| *era.ok()?).ok_or(DepositError::NotReconciled)?;
            match change(self.directory.in_era(era)).await {
                // Only a directory that was emptied does not know a lab that it knew.
                Err(DirectoryError::NewEra | DirectoryError::NotAMember) => {
                    ended = Some(era);
                    self.request_sync();
                }
                // The reply may be older than a backup that has been restored since.
                Ok(_) if *self.era.borrow() != Some(era) => {}
                outcome => return Ok(outcome?),
            }
        }
    }

    fn refuse_withdrawn(&self, digest: &Digest) -> Result<(), DepositError> {
        if self.state().ledger.is_withdrawn(digest) { Err(DepositError::Withdrawn) } else { Ok(()) }
    }

    /// A receipt says that a deposit will be searched, which a retired one will not.
    fn refuse_retired(&self, record: &RecordedDeposit) -> Result<(), DepositError> {
        match self.state().ledger.is_retired(record.number) {
            true => Err(DepositError::Retired(record.number)),
            false => Ok(()),
        }
    }

    /// Brings the state in line with the log, after a deposit's file was written or read.
    pub(crate) fn take_note_of(&self, digest: Digest) {
        let mut state = self.state();
        if state.ledger.is_withdrawn(&digest) {
            return self.wakeups.erase.notify_one();
        }
        let number = state.ledger.find(&digest).map(|record| record.number);
        match (number, self.library.holds(&digest)) {
            (None, false) => {}
            (None, true) => {
                state.uncommitted.entry(digest).or_insert(Instant::now() + GRACE);
                self.wakeups.commit.notify_one();
            }
            // Two copies were staged at once.
            (Some(number), true) if state.ledger.is_searchable(number) => {
                self.library.unstage(&digest);
            }
            (Some(number), _) => {
                state.ledger.mark_unsearchable(number);
                self.wakeups.catch_up.notify_one();
            }
        }
    }
}
