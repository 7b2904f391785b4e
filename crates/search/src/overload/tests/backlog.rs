use std::time::Instant;

use spectra::LabId;

use crate::overload::backlog::Backlog;
use crate::overload::lag::AggregatorLoad;
use crate::overload::priority::Priority;
use crate::relay::child::Child;
use crate::relay::children::Children;
use crate::relay::tier::Tier;
use crate::relay::upper_tier::UpperTier;
use crate::tuning::ms;
use crate::{ChildId, Route};

/// Whether a gateway takes 30 labs for full, if so many are asked and late, through so many of their
/// two regionals.
fn is_full(late: usize, regionals_in_use: u64) -> bool {
    let (mut children, now) = (Children::default(), Instant::now());
    for number in 0..2 {
        let mut load = AggregatorLoad::default();
        if number < regionals_in_use {
            load.handle_backlog(Backlog::new(0.9, late, Priority::default()));
            load.handle_pong(ms(0), now);
        }
        children.insert(ChildId(number), Child::new(load, ms(50), now));
        children
            .set_routes(ChildId(number), (0..30).map(|lab| Route::new(LabId(lab), 0)).collect());
    }
    UpperTier::Gateway.review_load(&mut children, now).delay() > 0.0
}

#[test]
fn a_fifth_of_all_labs_make_a_mesh_full_however_many_regionals_report_them() {
    for regionals_in_use in [1, 2] {
        assert_eq!([6, 7].map(|late| is_full(late, regionals_in_use)), [false, true]);
    }
}
