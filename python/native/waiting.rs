//! Waiting for the client without holding up Python's other threads, or Ctrl-C.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pyo3::prelude::*;
use tokio::runtime::Runtime;

const CHECK_SIGNALS_EVERY: Duration = Duration::from_millis(100);

/// Made anew after a fork, as by `multiprocessing`, since a child has none of its parent's threads.
pub struct PerProcess<T>(Mutex<Option<(u32, T)>>);

impl<T: Clone> PerProcess<T> {
    pub const fn new() -> Self {
        PerProcess(Mutex::new(None))
    }

    pub fn get(&self, make: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let (mut kept, process) =
            (self.0.lock().expect("making does not panic"), std::process::id());
        if let Some((_, value)) = kept.as_ref().filter(|(maker, _)| *maker == process) {
            return Ok(value.clone());
        }
        let value = make()?;
        // To drop the parent's would wait for those threads.
        std::mem::forget(kept.replace((process, value.clone())));
        Ok(value)
    }
}

pub fn runtime() -> PyResult<Arc<Runtime>> {
    static RUNTIME: PerProcess<Arc<Runtime>> = PerProcess::new();
    RUNTIME.get(|| Ok(Arc::new(client::runtime()?)))
}

pub fn wait_for<T: Send>(py: Python, work: impl Future<Output = T> + Send) -> PyResult<T> {
    let (runtime, mut work) = (runtime()?, pin!(work));
    loop {
        let a_while = async { tokio::time::timeout(CHECK_SIGNALS_EVERY, &mut work).await };
        match py.detach(|| runtime.block_on(a_while)) {
            Ok(done) => return Ok(done),
            Err(_) => py.check_signals()?,
        }
    }
}
