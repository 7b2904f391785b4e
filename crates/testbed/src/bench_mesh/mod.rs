//! `bench mesh`: searches against a running mesh, open loop, with deposits and stalled labs.
//!
//! Each machine of a mesh does a [`run()`] against its own nodes and gets a [`Share`]; a [`Report`]
//! joins the shares. On one machine there is one share.

mod bodies;
mod coverage;
mod curators;
mod faults;
mod find_max;
mod report;
mod report_text;
mod researchers;
mod run;
mod sample;
mod sample_ranges;
pub mod scale;
mod skim;
mod slow_labs;
mod tally;
mod usage;
mod workload;

use std::time::{Duration, Instant, SystemTime};

pub use find_max::find_max;
pub use report::Report;
pub use run::{RunSettings, Share, run};
pub use workload::Workload;

/// Time since the start of a run's warm-up.
#[derive(Clone, Copy, Debug)]
struct Clock(Instant);

impl Clock {
    fn starting_at(start: SystemTime) -> Clock {
        Clock(match start.duration_since(SystemTime::now()) {
            Ok(ahead) => Instant::now() + ahead,
            Err(behind) => Instant::now() - behind.duration(),
        })
    }

    fn now(self) -> Duration {
        self.0.elapsed()
    }

    async fn sleep_until(self, time: Duration) {
        if Instant::now() < self.0 + time {
            tokio::time::sleep_until((self.0 + time).into()).await;
        }
    }
}
