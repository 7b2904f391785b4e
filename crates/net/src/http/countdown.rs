//! How long a client may still keep the server waiting.
//!
//! The time is counted in short steps, so that a clock which leaps ahead, or a pause of this
//! process, is not held against a client who has had no such time.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

const STEP: Duration = Duration::from_secs(1);
/// A step that seems to have taken longer counts for this much.
const LONGEST_STEP: Duration = Duration::from_secs(2);

/// Is ready when its time has run out.
pub(crate) struct Countdown {
    left_before_step: Duration,
    step_began: Instant,
    step: Pin<Box<Sleep>>,
}

impl Countdown {
    pub fn new(time: Duration) -> Self {
        let step = Box::pin(sleep(time.min(STEP)));
        Self { left_before_step: time, step_began: Instant::now(), step }
    }

    pub fn left(&self) -> Duration {
        self.left_before_step.saturating_sub(self.step_began.elapsed().min(LONGEST_STEP))
    }

    /// What `work` gives, unless the time runs out first.
    pub async fn limit<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = self => None,
        }
    }
}

impl Future for Countdown {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.step.as_mut().poll(context));
            match self.left() {
                Duration::ZERO => return Poll::Ready(()),
                left => *self = Self::new(left),
            }
        }
    }
}

impl hyper::rt::Sleep for Countdown {}

/// Gives hyper countdowns. Its clock stands still, so that no leap can fall between hyper's
/// reading of it and the start of a countdown.
pub(crate) struct CountdownTimer(std::time::Instant);

impl CountdownTimer {
    pub fn new() -> Self {
        Self(std::time::Instant::now())
    }
}

impl hyper::rt::Timer for CountdownTimer {
    fn now(&self) -> std::time::Instant {
        self.0
    }

    fn sleep(&self, time: Duration) -> Pin<Box<dyn hyper::rt::Sleep>> {
        Box::pin(Countdown::new(time))
    }

    fn sleep_until(&self, deadline: std::time::Instant) -> Pin<Box<dyn hyper::rt::Sleep>> {
        self.sleep(deadline - self.0)
    }
}
