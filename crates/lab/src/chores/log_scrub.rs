//! Reads the log through, since searches use only the index and would never notice its decay.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use library::Library;

use crate::driver::Driver;
use crate::machine::Fact;

/// A log that takes longer than this is checked on while the lab answers. That risks no answer,
/// for the index has checksums of its own.
const START_BUDGET: Duration = Duration::from_secs(2);
const INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
/// How often a file that could not be read or removed is tried again, and the log is looked at
/// for files that have gone or come back.
const RETRY_UNREADABLE: Duration = Duration::from_secs(20);
/// After each file the scrub rests this many times as long as it worked.
const REST: u32 = 9;

/// Blocks.
pub fn check_at_start(library: &Library, ledger: &[Fact]) {
    for fact in ledger {
        if let Fact::Recorded(record) = fact {
            library.expect_reading(record.digest, record.reading.provenance);
        }
    }
    let began = Instant::now();
    let mut digests = library.digests();
    digests.retain(|digest| library.is_unchecked(digest));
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
