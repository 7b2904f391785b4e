//! How far an upload has come. Its sender cannot tell, since buffers on the way take megabytes, and
//! the receipt comes long after the number.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use axum::body::Body;
use axum::http::HeaderMap;
use futures::TryStreamExt;
use library::Digest;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::driver::Driver;

/// The deposit that an upload is, once its file is in the log.
pub type UploadFile = Arc<watch::Sender<Option<Digest>>>;

/// By the hash of the name that the sender has chosen.
#[derive(Default)]
pub struct UploadProgress {
    /// Each lasts as long as its upload.
    counts: Mutex<HashMap<blake3::Hash, Weak<AtomicU64>>>,
    /// Each lasts as long as its upload, or a question about it, which may come first.
    files: Mutex<HashMap<blake3::Hash, Weak<watch::Sender<Option<Digest>>>>>,
}

impl UploadProgress {
    /// The count rises with each byte, and later while the upload waits for the lab's hashing.
    pub fn count(&self, headers: &HeaderMap, body: Body) -> (Body, Option<Arc<AtomicU64>>) {
        let Some(name) = headers.get(api::UPLOAD) else { return (body, None) };
        let (count, mut all) = (Arc::new(AtomicU64::new(0)), self.counts.lock());
        all.retain(|_, count| count.strong_count() > 0);
        all.insert(blake3::hash(name.as_bytes()), Arc::downgrade(&count));
        let (chunks, bytes) = (body.into_data_stream(), count.clone());
        let chunks = chunks.inspect_ok(move |it| _ = bytes.fetch_add(it.len() as u64, Relaxed));
        (Body::from_stream(chunks), Some(count))
    }

    pub fn received(&self, name: &str) -> Option<u64> {
        Some(self.counts.lock().get(&blake3::hash(name.as_bytes()))?.upgrade()?.load(Relaxed))
    }

    pub fn file_of(&self, name: &[u8]) -> UploadFile {
        let (name, mut all) = (blake3::hash(name), self.files.lock());
        all.retain(|_, file| file.strong_count() > 0);
        let file = all.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(name, Arc::downgrade(&file));
        file
    }

    /// Never returns if the upload gets no number.
    pub async fn number(&self, name: &str, driver: &Driver) -> u32 {
        let file = self.file_of(name.as_bytes());
        let (mut file_changes, mut ledger_changes) = (file.subscribe(), driver.status());
        loop {
            let digest = *file_changes.borrow_and_update();
            let number = |digest| driver.query(|it| Some(it.record_of(&digest)?.number));
            if let Some(number) = digest.and_then(number) {
                return number;
            }
            tokio::select! {
                _ = file_changes.changed() => {}
                _ = ledger_changes.changed() => {}
            }
        }
    }
}
