//! Puts back what the directory has lost, with the numbers that it had.

use std::sync::Arc;

use directory::{NewDeposit, RecordedDeposit, Restoration};
use library::{Digest, Manifest};
use spectra::Bins;

use super::{DepositStore, committing};

/// All that this node knows and `page` lacks. The two agree as far as the page goes.
pub async fn missing_from(store: &Arc<DepositStore>, page: &directory::DepositPage) -> Restoration {
    let mut lost = Restoration { first: page.count + 1, ..Restoration::default() };
    let (highest, (retired, withdrawn)) = {
        let state = store.state();
        (state.ledger.highest(), state.ledger.retirements())
    };
    // In their old order, so that gateways which remember it still mean the same by a count.
    lost.retired.extend(retired.iter().filter(|number| !page.retired.contains(number)));
    lost.withdrawn.extend(withdrawn.iter().filter(|number| !page.withdrawn.contains(number)));

    // A lone node cannot ask a peer what its ledger file may have lost. So it takes every file
    // without a record for one that was acknowledged.
    let records_all_files = store.peers.is_empty() && !page.is_confirmed;
    let has_gaps = store.state().ledger.listed() < highest;
    let files = if records_all_files || has_gaps { unrecorded(store).await } else { Vec::new() };
    let mut files = files.into_iter().map(|(digest, manifest)| store.new_deposit(digest, manifest));
    for number in lost.first..=highest {
        let record = store.state().ledger.record(number).cloned();
        let deposit = match record {
            Some(record) => Some(describe(store, record).await),
            // The reply with this number never arrived, though a later one did.
            None => files.next(),
        };
        // With no file to give it to, the number is given up, so that later deposits keep theirs.
        lost.retired.extend(deposit.is_none().then_some(number));
        lost.push(deposit.unwrap_or_else(|| {
            let (name, bins) = Default::default();
            NewDeposit { digest: rand::random(), name, spectra: 0, bins }
        }));
    }
    if records_all_files {
        files.for_each(|deposit| lost.push(deposit));
    }
    lost
}

async fn describe(store: &Arc<DepositStore>, record: RecordedDeposit) -> NewDeposit {
    let RecordedDeposit { number, digest, name, spectra } = record;
    if store.state().ledger.is_retired(number) {
        return NewDeposit { digest, name, spectra, bins: Bins::default() };
    }
    match store.blocking(move |library| library.verify(&digest)).await {
        Ok(manifest) => store.new_deposit(digest, manifest),
        // A peer may have the file, or the operator. With every bin it is never ruled out.
        Err(_) => NewDeposit { digest, name, spectra, bins: Bins::all() },
    }
}

/// In the order in which they were staged.
async fn unrecorded(store: &Arc<DepositStore>) -> Vec<(Digest, Manifest)> {
    let digests = committing::unrecorded(store);
    let securing = store.blocking(move |library| {
        let sound = |digest| Some((digest, library.verify_and_sync(&digest).ok()?));
        digests.into_iter().filter_map(sound).collect::<Vec<_>>()
    });
    let mut files = securing.await;
    files.sort_by_key(|(_, manifest)| manifest.order);
    files
}
