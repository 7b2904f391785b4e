//! Each lab's latest notice is signed once, although thousands of nodes ask for it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::SystemTime;

use net::Endpoint;
use spectra::LabId;

use crate::{DirectoryError, RetirementNotice};

#[derive(Default)]
pub struct SignedNotices(Mutex<BTreeMap<LabId, SignedNotice>>);

struct SignedNotice {
    notice: RetirementNotice,
    /// The end of the certificate in it, which a renewal moves.
    expires: SystemTime,
    bytes: Vec<u8>,
}

impl SignedNotices {
    pub fn get(&self, notice: RetirementNotice, own: &Endpoint) -> Result<Vec<u8>, DirectoryError> {
        let (mut latest, expires) = (self.0.lock().expect("signing does not panic"), own.expires());
        match latest.get(&notice.lab) {
            Some(signed) if signed.notice == notice && signed.expires == expires => {
                Ok(signed.bytes.clone())
            }
            _ => {
                let bytes = notice.sign(own)?;
                latest.insert(notice.lab, SignedNotice { notice, expires, bytes: bytes.clone() });
                Ok(bytes)
            }
        }
    }
}
