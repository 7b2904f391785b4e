//! Reads and writes that may need a lab's sealed records.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use spectra::LabId;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::Core;
use crate::protocol::MarkedPage;
use crate::protocol::TIMEOUT;
use crate::state::{
    Command, LabChange, Lookup, MAX_NAMES_AT_ONCE, Outcome, RecordsChange, VOLUME, Volume, VolumeId,
};
use crate::{DepositPage, DirectoryError, Era, Reading, RecordedDeposit, Revocation, SealedName};

/// A second's worth on 1 Mbit/s. The lab's other calls wait behind a page.
const PAGE_BYTES: usize = 120 << 10;

/// Unpublished records stay together, since others could take their numbers between two pages.
fn shorten(mut page: DepositPage) -> DepositPage {
    let mut spent = 0;
    let full_at =
        page.deposits.iter().take_while(|it| it.number <= page.published).position(|it| {
            spent += postcard::experimental::serialized_size(it).expect("a record is plain data");
            spent > PAGE_BYTES
        });
    page.deposits.truncate(full_at.map_or(usize::MAX, |last| last + 1));
    page
}

impl Core {
    pub async fn deposit_page(
        &self,
        lab: LabId,
        after: u32,
    ) -> Result<DepositPage, DirectoryError> {
        let id = {
            let state = &self.machine.read().state;
            match state.volume_after(lab, after) {
                Some(id) => id,
                None => return state.ledger(lab, after).map(shorten),
            }
        };
        let volume = self.volume(id).await?;
        self.machine.read().state.ledger_from(lab, after, &volume).map(shorten)
    }

    pub async fn marked_page(
        self: &Arc<Core>,
        lab: LabId,
        after: u32,
        notes_start: bool,
    ) -> Result<MarkedPage, DirectoryError> {
        self.require_ready()?;
        if notes_start {
            self.require_current().await?;
            self.change_lab(lab, None, LabChange::Start).await?;
        }
        self.catch_up().await?;
        let (era, was_confirmed, bars, losses) = {
            let state = &self.machine.read().state;
            let losses = state.losses_of(lab).into_iter().map(|(loss, mark)| loss.record(mark));
            let is_confirmed = state.summary_of(lab)?.is_confirmed;
            (state.cursor().era, is_confirmed, state.bars_after(lab, None)?, losses.collect())
        };
        Ok(MarkedPage {
            era,
            was_confirmed,
            bars,
            losses,
            page: self.deposit_page(lab, after).await?,
        })
    }

    /// Only for a volume that is lost, since these records have no names.
    pub async fn take_volume(
        &self,
        lab: LabId,
        index: u32,
        records: Vec<([u8; 32], Reading)>,
    ) -> Result<(), DirectoryError> {
        if !self.volumes.lost_of(lab).contains(&index) {
            return Ok(());
        }
        let record = |(number, (digest, reading))| RecordedDeposit {
            number,
            digest,
            name: SealedName::default(),
            reading,
        };
        let volume: Volume = (index * VOLUME + 1..).zip(records).map(record).collect();
        let id = VolumeId { lab, index };
        let bounds = self.machine.read().state.bounds(id);
        if !bounds.is_some_and(|bounds| bounds.fit(&volume)) {
            return Err(DirectoryError::Invalid("these are not the records that were lost".into()));
        }
        self.store(id, volume).await.map_err(DirectoryError::unavailable)
    }

    pub async fn change_lab(
        self: &Arc<Core>,
        lab: LabId,
        era: Option<Era>,
        mut change: LabChange,
    ) -> Outcome {
        if let Some(number) = self.machine.read().state.trim(lab, era, &mut change) {
            return Ok(number);
        }
        self.await_witnesses(lab, &change).await?;
        self.machine.read().state.refuse_lost_number(lab, &change)?;
        match change {
            LabChange::Publish(_) | LabChange::Leave | LabChange::Start | LabChange::Bar(_) => {
                self.write(Command::ForLab { lab, era, change }).await
            }
            LabChange::Settle(_) => {
                self.ensure_seal_key().await?;
                self.change_records(lab, RecordsChange::ByLab(era, change)).await
            }
            LabChange::DropUnpublished => {
                self.keep_names_before_reopening(lab, era).await?;
                self.change_records(lab, RecordsChange::ByLab(era, change)).await
            }
            _ => self.change_records(lab, RecordsChange::ByLab(era, change)).await,
        }
    }

