//! Writes the spectrum hashes of the log's deposits before anybody needs them: an upload's as it is
//! saved, and in the background those that came from a peer, a backup or an earlier release.
//! A generator's deposits go without, since a benchmark's machines have no room for them.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use library::{Digest, Error, Likeness, ReadingKey, SpectrumHashes};
use tokio::sync::Mutex;

use crate::driver::Driver;
use crate::niceness;
use crate::storage::Storage;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Numbers may be given anew, and files may be damaged.
const BEGIN_AGAIN_EVERY: usize = 600;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);
/// An upload that needs the tables waits for one batch at most.
const BATCH_DEPOSITS: usize = 200;
/// For so long a plain upload's receipt waits while earlier deposits are hashed.
const WAIT_FOR_OTHERS: Duration = Duration::from_secs(1);

pub struct LiveHashes {
    driver: Arc<Driver>,
    generated: HashSet<Digest>,
    place: Mutex<Place>,
    /// Uploads whose hashes are being written.
    under_way: parking_lot::Mutex<HashSet<Digest>>,
    /// It is reading deposits from the log.
    is_behind: AtomicBool,
}

#[derive(Default)]
struct Place {
    /// The last number that has been looked at.
    through: u32,
    /// These must be looked at again. Each has its count of spectra.
    open: Vec<(ReadingKey, u64)>,
}

impl LiveHashes {
    pub fn new(driver: Arc<Driver>, generated: HashSet<Digest>) -> Arc<LiveHashes> {
        let (place, under_way, is_behind) = Default::default();
        Arc::new(LiveHashes { driver, generated, place, under_way, is_behind })
    }

    pub async fn keep_up_forever(self: Arc<Self>) {
        self.driver.until(|status| status.is_open).await;
        for look in 0.. {
            if look % BEGIN_AGAIN_EVERY == 0 {
                *self.place.lock().await = Place::default();
                let sweep = |disk: &Storage| disk.ready_hashes.retain(|it| disk.library.holds(it));
                self.driver.storage().blocking(sweep).await;
            }
            if let Err(error) = self.clone().catch_up().await {
                tracing::warn!(%error, "cannot write the spectrum hashes of a deposit");
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// For an upload that has just been staged, with its hashes if those are at hand. What cannot be
    /// written now is made again later.
    pub async fn add(
        &self,
        deposit @ (key, _): (ReadingKey, u64),
        hashes: Option<Arc<SpectrumHashes>>,
    ) -> Option<Arc<SpectrumHashes>> {
        self.under_way.lock().insert(key.0);
        let adding = self.driver.storage().blocking(move |disk| {
            let hashes = hashes.or_else(|| disk.hash_file(&key.0).ok().map(Arc::new))?;
            let _ = disk.prepare_hashes(deposit, &hashes);
            Some(hashes)
        });
        let hashes = adding.await;
        self.under_way.lock().remove(&key.0);
        hashes
    }

    /// The readings that have some of these scans, and whether all recorded deposits could be
    /// looked at. It does not wait long for that.
    pub async fn copies_of(self: Arc<Self>, own: Arc<SpectrumHashes>) -> (Vec<ReadingKey>, bool) {
        let mut catching_up = tokio::spawn(self.clone().catch_up());
        let has_caught_up = loop {
            match tokio::time::timeout(WAIT_FOR_OTHERS, &mut catching_up).await {
                Ok(outcome) => break matches!(outcome, Ok(Ok(()))),
                Err(_) if self.is_behind.load(Relaxed) => break false,
                Err(_) => {}
            }
        };
        let found = self.driver.storage().blocking(move |disk| disk.held_index.look_up(&own)).await;
        let copies = found.iter().flatten().filter(|(_, likeness)| **likeness == Likeness::Scans);
        (copies.map(|(key, _)| *key).collect(), has_caught_up && found.is_ok())
    }

    /// Ends when the tables have every live deposit of the log.
    async fn catch_up(self: Arc<Self>) -> Result<(), Error> {
        let (mut place, storage) = (self.place.lock().await, self.driver.storage());
        let mut all = std::mem::take(&mut place.open);
        self.driver.query(|machine| {
            for record in machine.records_after(place.through) {
                place.through = record.number;
                let key = (record.digest, record.reading.provenance.entries);
                all.extend(
                    (!self.generated.contains(&key.0)).then(|| (key, record.reading.spectra())),
                );
            }
            all.retain(|(key, _)| machine.live_number_of(key).is_some());
        });
        let is_due = |it: &Digest| storage.library.holds(it) && !self.under_way.lock().contains(it);
        let (due, mut outcome): (Vec<_>, _);
        ((due, place.open), outcome) = (all.into_iter().partition(|it| is_due(&it.0.0)), Ok(()));
        for batch in due.chunks(BATCH_DEPOSITS) {
            let (own, deposits) = (self.clone(), batch.to_vec());
            let prepared = storage.blocking(move |disk| prepare(disk, &deposits, &own.is_behind));
            if let Err(error) = prepared.await {
                let gone = batch.iter().map(|it| it.0.0).filter(|it| !storage.library.holds(it));
                gone.for_each(|it| self.driver.note_file(it));
                place.open.extend(batch);
                outcome = Err(error);
            }
        }
        self.is_behind.store(false, Relaxed);
        outcome
    }
}

/// Blocks.
fn prepare(
    disk: &Storage,
    deposits: &[(ReadingKey, u64)],
    is_behind: &AtomicBool,
) -> Result<(), Error> {
    let mut keys = disk.held_index.uncovered(&Vec::from_iter(deposits.iter().map(|it| it.0)))?;
    let mut large =
        Vec::from_iter(deposits.iter().filter(|it| disk.lacks_ready_hashes(&it.0, it.1)));
    // The log may have another reading, until the machine has checked that.
    let is_in_log = |key: &ReadingKey| disk.reading_key(&key.0) == Some(*key);
    keys.retain(is_in_log);
    large.retain(|it| is_in_log(&it.0));
    if large.is_empty() && keys.is_empty() {
        return Ok(());
    }
    is_behind.store(true, Relaxed);
    niceness::run(|| {
        for &deposit @ (key, _) in large {
            disk.prepare_hashes(deposit, &disk.hash_file(&key.0)?)?;
        }
        disk.held_index.cover(&keys, |it| disk.hashes_of(it))
    })
}
