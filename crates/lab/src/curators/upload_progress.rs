//! How much of an upload has come. Its sender cannot tell, since buffers on the way take megabytes.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use axum::body::Body;
use axum::http::HeaderMap;
use futures::TryStreamExt;
use parking_lot::Mutex;

/// By the hash of the name that the sender has chosen. A count lasts as long as its body.
#[derive(Default)]
pub struct UploadProgress(Mutex<HashMap<blake3::Hash, Weak<AtomicU64>>>);

impl UploadProgress {
    pub fn count(&self, headers: &HeaderMap, body: Body) -> Body {
        let Some(name) = headers.get(api::UPLOAD) else { return body };
        let (count, mut all) = (Arc::new(AtomicU64::new(0)), self.0.lock());
        all.retain(|_, count| count.strong_count() > 0);
        all.insert(blake3::hash(name.as_bytes()), Arc::downgrade(&count));
        let chunks = body.into_data_stream();
        Body::from_stream(
            chunks.inspect_ok(move |it| _ = count.fetch_add(it.len() as u64, Relaxed)),
        )
    }

    pub fn received(&self, name: &str) -> Option<u64> {
        Some(self.0.lock().get(&blake3::hash(name.as_bytes()))?.upgrade()?.load(Relaxed))
    }
}
