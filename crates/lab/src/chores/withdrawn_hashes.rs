//! Gives this node the spectrum hashes of every withdrawn or retired deposit, in both places, while a
//! peer still has them, and tells the lab of those that it has.

use std::sync::Arc;
use std::time::Duration;

use crate::driver::Driver;
use crate::machine::Event;
use crate::replication::withdrawn_hashes::{Wanted, gather};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A peer that lacked some may have been shown their files since.
const ASK_AGAIN_EVERY: usize = 300;
/// A disk that has refused a large file is not tried at every look.
const DOUBLE_EVERY: usize = 10;

pub async fn gather_forever(driver: Arc<Driver>) {
    let (storage, store) = (driver.storage(), &driver.storage().withdrawn_hashes);
    for look in 0.. {
        for digest in store.single().into_iter().filter(|_| look % DOUBLE_EVERY == 0) {
            if let Err(error) =
                storage.blocking(move |it| it.withdrawn_hashes.double(&digest)).await
            {
                tracing::warn!(%error, "cannot copy the spectrum hashes of a withdrawn deposit");
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
        let wanted = driver.query(|machine| {
            let lacking = machine.removed_files().into_iter().filter(|it| !store.has(it));
            lacking.map(|it| Wanted::of(it, machine, look % ASK_AGAIN_EVERY == 0)).collect()
        });
        if let Err(error) = gather(storage, driver.peers(), wanted).await {
            tracing::debug!(%error, "cannot keep the spectrum hashes of a withdrawn deposit");
        }
        // A curator may have shown the lab a file that release 0.4 withdrew.
        let mut kept = store.list().0;
        driver.query(|machine| kept.retain(|it| !machine.is_hashed(it)));
        if !kept.is_empty() {
            driver.send(Event::HashesKept(kept));
        }
    }
}
