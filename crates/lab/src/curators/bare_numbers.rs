//! Whether a number alone is sure to name the deposit that its curator means.
//!
//! It is not if it was given after the directory and the lab were down together, since
//! nobody can tell that from a restore which has made the lab forget an earlier deposit of that number.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use directory::DirectoryClient;
use spectra::LabId;
use tokio::time::sleep;

use crate::driver::Driver;
use crate::machine::{DepositName, Refusal, Request};

/// For so long after this node's start, a request waits for the word of one that kept running.
const PATIENCE: Duration = Duration::from_secs(4);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub struct BareNumbers {
    directory: DirectoryClient,
    started: Instant,
    /// That lasts, since this node vouches for all later eras by itself.
    are_all_sure: AtomicBool,
}

impl BareNumbers {
    pub fn new(directory: DirectoryClient) -> BareNumbers {
        BareNumbers { directory, started: Instant::now(), are_all_sure: false.into() }
    }

    pub async fn in_doubt(&self) -> Result<Option<Range<u32>>, Refusal> {
        while !self.are_all_sure.load(Relaxed) {
            match self.directory.numbers_in_doubt().await.map_err(Refusal::NotRecorded)? {
                None => self.are_all_sure.store(true, Relaxed),
                Some(all) if all.is_empty() || self.started.elapsed() > PATIENCE => {
                    return Ok(Some(all));
                }
                Some(_) => sleep(ASK_AGAIN_AFTER).await,
            }
        }
        Ok(None)
    }

    pub async fn check(&self, name: DepositName, driver: &Arc<Driver>) -> Result<(), Refusal> {
        let DepositName { number, digest } = name;
        if digest.is_some() || self.in_doubt().await?.is_none_or(|all| number < all.start) {
            return Ok(());
        }
        // Until then, a restored directory may lack numbers that the lab has given.
        driver.request(Request::CatchUp).await?;
        match self.in_doubt().await? {
            Some(all) if all.contains(&number) => Err(Refusal::NumberInDoubt(number)),
            Some(all) if all.end <= number => Err(Refusal::NoSuchDeposit(number)),
            _ => Ok(()),
        }
    }
}

/// A node that kept running has given the directory back whatever that had lost.
pub async fn vouch_forever(lab: LabId, driver: Arc<Driver>, directory: DirectoryClient) {
    let (mut states, mut told) = (driver.status(), None);
    while let Ok(Some([since, now])) = states
        .wait_for(|it| it.vouches_for.is_some() && it.vouches_for != told)
        .await
        .map(|it| it.vouches_for)
    {
        match directory.vouch(since, now, lab).await {
            Ok(()) => told = Some([since, now]),
            Err(_) => sleep(ASK_AGAIN_AFTER).await,
        }
    }
}
