//! The flags that say how a whole run is sent, and how long it waits for labs.

use std::time::Duration;

use api::SearchRequest;
use client::RunPlan;

#[derive(clap::Args)]
pub struct RunFlags {
    /// Wait also for labs that are down, and exit with 3 if --time-limit passes first.
    ///
    /// Labs that are only busy are asked again in any case. Labs that you excluded do not count. A
    /// lab that declines, or is suspended or outdated, fails it at once.
    // With two labs of the mesh stalled, it mended the top 10 of 1,847 spectra in 20,000. It is off
    // because it waits for the stalls: that run took 40 s. Turn it on when a missing lab could
    // change a conclusion. See journal/whole-runs.md.
    #[arg(long)]
    pub require_complete: bool,
    /// The longest wait for a missing lab. With 0, each batch keeps its first answer.
    #[arg(long, value_name = "SECONDS", default_value_t = RunPlan::TIME_LIMIT.as_secs() as u32)]
    time_limit: u32,
    /// The most batches in flight at once. The command sends fewer if the mesh or your line is full.
    #[arg(long, value_name = "N", default_value_t = RunPlan::MOST_IN_FLIGHT as u16, value_parser = clap::value_parser!(u16).range(1..=RunPlan::MOST_IN_FLIGHT as i64))]
    parallel: u16,
}

impl RunFlags {
    pub fn plan(&self, options: SearchRequest) -> RunPlan {
        RunPlan {
            options,
            parallel: self.parallel.into(),
            requires_complete: self.require_complete,
            time_limit: Duration::from_secs(self.time_limit.into()),
        }
    }
}