    /// If the caller gives up meanwhile, its next call goes on where this one has ended.
    async fn keep_names_before_reopening(
        self: &Arc<Core>,
        lab: LabId,
        era: Option<Era>,
    ) -> Result<(), DirectoryError> {
        let Some(id) = self.machine.read().state.volume_to_reopen(lab) else { return Ok(()) };
        let volume = self.volume(id).await?;
        let names = self.machine.read().state.names_only_in(lab, &volume)?;
        for some in names.chunks(MAX_NAMES_AT_ONCE) {
            let change = RecordsChange::ByLab(era, LabChange::Name(some.to_vec()));
            self.change_records(lab, change).await?;
        }
        Ok(())
    }

    /// The caller has caught up.
    pub async fn administer(self: &Arc<Core>, command: Command) -> Outcome {
        command.validate()?;
        match command {
            Command::RetireDeposit { lab, number } => {
                self.catch_up().await?;
                let id = self.machine.read().state.id_of(&lab)?;
                if self.machine.read().state.needs_digest(id, number) {
                    return Err(DirectoryError::Invalid(format!(
                        "a restore may have given number {number} of {lab} anew, so nothing was \
                         retired. Add --digest with the deposit's digest, which the lab's curator \
                         gets from `spectramesh lab deposits`"
                    )));
                }
                self.change_records(id, RecordsChange::Retire(number)).await
            }
            Command::RevokeAgain(all) => self.revoke_again(all).await,
            _ => self.write(command).await,
        }
    }

    pub async fn retire_by_digest(
        self: &Arc<Core>,
        lab: &str,
        number: u32,
        digits: String,
    ) -> Outcome {
        if !(12..=64).contains(&digits.len()) || !digits.bytes().all(|it| it.is_ascii_hexdigit()) {
            return Err(DirectoryError::Invalid("give 12 to 64 digits of the digest".into()));
        }
        self.ensure_seal_key().await?;
        let lab = self.machine.read().state.id_of(lab)?;
        let change = RecordsChange::RetireByDigest(number, digits.to_ascii_lowercase());
        self.change_records(lab, change).await
    }

    pub async fn revoke_again(self: &Arc<Core>, all: Vec<Revocation>) -> Outcome {
        let (mut retirements, mut others) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for revocation in all {
            match revocation {
                Revocation::Retirement(lab, digest) => {
                    retirements.entry(lab).or_default().push(digest);
                }
                other => others.push(other),
            }
        }
        if !others.is_empty() {
            self.write(Command::RevokeAgain(others)).await?;
        }
        // Side by side, since one lab's may have to wait for a file.
        let retire = |(lab, digests)| self.change_records(lab, RecordsChange::RetireAgain(digests));
        join_all(retirements.into_iter().map(retire)).await.into_iter().try_fold(0, |_, one| one)
    }

    async fn change_records(self: &Arc<Core>, lab: LabId, change: RecordsChange) -> Outcome {
        if let RecordsChange::Retire(number) | RecordsChange::RetireByDigest(number, _) = change {
            self.machine.read().state.refuse_retiring(lab, number)?;
        }
        // The administrator's searches do not wait behind the lab's own.
        let turns = match change {
            RecordsChange::ByLab(..) => self.volumes.turns_of(lab),
            _ => Arc::default(),
        };
        let written = async {
            let mut earlier = Lookup::default();
            loop {
                let mut search = self.machine.read().state.search(lab, &change, earlier);
                while let Some(index) = search.next_volume() {
                    let _turn = turns.lock().await;
                    search.look_through(&self.volume(VolumeId { lab, index }).await?);
                    // A volume that is in memory comes without a wait.
                    yield_now().await;
                }
                earlier = search.finish();
                let (lookup, change) = (earlier.clone(), change.clone());
                match self.write(Command::ChangeRecords { lab, lookup, change }).await {
                    // A volume was sealed or opened meanwhile.
                    Err(DirectoryError::Overtaken) => self.catch_up().await?,
                    outcome => return outcome,
                }
            }
        };
        let too_slow = |_| DirectoryError::unavailable("the change was not recorded in time");
        timeout(TIMEOUT, written).await.map_err(too_slow)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_ends_by_its_bytes_but_not_among_the_unpublished() {
        let (digest, name, reading) = ([0; 32], SealedName(vec![0; 800]), Reading::of(1));
        let record = |number| RecordedDeposit { number, digest, name: name.clone(), reading };
        let page = |published| {
            let deposits = (1..=1000).map(record).collect();
            shorten(DepositPage { count: 1000, published, deposits, ..DepositPage::default() })
        };
        let bytes = postcard::to_stdvec(&page(1000)).unwrap().len();
        assert!((PAGE_BYTES..PAGE_BYTES + 1024).contains(&bytes));
        assert_eq!(page(10).deposits.len(), 1000);
    }
}
