//! Gives this node the spectrum hashes of every withdrawn deposit, while a peer still has them,
//! and tells the lab of those that it has.

use std::sync::Arc;
use std::time::Duration;

use crate::driver::Driver;
use crate::machine::Event;
use crate::replication::withdrawn_hashes::gather;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A peer that lacked some may have been shown their files since.
const ASK_AGAIN_EVERY: usize = 300;

pub async fn gather_forever(driver: Arc<Driver>) {
    for look in (1..).take_while(|_: &usize| !driver.peers().is_empty()) {
        tokio::time::sleep(LOOK_EVERY).await;
        let withdrawn = driver.query(|machine| machine.withdrawn_files());
        let asks_again = look % ASK_AGAIN_EVERY == 0;
        if let Err(error) = gather(driver.storage(), driver.peers(), withdrawn, asks_again).await {
            tracing::debug!(%error, "cannot keep the spectrum hashes of a withdrawn deposit");
        }
        // A curator may have shown the lab a file that release 0.4 withdrew.
        let mut kept = driver.storage().withdrawn_hashes.list().0;
        driver.query(|machine| kept.retain(|it| !machine.is_hashed(it)));
        if !kept.is_empty() {
            driver.send(Event::HashesKept(kept));
        }
    }
}
