//! The latest notice on each topic is signed once, although thousands of nodes ask for it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::SystemTime;

use net::Endpoint;

use crate::notice::Topic;
use crate::{DirectoryError, Notice};

#[derive(Default)]
pub struct SignedNotices(Mutex<BTreeMap<Topic, SignedNotice>>);

struct SignedNotice {
    notice: Notice,
    /// The end of the certificate in it, which a renewal moves.
    expires: SystemTime,
    bytes: Vec<u8>,
}

impl SignedNotices {
    pub fn get(&self, notice: Notice, own: &Endpoint) -> Result<Vec<u8>, DirectoryError> {
        let (mut latest, expires) = (self.0.lock().expect("signing does not panic"), own.expires());
        match latest.get(&notice.topic()) {
            Some(signed) if signed.notice == notice && signed.expires == expires => {
                Ok(signed.bytes.clone())
            }
            _ => {
                let bytes = notice.sign(own)?;
                let mut removals = latest.keys().filter(|topic| topic.is_removals());
                if let Some(old) = removals.nth_back(Notice::MAX_STRETCHES).cloned() {
                    latest.remove(&old);
                }
                latest
                    .insert(notice.topic(), SignedNotice { notice, expires, bytes: bytes.clone() });
                Ok(bytes)
            }
        }
    }
}
