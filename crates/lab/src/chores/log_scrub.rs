//! Reads the log through, since searches use only the index and would never notice its decay.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use library::Library;

use crate::driver::Driver;
use crate::machine::Fact;

/// A larger log is checked while the lab answers, and so is the rest of one that takes too long.
/// That risks no answer, for the index has checksums of its own.
const MOST_FILES_AT_START: usize = 2000;
const MOST_SPECTRA_AT_START: u64 = 1_000_000;
const START_BUDGET: Duration = Duration::from_secs(2);
const INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
/// How often a file that could not be read or removed is tried again, and the log is looked at
/// for files that have gone or come back.
const RETRY_UNREADABLE: Duration = Duration::from_secs(20);
/// After each file the scrub rests this many times as long as it worked.
const REST: u32 = 9;

/// Blocks.
pub fn check_at_start(library: &Library, ledger: &[Fact]) {
    let recorded = ledger.iter().filter_map(|fact| match fact {
        Fact::Recorded(record) => Some((record.digest, record.reading.provenance)),
        _ => None,
    });
    recorded.clone().for_each(|(digest, reading)| library.expect_reading(digest, reading));
    if library.has_indexed_other_reading(recorded) {
        tracing::warn!("the index has another reading than is recorded; rebuilding");
        library.clear_index();
    }
    let began = Instant::now();
    let mut digests = library.digests();
    digests.retain(|digest| library.is_unchecked(digest));
    if digests.len() > MOST_FILES_AT_START
        || library.index().snapshot().spectra() > MOST_SPECTRA_AT_START
    {
        return;
    }
    for digest in digests.iter().take_while(|_| began.elapsed() < START_BUDGET) {
        // The library remembers what it finds.
        let _ = library.verify(digest);
    }
}

pub async fn run(driver: Arc<Driver>) {
    driver.until(|status| status.is_open).await;
    let storage = driver.storage();
    let mut digests = BTreeSet::from_iter(storage.library.digests());
    digests.retain(|digest| storage.library.is_unchecked(digest));
    let mut next_pass = Instant::now() + INTERVAL;
    loop {
        // The library does not list a file that was skipped for want of descriptors or memory.
        let mut skipped = Vec::new();
        for digest in digests {
            let (began, was_held) = (Instant::now(), storage.library.holds(&digest));
            if let Err(error) =
                storage.in_background(move |disk| disk.library.verify(&digest)).await
            {
                tracing::warn!(digest = library::hex(&digest), %error, "a file failed its check");
                skipped.extend(matches!(error, library::Error::Disk(_)).then_some(digest));
            }
            if !(was_held && storage.library.holds(&digest)) {
                driver.note_file(digest);
            }
            // Capped, for the process may have been paused.
            tokio::time::sleep((began.elapsed() * REST).min(Duration::from_secs(60))).await;
        }
        tokio::time::sleep(RETRY_UNREADABLE).await;
        if let Err(error) = storage.blocking(|disk| disk.library.remove_leftovers()).await {
            tracing::warn!(%error, "cannot remove a file that is of no more use");
        }
        digests = BTreeSet::from_iter(skipped.into_iter().chain(storage.library.unreadable()));
        digests.extend(storage.blocking(|disk| disk.library.moved()).await);
        if Instant::now() >= next_pass {
            digests.extend(storage.library.digests());
            next_pass = Instant::now() + INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use directory::{Reading, RecordedDeposit};
    use spectra::{Entry, Provenance, Spectrum};

    use super::*;

    #[test]
    fn a_start_keeps_the_index_only_if_it_has_the_recorded_reading() {
        let (folder, digest) = (tempfile::tempdir().unwrap(), [1; 32]);
        let open = || Library::open(folder.path()).unwrap();
        let (mz, intensity) = (vec![200.0], vec![1.0]);
        let spectrum = Spectrum { precursor_mz: 500.0, charge: Some(2), mz, intensity };
        let entry = Entry { index: 0, peptide: "PEPTIDEK".into(), usi: None, spectrum };
        let ways: [fn(&Library); 3] = [
            |_| (),
            |it| it.unstage(&[1; 32]),
            |it| {
                it.unstage(&[1; 32]);
                it.rebuild_all(&[(1, [1; 32])], 1).unwrap();
            },
        ];
        for prepare in ways {
            let library = open();
            let staged = library.stage("run", digest, [Ok::<_, ()>(entry.clone())].into_iter());
            let own = staged.unwrap().unwrap().provenance;
            prepare(&library);
            library.install(&digest, 1).unwrap();
            drop(library);
            for recorded in [own, Provenance { entries: Some([7; 16]), ..own }] {
                let (library, reading) = (open(), Reading::new(1, recorded));
                let record =
                    RecordedDeposit { number: 1, digest, name: Default::default(), reading };
                check_at_start(&library, &[Fact::Recorded(record)]);
                assert_eq!(library.index().digest_of(1).is_some(), recorded == own);
            }
        }
    }
}
