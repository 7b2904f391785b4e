//! Overload and slowness, with the real gateways and aggregators on finite CPU in virtual time.
//!
//! `cargo test --release --test overload -- --show-output` prints each case's figures, and
//! `SIMULATION_SEED=N` runs the cases on other meshes and loads.

mod congested_lines;
mod failures_at_the_peak;
mod federation;
mod full_mesh;
mod lab;
mod light_crowds;
mod long_deadlines;
mod machine;
mod mesh;
mod record;
mod recovery;
mod slow_links;
mod slow_nodes;
mod stalls;
mod thin_links;
mod turns;
mod whole_runs;

use std::time::Duration;

use federation::Shape;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

const fn us(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}

const LARGE_SPREAD: Shape =
    Shape { labs: 64, labs_per_leaf: 64, cost: Shape::LARGE, is_spread: true, peak: 184.0 };
const THIN_SPREAD: Shape =
    Shape { labs: 2000, labs_per_leaf: 64, cost: Shape::THIN, is_spread: true, peak: 67.0 };
const ONE_MACHINE: Shape = Shape {
    labs: 200,
    labs_per_leaf: 64,
    cost: lab::LabCost { spectrum: us(6), ..Shape::THIN },
    is_spread: false,
    peak: 170.0,
};

fn seed() -> u64 {
    std::env::var("SIMULATION_SEED").map_or(1, |seed| seed.parse().unwrap())
}
