//! How a search that meets damage tells the index's owner, without waiting for the next scrub.

use std::sync::{Arc, OnceLock};

#[derive(Clone, Default)]
pub(crate) struct Alarm(Arc<OnceLock<Box<dyn Fn() + Send + Sync>>>);

impl Alarm {
    /// Only the first listener is kept.
    pub fn listen(&self, listener: impl Fn() + Send + Sync + 'static) {
        let _ = self.0.set(Box::new(listener));
    }

    pub fn raise(&self) {
        self.0.get().inspect(|listener| listener());
    }
}
