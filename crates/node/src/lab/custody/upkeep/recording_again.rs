//! Puts back what the directory has lost, with the numbers that it had.

use std::sync::Arc;

use directory::{DirectoryClient, DirectoryError, NewDeposit, RecordedDeposit, SealedName};
use library::{Digest, Manifest};
use spectra::Bins;

use super::{Custody, settling};

/// `page` is the directory's account, and agrees with the ledger as far as it goes.
pub async fn run(custody: &Arc<Custody>, page: &directory::Ledger) -> Result<(), DirectoryError> {
    let directory = custody.directory.in_era(page.era);
    let highest = custody.state().ledger.highest();
    for number in page.count + 1..=highest {
        let record = custody.state().ledger.record(number).cloned();
        match record {
            Some(record) => directory.record_again(number, describe(custody, record).await).await?,
            None => fill_gap(custody, &directory, number).await?,
        }
    }
    let (retired, withdrawn) = custody.state().ledger.retirements();
    // In their old order, so that gateways which remember it still mean the same by a count.
    for &number in retired.iter().filter(|number| !page.retired.contains(number)) {
        directory.retire_again(number).await?;
    }
    for &number in withdrawn.iter().filter(|number| !page.withdrawn.contains(number)) {
        directory.withdraw(number).await?;
    }
    Ok(())
}

async fn describe(custody: &Arc<Custody>, record: RecordedDeposit) -> NewDeposit {
    let RecordedDeposit { number, digest, name, spectra } = record;
    if custody.state().ledger.is_retired(number) {
        return NewDeposit { digest, name: SealedName::default(), spectra, bins: Bins::default() };
    }
    match custody.on_disk(move |library| library.verify(&digest)).await {
        Ok(manifest) => custody.new_deposit(digest, manifest),
        // A peer may have the file, or the operator. With every bin it is never ruled out.
        Err(_) => NewDeposit { digest, name, spectra, bins: Bins::all() },
    }
}

/// The reply with this number never arrived, though a later one did. It was some file that has no
/// record. If none is here, the number is given up, so that the later deposits keep theirs.
async fn fill_gap(
    custody: &Arc<Custody>,
    directory: &DirectoryClient,
    number: u32,
) -> Result<(), DirectoryError> {
    let found = unrecorded(custody).await.into_iter().next();
    let is_found = found.is_some();
    let deposit = match found {
        Some((digest, manifest)) => custody.new_deposit(digest, manifest),
        None => {
            let (name, bins) = Default::default();
            NewDeposit { digest: rand::random(), name, spectra: 0, bins }
        }
    };
    let NewDeposit { digest, name, spectra, .. } = deposit.clone();
    directory.record_again(number, deposit).await?;
    if !is_found {
        directory.retire_again(number).await?;
        // Before the record, which would otherwise look like a deposit to restore.
        let mut state = custody.state();
        let retired = [state.ledger.retired(), &[number][..]].concat();
        state.ledger.learn_retired(&retired);
    }
    custody.learn([RecordedDeposit { number, digest, name, spectra }]);
    Ok(())
}

/// A lone node cannot ask a peer what its ledger file may have lost. So it takes every file without
/// a record for one that was acknowledged.
pub async fn record_all_files(
    custody: &Arc<Custody>,
    directory: &DirectoryClient,
) -> Result<(), DirectoryError> {
    for (digest, manifest) in unrecorded(custody).await {
        let deposit = custody.new_deposit(digest, manifest);
        let NewDeposit { name, spectra, .. } = deposit.clone();
        let number = directory.record_deposit(deposit).await?;
        custody.learn([RecordedDeposit { number, digest, name, spectra }]);
    }
    Ok(())
}

async fn unrecorded(custody: &Arc<Custody>) -> Vec<(Digest, Manifest)> {
    let digests = settling::unrecorded(custody);
    let securing = custody.on_disk(move |library| {
        let sound = |digest| Some((digest, library.secure(&digest).ok()?));
        digests.into_iter().filter_map(sound).collect::<Vec<_>>()
    });
    let mut files = securing.await;
    files.sort_by_key(|(_, manifest)| manifest.order);
    files
}
