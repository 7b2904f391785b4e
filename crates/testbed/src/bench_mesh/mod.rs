//! `bench mesh`: searches against a running mesh, open loop, with deposits and stalled labs.
//!
//! Each machine of a mesh does a [`run()`] against its own nodes and gets a [`Share`]; a [`Report`]
//! joins the shares. On one machine there is one share.

mod bodies;
mod client_links;
mod coverage;
mod curators;
mod deposits;
mod faults;
mod find_max;
mod lost_region;
mod report;
mod report_text;
mod researchers;
mod restarts;
mod run;
mod sample;
mod sample_ranges;
pub mod scale;
mod skim;
mod slow_labs;
mod starving;
mod tally;
mod time_spent;
mod usage;
mod workload;

pub use find_max::find_max;
pub use report::Report;
pub use run::{RunSettings, Share, run};
pub use workload::Workload;
