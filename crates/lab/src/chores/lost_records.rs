//! Gives the directory the older records whose file every replica has lost, as after a restore from
//! a backup that lacked it. Until then the lab can neither read those nor withdraw one.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, VOLUME};
use tokio::time::sleep;

use crate::driver::Driver;

const ASK_EVERY: Duration = Duration::from_secs(20);

/// Never returns.
pub async fn give_back_forever(driver: Arc<Driver>, directory: DirectoryClient) {
    loop {
        sleep(ASK_EVERY).await;
        for volume in directory.lost_volumes().await.unwrap_or_default() {
            let records = driver.query(|machine| {
                let later = machine.records_after(volume * VOLUME);
                later.take(VOLUME as usize).map(|one| (one.digest, one.reading)).collect()
            });
            if let Err(error) = directory.give_volume(volume, records).await {
                tracing::warn!(volume, %error, "cannot give the directory records that it has lost");
            }
        }
    }
}
