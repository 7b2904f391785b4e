//! When a task was told that its socket has something, which may be long before the task runs.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use futures::task::AtomicWaker;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct FirstWake(Arc<Noting>);

#[derive(Default)]
struct Noting {
    task: AtomicWaker,
    woken: Mutex<Option<Instant>>,
}

impl FirstWake {
    /// What `poll` gives, and when it had woken the task for that.
    pub fn poll<T>(
        &self,
        context: &Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<(T, Option<Instant>)> {
        let woken = self.0.woken.lock().take();
        self.0.task.register(context.waker());
        poll(&mut Context::from_waker(&Waker::from(self.0.clone()))).map(|ready| (ready, woken))
    }
}

impl Wake for Noting {
    fn wake(self: Arc<Self>) {
        self.woken.lock().get_or_insert_with(Instant::now);
        self.task.wake();
    }
}
