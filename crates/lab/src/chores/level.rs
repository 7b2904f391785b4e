//! A directory below level 16 declines the ledger's marks. It gets them as soon as the level rises.

use std::sync::Arc;

use net::{Endpoint, Level};

use crate::driver::Driver;
use crate::machine::Request;

pub async fn offer_marks_once_raised(driver: Arc<Driver>, endpoint: Endpoint) {
    if endpoint.level().heard() > Level::FIRST {
        return;
    }
    endpoint.level().heard_above(Level::FIRST).await;
    // This ends the machine's pause. It goes on by itself after a failure.
    let _ = driver.request(Request::RecordPolicy).await;
}
