//! The rules whose cases are too rare, or take too long, for the simulation in `tests/overload`.

mod admission;
mod backlog;
mod controller;
mod lag;
mod quota;
mod route_change;
mod shedding;

use crate::overload::priority::Priority;

/// Priorities as even as those of light researchers.
pub(crate) fn priority(number: u32) -> Priority {
    Priority::of_rank((f64::from(number) * 0.618_034).fract())
}
